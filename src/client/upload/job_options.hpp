#pragma once

#include "client/upload/upload.hpp"
#include "core/api/parts.hpp"

// What every submission has, wherever its matrix comes from.
namespace farsolve::client {

// These throw Failure.
void check_options(const Submission& submission);
void check_rhs_is_finite(const RowSource& b);
MatrixParts parts_of(const RowSource& a);  // which must be square
// b and the scales, for a matrix of order n.
void check_beside_matrix(const Submission& submission, Index n);

// For the request that opens the job, and for its commit.
Json names_of(const Submission& submission);
// For the commit.
Json options_of(const Submission& submission);

}  // namespace farsolve::client
