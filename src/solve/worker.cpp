#include <deque>
#include <map>

#include "core/probe.hpp"
#include "solve/handover.hpp"
#include "solve/link_check.hpp"
#include "solve/shift.hpp"
#include "solve/solver.hpp"

namespace farsolve::solve {
namespace {

// A worker that hears nothing from its coordinator for this long stops, and keeps its tiles.
constexpr Seconds kOrphaned{60};
constexpr Seconds kTidyInterval{5};
// Earlier jobs' factors stay as long as they raise a worker's peak memory by no more than this.
constexpr Bytes kCacheAllowance = 96 * kMiB;
constexpr Seconds kTimeToJudgePace{3};
constexpr Index kTimelinesKept = 4;

}  // namespace

class Worker::State {
 public:
  explicit State(Services services) : services_(services), scope_(services.runtime) {
    serve_control();
    serve_shift();
    listen();
    scope_.spawn([this] { tidy(); });
  }

  void inspect(const std::function<void(const Factors&, Epoch)>& visit) const {
    for (const auto& [id, factors] : factors_)
      visit(*factors, shift_ && &shift_->factors() == factors.get() ? shift_->epoch() : 0);
  }

 private:
  template <class Request, class Reply, class Handler>
  void serve(Handler handler) {
    registrations_.push_back(services_.rpc.serve<Request, Reply>(handler));
  }

  // For requests that belong to the current shift, and end with it.
  template <class Request, class Reply, class Handler>
  void serve_in_shift(Handler handler) {
    serve<Request, Reply>([this, handler](const Request& request, Buffer payload) {
      Shift* shift = shift_of(epoch_of(request));
      if (!shift) throw Failure(error(Code::fenced, "{} is not in epoch {}", name(), epoch_of(request)));
      heard_ = now();
      With<Reply> reply;
      const double start_s = timelines_.back().clock_s();
      shift->run([&] { reply = handler(*shift, request, payload); });
      if (const auto name = span_name(request); !name.empty())
        timelines_.back().add(wire::Span::REQUESTS, name, 0, start_s);
      return reply;
    });
  }

  static Epoch epoch_of(const wire::Contribute& request) { return request.solve().epoch(); }
  static Epoch epoch_of(const auto& request) { return request.epoch(); }
  static std::string span_name(const wire::InputPass& pass) {
    return std::array{"survey", "load", "residual"}[pass.task()];
  }
  static std::string span_name(const wire::GatherBands&) { return "gather bands"; }
  static std::string span_name(const wire::Substitute&) { return "triangular solves"; }
  static std::string span_name(const auto&) { return {}; }
  Shift* shift_of(Epoch epoch) const { return shift_ && shift_->epoch() == epoch ? shift_.get() : nullptr; }
  const std::string& name() const { return services_.directory.self().name; }

  void serve_control() {
    serve<wire::GetTile, wire::Growth>([this](const wire::GetTile& request, Buffer) {
      const auto entry = factors_.find(request.factors());
      if (entry == factors_.end())
        throw Failure(error(Code::not_found, "{} has no tiles of that attempt", name()));
      return hand_over(*std::shared_ptr(entry->second), request.tile());
    });
    serve<wire::GetTimeline, wire::Timeline>([this](const auto& request, Buffer) {
      const auto timeline = std::ranges::find(timelines_, request.job_id(), &Timeline::job_id);
      return With{timeline == timelines_.end() ? wire::Timeline() : timeline->recorded()};
    });
    serve<wire::FindFactors, wire::FoundFactors>(
        [this](const auto& request, Buffer) { return With{find(request)}; });
    serve<wire::Fence, wire::Remains>([this](const auto& request, Buffer) { return With{fence(request)}; });
    serve<wire::Prepare, wire::Prepared>(
        [this](const auto& request, Buffer) { return With{prepare(request)}; });
  }

