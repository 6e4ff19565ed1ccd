#include "job/worker/low_rank/session.hpp"

#include "core/idle_buffers.hpp"
#include "core/probe.hpp"
#include "job/protocol/packed_columns.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "job/protocol/saved_iterates.hpp"
#include "job/worker/low_rank/distributed_copy.hpp"
#include "job/worker/low_rank/strip_tiles.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job::low_rank {
namespace {

// A longer root leaves its holders time for both.
constexpr Seconds kLongestForRoot{6};

}  // namespace

Session::Session(const Services& services, std::shared_ptr<Factors> factors, const wire::PrepareLowRank& plan,
                 Timeline& timeline)
    : EpochSession(services, {plan.job_id(), plan.epoch()},
                   {services.rpc, {plan.worker_group().begin(), plan.worker_group().end()}, plan.self()},
                   *factors, {plan.matrix_bucket(), plan.n(), plan.rows_per_part(), plan.attempt().dtype()},
                   plan.source(), decode(plan.parts())),
      factors_(std::move(factors)),
      timeline_(timeline),
      idle_buffers_(keep_idle_buffers(idle_buffers_of_job(services.directory.self().memory))),
      compressor_(services, peers_, plan.epoch(), input().rows(), *factors_),
      patches_(services, peers_, *factors_) {
  validate(is_below(plan.self(), plan.worker_group_size()), "a worker is in its own worker group");
  validate(are_packed_in(plan.attempt().bits()) &&
               accuracy_of(plan.attempt()).is_fp64() == (plan.attempt().precision() == pb::FP64),
           "numbers are packed in 16 or 32 bits, and in 64 if they are FP64");
  validate(is_sketch_width(plan.attempt().samples()), "a sketch has few samples");
  const Index n = plan.attempt().has_borrowed() ? plan.attempt().borrowed().n() : plan.n();
  validate(is_below(n - 1, plan.n()) && (!factors_->analysis || factors_->tiling().n() == n),
           "an attempt keeps its matrix");
  factors_->n = n;
  factors_->keep_to(plan.origin(), plan.analysis_name(),
                    {plan.links().data(), std::size_t(plan.links_size())},
                    History(plan.ring_origin(), {plan.history().data(), std::size_t(plan.history_size())}));
  factors_->attempt.set_skeleton_levels(plan.attempt().skeleton_levels());
  factors_->shortage = factors_->shortage_for_copy = Factors::Shortage::none;
  factors_->is_held_back = false;
  if (plan.attempt().reused_factors()) input().read_ahead();  // or else the compression reads them
}

Session::~Session() {
  end_requests();
  if (!solved_ || !member_) return;
  const Shield shield;
  member_->keep_only_slabs();
  shelves_.reset(), host_.reset();
  factors_->rounds->keep_only_factors();
  factors_->strips.clear(), factors_->made.clear(), factors_->gathering.clear();
  factors_->fine.strips.clear();
  factors_->iterates.clear();
  factors_->solved = true;
}

// It may have restarted, or made room for another job, since it said what it had. Others would wait for ever.
void Session::check_analysis() const {
  if (!factors_->analysis)
    throw Failure(error(Code::unavailable, "{} has lost its analysis", peers_[peers_.self()].name()));
}

Buffer Session::links() const {
  validate(factors_->rounds.has_value(), "links are asked of a worker that has them");
  return join_buffers(factors_->rounds->plan.links());
}

void Session::start(const wire::StartRounds& start) {
  if (member_) return;  // they did not pay
  validate(!host_, "rounds start once in an epoch");
  check_analysis();
  factors_->expected_bytes = 0;
  host_.emplace(services_, peers_, *factors_, timeline_, start);
  started_.notify();
}

