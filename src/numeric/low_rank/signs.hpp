#pragma once

#include "numeric/low_rank/ordering/analysis.hpp"
#include "numeric/low_rank/panel.hpp"
#include "numeric/low_rank/skeleton/group_factors.hpp"

// Whether each part of real low-rank factors has a negative determinant. Theirs is the product of all.
namespace farsolve::numeric::low_rank {

bool is_negative(const Analysis& analysis);
bool is_negative(const skeleton::GroupFactors& group);
bool is_negative(const Panel& panel);

}  // namespace farsolve::numeric::low_rank
