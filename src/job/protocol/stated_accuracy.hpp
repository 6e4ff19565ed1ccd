#pragma once

#include "farsolve/job.pb.h"
#include "numeric/refinement/entry_errors.hpp"
#include "store/store.hpp"

// What the user has said of a job's numbers.
namespace farsolve::job {

numeric::EntryErrors entry_errors_of(const pb::Job& job);

// The n scales of a job that has them, which are stored behind its b. Throws Failure.
std::vector<double> read_scales(store::Store& store, const pb::Job& job);
// Their exponents, or zeros if it has none. For a job whose scales have been checked.
std::vector<int> read_size_exponents(store::Store& store, const pb::Job& job);

}  // namespace farsolve::job
