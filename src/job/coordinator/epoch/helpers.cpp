#include "job/coordinator/epoch/helpers.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/protocol/decoding_time.hpp"
#include "job/protocol/packed_columns.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "job/protocol/stated_accuracy.hpp"

namespace farsolve::job {
namespace {

// Of a worker's memory, for the x of all a job's helpers, and of all jobs'. Every reader holds them.
constexpr Index kMemoryPerSharedX = 12, kMemoryPerAllSharedX = 3;
// In a product with the transpose, a reader also has sums for all the rows.
constexpr Index kCopiesOfTransposedX = 4;
// So little always fits.
constexpr Bytes kLeastSharedX = kMiB;
// A narrow batch passes its helper's link sooner, but each has its own messages to every holder and reader.
// With the transpose, each reads A too.
constexpr Index kBatchesThatPay = 64, kTransposedBatchesThatPay = 8;
// A batch that is left behind costs a pass of its own, which takes several times as long as a read.
constexpr double kReadsWorthWaiting = 8, kReadBytesPerS = 2e9;
constexpr Seconds kLeastPatience{0.1};
// A b of fewer full batches passes through the coordinator quickly enough.
constexpr Index kBatchesWorthSpreading = 2;
constexpr Index kBlocksPerStorer = 2;  // at once
// A block takes a second, or a few pauses. After this, the coordinator stores x itself.
constexpr Seconds kTimeToStoreBlock{10};
// A solve moves about four times its columns' bytes through its caller, so others take a share of a wide one.
constexpr Index kFewestColumnsToShare = 4;
// They may have to wait for the shelves to be filled.
constexpr Patience kPatienceWithSolver{Seconds(0.2), Seconds(5)};
// The passes over a large coded matrix cost more than a few columns' bytes do. Twins share their strips only
// for a batch that is alone, and with the transpose every batch decodes A. See journal/4371.
constexpr Index kLeastLargeN = 20'000, kMostKeptTogether = 8;
// The verdict's columns take as much of a first batch's memory.
constexpr Index kRhsOfVerdict = 3;

bool is_best_kept_together(const Services& services, const pb::Job& job, const matrix::Shape& shape) {
  return shape.is_coded() && job.n() >= kLeastLargeN && job.rhs_count() <= kMostKeptTogether &&
         job.rhs_count() + kRhsOfVerdict <=
             services.refinement_memory.most_rhs(job, *job.attempts().rbegin());
}

Index full_width(const Settings& settings, const pb::Job& job) {
  return std::max<Index>(1, settings.batch_bytes / (job.n() * entry_bytes(job.dtype())));
}

Index least_width(const Settings& settings, const pb::Job& job) {
  return ceil_div(full_width(settings, job), 3);
}

Seconds patience_for(const pb::Job& job, const matrix::Shape& shape, const WorkerGroup& worker_group) {
  if (job.options().transpose()) return {};
  double threads = 0;
  for (const Member& member : worker_group.members()) threads += double(member.threads);
  const Seconds per_entry(double(entry_bytes(job.matrix().dtype())) / kReadBytesPerS +
                          1e-9 * job.matrix().computed().ns_per_entry());
  const Seconds read = per_entry * double(job.n() * job.n()) + time_to_decode(shape, job.n());
  return std::max(kReadsWorthWaiting * read / threads, kLeastPatience);
}

std::optional<matrix::Halves> halves_for(const Services& services, const pb::Job& job) {
  if (!job.matrix().has_coding() || job.matrix().has_patched() ||
      !Helpers::are_expected(services.settings, job) || !services.directory.may_write(Feature::halved_passes))
    return std::nullopt;
  return matrix::halves_of(open_source(services, job)->cut());
}

}  // namespace

Helpers::Helpers(const Services& services, WorkerGroup& worker_group, const pb::Job& job,
                 DistributedMatrix& matrix, wire::RefineBatch common, std::set<WorkerId> slab_holders)
    : services_(services),
      worker_group_(worker_group),
      job_(job),
      matrix_(matrix),
      common_(std::move(common)),
      slab_holders_(std::move(slab_holders)),
      halves_(halves_for(services, job)),
      lockstep_(patience_for(job, matrix.shape(), worker_group), halves_.has_value()) {
  common_.set_patience_s(lockstep_.most_patience().count());
  pb::Job& shape = *common_.mutable_job();
  shape.set_id(job.id());
  shape.set_n(job.n());
  shape.set_rhs_count(job.rhs_count());
  shape.set_dtype(job.dtype());
  shape.mutable_matrix()->set_dtype(job.matrix().dtype());
  copy_entry_errors(job, shape);
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    for (const wire::RhsRange& rhs_range : worker_group.surviving()[worker].iterates())
      backups_[decode(rhs_range)].push_back(worker);
  }
}

