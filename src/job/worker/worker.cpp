#include "job/worker/worker.hpp"

#include <map>
#include <ranges>

#include "core/probe.hpp"
#include "job/group/link_check.hpp"
#include "job/protocol/checks.hpp"
#include "job/worker/dense/dense_session.hpp"
#include "job/worker/dense/tile_migration.hpp"
#include "job/worker/factor_cache.hpp"
#include "job/worker/low_rank/session.hpp"
#include "job/worker/session/warm_memory.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "scheduler/memory_model.hpp"
#include "scheduler/pause_meter.hpp"

namespace farsolve::job {
namespace {

// A worker that hears nothing from a job's coordinator for this long stops, and keeps the tiles.
constexpr Seconds kOrphaned{60};
constexpr Seconds kTidyInterval{5};
// Factors go with their matrix. A worker that has no piece of it cannot tell a cache from the tiles of a job
// that waits for a quorum, so it keeps both for this long, or for as long as caches last.
constexpr Seconds kLongestOutage{24 * 3600};
constexpr Seconds kTimeToJudgePace{3};
constexpr Bytes kLeastWarmShare = 64 * kMiB;
constexpr Index kEndedJobsKept = 12;  // for their timelines

// What a worker knows of one job. Each job is fenced by itself.
struct Post {
  Post(Runtime& runtime, const std::string& job_id) : timeline(runtime, job_id) {}

  // Epochs only rise, except after etcd has been rebuilt, by when the old one has long been silent.
  void enter(Epoch next) {
    if (next < epoch && now() - heard < kOrphaned) {
      probe("solve.refused_old_coordinator");
      throw Failure(
          error(Code::fenced, "job {} has moved on from epoch {} to {}", timeline.job_id(), next, epoch));
    }
    epoch = next;
    heard = now();
    ended = false;
    entered.notify();
  }

  Epoch epoch = 0;
  Epoch planned = 0;  // the latest epoch whose session has begun
  Instant heard{};
  bool ended = false;
  std::optional<FactorsId> factors;  // of its latest attempt
  Timeline timeline;
  Signal entered;
  Semaphore changing_shift{1};
  std::unique_ptr<EpochSession> shift;
};

}  // namespace

class Worker::State {
 public:
  explicit State(Services services)
      : services_(services), turns_(services.directory.self().threads), scope_(services.runtime) {
    serve_control();
    serve_shift();
    serve_low_rank();
    serve_refinement();
    listen();
    registrations_.push_back(
        services_.store.on_drop([this](const std::string& bucket) { shelf_.give_up_matrix(bucket); }));
    scope_.spawn([this] { tidy(); });
  }

  // The precision is not known yet. A worker that holds much will reuse those pages, or has none to spare.
  void expect(Bytes matrix_size) {
    Bytes held = 0;
    for (const auto& [id, factors] : shelf_.all()) held += factors->memory_at_rest();
    const Index workers = std::ranges::count(services_.directory.workers(), true, &Member::live);
    const Bytes share = matrix_size / std::max<Index>(workers, 1), memory = services_.directory.self().memory;
    if (share < kLeastWarmShare || held > kLeastWarmShare ||
        share + scheduler::working_memory(share) > memory)
      return;
    // Enough for FP32 tiles and a slab. An FP64 slab would add to the engine's peak.
    warm_.prepare(share + share / 2, std::min(share, memory / 4));
  }

  Bytes factor_bytes() const {
    Bytes total = 0;
    for (const auto& [id, factors] : shelf_.all()) total += factors->memory_while_refining();
    return total;
  }

  void release(const std::string& job_id, Epoch epoch) {
    if (!posts_.contains(job_id)) return;
    scope_.spawn([this, post = posts_.at(job_id), epoch] {
      const auto permit = post->changing_shift.acquire();
      if (post->epoch > epoch) return;
      end_shift(*post);
      if (post->epoch > epoch) return;
      if (post->factors) shelf_.drop_if_idle(*post->factors);
      post->ended = true;
    });
  }

  void inspect(const std::function<void(const HeldFactors&, Epoch)>& visit) const {
    for (const auto& [id, factors] : shelf_.all()) {
      Epoch epoch = 0;
      for (const auto& [job_id, post] : posts_) {
        if (post->shift && &post->shift->factors() == factors.get()) epoch = post->shift->epoch();
      }
      visit(*factors, epoch);
    }
  }

