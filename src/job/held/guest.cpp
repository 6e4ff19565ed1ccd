#include "job/held/guest.hpp"

#include "core/probe.hpp"
#include "job/coordinator/dense/dense_run.hpp"
#include "job/coordinator/earlier_factors.hpp"
#include "job/coordinator/haste.hpp"
#include "job/coordinator/low_rank/run.hpp"
#include "job/group/rounding.hpp"
#include "job/protocol/guests.hpp"
#include "job/protocol/stated_accuracy.hpp"
#include "matrix/patches/chain.hpp"
#include "numeric/system/plain_product.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kLongestIdle{30};
// Workers that have come back join only a new epoch. And jobs may wait for the memory of a correction.
constexpr Seconds kLongestStay{600}, kLongestStayIfCorrected{60};
// A request that keeps losing its epochs becomes a job, which nothing displaces.
constexpr Index kLeastTries = 3;
constexpr Seconds kLeastPatience{8}, kBetweenTries{0.5};
// Beyond a few times what the job took to refine. Clients wait for five minutes.
constexpr Seconds kStall{45}, kLongestStall{240};
constexpr double kRefinementsInStall = 4;

bool is_whole(const wire::FoundFactors& found) {
  const bool dense = found.attempt().method() == pb::DENSE;
  return found.tiles() >= (dense ? decode(found.layout()).tiles() : found.steps());
}

// No other epoch would do better.
bool is_overflow(const wire::SolveHeld& request, const Error& failure) {
  return request.multiplies() && failure.message == numeric::kProductOverflows;
}

}  // namespace

HeldAnswer Guest::answer(const wire::SolveHeld& request, const Buffer& b) {
  const auto turn = turn_.acquire();
  const Instant began = now();
  for (Index tries = 1;; ++tries, sleep_for(kBetweenTries)) {
    Result<HeldAnswer> outcome = ask_epoch(request, b);
    if (outcome || outcome.error().code == Code::failed || is_overflow(request, outcome.error()))
      return std::move(outcome).value();
    probe("held.guest_began_again");
    if (tries >= kLeastTries && now() - began > kLeastPatience)
      throw Failure({Code::failed, outcome.error().message});
  }
}

Result<HeldAnswer> Guest::ask_epoch(const wire::SolveHeld& request, const Buffer& b) {
  if (now() >= leaves_at_) changed_.notify();
  changed_.wait([this] { return !place_ || (!ticket_ && now() < leaves_at_); });
  if (!place_) {
    leaves_at_ = Instant::max();
    place_ = places_.take([this] { leaves_at_ = {}, changed_.notify(); });
    leaves_at_ = std::min(leaves_at_, now() + kLongestStay);
    scope_.spawn([self = shared_from_this()] { self->host_epoch(); });
  }
  const auto ticket = ticket_ = std::make_shared<Ticket>(Ticket{request, b});
  place_->used_at = now();
  changed_.notify();
  changed_.wait([&] { return ticket->outcome.has_value(); });
  return *ticket->outcome;
}

void Guest::host_epoch() {
  const pb::Job job = job_for_epoch();
  const Status ending =
      race({[&] { run_epoch(job); }, [&] { referee_.watch(job); }, [this] { await_idleness_or_stall(); }});
  if (!ending)
    JobLog{job_.id()}.info("A solve on its held factors was interrupted: {}", ending.error().message);
  may_hurry_ = ending.ok();
  if (const auto ticket = std::exchange(ticket_, nullptr))
    ticket->outcome = ending ? error(Code::unavailable, "its epoch has ended") : ending.error();
  place_.reset();
  changed_.notify();
}

// A load case that is in no table.
pb::Job Guest::job_for_epoch() const {
  pb::Job job;
  job.set_id(guest_id(job_.id()));
  job.set_state(pb::RUNNING);
  job.set_epoch(new_guest_epoch(services_.runtime));
  job.set_first_epoch(kLargestNumber);  // its turn for threads comes last
  job.set_n(job_.n());
  job.set_rhs_count(1);
  job.set_dtype(job_.matrix().dtype());
  job.set_matrix_of(job_.id());
  job.set_has_scales(job_.has_scales());
  job.mutable_options()->set_transpose(job_.options().transpose());
  job.mutable_options()->set_keep_s(job_.options().keep_s());
  *job.mutable_matrix() = job_.matrix();
  *job.mutable_allocation() = job_.allocation();
  return job;
}

