#include "job/coordinator/low_rank/analyse.hpp"

#include "numeric/low_rank/compression/sample_places.hpp"
#include "numeric/low_rank/ordering/ordering.hpp"

namespace farsolve::job::low_rank {
namespace {

Surveyor surveyor_of(DistributedMatrix& matrix) {
  const auto find_neighbours = [&matrix](const numeric::Scaling& scaling) {
    const matrix::Shape& shape = matrix.shape();
    Neighbours neighbours(shape.n, numbers_per_entry(shape.dtype));
    const Buffer records = matrix.read_all_parts(wire::ReadParts::FIND_NEIGHBOURS, encode(scaling),
                                                 Neighbours::record_size(neighbours.reals_per_entry()));
    offload(Lane::io, [&] { neighbours.set(0, records.as<const std::byte>()); });
    return neighbours;
  };
  return {find_neighbours, matrix.scaling_passes().measure_columns,
          [](const std::function<void()>& work) { offload(Lane::compute, work); }};
}

Sampled sample(const Services& services, const Input& input, const pb::Job& job, Index count, double place) {
  const matrix::Shape shape = matrix_shape(job);
  const std::vector<matrix::Part> parts = input.sample(ceil_div(count, shape.rows.largest()), place);
  const matrix::Rows rows(open_source(services, job, input.patch_holders()), parts, std::ssize(parts));
  std::vector<Buffer> pieces(parts.size());
  rows.for_each_part(
      [&](const matrix::Part& part) { pieces[part.index - parts[0].index] = rows.read(part); });
  Sampled sampled;
  offload(Lane::compute, [&] {
    const Buffer all = pieces.size() == 1 ? pieces[0] : concatenate(pieces);
    sampled = with_entry(shape.dtype, [&]<class E>(E) { return judge_sample(rows.rows_in<E>(all)); });
  });
  return sampled;
}

}  // namespace

std::optional<double> sample_tolerance(const Services& services, const Input& input, const pb::Job& job) {
  return numeric::low_rank::sample_tolerance(
      job.n(), [&](Index count, double place) { return sample(services, input, job, count, place); });
}

std::variant<Analysis, AttemptFailure> analyse(DistributedMatrix& matrix, Index width) {
  const auto equilibrations = matrix.equilibrate();
  numeric::Scaling scaling;
  offload(Lane::compute, [&] { scaling = equilibrations.by_largest.scaling(); });
  if (auto attempt_failure = flaw_in(scaling)) return *attempt_failure;
  return analyse(surveyor_of(matrix), std::move(scaling), equilibrations.by_sum, width);
}

std::optional<AttemptFailure> find_flaw(DistributedMatrix& matrix) {
  return flaw_in(matrix.equilibrate().by_largest.scaling());
}

Analysis analyse(DistributedMatrix& matrix, Index width, const numeric::TransposedScaling& scaling) {
  return analyse(surveyor_of(matrix), scaling, width);
}

}  // namespace farsolve::job::low_rank
