#pragma once

#include "examples/bem/far_field.hpp"
#include "examples/example.hpp"

namespace farsolve::examples::bem {

// Somigliana's identity, c·u(p) + ∫T·u = ∫U·t, at the centre p of each of ⌊n/3⌋ constant elements.
// Unknowns 3e to 3e + 2 are element e's displacement, or its traction if it is supported. The last
// n mod 3 unknowns are the x and y displacement of the gauge, from the same identity at that point.
class Collocation : public Example {
 public:
  Collocation(const Structure& structure, Index n);

  const Mesh& mesh() const { return mesh_; }

  void fill_block(std::span<const Index> rows, std::span<const Index> columns,
                  std::span<double> a) const override;
  bool has_cheap_blocks() const override { return true; }

 private:
  using ThreeRows = std::array<double*, 3>;  // null if it is not wanted

  void fill_rows(Index first_row, std::span<double> a, std::span<double> b) const override;
  Vec collocate(Index point, ThreeRows rows) const;

  Kelvin kelvin_;
  Mesh mesh_;
  Vec gauge_;
  FarField far_field_;
};

// A Collocation, or for an n too small to give each face an element, a corner of the coarsest one.
std::unique_ptr<Example> discretise(const Structure& structure, Index n);

}  // namespace farsolve::examples::bem
