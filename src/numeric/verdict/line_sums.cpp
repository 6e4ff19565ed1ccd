#include "numeric/verdict/line_sums.hpp"

#include <set>

#include "core/median.hpp"
#include "numeric/verdict/exact_sums.hpp"

namespace farsolve::numeric {
namespace {

// Of a line's sum, beside that of its magnitudes.
constexpr double kMostNoise = 1e-3, kCancelled = 0.05;
// Of the largest sum over the lowest quartile. True sums stand out at a support, and fade away from it.
constexpr double kMostSpread = 100;
constexpr Index kFewestLines = 8, kSpreadLines = 32, kPickedLines = 4, kNeighbours = 4;
// Two sums are alike within this share, which happens to two of noise about once in seven times.
constexpr double kAlike = 0.3, kAlikeByChance = 0.15, kDeviations = 4;
// Of a unit for each entry. Cutting takes half.
constexpr double kLeastCut = 0.3;

template <Entry E>
int sign_of_larger_part(E sum) {
  const double part = std::abs(std::real(sum)) >= std::abs(std::imag(sum)) ? std::real(sum) : std::imag(sum);
  return (part > 0) - (part < 0);
}

}  // namespace

template <Entry E>
LineSums<E>::LineSums(Vector<E> sums, std::vector<double> sizes, const std::vector<bool>& moves)
    : sums_(std::move(sums)), sizes_(std::move(sizes)), spread_(std::min(std::ssize(sums_), kSpreadLines)) {
  const Index n = std::ssize(sums_);
  chosen_ = spread_columns(n, spread_);
  std::vector<Index> cancelling;
  std::vector<double> shares;
  for (Index i = 0; i < n; ++i) {
    if (share_of(i) <= kArithmetic) sums_[i] = 0;
    if (sums_[i] == E(0)) continue;
    if (moves[i]) shares.push_back(share_of(i));
    if (share_of(i) < kCancelled && !std::ranges::binary_search(chosen_, i)) cancelling.push_back(i);
  }
  vanishing_ = std::ranges::count(sums_, E(0));
  std::ranges::stable_sort(cancelling, std::greater(), [&](Index i) { return share_of(i); });
  std::copy_n(cancelling.begin(), std::min(kPickedLines, std::ssize(cancelling)),
              std::back_inserter(chosen_));

  if (std::ssize(shares) < kFewestLines) return;
  std::ranges::sort(shares);
  // A few may be of other equations.
  const auto others = std::ranges::upper_bound(shares, kMostSpread * shares[shares.size() / 4]);
  const Index few = std::min(kPickedLines, std::ssize(shares) / 16);
  if (others[-1] <= kMostNoise && shares.end() - others <= few && signs_are_random(others[-1]))
    noise_ = others[-1];
}

// Springs to the ground have one sign. A field changes it seldom, from a node's unknown to the next node's.
template <Entry E>
bool LineSums<E>::signs_are_random(double share) const {
  std::vector<int> signs;
  std::ranges::transform(up_to(share), std::back_inserter(signs), sign_of_larger_part<E>);
  const double below =
      double(std::ranges::count(signs, -1)) / double(std::ssize(signs) - std::ranges::count(signs, 0));
  const auto change_often = [&](Index step) {
    double pairs = 0, changes = 0;
    for (Index i = step; i < std::ssize(signs); ++i)
      pairs += signs[i] * signs[i - step] != 0, changes += signs[i] * signs[i - step] < 0;
    const double expected = 2 * below * (1 - below) * pairs;
    return changes >= std::min(expected / 2, expected - 3 * std::sqrt(expected));
  };
  return 8 * std::min(below, 1 - below) >= 1 && std::ranges::all_of(std::array{1, 2, 3, 6}, change_often);
}

// Noise would not give a line nearly the sum of the next, as a node's mass does, or of a neighbour, as a
// smooth coefficient or a distant support does. Two lines are neighbours if they have the largest entries in
// a line across them, so that holds in any order of the rows and of the columns. The closest two do not
// count: the noise of a stiff spring is in the sums of both its ends. That of an element is in those of all
// its nodes, so it takes three in four, unless these are the full lines of boundary elements, which cancel on
// one side only.
template <Entry E>
double LineSums<E>::share_of_noise(const LineSums& other) const {
  const View<const E> across = other.spread_lines();
  const Index n = std::ssize(sums_);
  const auto are_alike = [&](Index i, Index j, double share) {
    return j >= 0 && j < n && modulus(sums_[i] - sums_[j]) < share * modulus(sums_[i]);
  };
  const Index nodal = std::count_if(chosen_.begin(), chosen_.begin() + spread_, [&](Index j) {
    return are_alike(j, j - 1, 1e-4) || are_alike(j, j + 1, 1e-4);
  });
  const Vector<E> doubted = up_to(noise_);
  std::set<std::pair<Index, Index>> neighbours;
  for (Index k = 0; k < across.cols; ++k) {
    std::vector<Index> lines;
    for (Index i = 0; i < n; ++i) {
      if (doubted[i] != E(0) && across(i, k) != E(0)) lines.push_back(i);
    }
    const Index count = std::min(kNeighbours, std::ssize(lines));
    std::ranges::partial_sort(lines, lines.begin() + count, std::greater(),
                              [&](Index i) { return std::pair(modulus(across(i, k)), i); });
    for (Index place = 2; place < count; ++place) neighbours.insert(std::minmax(lines[0], lines[place]));
  }
  const auto alike = double(std::ranges::count_if(
      neighbours, [&](auto pair) { return are_alike(pair.first, pair.second, kAlike); }));
  const double by_chance = kAlikeByChance * double(neighbours.size());
  const bool is_smooth =
      alike > by_chance + kDeviations * std::sqrt(by_chance) &&
      (4 * alike >= 3 * double(neighbours.size()) || (are_full() && !other.may_be_noise()));
  return 4 * nodal >= 3 * spread_ || is_smooth ? 0 : noise_;
}

template <Entry E>
bool LineSums<E>::are_full() const {
  const Index entries = lines_.rows * spread_;
  return 4 * (entries - std::count(lines_.data, lines_.data + entries, E(0))) > entries;
}

// Errors have the size that a line's last digits foretell. Supports are larger, or smaller, or more orderly.
template <Entry E>
std::optional<double> LineSums<E>::share_of_rounding() const {
  const std::vector<SumRounding> roundings =
      rounding_of_sums(as_reals(std::span(lines_.data, lines_.rows * lines_.cols)), lines_.cols);
  Vector<E> errors;
  std::vector<double> deviations;
  Index supports = 0, gross = 0, zeros = 0, typed = 0, whole = 0, below = 0, slight = 0;
  double share = 0;
  for (Index k = 0; k < lines_.cols; ++k) {
    const E sum = sums_[chosen_[k]];
    const SumRounding& rounding = roundings[k];
    if (sum == E(0)) {
      zeros += rounding.most > 0;
    } else if (modulus(sum) < rounding.most && share_of(chosen_[k]) < kCancelled) {
      errors.push_back(sum), deviations.push_back(modulus(sum) / rounding.typical);
      typed += rounding.may_be_typed, whole += rounding.is_whole, below += sign_of_larger_part(sum) < 0;
      slight += rounding.is_fixed_point && modulus(sum) < kLeastCut * rounding.most;
      share = std::max(share, share_of(chosen_[k]));
    } else {
      supports += k < spread_, gross += k < spread_ && share_of(chosen_[k]) >= kCancelled;
    }
  }
  const Index count = std::ssize(errors);
  Index equal = zeros;
  for (const E one : errors) {
    const auto is_equal = [&](E other) { return modulus(other - one) < 1e-3 * modulus(one); };
    equal = std::max<Index>(equal, std::ranges::count_if(errors, is_equal));
  }
  const bool have_one_sign = 16 * std::min(below, count - below) < count;
  // What leaks from typed numbers has one sign.
  const bool are_orderly =
      (equal > 1 && 5 * equal > 4 * (count + zeros)) || (2 * typed > count && have_one_sign);
  // Another body may have true sums.
  if (4 * (supports - (2 * count > spread_ ? gross : 0)) > spread_) return 0;
  if (are_orderly) return count + zeros >= kFewestLines ? std::nullopt : std::optional(0.);
  if (count == 0 || (count >= kFewestLines && median(deviations) < 0.1)) return 0;
  // Only cutting leaves errors of one sign, and these are too small for that.
  if (have_one_sign && 2 * slight > count && count >= kFewestLines) return 0;
  // Such numbers count as exact, unless many sums speak against it.
  if (2 * std::max(typed, whole) > count && (count < kFewestLines || 2 * zeros > count)) return 0;
  return 2 * typed > count && median(deviations) > 3 ? 0 : share;
}

template <Entry E>
Vector<E> LineSums<E>::up_to(double share) const {
  Vector<E> sums = sums_;
  for (Index i = 0; i < std::ssize(sums); ++i) sums[i] = share_of(i) <= share ? sums[i] : E(0);
  return sums;
}

#define INSTANTIATE(E) template class LineSums<E>;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
