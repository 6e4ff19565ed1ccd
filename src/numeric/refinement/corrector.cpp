// Flexible block GCR on the fine copy. Each step is one solve and one product, for all columns that are open.
#include "numeric/refinement/corrector.hpp"

#include "core/probe.hpp"
#include "numeric/refinement/refinement.hpp"

namespace farsolve::numeric {
namespace {

// The arithmetic on the directions grows as the square of this.
constexpr Index kMostSharing = 8;
// A step costs a small part of a pass, and the next rung many passes. GCR may stand still for a step or two
// on each soft motion. A larger model has more of those, and its next rung is far dearer.
constexpr Index steps_per_digit(Index n) { return std::clamp<Index>(12 + n / 1000, 16, 48); }
constexpr Index kMostSteps = 120;
// Of the first residual: the rounding of the recurrence.
constexpr double kLeastResidual = 1e-15;
// Ties magnify that rounding. A residual that stops falling under this has reached it (journal/4401).
constexpr double kRoundingWithTies = 1e-12;
// Of the last residual. Solving for much the same one again would give nothing new.
constexpr double kStandsStill = 0.9;
// After so many such steps in a row, it may be rounding that holds a column up.
constexpr Index kStillSteps = 3;
constexpr Index kMostSoftMotions = 64, kDirectionsPerSoftMotion = 3;
// The gate follows a check, and a faint row that is left short costs a pass. A step costs far less
// (journal/4361).
constexpr double kFurtherAfterCheck = 1e-3;
constexpr double kSharpResidual = 1e-3;
constexpr double kSoftInSingles = 1e6;
constexpr Index kMostStalls = 2;
// With tight factors: a direction is a soft motion if it is so much longer than its image, and so many are
// renewed or parked. See renew().
constexpr double kSoftLength = 1e7;
// They are sought with so many random loads, down to this share of those. A random load has about 1/√n in
// each.
constexpr Index kSeekers = 8;
constexpr double kSoughtResidual = 1e-5;
constexpr Index kMostRenewed = 16, kMostRenewals = 3;
// That a correction aims at, if it iterates on the stored matrix.
constexpr double kAccuracyWithoutCopy = 1e-9;

// Rough factors give no more digits, and the copy's holders need then be sent only half the bytes.
template <Entry E>
void round_to_low_precision(View<E> column) {
  const double unit = power_of_two(std::clamp(-std::ilogb(max_abs<E>(column)), -1022, 1022));
  for (double& number : as_reals(std::span(column.data, column.rows))) number = float(number * unit);
}

// S·Y from the stored matrix.
template <Entry E>
Matrix<E> multiply_stored(const RemoteSystem<E>& system, View<const E> y, Summation if_near) {
  const Matrix<E> x(y.rows, y.cols);
  system.compute([&] {
    for (Index k = 0; k < y.cols; ++k) {
      for (Index j = 0; j < y.rows; ++j)
        x(j, k) = E(widened(y(j, k)) * wide_power_of_two(system.scaling.col_exponents[j]));
    }
  });
  return system.multiply(x, system.has_near_products ? if_near : Summation::only_signed).signed_sum;
}

}  // namespace

template <Entry E>
FineCopy<E> stored_as_copy(const RemoteSystem<E>& system, bool may_be_near) {
  const auto multiply = [&system, may_be_near](Op op, View<const E> y) -> std::optional<Matrix<E>> {
    if (op == Op::adjoint)
      return system.multiply_adjoint ? std::optional(system.multiply_adjoint(y)) : std::nullopt;
    return multiply_stored(system, y, may_be_near ? Summation::near : Summation::only_signed);
  };
  return {multiply, kAccuracyWithoutCopy};
}

template <Entry E>
class Corrector<E>::Cycle {
 public:
  // r − F·δ and δ
  struct State {
    Matrix<E> left, found;
  };

  // It works in `start`.
  Cycle(Corrector& corrector, const State& start, std::span<const Request> requests, double accuracy)
      : ties_(corrector.system_.ties),
        op_(corrector.op_),
        n_(start.left.rows),
        left_(start.left),
        found_(start.found),
        closed_{{n_, left_.cols}, {n_, left_.cols}} {
    if (ties_) ties_->mix(op_, false, left_);
    for (const Request& request : requests) {
      const auto group =
          corrector.groups_.try_emplace(request.place / corrector.group_width_, n_, corrector.capacity_)
              .first;
      const Index k = std::ssize(open_);
      open_.push_back({k, request.demand(accuracy), &group->second, {norm2<E>(column(left_, k))}});
    }
    each_group([&](Group& group, Index first, Index end) {
      group.directions.reduce(left_.col_range(first, end), found_.col_range(first, end), 0);
    });
    close_finished({});
  }

