#pragma once

#include "tests/simulation/cluster.hpp"

namespace farsolve::simulation {

// Once the matrices are said to agree with the jobs, each job has just the use that it should, and its matrix
// has a record.
void expect_matrices_to_agree(Cluster& cluster);

}  // namespace farsolve::simulation
