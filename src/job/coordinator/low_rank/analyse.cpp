#include "job/coordinator/low_rank/analyse.hpp"

#include "matrix/sources/stored.hpp"
#include "numeric/low_rank/compression/sample.hpp"
#include "numeric/low_rank/ordering/ordering.hpp"

namespace farsolve::job::low_rank {
namespace {

std::vector<Neighbour> find_neighbours(DistributedMatrix& matrix, const numeric::Scaling& scaling) {
  const matrix::Shape& shape = matrix.shape();
  std::vector<Neighbour> neighbours(shape.n * kNeighbours);
  const auto is_entry = [&](const Neighbour& one) {
    return is_below(one.column, shape.n) && one.magnitude >= 0;
  };
  matrix.read_parts(wire::ReadParts::FIND_NEIGHBOURS, encode(scaling), kNeighbours * Bytes(sizeof(Neighbour)),
                    [&](Index part, const Buffer& result) {
                      const auto found = result.as<const Neighbour>();
                      validate(std::ranges::all_of(found, is_entry), "a neighbour is an entry of the matrix");
                      std::ranges::copy(found, &neighbours[shape.first_row(part) * kNeighbours]);
                    });
  return neighbours;
}

}  // namespace

bool looks_compressible(const Services& services, const Input& input, const matrix::Shape& shape) {
  const std::vector<matrix::Part> parts = input.sample(ceil_div(kSampleRows, shape.rows_per_part));
  const matrix::Rows rows(matrix::stored_source(services.store, shape), parts, std::ssize(parts));
  std::vector<Buffer> pieces(parts.size());
  rows.for_each_part(
      [&](const matrix::Part& part) { pieces[part.index - parts[0].index] = rows.read(part); });
  bool promising = false;
  offload(Lane::compute, [&] {
    const Buffer sample = concatenate(pieces);
    promising = with_entry(shape.dtype, [&]<class E>(E) {
      return numeric::low_rank::looks_compressible(rows.rows_in<E>(sample));
    });
  });
  return promising;
}

std::variant<Analysis, AttemptFailure> analyse(DistributedMatrix& matrix, Index width) {
  const auto equilibrations = matrix.equilibrate();
  Analysis analysis;
  numeric::Scaling for_search;
  offload(Lane::compute, [&] {
    analysis.scaling = equilibrations.by_largest.scaling();
    const numeric::Equilibration& by_sums = equilibrations.by_sum;
    analysis.balancing = by_sums.scaling();
    for_search = scaling_for_search(by_sums);
  });
  if (auto attempt_failure = flaw_in(analysis.scaling)) return *attempt_failure;
  const std::vector<Neighbour> neighbours = find_neighbours(matrix, for_search);
  offload(Lane::compute, [&] { analysis.tiling = choose_tiling(neighbours, width); });
  return analysis;
}

std::optional<AttemptFailure> find_flaw(DistributedMatrix& matrix) {
  return flaw_in(matrix.equilibrate().by_largest.scaling());
}

Analysis analyse(DistributedMatrix& matrix, Index width, const numeric::TransposedScaling& scaling) {
  Analysis analysis{scaling.of_stored, scaling.balancing};
  const std::vector<Neighbour> neighbours = find_neighbours(matrix, scaling.balancing);
  offload(Lane::compute, [&] { analysis.tiling = choose_tiling(neighbours, width); });
  return analysis;
}

}  // namespace farsolve::job::low_rank