  bool is_over() const { return open_.empty(); }
  bool has_stalled() const { return has_stalled_; }
  bool has_fallen_to(double share) const {
    return std::ranges::all_of(open_,
                               [=](const Column& one) { return one.norms.back() <= share * one.norms[0]; });
  }
  // A copy, of all columns.
  State state() const {
    const State all{{n_, left_.cols}, {n_, left_.cols}};
    for (Index number = 0, k = 0; number < left_.cols; ++number) {
      const bool is_open = k < std::ssize(open_) && open_[k].number == number;
      std::copy_n(is_open ? left_.column(k) : closed_.left.column(number), n_, all.left.column(number));
      std::copy_n(is_open ? found_.column(k++) : closed_.found.column(number), n_, all.found.column(number));
    }
    return all;
  }
  // What the factors are to solve for next.
  View<const E> loads() const { return loads_; }

  bool knows_soft_motions() const {
    return std::ranges::any_of(open_, [](const Column& one) { return !one.group->soft_motions.empty(); });
  }
  // These two are given the solutions for the loads.
  void spare_soft_motions(View<const E> solved) {
    each_group([&](Group& group, Index first, Index end) {
      const View<E> loads = loads_.col_range(first, end);
      copy<E>(group.soft_motions.without_them(loads, solved.col_range(first, end)), loads);
    });
  }
  void learn_soft_motions(View<const E> solved) {
    each_group([&](Group& group, Index first, Index end) {
      if (group.has_stood_still)
        group.soft_motions.learn(loads_.col_range(first, end), solved.col_range(first, end));
    });
  }

  // Overwrites both.
  void take(View<E> directions, View<E> images) {
    if (ties_) ties_->mix(op_, false, images);
    each_group([&](Group& group, Index first, Index end) {
      Directions<E>& known = group.directions;
      const Index fresh = known.add(directions.col_range(first, end), images.col_range(first, end));
      known.reduce(left_.col_range(first, end), found_.col_range(first, end), fresh);
    });
    for (Index k = 0; k < std::ssize(open_); ++k) open_[k].norms.push_back(norm2<E>(column(left_, k)));
    close_finished(images);
  }

  // For want of a product, the open columns take the last solve as it is.
  void end_with(View<const E> solved) {
    for (Index k = 0; k < std::ssize(open_); ++k) {
      const double factor = open_[k].stands_still ? 0 : open_[k].load_unit;
      for (Index i = 0; i < n_; ++i) closed_.found(i, open_[k].number) = found_(i, k) + factor * solved(i, k);
    }
    open_.clear();
  }

  const Matrix<E>& corrections() const { return closed_.found; }

 private:
  struct Column {
    Index number;
    IsEnough is_enough;
    Group* group;
    std::vector<double> norms;  // of its residual, at first and after each step
    double load_unit = 1;
    bool stands_still = false;
    Index still_steps = 0;  // in a row
  };

  static std::span<E> column(View<E> a, Index k) { return {a.column(k), std::size_t(a.rows)}; }

  void each_group(const std::function<void(Group&, Index first, Index end)>& visit) {
    for (Index first = 0, end = 0; first < std::ssize(open_); first = end) {
      while (end < std::ssize(open_) && open_[end].group == open_[first].group) ++end;
      visit(*open_[first].group, first, end);
    }
  }

  // It lasts until the next call.
  View<E> unmixed(View<E> residual) {
    if (!ties_) return residual;
    ties_->mix(op_, true, unmixed_ = Matrix<E>::copy_of(residual));
    return unmixed_;
  }

  bool is_finished(Index k) {
    const std::vector<double>& norms = open_[k].norms;
    if (!(norms.back() > kLeastResidual * norms.front())) return true;
    if (open_[k].is_enough(column(unmixed(left_.col_range(k, k + 1)), 0), column(found_, k))) return true;
    // Further steps would add directions of pure noise, which spoil every later cycle.
    if (ties_ && norms.back() <= kRoundingWithTies * norms.front() && norms.back() > norms.end()[-2] / 2)
      return true;
    const Index steps = std::ssize(norms) - 1, patience = steps_per_digit(n_);
    const bool stalls =
        steps == kMostSteps || (steps >= patience && norms.back() > norms[steps - patience] / 10);
    has_stalled_ |= stalls;
    return stalls;
  }

