#pragma once

#include <vector>

#include "core/vectorize.hpp"
#include "examples/bem/collocation.hpp"

namespace farsolve::bench {

// A collocation model's matrix as an H-matrix library asks for it: any run of a row or of a column, in the
// library's order of the unknowns. The tractions' columns are scaled to the size of the displacements'.
class Entries {
 public:
  using Vec = examples::bem::Vec;

  // `diagonal` has each row's three entries in its own element's columns.
  Entries(const examples::bem::Mesh& mesh, examples::bem::Material material, std::span<const double> diagonal,
          std::span<const double> scales, std::span<const int> order)
      : mesh_(mesh),
        kelvin_(material),
        material_(material),
        diagonal_(diagonal),
        scales_(scales),
        order_(order) {
    for (const int unknown : order) {
      const examples::bem::Element& element = mesh.elements[unknown / 3];
      for (int k = 0; k < 3; ++k) {
        centre_[k].push_back(element.centre[k]), normal_[k].push_back(element.normal[k]);
        axis_[k].push_back(unknown % 3 == k);
      }
      weight_.push_back(element.area * scales[unknown]), supported_.push_back(element.supported);
      reach_.push_back(std::pow(kFarDiameters * element.diameter, 2));
    }
  }

  // Column after column.
  void fill(Index row, Index rows, Index col, Index cols, double* out) {
    if (rows == 1) return fill_run<false>(row, col, cols, out);
    for (Index j = 0; j < cols; ++j) fill_run<true>(row, col + j, rows, out + j * rows);
  }

 private:
  static constexpr double kFarDiameters = 6;

  template <bool down>
  void fill_run(Index row, Index col, Index count, double* out) {
    fill_far<down>(row, col, count, out);
    for (Index k = 0; k < count; ++k) {
      if (std::isnan(out[k])) out[k] = near_entry(order_[row + down * k], order_[col + !down * k]);
    }
  }

  // One entry of Kelvin's tensors for each pair, or NaN if they are too near for that.
  template <bool down>
  FARSOLVE_VECTORIZED void fill_far(Index row, Index col, Index count, double* __restrict out) const {
    const double nu = material_.poisson, of_t = 1 / (8 * std::numbers::pi * (1 - nu)),
                 of_u = of_t * (1 + nu) / material_.young_pa;
    const auto at = [](const std::vector<double>(&all)[3], Index k) __attribute__((always_inline)) {
      return Vec{all[0][k], all[1][k], all[2][k]};
    };
    for (Index k = 0; k < count; ++k) {
      const Index i = row + down * k, j = col + !down * k;
      const Vec r = at(centre_, j) - at(centre_, i), n = at(normal_, j), a = at(axis_, i), b = at(axis_, j);
      const double square = dot(r, r), inverse = 1 / std::sqrt(square), same = dot(a, b);
      const double ea = dot(r, a) * inverse, eb = dot(r, b) * inverse, en = dot(r, n) * inverse;
      const double u = of_u * ((3 - 4 * nu) * same + ea * eb);
      const double t =
          of_t * inverse *
          (en * ((1 - 2 * nu) * same + 3 * ea * eb) + (1 - 2 * nu) * (dot(n, a) * eb - ea * dot(n, b)));
      out[k] = -weight_[j] * inverse * (t + supported_[j] * (u - t)) + (square < reach_[j] ? NAN : 0.);
    }
  }

  double near_entry(Index i, Index j) {
    if (i / 3 == j / 3) return diagonal_[3 * i + j % 3] * scales_[j];
    auto& [pair, block] = recent_[(i / 3 * 61 + j / 3) % recent_.size()];
    if (pair != std::pair(i / 3, j / 3)) {
      const auto [g, h] = kelvin_.integrate(mesh_.elements[i / 3].centre, mesh_.shapes[j / 3]);
      pair = {i / 3, j / 3}, block = mesh_.elements[j / 3].supported ? -1 * g : h;
    }
    return block[i % 3][j % 3] * scales_[j];
  }

  const examples::bem::Mesh& mesh_;
  const examples::bem::Kelvin kelvin_;
  const examples::bem::Material material_;
  const std::span<const double> diagonal_, scales_;
  const std::span<const int> order_;
  std::vector<double> centre_[3], normal_[3], axis_[3], weight_, supported_, reach_;
  std::vector<std::pair<std::pair<Index, Index>, examples::bem::Tensor>> recent_{8191};
};

}  // namespace farsolve::bench