TeamMember::FetchTiles Session::begin_ring(const wire::StartTeam& plan) {
  const Bytes memory = services_.directory.self().memory;
  if (!plan.shelves().empty()) {
    const auto& root = host().root();
    const Plan& rounds = host_->plan();
    factors_->begin_ring(root, /*is_root=*/true, rounds.digest(), rounds.level(0).options.tiles, memory);
    return [this, level = rounds.levels()](Index strip, const std::vector<Index>& columns) {
      return host_->fetch({{Kind::strip, level, strip}, columns});
    };
  }
  const Holders strips = decode_holders(plan.strips(), peers_.size());
  check_analysis();
  if (host_) host_->abandon();
  factors_->attempt.set_skeleton_levels(0);
  factors_->begin_ring({factors_->analysis, &factors_->tiling()}, /*is_root=*/false, factors_->origin,
                       accuracy_of(factors_->attempt), memory);
  return [this, strips](Index strip, const std::vector<Index>& columns) {
    validate(strip < std::ssize(strips), "a new column's tiles are with peers");
    return fetch_strip_tiles(peers_, epoch(), strips[strip], strip, columns);
  };
}

void Session::start(const wire::StartTeam& plan) {
  TeamMember::FetchTiles fetch_tiles = begin_ring(plan);
  validate(!member_, "a team starts once in an epoch");
  factors_->attempt.set_compressed_bytes(plan.compressed_bytes());
  factors_->expected_bytes = 0;
  compressor_.drop_unwanted();
  team_began_ = now();
  member_.emplace(services_, peers_, *factors_, timeline_, plan, job_id_, std::move(fetch_tiles));
  if (!plan.shelves().empty())
    shelves_.emplace(services_, peers_, *factors_, *host_, member_->team().shelves, plan.expects_helpers());
  started_.notify();
}

TaskHost& Session::host() {
  started_.wait([this] { return host_.has_value(); });
  return *host_;
}

ShelfHolder& Session::shelves() {
  member();
  validate(shelves_.has_value(), "only skeleton rounds have shelves");
  return *shelves_;
}

TeamMember& Session::member() {
  started_.wait([this] { return member_.has_value(); });
  return *member_;
}

wire::SavedPanel Session::save(Index step) {
  const Panel panel = member().get_panel(step);
  Buffer bytes;
  offload(Lane::io, [&] { bytes = panel.encode(); });
  wire::SavedPanel saved;
  *saved.mutable_report() = report_of(*factors_->ring_tiling, panel);
  *saved.mutable_blob() = save_blob(services_.store, job_id_, step, bytes, peers_);
  probe("low_rank.saved_panel");
  return saved;
}

Buffer Session::group_factors(Index number) {
  const Results items = host().obtain_factors(number);
  Buffer bytes;
  offload(Lane::io, [&] { bytes = join_buffers(items); });
  return bytes;
}

pb::Blob Session::save(const wire::SaveGroup& request) {
  if (request.has_merge()) {
    const TaskId task = need_in(request.merge()).task;
    const pb::Blob blob = save_blob(services_.store, job_id_, task.group, host().held_results(task), peers_);
    return probe("rounds.saved_merge"), blob;
  }
  const Index number = request.group();
  const Buffer bytes = request.whole_outcome() ? host().outcome(number) : group_factors(number);
  const pb::Blob blob = save_blob(services_.store, job_id_, number, bytes, peers_);
  probe(request.whole_outcome() ? "rounds.saved_outcome" : "rounds.saved_group");
  return blob;
}

pb::Blob Session::save(const wire::SaveStrip& request) {
  const pb::Blob blob =
      save_blob(services_.store, job_id_, request.strip(), compressor_.pack(request.strip()), peers_);
  probe("low_rank.saved_strip");
  return blob;
}

HelperLane& Session::lane(Index number) {
  validate(is_below(number, kMostLanes), "a helper has few lanes");
  const Stream stream{epoch(), stream_of_lane(peers_, number), services_.settings.chunk_bytes};
  return lanes_.try_emplace(number, peers_, stream, input().rows().source()).first->second;
}

wire::Convened Session::convene(const wire::Convene& request, const Buffer& parts) {
  peers_.set_slow({request.slow().begin(), request.slow().end()});
  return lane(request.lane()).convene(request, parts);
}

DistributedFactors Session::finished_factors(const History& history) {
  return {peers_,
          epoch(),
          member().team(),
          shelves_ ? &host_->plan() : nullptr,
          *factors_->analysis,
          history,
          accuracy_of(factors_->attempt)};
}

