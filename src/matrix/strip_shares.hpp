#pragma once

#include <map>

#include "matrix/rows.hpp"
#include "numeric/system/products.hpp"

// Two holders of a strip can multiply it together. It is cut into *shares* of its columns. One holder goes
// through them forwards and the other backwards, and each tells the other its sums, so they stop where they
// meet. Either then adds up all shares in one order, and has the bits that it would have had alone.
namespace farsolve::matrix {

// With more, the sums are too many to send, and wider tiles are quicker.
inline constexpr Index kMostSharedColumns = 32;

// What one worker knows of the shares in the latest pass. Calls wait in a fiber, and throw Failure.
class StripShares {
 public:
  struct Share {
    Buffer sums;
    std::uint64_t basis = 0;  // a checksum of all that they depend on, but for the entries
    Digest content = {};      // of those, if the product is exact
  };
  struct Pass {
    Index number;
    std::uint64_t basis;
  };
  using Tell = std::function<void(Index number, const Share&)>;

  // As multiply() in part_products.hpp, for a source with a cut. The summation is working, or near. Another
  // holder's share serves only if it has the same basis, and the content that the part's digest states.
  template <numeric::Entry E>
  Buffer multiply(const Rows& rows, const Part& part, const numeric::Scaling& scaling, numeric::In<E> x,
                  numeric::Summation summation, Pass pass, bool backwards, const Tell& tell);
  // From another holder. Passes count upwards, and each has one X.
  void take(const Shape& shape, Index pass, Index part, Index number, Share share);

 private:
  Index pass_ = 0;
  std::map<std::pair<Index, Index>, Share> known_;  // by part and number
};

}  // namespace farsolve::matrix
