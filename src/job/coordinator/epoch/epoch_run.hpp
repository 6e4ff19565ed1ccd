#pragma once

#include <optional>
#include <variant>

#include "core/runtime/log.hpp"
#include "job/coordinator/epoch/held_system.hpp"
#include "job/coordinator/epoch/load_balancer.hpp"
#include "job/coordinator/epoch/passengers.hpp"
#include "job/coordinator/epoch/reply_cache.hpp"
#include "job/coordinator/epoch/right_hand_sides.hpp"
#include "job/coordinator/record/job_journal.hpp"
#include "job/coordinator/record/recoveries.hpp"
#include "job/passes/distributed_matrix.hpp"
#include "job/passes/input.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "numeric/low_rank/ordering/analysis.hpp"

namespace farsolve::job {

// What a coordinator carries from one epoch of a job to the next. Losing it costs only time.
struct Carried {
  // Unless it is known, or there is none.
  void read_owner(const Services& services, const pb::Job& job);
  // All that it has learnt from the entries.
  void forget_matrix();
  // What has been solved and saved of x.
  void add_answers_to(pb::Job& job) const;

  AdaptiveTimeout adaptive_timeout;
  Instant job_started;
  Instant epoch_began;
  Exclusions exclusions;
  std::optional<Fault> fault;  // not yet in the job's record
  Recoveries recoveries;
  Paces paces;  // that the next epoch is to balance
  Index moves = 0;
  std::optional<numeric::Scaling> scaling;
  std::optional<numeric::TransposedScaling> transposed_scaling;
  std::vector<int> size_exponents;  // of the job's scales, or zeros
  std::optional<numeric::TransposedScaling> stated_scaling;
  std::optional<numeric::low_rank::Analysis> analysis;
  Index analysis_width = 0;
  bool analysis_for_transpose = false, analysis_is_lifted = false;
  std::uint64_t analysis_scales = 0;
  std::optional<pb::Job> owner;  // the job that it names, if that was solved
  ReplyCache reply_cache;
  std::optional<RightHandSides> rhs;
  // For a guest, in place of those. It does not return.
  std::function<void(const HeldSystem&)> serve_guest;
  // Between the gate and any answer: see ModelReferee::confirm(). Throws Failure.
  std::function<void(const pb::Job&, bool has_answer)> confirm_entries = [](const pb::Job&, bool) {};
  std::function<void(pb::Job&)> mark_saved_batches = [](pb::Job&) {};  // likewise the referee's
};

// Carried::rhs holds a verified x.
struct Solution {};

// What a job's life gives to an epoch.
struct EpochContext {
  const Services& services;
  JobJournal& job_journal;
  WorkerGroup& worker_group;
  const Input& input;
  Carried& carried;
};

// The seam between a job's life and its method of factorising. Takes an attempt from what its workers and its
// log have of it to an answer or a failure, unless a fault comes first.
class EpochRun {
 public:
  using Ending = std::variant<Solution, AttemptFailure, Paces>;  // the last: move tiles, and go on

  virtual ~EpochRun();
  virtual Index first_step() const = 0;
  // Throws a Failure if the epoch cannot go on.
  Ending run();

 protected:
  explicit EpochRun(const EpochContext& context);

  // Load, factor and refine. Beside it, the workers are polled, and the record is updated and committed.
  virtual Ending work() = 0;
  virtual wire::Poll next_poll(WorkerId worker) const = 0;
  virtual void on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) = 0;
  // See PollCallbacks.
  virtual bool carry_on(const Fault&) { return false; }
  virtual void update_progress() = 0;
  // Saves the record, and moves the checkpoint on. Safe to repeat after a failure.
  virtual Status commit() = 0;
  // Whether the finished, real factors have a negative determinant.
  virtual bool are_factors_negative() = 0;
  // Once the job is solved.
  virtual void complete_checkpoint() {}

  JobLog log() const { return {job_journal_.job().id(), job_journal_.epoch()}; }
  void enter_phase(const char* phase);
  void pass_hold_point(std::string_view point);
  // Whether the attempt factors A in special_scales(), and not in its own.
  bool has_special_scales() const;
  // Those that the equations are judged in, if the job is transposed or has stated scales.
  // The matrix must have no flaw, and its parts must have readers.
  const numeric::TransposedScaling& special_scales();
  // Whether the factors are those of an earlier matrix in a chain of patches. What is missing of them cannot
  // be computed again, since that matrix may be gone.
  bool borrows() const { return job_journal_.attempt().has_borrowed(); }
  // Nor does a guest compute any.
  bool may_factor() const { return !borrows() && !carried_.serve_guest; }
  static AttemptFailure lost_what_was_borrowed();
  void fetch_right_hand_sides();
  // After that. `factors` need only be able to solve. `history` names their pivots.
  template <numeric::Entry E>
  numeric::Findings find_answer(numeric::RemoteSystem<E> factors, std::uint64_t history,
                                Helpers* helpers = nullptr);
  Ending conclude(const numeric::Findings& answer, const lu::Growth& growth);

  const Services& services_;
  JobJournal& job_journal_;
  WorkerGroup& worker_group_;
  const Input& input_;
  Carried& carried_;
  DistributedMatrix matrix_;

 private:
  // The system of the job's own matrix, unless that has a flaw. See borrowed_factors.cpp.
  template <numeric::Entry E>
  std::variant<numeric::RemoteSystem<E>, AttemptFailure> correct_for_patches(
      numeric::RemoteSystem<E> borrowed);
  // Puts it into the record, or finds the factors wanting.
  void find_sign(const numeric::RemoteSystem<double>& system, numeric::Findings& findings);
  void restore_right_hand_sides();
  void keep_record();
  void update_record();
  void count_pass();  // for those who watch: the answer brings the final count

  std::optional<numeric::Certificate> certificate_;
  Semaphore::Permit room_for_correction_;
  std::optional<Passengers> passengers_;
  Instant clock_;           // up to when the phases' times are counted
  Index lost_workers_ = 0;  // at that time
  bool keep_tiles_ = true, gives_way_ = false;
  bool solved_ = false;
  bool is_held_ = false;
};

}  // namespace farsolve::job