  void serve_shift() {
    using Done = With<wire::Done>;
    serve_in_shift<wire::InputPass, wire::InputRead>(
        [](Shift& shift, const auto& request, const Buffer& payload) {
          return shift.input().pass(request, payload);
        });
    serve_in_shift<wire::PartRows, wire::Done>([](Shift& shift, const auto& rows, const Buffer& payload) {
      return shift.input().receive(rows, payload), Done{};
    });
    serve_in_shift<wire::Start, wire::Started>(
        [](Shift& shift, const auto& start, const Buffer&) { return With{shift.start(start)}; });
    serve_in_shift<wire::Poll, wire::Pulse>(
        [](Shift& shift, const auto& poll, const Buffer&) { return With{shift.poll(poll)}; });
    serve_in_shift<wire::GatherBands, wire::Growth>(
        [](Shift& shift, const auto&, const Buffer&) { return With{encode(shift.bands().gather())}; });
    serve_in_shift<wire::GetPatches, wire::Patches>([](Shift& shift, const auto& request, const Buffer&) {
      return shift.bands().patches(request.band());
    });
    serve_in_shift<wire::Substitute, wire::Done>([](Shift& shift, const auto& request, const Buffer& b) {
      return Done{{}, shift.bands().substitute(request, b)};
    });
    serve_in_shift<wire::Contribute, wire::Done>([](Shift& shift, const auto& request, const Buffer& sums) {
      return Done{{}, shift.bands().contribute(request, sums)};
    });
  }

  void listen() {
    Rpc& rpc = services_.rpc;
    registrations_.push_back(
        rpc.listen<wire::Wants>([this](const Address&, const wire::Wants& wants, Buffer) {
          if (Shift* shift = shift_of(wants.epoch())) shift->driver().on_wants(wants);
        }));
    registrations_.push_back(
        rpc.listen<wire::Piece>([this](const Address&, const wire::Piece& piece, Buffer bytes) {
          Shift* shift = shift_of(piece.epoch());
          shift ? shift->driver().on_piece(piece, bytes) : probe("solve.ignored_piece_of_other_epoch");
        }));
    registrations_.push_back(rpc.on_loss([this](const Address& peer) {
      if (shift_) shift_->on_loss(peer);
    }));
    registrations_.push_back(
        rpc.listen<wire::Dismiss>([this](const Address&, const wire::Dismiss& request, Buffer) {
          scope_.spawn([this, request] { dismiss(request); });
        }));
  }

  void dismiss(const wire::Dismiss& request) {
    const auto permit = changing_shift_.acquire();
    const Shift* shift = shift_of(request.epoch());
    if (!shift) return;
    const auto factors = shift->factors().attempt.factors();
    end_shift();
    if (!request.keep_tiles()) factors_.erase(factors);
  }

  wire::FoundFactors find(const wire::FindFactors& request) const {
    wire::FoundFactors found;
    for (const auto& [id, factors] : factors_) {
      if (factors->matrix != request.matrix() || !factors->complete()) continue;
      *found.mutable_attempt() = factors->attempt;
      *found.mutable_layout() = encode(factors->shard.layout);
      found.set_tiles(std::ssize(factors->shard.tiles));
    }
    return found;
  }

  // Epochs only rise, except after etcd has been rebuilt, by when the old one has long been silent.
  void enter(Epoch epoch) {
    if (epoch < epoch_ && now() - heard_ < kOrphaned) {
      probe("solve.refused_old_coordinator");
      throw Failure(error(Code::fenced, "{} has moved on from epoch {} to {}", name(), epoch, epoch_));
    }
    epoch_ = epoch;
    heard_ = now();
    entered_.notify();
  }

  void end_shift() {
    if (shift_ && shift_->driver().timed() > kTimeToJudgePace) {
      bytes_flops_per_s_ = scalar_bytes(shift_->factors().attempt.precision()) *
                           shift_->driver().timed_flops() / shift_->driver().timed().count();
    }
    std::exchange(shift_, nullptr).reset();
  }