bool Helpers::are_expected(const Settings& settings, const pb::Job& job) {
  return job.rhs_count() > least_width(settings, job);
}

template <numeric::Entry E>
void Helpers::share_wide_solves(numeric::RemoteSystem<E>& system) {
  system.solve = [this, own = system.solve](numeric::Op op, numeric::View<const E> b) {
    Peers& peers = worker_group_.peers();
    if (b.cols < kFewestColumnsToShare || b.cols <= full_width(services_.settings, job_)) return own(op, b);
    std::vector<WorkerId> solvers = candidates();
    std::erase_if(solvers, [&](WorkerId one) { return !peers.is_near(one) || slab_holders_.contains(one); });
    if (solvers.empty()) return own(op, b);
    std::ranges::reverse(solvers);  // the helpers last
    const Index shares =
        ceil_div(b.cols, std::min(least_width(services_.settings, job_), kMostPackedColumns));
    const numeric::Matrix<E> x(b.rows, b.cols);
    for_each_index(shares, std::ssize(solvers), [&](Index share) {
      const Index first = b.cols * share / shares, end = b.cols * (share + 1) / shares;
      const With<wire::Numbers> loads = pack_columns<E>(b.col_range(first, end));
      wire::SolveColumns request;
      request.set_epoch(common_.epoch());
      *request.mutable_history() = common_.history();
      request.set_adjoint(op == numeric::Op::adjoint);
      request.set_columns(end - first);
      *request.mutable_numbers() = loads.message;
      const auto ask = [&](WorkerId solver) {
        const auto solved = peers.call<wire::Numbers>(solver, request, loads.payload);
        return unpack_columns<E>(solved.value(), b.rows, end - first).buffer();
      };
      const std::array order{solvers[shared_solves_++ % solvers.size()], peers.self()};
      const numeric::Matrix<E> solved(peers.ask_any(order, kPatienceWithSolver, ask).value(), b.rows,
                                      end - first);
      offload(Lane::io, [&] { numeric::copy<E>(solved, x.col_range(first, end)); });
    }).value();
    probe("solve.shared_a_wide_solve");
    return x;
  };
}

template void Helpers::share_wide_solves(numeric::RemoteSystem<double>&);
template void Helpers::share_wide_solves(numeric::RemoteSystem<numeric::Complex>&);

void Helpers::transpose(const numeric::TransposedScaling& scaling) {
  common_.mutable_job()->mutable_options()->set_transpose(true);
  common_.mutable_job()->mutable_options()->set_conjugate(job_.options().conjugate());
  common_.set_scaling_of_transpose(std::string(encode(scaling.of_transpose).view()));
  common_.set_scaling_of_stored(std::string(encode(scaling.of_stored).view()));
}

Buffer Helpers::earlier_iterates(RhsRange rhs_range) {
  return fetch_iterates(worker_group_.peers(), common_.epoch(), rhs_range, backups_[rhs_range]);
}

template <numeric::Entry E>
void Helpers::use_backup(numeric::RemoteSystem<E>& system, RhsRange rhs_range) {
  std::vector<WorkerId> free = candidates();
  const IterateBackup backup{worker_group_.peers(), common_.epoch(), take_backup(free, worker_group_.self())};
  job::use_backup(system, rhs_range, backup, services_.settings);
}

template void Helpers::use_backup(numeric::RemoteSystem<double>&, RhsRange);
template void Helpers::use_backup(numeric::RemoteSystem<numeric::Complex>&, RhsRange);

