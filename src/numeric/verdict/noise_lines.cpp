#include "numeric/verdict/noise_lines.hpp"

#include <map>

#include "core/median.hpp"
#include "numeric/refinement/directions.hpp"

namespace farsolve::numeric {
namespace {

// Lines that are this many powers of two under the others may be noise: any that lack the others' form, a few
// of any form, and many sparse ones. The tractions of boundary elements in SI units come to 46.
constexpr int kLoudestNoise = 40, kNearNoise = 48, kNoiseExponent = 51;
constexpr int kFaintestNoise = 63, kGap = 6, kWidestUnit = 20;
constexpr std::size_t kMostUnits = 4;
constexpr Index kFewestAlike = 5;
// Entries from this size on were typed, such as a constraint's 1 beside stiffnesses of 10¹⁶.
constexpr int kTypedExponent = 3;

// Lines whose sizes run into each other.
struct Unit {
  int least, most;
  Index count = 0, sum = 0;

  double mean() const { return double(sum) / double(count); }
};

// Lines of one size, far under the usual ones.
struct FaintLines {
  std::vector<Index> faint, usual;
  bool are_near_epsilon, are_epsilon;  // times a larger set, from kNearNoise and from kNoiseExponent on
};

bool are_few(const std::vector<Index>& lines, Index n) {
  return std::ssize(lines) <= std::clamp<Index>(n / 10, 3, 12);
}

// Given the exponents by which the lines are scaled up. Fewer than `alike` could be of one size by chance.
std::vector<FaintLines> faint_lines(const std::vector<int>& exponents, Index alike) {
  if (std::ranges::max(exponents) - std::ranges::min(exponents) < kLoudestNoise) return {};
  std::map<int, Index> counts;
  for (const int exponent : exponents) ++counts[exponent];
  std::vector<Unit> units;
  for (const auto& [exponent, count] : counts) {
    if (units.empty() || exponent >= units.back().most + kGap) units.push_back({exponent, exponent});
    units.back().most = exponent, units.back().count += count, units.back().sum += count * exponent;
  }
  if (units.size() > kMostUnits) return {};
  const auto lines_of = [&](const Unit& unit) {
    std::vector<Index> lines;
    for (Index j = 0; j < std::ssize(exponents); ++j) {
      if (exponents[j] >= unit.least && exponents[j] <= unit.most) lines.push_back(j);
    }
    return lines;
  };
  const Index most_alike = std::ranges::max(units, {}, &Unit::count).count;
  std::vector<FaintLines> found;
  for (const Unit& unit : units) {
    // Sizes that are spread at random leave gaps by chance.
    const auto is_spread = [&](const Unit& any) {
      return any.most - any.least > std::min<Index>(kWidestUnit, (&any == &unit ? kGap : 1) + any.count / 2);
    };
    const auto has_source = [&](int from) {
      return std::ranges::any_of(units, [&](const Unit& other) {
        const double below = unit.mean() - other.mean();
        return other.count > unit.count && most_alike >= (units.size() == 2 ? alike : kFewestAlike) &&
               below >= from && below <= kFaintestNoise;
      });
    };
    const auto usual = std::ranges::find_if(units, [&](const Unit& other) { return other.count >= alike; });
    if (usual == units.end() || unit.mean() - usual->mean() < kLoudestNoise ||
        std::ranges::any_of(units, is_spread))
      continue;
    found.push_back({lines_of(unit), lines_of(*usual), has_source(kNearNoise), has_source(kNoiseExponent)});
  }
  return found;
}

// What one line's entries look like.
struct Form {
  Index typed = 0, faint = 0;   // all that are not zero
  double contrast = kInfinity;  // of the faint ones: the largest over the median, as stored or as scaled
  Index changes_of_sign = 0;
  bool peaks_on_diagonal = false;

