#pragma once

#include "farsolve/job.pb.h"
#include "numeric/system/entry_errors.hpp"
#include "store/store.hpp"

// What the user has said of a job's numbers.
namespace farsolve::job {

// Every verdict takes them from here. Of a stated error and the rounding of the numbers' form, the coarser
// wins. Only a statement that the entries are exact overrules their form and their digits, and only for the
// numbers that were there when it was made: not for a later b, or a later patch.
numeric::EntryErrors entry_errors_of(const pb::Job& job);
// Gives `to`, which says nothing of them yet, the same ones.
void copy_entry_errors(const pb::Job& from, pb::Job& to);
// That of A, for its status. A verdict's own stands, whatever later releases would make of the numbers.
double reported_entry_error(const pb::Job& job);

// For the verdict's probes. It follows from the matrix's numbers alone.
std::uint64_t seed_of(const pb::Job& job);

// The n scales of a job that has them, which are stored behind its b. Throws Failure.
std::vector<double> read_scales(store::Store& store, const pb::Job& job);
// Their exponents, or zeros if it has none. For a job whose scales have been checked.
std::vector<int> read_size_exponents(store::Store& store, const pb::Job& job);

}  // namespace farsolve::job