// The best first. Each attempt has its own order, in which the sites take turns.
std::vector<WorkerId> Helpers::candidates() const {
  const std::vector<lu::WorkerSlot> worker_slots = worker_group_.worker_slots();
  std::multimap<std::uint64_t, WorkerId> by_lot;
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    if (worker != worker_group_.self() && worker_slots[worker].threads > 0 &&
        !worker_group_.is_lost(worker) && !ranking_.slow.contains(worker))
      by_lot.emplace(checksum(worker_group_.members()[worker].name, job_.attempts().rbegin()->factors()),
                     worker);
  }
  using Kind = std::pair<bool, bool>;
  std::map<std::pair<Kind, lu::SiteId>, Index> seen;
  std::multimap<std::pair<Kind, Index>, WorkerId> ranked;
  for (const auto& [lot, worker] : by_lot) {
    const Kind kind(slab_holders_.contains(worker), !ranking_.quick.contains(worker));
    ranked.emplace(std::pair(kind, seen[{kind, worker_slots[worker].site}]++), worker);
  }
  std::vector<WorkerId> workers;
  for (const auto& [rank, worker] : ranked) workers.push_back(worker);
  return workers;
}

// At another site, if there is one.
std::optional<WorkerId> Helpers::take_backup(std::vector<WorkerId>& free, WorkerId of) const {
  if (free.empty()) return std::nullopt;
  const WorkerId backup = std::ranges::min(free, {}, [&](WorkerId worker) {
    return worker_group_.members()[worker].site == worker_group_.members()[of].site;
  });
  std::erase(free, backup);
  return backup;
}

Bytes Helpers::room_for_x() {
  if (room_) return *room_;
  const Bytes memory = std::ranges::min(worker_group_.members(), {}, &Member::memory).memory;
  const auto queue = services_.jobs.queue();
  const Index jobs = queue ? std::ranges::count(queue.value(), true, &control::QueuePlace::running) : 1;
  return room_.emplace(
      std::max(kLeastSharedX, memory / std::max(kMemoryPerSharedX, kMemoryPerAllSharedX * jobs)) /
      (job_.options().transpose() ? kCopiesOfTransposedX : 1));
}

// Half of the threads, a lane at a time: the others serve these.
std::vector<Helpers::Pair> Helpers::places() const {
  const std::vector<WorkerId> workers = candidates();
  std::vector<Pair> all;
  for (Index lane = 0; lane < 2 * kMostLanes; ++lane) {
    for (const WorkerId worker : workers) {
      if (lane < worker_group_.members()[worker].threads) all.push_back({worker, std::nullopt, lane});
    }
  }
  all.resize(ceil_div(std::ssize(all), 2));
  std::erase_if(all, [](const Pair& pair) { return pair.lane >= kMostLanes; });
  return all;
}

// In waves of one size, if the readers have no room for all.
Index Helpers::best_width() {
  const Bytes column = job_.n() * entry_bytes(job_.dtype());
  const Index full = full_width(services_.settings, job_), least = least_width(services_.settings, job_);
  if (!are_expected(services_.settings, job_)) return least;
  if (is_best_kept_together(services_, job_, matrix_.shape())) return job_.rhs_count();
  ranking_ = rank_by_pace(worker_group_.peers(), common_.epoch(), candidates());
  const Index waves = ceil_div(job_.rhs_count() * column, room_for_x());
  const Index most = job_.options().transpose() ? kTransposedBatchesThatPay : kBatchesThatPay;
  return std::clamp(ceil_div(job_.rhs_count(), waves * std::clamp<Index>(std::ssize(places()), 1, most)),
                    least, full);
}

std::vector<Helpers::Pair> Helpers::form_pairs(const std::deque<RhsRange>& batches) {
  const Bytes batch_size =
      std::ranges::max(batches, {}, &RhsRange::count).count * job_.n() * entry_bytes(job_.dtype());
  const Index most = std::min(std::ssize(batches), room_for_x() / batch_size);
  std::vector<Pair> pairs = places();
  pairs.resize(std::min(std::ssize(pairs), most));
  std::vector<WorkerId> free = candidates();
  for (const Pair& pair : pairs) std::erase(free, *pair.helper);
  std::map<Index, Index> turns;
  for (Pair& pair : pairs) {
    pair.backup = take_backup(free, *pair.helper);
    pair.turn = turns[worker_group_.peers()[*pair.helper].site()]++;
  }
  return pairs;
}