 private:
  template <class Request, class Reply, class Handler>
  void serve(Handler handler) {
    registrations_.push_back(services_.rpc.serve<Request, Reply>(handler));
  }

  // For requests that belong to a session of some kind, and end with it.
  template <class Request, class Reply, class Session = Shift, class Handler>
  void serve_in_shift(Handler handler) {
    serve<Request, Reply>([this, handler](const Request& request, Buffer payload) {
      if constexpr (!std::is_same_v<Request, wire::Poll>) await_plan(epoch_of(request));
      const auto post = working_in(epoch_of(request));
      if (!post) throw Failure(error(Code::fenced, "{} is not in epoch {}", name(), epoch_of(request)));
      auto* const shift = dynamic_cast<Session*>(post->shift.get());
      demand(shift != nullptr, "a request fits the attempt's method");
      post->heard = now();
      With<Reply> reply;
      const double start_s = post->timeline.clock_s();
      shift->run([&] { reply = handler(*shift, request, payload); });
      if (const auto name = span_name(request); !name.empty())
        post->timeline.add(wire::Span::REQUESTS, name, 0, start_s);
      return reply;
    });
  }

  static Epoch epoch_of(const wire::Contribute& request) { return request.solve().epoch(); }
  static Epoch epoch_of(const wire::ReadParts& request) { return request.shared().epoch(); }
  static Epoch epoch_of(const wire::Compress& request) { return request.shared().epoch(); }
  static Epoch epoch_of(const auto& request) { return request.epoch(); }
  static std::string span_name(const wire::InputPass& pass) {
    return std::array{
        "survey and load", "load", "", "scale columns", "transposed residual", "survey"}[pass.task()];
  }
  static std::string span_name(const wire::ReadParts& pass) {
    return pass.task() == wire::ReadParts::MULTIPLY ? "residual" : "find neighbours";
  }
  static std::string span_name(const wire::Compress&) { return "compress"; }
  static std::string span_name(const wire::SweepSlab&) { return "triangular solves"; }
  static std::string span_name(const wire::RefineBatch&) { return "refine a batch"; }
  static std::string span_name(const wire::SavePanel&) { return "save a panel"; }
  static std::string span_name(const wire::GatherSlab&) { return "gather a slab"; }
  static std::string span_name(const wire::Substitute&) { return "triangular solves"; }
  static std::string span_name(const auto&) { return {}; }
  const std::string& name() const { return services_.directory.self().name; }

  std::shared_ptr<Post> working_in(Epoch epoch) const {
    for (const auto& [job_id, post] : posts_) {
      if (post->shift && post->shift->epoch() == epoch) return post;
    }
    return nullptr;
  }

  // Crewmates that had their plans sooner may be asking already.
  void await_plan(Epoch epoch) {
    for (const auto& [job_id, entry] : posts_) {
      if (entry->epoch != epoch || entry->ended || entry->planned == epoch) continue;
      const std::shared_ptr<Post> post = entry;
      post->entered.wait_for(kOrphaned, [&] { return post->epoch != epoch || post->planned == epoch; });
      return;
    }
  }

  Shift* dense_shift_in(Epoch epoch) const {
    const auto post = working_in(epoch);
    return post ? dynamic_cast<Shift*>(post->shift.get()) : nullptr;
  }

  std::shared_ptr<Post> post_of(const std::string& job_id) {
    auto& post = posts_[job_id];
    if (!post) post = std::make_shared<Post>(services_.runtime, job_id);
    return post;
  }