  bool is_flat() const { return contrast < 10; }
  // As that of independent errors of one size.
  bool is_random(Index n) const {
    return faint >= 16 && 2 * faint > n && is_flat() && 4 * changes_of_sign >= faint;
  }
  bool is_orderly(Index n) const {
    return 4 * (typed + faint) <= n || contrast > 20 || 16 * changes_of_sign < faint;
  }
};

// Of line k of S, which is scaled by 2^exponent, and its entries by those `across`. Those that are stored
// with `typed_from` or more count as typed.
template <Entry E>
Form form_of(const E* line, Index k, int exponent, const std::vector<int>& across, Wide typed_from) {
  Form form;
  std::vector<double> stored, scaled;
  bool was_negative = false;
  double diagonal = 0;
  for (Index i = 0; i < std::ssize(across); ++i) {
    const Wide size = modulus(line[i]) * wide_power_of_two(-exponent - across[i]);
    form.typed += size >= typed_from;
    if (size >= typed_from || size == 0) continue;
    const bool is_negative = std::real(line[i]) < 0;
    form.changes_of_sign += std::exchange(was_negative, is_negative) != is_negative && form.faint > 0;
    if (i == k) diagonal = double(size);
    ++form.faint, stored.push_back(double(size)), scaled.push_back(modulus(line[i]));
  }
  if (form.faint == 0) return form;
  form.peaks_on_diagonal =
      modulus(line[k]) == std::ranges::max(scaled) || diagonal == std::ranges::max(stored);
  form.contrast =
      std::min(std::ranges::max(scaled) / median(scaled), std::ranges::max(stored) / median(stored));
  return form;
}

// The first, middle and last of the faint lines, and of the usual ones, from one pass.
class Sample {
 public:
  template <Entry E>
  Sample(const RemoteSystem<E>& system, const FaintLines& lines, bool are_rows)
      : lines_(lines), n_(system.n()) {
    std::vector<Index> chosen;
    for (const std::vector<Index>* all : {&lines.faint, &lines.usual})
      chosen.insert(chosen.end(), {all->front(), (*all)[all->size() / 2], all->back()});
    const auto units = Matrix<E>::zeros(n_, std::ssize(chosen));
    for (Index k = 0; k < units.cols; ++k) units(chosen[k], k) = 1;
    const Matrix<E> entries =
        are_rows ? system.multiply_adjoint(units) : system.multiply(units, Summation::working).signed_sum;
    const Scaling& scaling = system.scaling;
    for (Index k = 0; k < units.cols; ++k) {
      const bool is_faint = 2 * k < units.cols;
      (is_faint ? faint_ : usual_)
          .push_back(form_of(entries.column(k), chosen[k], are_rows ? scaling.row_exponents[chosen[k]] : 0,
                             are_rows ? scaling.col_exponents : scaling.row_exponents,
                             is_faint ? power_of_two(-kTypedExponent) : kInfinity));
    }
  }

  const Form& first() const { return faint_.front(); }

  // A line in other units has the form of the usual ones, or is largest at its own element. In a matrix that
  // is random all over, only their size and their share can tell.
  bool is_formless() const {
    const auto is_random = [this](const Form& form) { return form.typed == 0 && form.is_random(n_); };
    const auto is_orderly = [this](const Form& form) { return form.is_orderly(n_); };
    const bool peak = std::ranges::all_of(faint_, &Form::peaks_on_diagonal);
    if (std::ranges::count_if(faint_, is_random) < 2 || (peak && lines_.faint.size() > 1)) return false;
    return std::ranges::count_if(usual_, is_orderly) >= 2 ||
           (!peak && std::ranges::all_of(usual_, &Form::peaks_on_diagonal)) ||
           (lines_.are_near_epsilon && 4 * std::ssize(lines_.faint) <= n_);
  }

  // As the tractions on a few small elements do, which come at least in threes.
  bool fall_off_from_their_own_elements() const {
    return lines_.faint.size() >= 3 && std::ranges::all_of(faint_, [this](const Form& form) {
             return form.peaks_on_diagonal && 2 * form.faint > n_ && !form.is_flat();
           });
  }

