#include "job/coordinator/epoch/model_referee.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "core/validation.hpp"
#include "matrix/models/in_turn.hpp"
#include "matrix/models/models.hpp"
#include "sandbox/out_of_time.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kRest{30};
// For the others, once most have answered.
constexpr Seconds kTimeForStragglers{5};
// A minority's machines may be short of memory. But each witness can cost an epoch.
constexpr Index kMostToOutgrow = 4;
constexpr Index kMostUnexplainedOverruns = 2;

}  // namespace

void ModelReferee::watch(const pb::Job& job) {
  trouble_.reset();
  const auto hearing = services_.models.hear_reports(job.epoch(), std::bind_front(&ModelReferee::hear, this));
  changed_.wait([this] { return trouble_.has_value(); });
  throw Failure({Code::unavailable, *trouble_});
}

void ModelReferee::hear(const pb::ModelReport& report) {
  validate(report.parts_size() == report.checksums_size(), "every part has its checksum");
  if (report.has_fault()) {
    hear_fault(report.worker(), report.fault());
    if (sandbox::is_out_of_time(report.fault().reason())) overrun_ = report;
    trouble_ = fmt::format("the model gave {} no entries", report.worker());
  }
  for (int i = 0; i < report.parts_size() && !trouble_; ++i) {
    const auto first = first_claims_.find(report.parts(i));
    if (first == first_claims_.end() || first->second.checksum == report.checksums(i)) continue;
    dispute_ = Dispute{report.parts(i), {first->second, Claim{report.worker(), report.checksums(i)}}};
    trouble_ = fmt::format("the model gave {} and {} different bits", first->second.worker, report.worker());
  }
  changed_.notify();
  if (trouble_) throw Failure({Code::unavailable, *trouble_});
  const std::uint64_t processor = processor_of(report.worker());
  for (int i = 0; i < report.parts_size(); ++i) {
    first_claims_.try_emplace(report.parts(i), Claim{report.worker(), report.checksums(i)})
        .first->second.processors.insert(processor);
  }
}

std::uint64_t ModelReferee::processor_of(const std::string& worker) const {
  const std::vector<Member> workers = services_.directory.workers();
  const auto member = std::ranges::find(workers, worker, &Member::name);
  return member == workers.end() ? 0 : member->processor;
}

Result<With<pb::ModelTrial>> ModelReferee::ask_one(const Member& worker, const pb::Job& job,
                                                   Index part) const {
  pb::TryModel request;
  *request.mutable_model() = job.matrix().computed();
  request.set_n(job.n());
  request.set_dtype(job.matrix().dtype());
  request.set_part(part);
  return matrix::ask_for_trial(services_.rpc, worker.address, request,
                               matrix::longest_call(services_.settings));
}

void ModelReferee::confirm(const pb::Job& job, bool has_answer) {
  compare_with_saved_batches(job);
  if (first_claims_.empty()) return;
  if (!processor_of_all_parts()) {
    const std::vector<Member> alike = commonest_kind(job);
    evaluate_again(job, parts_unknown_to(alike[0].processor), alike);
  }
  if (has_answer || precedent_) compare_with_precedent(job);
}

std::vector<Index> ModelReferee::parts_unknown_to(std::uint64_t processor) const {
  std::vector<Index> parts;
  for (const auto& [part, claim] : first_claims_) {
    if (!claim.processors.contains(processor)) parts.push_back(part);
  }
  return parts;
}

std::optional<std::uint64_t> ModelReferee::processor_of_all_parts() const {
  if (first_claims_.empty()) return std::nullopt;
  for (const std::uint64_t processor : first_claims_.begin()->second.processors) {
    if (parts_unknown_to(processor).empty()) return processor;
  }
  return std::nullopt;
}

std::vector<Member> ModelReferee::commonest_kind(const pb::Job& job) const {
  std::map<std::uint64_t, std::vector<Member>> kinds;
  for (const Member& worker : services_.directory.workers()) {
    if (worker.live && is_fit(worker, job)) kinds[worker.processor].push_back(worker);
  }
  if (kinds.empty()) throw Failure(error(Code::unavailable, "no live worker can run the model"));
  return std::ranges::max_element(kinds, {}, [](const auto& kind) { return kind.second.size(); })->second;
}

