#include "job/worker/worker.hpp"

#include <map>
#include <ranges>

#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "job/group/link_check.hpp"
#include "job/protocol/checks.hpp"
#include "job/protocol/pace_trial.hpp"
#include "job/worker/dense/dense_session.hpp"
#include "job/worker/dense/snapshots.hpp"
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
constexpr Seconds kTimeToLookUp{3};  // the paused jobs, while a new one waits
constexpr Seconds kTidyInterval{5};
// Factors go with their matrix. A worker that has no piece of it cannot tell a cache from the tiles of a job
// that waits for a quorum, so it keeps both for this long, or for as long as caches last.
constexpr Seconds kLongestOutage{24 * 3600};
constexpr Seconds kTimeToJudgePace{3};
constexpr Bytes kLeastWarmShare = 64 * kMiB;
constexpr Index kEndedJobsKept = 12;  // for their timelines

// What a worker knows of one job. Each job is fenced by itself.
struct JobEntry {
  JobEntry(Runtime& runtime, const std::string& job_id) : timeline(runtime, job_id) {}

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
  bool solved = false;
  std::optional<FactorsId> factors;  // of its latest attempt
  Timeline timeline;
  Signal entered;
  Semaphore changing_session{1};
  std::unique_ptr<EpochSession> session;
};

}  // namespace

class Worker::State {
 public:
  explicit State(Services services)
      : services_(services), turns_(services.directory.self().threads), scope_(services.runtime) {
    serve_control();
    serve_session();
    serve_low_rank();
    serve_parts();
    serve_compression();
    serve_rounds();
    serve_refinement();
    listen();
    registrations_.push_back(
        services_.store.on_drop([this](const std::string& bucket) { factor_cache_.give_up_matrix(bucket); }));
    scope_.spawn([this] { tidy(); });
  }

  // The precision is not known yet. A worker that holds much will reuse those pages, or has none to spare.
  void expect(Bytes matrix_size) {
    Bytes held = 0;
    for (const auto& [id, factors] : factor_cache_.all()) held += factors->memory_at_rest();
    const Index workers = std::ranges::count(services_.directory.workers(), true, &Member::live);
    const Bytes share = matrix_size / std::max<Index>(workers, 1), memory = services_.directory.self().memory;
    if (share < kLeastWarmShare || held > kLeastWarmShare || memory_is_short() ||
        share + scheduler::working_memory(share) > memory)
      return;
    // Enough for FP32 tiles and a slab. An FP64 slab would add to the engine's peak.
    warm_.prepare(share + share / 2, std::min(share, memory / 4));
  }

  Bytes factor_bytes() const {
    Bytes total = 0;
    for (const auto& [id, factors] : factor_cache_.all()) total += factors->memory_while_refining();
    return total;
  }

  void release(const std::string& job_id, Epoch epoch, bool keep_tiles) {
    if (!job_entries_.contains(job_id)) return;
    scope_.spawn([this, job_entry = job_entries_.at(job_id), epoch, keep_tiles] {
      const auto permit = job_entry->changing_session.acquire();
      if (job_entry->epoch > epoch) return;
      end_session(*job_entry);
      if (job_entry->epoch > epoch) return;
      if (const auto id = job_entry->factors)
        keep_tiles ? factor_cache_.set_aside(*id) : factor_cache_.give_up(*id, job_entry->timeline.job_id());
      job_entry->ended = true;
    });
  }

