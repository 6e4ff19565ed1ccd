#pragma once

#include "numeric/system/remote_system.hpp"

// The sign of a real matrix's determinant. Scaling by powers of two does not change it.
namespace farsolve::numeric {

bool is_odd(std::span<const Index> permutation);

// Factors multiply out to some M near S, and near a buckling load det M need not have the sign of det S.
// Returns whether they differ, or nothing if the factors are too poor to show that. It takes a few solves and
// passes, and errs with a chance of under 10⁻⁹.
std::optional<bool> differs_in_sign_from_factors(const RemoteSystem<double>& system);

}  // namespace farsolve::numeric