  // A column that stands still goes on from its newest image, as GMRES does (Jiránek and Rozložník, Numer.
  // Algorithms 53, 2010). If rounding has swamped the residual in that image, it must be added again.
  void close_finished(View<E> images) {
    loads_ = Matrix<E>(n_, std::ssize(open_));
    std::vector<Column> open;
    for (Index k = 0; k < std::ssize(open_); ++k) {
      if (is_finished(k)) {
        std::ranges::copy(column(found_, k), closed_.found.column(open_[k].number));
        std::ranges::copy(column(left_, k), closed_.left.column(open_[k].number));
        continue;
      }
      const Index place = std::ssize(open);
      Column& kept = open.emplace_back(std::move(open_[k]));
      if (place < k) {
        std::ranges::copy(column(left_, k), left_.column(place));
        std::ranges::copy(column(found_, k), found_.column(place));
      }
      kept.stands_still = images.cols > 0 && kept.norms.back() > kStandsStill * kept.norms.end()[-2] &&
                          norm2<E>(column(images, k)) > 0;
      kept.still_steps = kept.stands_still ? kept.still_steps + 1 : 0;
      kept.group->has_stood_still |= kept.still_steps >= kStillSteps;
      if (kept.stands_still && kept.group->has_stood_still) {
        const double weight = norm2<E>(column(images, k)) / kept.norms.back();
        for (Index i = 0; i < n_; ++i) images(i, k) += weight * left_(i, place);
      }
      const View<const E> load =
          unmixed(kept.stands_still ? images.col_range(k, k + 1) : left_.col_range(place, place + 1));
      kept.load_unit = power_of_two(std::clamp(std::ilogb(max_abs<E>(load)), -1022, 1022));
      const double factor = 1 / kept.load_unit;
      for (Index i = 0; i < n_; ++i) loads_(i, place) = load.data[i] * factor;
    }
    open_ = std::move(open);
    loads_ = Matrix<E>(loads_.buffer(), n_, std::ssize(open_));
  }