// Whether they read b and store x themselves.
bool Helpers::spread_bytes() const {
  const Bytes memory = std::ranges::min(worker_group_.members(), {}, &Member::memory).memory;
  const Index readers = std::ssize(candidates());
  return readers > 0 && job_.rhs().size() > kBatchesWorthSpreading * services_.settings.batch_bytes &&
         std::min(job_.rhs().size(), ceil_div(job_.rhs().digests_size(), readers) * store::kBlobBlockSize) <=
             memory / kMemoryPerExchange;
}

void Helpers::certify(const numeric::Certificate& certificate) {
  certificate_ = certificate;
  certified_.notify();
}

void Helpers::refine(std::deque<RhsRange> batches, const GetRhs& get, const TakeBatch& take) {
  std::vector<Pair> pairs = form_pairs(batches);
  if (pairs.empty()) return;
  JobLog{job_.id(), common_.epoch()}.info("{} helpers refine {} batches of right-hand sides{}", pairs.size(),
                                          batches.size(), halves_ ? ". Each reader gets half of x" : "");
  std::vector<std::string> names;
  for (const WorkerId worker : ranking_.slow) names.push_back(worker_group_.members()[worker].name);
  if (!names.empty())
    JobLog{job_.id(), common_.epoch()}.info("They avoid what is slow: {}", fmt::join(names, ", "));
  wire::PlacedParts parts = matrix_.readers();
  relieve_slow_readers(ranking_, worker_group_.peers().all(), parts);
  matrix_.announce(parts);
  parts_ = Buffer::copy_of(parts.SerializeAsString());
  if (spread_bytes()) {
    *common_.mutable_job()->mutable_rhs() = job_.rhs();
    const std::vector<WorkerId> readers = candidates();
    common_.mutable_readers()->Assign(readers.rbegin(), readers.rend());  // the helpers last
  }
  Signal stopped;
  bool goes_on = true;
  const auto work = [&](Index i) {
    Lockstep::Member member(lockstep_);
    for (Pair& pair = pairs[i]; goes_on && pair.helper && !batches.empty();) {
      const RhsRange rhs_range = batches.front();
      batches.pop_front();
      if (const auto refined = ask(pair, member, rhs_range, get)) {
        goes_on &= take(rhs_range, *refined, batches.empty());
        stopped.notify();
      } else {
        batches.push_front(rhs_range);
        pair = {pair.backup, std::nullopt, pair.lane, pair.turn};
      }
    }
  };
  race({[&] { for_each_index(std::ssize(pairs), std::ssize(pairs), work).value(); },
        [&] { stopped.wait([&] { return !goes_on; }); }})
      .value();
}

std::optional<RefinedBatch> Helpers::ask(Pair& pair, Lockstep::Member& member, RhsRange rhs_range,
                                         const GetRhs& get) {
  wire::RefineBatch request = common_;
  const Buffer b = request.readers().empty() ? get(rhs_range) : Buffer();
  request.set_lane(pair.lane);
  request.set_turn(pair.turn);
  request.set_ticket(++tickets_);
  if (certificate_) {
    request.set_condition(certificate_->condition);
    request.set_log2_inverse_norm(certificate_->log2_inverse_norm);
    describe(*certificate_, *request.mutable_job()->mutable_accuracy());
  }
  *request.mutable_rhs_range() = encode(rhs_range);
  std::vector<WorkerId>& earlier = backups_[rhs_range];
  assign(request.mutable_earlier_backups(), earlier);
  if (pair.backup) request.set_backup(*pair.backup), earlier.insert(earlier.begin(), *pair.backup);
  Result<With<wire::RefinedBatch>> reply = error(Code::unavailable, "a message about its batch was lost");
  race({[&] { reply = worker_group_.call<wire::RefinedBatch>(*pair.helper, request, b); },
        [&] { convene(pair, member, request.ticket()); }})
      .value();
  if (reply && reply->message.is_kept()) keepers_[rhs_range] = *pair.helper;
  if (reply) return probe("solve.helper_refined_batch"), decode(reply.value());
  if (!is_fault_of_peer(reply.error())) reply.value();
  probe("solve.helper_failed");
  JobLog{job_.id(), common_.epoch()}.warn("{} did not finish its right-hand sides: {}",
                                          worker_group_.members()[*pair.helper].name, reply.error().message);
  return std::nullopt;
}

