#pragma once

#include <set>

#include "control/etcd/key_value.hpp"
#include "core/directory.hpp"
#include "node/pieces/staged_pieces.hpp"

namespace farsolve::node {

// A cluster that is too small to need stripes makes none. Once it has grown, this hands over anew all that
// was staged here before.
class PiecesAfterGrowth {
 public:
  using HandOver = std::function<void(const UploadKey&, const std::vector<PieceRecord>&)>;

  // For every few seconds. Waits in a fiber.
  void look(const Directory& directory, control::KeyValue& etcd, StagedPieces& staged,
            const HandOver& hand_over);
  void note_piece_without_stripe() { was_small_ = true, lack_ = Lack::seen; }
  // Whether the upload's pieces here, if there are any, may never have had stripes.
  bool owes(const UploadKey& upload) const {
    return was_small_ || (lack_ != Lack::none && owed_.contains(upload.name()));
  }

 private:
  enum class Lack { unknown, seen, none };  // of stripes

  Lack lack_ = Lack::unknown;
  bool was_small_ = true;  // since the last look, and for all that it knows before the first
  std::set<std::string> owed_;
};

}  // namespace farsolve::node
