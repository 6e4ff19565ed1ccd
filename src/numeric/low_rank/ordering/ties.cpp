#include "numeric/low_rank/ordering/ties.hpp"

#include <map>
#include <numeric>

namespace farsolve::numeric::low_rank {
namespace {

// Two rows are suspects if they share a heavy entry and are about parallel, or if they share a spike.
constexpr double kHeavy = 0.2;  // of the row's largest
constexpr double kLeastCosine = 0.95;
constexpr double kSpike = 300;  // times the row's least known entry
// A row whose least known entry is over this share of its largest has too many others that are as large.
constexpr double kFlat = 0.6;
constexpr double kSizeSlack = 1.1;
// Rows are tied if so little of one is left by the others. Much less than that is rounding: A is singular.
constexpr double kMostLeft = 0.02, kLeastLeft = 1e-13;
// Rows that have so many known columns in common are compared in those alone.
constexpr Index kAmpleOverlap = 8, kLeastOverlap = 3;
// So few ties of columns are more likely chance than springs, and refinement makes up for true ones.
constexpr Index kFewColumnTies = 4;

using Vector = std::vector<Complex>;

// aᴴ·b
Complex dot(const Vector& a, const Vector& b) {
  Complex sum = 0;
  for (std::size_t j = 0; j < a.size(); ++j) sum += std::conj(a[j]) * b[j];
  return sum;
}

double norm_of(const Vector& a) { return std::sqrt(dot(a, a).real()); }

void add_multiple(Vector& y, Complex factor, const Vector& x) {
  for (std::size_t j = 0; j < x.size(); ++j) y[j] += factor * x[j];
}

// Gram and Schmidt's process, with the least dependent row first. Each row keeps its norm. Returns no weights
// if the rows are not tied.
std::vector<Complex> weights_for(std::vector<Vector> rows) {
  const Index count = std::ssize(rows);
  std::vector<Vector> mixes(count, Vector(count));
  std::vector<double> norms;
  for (Index i = 0; i < count; ++i) mixes[i][i] = 1, norms.push_back(norm_of(rows[i]));
  std::vector<Index> open(count);
  std::iota(open.begin(), open.end(), 0);
  std::vector<Complex> weights(count * count);
  double left = 1;
  while (!open.empty()) {
    const auto share_left = [&](Index i) { return norm_of(rows[i]) / norms[i]; };
    const Index pivot = std::ranges::max(open, {}, share_left);
    std::erase(open, pivot);
    if (left = share_left(pivot); !(left > kLeastLeft)) return {};
    for (Index k = 0; k < count; ++k) weights[pivot + k * count] = mixes[pivot][k] / left;
    for (const Index i : open) {
      const Complex overlap = dot(rows[pivot], rows[i]) / dot(rows[pivot], rows[pivot]).real();
      add_multiple(rows[i], -overlap, rows[pivot]), add_multiple(mixes[i], -overlap, mixes[pivot]);
    }
  }
  return left < kMostLeft ? weights : std::vector<Complex>{};
}

// A list that is not full shows all.
double least_shown(const Neighbours& lists, Index row) {
  return std::ssize(lists.columns(row)) == kNeighbours ? lists.size(row, kNeighbours - 1) : 0;
}

bool is_flat(const Neighbours& lists, Index row) {
  return least_shown(lists, row) > kFlat * lists.size(row, 0);
}

bool is_heavy(const Neighbours& lists, Index row, Index k) {
  return lists.size(row, k) >= kHeavy * lists.size(row, 0);
}

bool is_spike(const Neighbours& lists, Index row, Index k) {
  return lists.size(row, k) >= kSpike * lists.size(row, std::ssize(lists.columns(row)) - 1);
}

// Of the rows of A, or of those of its adjoint.
class Finder {
 public:
  // The lists are A's own, which are *complete*, or else made from those. Such a list may lack large entries.
  Finder(const Neighbours& of_a, const Neighbours& lists, const std::vector<Index>& row_of)
      : of_a_(of_a),
        lists_(lists),
        row_of_(row_of),
        complete_(&lists == &of_a),
        leader_(lists.n()),
        scattered_(lists.n()) {
    std::iota(leader_.begin(), leader_.end(), 0);
  }

  // The members are rows.
  std::vector<LooseTie> find(const std::vector<Index>& column_of) {
    std::vector<Index> suspects;
    for (Index row = 0; row < lists_.n(); ++row) {
      const auto columns = lists_.columns(row);
      for (Index k = 0; k < std::ssize(columns) && (is_heavy(row, k) || is_spike(row, k)); ++k) {
        const Index other = row_of_[columns[k]];
        if (column_of[row] == kUnmatched || other == kUnmatched || leader(other) == leader(row) ||
            !are_suspects(row, k, other))
          continue;
        leader_[leader(other)] = leader(row);
        suspects.push_back(row), suspects.push_back(other);
      }
    }
    std::ranges::sort(suspects, {}, [&](Index row) { return std::pair(leader(row), row); });
    suspects.erase(std::unique(suspects.begin(), suspects.end()), suspects.end());
    std::vector<LooseTie> ties;
    for (auto first = suspects.begin(), end = first; first != suspects.end(); first = end) {
      end = std::find_if(first, suspects.end(), [&](Index row) { return leader(row) != leader(*first); });
      if (end - first > kMostTiedRows) continue;
      LooseTie tie{{first, end}, weights_for(known_entries({first, end}))};
      if (!tie.weights.empty()) ties.push_back(std::move(tie));
    }
    return ties;
  }