With<wire::Numbers> Session::solve(const wire::SolveColumns& request, const Buffer& loads) {
  validate(request.history_size() == member().team().slabs.back().end &&
               is_below(request.columns() - 1, kMostPackedColumns),
           "a few columns go through the attempt's factors");
  if (!solver_) {
    history_.emplace(factors_->ring_origin, std::span(request.history().data(), request.history_size()));
    solver_.reset(new DistributedFactors(finished_factors(*history_)));
    solver_->share_holders(peers_.self());
  }
  return with_entry(factors_->attempt.dtype(), [&]<class E>(E) {
    const auto b = unpack_columns<E>({request.numbers(), loads}, factors_->tiling().n(), request.columns());
    return pack_columns<E>(
        solver_->solve<E>(request.adjoint() ? numeric::Op::adjoint : numeric::Op::plain, b));
  });
}

RefinedBatch Session::refine(const wire::RefineBatch& request, Buffer b) {
  const pb::Job& job = request.job();
  const RhsRange rhs_range = decode(request.rhs_range());
  const std::vector<Slab>& slabs = member().team().slabs;
  validate(job.n() == factors_->tiling().n() && job.matrix().dtype() == factors_->attempt.dtype() &&
               columns_per_rhs(job) > 0 && rhs_range.count > 0 &&
               is_below(rhs_range.first, job.rhs_count()) &&
               rhs_range.count <= job.rhs_count() - rhs_range.first && job.rhs_count() < kGiB &&
               request.history_size() == slabs.back().end,
           "a batch belongs to the attempt");
  validate(is_below(request.backup(), peers_.size()) && all_below(request.earlier_backups(), peers_.size()),
           "backups are peers");
  HelperLane& lane = this->lane(request.lane());
  const auto turn = lane.begin(request);
  const auto grant = services_.refinement_memory.acquire(job, factors_->attempt, rhs_range.count);
  if (grant.rhs_count < rhs_range.count) throw Failure(error(Code::unavailable, "it is short of memory"));
  if (!request.readers().empty()) b = batches_.fetch_rhs(request);
  const History history(factors_->ring_origin,
                        {request.history().data(), std::size_t(request.history_size())});
  DistributedFactors factors = finished_factors(history);
  FineLayout layout;
  std::optional<DistributedCopy> fine;
  if (request.has_fine_layout()) {
    layout = FineLayout::decode(request.fine_layout(), factors_->tiling().blocks(), peers_.size());
    fine.emplace(peers_, epoch(), layout, *factors_->analysis, request.lane(), request.turn());
    if (scheduler::is_fp64_rung(factors_->attempt)) fine->insist();
  }
  factors.share_holders(request.turn());
  factors.pack_if_it_pays(services_.directory, services_.settings);
  const std::vector<WorkerId> earlier(request.earlier_backups().begin(), request.earlier_backups().end());
  Buffer start = fetch_iterates(peers_, epoch(), rhs_range, earlier);
  if (start.empty()) start = saved_iterates(services_, job, factors_->attempt.factors(), rhs_range);
  const IterateBackup backup{peers_, epoch(),
                             request.has_backup() ? std::optional(request.backup()) : std::nullopt};
  return with_entry(factors_->attempt.dtype(), [&]<class E>(E) {
    numeric::RemoteSystem<E> system = factors.as_remote<E>();
    system.multiply = [&, scaling = system.scaling](numeric::View<const E> x, numeric::Summation summation) {
      return lane.matrix().multiply(scaling, x, summation);
    };
    system.has_near_products = input().rows().shape().is_coded();
    system.multiply_adjoint = [&](numeric::View<const E> y) {
      return lane.matrix()
          .multiply_adjoint(factors_->analysis->scaling, y, numeric::Summation::working)
          .signed_sum;
    };
    if (fine) system.fine = fine->as_remote<E>();
    if (request.has_condition()) {
      system.certificate = certificate_in(job.accuracy());
    } else {
      system.await_certificate = [&] { return lane.await_certificate(); };
    }
    system.direction_bytes = grant.direction_bytes;
    run_in_fibers(system);
    if (job.options().transpose()) {
      system = numeric::transposed_system<E>(
          system, decode_scaling(request.scaling_of_transpose(), job.n()), transposition_of(job),
          std::bind_front(&DistributedMatrix::multiply_adjoint<E>, &lane.matrix(),
                          decode_scaling(request.scaling_of_stored(), job.n())));
    }
    start_from(system, job, rhs_range, start);
    use_backup(system, rhs_range, backup, services_.settings);
    save_iterates(system, services_, job, factors_->attempt.factors(), rhs_range);
    RefinedBatch batch = refine_batch(system, job, rhs_range, b);
    batch.is_kept = !request.readers().empty() &&
                    batches_.keep(rhs_range, job.n(), rhs_range.count * columns_per_rhs(job), batch.x);
    return batch;
  });
}