 private:
  const FaintLines& lines_;
  const Index n_;
  std::vector<Form> faint_, usual_;
};

// As a traction's does. This spares ordinary boundary elements the pass.
template <Entry E>
bool falls_off_in_the_copy(const RemoteSystem<E>& system, Index column) {
  if (!system.fine) return false;
  const auto unit = Matrix<E>::zeros(system.n(), 1);
  unit(column, 0) = 1;
  const std::optional<Matrix<E>> entries = system.fine->multiply(Op::plain, unit);
  if (!entries) return false;
  const Form form = form_of(entries->column(0), column, 0, system.scaling.row_exponents, kInfinity);
  return form.faint > 0 && !form.is_flat();
}

// Given the exponents of the columns, and those of the rows, which were scaled first.
std::vector<FaintLines> faint_columns(std::vector<int> exponents, const std::vector<int>& rows) {
  std::vector<FaintLines> suspects = faint_lines(exponents, 2);
  // Without its dominant diagonal, such a column's own row is scaled up, and makes it seem larger.
  if (const auto [least, most] = std::ranges::minmax(rows);
      std::ranges::none_of(suspects, &FaintLines::are_epsilon) && most - least <= kWidestUnit) {
    const int usual = int(median(std::vector<double>(rows.begin(), rows.end())));
    for (std::size_t j = 0; j < rows.size(); ++j)
      exponents[j] += exponents[j] > kWidestUnit ? std::max(0, rows[j] - usual) : 0;
    for (FaintLines& columns : faint_lines(exponents, kFewestAlike)) {
      if (suspects.empty() || columns.are_near_epsilon) suspects.push_back(std::move(columns));
    }
  }
  return suspects;
}

// Drops the faint lines that these exponents bring within a unit's width of the largest usual one.
void drop_explained(FaintLines& lines, const auto& exponent_of) {
  const int usual = exponent_of(std::ranges::min(lines.usual, {}, exponent_of));
  std::erase_if(lines.faint, [&](Index k) { return exponent_of(k) - usual <= kWidestUnit; });
}

// Those that are faint in the stated sizes, or as they were sent and for no reason that the sizes give.
std::vector<FaintLines> faint_columns(const Scaling& scaling) {
  std::vector<int> weights;
  for (Index j = 0; j < std::ssize(scaling.col_exponents); ++j) weights.push_back(scaling.weight_exponent(j));
  std::vector<FaintLines> suspects = faint_columns(weights, scaling.row_exponents);
  if (scaling.unstated_col_exponents.empty()) return suspects;
  for (FaintLines& columns : faint_columns(scaling.unstated_col_exponents, scaling.unstated_row_exponents)) {
    drop_explained(columns, [&](Index j) { return weights[j]; });
    if (!columns.faint.empty()) suspects.push_back(std::move(columns));
  }
  return suspects;
}

// Sizes explain a row if its terms are then like the others'. Or if its own unknown is as large as it is
// small, as a force is in the reciprocal unit of its displacement.
void drop_explained_rows(FaintLines& rows, const Scaling& scaling) {
  drop_explained(rows, [&](Index i) { return scaling.row_exponents[i]; });
  drop_explained(rows, [&](Index i) { return scaling.row_exponents[i] - scaling.size_exponents[i]; });
}

}  // namespace

template <Entry E>
std::vector<Index> columns_of_noise(const RemoteSystem<E>& system) {
  const Index n = system.n();
  // Scales are mended where an interface's typed entries hide the others.
  const bool was_hidden = !system.scaling.unmended_row_exponents.empty();
  for (const FaintLines& columns : faint_columns(system.scaling)) {
    if (!columns.are_near_epsilon && falls_off_in_the_copy(system, columns.faint.front()) &&
        falls_off_in_the_copy(system, columns.faint.back()))
      continue;
    const Sample sample(system, columns, false);
    if (sample.is_formless()) return columns.faint;
    const Form& form = sample.first();
    if (form.faint == 0 || (form.typed > 0 && !was_hidden) || sample.fall_off_from_their_own_elements())
      continue;
    // Many full ones are the tractions of a very small body, whose entries fall off with the distance.
    const bool is_sparse = (was_hidden ? 16 : 4) * form.faint <= n;
    if (are_few(columns.faint, n) ? columns.are_near_epsilon
                                  : columns.are_epsilon && (is_sparse || (was_hidden && form.is_flat())))
      return columns.faint;
  }
  return {};
}

template <Entry E>
std::vector<Index> rows_of_noise(const RemoteSystem<E>& system, In<E> b) {
  const Scaling& scaling = system.scaling;
  const bool has_sizes = !scaling.size_exponents.empty();
  const std::vector<int>& exponents = !scaling.unstated_row_exponents.empty() ? scaling.unstated_row_exponents
                                      : !scaling.unmended_row_exponents.empty()
                                          ? scaling.unmended_row_exponents
                                          : scaling.row_exponents;
  // The scales of an earlier release do not say whether sizes that are far apart have made a row faint.
  if (has_sizes && scaling.unstated_row_exponents.empty() &&
      std::ranges::max(scaling.size_exponents) > kWidestUnit)
    return {};
  for (FaintLines& rows : faint_lines(exponents, kFewestAlike)) {
    if (has_sizes) drop_explained_rows(rows, scaling);
    std::erase_if(rows.faint, [&](Index i) { return exponents[i] <= kTypedExponent; });
    bool is_unloaded = false, is_overloaded = false;
    for (Index k = 0; k < b.cols && !rows.faint.empty(); ++k) {
      Wide own = 0, others = 0, as_stored = 0;
      for (Index i = 0; i < b.rows; ++i) {
        const Wide load = modulus(b(i, k)) * wide_power_of_two(exponents[i]);
        if (std::ranges::binary_search(rows.faint, i)) {
          own = std::max(own, load), as_stored = std::max<Wide>(as_stored, modulus(b(i, k)));
        } else {
          others += load * load;
        }
      }
      // With no other load beside it, it must be tiny in itself, and ask for no huge x.
      const double margin = power_of_two(kNoiseExponent / 2);
      is_overloaded |= others > 0 ? own > margin * std::sqrt(others) : own > margin || as_stored * margin > 1;
      is_unloaded |= others > 0 && own == 0;
    }
    if (!is_unloaded && !is_overloaded) continue;
    if ((is_overloaded ? rows.are_near_epsilon : rows.are_epsilon) && are_few(rows.faint, b.rows))
      return rows.faint;
    if (!system.multiply_adjoint) continue;
    const Sample sample(system, rows, true);
    if (sample.is_formless() || (is_overloaded && rows.are_epsilon && 4 * sample.first().faint <= b.rows))
      return rows.faint;
  }
  return {};
}

#define INSTANTIATE(E)                                                  \
  template std::vector<Index> columns_of_noise(const RemoteSystem<E>&); \
  template std::vector<Index> rows_of_noise(const RemoteSystem<E>&, In<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