  void serve_control() {
    serve<wire::GetTile, wire::Growth>([this](const wire::GetTile& request, Buffer) {
      const auto entry = shelf_.all().find(request.factors());
      // A copy, since the shelf may drop them meanwhile.
      const auto factors =
          entry == shelf_.all().end() ? nullptr : std::dynamic_pointer_cast<Factors>(entry->second);
      if (!factors) throw Failure(error(Code::not_found, "{} has no tiles of that attempt", name()));
      return hand_over(*factors, request.tile());
    });
    serve<wire::GetTimeline, wire::Timeline>([this](const auto& request, Buffer) {
      const auto post = posts_.find(request.job_id());
      return With{post == posts_.end() ? wire::Timeline() : post->second->timeline.recorded()};
    });
    serve<wire::FindFactors, wire::FoundFactors>(
        [this](const auto& request, Buffer) { return With{shelf_.find_finished(request.matrix())}; });
    serve<wire::Fence, wire::Remains>([this](const auto& request, Buffer) { return With{fence(request)}; });
    serve<wire::Prepare, wire::Prepared>(
        [this](const auto& request, Buffer) { return With{prepare(request)}; });
  }

  void serve_shift() {
    using Done = With<wire::Done>;
    serve_in_shift<wire::InputPass, wire::InputRead, EpochSession>(
        [](EpochSession& shift, const auto& request, const Buffer& payload) {
          return shift.input().pass(request, payload);
        });
    serve_in_shift<wire::ReadParts, wire::Done, EpochSession>(
        [](EpochSession& shift, const auto& request, const Buffer& x) {
          return Done{{}, shift.input().read_parts(request, x)};
        });
    serve_in_shift<wire::GetChunk, wire::Done, EpochSession>(
        [](EpochSession& shift, const auto& request, const Buffer&) {
          return Done{{}, shift.input().broadcast().chunk(request)};
        });
    serve_in_shift<wire::FetchSums, wire::Done, EpochSession>(
        [](EpochSession& shift, const auto& request, const Buffer&) {
          return Done{{}, shift.input().release_sums(request)};
        });
    serve_in_shift<wire::PartRows, wire::Done>([](Shift& shift, const auto& rows, const Buffer& payload) {
      shift.loader().receive(rows, payload);
      return Done{};
    });
    serve_in_shift<wire::Start, wire::Done>([](Shift& shift, const auto& start, const Buffer&) {
      shift.start(start);
      return Done{};
    });
    serve_in_shift<wire::Poll, wire::Pulse, EpochSession>(
        [](EpochSession& shift, const auto& poll, const Buffer&) { return With{shift.poll(poll)}; });
    serve_in_shift<wire::GatherSlab, wire::Growth>([](Shift& shift, const auto& request, const Buffer&) {
      return With{encode(shift.gather(request.slab()))};
    });
    serve_in_shift<wire::GetPatch, wire::Patch>(
        [](Shift& shift, const auto& request, const Buffer&) { return shift.patch(request); });
    serve_in_shift<wire::Substitute, wire::Done>([](Shift& shift, const auto& request, const Buffer& b) {
      shift.bands().substitute(request, b);
      return Done{};
    });
    serve_in_shift<wire::Contribute, wire::Done>([](Shift& shift, const auto& request, const Buffer& sums) {
      return Done{{}, shift.bands().contribute(request, sums)};
    });
  }