// Each part on another worker than the one that has claimed it, if there is one.
void ModelReferee::evaluate_again(const pb::Job& job, const std::vector<Index>& parts,
                                  const std::vector<Member>& alike) {
  constexpr Index kMostAsked = 4;
  for_each_index(std::ssize(parts), std::ssize(alike), [&](Index k) {
    std::vector<Member> others = alike;
    if (const auto claim = first_claims_.find(parts[k]); claim != first_claims_.end() && alike.size() > 1)
      std::erase_if(others, [&](const Member& each) { return each.name == claim->second.worker; });
    std::vector<Member> asked;
    std::vector<Address> addresses;
    for (Index i = 0; i < kMostAsked; ++i) {
      const std::size_t place = (i == 0 ? std::uint64_t(k) : services_.runtime.random()) % others.size();
      addresses.push_back(asked.emplace_back(others[place]).address);
    }
    const auto evaluate = [&](Index i) {
      const pb::ModelTrial trial = ask_one(asked[i], job, parts[k])->message;
      pb::ModelReport report;
      report.set_worker(asked[i].name);
      if (trial.has_fault()) return *report.mutable_fault() = trial.fault(), report;
      return report.add_parts(parts[k]), report.add_checksums(trial.checksum()), report;
    };
    hear(matrix::first_in_turn(services_.rpc, addresses, kTimeForStragglers, evaluate).value());
  }).value();
}

void ModelReferee::hear_fault(const std::string& worker, const pb::ModelFault& fault) {
  const std::vector<Member> workers = services_.directory.workers();
  const auto member = std::ranges::find(workers, worker, &Member::name);
  if (fault.blame() == pb::ModelFault::PROGRAM) {
    const bool may_be_slow = sandbox::is_out_of_time(fault.reason());
    if (may_be_slow) too_slow_.insert(worker), weakness_ = fault.reason();
    if (!failure_ && (!may_be_slow || 2 * too_slow_.size() > workers.size())) failure_ = fault.reason();
  } else if (fault.blame() == pb::ModelFault::PROCESSOR && member != workers.end()) {
    too_old_[member->processor] = fault.reason();
  } else if (fault.blame() == pb::ModelFault::MEMORY) {
    weakness_ = fault.reason();
    if (member != workers.end() && matrix::is_cramped(*member, workers))
      too_little_memory_ = std::max(too_little_memory_, matrix::memory_rank(*member));
    else
      outgrown_.insert(worker);
    const Index enough =
        std::clamp<Index>(ceil_div(std::ssize(workers), 2), matrix::kWorkersToOutgrow, kMostToOutgrow);
    if (!failure_ && std::ssize(outgrown_) >= enough) failure_ = fault.reason();
  } else {
    resting_[worker] = now() + kRest;
  }
}

bool ModelReferee::is_fit(const Member& worker, const pb::Job& job) const {
  return matrix::may_run(worker, job.matrix().computed()) && !too_old_.contains(worker.processor) &&
         !odd_.contains(worker.name) && !too_slow_.contains(worker.name) &&
         !outgrown_.contains(worker.name) && matrix::memory_rank(worker) > too_little_memory_;
}

ModelReferee::Ruling ModelReferee::rule(const pb::Job& job) {
  voids_attempt_ |= dispute_ && !failure_ && settle(job, *dispute_);
  dispute_.reset();
  if (const auto overrun = std::exchange(overrun_, std::nullopt); overrun && !failure_)
    look_into(job, *overrun);
  // So it is the program that is illegal, as after __builtin_trap().
  const auto may_run = [&](const Member& worker) { return is_fit(worker, job); };
  if (!failure_ && !too_old_.empty() && std::ranges::none_of(services_.directory.workers(), may_run))
    failure_ = too_old_.begin()->second;
  if (!failure_ && weakness_) {
    const std::vector<Member> workers = services_.directory.workers();
    const auto can_run = [&](const Member& worker) { return worker.live && may_run(worker); };
    if (2 * std::ranges::count(workers, true, &Member::live) > std::ssize(workers) &&
        std::ranges::none_of(workers, can_run))
      failure_ = weakness_;
  }
  return {failure_, voids_attempt_};
}

