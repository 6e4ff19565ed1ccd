// What a handle does to factor its matrix now, and to solve later.

#include "client/held/factor.hpp"
#include "client/jobs.hpp"
#include "clients/c/leases.hpp"
#include "clients/c/open_job.hpp"

namespace farsolve::c_library {

Json OpenJob::factor(const std::function<Numbers()>& checked_a) {
  if (const std::lock_guard lock(mutex_); submission_.transpose)
    throw Failure({Code::invalid, "a factorisation takes no transpose; give 'T' or 'C' to each solve"});
  const std::string keep = keep_for_factors();
  if (id_is_made_up_ && !has_offered_loads_) lease({id_, "", keep, Parting::erase});
  const Status committed = capture([&] { commit_without_loads(checked_a); });
  // Another process has committed it with loads.
  if (!committed && committed.error().code == Code::conflict && !committed_)
    end_lease(lease_, Parting::nothing);
  committed.value();
  const Json job = wait({});
  if (job.at("state") != "solved") return job;

  lease({id_, job.at("input_sha256"), keep,
         id_is_made_up_ && !has_offered_loads_ ? Parting::erase : Parting::expire});
  client::pin_factored(cluster_, job, {keep, true, lease_}, [&] {
    if (blocks_ && !checked_a) takes_blocks_ = true, blocks_->send_again_what_is_put();
    commit_without_loads(checked_a);
  });
  client::HeldMatrix matrix = client::HeldMatrix::of(job);
  client::get_ready(cluster_, matrix);
  const std::lock_guard lock(mutex_);
  held_ = matrix;
  return job;
}

void OpenJob::hold_only_copy(bool pin_outlasts_handle, bool parent_holds) {
  const Parting parting = pin_outlasts_handle ? Parting::nothing : Parting::unpin;
  if (committed_) {
    const client::HeldMatrix matrix = held_matrix();
    const std::string keep = keep_for_factors();
    if (has_offered_loads_) client::pin_factored(cluster_, matrix.document(), {keep, true, lease_}, nullptr);
    return lease({id_, matrix.input, keep, parting});
  }
  const Json job = status();
  const std::string input = client::HeldMatrix::of(job).input;
  if (parent_holds) return lease({id_, input, client::kKeepOwn, parting, FirstPin::after_parents});
  // Another's pin may end as soon as this call returns. A cache must first get its parity, for which no solve
  // waits, and it serves even if no pin can be had.
  const bool has_pinned = job.at("matrix").at("pinned") == true &&
                          client::pin(cluster_, id_, input, {client::kKeepOwn, true, lease_});
  lease({id_, input, client::kKeepOwn, parting, has_pinned ? FirstPin::done : FirstPin::due});
}

std::string OpenJob::keep_for_factors() {
  const std::lock_guard lock(mutex_);
  return client::keep_for_factors(submission_.keep, id_is_made_up_ ? client::kKeepOwn : client::kKeepNamed);
}

void OpenJob::lease(const LeaseTerms& terms) {
  take_lease(lease_, terms, [endpoints = endpoints_] {
    return std::make_shared<client::Failover>(endpoints.all, endpoints.login,
                                              client::Failover::Reach::any_worker);
  });
}

void OpenJob::commit_without_loads(const std::function<Numbers()>& checked_a) {
  const std::shared_ptr<void> until_it_returns(nullptr, [this](void*) { is_factoring_ = false; });
  is_factoring_ = true;
  if (model_ && !checked_a) return commit_model();
  client::RowsInMemory zeros = client::no_load(order());
  const ArrayView b{zeros.numbers().data(), zeros.dtype(), zeros.rows(), 1, 1, 1};
  if (!checked_a) return commit([&] { return Numbers{b}; });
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

client::HeldAnswer OpenJob::solve(const client::RowSource& b, Trans trans) {
  client::HeldMatrix matrix = held_matrix();
  if (awaits_commit_ && !takes_blocks_) {  // the other senders of a run set them too
    throw Failure({Code::invalid,
                   "a solve has the entry_error and the scales of its factorisation; set them before that, "
                   "or on a job from farsolve_open_on"});
  }
  client::HeldAnswer answer = client::solve_held(cluster_, matrix, b, trans);
  if (!(std::lock_guard(mutex_), held_)) lease(terms_of_attached(id_, matrix.input));
  const std::lock_guard lock(mutex_);
  held_ = matrix;
  return answer;
}

}  // namespace farsolve::c_library
