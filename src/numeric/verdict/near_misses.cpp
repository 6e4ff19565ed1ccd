#include "numeric/verdict/near_misses.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kMostUnknownsOfNode = 6;
constexpr std::size_t kMostForTriples = 8;
constexpr int kLargestDenominator = 200;

bool is_long(const NearMisses::Term& term) {
  const double units = term.unit > 0 ? std::abs(term.value) / term.unit : 0;
  return units >= 1e4 && std::abs(std::remainder(units, units < 1e6 ? 10 : 100)) > 0.5;
}

bool have_simple_ratio(std::span<const NearMisses::Term> terms) {
  for (const NearMisses::Term& one : terms) {
    for (const NearMisses::Term& other : terms) {
      const double ratio = std::abs(one.value / other.value);
      if (other.place == one.place + 1 && std::abs(ratio - 1) < 1e-13) return true;
      for (int denominator = 2; ratio < 0.99 && denominator <= kLargestDenominator; ++denominator) {
        if (std::abs(std::remainder(ratio * denominator, 1.)) < 1e-13 * ratio * denominator) return true;
      }
    }
  }
  return false;
}

// As w·(1, −4, 6, −4, 1) is, with a little more on the diagonal. A beam's moments do not cancel like that.
bool is_stencil(std::span<const NearMisses::Term> terms, Index diagonal) {
  double sum = 0, moduli = 0, least = kInfinity;
  for (const auto& [place, value, unit] : terms) {
    sum += value, moduli += std::abs(value);
    if (place != diagonal) least = std::min(least, std::abs(value));
  }
  return 100 * std::abs(sum) < moduli && std::ranges::all_of(terms, [&](const NearMisses::Term& term) {
           const double ratio = std::abs(term.value) / least;
           return term.place == diagonal ||
                  (ratio <= kLargestDenominator && std::abs(std::remainder(ratio, 1.)) < 1e-13 * ratio);
         });
}

struct Balance {
  explicit Balance(std::span<const NearMisses::Term> group) : count(group.size()) {
    for (const NearMisses::Term& term : group)
      sum += term.value, reach += term.unit / 2, largest = std::max<Wide>(largest, std::abs(term.value));
  }

  bool is_exact() const { return count >= 3 && std::abs(sum) <= 1e-14 * largest; }
  bool can_tell() const { return count >= 3 && 300 * reach <= largest; }
  bool is_missed() const { return can_tell() && std::abs(sum) < reach && !is_exact(); }

  std::size_t count;
  Wide sum = 0, reach = 0, largest = 0;
};

// So few numbers may pass for having a fixed last place. But one that ends in a zero there may have been
// rounded to as many digits as a smaller one.
void allow_for_floating_point(std::span<NearMisses::Term> group) {
  const auto decade = [](const NearMisses::Term& term) {
    return std::floor(std::log10(std::abs(term.value)));
  };
  for (NearMisses::Term& term : group) {
    const auto shows_it = [&](const NearMisses::Term& other) {
      return other.unit == term.unit && decade(other) < decade(term) && is_long(other);
    };
    if (std::ranges::any_of(group, shows_it) && std::abs(std::remainder(term.value / term.unit, 10)) < 1e-3)
      term.unit *= 10;
  }
}

double miss_along(std::span<const NearMisses::Term> terms, Index diagonal) {
  for (Index stride = 1; stride <= kMostUnknownsOfNode; ++stride) {
    std::vector<NearMisses::Term> group(terms.begin(), terms.end());
    std::erase_if(group, [&](const NearMisses::Term& term) { return (term.place - diagonal) % stride != 0; });
    allow_for_floating_point(group);
    if (const Balance balance(group); balance.is_missed()) return double(balance.sum);
  }
  return 0;
}

}  // namespace

bool NearMisses::is_missed_by(std::span<const Term> group) {
  const Balance balance(group);
  balanced_groups_ += balance.is_exact();
  if (balance.can_tell()) by_chance_ += double(balance.reach / balance.largest);
  return balance.is_missed();
}

// One direction's forces lie at equal distances. In any other order, a beam's are still three.
double NearMisses::add(std::vector<Term> terms, Index diagonal) {
  double coarsest = 0, logarithms = 0;
  for (const Term& term : terms) coarsest = std::max(coarsest, term.unit);
  std::erase_if(terms, [&](const Term& term) { return std::abs(term.value) < coarsest; });
  for (const Term& term : terms) logarithms += std::log(std::abs(term.value));
  stencils_ += terms.size() > 3 && is_stencil(terms, diagonal);
  if (++columns_; terms.size() <= 2 * kMostForTriples) {
    std::vector<Term> others = terms;
    std::erase_if(others, [&](const Term& term) { return term.place == diagonal; });
    const bool is_in_ratio = have_simple_ratio(others);
    in_ratio_ += is_in_ratio, long_ += !is_in_ratio && std::ranges::count_if(others, is_long) >= 3;
  }
  const double own_miss = miss_along(terms, diagonal);
  if (!seen_.insert(float(logarithms)).second) return own_miss;  // it repeats another column

  bool misses = false;
  for (Index stride = 1; stride <= kMostUnknownsOfNode; ++stride) {
    std::vector<std::vector<Term>> groups(stride);
    for (const Term& term : terms) groups[term.place % stride].push_back(term);
    for (const std::vector<Term>& group : groups) misses |= is_missed_by(group);
  }
  for (std::size_t i = 0; terms.size() <= kMostForTriples && i < terms.size(); ++i) {
    for (std::size_t j = 0; j < i; ++j) {
      for (std::size_t k = 0; k < j; ++k) misses |= is_missed_by(std::array{terms[i], terms[j], terms[k]});
    }
  }
  misses_ += misses;
  return own_miss;
}

bool NearMisses::show_rounding() const {
  return (exceed_chance() && 4 * stencils_ < 3 * columns_) || 2 * long_ > columns_;
}

bool NearMisses::are_ruled_out() const {
  return !exceed_chance() && 4 * balanced_groups_ >= std::ssize(seen_) && 10 * in_ratio_ >= 9 * columns_;
}

bool NearMisses::exceed_chance() const { return misses_ > 0.5 + by_chance_ + 4 * std::sqrt(by_chance_); }

}  // namespace farsolve::numeric