void Guest::run_epoch(pb::Job guest) {
  JobJournal job_journal(services_, std::move(guest));
  const pb::Job& job = job_journal.job();
  referee_.hold_to(job_);
  if (const auto failure = referee_.rule(job).failure) throw Failure({Code::failed, *failure});
  const Disproofs::Ruling ruling = exclusions_.disproofs.rule();
  if (const auto cause = ruling.failure ? ruling.failure : ruling.pause)
    throw Failure({Code::failed, *cause});
  Carried carried{.adaptive_timeout = AdaptiveTimeout(services_.settings),
                  .job_started = now(),
                  .epoch_began = now(),
                  .exclusions = exclusions_,
                  .size_exponents = read_size_exponents(services_.store, job_),
                  .owner = job_};
  const std::shared_ptr<void> remember(nullptr, [&](void*) { exclusions_ = carried.exclusions; });
  carried.serve_guest = std::bind_front(&Guest::serve, this);

  const bool in_haste = may_hurry_ && job_.attempts().rbegin()->method() == pb::LOW_RANK;
  carried.exclusions.only = in_haste ? team_of(job_, services_.directory) : std::set<std::string>();
  const Exclusions for_parts = carried.exclusions;
  std::optional<WorkerGroup> worker_group;
  const auto gather_workers = [&] {
    const auto adopt = [&](const wire::FoundFactors& found) {
      return is_whole(found) && adopt_factors(job_journal, found);
    };
    if (std::ranges::none_of(
            find_earlier_factors(services_, job, carried, job_.attempts().rbegin()->scales()), adopt))
      throw Failure(error(Code::failed, "the workers no longer have all of the factors"));
    const bool may_be_late = in_haste && may_begin_in_haste(job_journal, services_.settings);
    worker_group.emplace(
        WorkerGroup::form(services_, fence_for(job_journal), carried.exclusions, carried.adaptive_timeout,
                          may_be_late ? when_answers_suffice(job_journal) : AnswersSuffice()));
  };
  std::vector<wire::StoredBlock> parts;
  pb::PatchHolders patch_holders;
  side_by_side(gather_workers, [&] {
    parts = locate_blocks(services_, job_, for_parts, in_haste);
    if (job.matrix().has_patched()) patch_holders = matrix::locate_patches(services_.store, job_.matrix());
  });
  if (!for_parts.only.empty() && std::ranges::any_of(parts, lacks_holder))
    throw Failure(error(Code::unavailable, "some of its matrix has left its team"));
  referee_.keep_to_fit(job, *worker_group);
  const Input input(services_, job, std::move(parts), *worker_group, patch_holders);
  worker_group->confine_to({job.allocation().begin(), job.allocation().end()});
  spare_late_members(*worker_group);
  keep_to_rounding(*worker_group, job_journal.attempt());
  worker_group->release_bystanders(input.keepers(), /*is_new=*/false);
  if (job_journal.attempt().has_borrowed())
    leaves_at_ = std::min(leaves_at_, now() + kLongestStayIfCorrected);

  const EpochContext context{services_, job_journal, *worker_group, input, carried};
  const auto begin = job_journal.attempt().method() == pb::DENSE ? DenseRun::begin : low_rank::Run::begin;
  const EpochRun::Ending ending = begin(context, std::nullopt)->run();
  const auto* const attempt_failure = std::get_if<AttemptFailure>(&ending);
  throw Failure({Code::failed, attempt_failure ? attempt_failure->detail : "its factors are not finished"});
}

void Guest::serve(const HeldSystem& system) {
  for (;;) {
    changed_.wait([this] { return ticket_ != nullptr; });
    const std::shared_ptr<Ticket> ticket = ticket_;
    const Result<HeldAnswer> answer = capture([&] { return system(ticket->request, ticket->b); });
    if (!answer && !is_overflow(ticket->request, answer.error())) answer.value();
    referee_.confirm(job_, /*has_answer=*/true);
    ticket->outcome = answer;
    ticket_.reset();
    changed_.notify();
  }
}

void Guest::await_idleness_or_stall() {
  const Seconds limit =
      std::min(kLongestStall, kStall + Seconds(kRefinementsInStall * job_.timing().refine_s()));
  for (;;) {
    changed_.wait_for(kLongestIdle, [this] { return ticket_ || now() >= leaves_at_; });
    if (!ticket_) return void(leaves_at_ = {});
    if (!changed_.wait_for(limit, [this, ticket = ticket_] { return ticket_ != ticket; }))
      throw Failure(error(Code::failed, "it got no answer in {:.0f} s", limit.count()));
  }
}

}  // namespace farsolve::job
