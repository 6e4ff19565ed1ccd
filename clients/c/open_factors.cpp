// What a handle does to factor its matrix now, and to solve later.

#include "client/held/factor.hpp"
#include "client/jobs.hpp"
#include "clients/c/leases.hpp"
#include "clients/c/open_job.hpp"

namespace farsolve::c_library {

void OpenJob::factor(const std::function<Numbers()>& checked_a) {
  const Endpoints endpoints = endpoints_;
  const auto connect = [endpoints] {
    return std::make_shared<client::Failover>(endpoints.all, endpoints.login,
                                              client::Failover::Reach::any_worker);
  };
  {
    const std::lock_guard lock(mutex_);
    submission_.keep =
        client::keep_for_factors(submission_.keep, id_is_made_up_ ? client::kKeepOwn : client::kKeepNamed);
    if (id_is_made_up_) take_lease(id_, submission_.keep, connect);
  }
  is_factoring_ = true;
  if (model_ && !checked_a) return commit_model();
  client::RowsInMemory zeros = client::no_load(order());
  const ArrayView b{zeros.numbers().data(), zeros.dtype(), zeros.rows(), 1, 1, 1};
  if (!checked_a) return commit([&] { return b; });
  commit_whole([&] { return std::pair(checked_a(), b); });
}

Index OpenJob::order() {
  if (blocks_) return blocks_->cut().n;
  if (lender_.empty())
    throw Failure(error(Code::invalid, "this handle has no matrix to factor for job {}", id_));
  const auto [rows, cols] = (std::lock_guard(mutex_), patch_);
  if (rows && rows->entries) return rows->entries->cols();
  if (cols && cols->entries) return cols->entries->rows();
  return client::status(cluster_, lender_)->at("n");
}

client::HeldMatrix OpenJob::held_matrix() {
  if (const std::lock_guard lock(mutex_); held_ && !commit_failed_ && !broken_off_) return *held_;
  return client::HeldMatrix::of(wait({}));
}

void OpenJob::get_ready() {
  client::HeldMatrix matrix = held_matrix();
  client::get_ready(cluster_, matrix);
  const std::lock_guard lock(mutex_);
  held_ = matrix;
}

client::HeldAnswer OpenJob::solve(const client::RowSource& b, Trans trans) {
  client::HeldMatrix matrix = held_matrix();
  client::HeldAnswer answer = client::solve_held(cluster_, matrix, b, trans);
  const std::lock_guard lock(mutex_);
  held_ = matrix;
  return answer;
}

}  // namespace farsolve::c_library
