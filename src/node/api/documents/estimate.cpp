#include "node/api/documents/estimate.hpp"

#include "core/api/method.hpp"
#include "diagnostics/calibration.hpp"
#include "diagnostics/predictor.hpp"
#include "node/api/documents/requests.hpp"
#include "node/jobs/admission.hpp"
#include "node/pieces/homes.hpp"
#include "scheduler/ladder.hpp"
#include "scheduler/schedule.hpp"

namespace farsolve::node {
namespace {

using control::QueuePlace;
using Model = std::optional<pb::ComputedMatrix>;

pb::Job outline_of(const Shape& shape, const Model& model, bool fp64_only,
                   std::optional<pb::Method> method = {}) {
  pb::Job job;
  job.set_n(shape.n);
  job.set_rhs_count(shape.rhs_count);
  job.set_dtype(shape.dtype);
  job.mutable_matrix()->set_dtype(shape.matrix_dtype);
  if (model) *job.mutable_matrix()->mutable_computed() = *model;
  job.mutable_options()->set_fp64_only(fp64_only);
  if (method) job.mutable_options()->set_method(*method);
  return job;
}

// A new job passes those whose users have all their places taken, and more jobs ahead than its own user has.
void join(std::vector<QueuePlace>& queue, QueuePlace newcomer) {
  const Index own = std::max<Index>(std::ranges::count(queue, newcomer.user, &QueuePlace::user),
                                    control::kPlacesPerUser - 1);
  auto place = queue.begin();
  while (place != queue.end() &&
         (place->running || std::ranges::count(queue.begin(), place, place->user, &QueuePlace::user) <= own))
    ++place;
  queue.insert(place, std::move(newcomer));
}

// It is uploaded after the others, as far as they keep the workers busy.
Json seconds_of(const QueuePlace& newcomer, std::vector<QueuePlace> queue,
                const scheduler::Background& background, const diagnostics::Predictor& predictor,
                const std::vector<Member>& workers, const Settings& settings) {
  const Seconds others = background.uploads.empty() ? Seconds(0) : background.uploads.back().ends;
  const Seconds upload = predictor.upload(newcomer.outline) + background.upload_utilisation * others;
  scheduler::Background with_it = background;
  with_it.uploads.insert(
      std::ranges::upper_bound(with_it.uploads, upload, {}, &scheduler::Background::Upload::ends),
      {newcomer, upload});
  const double slowdown =
      scheduler::forecast(queue, workers, settings, predictor.hardware(), with_it)[{}].slowdown;
  join(queue, newcomer);
  const Seconds wait =
      scheduler::forecast(queue, workers, settings, predictor.hardware(), background).at({}).start;
  return {{"upload", upload.count()},
          {"queued", wait.count()},
          {"solve", predictor.run(newcomer.outline, slowdown).solve.count()}};
}

Bytes peak_memory(const Shape& shape, const std::string& precision, Index workers) {
  return diagnostics::peak_memory((shape.matrix_size() + shape.rhs_size()) / workers,
                                  is_fp64_only(precision));
}

// A model that is compressed never has its matrix anywhere.
Json needs_of(const Shape& shape, const std::optional<scheduler::ModelCost>& compressed,
              const std::string& precision, const std::vector<Member>& workers, const store::Store& store) {
  const Index count = std::ssize(workers);
  Bytes memory = 0, disk_free = 0, disk_total = 0;
  for (const Member& worker : workers)
    memory += worker.memory, disk_free += worker.disk_free, disk_total += worker.disk_total;
  const Bytes reserved = scheduler::memory_of(
      {shape.n, pb::FP32, shape.matrix_dtype, compressed ? pb::LOW_RANK : pb::DENSE, compressed}, count);
  const Bytes peak = compressed ? reserved : peak_memory(shape, precision, count);
  const Bytes disk = disk_per_worker(shape, workers, store);
  return {{"memory",
           {{"bytes", peak * count},
            {"bytes_per_worker", peak},
            {"reserved_bytes", reserved * count},
            {"total_bytes", memory}}},
          {"disk",
           {{"bytes", disk * count},
            {"bytes_per_worker", disk},
            {"free_bytes", disk_free},
            {"total_bytes", disk_total}}}};
}

Json basis_of(const diagnostics::wire::Calibration& calibration, Index precedents) {
  const bool measured = calibration.measured_at_s() > 0;
  const Json rates = {{"age_s", std::max(0.0, this_runtime().cluster_time_s() - calibration.measured_at_s())},
                      {"fp64_flops_per_s", calibration.kernels().fp64()},
                      {"fp32_flops_per_s", calibration.kernels().fp32()},
                      {"split_flops_per_s", calibration.kernels().split()},
                      {"round_trip_s", calibration.round_trip_s()},
                      {"worker_bytes_per_s", calibration.worker_bytes_per_s()},
                      {"link_bytes_per_s", calibration.link_bytes_per_s()},
                      {"stored_bytes_per_s", calibration.stored_bytes_per_s()}};
  return {{"rehearsal", measured ? rates : Json()}, {"jobs", precedents}};
}

// Of their raw bytes, what the coded matrices of this cluster's jobs take. Null if there are none.
Json coded_share_of(const std::vector<pb::Job>& jobs) {
  double raw = 0, coded = 0;
  for (const pb::Job& job : jobs) {
    if (job.matrix().has_coding() && job.matrix_of().empty())
      raw += double(matrix_size_of(job)), coded += double(job.matrix().coding().stored_bytes());
  }
  return raw > 0 ? Json(coded / raw) : Json();
}

}  // namespace

Json estimate_document(Worker& worker, Shape shape, const Model& model, const std::string& precision,
                       const std::string& method, const std::string& user) {
  if (model) shape.model_size = model->file().size();
  check_shape(shape).value();
  const bool fp64_only = is_fp64_only(precision);
  const pb::Job job = outline_of(shape, model, fp64_only, parse_method(method, fp64_only).value());
  worker.members().quorum().check().value();
  const job::Services services = worker.services();
  const auto calibration = diagnostics::latest_calibration(services, worker.etcd());
  const std::vector<Member> workers = takers(worker.members());
  const std::vector<pb::Job> jobs = services.jobs.list().value();
  const std::vector<QueuePlace> queue = services.jobs.queue().value();
  const scheduler::Background background = worker.cluster_profiler().background(services.jobs);
  const bool may_be_low_rank = scheduler::may_be_low_rank(job, services.settings);
  const Status fits = check_capacity(shape, worker.members().workers(), worker.store(), may_be_low_rank);

  Json document = {{"n", shape.n},
                   {"rhs_count", shape.rhs_count},
                   {"dtype", name_of(shape.dtype)},
                   {"precision", precision},
                   {"input_bytes", shape.stored_size() + shape.rhs_size()},
                   {"coded_share", model ? Json() : coded_share_of(jobs)},
                   {"workers", workers.size()},
                   {"fits", fits.ok()},
                   {"fits_densely", fits && fits_densely(shape, worker.members().workers())},
                   {"reason", fits ? "" : fits.error().message},
                   {"queue", queue_counts(queue)}};
  document.update(needs_of(shape, may_be_low_rank ? scheduler::model_cost_of(job) : std::nullopt, precision,
                           workers, worker.store()));
  Index precedents = 0;
  offload(Lane::io, [&] {
    const diagnostics::Predictor predictor(calibration, workers, services.settings, jobs);
    document["method"] = name_of(scheduler::first_method(job, services.settings));
    document["seconds"] = seconds_of({.id = {}, .user = user, .reason = {}, .outline = job}, queue,
                                     background, predictor, workers, services.settings);
    for (const std::string each : {"auto", "fp64"}) {
      const auto run = predictor.run(outline_of(shape, model, is_fp64_only(each)));
      document["precisions"][each] = {
          {"workers", run.workers},
          {"memory_bytes_per_worker", peak_memory(shape, each, std::ssize(workers))},
          {"solve_s", run.solve.count()},
          {"load_cases_s", run.load_cases.count()}};
    }
    for (const pb::Method each : {pb::LOW_RANK, pb::DENSE}) {
      const auto run = predictor.run(outline_of(shape, model, false, each));
      document["methods"][name_of(each)] = {
          {"workers", run.workers}, {"solve_s", run.solve.count()}, {"load_cases_s", run.load_cases.count()}};
    }
    precedents = predictor.precedents();
  });
  document["basis"] = basis_of(calibration, precedents);
  return document;
}

}  // namespace farsolve::node
