#include "job/passes/input_reader.hpp"

#include <map>
#include <mutex>
#include <set>

#include "core/validation.hpp"
#include "job/passes/column_sums.hpp"
#include "job/passes/proof.hpp"
#include "job/passes/reading_pace.hpp"
#include "job/protocol/packed_products.hpp"
#include "matrix/largest_entries.hpp"
#include "matrix/near_products.hpp"
#include "matrix/part_products.hpp"
#include "matrix/part_scales.hpp"
#include "matrix/survey.hpp"
#include "numeric/kernels/kernels.hpp"
#include "numeric/low_rank/panel.hpp"
#include "numeric/system/adjoint_products.hpp"
#include "numeric/system/plain_product.hpp"
#include "numeric/transposed_scaling.hpp"

namespace farsolve::job {
namespace {

using matrix::entries_of;
using matrix::Tile;
using numeric::Equilibration;
using numeric::Matrix;

// Threads add to the adjoint sums at once, each to so many of their rows.
constexpr Index kColumnsPerLock = 2048;

}  // namespace

InputReader::InputReader(const Services& services, Peers& peers, Epoch epoch, matrix::Rows rows,
                         const std::optional<numeric::Scaling>& scaling, Load load)
    : services_(services),
      peers_(peers),
      epoch_(epoch),
      rows_(std::move(rows)),
      order_(checksum_of_order(rows_.shape())),
      scaling_(&scaling),
      load_(std::move(load)) {
  for (const matrix::Part& part : rows_.parts()) planned_[part.index] = &part;
}

void InputReader::read_ahead() {
  reading_ahead_.spawn([this] { rows_.read_ahead(); });
}

void InputReader::expect(std::vector<matrix::Part> parts) {
  expecting_.spawn(
      [this, parts = std::move(parts)] { std::ignore = capture([&] { rows_.others(parts).read_ahead(); }); });
}

With<wire::InputRead> InputReader::pass(const wire::InputPass& request, const Buffer& payload) {
  validate(wire::InputPass::Task_IsValid(request.task()), "a pass has a known task");
  validate(all_below(request.workers(), peers_.size()), "a pass goes to peers");
  if (request.task() == wire::InputPass::ADD_UP)
    return add_up_branch(peers_, rows_.shape().n, request, payload);
  const auto branches = branches_of(peers_, {request.workers().data(), std::size_t(request.workers_size())});
  const Index count = std::ssize(branches) + 1;
  std::vector<With<wire::InputRead>> results(count);
  for_each_index(count, count, [&](Index i) {
    results[i] =
        i == std::ssize(branches) ? own_share(request, payload) : pass_on(request, branches[i], payload);
    if (i == std::ssize(branches)) rows_.source().vouch();
  }).value();
  return combine(request.task(), rows_.shape().n, results);
}

With<wire::InputRead> InputReader::own_share(const wire::InputPass& request, const Buffer& payload) {
  if (request.task() == wire::InputPass::MEASURE_COLUMNS) return measure_columns(request, payload);
  if (scaling_ != &own_scaling_) return load_(request, payload);
  if (request.task() == wire::InputPass::EQUILIBRATE) return equilibrate(request);
  validate(request.task() == wire::InputPass::ADOPT_SCALING, "borrowed factors are not loaded");
  if (!own_scaling_) own_scaling_ = decode_scaling(payload.view(), rows_.shape().n);
  return {};
}

With<wire::InputRead> InputReader::equilibrate(const wire::InputPass& request) const {
  const matrix::Rows rows = rows_with(request.orphans());
  Equilibration equilibration(rows.shape().n);
  With<wire::InputRead> found;
  matrix::Equilibrator equilibrator(rows, equilibration);
  rows.for_each_part([&](const matrix::Part& part) {
    equilibrator.add(part, {});
    found.message.add_parts(part.index);
  });
  offload(Lane::compute, [&] { found.payload = equilibration.encode(); });
  return found;
}

numeric::Scaling InputReader::stored_scaling() const {
  validate(scaling_->has_value(), "the input is loaded before it is multiplied");
  return matrix::in_stored_order(rows_.shape(), **scaling_);
}

numeric::Scaling InputReader::stored_scaling(std::string_view encoded) const {
  return matrix::in_stored_order(rows_.shape(), decode_scaling(encoded, rows_.shape().n));
}

With<wire::InputRead> InputReader::pass_on(wire::InputPass request, const std::vector<WorkerId>& branch,
                                           const Buffer& payload) {
  assign(request.mutable_workers(), branch);
  return peers_.call<wire::InputRead>(branch[0], request, payload).value();
}

With<wire::PartsRead> InputReader::read_parts(const wire::ReadParts& request, const Buffer& payload) {
  validate(wire::ReadParts::Task_IsValid(request.task()), "a pass has a known task");
  std::vector<matrix::Part> parts = decode(request.parts());
  validate(request.planned_parts_size() <= std::ssize(planned_), "a part is asked for once");
  for (const Index part : request.planned_parts()) {
    validate(planned_.contains(part), "a part without its digest is in the plan");
    parts.push_back(*planned_.at(part));
  }
  if (parts.empty() && request.shared().root() == peers_.self())
    return broadcast_.take_whole(request.shared(), payload), With<wire::PartsRead>();
  const bool is_adjoint = request.task() == wire::ReadParts::MULTIPLY_ADJOINT ||
                          request.task() == wire::ReadParts::MULTIPLY_ADJOINT_NEAR ||
                          request.task() == wire::ReadParts::MULTIPLY_ADJOINT_DOUBLED;
  const std::optional<numeric::Summation> summation = summation_of(request);
  With<wire::PartsRead> reply;
  if (is_adjoint ? request.task() != wire::ReadParts::MULTIPLY_ADJOINT_NEAR
                 : summation && !is_by_factors(*summation)) {
    for (matrix::Part& part : parts) part.shown = reply.message.add_contents();
  }
  const matrix::Rows rows = rows_.others(std::move(parts));
  reading_ahead_.cancel();
  Results results;
  const auto read = [&] {
    const Buffer shared = broadcast_.receive(request.shared(), payload);
    results = with_entry(rows_.shape().dtype, [&]<class E>(E) {
      if (request.task() == wire::ReadParts::MEASURE_ROWS) return measure_rows<E>(rows, shared);
      if (request.task() == wire::ReadParts::FIND_NEIGHBOURS) return find_neighbours<E>(rows, shared);
      validate(is_below(request.columns(), shared.size() / rows.shape().row_size() + 1), "y comes whole");
      const numeric::Scaling scaling =
          is_adjoint ? stored_scaling(shared.view().substr(request.columns() * rows.shape().row_size()))
          : request.task() == wire::ReadParts::MULTIPLY_UNSCALED
              ? numeric::without_row_scales(stored_scaling())
              : stored_scaling();
      const wire::Premises& premises = *reply.message.mutable_premises() =
          premises_of(order_, scaling, shared);
      if (is_adjoint) return multiply_adjoint<E>(rows, scaling, shared, request), Results();
      if (request.sharing() == wire::ReadParts::ALONE) return multiply<E>(rows, scaling, shared, request);
      return multiply_with_twins<E>(rows, scaling, shared, request, premises);
    });
  };
  race({read, [&] { broadcast_.await_end_of(request.shared()); }}).value();
  if (is_adjoint) return reply.message.set_names_sums(true), reply;
  rows_.source().vouch();
  std::vector<Buffer> in_order;
  const Bytes entry = entry_bytes(rows.shape().dtype);
  for (const matrix::Part& part : rows.parts()) {
    const Buffer& sums = results.at(part.index);
    in_order.push_back(request.task() == wire::ReadParts::MULTIPLY_SIGNED
                           ? sums.slice(0, sums.size() / (entry + kNumberBytes) * entry)
                           : sums);
  }
  reply.payload = concatenate(in_order);
  return reply;
}

matrix::Stretch InputReader::stretch_of(const wire::ReadParts& request) const {
  const Index half = request.shared().half();
  if (half == 0) return {};
  const auto halves = matrix::halves_of(rows_.source().cut());
  validate(halves && is_below(half - 1, 2) && request.has_company() &&
               request.task() != wire::ReadParts::MULTIPLY_UNSCALED,
           "a company's products with a coded matrix have two halves");
  return (*halves)[half - 1];
}

template <numeric::Entry E>
InputReader::Results InputReader::multiply(const matrix::Rows& rows, const numeric::Scaling& scaling,
                                           const Buffer& x_bytes, const wire::ReadParts& request) {
  const matrix::Stretch stretch = stretch_of(request);
  const Index cols = stretch.cols(rows.shape().n);
  const Matrix<E> x(x_bytes, cols, x_bytes.size() / (cols * Bytes(sizeof(E))));
  const bool is_scaled = request.task() != wire::ReadParts::MULTIPLY_UNSCALED;
  const numeric::Summation summation = summation_of(request).value();
  if (is_scaled && (x.cols > numeric::kFewColumns || request.has_company() ||
                    matrix::SharedScan::has_own_kernel(summation))) {
    const wire::Company& company = request.company();
    validate(company.patience_s() >= 0 && company.patience_s() <= kUntilDone.count(), "patience ends");
    return scan_.multiply(rows.parts(), scaling, x, summation,
                          {company.departure(), company.size(), Seconds(company.patience_s())}, stretch);
  }
  Results results;
  rows.for_each_part(
      [&](const matrix::Part& part) { results[part.index] = matrix::multiply<E>(rows, part, scaling, x); });
  return results;
}

template <numeric::Entry E>
InputReader::Results InputReader::multiply_with_twins(const matrix::Rows& rows,
                                                      const numeric::Scaling& scaling, const Buffer& x_bytes,
                                                      const wire::ReadParts& request,
                                                      const wire::Premises& premises) {
  const numeric::Summation summation = summation_of(request).value();
  validate((is_by_factors(summation) || summation == numeric::Summation::working) &&
               request.shared().stream() == kCoordinatorsStream,
           "twins share the coordinator's products");
  const Matrix<E> x(x_bytes, rows.shape().n, x_bytes.size() / rows.shape().row_size());
  const matrix::StripShares::Pass pass{request.shared().pass(),
                                       checksum(premises.SerializeAsString(), 1 + int(summation))};
  Results results;
  rows.for_each_part([&](const matrix::Part& part) {
    const auto tell = [&](Index number, const matrix::StripShares::Share& share) {
      wire::StripShare message;
      message.set_epoch(epoch_), message.set_pass(request.shared().pass());
      message.set_part(part.index), message.set_share(number);
      message.set_basis(share.basis), message.set_content(share.content);
      for (WorkerId other = 0; other < peers_.size(); ++other) {
        if (other != peers_.self() && !peers_.is_lost(other) &&
            std::ranges::count(part.holders, peers_[other].name()) > 0)
          peers_.tell(other, message, share.sums, Priority::bulk);
      }
    };
    results[part.index] = shares_.multiply<E>(rows, part, scaling, x, summation, pass,
                                              request.sharing() == wire::ReadParts::BACKWARDS, tell);
  });
  return results;
}

void InputReader::take_share(const wire::StripShare& message, Buffer sums) {
  shares_.take(rows_.shape(), message.pass(), message.part(), message.share(),
               {std::move(sums), message.basis(), message.content()});
}

template <numeric::Entry E>
InputReader::Results InputReader::find_neighbours(const matrix::Rows& rows, const Buffer& encoded_balancing) {
  const matrix::LargestEntries largest(rows, stored_scaling(encoded_balancing.view()));
  Results results;
  ReadingPace pace;
  rows.for_each_part([&](const matrix::Part& part) {
    const auto survey = services_.surveys.strips().known(rows.shape(), part);
    results.emplace(part.index, largest.of<E>(part, survey.get()));
    pace.note(rows.shape().rows_in(part.index) * rows.shape().row_size());
    // A worker has few strips, and they end together.
    if (rows.parts().size() >= rows_.parts().size() && !rows.shape().is_coded())
      reading_bytes_per_s_ = pace.bytes_per_s();
  });
  return results;
}

template <numeric::Entry E>
InputReader::Results InputReader::measure_rows(const matrix::Rows& rows,
                                               const Buffer& encoded_scaling) const {
  const numeric::Scaling scaling = stored_scaling(encoded_scaling.view());
  Results results;
  rows.for_each_part([&](const matrix::Part& part) {
    std::vector<numeric::RowSize> sizes(rows.shape().rows_in(part.index)), of_tile(sizes.size());
    rows.scan_tiles(part, [&](const Tile& tile) {
      numeric::measure_rows(matrix::scaling_of(tile, scaling), entries_of<E>(tile), std::span(of_tile));
      for (std::size_t i = 0; i < sizes.size(); ++i) sizes[i].add(of_tile[i]);
    });
    results[part.index] =
        Buffer::copy_of({reinterpret_cast<const char*>(sizes.data()), std::span(sizes).size_bytes()});
  });
  return results;
}

With<wire::InputRead> InputReader::measure_columns(const wire::InputPass& request,
                                                   const Buffer& encoded_scaling) const {
  const numeric::Scaling scaling = stored_scaling(encoded_scaling.view());
  numeric::ColumnSizes sizes(rows_.shape().n);
  With<wire::InputRead> found;
  std::mutex measuring;
  rows_with(request.orphans()).for_each_part([&](const matrix::Part& part) {
    rows_.scan_tiles(part, [&](const Tile& tile) {
      const auto exponents = std::span(scaling.row_exponents).subspan(tile.first_row);
      const std::lock_guard lock(measuring);
      with_entry(rows_.shape().dtype,
                 [&]<class E>(E) { sizes.add(entries_of<E>(tile), exponents, tile.first_col); });
    });
    found.message.add_parts(part.index);
  });
  offload(Lane::compute, [&] { found.payload = sizes.encode(); });
  return found;
}

// An orphan may be in this worker's plan, and have been dealt to another since.
matrix::Rows InputReader::rows_with(const wire::PlacedParts& orphans) const {
  std::set<Index> dealt_anew;
  for (const auto& orphan : orphans.parts()) dealt_anew.insert(orphan.block().index());
  std::vector<matrix::Part> parts = rows_.parts();
  std::erase_if(parts, [&](const matrix::Part& part) { return dealt_anew.contains(part.index); });
  for (const auto& orphan : orphans.parts()) {
    if (std::ranges::count(orphan.readers(), peers_.self()) > 0) parts.push_back(decode(orphan.block()));
  }
  return rows_.others(std::move(parts));
}

template <numeric::Entry E>
void InputReader::multiply_adjoint(const matrix::Rows& rows, const numeric::Scaling& scaling,
                                   const Buffer& y_bytes, const wire::ReadParts& request) {
  const Matrix<E> y(y_bytes, rows.shape().n, request.columns());
  const auto summation = request.task() == wire::ReadParts::MULTIPLY_ADJOINT_DOUBLED
                             ? numeric::Summation::doubled
                             : numeric::Summation::working;
  std::optional<numeric::AdjointProducts<E>> sums;
  offload(Lane::compute, [&] { sums.emplace(scaling, y, summation); });
  std::vector<std::mutex> locks(ceil_div(y.rows, kColumnsPerLock));
  using Strip = typename numeric::AdjointProducts<E>::Strip;
  const auto in_turn = [&](Index first_col, Index cols, const std::function<void(Strip)>& add) {
    for (Index first = first_col, end; first < first_col + cols; first = end) {
      end = std::min(round_up(first + 1, kColumnsPerLock), first_col + cols);
      const std::lock_guard lock(locks[first / kColumnsPerLock]);
      add({first, end});
    }
  };
  const auto take_tile = [&](const Tile& tile) {
    in_turn(tile.first_col, tile.cols,
            [&](Strip strip) { sums->add_rows(strip, tile.first_row, entries_of<E>(tile), tile.first_col); });
  };
  const auto take_sums = [&](Index first, const numeric::Products<E>& terms) {
    in_turn(first, terms.signed_sum.rows, [&](Strip strip) { sums->add_sums(strip, terms, first); });
  };
  rows.for_each_part([&](const matrix::Part& part) {
    if (request.task() != wire::ReadParts::MULTIPLY_ADJOINT_NEAR) return rows.scan_tiles(part, take_tile);
    matrix::multiply_adjoint_nearly<E>(rows, part, scaling, y, take_tile, take_sums);
  });
  rows.source().vouch();
  adjoint_sums_.keep(request.shared(), request.sums(), sums->sums());
}

}  // namespace farsolve::job
