#include "job/coordinator/low_rank/analyse.hpp"

#include "core/probe.hpp"
#include "job/protocol/hedged_call.hpp"
#include "matrix/sample.hpp"
#include "numeric/low_rank/compression/sample_places.hpp"
#include "numeric/low_rank/ordering/lifting.hpp"
#include "numeric/low_rank/ordering/ordering.hpp"

namespace farsolve::job::low_rank {
namespace {

// Of a strip's slabs. A glance looks at few columns, but for a sparse matrix, whose slabs all fit in this.
constexpr Bytes kBytesForGlance = 12 * kMiB;
// If other workers are late with a sample's rows, or fail, the rows after those serve as well.
constexpr Index kMostSamples = 3;
constexpr Seconds kLateGlance{1}, kLateSample{4};

Surveyor surveyor_of(DistributedMatrix& matrix) {
  const auto find_neighbours = [&matrix](const numeric::Scaling& scaling) {
    const matrix::Shape& shape = matrix.shape();
    Neighbours neighbours(shape.n, numbers_per_entry(shape.dtype));
    const Buffer records = matrix.read_all_parts(wire::ReadParts::FIND_NEIGHBOURS, encode(scaling),
                                                 Neighbours::record_size(neighbours.reals_per_entry()));
    offload(Lane::io, [&] { neighbours.set(0, records.as<const std::byte>()); });
    return neighbours;
  };
  Surveyor surveyor{find_neighbours, matrix.scaling_passes().measure_columns,
                    [](const std::function<void()>& work) { offload(Lane::compute, work); }};
  for (Index part = 0; matrix.shape().is_coded() && part < matrix.shape().parts(); ++part)
    surveyor.strips.push_back(matrix.shape().rows_of(part));
  return surveyor;
}

Sampled judge(const matrix::Rows& rows, Index count) {
  matrix::TileScan scan{count};
  if (count <= numeric::low_rank::kGlanceRows) scan.most_bytes = kBytesForGlance, scan.lane = Lane::step;
  return with_entry(rows.shape().dtype, [&]<class E>(E) {
    const numeric::Matrix<E> columns = matrix::read_sample<E>(rows, scan);
    Sampled sampled;
    offload(scan.lane, [&] { sampled = judge_sample<E>({columns.data, columns.cols, columns.rows}); });
    return sampled;
  });
}

Sampled sample(const Services& services, Peers& peers, const Input& input, const pb::Job& job, Index count,
               double place) {
  const Index parts = ceil_div(count, input.shape().rows.largest());
  const auto source = open_source(services, job, input.patch_holders());
  const auto is_elsewhere = [&](const matrix::Part& part) {
    return !part.digest.empty() && std::ranges::count(part.holders, services.directory.self().name) == 0;
  };
  const Index samples = std::ranges::any_of(input.sample(parts, place), is_elsewhere)
                            ? std::clamp<Index>(input.shape().parts() / parts, 1, kMostSamples)
                            : 1;
  Sampled first;
  const Patience patience{kUntilDone, count <= numeric::low_rank::kGlanceRows ? kLateGlance : kLateSample};
  std::vector<Way> ways;
  for (Index turn = 0; turn < samples; ++turn) {
    const auto read = [&, turn] {
      if (turn > 0) probe("low_rank.sampled_other_rows");
      return first = judge({source, input.sample(parts, place, turn), parts}, count), Buffer();
    };
    ways.push_back({std::nullopt, patience, read});
  }
  hedged_call(peers, std::move(ways)).value();
  return first;
}

}  // namespace

std::optional<double> sample_tolerance(const Services& services, Peers& peers, const Input& input,
                                       const pb::Job& job) {
  return numeric::low_rank::sample_tolerance(
      job.n() * numbers_per_entry(input.shape().dtype),
      [&](Index count, double place) { return sample(services, peers, input, job, count, place); });
}

std::variant<Analysis, AttemptFailure> analyse(DistributedMatrix& matrix, Index width) {
  const auto equilibrations = matrix.equilibrate();
  numeric::Scaling scaling;
  offload(Lane::step, [&] { scaling = equilibrations.by_largest.scaling(); });
  if (auto attempt_failure = flaw_in(scaling)) return *attempt_failure;
  return analyse(surveyor_of(matrix), std::move(scaling), equilibrations.by_sum, width);
}

void lift(DistributedMatrix& matrix, Analysis& analysis) {
  numeric::low_rank::lift(surveyor_of(matrix), analysis);
}

std::optional<AttemptFailure> find_flaw(DistributedMatrix& matrix) {
  return flaw_in(matrix.equilibrate().by_largest.scaling());
}

Analysis analyse(DistributedMatrix& matrix, Index width, const numeric::TransposedScaling& scaling) {
  return analyse(surveyor_of(matrix), scaling, width);
}

}  // namespace farsolve::job::low_rank
