#pragma once

#include <map>

#include "numeric/refinement/deflation.hpp"
#include "numeric/system/remote_system.hpp"

namespace farsolve::numeric {

// The stored matrix in the place of a copy. Each step of that patient iteration then costs a pass. The system
// must outlive it.
template <Entry E>
FineCopy<E> stored_as_copy(const RemoteSystem<E>& system, bool may_be_near = true);

// Turns residuals into corrections, δ ≈ S⁻¹·r. That is one solve through the factors. With a fine copy it is
// an iteration on the copy, which they precondition. Nothing that it gives is trusted.
template <Entry E>
class Corrector {
 public:
  // Is shown r − F·δ and δ, before every step.
  using IsEnough = std::function<bool(std::span<const E> left, std::span<const E> correction)>;
  struct Request {
    Index place;  // in its batch. Neighbours share their directions, and keep them for later calls.
    std::function<IsEnough(double accuracy)> demand;  // of products that are so accurate
    double slight = 0;  // A correction with no larger entry needs only a coarse product.
  };

  // No batch has many more `columns`. The system must outlive this.
  Corrector(const RemoteSystem<E>& system, Index columns);

  // Whether the latest corrections are the copy's. It is asked every time, until the iteration has stalled.
  bool was_fine() const { return was_fine_; }
  bool has_stalled() const { return copy_ && !has_hope_; }
  double accuracy() const { return copy_ ? copy_->accuracy : 1; }
  // From now on it iterates on the stored matrix.
  void leave_the_copy();
  // What the iteration leaves of the system's `direction_bytes`.
  Bytes spare_bytes() const { return system_.direction_bytes - (groups_.empty() ? 0 : own_bytes_); }
  // The iteration has seen that ‖S⁻¹‖₂ is at least about this.
  double magnification() const { return magnification_; }
  // Too soft for a copy of six digits to show them truly.
  bool has_met_soft_motions() const;

  // The residuals are near 1, and the requests are in the order of their places.
  // The copy's error in a product is in proportion to δ. So once the residuals have fallen to `check_at` of
  // what they were, an exact pass can multiply most of δ, and leave only that part of the error. The
  // iteration goes on beside it.
  Matrix<E> correct(View<const E> residuals, std::span<const Request> requests,
                    std::optional<double> check_at = {});
  // The system, with solves that are good to a few digits in every direction, which rough factors' are not.
  // This must outlive it.
  RemoteSystem<E> sharpened();

 private:
  class Cycle;
  // What a few columns share. Each soft motion is among the directions.
  struct Group {
    Group(Index n, Index capacity);

    Directions<E> directions;
    Deflation<E> soft_motions;
    bool has_stood_still = false;
    double renewed = 0;  // the longest direction, when their images were last multiplied out
  };
  using Groups = std::map<Index, Group>;

  Matrix<E> iterate(Op op, View<const E> residuals, std::span<const Request> requests,
                    std::optional<double> check_at = {});
  Matrix<E> solve(Op op, View<const E> loads) const;
  void begin(std::optional<Cycle>& cycle, View<const E> residuals, std::span<const Request> requests);
  void step(Cycle& cycle);
  void turn_to(Op op);
  void seek_soft_motions(std::span<const Request> of_loads);
  void renew(Group& group, View<E> motions);
  bool renew_soft_motions();
  void finish_beside_a_pass(std::optional<Cycle>& cycle, View<const E> residuals,
                            std::span<const Request> requests, double share);

  const RemoteSystem<E>& system_;
  const Bytes own_bytes_;
  const Index group_width_, capacity_;
  std::optional<FineCopy<E>> copy_ = system_.fine;
  bool has_hope_ = system_.fine.has_value(), was_fine_ = false;
  Op op_ = Op::plain;  // that the directions are of
  Groups groups_;
  std::map<Index, Matrix<E>> parked_;  // by group: the soft motions of the other op, with tight factors
  double magnification_ = 0;
  Index stalls_ = 0;
};

}  // namespace farsolve::numeric