 private:
  Index leader(Index row) {
    while (leader_[row] != row) row = leader_[row] = leader_[leader_[row]];
    return row;
  }

  bool is_heavy(Index row, Index k) const { return low_rank::is_heavy(lists_, row, k); }
  bool is_spike(Index row, Index k) const { return complete_ && low_rank::is_spike(lists_, row, k); }

  // Whether a list of the adjoint may lack an entry of this size: it is too small for that list, or for its
  // row.
  bool may_be_hidden(Index list, Index row_of_a, double size) const {
    return !complete_ &&
           size < kSizeSlack * std::max(least_shown(lists_, list), least_shown(of_a_, row_of_a));
  }

  bool are_suspects(Index row, Index k, Index other) {
    const auto ours = lists_.columns(row), theirs = lists_.columns(other);
    const Index place = std::ranges::find(theirs, ours[k]) - theirs.begin();
    if (place == std::ssize(theirs) || is_flat(lists_, row) || is_flat(lists_, other)) return false;
    if (is_spike(row, k) && is_spike(other, place)) return true;
    const double ratio = std::abs(lists_.value(other, place) / lists_.value(row, k));
    Index common = 0;
    Complex product = 0;
    double our_square = 0, their_square = 0;
    for (Index j = 0; const Index column : ours) scattered_[column] = lists_.value(row, j++);
    for (Index j = 0; const Index column : theirs) {
      const Complex our = std::exchange(scattered_[column], 0), their = lists_.value(other, j++);
      if (our == 0.0 && may_be_hidden(row, column, std::abs(their) / ratio)) continue;
      product += std::conj(our) * their, our_square += std::norm(our), their_square += std::norm(their);
      common += our != 0.0;
    }
    for (const Index column : ours) {
      if (const Complex our = std::exchange(scattered_[column], 0);
          !may_be_hidden(other, column, std::abs(our) * ratio))
        our_square += std::norm(our);
    }
    return (complete_ || common >= kLeastOverlap) &&
           std::norm(product) > kLeastCosine * kLeastCosine * our_square * their_square;
  }

  // The lists of nearly equal rows end differently, and an entry that only one has must not pass for a
  // difference. Rows that share only their spikes do differ in all the rest.
  std::vector<Vector> known_entries(std::span<const Index> rows) const {
    std::vector<std::tuple<Index, Index, Index>> all;  // column, member, and place in its list
    for (Index i = 0; i < std::ssize(rows); ++i) {
      for (Index k = 0; const Index column : lists_.columns(rows[i])) all.emplace_back(column, i, k++);
    }
    std::ranges::sort(all);
    std::vector<Vector> common(rows.size()), any(rows.size());
    for (auto first = all.begin(), end = first; first != all.end(); first = end) {
      for (Vector& row : any) row.emplace_back();
      for (; end != all.end() && std::get<0>(*end) == std::get<0>(*first); ++end)
        any[std::get<1>(*end)].back() = lists_.value(rows[std::get<1>(*end)], std::get<2>(*end));
      for (Index i = 0; end - first == std::ssize(rows) && i < end - first; ++i)
        common[i].push_back(any[i].back());
    }
    const Index overlap = std::ssize(common[0]), count = std::ssize(rows);
    if (!complete_) return overlap > count ? common : std::vector<Vector>{};
    return overlap >= std::max(kAmpleOverlap, 2 * count) ? common : any;
  }

  const Neighbours &of_a_, &lists_;
  const std::vector<Index>& row_of_;
  const bool complete_;
  std::vector<Index> leader_;
  Vector scattered_;  // zeros, between uses
};

// The known entries of the adjoint, for columns that share a row's heavy entries with another. Spikes are for
// the rows' ties to remove.
Neighbours suspect_columns(const Neighbours& neighbours) {
  std::vector<bool> suspect(neighbours.n());
  for (Index row = 0; row < neighbours.n(); ++row) {
    const auto columns = neighbours.columns(row);
    if (columns.empty() || is_flat(neighbours, row)) continue;
    for (Index k = 1;
         k < std::ssize(columns) && is_heavy(neighbours, row, k) && !is_spike(neighbours, row, k); ++k)
      suspect[columns[0]] = suspect[columns[k]] = true;
  }
  Neighbours adjoint(neighbours.n(), neighbours.reals_per_entry());
  for (Index row = 0; row < neighbours.n(); ++row) {
    for (Index k = 0; const Index column : neighbours.columns(row)) {
      if (suspect[column]) adjoint.offer(column, row, std::conj(neighbours.value(row, k)));
      ++k;
    }
  }
  return adjoint;
}

}  // namespace

std::vector<LooseTie> find_ties(const Neighbours& neighbours, const Matching& matching) {
  std::vector<LooseTie> ties =
      Finder(neighbours, suspect_columns(neighbours), matching.column_of).find(matching.row_of);
  if (std::ssize(ties) <= kFewColumnTies) ties.clear();
  Matching rest = matching;
  for (LooseTie& tie : ties) {
    tie.of_columns = true;
    for (const Index column : tie.members)
      rest.column_of[std::exchange(rest.row_of[column], kUnmatched)] = kUnmatched;
  }
  for (LooseTie& tie : Finder(neighbours, neighbours, rest.row_of).find(rest.column_of)) {
    for (Index& member : tie.members) member = matching.column_of[member];
    ties.push_back(std::move(tie));
  }
  return ties;
}

}  // namespace farsolve::numeric::low_rank
