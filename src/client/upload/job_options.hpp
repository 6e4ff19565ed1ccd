#pragma once

#include "client/upload/upload.hpp"

// What every submission has, wherever its matrix comes from.
namespace farsolve::client {

// These throw Failure.
void check_options(const Submission& submission);
void check_rhs_is_finite(const RowSource& b);

// For the request that opens the job, and for its commit.
Json names_of(const Submission& submission);
// For the commit.
Json options_of(const Submission& submission);

}  // namespace farsolve::client
