#include "job/coordinator/epoch/passengers.hpp"

#include "job/coordinator/epoch/joint_calls.hpp"
#include "job/passes/input.hpp"
#include "job/protocol/batch.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job {
namespace {

constexpr Index kMostRhsInABatch = 64;

}  // namespace

Passengers::Passengers(const Services& services, const pb::Job& driver) : services_(services) {
  if (!control::may_share_passes(driver)) return;
  pb::Attempt attempt = *driver.attempts().rbegin();
  attempt.set_reused_factors(true);
  Index room =
      std::min(kMostRhsInABatch, services.refinement_memory.most_rhs(driver, attempt)) - driver.rhs_count();
  for (const auto& ticket : services.matrix_turns.passengers_for(driver)) {
    const pb::Job& job = *ticket->passenger;
    if (job.rhs_count() > room || job.dtype() != driver.dtype() || matrix_key(job) != matrix_key(driver) ||
        !scheduler::may_reuse(job, attempt))
      continue;
    // A model's entries are held only to the precedent of the job that the driver names.
    if (job.matrix().has_computed() &&
        (job.matrix_of() != driver.matrix_of() ||
         job.matrix().computed().checksum_key() != driver.matrix().computed().checksum_key()))
      continue;
    room -= job.rhs_count();
    ticket->is_aboard = true;
    seats_.push_back({ticket, std::make_shared<MatrixTurns::Answer>()});
    *(seats_.back().answer->job = job).add_attempts() = attempt;
    ++searches_;
  }
}

Passengers::~Passengers() {
  for (const Seat& seat : seats_) seat.ticket->is_aboard = false;
}

template <numeric::Entry E>
std::function<void()> Passengers::share(numeric::RemoteSystem<E>& system) {
  if (seats_.empty()) return [] {};
  make_calls_joint(system, searches_);
  const auto search = [this, system](Index i) {
    Seat& seat = seats_[i];
    pb::Job& job = seat.answer->job;
    // Whatever goes wrong is left to its own turn, and does not hold up the others again.
    seat.ticket->passenger.reset();
    std::ignore = capture([&] {
      ReplyCache unused;
      const Instant began = now();
      const numeric::Findings findings =
          seat.answer->rhs.emplace(services_, job).solve(system, job, unused, nullptr);
      describe(findings, *job.mutable_accuracy());
      job.mutable_attempts(0)->set_passes(findings.passes);
      job.mutable_timing()->set_refine_s(Seconds(now() - began).count());
      seat.is_solved = findings.verdict == numeric::Verdict::solved;
      has_answers_ |= seat.is_solved;
    });
    --searches_;
  };
  return [this, search] { for_each_index(std::ssize(seats_), std::ssize(seats_), search).value(); };
}

template std::function<void()> Passengers::share(numeric::RemoteSystem<double>&);
template std::function<void()> Passengers::share(numeric::RemoteSystem<numeric::Complex>&);

void Passengers::set_down(const pb::Job& driver) {
  for (const Seat& seat : std::exchange(seats_, {})) {
    seat.ticket->is_aboard = false;
    if (!seat.is_solved) continue;
    pb::Job& job = seat.answer->job;
    job.mutable_accuracy()->set_growth(driver.accuracy().growth());
    job.mutable_accuracy()->set_max_multiplier(driver.accuracy().max_multiplier());
    pb::Progress& progress = *job.mutable_progress();
    progress.set_steps(driver.progress().steps());
    progress.set_step(progress.steps());
    progress.set_workers(driver.progress().workers());
    progress.set_solved_rhs_count(job.rhs_count());
    seat.ticket->answer = seat.answer;
    seat.ticket->changed.notify();
  }
}

}  // namespace farsolve::job
