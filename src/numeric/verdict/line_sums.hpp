#pragma once

#include "numeric/gate/gate.hpp"
#include "numeric/verdict/look.hpp"

// A line is a row or a column. If a body is free to translate, its rows sum to zero, or its columns do. So
// what the sums of a stored one hold is supports, or errors. All numbers here are in the user's units.
namespace farsolve::numeric {

template <Entry E>
class LineSums {
 public:
  // The `sizes` are about the sums of the lines' magnitudes. A line `moves` if its unknown takes part in the
  // weakest motion.
  LineSums(Vector<E> sums, std::vector<double> sizes, const std::vector<bool>& moves);

  // Errors in the entries would have spoilt that.
  bool mostly_vanish() const { return 4 * vanishing_ >= 3 * std::ssize(sums_); }
  // Nearly all that move and do not vanish are tiny, alike in size, and of either sign.
  bool may_be_noise() const { return noise_ > 0; }

  // Evenly spread lines, and then the few with the largest sums that still nearly cancel.
  const std::vector<Index>& chosen() const { return chosen_; }
  // The entries of those, each in a column. What follows needs them.
  void show(Matrix<E> lines) { lines_ = std::move(lines); }
  View<const E> spread_lines() const { return lines_.col_range(0, spread_); }

  // Sums up to this share of their lines' sizes are errors. It is zero if none are. The `other` lines
  // are the columns, if these are rows.
  double share_of_noise(const LineSums& other) const;
  // Likewise. It is nothing if many lines are short, and their sums prove them exact.
  std::optional<double> share_of_rounding() const;
  // The sums, with zeros for those over that share.
  Vector<E> up_to(double share) const;

 private:
  double share_of(Index i) const { return worst(0., modulus(sums_[i]) / sizes_[i]); }
  bool signs_are_random(double share) const;
  bool are_full() const;

  Vector<E> sums_;
  std::vector<double> sizes_;
  Index vanishing_;
  double noise_ = 0;
  std::vector<Index> chosen_;
  Index spread_;
  Matrix<E> lines_;
};

}  // namespace farsolve::numeric