With<wire::InputRead> Session::load(const wire::InputPass&, const Buffer&) {
  throw Failure(error(Code::invalid, "a low-rank attempt loads no tiles"));
}

void Session::adopt(const wire::AdoptAnalysis& request, const Buffer& payload) {
  // With no bytes at all, it is believed to have it.
  if (request.shared().size() == 0) return payload.empty() ? check_analysis() : compressor_.adopt(payload);
  compressor_.adopt(input().broadcast().receive(request.shared(), payload));
}

Buffer Session::sum(const wire::SumPatches& request) {
  compressor_.await_analysis();
  return relay_.sum(factors_->tiling(), factors_->attempt.dtype(), request);
}

PatchHolder& Session::patches() {
  compressor_.await_analysis();
  return patches_;
}

// The fine copy's tiles give way to the factors, in both directions: a solve comes before the first product.
void Session::let_chain_pass() {
  if (host_) host_->let_chain_pass();
  if (!shelves_) return;
  member_->await_own_panels(team_began_ + kLongestForRoot - now());
  shelves_->await_filling(team_began_ + kLongestForRoot - now());
}

void Session::fill(const wire::FillPatch& request) {
  patches().fill(request, [this] { let_chain_pass(); });
}

Buffer Session::fine_tiles(const wire::GetFineTiles& request) {
  let_chain_pass();
  return compressor_.fine_tiles(request);
}

wire::PollReply Session::report(const wire::Poll& request, Seconds interval) {
  wire::PollReply poll_reply;
  peers_.set_lost({request.lost().begin(), request.lost().end()});
  if (std::exchange(factors_->is_held_back, request.factor_below() == kHoldEarlyWork))
    factors_->let_go.notify();
  // A large worker group is polled seconds apart, and a short factorisation would end within that.
  const Instant due = now() + interval;
  if (started_.wait_for(interval, [this] { return member_.has_value(); }))
    member_->report(request, std::max<Seconds>(due - now(), {}), poll_reply);
  if (host_) host_->report(poll_reply);
  poll_reply.set_reading_bytes_per_s(input().reading_bytes_per_s());
  if (shelves_) shelves_->report(poll_reply);
  poll_reply.set_out_of_memory(factors_->shortage != Factors::Shortage::none);
  poll_reply.set_lacked_room_for_copy(factors_->shortage_for_copy != Factors::Shortage::none);
  poll_reply.set_crowded((poll_reply.out_of_memory() ? factors_->shortage : factors_->shortage_for_copy) ==
                         Factors::Shortage::crowded);
  return poll_reply;
}

pb::Blob save_blob(store::Store& store, const std::string& job_id, Index number, const Buffer& bytes,
                   Peers& peers) {
  pb::Blob blob;
  Bytes wan_bytes = 0;
  store
      .for_whole_cluster([&] {
        blob = store
                   .put_blob(bucket_name("panel", job_id), bytes, &wan_bytes, store::Precedence::yields,
                             store::Redundancy::full, number)
                   .value();
      })
      .value();
  peers.count_wan_bytes(wan_bytes);
  return blob;
}

}  // namespace farsolve::job::low_rank
