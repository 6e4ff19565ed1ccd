#include "job/passes/distributed_matrix.hpp"

#include <ranges>
#include <set>

#include "core/api/compact.hpp"
#include "core/median.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "farsolve/helpers.pb.h"
#include "job/passes/column_sums.hpp"
#include "job/passes/input_reader.hpp"
#include "job/passes/scale_sums.hpp"
#include "matrix/sources/part_blocks.hpp"
#include "numeric/system/adjoint_products.hpp"
#include "numeric/system/plain_product.hpp"

namespace farsolve::job {

using numeric::Matrix;
using numeric::Summation;
using numeric::View;

// When a pass fails, the coordinator gets this long to give up the worker that is to blame.
constexpr Seconds kTimeToGiveUp{1};
// If nobody is, a connection has broken, and the pass is repeated. A dead link needs a new epoch.
constexpr Index kMostBreaks = 3;
// Of the pass so far: how long a substitute waits for the next of a company.
constexpr double kWaitAtSubstitute = 0.05;
// A reader bears so many more sums of the adjoint than its own, or so many more bytes of them.
constexpr Index kFurtherSums = 2;
constexpr Bytes kFurtherSumBytes = 32 * kMiB;
constexpr Seconds kBeyondAPause{2.5};
// See with_all_workers().
constexpr Seconds kSilent{0.1}, kLongestRestarting{0.7};
constexpr Bytes kReadInAPause = 512 * kMiB;
// Of the median pace. With fewer readers, the others would have too much to read from their disks.
constexpr double kSlowPace = 0.7;
constexpr Index kFewestToRelieveSome = 48;

namespace {

template <numeric::Entry E>
Matrix<E> by_positions(View<const E> x, const matrix::Division& division) {
  return division.is_users_order() ? Matrix<E>::copy_of(x) : numeric::gather_rows(x, division.members());
}

// Puts results of one size each, for the positions from `first` on, where their members are.
void spread(const Buffer& results, Bytes size, const matrix::Division& division, Index first,
            const Buffer& all) {
  for (Index i = 0; i < results.size() / size; ++i)
    std::copy_n(results.data() + i * size, size, all.data() + division.member(first + i) * size);
}

// Returns if the pass is to be repeated.
void forgive(const Error& failure, Index& breaks) {
  sleep_for(kTimeToGiveUp);
  if (failure.code != Code::unavailable || ++breaks > kMostBreaks) throw Failure(failure);
  probe("solve.repeated_broken_pass");
}

// Returns false if it is to be repeated.
bool try_pass(const std::function<void()>& pass, Index& breaks) {
  const Status status = capture(pass);
  if (!status) forgive(status.error(), breaks);
  return status.ok();
}

}  // namespace

void DistributedMatrix::set_readers(const WorkerGroup& worker_group,
                                    const std::vector<std::vector<wire::StoredBlock>>& parts) {
  disproofs_ = &worker_group.disproofs();
  parts_.assign(shape_.parts(), {});
  for (WorkerId reader = 0; reader < peers_.size(); ++reader) {
    for (const wire::StoredBlock& block : parts[reader]) {
      PlacedPart& part = parts_.at(block.index()) = {block, {reader}, reader};
      for (const std::string& name : block.holders()) {
        if (const auto holder = worker_group.find(name); holder && holder != reader)
          part.readers.push_back(*holder);
      }
    }
  }
}

wire::PlacedParts DistributedMatrix::readers() const {
  wire::PlacedParts all;
  for (const PlacedPart& part : parts_) *all.add_parts() = encode(part);
  return all;
}

void DistributedMatrix::set_readers(const wire::PlacedParts& parts) {
  parts_.clear();
  for (const auto& part : parts.parts()) {
    validate(part.block().index() == std::ssize(parts_), "parts are listed in order");
    parts_.push_back(decode(part, peers_.size()));
  }
  validate(std::ssize(parts_) == shape_.parts(), "every part is listed");
}

void DistributedMatrix::relieve_slow_readers(const std::vector<double>& paces) {
  std::vector<double> known = paces;
  std::erase_if(known, [](double pace) { return !(pace > 0); });
  if (std::ssize(known) < kFewestToRelieveSome) return;
  const double usual = median(std::move(known));
  const auto is_slow = [&](WorkerId worker) {
    return paces[worker] > 0 && paces[worker] < kSlowPace * usual;
  };
  std::vector<double> excess(peers_.size());
  for (PlacedPart& part : parts_) {
    std::vector<WorkerId>& readers = part.readers;
    if (!is_slow(readers[0]) || (excess[readers[0]] += 1 - paces[readers[0]] / usual) < 1) continue;
    if (const auto other = std::ranges::find_if_not(readers, is_slow); other != readers.end())
      --excess[readers[0]], std::iter_swap(readers.begin(), other);
  }
  announce(readers());
  std::set<WorkerId> slow;
  for (WorkerId worker = 0; worker < peers_.size(); ++worker) {
    if (is_slow(worker) && worker != peers_.self()) slow.insert(worker);
  }
  peers_.set_slow(std::move(slow));
}

void DistributedMatrix::announce(const wire::PlacedParts& parts) {
  std::map<WorkerId, wire::ExpectParts> messages;
  for (const auto& part : parts.parts()) {
    if (part.readers(0) != part.planned_for()) *messages[part.readers(0)].add_parts() = part.block();
  }
  for (auto& [reader, message] : messages) {
    message.set_epoch(stream_.epoch);
    if (!peers_.is_lost(reader)) peers_.tell(reader, message, {}, Priority::urgent);
  }
}

wire::InputPass DistributedMatrix::request_for(wire::InputPass::Task task) const {
  wire::InputPass request;
  request.set_epoch(stream_.epoch);
  request.set_task(task);
  for (WorkerId worker = 0; worker < peers_.size(); ++worker) request.add_workers(worker);
  return request;
}

With<wire::InputRead> DistributedMatrix::pass(const wire::InputPass& request, Buffer payload) {
  return peers_.call<wire::InputRead>(peers_.self(), request, std::move(payload)).value();
}

BroadcastTree DistributedMatrix::share(Buffer bytes, const std::vector<WorkerId>& workers,
                                       Bytes expanded_size) {
  return {peers_, stream_, ++passes_, std::move(bytes), workers, expanded_size};
}

// A worker with few parts has been slow, so it does not relay either.
std::vector<WorkerId> DistributedMatrix::main_readers(std::span<const PlacedPart> parts) const {
  std::vector<Index> counts(peers_.size());
  for (const PlacedPart& part : parts) {
    const auto reader =
        std::ranges::find_if(part.readers, [this](WorkerId one) { return !peers_.is_lost(one); });
    if (reader != part.readers.end()) ++counts[*reader];
  }
  std::vector<WorkerId> readers;
  for (WorkerId worker = 0; worker < peers_.size(); ++worker) {
    if (2 * counts[worker] * peers_.size() >= shape_.parts()) readers.push_back(worker);
  }
  return readers;
}

// All members of a company must choose alike, whatever else has changed the order of their readers.
std::vector<PlacedPart> DistributedMatrix::parts_for_half(Index half) const {
  std::vector<PlacedPart> parts = parts_;
  for (PlacedPart& part : parts) {
    std::ranges::sort(part.readers);
    if (half == 2) std::ranges::reverse(part.readers);
  }
  return parts;
}

void DistributedMatrix::read_parts(wire::ReadParts common, Index pass, const Buffer& shared, Index half,
                                   Bytes result_row_size,
                                   const std::function<void(Index, const Buffer&)>& take,
                                   const Proof* proof) {
  validate(std::ssize(parts_) == shape_.parts(), "the parts have readers");
  std::optional<Buffer> narrow;
  const std::optional<Summation> summation = summation_of(common);
  const bool is_product = summation.has_value(), is_light = is_product && is_by_factors(*summation);
  if (is_product) offload(Lane::io, [&] { narrow = compact(shared.view()); });
  const bool is_shared = twins_share_ && (common.task() == wire::ReadParts::MULTIPLY || is_light) &&
                         !common.has_company() &&
                         shared.size() <= matrix::kMostSharedColumns * shape_.row_size() &&
                         matrix::blocks_of(decode(parts_[0].block)).size() > 1;
  if (is_shared) common.set_sharing(wire::ReadParts::FORWARDS);
  const std::vector<PlacedPart> of_half = half > 0 ? parts_for_half(half) : std::vector<PlacedPart>();
  const std::span<const PlacedPart> parts = half > 0 ? of_half : parts_;
  const BroadcastTree tree(peers_, stream_, pass, narrow.value_or(shared), main_readers(parts),
                           narrow ? shared.size() : 0, half);
  const Hedging hedging{
      .rules = common.has_company() ? Lateness::Rules(Lateness::kInCompany) : Lateness::kAlone,
      .twins_share = is_shared};
  const std::vector<Reading> readings = read_with(
      common, tree, parts, hedging, proof, [&](const Reading& reading, const With<wire::PartsRead>& reply) {
        Buffer results = reply.payload;
        for (const Index part : reading.parts) {
          const Bytes size = shape_.rows_in(part) * result_row_size;
          validate(size <= results.size(), "every part has its result");
          take(part, results.slice(0, size));
          results = results.slice(size, results.size() - size);
        }
      });
  if (is_product && !common.has_company() && !is_shared) share_out(readings);
}

std::vector<Reading> DistributedMatrix::read_with(const wire::ReadParts& common, const BroadcastTree& tree,
                                                  std::span<const PlacedPart> parts, Hedging hedging,
                                                  const Proof* proof, const TakeReply& take,
                                                  std::vector<Index>* calls) {
  const Instant began = now();
  const auto read = [&](Reading reading) {
    const WorkerId reader = reading.reader;
    wire::ReadParts request = common;
    request.set_sums(reading.number);
    if (calls) ++calls->at(reader);
    if (hedging.twins_share && !reading.is_first) request.set_sharing(wire::ReadParts::BACKWARDS);
    // The others of the company find the same readers late, at about the same time.
    if (!reading.is_first && request.has_company())
      request.mutable_company()->set_patience_s(kWaitAtSubstitute * Seconds(now() - began).count());
    const auto planned = std::ranges::stable_partition(
        reading.parts, [&](Index part) { return parts[part].planned_for != reader; });
    for (const Index part : std::span(reading.parts.begin(), planned.begin()))
      *request.add_parts() = parts[part].block;
    assign(request.mutable_planned_parts(), planned);
    const Buffer payload = tree.address(reader, *request.mutable_shared());
    const auto reply = peers_.call_revocably<wire::PartsRead>(reader, request, payload).value();
    if (proof) check(*proof, reading, parts, reply.message);
    take(reading, reply);
  };
  // The relays get the bytes from this worker, whether or not it has parts to read.
  Scope as_root;
  as_root.spawn([&] {
    wire::ReadParts request = common;
    const Buffer payload = tree.address(peers_.self(), *request.mutable_shared());
    if (!request.shared().relays().empty())
      std::ignore = peers_.call<wire::PartsRead>(peers_.self(), request, payload);
  });
  return read_hedged(peers_, parts, hedging, read);
}

// Other entries end the pass only once a second reader has shown whether the stored part is to blame.
void DistributedMatrix::check(const Proof& proof, const Reading& reading, std::span<const PlacedPart> parts,
                              const wire::PartsRead& reply) const {
  const std::string& reader = peers_[reading.reader].name();
  if (!proof.has_premises(reader, reply)) throw Failure({Code::conflict, *disproofs_->news()});
  bool is_proved = true;
  for (Index k = 0; const Index part : reading.parts)
    is_proved &= proof.has_entries(reader, reply, k++, parts[part].block);
  if (!is_proved) throw Failure(error(Code::unavailable, "{} gave no proof", reader));
}

// A reader that was late is likely to be so again, and the other copies are in the page cache now. It keeps
// half of those parts. A company's members must agree on the readers, so they change nothing.
void DistributedMatrix::share_out(std::span<const Reading> readings) {
  std::vector<Index> seen(peers_.size());
  for (const Reading& reading : readings) {
    for (const Index part : reading.parts) {
      std::vector<WorkerId>& readers = parts_[part].readers;
      const auto other = std::ranges::find(readers, reading.reader);
      if (other != readers.begin() && other != readers.end() && ++seen[readers[0]] % 2 == 0)
        std::iter_swap(readers.begin(), other);
    }
  }
}

void DistributedMatrix::check_all_read(const wire::InputRead& read) const {
  const auto& parts = read.parts();
  const Index count = shape_.parts();
  validate(parts.size() == count && all_below(parts, count) &&
               std::ssize(std::set(parts.begin(), parts.end())) == count,
           "every part is read once");
}

DistributedMatrix::Deal DistributedMatrix::deal_without(const std::set<WorkerId>& silent) const {
  const auto is_left = [&](WorkerId worker) { return !peers_.is_lost(worker) && !silent.contains(worker); };
  Deal deal;
  for (WorkerId worker = 0; worker < peers_.size(); ++worker) {
    if (is_left(worker)) deal[worker];
  }
  for (const PlacedPart& part : parts_) {
    const auto reader = std::ranges::find_if(part.readers, is_left);
    // Any worker can get the part from the store, once it has been sent again or from its parity.
    const auto stand_in = [&] {
      return std::next(deal.begin(), part.block.index() % std::ssize(deal))->first;
    };
    deal[reader == part.readers.end() ? stand_in() : *reader].push_back(&part);
  }
  return deal;
}

// Those whose parts all have another reader.
std::set<WorkerId> DistributedMatrix::dispensable_among_silent() const {
  std::set<WorkerId> silent;
  for (WorkerId worker = 0; worker < peers_.size(); ++worker) {
    if (!peers_.is_lost(worker) && peers_.silence(worker) > kSilent) silent.insert(worker);
  }
  const auto is_away = [&](WorkerId worker) { return peers_.is_lost(worker) || silent.contains(worker); };
  for (const PlacedPart& part : parts_) {
    if (!std::ranges::all_of(part.readers, is_away)) continue;
    for (const WorkerId reader : part.readers) silent.erase(reader);
  }
  return silent;
}

// For what needs every worker, and so begins again if it loses one, or a connection. So does one
// that `may_pass_silent` workers by, early on, unless a twin would take longer than a pause does.
void DistributedMatrix::with_all_workers(const std::function<void(const Deal&)>& run, bool may_pass_silent) {
  may_pass_silent &= shape_.n * shape_.n * entry_bytes(shape_.dtype) <= kReadInAPause * peers_.size();
  const Instant last_restart = now() + kLongestRestarting;
  std::set<WorkerId> silent;
  Index breaks = 0;
  for (bool done = false; !done;) {
    const Deal deal = deal_without(silent);
    const auto add_up = [&] { done = try_pass([&] { run(deal); }, breaks); };
    const auto await_silence = [&] {
      for (sleep_for(kSilent); may_pass_silent && now() < last_restart; sleep_for(kSilent / 2)) {
        if (!std::ranges::includes(silent, dispensable_among_silent()))
          return probe("solve.summed_without_silent");
        for (const WorkerId worker : std::views::keys(deal)) peers_.probe(worker, 2 * kSilent);
      }
      Signal().wait([] { return false; });
    };
    race({add_up, [&] { peers_.await_loss_among(std::views::keys(deal)); }, await_silence}).value();
    if (may_pass_silent) silent = dispensable_among_silent();
  }
}

Proof DistributedMatrix::proof_of(const numeric::Scaling& scaling, const Buffer& shared,
                                  Summation summation) const {
  refuse_if_disproved();
  wire::Premises meant;
  offload(Lane::io, [&] { meant = premises_of(order_, matrix::in_stored_order(shape_, scaling), shared); });
  return {meant, !is_by_factors(summation), *disproofs_};
}

void DistributedMatrix::refuse_if_disproved() const {
  if (const auto& cause = disproofs_->news()) throw Failure({Code::unavailable, *cause});
}

// The sums stay with their readers until they are gathered. If one is lost just then, the pass begins again.
void DistributedMatrix::read_and_gather(const wire::ReadParts& common, const Buffer& shared, Bytes size,
                                        const Proof& proof, const Gather& gather) {
  std::vector<PlacedPart> parts = parts_;
  Hedging hedging =
      hedging_of_sums(parts, size, peers_.size() * std::max(kFurtherSums, kFurtherSumBytes / size));
  for (Index breaks = 0;; probe("solve.repeated_adjoint_pass")) {
    const Instant began = now();
    const BroadcastTree tree = share(shared, main_readers(parts));
    std::set<WorkerId> with_one_sum;  // of an earlier release
    std::vector<Index> calls(peers_.size());
    std::vector<Reading> readings;
    bool is_gathered = false;
    const auto run = [&] {
      readings = read_with(
          common, tree, parts, hedging, &proof,
          [&](const Reading& reading, const auto& reply) {
            if (!reply.message.names_sums()) with_one_sum.insert(reading.reader);
          },
          &calls);
      const auto is_mistakable = [&](const Reading& one) {
        return with_one_sum.contains(one.reader) && calls[one.reader] > 1;
      };
      if (std::ranges::any_of(readings, is_mistakable)) return void(hedging.most_calls = 0);
      race({[&] { gather(tree.pass(), readings), is_gathered = true; },
            [&] { await_absence(readings, std::max<Seconds>(now() - began, kBeyondAPause)); }})
          .value();
    };
    if (const Status status = capture(run); !status) refuse_if_disproved(), forgive(status.error(), breaks);
    wire::EndPass end;
    tree.address(peers_.self(), *end.mutable_shared());
    end.set_epoch(stream_.epoch);
    for (WorkerId reader = 0; reader < peers_.size(); ++reader) {
      if (calls[reader] > 0 && !peers_.is_lost(reader)) peers_.tell(reader, end, {}, Priority::urgent);
    }
    if (is_gathered) return;
    for (const Reading& reading : readings) {
      for (const Index part : reading.parts) {
        std::erase(parts[part].readers, reading.reader);
        parts[part].readers.insert(parts[part].readers.begin(), reading.reader);
      }
    }
  }
}

// Until one of their readers is lost, or has been silent for so long while others have its parts.
void DistributedMatrix::await_absence(std::span<const Reading> readings, Seconds silence) {
  std::set<WorkerId> readers;
  for (const Reading& reading : readings) readers.insert(reading.reader);
  const auto await_silence = [&] {
    for (sleep_for(silence / 2);; sleep_for(silence / 4)) {
      for (const WorkerId silent : dispensable_among_silent()) {
        if (readers.contains(silent) && peers_.silence(silent) >= silence) return;
      }
      for (const WorkerId reader : readers) peers_.probe(reader, silence / 2);
    }
  };
  race({[&] { peers_.await_loss_among(readers); }, await_silence}).value();
}

template <numeric::Entry E>
numeric::Products<E> DistributedMatrix::multiply_adjoint(const numeric::Scaling& scaling, View<const E> y,
                                                         Summation summation) {
  validate(std::ssize(parts_) == shape_.parts(), "the parts have readers");
  const auto turn = reading_.acquire();
  Buffer shared;
  offload(Lane::io, [&] {
    shared = concatenate(std::array{by_positions(y, shape_.rows).buffer(), encode(scaling)});
  });
  const Proof proof = proof_of(scaling, shared, summation);
  wire::ReadParts common;
  common.set_task(summation == Summation::doubled ? wire::ReadParts::MULTIPLY_ADJOINT_DOUBLED
                  : is_by_factors(summation)      ? wire::ReadParts::MULTIPLY_ADJOINT_NEAR
                                                  : wire::ReadParts::MULTIPLY_ADJOINT);
  common.set_columns(y.cols);
  numeric::Products<E> sums;
  const auto gather = [&](Index pass, std::span<const Reading> readings) {
    sums = gather_sums<E>(peers_, stream_, pass, readings, y, summation);
  };
  const Status summed = capture(
      [&] { read_and_gather(common, shared, y.rows * y.cols * bytes_per_sum<E>(summation), proof, gather); });
  refuse_if_disproved();
  summed.value();
  if (!shape_.is_coded()) return sums;
  const auto placed = numeric::Products<E>::zeros(y.rows, y.cols, summation);
  offload(Lane::io, [&] { place_rows(sums, placed, shape_.cols.members()); });
  return placed;
}

Buffer DistributedMatrix::survey(std::string_view call, const Buffer& argument,
                                 const std::function<Buffer()>& ask) {
  return recall_ ? recall_(call, argument, ask) : ask();
}

Buffer DistributedMatrix::read_all_parts(wire::ReadParts::Task task, const Buffer& shared,
                                         Bytes result_row_size) {
  return survey(wire::ReadParts::Task_Name(task), shared, [&] {
    const Buffer all = Buffer::allocate(shape_.n * result_row_size);
    const auto take = [&](Index part, const Buffer& result) {
      spread(result, result_row_size, shape_.rows, shape_.start(part), all);
    };
    wire::ReadParts common;
    common.set_task(task);
    const auto turn = reading_.acquire();
    for (Index breaks = 0;
         !try_pass([&] { read_parts(common, ++passes_, shared, 0, result_row_size, take); }, breaks);)
      continue;
    return all;
  });
}

numeric::Equilibrations DistributedMatrix::equilibrate() {
  const Buffer encoded = survey("equilibrate", {}, [&] {
    numeric::Equilibrations both(0);
    with_all_workers(
        [&](const Deal& deal) { both = sum_scales(peers_, stream_.epoch, ++passes_, shape_.n, deal); },
        /*may_pass_silent=*/!shape_.is_coded());
    return both.encode(0, shape_.n);
  });
  return numeric::Equilibrations::decode(shape_.n, encoded);
}

numeric::TransposedScaling DistributedMatrix::equilibrate_transpose() {
  const std::vector<int> zeros(shape_.n);
  const numeric::ColumnSizes columns = measure_columns({zeros, zeros});
  return {columns, measure_rows(columns.scaling())};
}

numeric::ScalingPasses DistributedMatrix::scaling_passes() {
  return {std::bind_front(&DistributedMatrix::measure_columns, this),
          std::bind_front(&DistributedMatrix::measure_rows, this)};
}

Buffer DistributedMatrix::sum_columns(wire::InputPass::Task task, const Buffer& payload) {
  validate(std::ssize(parts_) == shape_.parts(), "the parts have readers");
  wire::InputPass request;
  request.set_epoch(stream_.epoch);
  request.set_task(task);
  With<wire::InputRead> sums;
  for (Index breaks = 0;
       !try_pass([&] { sums = job::sum_columns(peers_, shape_.n, parts_, request, payload); }, breaks);)
    continue;
  check_all_read(sums.message);
  return sums.payload;
}

numeric::Scaling DistributedMatrix::find_scaling() {
  const Buffer encoded = sum_columns(wire::InputPass::EQUILIBRATE, {});
  numeric::Scaling scaling;
  offload(Lane::compute, [&] { scaling = numeric::Equilibration::decode(shape_.n, encoded).scaling(); });
  return scaling;
}

void DistributedMatrix::share_scaling(const numeric::Scaling& scaling) {
  with_all_workers([&](const Deal& deal) {
    wire::InputPass request = request_for(wire::InputPass::ADOPT_SCALING);
    request.clear_workers();
    for (const WorkerId worker : std::views::keys(deal)) request.add_workers(worker);
    pass(request, encode(scaling));
  });
}

numeric::ColumnSizes DistributedMatrix::measure_columns(const numeric::Scaling& of_rows) {
  const Buffer shared = encode(of_rows);
  const Buffer encoded = survey("measure columns", shared, [&] {
    const Buffer by_position = sum_columns(wire::InputPass::MEASURE_COLUMNS, shared);
    validate(by_position.size() == shape_.n * numeric::ColumnSizes::kEncodedBytes,
             "every column has its size");
    const Buffer columns = Buffer::allocate(by_position.size());
    spread(by_position, numeric::ColumnSizes::kEncodedBytes, shape_.cols, 0, columns);
    return columns;
  });
  return numeric::ColumnSizes::decode(shape_.n, encoded);
}

std::vector<numeric::RowSize> DistributedMatrix::measure_rows(const numeric::Scaling& of_columns) {
  const Buffer all =
      read_all_parts(wire::ReadParts::MEASURE_ROWS, encode(of_columns), sizeof(numeric::RowSize));
  const auto rows = all.as<const numeric::RowSize>();
  return {rows.begin(), rows.end()};
}

template <numeric::Entry E>
numeric::Products<E> DistributedMatrix::multiply(const numeric::Scaling& scaling, View<const E> x,
                                                 Summation summation) {
  wire::ReadParts common;
  common.set_task(kProductTasks.at(std::size_t(summation)));
  common.set_may_be_coarse(summation == Summation::coarse);
  return multiply_as(common, scaling, x);
}

template <numeric::Entry E>
std::optional<numeric::Products<E>> DistributedMatrix::multiply_unscaled(const numeric::Scaling& scaling,
                                                                         View<const E> x) {
  wire::ReadParts common;
  common.set_task(wire::ReadParts::MULTIPLY_UNSCALED);
  const auto products = capture([&] { return multiply_as(common, numeric::without_row_scales(scaling), x); });
  if (products || products.error().message.find("a pass has a known task") == std::string::npos)
    return products.value();
  return std::nullopt;
}

template <numeric::Entry E>
numeric::Products<E> DistributedMatrix::multiply_as(wire::ReadParts common, const numeric::Scaling& scaling,
                                                    View<const E> x) {
  refuse_if_disproved();
  const auto turn = reading_.acquire();
  const Matrix<E> placed = by_positions(x, shape_.cols);
  // Copies, since they may be replaced while it waits.
  const Convene convene = convene_;
  const std::optional<matrix::Halves> halves = halves_;
  if (convene) *common.mutable_company() = convene(is_by_factors(summation_of(common).value()));
  const Index pass = ++passes_, count = halves && common.company().halves() ? 2 : 1;
  std::vector<numeric::Products<E>> terms(count);
  const Status read = for_each_index(count, count, [&](Index i) {
    const matrix::Stretch stretch = count > 1 ? (*halves)[i] : matrix::Stretch();
    const Matrix<E> run =
        count > 1 ? Matrix<E>::copy_of(placed.row_range(stretch.first_col, stretch.end_col)) : placed;
    terms[i] = multiply_stretch(common, pass, scaling, run, count > 1 ? i + 1 : 0, stretch);
  });
  refuse_if_disproved();
  read.value();
  if (count > 1)
    probe("solve.multiplied_in_halves"), offload(Lane::step, [&] { terms[0] = numeric::sum_of<E>(terms); });
  return terms[0];
}

template <numeric::Entry E>
numeric::Products<E> DistributedMatrix::multiply_stretch(const wire::ReadParts& common, Index pass,
                                                         const numeric::Scaling& scaling, const Matrix<E>& x,
                                                         Index half, matrix::Stretch stretch) {
  const Summation summation = summation_of(common).value();
  const Index n = shape_.n;
  const numeric::Products<E> products{
      {n, x.cols}, {n, x.cols}, {n, summation == Summation::doubled ? x.cols : 0}};
  if (summation == Summation::only_signed)
    std::ranges::fill(products.absolute_sum.buffer().template as<double>(), 0);
  const auto take = [&](Index part, const Buffer& result) {
    place_rows(unpack<E>(result, shape_.rows_in(part), x.cols, summation), products, shape_.rows_of(part));
  };
  const Proof proof = proof_of(scaling, x.buffer(), summation).of_bands(stretch.first_band, stretch.end_band);
  read_parts(common, pass, x.buffer(), half, x.cols * bytes_per_sum<E>(summation), take, &proof);
  return products;
}

#define INSTANTIATE(E)                                                                                       \
  template numeric::Products<E> DistributedMatrix::multiply(const numeric::Scaling&, View<const E>,          \
                                                            Summation);                                      \
  template std::optional<numeric::Products<E>> DistributedMatrix::multiply_unscaled(const numeric::Scaling&, \
                                                                                    View<const E>);          \
  template numeric::Products<E> DistributedMatrix::multiply_adjoint(const numeric::Scaling&, View<const E>,  \
                                                                    Summation);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