  void serve_low_rank() {
    using Done = With<wire::Done>;
    using low_rank::Session;
    serve<wire::PrepareLowRank, wire::Done>([this](const wire::PrepareLowRank& plan, Buffer) {
      begin_session(plan, [&](std::shared_ptr<low_rank::Factors> factors, Timeline& timeline) {
        warm_.take();  // its pages were meant for dense tiles
        return std::make_unique<Session>(services_, std::move(factors), plan, timeline);
      });
      return Done{};
    });
    serve_in_shift<wire::GetAnalysis, wire::Done, Session>([](Session& session, const auto&, const Buffer&) {
      return Done{{}, session.analysis()};
    });
    serve_in_shift<wire::Compress, wire::Compressed, Session>(
        [](Session& session, const auto& request, const Buffer& analysis) {
          return With{session.compress(request, analysis)};
        });
    serve_in_shift<wire::StripRows, wire::Done, Session>(
        [](Session& session, const auto& message, const Buffer& rows) {
          session.compressor().receive(message, rows);
          return Done{};
        });
    serve_in_shift<wire::GetSkeletons, wire::SkeletonRows, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With{session.compressor().skeletons(request)};
        });
    serve_in_shift<wire::SkeletonRows, wire::Done, Session>(
        [](Session& session, const auto& message, const Buffer& rows) {
          session.compressor().receive(message, rows);
          return Done{};
        });
    serve_in_shift<wire::GetStripTiles, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return Done{{}, session.compressor().tiles(request)};
        });
    serve_in_shift<wire::StartTeam, wire::Done, Session>(
        [](Session& session, const auto& plan, const Buffer&) {
          session.start(plan);
          return Done{};
        });
    serve_in_shift<wire::GetPanel, wire::PanelSize, Session>(
        [](Session& session, const auto& request, const Buffer&) { return session.member().serve(request); });
    serve_in_shift<wire::SavePanel, wire::SavedPanel, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With{session.save(request.step())};
        });
    serve_in_shift<wire::SweepSlab, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer& y) {
          return Done{{}, session.member().sweep(request, y)};
        });
  }

  void serve_refinement() {
    using low_rank::Session;
    serve_in_shift<wire::RefineBatch, wire::RefinedBatch, Session>(
        [](Session& session, const auto& request, const Buffer& b) {
          return encode(session.refine(request, b));
        });
    serve_in_shift<wire::GetIterates, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With<wire::Done>{{}, session.iterates(decode(request.loads()))};
        });
    registrations_.push_back(services_.rpc.listen<wire::KeepIterates>(
        [this](const Address&, const wire::KeepIterates& message, Buffer iterates) {
          const auto post = working_in(message.epoch());
          if (auto* const session = post ? dynamic_cast<Session*>(post->shift.get()) : nullptr)
            session->keep_iterates(decode(message.loads()), std::move(iterates));
        }));
  }

  void listen() {
    Rpc& rpc = services_.rpc;
    registrations_.push_back(
        rpc.listen<wire::Wants>([this](const Address&, const wire::Wants& wants, Buffer) {
          if (Shift* const shift = dense_shift_in(wants.epoch())) shift->driver().on_wants(wants);
        }));
    registrations_.push_back(
        rpc.listen<wire::Piece>([this](const Address&, const wire::Piece& piece, Buffer bytes) {
          Shift* const shift = dense_shift_in(piece.epoch());
          if (!shift) return probe("solve.ignored_piece_of_other_epoch");
          shift->driver().on_piece(piece, bytes);
        }));
    registrations_.push_back(rpc.on_loss([this](const Address& peer) {
      for (const auto& [job_id, post] : posts_) {
        if (post->shift) post->shift->on_loss(peer);
      }
    }));
    registrations_.push_back(
        rpc.listen<wire::Dismiss>([this](const Address&, const wire::Dismiss& request, Buffer) {
          scope_.spawn([this, request] { dismiss(request); });
        }));
  }

  void dismiss(const wire::Dismiss& request) {
    // The shift may still be being prepared.
    for (const auto& [job_id, post] : std::map(posts_)) {
      if (post->epoch != request.epoch()) continue;
      const auto permit = post->changing_shift.acquire();
      if (!post->shift || post->shift->epoch() != request.epoch()) continue;
      if (request.solved()) post->shift->note_solved();
      end_shift(*post);
      if (!request.keep_tiles()) shelf_.drop_if_idle(*post->factors);
    }
  }

  // Stops the jobs that have ended, in case their dismissal was lost, and any whose factors this one takes.
  void retire_others(const wire::Fence& fence) {
    for (const auto& [job_id, post] : std::map(posts_)) {
      const bool runs = std::ranges::count(fence.running_jobs(), job_id) > 0;
      const bool older = post->epoch < fence.epoch() || now() - post->heard > kOrphaned;
      if (!older || post->ended || (runs && post->factors != fence.factors())) continue;
      post->enter(fence.epoch());
      const auto permit = post->changing_shift.acquire();
      if (post->epoch != fence.epoch()) continue;
      if (post->shift) probe("solve.stopped_ended_job");
      end_shift(*post);
      post->ended = post->epoch == fence.epoch();
    }
  }

  void end_shift(Post& post) {
    const auto session = std::move(post.shift);
    auto* const shift = dynamic_cast<Shift*>(session.get());
    if (shift && shift->driver().timed() > kTimeToJudgePace) {
      const pb::Attempt& attempt = shift->factors().attempt;
      bytes_flops_per_s_ = number_bytes(attempt.precision()) * products_per_entry(attempt.dtype()) *
                           shift->driver().timed_flops() / shift->driver().timed().count();
    }
  }

  wire::Remains fence(const wire::Fence& request) {
    const auto post = post_of(request.job_id());
    post->enter(request.epoch());
    retire_others(request);
    const auto permit = post->changing_shift.acquire();
    post->enter(request.epoch());
    end_shift(*post);

    wire::Remains remains;
    remains.set_incarnation(incarnation_);
    remains.set_bytes_flops_per_s(bytes_flops_per_s_);
    remains.set_paused_share(pause_meter_.pauses().share);
    const numeric::KernelChoice& kernels = numeric::kernels_in_use();
    remains.set_rounding(kernels.rounding);
    remains.set_can_split(kernels.split);
    remains.set_gains_from_splitting(kernels.gains_from_splitting());
    const auto entry = shelf_.all().find(request.factors());
    if (entry == shelf_.all().end()) return remains;
    post->factors = request.factors();
    entry->second->describe(request, remains);
    return remains;
  }

  wire::Prepared prepare(const wire::Prepare& plan) {
    check(plan);
    wire::Prepared prepared;
    begin_session(plan, [&](std::shared_ptr<Factors> factors, Timeline& timeline) {
      factors->warm = warm_.take();
      auto shift = std::make_unique<Shift>(services_, std::move(factors), plan, timeline, turns_);
      prepared = shift->prepared();
      return shift;
    });
    return prepared;
  }

  void begin_session(const auto& plan, const auto& make) {
    const auto post = post_of(plan.job_id());
    const auto permit = post->changing_shift.acquire();
    post->enter(plan.epoch());
    end_shift(*post);
    post->factors = plan.attempt().factors();
    std::set<FactorsId> running;
    for (const auto& [job_id, other] : posts_) {
      if (!other->ended && other->factors) running.insert(*other->factors);
    }
    const auto factors = shelf_.take(plan, running, services_.directory.self().memory);

    // Restoring snapshots takes a while, and must not hold up a later epoch.
    const auto until_fenced = [&] {
      post->entered.wait([&] { return post->epoch != plan.epoch(); });
      throw Failure(error(Code::fenced, "epoch {} has ended", plan.epoch()));
    };
    race({[&] { post->shift = make(factors, post->timeline); }, until_fenced}).value();
    post->heard = now();
    post->planned = plan.epoch();
    post->entered.notify();
  }

  void tidy() {
    for (;;) {
      sleep_for(kTidyInterval);
      std::multimap<Instant, std::string, std::greater<>> ended;
      for (const auto& [job_id, post] : std::map(posts_)) {
        if (post->ended) ended.emplace(post->heard, job_id);
        if (!post->shift || now() - post->heard <= kOrphaned) continue;
        const auto permit = post->changing_shift.acquire();
        if (now() - post->heard > kOrphaned) end_shift(*post);
      }
      for (const auto& [heard, job_id] : ended | std::views::drop(kEndedJobsKept)) {
        if (posts_.at(job_id)->ended) posts_.erase(job_id);
      }
      shelf_.drop_unwanted(now() - std::max(Seconds(services_.settings.cache_retention_s), kLongestOutage));
    }
  }

  const Services services_;
  const std::uint64_t incarnation_ = services_.runtime.random();
  LinkTester link_tester_{services_};
  FactorsShelf shelf_;
  WarmMemory warm_{services_.runtime};
  scheduler::PauseMeter pause_meter_{services_.runtime, services_.settings};
  ComputeTurns turns_;
  std::map<std::string, std::shared_ptr<Post>> posts_;  // by job
  double bytes_flops_per_s_ = 0;
  Scope scope_;
  std::vector<Rpc::Registration> registrations_;
};

Worker::Worker(Services services) : state_(std::make_unique<State>(services)) {}
Worker::~Worker() = default;

void Worker::expect(Bytes matrix_size) { state_->expect(matrix_size); }

Bytes Worker::factor_bytes() const { return state_->factor_bytes(); }

void Worker::release(const std::string& job_id, Epoch epoch) { state_->release(job_id, epoch); }

void Worker::inspect(const std::function<void(const HeldFactors&, Epoch)>& visit) const {
  state_->inspect(visit);
}

}  // namespace farsolve::job
