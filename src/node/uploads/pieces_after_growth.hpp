#pragma once

#include "node/uploads/stripe_mender.hpp"

namespace farsolve::node {

// A cluster that is too small to need stripes makes none. Once it has grown, this hands over anew all that
// was staged here before.
class PiecesAfterGrowth {
 public:
  // For every few seconds. Waits in a fiber.
  void look(const Directory& directory, StagedPieces& staged, const StripeMender::HandOver& hand_over);

 private:
  bool was_small_ = true;            // at the last look, and for all that it knows before the first
  std::set<std::string> left_over_;  // the uploads for which that one failed
};

}  // namespace farsolve::node
