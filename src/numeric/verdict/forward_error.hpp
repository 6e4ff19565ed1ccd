#pragma once

#include "numeric/refinement/condition.hpp"
#include "numeric/refinement/refinement.hpp"

// Is x determined? Each figure is a change of x in the ∞-norm, over x.
namespace farsolve::numeric {

inline constexpr double kUndetermined = 0.1;

// Above this error, an answer carries a warning. Coarse entries are expected to leave fewer digits.
double warning_level(const EntryErrors& entry_errors);

template <Entry E>
struct Candidate {
  Trial<E>* trial;  // it is backward stable, with these errors
  Errors errors;
  Index rhs;  // The two parts of a complex one are neighbours, and are judged beside the larger.
};

struct ForwardError {
  // The distance from the exact solution, or what the entries' errors can add, whichever is more.
  double estimate = 0;
  // What the verdict goes by: that, or what the entries' errors can do to an unknown that they swamp.
  double change = 0;
  bool is_measured = true;  // or else the factors could not solve for the changes
  bool is_certain = false;  // that x is undetermined, however poor the factors are
  std::string moving;       // from describe_null_vector(), if it is undetermined
};

// Takes no solve and no pass for a candidate that passes the gate, if the norms of the inverse put it under
// the warning level. Any other is measured, and may get a better y. Its errors are always those of its y.
template <Entry E>
std::vector<ForwardError> find_forward_errors(const Tools<E>& tools, const InverseNorms& inverse,
                                              std::span<Candidate<E>> candidates);

// With stated sizes, those figures are in multiples of them. Given the largest estimate, this returns one
// that also holds beside the largest entry of x itself. It measures again only where that would be a warning.
template <Entry E>
ForwardError error_in_own_units(const Tools<E>& tools, const InverseNorms& inverse,
                                std::span<Candidate<E>> candidates, double estimate);

// Those figures are of first order. They mean nothing if the entries' errors can make the matrix singular,
// and so change even the `weakest` motion, a solution that it dominates, by its own size.
template <Entry E>
bool may_be_singular_within_errors(const Tools<E>& tools, const InverseNorms& inverse, Candidate<E> weakest);

}  // namespace farsolve::numeric
