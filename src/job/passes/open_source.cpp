#include "job/passes/open_source.hpp"

#include "core/api/patched_matrix.hpp"
#include "core/validation.hpp"
#include "farsolve/parts.pb.h"
#include "job/protocol/peers.hpp"
#include "matrix/manifest/cuts.hpp"
#include "matrix/sources/coded.hpp"
#include "matrix/sources/computed.hpp"
#include "matrix/sources/patched.hpp"
#include "matrix/sources/stored.hpp"

namespace farsolve::job {
namespace {

// The coordinator may be paused. If it is gone, the epoch ends, and the call with it.
constexpr Seconds kTimeToReport{120};

matrix::Models::Referee referee_of(const Services& services, const wire::MatrixPlan& plan) {
  return [services, coordinator = plan.coordinator(), epoch = plan.epoch()](pb::ModelReport report) {
    report.set_epoch(epoch);
    report.set_worker(services.directory.self().name);
    services.rpc.call<pb::ModelReport>(coordinator, report, kTimeToReport).value();
  };
}

matrix::FindHolders holder_finder(const Services& services, const wire::MatrixPlan& plan) {
  if (!plan.parts_may_move()) return {};
  return [&rpc = services.rpc, coordinator = plan.coordinator(), epoch = plan.epoch(),
          self = services.directory.self().name](const matrix::Part& part) {
    // It stands in for nobody: it was given the part while the others were there.
    if (std::ranges::count(part.holders, self) > 0) return part.holders;
    wire::FindPart request;
    request.set_epoch(epoch);
    request.set_part(part.index);
    const wire::StoredBlock found = rpc.call<wire::StoredBlock>(coordinator, request, kUntilDone)->message;
    return found.holders().empty() ? part.holders : decode(found).holders;
  };
}

matrix::Shape raw_shape(const pb::Job& job) {
  return {job.matrix().bucket(), job.n(), job.matrix().rows_per_part(), job.matrix().dtype()};
}

std::shared_ptr<const matrix::Source> open_uploaded(const Services& services, matrix::Shape shape,
                                                    const pb::StoredMatrix& stored,
                                                    matrix::FindHolders find_holders) {
  if (!stored.has_coding())
    return matrix::stored_source(services.store, std::move(shape), std::move(find_holders));
  const auto cut = matrix::read_cut(services.store, shape.bucket, stored.coding(), shape.n, shape.dtype);
  return matrix::coded_source(services.store, {shape.bucket, *cut}, cut, services.directory.self().memory,
                              std::move(find_holders));
}

}  // namespace

matrix::Shape matrix_shape(const Services& services, const pb::Job& job) {
  const pb::StoredMatrix& stored = job.matrix();
  matrix::Shape shape =
      stored.has_coding()
          ? matrix::Shape(stored.bucket(), *matrix::read_cut(services.store, stored, root_order(job)))
          : raw_shape(job);
  validate(job.n() >= shape.n, "patches make no matrix smaller");
  shape.patches = stored.patched().identity();
  return shape.grown_to(job.n());
}

wire::MatrixPlan matrix_plan(const Services& services, const pb::Job& job,
                             const pb::PatchHolders& patch_holders) {
  wire::MatrixPlan plan;
  *plan.mutable_matrix() = job.matrix();
  plan.set_coordinator(services.directory.self().address);
  plan.set_epoch(job.epoch());
  plan.set_pinned(job.options().keep_s() > 0);
  plan.set_borrows(!job.attempts().empty() && job.attempts().rbegin()->has_borrowed());
  if (job.matrix().has_patched()) *plan.mutable_patch_holders() = patch_holders;
  return plan;
}

std::shared_ptr<const matrix::Source> open_source(const Services& services, matrix::Shape shape,
                                                  const wire::MatrixPlan& plan) {
  if (plan.matrix().has_computed())
    return matrix::computed_source(services.models, plan.matrix().computed(), std::move(shape),
                                   referee_of(services, plan));
  if (!plan.matrix().has_patched())
    return open_uploaded(services, std::move(shape), plan.matrix(), holder_finder(services, plan));
  shape = {shape.bucket, plan.matrix().patched().root_n(), shape.rows.largest(), shape.dtype};
  return matrix::patched_source(open_uploaded(services, std::move(shape), plan.matrix(), {}),
                                services.patch_reader, plan.matrix(), plan.patch_holders());
}

std::shared_ptr<const matrix::Source> open_source(const Services& services, const pb::Job& job,
                                                  const pb::PatchHolders& patch_holders) {
  return open_source(services, raw_shape(job), matrix_plan(services, job, patch_holders));
}

}  // namespace farsolve::job
