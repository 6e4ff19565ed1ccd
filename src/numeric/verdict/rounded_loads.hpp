#pragma once

#include "numeric/verdict/forward_error.hpp"

// Loads that were rounded and then saved as float64 show that only in their digits, and exact ones can be as
// short. So they are judged by what such rounding typically does to x, and not by the worst that it can do.
// So is a matrix that went through float32, whose errors δA act as the load δA·x.
namespace farsolve::numeric {

struct RoundedLoad {
  double rounding = 0;  // beside its largest entry, or zero if it does not look rounded
  double change = 0;    // of x, as for ForwardError; zero if it is surely under the warning level
  bool is_measured = true;
  std::string moving = {};  // from describe_null_vector()
};

// Whether they are short, or were before a change of units. It takes under a millisecond.
bool may_be_rounded_loads(std::span<const double> loads);

// Short loads that may decide x take twelve solves and some passes, however many they are. Others take none.
template <Entry E>
std::vector<RoundedLoad> judge_rounded_loads(const Tools<E>& tools, const InverseNorms& inverse,
                                             std::span<const Candidate<E>> candidates);

// Where a matrix may have short numbers, and float32's errors may decide x, it takes a pass to look at them.
// If they are float32's, it takes another, and then as much as short loads do.
template <Entry E>
std::vector<RoundedLoad> judge_widened_matrix(const Tools<E>& tools, const InverseNorms& inverse,
                                              std::span<const Candidate<E>> candidates);

}  // namespace farsolve::numeric