// Returns only if a call fails.
void Helpers::convene(Pair& pair, Lockstep::Member& member, Index ticket) {
  wire::Convene request;
  request.set_epoch(common_.epoch());
  request.set_lane(pair.lane);
  request.set_ticket(ticket);
  assign(request.mutable_slow(), ranking_.slow);
  for (;;) {
    const Buffer parts = std::exchange(pair.knows_parts, true) ? Buffer() : parts_;
    const auto reply = worker_group_.call<wire::Convened>(*pair.helper, request, parts);
    if (!reply) return;
    if (reply->message.wants_pass()) {
      *request.mutable_company() = member.await_departure(reply->message.is_light());
      request.set_passes(request.passes() + 1);
    } else if (member.rest(); !send_certificate(pair)) {
      return;
    }
  }
}

std::shared_ptr<void> Helpers::join_in() {
  matrix_.keep_company(
      std::bind_front(&Lockstep::Member::await_departure, std::make_shared<Lockstep::Member>(lockstep_)),
      halves_);
  return {nullptr, [this](void*) { matrix_.keep_company({}); }};
}

Status Helpers::send_certificate(const Pair& pair) {
  certified_.wait([this] { return certificate_.has_value(); });
  probe("solve.certified_a_batch_under_way");
  wire::Certify message;
  message.set_epoch(common_.epoch());
  message.set_lane(pair.lane);
  message.set_condition(certificate_->condition);
  message.set_log2_inverse_norm(certificate_->log2_inverse_norm);
  describe(*certificate_, *message.mutable_certificate());
  return capture([&] { worker_group_.call<wire::Done>(*pair.helper, message).value(); });
}

// The first source is the coordinator.
wire::StoreResultBlock Helpers::request_to_store() const {
  wire::StoreResultBlock request;
  request.set_epoch(common_.epoch());
  *request.mutable_job() = common_.job();
  request.mutable_job()->clear_rhs();
  std::map<std::optional<WorkerId>, wire::StoreResultBlock::Source> sources{{std::nullopt, {}}};
  const auto add = [&](std::optional<WorkerId> worker, RhsRange rhs_range) {
    if (worker) sources[worker].set_worker(*worker);
    if (rhs_range.count == 0) return;
    sources[worker].add_batches(rhs_range.first);
    sources[worker].add_counts(rhs_range.count);
  };
  Index next = 0;
  for (const auto& [rhs_range, keeper] : keepers_) {
    if (worker_group_.is_lost(keeper)) continue;
    add(std::nullopt, {next, rhs_range.first - next});
    add(keeper, rhs_range);
    next = rhs_range.end();
  }
  add(std::nullopt, {next, job_.rhs_count() - next});
  for (const auto& [worker, source] : sources) *request.add_sources() = source;
  return request;
}

std::optional<pb::Blob> Helpers::store(const GetRows& get) {
  std::vector<WorkerId> storers = candidates();
  if (storers.empty() || !services_.store.check_enough_live()) return std::nullopt;
  std::ranges::reverse(storers);
  const wire::StoreResultBlock common = request_to_store();
  pb::Blob blob;
  blob.set_bucket(bucket_name("result", job_.id()));
  blob.set_size(job_.n() * job_.rhs_count() * entry_bytes(job_.dtype()));
  while (blob.digests_size() < ceil_div(blob.size(), store::kBlobBlockSize)) blob.add_digests();
  const Status stored =
      for_each_index(blob.digests_size(), kBlocksPerStorer * std::ssize(storers), [&](Index block) {
        wire::StoreResultBlock request = common;
        request.set_block(block);
        std::vector<Buffer> own;
        for (int k = 0; k < common.sources(0).batches_size(); ++k) {
          const RhsRange rhs_range{common.sources(0).batches(k), common.sources(0).counts(k)};
          own.push_back(get(rhs_range, rows_of_result_block(job_, block)));
        }
        const Address& storer = worker_group_.members()[storers[block % storers.size()]].address;
        const auto reply =
            services_.rpc.call<wire::Done>(storer, request, kTimeToStoreBlock, concatenate(own));
        blob.set_digests(int(block), std::string(reply->payload.view()));
      });
  return stored ? std::optional(blob) : std::nullopt;
}

}  // namespace farsolve::job
