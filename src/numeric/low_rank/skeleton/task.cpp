// Strong skeletonisation of one group: section 3.1 of the paper that level.hpp names.
#include "numeric/low_rank/skeleton/task.hpp"

#include <set>

#include "numeric/low_rank/skeleton/elimination.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

// Of a group. With a larger skeleton, the task would cost more than it saves.
constexpr double kLargestSkeleton = 0.8;
// Of what a skeleton may miss of the whole far field: what each of the near tiles may.
constexpr double kNearShare = 0.03;

// Later colours have fewer live neighbours.
Index halo_size(const Level& level, Index group) {
  const Options& o = level.options;
  const auto first = std::min(Index(o.halo * double(level.width(group))), o.most_halo);
  return first - first * level.colours[group] / (2 * std::max<Index>(o.colours - 1, 1));
}

// An absolute error, as the skeleton's is.
Accuracy near_accuracy(const Level& level, Index group, double tolerance) {
  constexpr double kAnyNorm = 0x1p30;
  const double allowed = kNearShare * tolerance * std::sqrt(double(level.width(group)));
  return {.tolerance = allowed / kAnyNorm, .bits = level.options.tiles.bits, .least_norm = kAnyNorm};
}

// Each tile of the update goes to the groups of its rows and of its columns. `near` is in the update's order.
template <Scalar T>
std::vector<Piece> pieces_of(const Level& level, const Survivors& survivors, std::vector<Part> near,
                             const std::vector<std::vector<Tile<T>>>& update) {
  std::map<Index, Index> places;
  for (Index i = 0; const Part& part : near) places[part.group] = i++;
  std::ranges::sort(near, {}, &Part::group);
  const Index group = survivors.group;
  std::set<Index> receivers(level.neighbours[group].begin(), level.neighbours[group].end());
  receivers.insert(group);

  std::vector<Piece> pieces;
  for (const Index h : receivers) {
    const auto parts = std::span(near).first(places.contains(h) ? near.size() : 0);
    std::vector<Tile<T>> tiles;
    for (const Part& part : parts) tiles.push_back(update[places[h]][places[part.group]]);
    for (const Part& part : parts) {
      if (level.precedes(group, h)) tiles.push_back(update[places[part.group]][places[h]]);
    }
    pieces.push_back(Piece::pack<T>(level, survivors, h, parts, tiles));
  }
  return pieces;
}

template <Scalar T>
Outcome all_survive(const Level& level, Index group) {
  const Index m = level.width(group);
  const GroupFactors::Blocks<T> blocks{{m, 0}, {0, 0}, {{{}, {m, 0}}}, {{{}, {0, m}}}};
  const Survivors survivors{{group, complement_of({}, m)}, std::vector<float>(m, 1)};
  return {GroupFactors::pack<T>(level, survivors, {}, blocks), pieces_of<T>(level, survivors, {}, {})};
}

}  // namespace

template <Scalar T>
Outcome eliminate(const Level& level, const Surroundings<T>& surroundings, std::span<const Piece> pieces) {
  const Index group = surroundings.group;
  check_senders(pieces, level.earlier_neighbours(group), group);
  const LiveMatrix<T> live(level, surroundings, pieces);
  const std::vector<Part> halo = live.choose_halo(halo_size(level, group));

  // [A_rf, A_frᵀ] ≈ Tᵀ·[A_sf, A_fsᵀ]
  const double tolerance = surroundings.share * level.options.tolerance;
  Random random(1 + level.groups() + group);
  Interpolation<T> id = interpolate<T>(live.far_field(halo, random), tolerance,
                                       Index(kLargestSkeleton * double(level.width(group))), random);
  // X_nr·X_rr⁻¹
  const auto elimination = eliminate_soundly<T>(id, live, halo, near_accuracy(level, group, tolerance));
  if (!elimination) return all_survive<T>(level, group);
  // X_nn −= X_nr·X_rr⁻¹·X_rn
  Accuracy accuracy = level.options.tiles;
  accuracy.least_norm *= surroundings.share;
  const auto update = schur_update(*elimination, accuracy);

  GroupFactors::Blocks<T> blocks{transpose_of<T>(id.mix), elimination->inverse, elimination->lower};
  for (const Tile<T>& tile : elimination->upper_transposed) blocks.upper.push_back(transposed(tile));
  const Survivors survivors{{group, id.skeleton}, id.weights()};
  std::vector<Part> near{survivors};
  near.insert(near.end(), halo.begin(), halo.end());
  return {GroupFactors::pack<T>(level, survivors, halo, blocks),
          pieces_of<T>(level, survivors, near, update)};
}

#define INSTANTIATE(T) \
  template Outcome eliminate<T>(const Level&, const Surroundings<T>&, std::span<const Piece>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
