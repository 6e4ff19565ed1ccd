#include "store/coding/checks.hpp"

#include "core/validation.hpp"
#include "store/coding/erasure.hpp"

namespace farsolve::store {
namespace {

constexpr Bytes kLargestBlock = 16 * kGiB;
constexpr std::size_t kLongestName = 2048;  // so that a record's header fits a page
constexpr double kLongestTimeoutS = 86400;

bool is_fragment(int needed, int number) {
  return 0 < needed && needed <= kCodeWidth && is_below(number, kCodeWidth);
}

bool is_timeout(double seconds) { return 0 <= seconds && seconds <= kLongestTimeoutS; }

bool is_sound(const pb::StoreReport::Series& series) {
  Index end = 0;
  for (int i = 0; i + 1 < series.runs_size(); i += 2) {
    const Index first = end + series.runs(i);
    end = first + series.runs(i + 1);
    if (first < -kLargestNumber || end < first || end > kLargestNumber + 1) return false;
  }
  return is_fragment(series.needed(), series.number());
}

}  // namespace

bool is_sound(const pb::StorePiece& piece) {
  const pb::StoreBlock& block = piece.block();
  const bool whole = piece.needed() == 0 && piece.number() == 0;
  return (whole || is_fragment(piece.needed(), piece.number())) && is_below(piece.size(), kLargestBlock) &&
         is_below(piece.block_size(), kLargestBlock) &&
         block.bucket().size() + block.digest().size() <= kLongestName;
}

bool is_sound(const pb::StorePieces& pieces) {
  return std::ranges::all_of(pieces.pieces(), [](const pb::StorePiece& piece) { return is_sound(piece); });
}

bool is_sound(const pb::StoreReport& report) {
  return std::ranges::all_of(report.series(), [](const auto& series) { return is_sound(series); });
}

bool is_sound(const pb::StoreReports& reports) {
  return std::ranges::all_of(reports.reports(),
                             [](const pb::StoreReport& report) { return is_sound(report); });
}

bool is_sound(const pb::StoreWrite& request) {
  return is_sound(request.piece()) && is_timeout(request.neighbour_timeout_s()) &&
         is_below(request.leave_free(), kLargestNumber);
}

bool is_sound(const pb::StoreCut& request) {
  return is_sound(request.piece()) && request.piece().needed() > 0 && is_timeout(request.timeout_s());
}

}  // namespace farsolve::store