  wire::Remains fence(const wire::Fence& request) {
    enter(request.epoch());
    const auto permit = changing_shift_.acquire();
    enter(request.epoch());
    end_shift();

    wire::Remains remains;
    remains.set_bytes_flops_per_s(bytes_flops_per_s_);
    const auto entry = factors_.find(request.factors());
    if (entry == factors_.end()) return remains;
    lu::Shard& shard = entry->second->shard;
    shard.tiles.merge(std::exchange(entry->second->given_away, {}));
    if (shard.log.starts_with(request.steps(), request.fingerprint())) {
      *remains.mutable_later() = winners_since(shard.log, request.steps());
    }
    for (const auto& [id, tile] : shard.tiles) {
      if (tile.history() > 0) *remains.add_tiles() = state_of(tile, shard);
    }
    return remains;
  }

  wire::Prepared prepare(const wire::Prepare& plan) {
    const auto permit = changing_shift_.acquire();
    enter(plan.epoch());
    end_shift();
    const auto id = plan.attempt().factors();
    if (!factors_.contains(id))
      factors_[id] = std::make_shared<Factors>(plan.attempt(), plan.matrix(), decode(plan.layout()));
    make_room(*factors_[id], plan);
    if (timelines_.empty() || timelines_.back().job_id() != plan.job_id())
      timelines_.emplace_back(services_.runtime, plan.job_id());
    if (std::ssize(timelines_) > kTimelinesKept) timelines_.pop_front();

    // Restoring snapshots takes a while, and must not hold up a later epoch.
    const auto until_fenced = [&] {
      entered_.wait([&] { return epoch_ != plan.epoch(); });
      throw Failure(error(Code::fenced, "epoch {} has ended", plan.epoch()));
    };
    race({[&] { shift_ = std::make_unique<Shift>(services_, factors_[id], plan, timelines_.back()); },
          until_fenced})
        .value();
    heard_ = now();
    return shift_->prepared();
  }

  // Drops other attempts' tiles: unfinished ones, older factors of this matrix, then the least recently used.
  void make_room(const Factors& current, const wire::Prepare& plan) {
    Bytes needed = 0;
    for (Index number = 0; number < plan.holders_size(); ++number) {
      if (plan.holders(number) != plan.self()) continue;
      needed += current.shard.layout.elements(current.shard.layout.tile(number)) *
                scalar_bytes(plan.attempt().precision());
    }
    std::vector<const Factors*> others;
    for (const auto& [id, factors] : factors_) {
      if (factors.get() != &current) others.push_back(factors.get());
    }
    std::ranges::stable_sort(others, std::greater{}, &Factors::last_used);
    Bytes total = needed, largest = needed;
    for (const Factors* other : others) {
      const Bytes with_it = total + other->bytes(), larger = std::max(largest, other->bytes());
      const bool fits = with_it <= larger + kCacheAllowance &&
                        with_it + working_memory(needed) <= services_.directory.self().memory;
      if (fits && other->complete() && other->matrix != current.matrix) {
        total = with_it, largest = larger;
      } else {
        factors_.erase(other->attempt.factors());
      }
    }
  }

  void tidy() {
    for (;;) {
      sleep_for(kTidyInterval);
      const auto permit = changing_shift_.acquire();
      if (shift_ && now() - heard_ > kOrphaned) end_shift();
      if (shift_) continue;
      const Instant oldest = now() - Seconds(services_.settings.cache_retention_s) - kOrphaned;
      std::erase_if(factors_, [&](const auto& entry) { return entry.second->last_used < oldest; });
    }
  }

  const Services services_;
  LinkTester link_tester_{services_};
  std::map<std::uint64_t, std::shared_ptr<Factors>> factors_;
  std::deque<Timeline> timelines_;
  std::unique_ptr<Shift> shift_;
  Epoch epoch_ = 0;
  double bytes_flops_per_s_ = 0;
  Instant heard_{};
  Signal entered_;
  Semaphore changing_shift_{1};
  Scope scope_;
  std::vector<Rpc::Registration> registrations_;
};

Worker::Worker(Services services) : state_(std::make_unique<State>(services)) {}
Worker::~Worker() = default;

void Worker::inspect(const std::function<void(const Factors&, Epoch)>& visit) const {
  state_->inspect(visit);
}

}  // namespace farsolve::solve
