#include "job/worker/low_rank/distributed_factors.hpp"

#include <ranges>

#include "core/median.hpp"
#include "core/probe.hpp"
#include "job/worker/low_rank/short_work.hpp"
#include "lu/skeleton/packed_rows.hpp"
#include "numeric/low_rank/signs.hpp"

namespace farsolve::job::low_rank {
namespace {

using numeric::Matrix;
using numeric::Op;
using numeric::View;

// A helper's sweeps queue behind those of others, and its workers are busier.
constexpr Patience kPatience{Seconds(0.04), Seconds(3)}, kPatienceInQueue{Seconds(0.2)};
// Of the median shelf's time. The first solves also wait for the shelves to be filled.
constexpr double kSlowShelf = 1.5;
constexpr Index kFirstSolves = 2;
// A twin in this site is asked once a round has taken twice as long as half of its shelves, and this part of
// the patience with a silent holder.
constexpr double kMarginForTwin = 0.25;
// If all holders are busy, that only adds to their work. So each solve earns one such request, up to these,
// and a twin that was first costs none.
constexpr Index kMostSpareRequests = 4;
// Of the root's solution over its load. Beyond this there are motions so soft that the corrector takes them
// out of a load, and rounding would put them back.
constexpr double kMostGrowthIfPacked = 1e4;
// Of the order from which matrices are compressed. Packing smaller ones' rows saves no time worth its
// rounding.
constexpr Index kLargeOverLowRank = 8;

std::vector<WorkerId> sweepers_of(const Slab& slab) {
  std::vector<WorkerId> holders = slab.holders;
  holders.insert(holders.end(), slab.deputies.begin(), slab.deputies.end());
  return holders;
}

}  // namespace

DistributedFactors::DistributedFactors(Peers& peers, Epoch epoch, const Team& team, const Plan* rounds,
                                       const Analysis& analysis, const History& history, Accuracy accuracy)
    : peers_(peers),
      epoch_(epoch),
      team_(team),
      rounds_(rounds),
      analysis_(analysis),
      history_(history),
      accuracy_(accuracy),
      patience_(kPatience) {
  if (!rounds) return;
  paces_.resize(team.shelves.size());
  std::vector<Index> shelf_of(rounds->groups());
  for (Index shelf = 0; const std::vector<Index>& groups : lu::skeleton::shelves_of(*rounds)) {
    for (const Index number : groups) shelf_of[number] = shelf;
    ++shelf;
  }
  for (Index level = 0; level < rounds->levels(); ++level) {
    levels_.emplace_back();
    for (const std::vector<Index>& groups : rounds->rounds_of(level)) {
      Round& round = levels_.back().emplace_back();
      for (const Index group : groups) {
        const Index number = rounds->number_of({level, group});
        round[shelf_of[number]].push_back(number);
      }
    }
  }
}

// Ties and penalties would magnify the rounding.
void DistributedFactors::pack_if_it_pays(const Directory& directory, const Settings& settings) {
  packs_ = rounds_ && directory.may_write(Feature::packed_sweeps) && !accuracy_.is_fp64() &&
           !analysis_.ties<double>(false) &&
           analysis_.tiling.n() / kLargeOverLowRank >= settings.low_rank_from_n;
}

void DistributedFactors::share_holders(Index turn) { turn_ = turn, patience_ = kPatienceInQueue; }

// Turns go round the holders at this site. If it has only one, and a solve has few hops, they go round all.
std::vector<WorkerId> DistributedFactors::in_order(std::vector<WorkerId> holders, Index turn) const {
  const Index near =
      std::ranges::stable_partition(holders, [this](WorkerId one) { return peers_.is_near(one); }).begin() -
      holders.begin();
  const Index sharing = near > (rounds_ ? 0 : 1) ? near : std::ssize(holders);
  if (sharing > 0) std::rotate(holders.begin(), holders.begin() + turn % sharing, holders.begin() + sharing);
  return holders;
}

Buffer DistributedFactors::ask(const std::vector<WorkerId>& holders, Index turn, const auto& request,
                               const Buffer& rows, const char* if_twin) {
  const std::vector<WorkerId> order = in_order(holders, turn);
  const auto ask_one = [&](WorkerId holder) {
    const Buffer reply = peers_.call<wire::Done>(holder, request, rows)->payload;
    if (holder != order[0]) probe(if_twin);
    return reply;
  };
  return peers_.ask_any(order, patience_, ask_one).value();
}

template <numeric::Entry E>
numeric::RemoteSystem<E> DistributedFactors::as_remote() {
  return {.scaling = analysis_.scaling,
          .factor_roundoff =
              (accuracy_.is_fp64() ? numeric::kEpsilon : std::numeric_limits<float>::epsilon()) / 2,
          .solve = [this](Op op, View<const E> b) { return solve<E>(op, b); },
          .rough = true,
          .ties = analysis_.ties<E>(accuracy_.is_fp64())};
}

template <numeric::Entry E>
Matrix<E> DistributedFactors::solve(Op op, View<const E> b) {
  ++solves_;
  spare_requests_ = std::min(spare_requests_ + 1, kMostSpareRequests);
  return with_rough_scalar<E>(accuracy_, [&]<class T>(T) {
    Matrix<T> y;
    Errors errors;
    const auto load = [&](bool packed) {
      offload(Lane::step, [&] {
        y = analysis_.to_positions<E, T>(op, b);
        errors = packed ? lu::skeleton::allowed_errors<T>(y, accuracy_.tolerance) : Errors();
      });
    };
    side_by_side([this] { learn_footprints(); }, [&] { load(packs_); });
    if (!solve_level<T>(0, op, y, errors)) {
      probe("rounds.solved_again_unpacked");
      load(false), solve_level<T>(0, op, y, errors);
    }
    leave_slow_holders();
    Matrix<E> x;
    offload(Lane::step, [&] { x = analysis_.from_positions<E, T>(op, y); });
    return x;
  });
}

// Returns false, half-way, if the rows should not have been packed.
template <numeric::Scalar T>
bool DistributedFactors::solve_level(Index level, Op op, View<T> y, const Errors& errors) {
  if (level == std::ssize(levels_)) {
    solve_root<T>(op, y);
    if (errors.empty()) return true;
    const Errors of_solution = lu::skeleton::allowed_errors<T>(y, accuracy_.tolerance);
    return std::ranges::equal(of_solution, errors, [](double after, double before) {
      return after <= kMostGrowthIfPacked * before;
    });
  }
  const lu::skeleton::Merger& merger = rounds_->merger(level);
  for (const Round& round : levels_[level]) sweep_round<T>(round, op, Sweep::forward, y, errors);
  Matrix<T> next;
  run_for_entries(y.rows * y.cols, [&] { next = merger.ascend<T>(rounds_->level(level), y); });
  if (!solve_level<T>(level + 1, op, next, errors)) return false;
  run_for_entries(y.rows * y.cols, [&] { merger.descend<T>(rounds_->level(level), next, y); });
  for (const Round& round : std::views::reverse(levels_[level]))
    sweep_round<T>(round, op, Sweep::backward, y, errors);
  return true;
}

bool DistributedFactors::is_negative() {
  bool negative = false;
  offload(Lane::step, [&] { negative = numeric::low_rank::is_negative(analysis_); });
  const Index slabs = std::ssize(team_.slabs), all = slabs + (rounds_ ? std::ssize(team_.shelves) : 0);
  for_each_index(all, all, [&](Index i) {
    wire::GetSign request;
    request.set_epoch(epoch_);
    request.set_of_shelf(i >= slabs);
    request.set_number(i < slabs ? i : i - slabs);
    request.set_digest(i < slabs ? history_.digests()[team_.slabs[i].end - 1] : rounds_->digest());
    const auto ask_one = [&](WorkerId holder) {
      return Buffer::copy_of(peers_.call<wire::Sign>(holder, request)->message.is_negative() ? "-" : "+");
    };
    const auto holders = in_order(i < slabs ? sweepers_of(team_.slabs[i]) : team_.shelves[i - slabs], turn_);
    if (peers_.ask_any(holders, patience_, ask_one)->view() == "-") negative = !negative;
  }).value();
  return negative;
}

// Every round waits for its slowest shelf.
void DistributedFactors::leave_slow_holders() {
  if (paces_.empty()) return;
  std::vector<double> waited_s;
  for (const ShelfPace& pace : paces_) waited_s.push_back(pace.waited.count());
  const Seconds slow(kSlowShelf * median(std::move(waited_s)));
  for (ShelfPace& pace : paces_)
    pace.changes += std::exchange(pace.waited, {}) > slow && solves_ > kFirstSolves;
}

wire::SweepGroups DistributedFactors::request_for(Index shelf, const std::vector<Index>& groups) const {
  wire::SweepGroups request;
  request.set_epoch(epoch_);
  request.set_digest(rounds_->digest());
  request.set_shelf(shelf);
  assign(request.mutable_groups(), groups);
  return request;
}

void DistributedFactors::learn_footprints() {
  const auto turn = learning_.acquire();
  if (!rounds_ || !footprints_.empty()) return;
  const auto shelves = lu::skeleton::shelves_of(*rounds_);
  std::vector<lu::skeleton::Footprint> footprints(rounds_->groups());
  for_each_index(std::ssize(shelves), std::ssize(shelves), [&](Index shelf) {
    const std::vector<Index>& groups = shelves[shelf];
    const Buffer joined =
        ask(team_.shelves.at(shelf), turn_, request_for(shelf, groups), {}, "rounds.twin_shelf_was_first");
    for (Index i = 0; const Buffer& bytes : split_buffers(joined, std::ssize(groups))) {
      const GroupId id = rounds_->group_at(groups[i]);
      footprints[groups[i++]] = lu::skeleton::Footprint::decode(rounds_->level(id.level), id.group, bytes);
    }
  }).value();
  footprints_ = std::move(footprints);
}

// What comes back is added in the order of the shelves, so that the bits do not depend on who is quickest.
template <numeric::Scalar T>
void DistributedFactors::sweep_round(const Round& round, Op op, Sweep sweep, View<T> y,
                                     const Errors& errors) {
  struct Visit {
    wire::SweepGroups request;
    std::vector<const lu::skeleton::Footprint*> groups = {};
    Buffer back = {};
  };
  std::vector<Visit> visits;
  Index entries = 0;
  for (const auto& [shelf, groups] : round) {
    Visit& visit = visits.emplace_back(Visit{request_for(shelf, groups)});
    visit.request.set_adjoint(op == Op::adjoint);
    visit.request.set_forward(sweep == Sweep::forward);
    visit.request.set_rhs_count(y.cols);
    assign(visit.request.mutable_errors(), errors);
    for (const Index number : groups) visit.groups.push_back(&footprints_[number]);
    entries += rows_in(visit.groups, true) * y.cols;
  }
  const Instant set_out = now();
  Index back = 0;
  std::optional<Instant> late_at;
  Signal half_are_back;
  for_each_index(std::ssize(visits), std::ssize(visits), [&](Index i) {
    Visit& visit = visits[i];
    Buffer sent;
    run_for_entries(entries, [&] {
      sent = lu::skeleton::pack_rows<T>(lu::skeleton::rows_to_send<T>(visit.groups, sweep, y), errors);
    });
    ShelfPace& pace = paces_[visit.request.shelf()];
    const Instant began = now();
    const std::vector<WorkerId>& holders = team_.shelves[visit.request.shelf()];
    const Index turn = turn_ + pace.changes;
    const auto ask_first = [&](Index whom) {
      visit.back = ask(holders, whom, visit.request, sent, "rounds.twin_shelf_was_first");
    };
    const auto ask_twin_if_late = [&] {
      half_are_back.wait([&] { return late_at.has_value(); });
      sleep_for(*late_at - now());
      half_are_back.wait([this] { return spare_requests_ > 0; });
      --spare_requests_;
      ask_first(turn + 1);
      ++spare_requests_;
      pace = {.changes = turn + 1 - turn_};
    };
    const bool has_twin = visits.size() > 1 && in_order(holders, turn)[0] != in_order(holders, turn + 1)[0];
    has_twin ? race({[&] { ask_first(turn); }, ask_twin_if_late}).value() : ask_first(turn);
    if (++back == ceil_div(std::ssize(visits), 2))
      late_at = now() + (now() - set_out) + kMarginForTwin * patience_.quiet, half_are_back.notify();
    if (turn == turn_ + pace.changes) pace.waited += now() - began;
  }).value();
  run_for_entries(entries, [&] {
    for (const Visit& visit : visits) {
      const Index rows = rows_in(visit.groups, !lu::skeleton::sends_halo(sweep));
      const Matrix<T> back = lu::skeleton::unpack_rows<T>(visit.back, rows, y.cols, !errors.empty());
      lu::skeleton::take_back<T>(visit.groups, sweep, back.buffer(), y);
    }
  });
}

// Forwards through the slabs, and then backwards. The last does both at once.
template <numeric::Scalar T>
void DistributedFactors::solve_root(Op op, View<T> y) {
  wire::SweepSlab request;
  request.set_epoch(epoch_);
  request.set_adjoint(op == Op::adjoint);
  request.set_rhs_count(y.cols);
  const Index last = std::ssize(team_.slabs) - 1;
  for (Index hop = 0; hop <= 2 * last; ++hop) {
    request.set_forward(hop <= last);
    request.set_backward(hop >= last);
    sweep_slab<T>(request, hop <= last ? hop : 2 * last - hop, y);
  }
}

template <numeric::Scalar T>
void DistributedFactors::sweep_slab(wire::SweepSlab request, Index number, View<T> y) {
  const Slab& slab = team_.slabs[number];
  request.set_slab(number);
  request.set_digest(history_.digests()[slab.end - 1]);
  const Positions positions = positions_for(rounds_ ? *rounds_->root() : analysis_.tiling, slab, request);
  const View<T> rows = y.row_range(positions.first, positions.end);
  const Buffer swept = ask(sweepers_of(slab), turn_, request, Matrix<T>::copy_of(rows).buffer(),
                           "low_rank.twin_slab_was_first");
  numeric::copy<T>(Matrix<T>(swept, rows.rows, rows.cols), rows);
}

template Matrix<double> DistributedFactors::solve(Op, View<const double>);
template Matrix<numeric::Complex> DistributedFactors::solve(Op, View<const numeric::Complex>);
template numeric::RemoteSystem<double> DistributedFactors::as_remote();
template numeric::RemoteSystem<numeric::Complex> DistributedFactors::as_remote();

}  // namespace farsolve::job::low_rank
