#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "examples/bem/mesh.hpp"

namespace farsolve::examples::bem {

// What an element adds to the three equations of a source, H·u = G·t.
struct Influence {
  Tensor block;  // of its unknowns
  Vec given;     // for the right-hand side
  Tensor h;

  [[gnu::always_inline]] static Influence of(const Kelvin::Integrals& integrals, bool supported, Vec given) {
    const auto& [g, h] = integrals;
    const Tensor if_supported = -1 * g;
    // By their bits. Given a branch, the compiler moves the arithmetic into it, and AVX2 has no masks for
    // that.
    const auto either = [mask = -std::uint64_t(supported)](double one, double other) {
      return std::bit_cast<double>((std::bit_cast<std::uint64_t>(one) & mask) |
                                   (std::bit_cast<std::uint64_t>(other) & ~mask));
    };
    const auto pick = [&](Vec one, Vec other) {
      return Vec{either(one.x, other.x), either(one.y, other.y), either(one.z, other.z)};
    };
    return {{pick(if_supported.x, h.x), pick(if_supported.y, h.y), pick(if_supported.z, h.z)},
            pick(-1 * (h * given), g * given),
            h};
  }
};

// The influences of elements that are far enough from a source to be integrated by their centres alone. Each
// number of a run of elements lies beside its like, so that a vector computes several, to the same bits.
class FarField {
 public:
  static constexpr Index kRun = 64;
  using Numbers = std::array<double, kRun>;

  struct Vecs {
    [[gnu::always_inline]] Vec operator[](Index k) const { return {x[k], y[k], z[k]}; }
    [[gnu::always_inline]] void set(Index k, Vec v) { x[k] = v.x, y[k] = v.y, z[k] = v.z; }

    Numbers x, y, z;
  };
  // Of a run. The plainer its elements are, the less there is to fetch and to compute.
  struct Kind {
    bool has_supports = false, has_loads = false;
  };
  struct alignas(64) Elements {
    Vecs centre, normal;
    Numbers area, supported;
    Vecs given;
    Numbers far_from;
  };
  // Three numbers for each element, as in a row of A. One more may be read.
  struct Triples {
    [[gnu::always_inline]] Vec operator[](Index k) const { return {at[3 * k], at[3 * k + 1], at[3 * k + 2]}; }
    [[gnu::always_inline]] void set(Index k, Vec v) {
      at[3 * k] = v.x, at[3 * k + 1] = v.y, at[3 * k + 2] = v.z;
    }

    alignas(64) std::array<double, 3 * kRun + 1> at = {};
  };
  // On one of the source's three equations.
  struct Row {
    [[gnu::always_inline]] void set(Index k, const Influence& all, int axis, Kind kind) {
      block.set(k, all.block[axis]);
      if (kind.has_loads) given[k] = all.given[axis];
      if (kind.has_supports) h.set(k, all.h[axis]);
    }

    Triples block;
    Numbers given;  // if any is loaded. A zero of either sign would leave a sum as it is
    Triples h;      // if any is supported. Otherwise it is the block
  };
  struct Influences {
    std::array<Row, 3> rows;
    Numbers is_near;  // if it has any. The rest then means nothing for that element
    bool has_near;
    Kind kind;
  };
  static constexpr int kAllAxes = -1;

  FarField(const Kelvin& kelvin, const std::vector<Element>& elements);

  // Of the elements from run · kRun on: on the equation of one axis, which costs half as much as all three.
  void compute(Vec source, Index run, int axis, Influences& out) const;

 private:
  struct Outline {
    Kind kind;
    double far_from = 0;  // the largest
  };

  Kelvin kelvin_;
  std::vector<Elements> runs_;
  std::vector<Outline> outlines_;
};

}  // namespace farsolve::examples::bem
