#include "job/coordinator/low_rank/model_survey.hpp"

#include "farsolve/compression.pb.h"
#include "numeric/low_rank/cross/survey.hpp"

namespace farsolve::job::low_rank {
namespace {

constexpr Patience kPatience{Seconds(0.5)};
constexpr Index kCandidates = 4;
constexpr Seconds kTimeToNoticeLoss{0.2};

class Surveyors {
 public:
  Surveyors(WorkerGroup& worker_group, Epoch epoch, const Recall& recall)
      : peers_(worker_group.peers()), epoch_(epoch), recall_(recall) {
    for (WorkerId worker = 0; const lu::WorkerSlot& slot : worker_group.worker_slots()) {
      if (slot.threads > 0) able_.push_back(worker);
      ++worker;
    }
    able_ = peers_.nearest_first(able_);
  }

  Buffer ask(wire::SurveyModel request, wire::SurveyModel::Task task, const std::vector<WorkerId>& first = {},
             const Buffer& payload = {}) {
    request.set_task(task);
    return recall_(request.SerializeAsString(), payload,
                   [&] { return ask_workers(request, first, payload); });
  }

 private:
  // Any worker gives the same answer. Others are asked only in place of lost ones: if live ones fail, as when
  // the model cannot be read, the epoch ends.
  Buffer ask_workers(wire::SurveyModel request, const std::vector<WorkerId>& first, const Buffer& payload) {
    request.set_epoch(epoch_);
    const auto call = [&](WorkerId worker) {
      return peers_.call<wire::Done>(worker, request, payload)->payload;
    };
    for (;;) {
      const std::vector<WorkerId> workers = candidates(first);
      const Result<Buffer> reply = peers_.ask_any(workers, kPatience, call);
      if (reply || reply.error().code != Code::unavailable) return reply.value();
      sleep_for(kTimeToNoticeLoss);
      if (candidates(first) == workers) throw Failure(reply.error());
    }
  }

  std::vector<WorkerId> candidates(std::vector<WorkerId> workers) const {
    for (const WorkerId worker : able_) {
      if (std::ssize(workers) == kCandidates) break;
      if (!peers_.is_lost(worker) && std::ranges::count(workers, worker) == 0) workers.push_back(worker);
    }
    return workers;
  }

  Peers& peers_;
  const Epoch epoch_;
  const Recall& recall_;
  std::vector<WorkerId> able_;
};

}  // namespace

std::variant<Analysis, AttemptFailure> analyse_model(WorkerGroup& worker_group, Epoch epoch, Index n,
                                                     Index width,
                                                     const std::function<Holders(Index blocks)>& compressors,
                                                     const Recall& recall) {
  Surveyors surveyors(worker_group, epoch, recall);
  const Buffer points = surveyors.ask({}, wire::SurveyModel::POINTS);
  validate(points.size() == n * Bytes(sizeof(Point)), "every unknown has a point");
  std::vector<BlockSurvey> surveys;
  offload(Lane::compute, [&] { surveys = plan_surveys(points.as<const Point>(), width); });
  if (surveys.empty())
    return AttemptFailure{Outcome::scattered, "the model's points do not tell its unknowns apart"};

  const Holders holders = compressors(std::ssize(surveys));
  std::vector<Analysis> blocks(surveys.size());
  bool is_blind = false;
  const Status status = for_each_index(std::ssize(surveys), std::ssize(surveys), [&](Index block) {
    const BlockSurvey& survey = surveys[block];
    wire::SurveyModel request;
    assign(request.mutable_unknowns(), survey.unknowns);
    assign(request.mutable_samples(), survey.samples);
    assign(request.mutable_weights(), survey.weights);
    const Buffer found = surveyors.ask(std::move(request), wire::SurveyModel::BLOCK, holders[block]);
    if ((is_blind |= found.empty()))
      throw Failure(error(Code::not_found, "some row or column has no entries of usual size near its point"));
    blocks[block] = decode_analysis(std::ssize(survey.unknowns), found);
  });
  if (is_blind) return AttemptFailure{Outcome::scattered, status.error().message};
  status.value();

  Analysis analysis;
  Buffer scaling;
  offload(Lane::compute,
          [&] { analysis = join_blocks(surveys, blocks), scaling = encode(analysis.scaling); });
  const Buffer norm = surveyors.ask({}, wire::SurveyModel::NORM, {}, scaling);
  validate(norm.size() == sizeof(double), "a norm is one number");
  analysis.scaling.norm1 = norm.as<const double>()[0];
  return analysis;
}

}  // namespace farsolve::job::low_rank
