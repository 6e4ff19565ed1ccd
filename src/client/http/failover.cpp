#include "client/http/failover.hpp"

#include <algorithm>
#include <condition_variable>
#include <thread>

#include "client/http/closing.hpp"
#include "client/rows/parallel.hpp"
#include "core/api/put_off.hpp"
#include "core/headroom.hpp"
#include "core/probe.hpp"

namespace farsolve::client {
namespace {

// Together they outlast a pause of 2 s.
constexpr Seconds kSilenceBeforeHealthCheck{1};
constexpr Seconds kHealthTimeout{1.5};
// A request that takes long is checked on again and again, so some check begins just as a pause does.
constexpr Seconds kLaterHealthTimeout{3};
// Turning to another worker moves a part twice more, and crowds that worker. So this outlasts a pause that
// comes on top of a saturated core.
constexpr Seconds kHeavyHealthTimeout{6};
// At a site that has been silent. It is enough for a handshake from afar.
constexpr Seconds kPromptHealthTimeout{0.4};
// A pinned client has nobody to turn to, and a worker whose core is saturated by an upload answers late.
constexpr Seconds kPinnedHealthTimeout{20};
// A worker counts an outage from its first unanswered heartbeat if most voters are out of reach. Otherwise
// it starts 4.5 s later, so this outlasts an election. Longer when it would cut short what has begun.
constexpr Seconds kOutageTimeout{6};
constexpr Seconds kOutageTimeoutUnderWay{20};
// It outlasts a restart of all the voters. To begin a large upload again costs more than that.
constexpr Seconds kOutageTimeoutInUpload{60};
constexpr Seconds kOutageWorthMentioning{3};
// For a line that has worked, and on which no host answers or refuses. Longer while a transfer is at stake.
constexpr Seconds kDeadLineTimeout{90}, kDeadLineTimeoutInTransfer{600};
// While nothing at all is heard. The line may be far longer than any that was measured.
constexpr Seconds kHealthTimeoutInSilence{4.5};
// At one worker, of a transfer that gets no farther.
constexpr Index kMostFruitlessTries = 2;
// For a request that keeps failing although there is a quorum.
constexpr Seconds kRetryTimeout{45};
// On a congested link a single try of a heavy request can take that long.
constexpr Index kLeastHeavyRetries = 4;
// For a worker that is healthy and still does not answer.
constexpr Seconds kReplyTimeout{300};

// For each failure in a row, a worker is passed over for so long even where it is preferred.
constexpr Seconds kAvoidance{15};
constexpr Seconds kDiscoveryStagger{0.02};
constexpr std::size_t kDiscoverySize = 32;

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

std::string random_name() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

void Failover::Headway::note_position() {
  const Bytes position = passage.body_from + passage.reply_from;
  if (position > farthest) farthest = position, fruitless_tries = 0, has_advanced = true;
}

Failover::Worker::Worker(Endpoint where) : endpoint(std::move(where)), liveness(kSilenceBeforeHealthCheck) {}

Failover::Failover(const std::vector<Endpoint>& endpoints, Login login, Reach reach, RetryObserver on_retry)
    : login_(std::move(login)), reach_(reach), on_retry_(std::move(on_retry)), silent_sites_(endpoints) {
  for (const Endpoint& endpoint : endpoints) workers_.emplace_back(endpoint);
}

Result<Json> Failover::call(const Request& request, const Endpoint& preferred) {
  std::optional<Instant> failing_since;
  Instant outage_since = Instant::max();
  Instant dead_since = Instant::max();
  std::shared_ptr<void> patience;
  Headway headway;
  if (request.is_worth_resuming()) headway.passage.name = random_name();
  for (Index failures = 0;; ++failures) {
    if (stop_.stop_requested()) throw Stopped();
    check_headroom(0);
    const Instant started = now();
    Choice choice{choose_prompt(preferred)};
    if (!choice.worker) choice = discover_together();
    if (Worker* holder = headway.holder;
        holder && choice.worker && choice.worker != holder && is_alive(*holder, kHealthTimeout))
      choice.worker = holder;
    const Instant chosen = now();
    std::optional<Request> moved;
    if (failures > 0 && choice.worker && request.is_urgent && request.is_urgent())
      moved.emplace(request).target = request.target_at(choice.worker->endpoint.name);
    Result<Json> answer = choice.worker
                              ? ask(*choice.worker, moved ? *moved : request, headway)
                              : error(Code::unavailable, "no worker can be reached; {}", choice.obstacle);
    if (answer) under_way_ = true;
    const bool settled = answer || answer.error().code != Code::unavailable;
    if (on_retry_) on_retry_(settled ? "" : answer.error().message);
    if (settled) return answer;
    if (has_lost_openssl) {
      return error(
          Code::invalid,
          "the program is exiting, and has closed OpenSSL; what was already sent may still take effect");
    }

    probe("client.failed_over");
    if (!patience && is_put_off(answer.error())) patience = ride_out_outages();
    const bool is_line_dead = !choice.worker && line_->has_worked() && line_->is_silent_since(started);
    if (std::exchange(headway.has_advanced, false) || is_line_dead || !failing_since) failing_since = now();
    dead_since = is_line_dead ? std::min(dead_since, started) : Instant::max();
    if (is_line_dead) {
      outage_since = Instant::max();
      if (on_outage_ && now() - dead_since > kOutageWorthMentioning) on_outage_(answer.error().message);
      const bool is_in_transfer = uploads_ > 0 || headway.holder || request.has_fixed_reply;
      if (now() - dead_since > (is_in_transfer ? kDeadLineTimeoutInTransfer : kDeadLineTimeout))
        return answer;
    } else if (choice.outage) {
      outage_since = std::min({outage_since, started, chosen - *choice.outage});
      if (on_outage_ && now() - outage_since > kOutageWorthMentioning) on_outage_(answer.error().message);
      // A heavy request may have waited long for its turn, and the quorum may be back since.
      if ((request.is_heavy() ? chosen : now()) - outage_since > outage_timeout()) return answer;
    } else {
      outage_since = Instant::max();
    }
    const bool tried_enough = !request.is_heavy() || failures >= kLeastHeavyRetries;
    if (tried_enough &&
        now() - *failing_since > kRetryTimeout + (uploads_ > 0 ? kOutageTimeoutInUpload : Seconds(0)))
      return answer;
    // Trying the workers that answered before, one by one, is slow when many of them are cut off.
    if (failures > 0 || now() - started > kSilenceBeforeHealthCheck) look_again();
    std::this_thread::sleep_for(Seconds(0.05) * std::min<Index>(failures, 10));
  }
}

// It stays with a worker for as long as that answers, and so needs one connection.
Result<Json> Failover::try_once(const Request& request, Seconds timeout, std::stop_token stop) {
  Worker* worker = last_tried_.exchange(nullptr);
  if (!worker && !(worker = choose_known({})))
    return error(Code::unavailable, "no worker has answered of late");
  const Address& address = worker->endpoint.address;
  std::unique_ptr<Connection> connection = idle_.take(address);
  if (!connection) connection = std::make_unique<Connection>(address, login_, line_);
  const auto reply = connection->exchange(request, {.silence = timeout, .stop = stop});
  if (!reply) return reply.error();
  idle_.keep(address, std::move(connection));
  Result<Json> answer = decode(reply.value());
  if (answer) last_tried_ = worker;
  return answer;
}

std::shared_ptr<void> Failover::ride_out_outages() {
  ++uploads_;
  return {nullptr, [this](void*) { --uploads_; }};
}

Seconds Failover::outage_timeout() const {
  return uploads_ > 0 ? kOutageTimeoutInUpload : under_way_ ? kOutageTimeoutUnderWay : kOutageTimeout;
}

std::shared_ptr<void> Failover::on_outage(std::function<void(const std::string& why)> observer) {
  on_outage_ = std::move(observer);
  return {nullptr, [this](void*) { on_outage_ = nullptr; }};
}

void Failover::look_again() {
  const std::lock_guard lock(mutex_);
  for (Worker& worker : workers_) worker.answered = false;
}

Failover::Worker* Failover::choose_prompt(const Endpoint& preferred) {
  for (;;) {
    Worker* const worker = choose_known(preferred);
    if (!worker || reach_ != Reach::any_worker || !silent_sites_.contains(worker->endpoint.site) ||
        is_alive(*worker, kPromptHealthTimeout))
      return worker;
    note(*worker, false);
  }
}

Failover::Worker* Failover::choose_known(const Endpoint& preferred) {
  const std::lock_guard lock(mutex_);
  if (reach_ == Reach::any_worker && !preferred.name.empty()) {
    // An address from the client's own file comes first: the worker's may not be reachable from here.
    const auto known = std::ranges::find(workers_, preferred.name, [](auto& w) { return w.endpoint.name; });
    Worker& worker = known != workers_.end() ? *known : workers_.emplace_back(preferred);
    if (now() >= worker.avoided_until) return &worker;
  }
  std::vector<Worker*> near, far;
  for (Worker& worker : workers_) {
    if (worker.answered) (worker.endpoint.site == preferred.site ? near : far).push_back(&worker);
  }
  const auto& candidates = near.empty() ? far : near;
  return candidates.empty() ? nullptr : candidates[random_() % candidates.size()];
}

// A discovery for each of an upload's threads would take more files than a process may usually have.
Failover::Choice Failover::discover_together() {
  std::unique_lock lock(mutex_);
  if (const std::shared_future<Choice> under_way = discovery_; under_way.valid()) {
    lock.unlock();
    return under_way.get();
  }
  std::packaged_task<Choice()> task([this] { return discover(); });
  const std::shared_future<Choice> own = discovery_ = task.get_future();
  lock.unlock();
  task();
  lock.lock();
  discovery_ = {};
  // The workers that failed for want of a quorum are not to blame. Avoiding them would move each part twice.
  const bool is_outage = own.get().outage.has_value();
  if (std::exchange(in_outage_, is_outage) && !is_outage) {
    for (Worker& worker : workers_) worker.failures = 0, worker.avoided_until = {};
  }
  return own.get();
}

// Asks workers for their health, one a little after the other, until one has a quorum.
Failover::Choice Failover::discover() {
  std::vector<Worker*> candidates;
  {
    const std::lock_guard lock(mutex_);
    for (Worker& worker : workers_) candidates.push_back(&worker);
    std::ranges::shuffle(candidates, random_);
    std::ranges::stable_sort(candidates, {}, [&](Worker* worker) { return worker->failures; });
    candidates.resize(std::min(candidates.size(), kDiscoverySize));
  }

  const Instant started = now();
  const Seconds timeout = line_->is_silent_since(std::exchange(discovered_at_, started))
                              ? kHealthTimeoutInSilence
                              : kHealthTimeout;
  std::mutex mutex;
  std::condition_variable changed;
  Choice best{nullptr, Seconds(0)};
  std::size_t begun = 0, finished = 0;
  std::exception_ptr thrown;
  const auto ask_health = [&](std::stop_token stop, Worker* worker) {
    const auto health = health_of(*worker, timeout, stop);
    const std::lock_guard lock(mutex);
    if (health && best.outage) {
      // As of the discovery's start, so that early and late answers compare.
      const Seconds outage = Seconds(health->value("without_quorum_s", 0.0)) - (now() - started);
      if (!best.worker || outage < *best.outage) best = {worker, outage};
      if (health->value("quorum", false)) best = {worker};
    }
    if (!health) best.obstacle = health.error().message;
  };
  const auto check = [&](std::stop_token stop, Worker* worker) {
    std::exception_ptr problem;
    try {
      ask_health(stop, worker);
    } catch (...) {  // even the wording of an error takes memory
      problem = std::current_exception();
    }
    const std::lock_guard lock(mutex);
    if (problem) thrown = problem;
    ++finished;
    changed.notify_one();
  };

  std::vector<std::jthread> checks;
  std::unique_lock lock(mutex);
  const auto settled = [&] { return !best.outage || finished == begun; };
  for (Worker* worker : candidates) {
    if (!best.outage) break;
    ++begun;
    if (!try_to_start(checks, [&check, worker](std::stop_token stop) { check(stop, worker); })) {
      lock.unlock();
      check({}, worker);
      lock.lock();
    }
    changed.wait_for(lock, kDiscoveryStagger, settled);
  }
  changed.wait(lock, settled);
  if (thrown && !best.worker) std::rethrow_exception(thrown);
  if (best.worker && best.outage) *best.outage += now() - started;
  outages_seen_ += best.outage.has_value();
  return best;
}

Result<Json> Failover::ask(Worker& worker, const Request& request, Headway& headway) {
  const auto reply = exchange(worker, request, headway);
  // The next holder gets its own tries.
  if (reply || headway.fruitless_tries > 2 * kMostFruitlessTries)
    headway.holder = nullptr, headway.fruitless_tries = 0;
  Result<Json> answer = reply ? decode(reply.value()) : reply.error();
  note(worker, answer || answer.error().code != Code::unavailable);
  return answer;
}

bool Failover::is_alive(Worker& worker, Seconds timeout) {
  return worker.liveness.is_alive(timeout,
                                  [&] { return health_of(worker, timeout, stop_.get_token()).ok(); });
}

Result<Json> Failover::health_of(const Worker& worker, Seconds timeout, std::stop_token stop) try {
  const auto reply = Connection(worker.endpoint.address, login_, line_)
                         .exchange({"GET", "/v1/health"}, {.silence = timeout, .stop = stop});
  return reply ? decode_health(reply.value()) : reply.error();
} catch (const std::exception& problem) {  // in a thread of its own, it would end the process
  return error(Code::unavailable, "{}: {}", worker.endpoint.address, problem.what());
}

Result<Reply> Failover::exchange(Worker& worker, const Request& request, Headway& headway) {
  const Address& address = worker.endpoint.address;
  const Instant started = now();
  Passage& passage = headway.passage;
  bool gave_up = false;
  Seconds timeout = kHealthTimeout;
  const auto keep_waiting = [&](Seconds quiet) {
    const bool is_patient = request.is_heavy() && !(request.is_urgent && request.is_urgent());
    // Waiting for as long as it would take to send the body again costs at most as much.
    const Seconds least_timeout =
        is_patient ? kHeavyHealthTimeout : std::min(passage.sending_time, kHeavyHealthTimeout);
    if (reach_ != Reach::any_worker && under_way_) timeout = kPinnedHealthTimeout;
    gave_up = quiet > kReplyTimeout ||
              !is_alive(worker, std::max(std::exchange(timeout, kLaterHealthTimeout), least_timeout));
    return !gave_up;
  };
  const WaitPolicy policy{kSilenceBeforeHealthCheck, keep_waiting, stop_.get_token()};
  const auto fresh = [&] { return std::make_unique<Connection>(address, login_, line_); };
  const std::shared_ptr<void> at_exit(nullptr, [&](void*) { passage.turn = nullptr; });
  const auto fail = [&](const Error& problem) {
    if (stop_.stop_requested()) throw Stopped();
    if (gave_up) silent_sites_.note_silence(worker.endpoint.site, started);
    return problem;
  };

  std::unique_ptr<Connection> connection;
  // The line is most likely fast, and then has room for all bodies by the time that they are connected.
  if (request.is_paced() && !line_->is_measured() &&
      !(passage.turn = line_->try_turn(headway.began, request.size()))) {
    if (!(connection = idle_.take(address))) connection = fresh();
    if (const Status opened = connection->open(policy); !opened) return fail(opened.error());
  }
  for (bool is_first = true;; is_first = false, connection = nullptr) {
    if (request.is_paced() && !passage.turn)
      passage.turn = line_->await_turn(headway.began, policy.stop, request.size());
    if (is_first && !connection) connection = idle_.take(address);
    const bool reused = connection != nullptr;
    if (!reused) connection = fresh();
    gave_up = false;
    auto reply = try_on(*connection, worker, request, policy, headway);
    if (stop_.stop_requested()) throw Stopped();
    if (reply) {
      silent_sites_.note_answer(worker.endpoint.site);
      idle_.keep(address, std::move(connection));
      return reply;
    }
    // The worker closes idle connections, and those that crawl.
    const bool was_cut = headway.holder == &worker || passage.reply_from > 0;
    if (gave_up || !(reused || (was_cut && ++headway.fruitless_tries <= kMostFruitlessTries)))
      return fail(reply.error());
  }
}

Result<Reply> Failover::try_on(Connection& connection, Worker& worker, const Request& request,
                               const WaitPolicy& policy, Headway& headway) {
  Passage& passage = headway.passage;
  passage.body_from = 0, passage.has_sent = false;
  if (headway.holder == &worker) {
    const auto reply = connection.exchange({"GET", "/v1/transfers/" + passage.name}, policy);
    if (!reply) return reply;
    const Result<Json> kept = decode(reply.value());
    if (const Json arrived = kept ? kept->value("arrived", Json()) : Json(); arrived.is_number_unsigned())
      passage.body_from = std::clamp<Bytes>(arrived, 0, request.size());
    headway.note_position();
  }
  passage.link = links_.to(worker.endpoint.site);
  auto reply = connection.exchange(request, policy, &passage);
  if (passage.has_sent && !passage.name.empty() && std::exchange(headway.holder, &worker) != &worker)
    headway.farthest = 0;
  headway.note_position();
  return reply;
}

void Failover::note(Worker& worker, bool answered) {
  const std::lock_guard lock(mutex_);
  worker.answered = answered;
  worker.failures = answered ? 0 : worker.failures + 1;
  worker.avoided_until = now() + kAvoidance * std::min<Index>(worker.failures, 8);
}

}  // namespace farsolve::client
