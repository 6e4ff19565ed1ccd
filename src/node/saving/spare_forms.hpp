#pragma once

#include "store/store.hpp"

namespace farsolve::node {

// A slab has any number of codings, and its matrix is charged for one. If the holdings take more than
// `charged`, this erases each that has a smaller coding with all its parity. The smallest such is never
// erased, so two workers that do this at once leave one. Returns those that stay.
std::vector<store::Holding> shed_spare_forms(store::Store& store, const std::vector<store::Holding>& holdings,
                                             Bytes charged);

}  // namespace farsolve::node
