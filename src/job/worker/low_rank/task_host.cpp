#include "job/worker/low_rank/task_host.hpp"

#include "core/probe.hpp"
#include "job/worker/low_rank/strip_tiles.hpp"

namespace farsolve::job::low_rank {
namespace {

using lu::skeleton::kFirstPiece;
using lu::skeleton::Merger;

// The epoch ends when no host is left, so a call that fails is simply made again until then.
constexpr Seconds kRetryInterval{0.2};
// Before the next worker that has the same is asked.
constexpr Patience kPatienceForLink{Seconds(0.08)}, kPatienceForFactors{Seconds(0.3), Seconds(3)};
// For the nearest host, once its twin has the results: to say that it has them too, and then to send them.
constexpr Seconds kTimeToAnswer{0.06}, kTimeToSend{0.4};
// That get a link from two relays, which get it from the coordinator.
constexpr Index kWorkersPerRelay = 16;
// A survey that waits for its pieces takes some ten megabytes.
constexpr Index kSurveysAheadPerThread = 8;
// Of a worker's memory, for the rows and columns that are on their way to it. That bounds the senders' too.
constexpr Bytes kMemoryPerGathering = 16;
// With more, answers queue until their holders seem late. Then all are pinged, and their twins are asked too.
constexpr Index kStripsInFlight = 32;
// Other transfers have one round in which to end, and then wait until the task's pieces have been sent.
constexpr Index kRoundsOfNotice = 2;
constexpr Seconds kLongestForChain{2};

bool is_of_first_strips(const Need& need) { return need.task.kind == Kind::strip && need.task.level == 0; }

// Both of its relays at once, since a level's first tasks wait for every worker, and some relay is often
// paused.
std::vector<Candidate> sources_of_links(const Peers& peers, WorkerId coordinator) {
  std::vector<WorkerId> before;
  for (WorkerId worker = 0; worker < peers.self(); ++worker) {
    if (peers.is_near(worker)) before.push_back(worker);
  }
  const std::size_t first = before.size() / kWorkersPerRelay * kWorkersPerRelay;
  if (first + 2 > before.size()) return {{coordinator, kAtOnce}};
  return {{before[first], kAtOnce}, {before[first + 1], kAtOnce}, {coordinator, kPatienceForLink}};
}

}  // namespace

TaskHost::TaskHost(const Services& services, Peers& peers, Factors& factors, Timeline& timeline,
                   const wire::StartRounds& start)
    : services_(services), peers_(peers), factors_(factors), timeline_(timeline), start_(start) {
  check_holdings();
  if (start.coordinator() != peers.self()) spawn([this] { follow_links(); });
  if (start.links() < links_for(TaskId{Kind::remainder, 0})) fetch_own_columns();
}

// It may have restarted since it said what it had, and then the checkpoint must take its place.
void TaskHost::check_holdings() const {
  for (Index number = 0; number < start_.group_factors_size(); ++number) {
    if (std::ranges::count(hosts_.keepers(number), peers_.self()) > 0 &&
        (number >= plan().groups() || !held_.has(factors_of(plan().group_at(number)))))
      throw Failure(error(Code::unavailable, "{} has lost its factors", peers_[peers_.self()].name()));
  }
}

void TaskHost::spawn(std::function<void()> body) {
  scope_.spawn([this, body = std::move(body)] {
    if (const Status status = capture(body); !status && status_) status_ = status;
    changed_.notify();
  });
}

void TaskHost::follow_links() {
  const std::vector<Candidate> sources = sources_of_links(peers_, start_.coordinator());
  wire::GetLink request;
  request.set_epoch(start_.epoch());
  while (!plan().root()) {
    request.set_number(std::ssize(plan().links()));
    const auto link = peers_.ask_any(
        sources, [&](WorkerId source) { return peers_.call<wire::Done>(source, request)->payload; });
    link ? add_link(request.number(), link.value()) : sleep_for(kRetryInterval);
  }
}

void TaskHost::add_link(Index number, const Buffer& link) {
  if (number < std::ssize(plan().links())) return;
  held_.plan.add(link);
  differs_ |= std::erase_if(held_.results,
                            [this](const auto& entry) { return !held_.fits(entry.first, entry.second); });
  changed_.notify();
  if (number > 0 && number >= start_.links()) begin_next_matrix(number);
}

// Sooner than anybody can ask for it.
void TaskHost::begin_next_matrix(Index level) {
  for (const auto& [kind, of] : {std::pair(Kind::remainder, level - 1), std::pair(Kind::strip, level)}) {
    for (Index group = 0; group < plan().blocks(of); ++group) {
      if (is_ready_host({of, group}) && !saved_merge({kind, of, group})) begin({kind, of, group});
    }
  }
}

bool TaskHost::is_ready_host(GroupId id) {
  return std::ranges::count(hosts_.of(id).ready, peers_.self()) > 0;
}

bool TaskHost::has_turn_soon() const {
  return !abandoned_ && std::ranges::any_of(running_, [this](TaskId task) {
    if (task.kind == Kind::remainder || task.kind == Kind::strip) return true;
    if (task.kind != Kind::elimination || task.level == 0 || plan().is_closed(task.level)) return false;
    const auto [level, colour] = urgency_of(plan(), task);
    return colour <= (latest_round_.first == level ? latest_round_.second : -1) + kRoundsOfNotice;
  });
}

void TaskHost::let_chain_pass() {
  changed_.wait_for(kLongestForChain, [this] { return !has_turn_soon(); });
  if (now() < chain_passed_at_) sleep_for(chain_passed_at_ - now());
}

void TaskHost::await_links(Index count) {
  changed_.wait([&] { return std::ssize(plan().links()) >= count || plan().root(); });
  validate(count > 0 && count <= std::ssize(plan().links()), "a task is in one of the levels");
}

Buffer TaskHost::link(Index number) { return await_links(number + 1), plan().links()[number]; }

const std::shared_ptr<const Tiling>& TaskHost::root() {
  changed_.wait([this] { return plan().root() != nullptr; });
  return plan().root();
}

// One request to each strip for all of this worker's groups, while the first level is still being planned.
void TaskHost::fetch_own_columns() {
  std::vector<Index> own;
  for (Index group = 0; group < std::ssize(hosts_.strips()); ++group) {
    if (!is_ready_host({0, group}) || held_.results.contains({Kind::elimination, 0, group})) continue;
    if (std::ssize(own) * block_bytes(0) > services_.directory.self().memory / kMemoryPerGathering) break;
    own.push_back(group);
    running_.insert({Kind::column, 0, group});
  }
  if (own.empty()) return;
  spawn([this, own] {
    const auto room = await_room_to_gather(0, std::ssize(own));
    std::vector<Need> needs;
    for (Index strip = 0; strip < plan().blocks(0); ++strip) needs.push_back({{Kind::strip, 0, strip}, own});
    const std::vector<Results> strips = fetch_all(needs);
    for (std::size_t j = 0; j < own.size(); ++j) {
      Results column;
      for (const Results& tiles : strips) column.push_back(tiles[j]);
      keep({Kind::column, 0, own[j]}, std::move(column));
    }
  });
}

Buffer TaskHost::serve(const wire::GetResults& request) {
  const Need need = need_in(request);
  if (request.only_if_held() && !held_.has(need))
    throw Failure(error(Code::not_found, "{} does not have those results", peers_[peers_.self()].name()));
  await_links(links_for(need.task));
  validate(is_below(need.task.group, plan().blocks(need.task.level)) &&
               (need.task.kind == Kind::strip ? need.task.level > 0 : need.task.level < plan().levels()),
           "a task is in one of the levels");
  const Results items = await(need);
  if (request.only_wait()) return {};
  Buffer joined;
  offload(Lane::io, [&] { joined = join_buffers(items); });
  timeline_.count_transfer(joined.size(), 0);
  return joined;
}

Buffer TaskHost::ask(WorkerId host, const wire::GetResults& request) {
  if (host == peers_.self()) return serve(request);
  const Buffer joined = peers_.call<wire::Done>(host, request)->payload;
  timeline_.count_transfer(0, joined.size());
  return joined;
}

Results TaskHost::fetch(const Need& need) {
  const auto [kind, level, group] = need.task;
  if (held_.has(need)) return await(need);
  if (is_of_first_strips(need)) {
    changed_.wait([this] { return !hosts_.strips().empty(); });  // or else the next epoch has them
    return fetch_strip_tiles(peers_, start_.epoch(), hosts_.strips()[group], group, need.items);
  }
  // The nearest host is asked for the results, and its twin to say when it has them. So a chain of tasks goes
  // at the pace of the quicker of each pair, and the bytes are seldom sent twice.
  const std::vector<Candidate> hosts = hosts_.candidates({level, group}, kAtOnce);
  const wire::GetResults request = request_for(start_.epoch(), need);
  wire::GetResults question = request;
  question.set_only_wait(true);
  bool sending = false;
  const auto ask_one = [&](WorkerId host) {
    if (host != hosts[0].worker) {
      ask(host, question);
      const auto let_it_send = [&] {
        std::ignore = capture([&] { ask(hosts[0].worker, question), sending = true; });
      };
      if (!sending) race({let_it_send, [] { sleep_for(kTimeToAnswer); }}).value();
      if (sending) sleep_for(kTimeToSend);
      probe("rounds.twin_was_first");
    }
    return ask(host, request);
  };
  for (;; sleep_for(kRetryInterval)) {
    if (const auto joined = peers_.ask_any(hosts, ask_one))
      return split_buffers(joined.value(), std::ssize(need.items));
  }
}

// Tasks begin when they are asked for, so all are asked at once. The first level's strips are there already.
std::vector<Results> TaskHost::fetch_all(const std::vector<Need>& needs) {
  const Index count = std::ssize(needs);
  const Index at_once = std::ranges::all_of(needs, is_of_first_strips) ? kStripsInFlight : count;
  const Index first = at_once < count ? peers_.self() : 0;
  std::vector<Results> all(count);
  for_each_index(count, at_once, [&](Index turn) {
    const Index i = (first + turn) % count;
    all[i] = fetch(needs[i]);
    if (needs[i].task.kind == Kind::elimination)
      latest_round_ = std::max(latest_round_, urgency_of(plan(), needs[i].task));
  }).value();
  return all;
}

Results TaskHost::obtain_factors(Index number, const std::vector<WorkerId>& others,
                                 std::optional<WorkerId> partner) {
  root();
  const GroupId id = plan().group_at(number);
  const Need need = factors_of(id);
  changed_.wait([&] { return !obtaining_.contains(number); });
  if (held_.has(need)) return await(need);
  obtaining_.insert(number);
  const std::shared_ptr<void> leave(nullptr, [&](void*) { obtaining_.erase(number), changed_.notify(); });

  std::vector<WorkerId> holders = hosts_.keepers(number);
  if (holders.empty() && !hosts_.strips().empty()) holders = hosts_.of(id).ready;
  holders = peers_.nearest_first(holders);
  const auto is_near = [this](WorkerId holder) { return peers_.is_near(holder); };
  if (partner) holders.insert(std::ranges::find_if_not(holders, is_near), *partner);
  holders.insert(holders.end(), others.begin(), others.end());
  wire::GetResults request = request_for(start_.epoch(), need);
  request.set_only_if_held(true);
  wire::GetGroup from_partner;
  from_partner.set_epoch(start_.epoch());
  from_partner.set_group(number);
  const auto ask_one = [&](WorkerId holder) {
    return holder == partner ? peers_.call<wire::Done>(holder, from_partner)->payload : ask(holder, request);
  };
  std::optional<Results> items;
  while (!items) {
    const auto joined = peers_.ask_any(holders, kPatienceForFactors, ask_one);
    items = joined ? split_buffers(joined.value(), std::ssize(need.items)) : restore(number);
    if (!items) hosts_.strips().empty() ? sleep_for(kRetryInterval) : void(items = fetch(need));
  }
  if (!held_.fits(need.task, *items)) stop_for_other_bits();
  held_.results.try_emplace(need.task, *items);
  return *items;
}

std::optional<Results> TaskHost::restore(Index number) {
  if (number >= start_.checkpoint_size() || start_.checkpoint(int(number)).size() == 0) return std::nullopt;
  const auto bytes = services_.store.get_blob(start_.checkpoint(int(number)));
  if (bytes) return probe("rounds.restored_group"), split_buffers(bytes.value(), kFirstPiece);
  checkpoint_lost_ |= bytes.error().code != Code::unavailable && hosts_.strips().empty();
  return std::nullopt;
}

void TaskHost::begin(TaskId task) {
  if (running_.insert(task).second && !abandoned_) spawn([this, task] { keep(task, run(task)); });
}

void TaskHost::keep(TaskId task, Results results) {
  if (!held_.fits(task, results)) stop_for_other_bits();
  held_.results[task] = std::move(results);
  running_.erase(task);
  if (task.level > 0 && task.kind <= Kind::remainder) chain_passed_at_ = now() + kTimeToSend;
  changed_.notify();
}

Results TaskHost::await_all(TaskId task) {
  while (!held_.results.contains(task)) {
    begin(task);
    changed_.wait([&] { return !running_.contains(task); });
  }
  return held_.results.at(task);
}

// A worker may have only the factors of an elimination, and must then run it for its pieces.
Results TaskHost::await(const Need& need) {
  if (!held_.has(need)) {
    begin(need.task);
    changed_.wait([&] { return !running_.contains(need.task); });
    validate(held_.has(need), "an item is among a task's results");
  }
  Results items;
  for (const Index item : need.items) items.push_back(held_.results.at(need.task)[item]);
  return items;
}

Results TaskHost::run(TaskId task) {
  if (task.kind == Kind::elimination) return eliminate(task);
  if (auto restored = restore_merge(task)) return std::move(*restored);
  if (task.kind == Kind::remainder) return remainder(task);
  if (task.kind == Kind::strip) return merge_strip(task);
  const bool has_tiles = task.kind == Kind::row || task.kind == Kind::column;
  const auto room = has_tiles ? await_room_to_gather(task.level, 1) : nullptr;
  Results gathered;
  for (const Results& items : fetch_all(needs_of(plan(), task)))
    gathered.insert(gathered.end(), items.begin(), items.end());
  return gathered;
}

// About, of a block row or column. A later level has far fewer tiles, of higher ranks.
Bytes TaskHost::block_bytes(Index level) const {
  const Bytes first = std::clamp<Bytes>(start_.compressed_bytes(), 0, kGiB * kMiB) / plan().blocks(0);
  return level == 0 ? first : 2 * first;
}

// Without it, this waits until the coordinator has heard and ends the epoch.
Semaphore::Permit TaskHost::await_room_to_gather(Index level, Index blocks) {
  const Bytes memory = services_.directory.self().memory, size = 1 + blocks * block_bytes(level);
  const auto permit =
      gathering_.try_emplace(level, 1 + memory / kMemoryPerGathering).first->second.acquire(size);
  const auto room = factors_.claim_room(size);
  if (!room) changed_.wait([] { return false; });
  return {nullptr, [room, permit](void*) {}};
}

Buffer TaskHost::outcome(Index number) {
  changed_.wait([&] { return number < plan().groups() || plan().root(); });
  const Need need{factors_of(plan().group_at(number)).task, {kFirstPiece}};
  await(need);
  return held_results(need.task);
}

Buffer TaskHost::held_results(TaskId task) {
  if (!held_.results.contains(task))
    throw Failure(error(Code::not_found, "{} has not run that task", peers_[peers_.self()].name()));
  const Results items = held_.results.at(task);
  Buffer joined;
  offload(Lane::io, [&] { joined = join_buffers(items); });
  return joined;
}

std::optional<Results> TaskHost::restore_outcome(TaskId task) {
  const Index number = plan().number_of({task.level, task.group});
  const pb::Blob* const saved =
      find_saved(start_.saved_outcomes(), basis_of(plan(), number, factors_.attempt), number);
  if (!saved) return std::nullopt;
  const auto room = await_room_to_gather(task.level, 1);
  const auto bytes = services_.store.get_blob(*saved);
  if (!bytes) return std::nullopt;
  probe("rounds.restored_outcome");
  return split_buffers(bytes.value(),
                       kFirstPiece + 1 + std::ssize(plan().level(task.level).neighbours[task.group]));
}

const pb::Blob* TaskHost::saved_merge(TaskId task) const {
  if (task.kind != Kind::remainder && task.kind != Kind::strip) return nullptr;
  const auto [basis, number] = name_of_merge(plan(), task);
  return find_saved(start_.saved_merges(), basis, number);
}

// It takes the room of the closed level: those that wait for it hold the next one's.
std::optional<Results> TaskHost::restore_merge(TaskId task) {
  const pb::Blob* const saved = saved_merge(task);
  if (!saved) return std::nullopt;
  const Index next = links_for(task) - 1;
  const auto room = await_room_to_gather(next - 1, 1);
  const auto bytes = services_.store.get_blob(*saved);
  if (!bytes) return std::nullopt;
  probe("rounds.restored_merge");
  return split_buffers(bytes.value(), plan().blocks(next));
}

Results TaskHost::eliminate(TaskId task) {
  if (auto restored = restore_outcome(task)) return std::move(*restored);
  const Level& level = plan().level(task.level);
  if (!is_ready_host({task.level, task.group})) probe("rounds.ran_task_at_spare_host");
  if (plan().is_closed(task.level)) probe("rounds.ran_task_of_closed_level");
  Results row, column, pieces, results;
  bool has_pieces = false;
  lu::skeleton::Eliminate finish;
  const auto survey = [&] {
    side_by_side([&] { row = await_all(task.as(Kind::row)); },
                 [&] { column = await_all(task.as(Kind::column)); });
    const Index most_ahead = kSurveysAheadPerThread * services_.directory.self().threads;
    changed_.wait([&] { return has_pieces || surveys_ahead_ < most_ahead; });
    ++surveys_ahead_;
    compute(task, "survey", [&] { finish = lu::skeleton::survey(dtype_, level, task.group, row, column); });
    column.clear(), held_.results.erase(task.as(Kind::column));
  };
  side_by_side(survey, [&] {
    pieces = await_all(task.as(Kind::earlier_pieces));
    has_pieces = true;
    changed_.notify();
  });
  compute(task, "eliminate", [&] { results = finish(pieces); });
  --surveys_ahead_;
  if (!plan().is_closed(task.level)) begin(task.as(Kind::later_pieces));
  return results;
}

Results TaskHost::remainder(TaskId task) {
  const Level& level = plan().level(task.level);
  const Merger& merger = plan().merger(task.level);
  await({task.as(Kind::elimination), {kFirstPiece}});
  const std::array kinds{Kind::row, Kind::earlier_pieces, Kind::elimination, Kind::later_pieces};
  std::array<Results, kinds.size()> inputs;
  for_each_index(kinds.size(), kinds.size(), [&](Index i) {
    inputs[i] = await_all(task.as(kinds[i]));
  }).value();
  if (!are_sealed(plan(), task.as(Kind::earlier_pieces), inputs[1]) ||
      !are_sealed(plan(), task.as(Kind::later_pieces), inputs[3]))
    stop_for_other_bits();
  Results results;
  compute(task, "remaining rows", [&] {
    results = lu::skeleton::remainder(dtype_, level, merger, task.group, inputs[0], inputs[1], inputs[2],
                                      inputs[3]);
  });
  for (const Kind input : {Kind::row, Kind::earlier_pieces, Kind::later_pieces})
    held_.results.erase(task.as(input));
  return results;
}

Results TaskHost::merge_strip(TaskId task) {
  const Level& level = plan().level(task.level - 1);
  const Merger& merger = plan().merger(task.level - 1);
  const std::vector<Results> remainders = fetch_all(needs_of(plan(), task));
  Results tiles(merger.blocks());
  for_each_index(merger.blocks(), services_.directory.self().threads, [&](Index j) {
    compute(task, "merge",
            [&] { tiles[j] = lu::skeleton::merged_tile(dtype_, level, merger, task.group, j, remainders); });
  }).value();
  return tiles;
}

// The most urgent of the waiting tasks gets the next free thread. Without room, none does, until the
// coordinator has heard of that and ends the epoch.
void TaskHost::compute(TaskId task, std::string_view name, const std::function<void()>& work) {
  if (!factors_.claim_room(0)) changed_.wait([] { return false; });
  const auto urgency = urgency_of(plan(), task);
  {
    const auto place = waiting_for_thread_.insert(urgency);
    const std::shared_ptr<void> leave(nullptr, [&](void*) { waiting_for_thread_.erase(place); });
    changed_.wait([&] { return free_threads_ > 0 && *waiting_for_thread_.begin() == urgency; });
  }
  --free_threads_;
  changed_.notify();
  const std::shared_ptr<void> give_back(nullptr, [this](void*) { ++free_threads_, changed_.notify(); });
  factors_.let_go.wait([this] { return !factors_.is_held_back; });
  const double start_s = timeline_.clock_s();
  offload(Lane::compute, work);
  timeline_.add(wire::Span::COMPUTE, name, task.level, start_s);
}

// Whatever it made of them would belong to another history. The coordinator hears of it, and ends the
// attempt.
void TaskHost::stop_for_other_bits() {
  differs_ = true;
  for (;;) changed_.wait([] { return false; });
}

void TaskHost::abandon() {
  abandoned_ = true;
  scope_.cancel();
  scope_.join();
  held_.results.clear();
}

void TaskHost::report(wire::PollReply& poll_reply) const {
  status_.value();
  poll_reply.set_rounds_differ(differs_);
  if (checkpoint_lost_) poll_reply.set_checkpoint_lost(true);
}

}  // namespace farsolve::job::low_rank
