#include "client/upload/patch.hpp"

#include <cmath>
#include <complex>

#include "client/jobs.hpp"
#include "client/rows/rows_in_memory.hpp"
#include "client/upload/uploader.hpp"

namespace farsolve::client {
namespace {

constexpr Index kRowsCompared = 4;
// Of a row's largest entry. Rows and columns are often integrated by different routines.
constexpr double kLeastDisagreement = 1e-5;

void check_shape(const RowSource* source, const PatchParts::Side& side, std::string_view what, Index n) {
  const Index rows = source ? source->rows() : 0, cols = source ? source->cols() : 0;
  if (source ? rows == side.height && cols == side.width : side.height * side.width == 0) return;
  throw Failure(
      error(Code::invalid,
            "{} has the wrong shape: it is {} x {}, and must be {} x {}, since the patch names {} {} "
            "and b has {} rows",
            side.name, rows, cols, side.height, side.width, side.height * side.width / n, what, n));
}

std::vector<std::complex<double>> row_of(const ComplexRows& source, Index row) {
  std::vector<std::complex<double>> entries(source.cols());
  source.read(row, {reinterpret_cast<double*>(entries.data()), 2 * entries.size()});
  return entries;
}

}  // namespace

std::vector<Index> read_indices(const RowSource& source, std::string_view name) {
  if (std::min(source.rows(), source.cols()) != 1 || source.dtype() != pb::FLOAT64) {
    throw Failure(error(Code::invalid, "{} must be a list of indices, and it is {} x {} of {}", name,
                        source.rows(), source.cols(), name_of(source.dtype())));
  }
  check_patch_counts(source.rows() * source.cols(), 0, kMaxOrder, kMaxOrder).value();
  std::vector<double> numbers(source.rows() * source.cols());
  source.read(0, numbers);
  for (const double number : numbers) {
    if (first_not_finite({&number, 1}) || number != std::trunc(number) || std::abs(number) > 0x1p53)
      throw Failure(error(Code::invalid, "{} has {}, which is no index", name, number));
  }
  return {numbers.begin(), numbers.end()};
}

Patch::Patch(PatchIndices indices, const RowSource* r, const RowSource* c)
    : indices_(std::move(indices)), r_{r}, c_{c} {
  if (r && r->cols() == 1 && r->rows() <= kMaxOrder && indices_.rows.size() == 1) {
    auto row = std::make_unique<RowsInMemory>(1, r->rows(), false, r->dtype());
    r->read(0, row->numbers());
    r_.as_row = std::move(row);
  }
  for (Side* side : {&r_, &c_}) {
    if (side->given) side->widened = std::make_unique<ComplexRows>(side->rows());
  }
}

Dtype Patch::dtype() const {
  return common_dtype(r_.given ? r_.given->dtype() : pb::FLOAT64, c_.given ? c_.given->dtype() : pb::FLOAT64);
}

double Patch::rounding() const {
  return std::max(r_.given ? r_.given->rounding() : 0, c_.given ? c_.given->rounding() : 0);
}

void Patch::check(Failover& cluster, const std::string& base, Index n) const {
  const PatchParts parts{n, dtype(), std::ssize(indices_.rows), std::ssize(indices_.cols)};
  check_shape(r_.given ? &r_.rows() : nullptr, parts.of_rows(), "rows", n);
  check_shape(c_.given, parts.of_cols(), "columns", n);
  check_patch(indices_, n, n).value();
  // The repetition of a job that was committed does not need its base.
  const auto job = status(cluster, base);
  if (!job || job->at("state") == "uploading") return;
  check_patch(indices_, job->at("n"), n).value();
  check_patch_dtype(dtype(), matrix_dtype_in(job.value())).value();
}

void Patch::check_unchanged() const {
  for (const Side* side : {&r_, &c_}) {
    if (side->given) side->given->check_unchanged();
  }
}

std::optional<std::string> Patch::find_disagreement() const {
  if (!r_.given || !c_.given) return std::nullopt;
  for (Index i = 0; i < std::min(kRowsCompared, std::ssize(indices_.rows)); ++i) {
    const auto of_r = row_of(*r_.widened, i), of_c = row_of(*c_.widened, indices_.rows[i]);
    double largest = 0;
    for (const std::complex<double> entry : of_r) largest = std::max(largest, std::abs(entry));
    for (Index j = 0; j < std::ssize(of_c); ++j) {
      if (!(std::abs(of_r[indices_.cols[j]] - of_c[j]) > kLeastDisagreement * largest)) continue;
      return fmt::format("R and C differ where they cross, as in row {}, column {}; C counts there",
                         indices_.rows[i], indices_.cols[j]);
    }
  }
  return std::nullopt;
}

std::vector<Part> Patch::parts(Index n, Dtype dtype) const {
  check_patch_dtype(this->dtype(), dtype).value();
  const PatchParts cut{n, dtype, std::ssize(indices_.rows), std::ssize(indices_.cols)};
  std::vector<Part> parts;
  for (Index p = 0; p < cut.count(); ++p) {
    const PatchParts::Side side = cut.side_of(p);
    const Side& from = p < cut.of_rows().end_part() ? r_ : c_;
    parts.push_back({"patch", p, dtype, from.given->dtype() == dtype ? &from.rows() : from.widened.get(), 0,
                     side.first_row(p) * side.width, side.rows_in(p) * side.width});
    parts.back().side = side.name;
  }
  return parts;
}

}  // namespace farsolve::client