  void inspect(const std::function<void(const HeldFactors&, Epoch)>& visit) const {
    for (const auto& [id, factors] : factor_cache_.all()) {
      Epoch epoch = 0;
      for (const auto& [job_id, job_entry] : job_entries_) {
        if (job_entry->session && &job_entry->session->factors() == factors.get())
          epoch = job_entry->session->epoch();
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
  template <class Request, class Reply, class Session = DenseSession, class Handler>
  void serve_in_session(Handler handler) {
    serve<Request, Reply>([this, handler](const Request& request, Buffer payload) {
      if constexpr (!std::is_same_v<Request, wire::Poll>) await_plan(epoch_of(request));
      const auto job_entry = working_in(epoch_of(request));
      if (!job_entry) throw Failure(error(Code::fenced, "{} is not in epoch {}", name(), epoch_of(request)));
      auto* const session = dynamic_cast<Session*>(job_entry->session.get());
      validate(session != nullptr, "a request fits the attempt's method");
      job_entry->heard = now();
      With<Reply> reply;
      const double start_s = job_entry->timeline.clock_s();
      session->run([&] { reply = handler(*session, request, payload); });
      if (const auto name = span_name(request); !name.empty())
        job_entry->timeline.add(wire::Span::REQUESTS, name, 0, start_s);
      return reply;
    });
  }

  static Epoch epoch_of(const wire::Contribute& request) { return request.solve().epoch(); }
  static Epoch epoch_of(const wire::ReadParts& request) { return request.shared().epoch(); }
  static Epoch epoch_of(const wire::AdoptAnalysis& request) { return request.shared().epoch(); }
  static Epoch epoch_of(const auto& request) { return request.epoch(); }
  static std::string span_name(const wire::InputPass& pass) {
    return std::array{"equilibration and load", "load",          "", "scale columns", "",
                      "equilibration",          "equilibration", ""}[pass.task()];
  }
  static std::string span_name(const wire::ReadParts& pass) {
    if (pass.task() == wire::ReadParts::MEASURE_ROWS) return "equilibration";
    return pass.task() == wire::ReadParts::FIND_NEIGHBOURS ? "find neighbours" : "residual";
  }
  static std::string span_name(const wire::MakeStrip& request) {
    return request.has_twin() ? "" : "compress";
  }
  static std::string span_name(const wire::FindScales&) { return "equilibration"; }
  static std::string span_name(const wire::GetScales& request) {
    return request.workers().empty() ? "" : "add up scales";
  }
  static std::string span_name(const wire::SurveyModel&) { return "find neighbours"; }
  static std::string span_name(const wire::SumPatches&) { return "add up patches"; }
  static std::string span_name(const wire::FillPatch&) { return "fill a patch"; }
  static std::string span_name(const wire::MultiplyPatch&) { return "multiply by a patch"; }
  static std::string span_name(const wire::SweepSlab&) { return "triangular solves"; }
  static std::string span_name(const wire::SweepGroups&) { return "triangular solves"; }
  static std::string span_name(const wire::SaveGroup&) { return "save a group's factors"; }
  static std::string span_name(const wire::RefineBatch&) { return "refine a batch"; }
  static std::string span_name(const wire::SavePanel&) { return "save a panel"; }
  static std::string span_name(const wire::GatherSlab&) { return "gather a slab"; }
  static std::string span_name(const wire::Substitute&) { return "triangular solves"; }
  static std::string span_name(const auto&) { return {}; }
  const std::string& name() const { return services_.directory.self().name; }

  std::shared_ptr<JobEntry> working_in(Epoch epoch) const {
    for (const auto& [job_id, job_entry] : job_entries_) {
      if (job_entry->session && job_entry->session->epoch() == epoch) return job_entry;
    }
    return nullptr;
  }

  // Peers that had their plans sooner may be asking already.
  void await_plan(Epoch epoch) {
    for (const auto& [job_id, entry] : job_entries_) {
      if (entry->epoch != epoch || entry->ended || entry->planned == epoch) continue;
      const std::shared_ptr<JobEntry> job_entry = entry;
      job_entry->entered.wait_for(kOrphaned,
                                  [&] { return job_entry->epoch != epoch || job_entry->planned == epoch; });
      return;
    }
  }

  DenseSession* dense_session_in(Epoch epoch) const {
    const auto job_entry = working_in(epoch);
    return job_entry ? dynamic_cast<DenseSession*>(job_entry->session.get()) : nullptr;
  }

  std::shared_ptr<JobEntry> entry_of(const std::string& job_id) {
    auto& job_entry = job_entries_[job_id];
    if (!job_entry) job_entry = std::make_shared<JobEntry>(services_.runtime, job_id);
    return job_entry;
  }

  void serve_control() {
    serve<wire::GetTile, wire::Growth>([this](const wire::GetTile& request, Buffer) {
      const auto entry = factor_cache_.all().find(request.factors());
      // A copy, since the factor cache may drop them meanwhile.
      const auto factors =
          entry == factor_cache_.all().end() ? nullptr : std::dynamic_pointer_cast<Factors>(entry->second);
      if (!factors) throw Failure(error(Code::not_found, "{} has no tiles of that attempt", name()));
      return hand_over(*factors, request.tile());
    });
    serve<wire::GetTimeline, wire::Timeline>([this](const auto& request, Buffer) {
      const auto job_entry = job_entries_.find(request.job_id());
      return With{job_entry == job_entries_.end() ? wire::Timeline()
                                                  : job_entry->second->timeline.recorded()};
    });
    serve<wire::FindFactors, wire::FoundFactors>(
        [this](const auto& request, Buffer) { return With{factor_cache_.find_finished(request)}; });
    serve<wire::Fence, wire::SurvivingState>(
        [this](const auto& request, Buffer) { return With{fence(request)}; });
    serve<wire::Prepare, wire::Prepared>(
        [this](const auto& request, Buffer) { return With{prepare(request)}; });
  }

  void serve_session() {
    using Done = With<wire::Done>;
    serve_in_session<wire::InputPass, wire::InputRead, EpochSession>(
        [](EpochSession& session, const auto& request, const Buffer& payload) {
          return session.input().pass(request, payload);
        });
    serve_in_session<wire::ReadParts, wire::Done, EpochSession>(
        [](EpochSession& session, const auto& request, const Buffer& x) {
          return Done{{}, session.input().read_parts(request, x)};
        });
    serve_in_session<wire::GetChunk, wire::Done, EpochSession>(
        [](EpochSession& session, const auto& request, const Buffer&) {
          return Done{{}, session.input().broadcast().chunk(request)};
        });
    serve_in_session<wire::FetchSums, wire::SumsShape, EpochSession>(
        [](EpochSession& session, const auto& request, const Buffer&) {
          return session.input().adjoint_sums().serve(request);
        });
    serve_in_session<wire::PartRows, wire::Done>(
        [](DenseSession& session, const auto& rows, const Buffer& payload) {
          session.loader().receive(rows, payload);
          return Done{};
        });
    serve_in_session<wire::Start, wire::Done>([](DenseSession& session, const auto& start, const Buffer&) {
      session.start(start);
      return Done{};
    });
    serve_in_session<wire::Poll, wire::PollReply, EpochSession>(
        [](EpochSession& session, const auto& poll, const Buffer&) { return With{session.poll(poll)}; });
    serve_in_session<wire::GatherSlab, wire::Growth>(
        [](DenseSession& session, const auto& request, const Buffer&) {
          return With{encode(session.gather(request.slab()))};
        });
    serve_in_session<wire::GetPatch, wire::Patch>(
        [](DenseSession& session, const auto& request, const Buffer&) { return session.patch(request); });
    serve_in_session<wire::Substitute, wire::Done>(
        [](DenseSession& session, const auto& request, const Buffer& b) {
          session.bands().substitute(request, b);
          return Done{};
        });
    serve_in_session<wire::Contribute, wire::Done>(
        [](DenseSession& session, const auto& request, const Buffer& sums) {
          return Done{{}, session.bands().contribute(request, sums)};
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
    serve_in_session<wire::GetAnalysis, wire::Done, Session>(
        [](Session& session, const auto&, const Buffer&) {
          return Done{{}, session.analysis()};
        });
    serve_in_session<wire::StartTeam, wire::Done, Session>(
        [](Session& session, const auto& plan, const Buffer&) {
          session.start(plan);
          return Done{};
        });
    serve_in_session<wire::GetPanel, wire::PanelSize, Session>(
        [](Session& session, const auto& request, const Buffer&) { return session.member().serve(request); });
    serve_in_session<wire::SavePanel, wire::SavedPanel, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With{session.save(request.step())};
        });
    serve_in_session<wire::SweepSlab, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer& y) {
          return Done{{}, session.member().sweep(request, y)};
        });
  }

  // For low-rank requests whose reply is only its payload.
  template <class Request>
  void serve_bytes(const auto& handler) {
    serve_in_session<Request, wire::Done, low_rank::Session>(
        [handler](low_rank::Session& session, const Request& request, const Buffer& payload) {
          return With<wire::Done>{{}, handler(session, request, payload)};
        });
  }

  void serve_parts() {
    using low_rank::Session;
    serve<wire::AwaitParts, wire::AwaitParts>([this](const auto& request, Buffer) {
      return With{low_rank::await_parts(services_.store, request)};
    });
    serve_bytes<wire::PostParts>([](Session& session, const auto& request, const Buffer&) {
      return session.part_board().post(request), Buffer();
    });
    serve_in_session<wire::FindPart, wire::StoredBlock, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With{session.part_board().find(request.part())};
        });
    serve_bytes<wire::FindScales>([](Session& session, const auto& request, const Buffer&) {
      return session.scale_sums().find(request), Buffer();
    });
    serve_bytes<wire::GetScales>([](Session& session, const auto& request, const Buffer&) {
      return session.scale_sums().serve(request);
    });
  }

  void serve_compression() {
    using low_rank::Session;
    serve_bytes<wire::AdoptAnalysis>([](Session& session, const auto& request, const Buffer& analysis) {
      return session.adopt(request, analysis), Buffer();
    });
    serve_bytes<wire::SurveyModel>([](Session& session, const auto& request, const Buffer& payload) {
      return session.compressor().model().survey(request, payload);
    });
    serve_bytes<wire::ReadRuns>([](Session& session, const auto& request, const Buffer&) {
      return session.compressor().read(request);
    });
    serve_in_session<wire::MakeStrip, wire::MadeStrip, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With{session.compressor().make(request)};
        });
    serve_in_session<wire::CopyStrip, wire::MadeStrip, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return session.compressor().copy(request);
        });
    serve_in_session<wire::SaveStrip, pb::Blob, Session>(
        [](Session& session, const auto& request, const Buffer&) { return With{session.save(request)}; });
    serve_bytes<wire::GetStripTiles>([](Session& session, const auto& request, const Buffer&) {
      return session.compressor().tiles(request);
    });
    serve_bytes<wire::GetFineTiles>([](Session& session, const auto& request, const Buffer&) {
      return session.compressor().fine_tiles(request);
    });
    serve_bytes<wire::FillPatch>([](Session& session, const auto& request, const Buffer&) {
      return session.patches().fill(request), Buffer();
    });
    serve_bytes<wire::KeepSlice>([](Session& session, const auto& request, const Buffer& x) {
      return session.relay().keep(request.slice(), x), Buffer();
    });
    serve_bytes<wire::GetSlice>([](Session& session, const auto& request, const Buffer&) {
      return session.relay().slice(request.slice());
    });
    serve_bytes<wire::MultiplyPatch>([](Session& session, const auto& request, const Buffer&) {
      return session.patches().multiply(request);
    });
    serve_bytes<wire::SumPatches>(
        [](Session& session, const auto& request, const Buffer&) { return session.sum(request); });
  }

  void serve_rounds() {
    using low_rank::Session;
    serve_bytes<wire::GetLinks>([](Session& session, const auto&, const Buffer&) { return session.links(); });
    serve_bytes<wire::StartRounds>(
        [](Session& session, const auto& start, const Buffer&) { return session.start(start), Buffer(); });
    serve_bytes<wire::AddLink>([](Session& session, const auto& request, const Buffer& link) {
      return session.host().add_link(request.number(), link), Buffer();
    });
    serve_bytes<wire::GetLink>([](Session& session, const auto& request, const Buffer&) {
      return session.host().link(request.number());
    });
    serve_bytes<wire::GetResults>(
        [](Session& session, const auto& request, const Buffer&) { return session.host().serve(request); });
    serve_bytes<wire::GetGroup>([](Session& session, const auto& request, const Buffer&) {
      return session.group_factors(request.group());
    });
    serve_bytes<wire::SweepGroups>([](Session& session, const auto& request, const Buffer& rows) {
      return request.rhs_count() == 0 ? session.shelves().footprints(request)
                                      : session.shelves().sweep(request, rows);
    });
    serve_in_session<wire::SaveGroup, pb::Blob, Session>(
        [](Session& session, const auto& request, const Buffer&) { return With{session.save(request)}; });
  }

  void serve_refinement() {
    using low_rank::Session;
    serve_in_session<wire::RefineBatch, wire::RefinedBatch, Session>(
        [](Session& session, const auto& request, const Buffer& b) {
          return encode(session.refine(request, b));
        });
    using Done = With<wire::Done>;
    serve_in_session<wire::GetRhsColumns, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return Done{{}, session.batches().serve(request)};
        });
    serve_in_session<wire::GetSolvedRows, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return Done{{}, session.batches().serve(request)};
        });
    serve_in_session<wire::StoreResultBlock, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer& rows) {
          return Done{{}, Buffer::copy_of(session.batches().store(request, rows))};
        });
    serve_in_session<wire::TryPace, wire::TriedPace, Session>([this](Session&, const auto&, const Buffer&) {
      return With{try_pace(std::min(services_.settings.batch_bytes, Settings().batch_bytes))};
    });
    serve_in_session<wire::Convene, wire::Convened, Session>(
        [](Session& session, const auto& request, const Buffer& parts) {
          return With{session.convene(request, parts)};
        });
    serve_in_session<wire::Certify, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          session.lane(request.lane()).certify({request.condition(), request.log2_inverse_norm()});
          return Done{};
        });
    serve_in_session<wire::GetIterates, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With<wire::Done>{{}, session.iterates(decode(request.rhs_range()))};
        });
    registrations_.push_back(services_.rpc.listen<wire::KeepIterates>(
        [this](const Address&, const wire::KeepIterates& message, Buffer iterates) {
          const auto job_entry = working_in(message.epoch());
          if (auto* const session = job_entry ? dynamic_cast<Session*>(job_entry->session.get()) : nullptr)
            session->keep_iterates(decode(message.rhs_range()), std::move(iterates));
        }));
  }

  void listen() {
    Rpc& rpc = services_.rpc;
    registrations_.push_back(
        rpc.listen<wire::Wants>([this](const Address&, const wire::Wants& wants, Buffer) {
          if (DenseSession* const session = dense_session_in(wants.epoch()))
            session->driver().on_wants(wants);
        }));
    registrations_.push_back(
        rpc.listen<wire::Piece>([this](const Address&, const wire::Piece& piece, Buffer bytes) {
          DenseSession* const session = dense_session_in(piece.epoch());
          if (!session) return probe("solve.ignored_piece_of_other_epoch");
          session->driver().on_piece(piece, bytes);
        }));
    registrations_.push_back(rpc.on_loss([this](const Address& peer) {
      for (const auto& [job_id, job_entry] : job_entries_) {
        if (job_entry->session) job_entry->session->on_loss(peer);
      }
    }));
    registrations_.push_back(
        rpc.listen<wire::EndEpoch>([this](const Address&, const wire::EndEpoch& request, Buffer) {
          scope_.spawn([this, request] { end_epoch(request); });
        }));
  }

  void end_epoch(const wire::EndEpoch& request) {
    // The session may still be being prepared.
    for (const auto& [job_id, job_entry] : std::map(job_entries_)) {
      if (job_entry->epoch != request.epoch()) continue;
      const auto permit = job_entry->changing_session.acquire();
      if (!job_entry->session || job_entry->session->epoch() != request.epoch()) continue;
      job_entry->solved = request.solved();
      if (request.solved()) job_entry->session->note_solved();
      end_session(*job_entry);
      if (!request.keep_tiles()) factor_cache_.give_up(*job_entry->factors, job_id);
    }
  }

  // Stops the jobs that have ended, in case their EndEpoch was lost, and any whose factors this one takes.
  void retire_others(const wire::Fence& fence) {
    for (const auto& [job_id, job_entry] : std::map(job_entries_)) {
      const bool runs = std::ranges::count(fence.running_jobs(), job_id) > 0;
      const bool older = job_entry->epoch < fence.epoch() || now() - job_entry->heard > kOrphaned;
      const bool gives_way = older && (!runs || job_entry->factors == fence.factors());
      // Voters that went back in time can give an epoch out again, and requests find their session by it.
      const bool had_this_epoch = job_entry->epoch == fence.epoch() && job_id != fence.job_id();
      if (job_entry->ended || !(gives_way || had_this_epoch)) continue;
      job_entry->enter(fence.epoch());
      const auto permit = job_entry->changing_session.acquire();
      if (job_entry->epoch != fence.epoch()) continue;
      if (job_entry->session) probe("solve.stopped_ended_job");
      end_session(*job_entry);
      job_entry->ended = job_entry->epoch == fence.epoch();
    }
  }

  void end_session(JobEntry& job_entry) {
    const auto ended = std::move(job_entry.session);
    auto* const session = dynamic_cast<DenseSession*>(ended.get());
    if (session && session->driver().timed() > kTimeToJudgePace) {
      const pb::Attempt& attempt = session->factors().attempt;
      bytes_flops_per_s_ = number_bytes(attempt.precision()) * products_per_entry(attempt.dtype()) *
                           session->driver().timed_flops() / session->driver().timed().count();
    }
  }

  wire::SurvivingState fence(const wire::Fence& request) {
    const auto job_entry = entry_of(request.job_id());
    job_entry->enter(request.epoch());
    retire_others(request);
    const auto permit = job_entry->changing_session.acquire();
    job_entry->enter(request.epoch());
    end_session(*job_entry);

    wire::SurvivingState surviving;
    surviving.set_incarnation(incarnation_);
    surviving.set_bytes_flops_per_s(bytes_flops_per_s_);
    surviving.set_paused_share(pause_meter_.pauses().share);
    const numeric::KernelChoice& kernels = numeric::kernels_in_use();
    surviving.set_rounding(kernels.rounding);
    surviving.set_can_split(kernels.split);
    surviving.set_gains_from_splitting(kernels.gains_from_splitting());
    const auto entry = factor_cache_.all().find(request.factors());
    if (entry == factor_cache_.all().end()) return surviving;
    if (entry->second->attempt.rounding_changes() != request.rounding_changes()) {
      factor_cache_.drop_if_idle(request.factors());
      return surviving;
    }
    job_entry->factors = request.factors();
    entry->second->describe(request, surviving);
    return surviving;
  }

  wire::Prepared prepare(const wire::Prepare& plan) {
    check(plan);
    wire::Prepared prepared;
    begin_session(plan, [&](std::shared_ptr<Factors> factors, Timeline& timeline) {
      factors->warm = warm_.take();
      auto session = std::make_unique<DenseSession>(services_, std::move(factors), plan, timeline, turns_);
      prepared = session->prepared();
      return session;
    });
    return prepared;
  }

  // The news of a pause may be lost, and a worker that got its tiles during a load case has had none.
  bool may_be_set_aside(const HeldFactors& factors, const std::string& newcomer) const {
    const auto* const dense = dynamic_cast<const Factors*>(&factors);
    if (!dense || dense->in_use || dense->set_aside || dense->job_id == newcomer) return false;
    const auto user = job_entries_.find(dense->job_id);
    return dense->attempt.reused_factors() ||
           (user != job_entries_.end() && user->second->ended && !user->second->solved);
  }

  void look_for_jobs_set_aside(const std::string& newcomer) {
    const auto is_in_doubt = [&](const auto& entry) { return may_be_set_aside(*entry.second, newcomer); };
    if (std::ranges::none_of(factor_cache_.all(), is_in_doubt)) return;
    std::vector<pb::Job> paused;
    std::ignore = race({[&] { paused = services_.jobs.paused().value(); }, [] { sleep_for(kTimeToLookUp); }});
    for (const pb::Job& job : paused) {
      const auto cause = job.pause().cause();
      const bool keeps_tiles = cause == pb::Pause::LOST_COORDINATORS || cause == pb::Pause::REPEATED_FAILURE;
      if (!keeps_tiles || job.attempts().empty()) continue;
      const pb::Attempt& attempt = *job.attempts().rbegin();
      const auto entry = factor_cache_.all().find(attempt.factors());
      if (entry == factor_cache_.all().end() || !is_in_doubt(*entry)) continue;
      auto& factors = dynamic_cast<Factors&>(*entry->second);
      if (factors.attempt.rounding_changes() != attempt.rounding_changes()) continue;
      factors.set_aside = true;
      factors.job_id = job.id();
      factors.attempt_number = attempt_number(job);
    }
  }

  // A job that was set aside may be back by the end of its eviction, so the room is counted again.
  auto take_factors(const auto& plan) {
    look_for_jobs_set_aside(plan.job_id());
    for (;;) {
      std::set<FactorsId> running;
      for (const auto& [job_id, other] : job_entries_) {
        if (!other->ended && other->factors) running.insert(*other->factors);
      }
      const auto factors = factor_cache_.take(plan, running, services_.directory.self().memory);
      const auto evicted = factor_cache_.next_to_evict();
      if (!evicted) return factors;
      save_and_drop_tiles(services_, *evicted);
    }
  }

  void begin_session(const auto& plan, const auto& make) {
    const auto job_entry = entry_of(plan.job_id());
    const auto permit = job_entry->changing_session.acquire();
    job_entry->enter(plan.epoch());
    end_session(*job_entry);
    job_entry->factors = plan.attempt().factors();

    // Saving and restoring snapshots takes a while, and must not hold up a later epoch.
    const auto until_fenced = [&] {
      job_entry->entered.wait([&] { return job_entry->epoch != plan.epoch(); });
      throw Failure(error(Code::fenced, "epoch {} has ended", plan.epoch()));
    };
    race({[&] { job_entry->session = make(take_factors(plan), job_entry->timeline); }, until_fenced}).value();
    job_entry->heard = now();
    job_entry->planned = plan.epoch();
    job_entry->entered.notify();
  }

  void tidy() {
    for (;;) {
      sleep_for(kTidyInterval);
      std::multimap<Instant, std::string, std::greater<>> ended;
      for (const auto& [job_id, job_entry] : std::map(job_entries_)) {
        if (job_entry->ended) ended.emplace(job_entry->heard, job_id);
        if (!job_entry->session || now() - job_entry->heard <= kOrphaned) continue;
        const auto permit = job_entry->changing_session.acquire();
        if (now() - job_entry->heard > kOrphaned) end_session(*job_entry);
      }
      for (const auto& [heard, job_id] : ended | std::views::drop(kEndedJobsKept)) {
        if (job_entries_.at(job_id)->ended) job_entries_.erase(job_id);
      }
      factor_cache_.drop_unwanted(now() -
                                  std::max(Seconds(services_.settings.cache_retention_s), kLongestOutage));
    }
  }

  const Services services_;
  const std::uint64_t incarnation_ = services_.runtime.random();
  LinkTester link_tester_{services_};
  FactorCache factor_cache_{services_.directory.self().threads};
  WarmMemory warm_{services_.runtime};
  scheduler::PauseMeter pause_meter_{services_.runtime, services_.settings};
  ThreadScheduler turns_;
  std::map<std::string, std::shared_ptr<JobEntry>> job_entries_;  // by job
  double bytes_flops_per_s_ = 0;
  Scope scope_;
  std::vector<Rpc::Registration> registrations_;
};

Worker::Worker(Services services) : state_(std::make_unique<State>(services)) {}
Worker::~Worker() = default;

void Worker::expect(Bytes matrix_size) { state_->expect(matrix_size); }

Bytes Worker::factor_bytes() const { return state_->factor_bytes(); }

void Worker::release(const std::string& job_id, Epoch epoch, bool keep_tiles) {
  state_->release(job_id, epoch, keep_tiles);
}

void Worker::inspect(const std::function<void(const HeldFactors&, Epoch)>& visit) const {
  state_->inspect(visit);
}

}  // namespace farsolve::job