// A slow worker runs out of time again, with a part that most others manage. A program that hangs there
// shows in all of them at once. If it hangs elsewhere, the worker's speed is no excuse.
void ModelReferee::look_into(const pb::Job& job, const pb::ModelReport& overrun) {
  const auto answers = capture([&] { return ask_all(job, overrun.fault().part(), overrun.worker()); });
  if (failure_ || !answers || !answers->contains(overrun.worker())) return;
  if (++unexplained_overruns_ == kMostUnexplainedOverruns) failure_ = overrun.fault().reason();
}

// Each that is fit evaluates the part in two new processes. Fails unless most of those that are live do. The
// worker `also` is asked in any case, and waited for.
std::map<std::string, std::uint64_t> ModelReferee::ask_all(const pb::Job& job, Index part,
                                                           const std::string& also) {
  std::vector<Member> asked = services_.directory.workers();
  std::erase_if(asked, [&](const Member& worker) {
    return !worker.live || (worker.name != also && !is_fit(worker, job));
  });
  std::map<std::string, std::uint64_t> answers;
  bool is_awaited = std::ranges::count(asked, also, &Member::name) > 0;
  const auto is_enough = [&] { return (2 * answers.size() > asked.size() && !is_awaited) || failure_; };
  Signal answered;
  const auto ask = [&](Index i) {
    const auto trial = ask_one(asked[i], job, part);
    if (trial && trial->message.has_fault()) hear_fault(asked[i].name, trial->message.fault());
    if (trial && !trial->message.has_fault()) answers[asked[i].name] = trial->message.checksum();
    is_awaited &= asked[i].name != also;
    answered.notify();
  };
  race({[&] { for_each_index(std::ssize(asked), std::max<Index>(1, std::ssize(asked)), ask).value(); },
        [&] { answered.wait(is_enough), sleep_for(kTimeForStragglers); }})
      .value();
  if (is_enough()) return answers;
  throw Failure(error(Code::unavailable, "too few workers say which bits the model gives them"));
}

// Returns whether workers are left out. The attempt may rest on their entries, even outside any pass.
bool ModelReferee::settle(const pb::Job& job, const Dispute& dispute) {
  std::map<std::string, std::uint64_t> answers = ask_all(job, dispute.part);
  for (const Claim& claim : dispute.claims) {
    if (answers.try_emplace(claim.worker, claim.checksum).first->second != claim.checksum && !failure_)
      failure_ = matrix::not_deterministic(job.n(), dispute.part);
  }
  if (failure_) return false;
  std::map<std::uint64_t, Index> votes;
  for (const auto& [worker, checksum] : answers) {
    if (!has_missed_precedent_ || processor_of(worker) == precedent_->processor()) ++votes[checksum];
  }
  if (votes.empty()) return false;
  const auto commonest = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  for (const auto& [worker, checksum] : answers) {
    if (checksum != commonest->first) odd_.insert(worker);
  }
  probe("model.left_out_odd_worker");
  first_claims_.clear();
  return true;
}

void ModelReferee::keep_to_fit(const pb::Job& job, WorkerGroup& worker_group) const {
  if (!job.matrix().has_computed()) return;
  std::vector<std::string> barred;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    const Member& member = worker_group.members()[worker];
    const auto rest = resting_.find(member.name);
    if (is_fit(member, job) && (rest == resting_.end() || rest->second <= now())) continue;
    worker_group.bar(worker);
    barred.push_back(member.name);
  }
  if (barred.empty()) return;
  if (std::ssize(barred) == worker_group.size())
    throw Failure(error(Code::unavailable, "no worker that can run the model is within reach"));
  JobLog{job.id(), job.epoch()}.warn(
      "{} workers are left out, {} among them: they cannot run the model, or it gives them other bits",
      barred.size(), barred.front());
}

}  // namespace farsolve::job
