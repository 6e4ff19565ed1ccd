#include "client/upload/job_options.hpp"

#include "client/rows/steady_rows.hpp"
#include "client/upload/scales.hpp"
#include "core/api/accuracy.hpp"
#include "core/api/group.hpp"
#include "core/api/label.hpp"
#include "core/api/method.hpp"

namespace farsolve::client {

void check_options(const Submission& submission) {
  check_label(submission.label).value();
  check_group(submission.group).value();
  parse_method(submission.method, submission.fp64_only).value();
  check_entry_error(submission.entry_error.value_or(0)).value();
}

void check_rhs_is_finite(const RowSource& b) {
  read_through(b, [&](Index first_row, std::span<const double> rows) {
    check_finite("b", b.cols(), first_row * b.cols(), rows, b.dtype()).value();
  });
}

MatrixParts parts_of(const RowSource& a) {
  if (a.is_vector())
    throw Failure(error(Code::invalid, "A must be square, and it is a vector of {}", a.rows()));
  if (a.rows() == a.cols()) return {a.rows(), a.dtype()};
  throw Failure(error(Code::invalid, "A must be square, and it is {} x {}", a.rows(), a.cols()));
}

void check_beside_matrix(const Submission& submission, Index n) {
  const RowSource& b = *submission.rhs;
  if (b.rows() != n) {
    throw Failure(
        error(Code::invalid, "b has the wrong length: it has {} rows, and A has {}{}", b.rows(), n,
              b.rows() == n + 1 ? ". If it is text with a heading of numbers, add skip=1 to its name" : ""));
  }
  if (const Index count = submission.scales ? std::ssize(read_scales(*submission.scales)) : n; count != n)
    throw Failure(error(Code::invalid, "there are {} scales, and A has {} unknowns", count, n));
  if (!submission.rhs_comes_with_rows) check_rhs_is_finite(b);
}

Json names_of(const Submission& submission) {
  return {{"user", submission.user},
          {"label", submission.label},
          {"group", submission.group},
          {"origin", submission.origin}};
}

Json options_of(const Submission& submission) {
  Json options = {{"method", submission.method},
                  {"precision", submission.fp64_only ? "fp64" : "auto"},
                  {"panel_width", submission.panel_width},
                  {"transpose", submission.transpose},
                  {"conjugate", submission.conjugate}};
  if (!submission.keep.empty()) options["keep"] = submission.keep;
  if (submission.entry_error) options["entry_error"] = *submission.entry_error;
  if (submission.rounding_of_blocks > 0) options["matrix_rounding"] = submission.rounding_of_blocks;
  if (submission.wants_sign) options["determinant_sign"] = true;
  if (submission.rhs) {
    options["rhs_is_vector"] = submission.rhs->is_vector();
    options["rhs_rounding"] = submission.rhs->rounding();
  }
  return options;
}

}  // namespace farsolve::client
