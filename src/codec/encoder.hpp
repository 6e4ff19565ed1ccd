#pragma once

#include "codec/layout.hpp"
#include "codec/low_rank/polish.hpp"
#include "codec/low_rank/residual_code.hpp"
#include "codec/plain_forms.hpp"

namespace farsolve::codec {

enum class Effort {
  none,      // zeros, compact or raw, at about the speed of a copy
  plain,     // also low rank and Zstandard
  polished,  // fewer bits for more time: for when the line is the limit. See docs/codec.md
};

// No tile takes more than this beyond its raw or its compact bytes.
inline constexpr Bytes kMostOverhead = 16;

// Codes tiles without losing a bit. Sides of about 512 do best. One thread uses it at a time, and should keep
// it from tile to tile, with the memory that it works in.
//
// The bytes may differ between processors and releases. So they cannot identify a tile, and its numbers must.
class Encoder {
 public:
  explicit Encoder(const Kernels& kernels = fastest_kernels());

  // The shape must be valid. The bytes last until the next call.
  std::string_view encode(ConstTile tile, Effort effort = Effort::plain);

 private:
  // How far the two sections have been written.
  struct Mark {
    std::size_t factors, rest;
  };
  Mark mark() const { return {factors_.size(), rest_.size()}; }
  Bytes bytes_since(Mark start) const {
    return Bytes(factors_.size() - start.factors + rest_.size() - start.rest);
  }
  void go_back(Mark start) { factors_.resize(start.factors), rest_.resize(start.rest); }

  void write_tile(ConstTile tile);
  void write_tree(ConstTile tile);
  void write_node(ConstTile tile, Approximation approximation);
  bool write_apart(ConstTile tile, double cost_together);
  bool write_quarters(ConstTile tile, const Approximation& whole);
  bool write_predicted(ConstTile tile, Approximation& approximation);
  void write_unpredicted(ConstTile tile, bool may_compress);

  const Kernels& kernels_;
  CrossApproximator approximator_;
  Polisher polisher_;
  ResidualCode residual_;
  IntegerWriter integers_;
  PlainWriter plain_;
  Scratch<double> parts_;
  Effort effort_ = Effort::plain;
  std::string factors_, rest_, rival_, coded_;
};

}  // namespace farsolve::codec
