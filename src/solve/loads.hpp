#pragma once

#include "core/buffer.hpp"
#include "farsolve/job.pb.h"

// b and x are stored row after row, and solved for column after column, with entries like the matrix's. So
// for a real matrix, a complex column is two: its real and its imaginary parts, which lie side by side in a
// row.
namespace farsolve::solve {

Index columns_per_load(const pb::Job& job);

Buffer rows_to_columns(const pb::Job& job, const Buffer& rows);
Buffer columns_to_rows(const pb::Job& job, const Buffer& columns);

}  // namespace farsolve::solve