  const std::optional<Ties<E>>& ties_;
  const Op op_;
  const Index n_;
  const Matrix<E> left_, found_;  // r − F·δ, mixed, and δ, of the open columns
  const State closed_;            // of the others, by their numbers
  Matrix<E> loads_, unmixed_;
  std::vector<Column> open_;
  bool has_stalled_ = false;
};

template <Entry E>
Corrector<E>::Group::Group(Index n, Index capacity)
    : directions(n, capacity),
      soft_motions(n, std::min(kMostSoftMotions, capacity / kDirectionsPerSoftMotion)) {}

template <Entry E>
Corrector<E>::Corrector(const RemoteSystem<E>& system, Index columns)
    : system_(system),
      own_bytes_(system.direction_bytes / 4 * 3),
      group_width_(
          ceil_div(std::max<Index>(columns, 1), ceil_div(std::max<Index>(columns, 1), kMostSharing))),
      capacity_(std::clamp<Index>(own_bytes_ / (2 * system.n() * Bytes(sizeof(E))) /
                                      ceil_div(std::max<Index>(columns, 1), group_width_),
                                  group_width_,
                                  group_width_ + std::min(system.n(), group_width_ * kMostSteps))) {}

template <Entry E>
Matrix<E> Corrector<E>::correct(View<const E> residuals, std::span<const Request> requests,
                                std::optional<double> check_at) {
  require(!check_at || !system_.ties, "a check has residuals that are not mixed");
  return iterate(Op::plain, residuals, requests, check_at);
}

template <Entry E>
Matrix<E> Corrector<E>::solve(Op op, View<const E> loads) const {
  const Matrix<E> solved = system_.solve(op, loads);
  require(solved.rows == loads.rows && solved.cols == loads.cols, "a solve keeps the shape");
  return solved;
}

template <Entry E>
void Corrector<E>::step(Cycle& cycle) {
  Matrix<E> solved = solve(op_, cycle.loads());  // u = M⁻¹·r
  if (cycle.knows_soft_motions() && max_abs<E>(solved) < kInfinity) {
    system_.compute([&] { cycle.spare_soft_motions(solved); });
    solved = solve(op_, cycle.loads());
  }
  Matrix<E> directions;
  system_.compute([&] {
    if (max_abs<E>(solved) == kInfinity) return;
    cycle.learn_soft_motions(solved);
    directions = Matrix<E>::copy_of(solved);
    if (system_.ties || system_.is_tight()) return;  // they would magnify the rounding
    for (Index k = 0; k < directions.cols; ++k) round_to_low_precision(directions.col_range(k, k + 1));
  });
  const auto images = directions.cols > 0 ? copy_->multiply(op_, directions) : std::nullopt;  // F·u
  system_.compute([&] {
    was_fine_ = images && images->rows == solved.rows && images->cols == solved.cols &&
                max_abs<E>(*images) < kInfinity;
    was_fine_ ? cycle.take(directions, Matrix<E>::copy_of(*images)) : cycle.end_with(solved);
  });
}

// The pass takes δ₀, what has been found so far, in single precision. If the cycle then adds δ₁, another
// begins with δ₀ + δ₁ and r − S·δ₀ − F·δ₁.
template <Entry E>
void Corrector<E>::finish_beside_a_pass(std::optional<Cycle>& cycle, View<const E> residuals,
                                        std::span<const Request> requests, double share) {
  typename Cycle::State early;
  Matrix<E> sent, exact;
  bool is_slight = true;
  system_.compute([&] {
    early = cycle->state(), sent = Matrix<E>::copy_of(early.found);
    for (Index k = 0; k < sent.cols; ++k)
      is_slight &= max_abs<E>(sent.col_range(k, k + 1)) <= requests[k].slight;
    if (!(max_abs<E>(sent) < std::numeric_limits<float>::max())) return;
    for (double& number : sent.buffer().template as<double>()) number = float(number);
  });
  system_.both(
      [&] { exact = multiply_stored<E>(system_, sent, is_slight ? Summation::coarse : Summation::near); },
      [&] {
        while (!cycle->is_over()) step(*cycle);
      });
  if (!was_fine_ || cycle->has_stalled()) return;
  probe("numeric.checked_beside_the_iteration");
  system_.compute([&] {
    const typename Cycle::State late = cycle->state();
    for (Index k = 0; k < sent.cols; ++k) {
      for (Index i = 0; i < sent.rows; ++i) {
        late.found(i, k) += sent(i, k) - early.found(i, k);
        late.left(i, k) += (residuals(i, k) - exact(i, k)) - early.left(i, k);
      }
    }
    early = {}, sent = exact = {};
    cycle.emplace(*this, late, requests, kFurtherAfterCheck * share * accuracy());
  });
}

// A soft motion is found as a small difference of many directions, and its image keeps all their rounding
// errors: about 1e-10 of its length, however good the copy is. So it is multiplied again, and the others go.
template <Entry E>
void Corrector<E>::renew(Group& group, View<E> motions) {
  const auto images = motions.cols > 0 ? copy_->multiply(op_, motions) : std::nullopt;
  system_.compute([&] {
    group.directions.clear();
    if (!images || !(max_abs<E>(*images) < kInfinity)) return;
    const Matrix<E> mixed = Matrix<E>::copy_of(*images);
    if (system_.ties) system_.ties->mix(op_, false, mixed);
    group.directions.add(motions, mixed);
    group.renewed = group.directions.longest();
  });
}

// Returns whether any group had found a softer one since the last time.
template <Entry E>
bool Corrector<E>::renew_soft_motions() {
  bool found = false;
  for (auto& [number, group] : groups_) {
    if (!(group.directions.longest() > std::max(kSoftLength, 10 * group.renewed))) continue;
    probe("numeric.renewed_soft_motions");
    renew(group, group.directions.longest_ones(kMostRenewed));
    found = true;
  }
  return found;
}

// One column finds one soft motion in a few steps, and a step costs little more for a wide block, which finds
// all of a body's at once.
template <Entry E>
void Corrector<E>::seek_soft_motions(std::span<const Request> of_loads) {
  const Index n = system_.n(), width = std::min({kSeekers, n, capacity_});
  const Vector<E> random = random_vector<E>(n * width, system_.seed + 1);
  const auto demand = [n](double) -> IsEnough {
    return [n](std::span<const E> left, std::span<const E>) {
      return norm2<E>(left) <= kSoughtResidual * std::sqrt(double(n));
    };
  };
  std::optional<Cycle> cycle;
  begin(cycle, {random.data(), n, width, n}, std::vector(width, Request{0, demand}));
  while (!cycle->is_over()) step(*cycle);
  cycle.reset();
  const Directions<E>& found = groups_.at(0).directions;
  const Matrix<E> motions = found.longest_ones(found.longest() > kSoftLength ? kMostRenewed : 0);
  groups_.clear();
  for (const Request& request : of_loads) {
    const auto [group, is_new] = groups_.try_emplace(request.place / group_width_, n, capacity_);
    if (is_new) renew(group->second, Matrix<E>::copy_of(motions));
  }
}

// Finding the soft motions takes a dozen steps, and the verdict turns to and fro.
template <Entry E>
void Corrector<E>::turn_to(Op op) {
  if (std::exchange(op_, op) == op) return;
  auto returning = std::exchange(parked_, {});
  for (const auto& [number, group] : groups_) {
    if (group.renewed > 0) parked_[number] = group.directions.longest_ones(kMostRenewed);
  }
  groups_.clear();
  for (auto& [number, motions] : returning)
    renew(groups_.try_emplace(number, system_.n(), capacity_).first->second, motions);
}

// A renewed motion's image has its rounding, which any load shares in. So the factors go first: or else a
// load that excites no soft motion would get a huge one, and lose its digits when that is taken away again.
template <Entry E>
void Corrector<E>::begin(std::optional<Cycle>& cycle, View<const E> residuals,
                         std::span<const Request> requests) {
  Matrix<E> solved;
  std::optional<Matrix<E>> images;
  if (std::ranges::any_of(groups_, [](const auto& entry) { return entry.second.renewed > 0; })) {
    solved = solve(op_, residuals);
    if (max_abs<E>(solved) < kInfinity) images = copy_->multiply(op_, solved);
  }
  system_.compute([&] {
    const bool is_ahead = images && max_abs<E>(*images) < kInfinity;
    const typename Cycle::State start{
        Matrix<E>::copy_of(residuals),
        is_ahead ? Matrix<E>::copy_of(solved) : Matrix<E>::zeros(residuals.rows, residuals.cols)};
    for (Index k = 0; is_ahead && k < residuals.cols; ++k) {
      for (Index i = 0; i < residuals.rows; ++i) start.left(i, k) -= (*images)(i, k);
    }
    cycle.emplace(*this, start, requests, accuracy());
  });
}

template <Entry E>
Matrix<E> Corrector<E>::iterate(Op op, View<const E> residuals, std::span<const Request> requests,
                                std::optional<double> check_at) {
  if (!(was_fine_ = has_hope_)) return solve(op, residuals);
  turn_to(op);
  if (system_.is_tight() && !system_.ties && groups_.empty()) seek_soft_motions(requests), was_fine_ = true;
  std::optional<Cycle> cycle;
  begin(cycle, residuals, requests);
  while (check_at && !cycle->has_fallen_to(*check_at)) step(*cycle);
  if (check_at && was_fine_ && !cycle->has_stalled())
    finish_beside_a_pass(cycle, residuals, requests, *check_at);
  while (!cycle->is_over()) step(*cycle);
  for (Index k = 0; k < kMostRenewals && system_.is_tight() && was_fine_ && renew_soft_motions(); ++k) {
    begin(cycle, residuals, requests);
    while (!cycle->is_over()) step(*cycle);
  }
  for (const auto& [number, group] : groups_)
    magnification_ = worst(magnification_, group.directions.longest());
  // A stall among soft motions is given more time, since the copy tells in two passes whether they are held.
  const bool goes_on = system_.may_give_way && has_met_soft_motions() && stalls_ < kMostStalls;
  stalls_ += cycle->has_stalled();
  if (cycle->has_stalled() && !goes_on) has_hope_ = was_fine_ = false;
  if (!was_fine_) probe("numeric.went_on_without_the_copy"), groups_.clear();
  return cycle->corrections();
}

template <Entry E>
bool Corrector<E>::has_met_soft_motions() const {
  return magnification_ >= kSoftInSingles;
}

template <Entry E>
void Corrector<E>::leave_the_copy() {
  copy_ = stored_as_copy(system_), has_hope_ = true;
  groups_.clear(), parked_.clear();
}

template <Entry E>
RemoteSystem<E> Corrector<E>::sharpened() {
  RemoteSystem<E> system = system_;
  system.solve = [this](Op op, View<const E> b) {
    std::vector<Request> requests;
    for (Index k = 0; k < b.cols; ++k) {
      const std::span<const E> load(b.column(k), b.rows);
      const auto is_enough = [load](std::span<const E> left, std::span<const E>) {
        return norm2<E>(left) <= kSharpResidual * norm2<E>(load);
      };
      requests.push_back({k, [=](double) { return is_enough; }});
    }
    return iterate(op, b, requests);
  };
  return system;
}

#define INSTANTIATE(E)         \
  template class Corrector<E>; \
  template FineCopy<E> stored_as_copy(const RemoteSystem<E>&, bool);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
