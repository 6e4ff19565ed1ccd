// Times hmat-oss on a whole job, on one core: hmat_bench dam|bridge N SEED [FINE ROUGH]
// It is given the points and the entries of examples/models/dam.c, and never forms A. GMRES runs on an
// H-matrix of tolerance FINE, with the LU of one of tolerance ROUGH, and exact passes correct x. It reports
// when the componentwise error is 1e-9, and when it is as small as farsolve leaves it.
#include <farsolve_model.h>
#include <hmat/hmat.h>

#include <algorithm>
#include <ctime>
#include <numeric>

#include "core/vectorize.hpp"
#include "examples/bem/mesh_file.hpp"
#include "numeric/range.hpp"

namespace farsolve::bench {
namespace {

using Vector = std::vector<double>;

constexpr std::array kTargets{1e-9, 1e-14};
constexpr double kEta = 3;
constexpr int kLeaf = 200, kMostSteps = 200, kMostPasses = 12;

// Σ a·x and Σ |a·x|.
FARSOLVE_VECTORIZED std::pair<double, double> products(std::span<const double> a, std::span<const double> x) {
  constexpr std::size_t kLanes = 32;
  double sums[kLanes] = {}, sizes[kLanes] = {};
  std::size_t j = 0;
  for (; j + kLanes <= a.size(); j += kLanes) {
    for (std::size_t k = 0; k < kLanes; ++k)
      sums[k] += a[j + k] * x[j + k], sizes[k] += std::abs(a[j + k] * x[j + k]);
  }
  for (; j < a.size(); ++j) sums[0] += a[j] * x[j], sizes[0] += std::abs(a[j] * x[j]);
  return {std::reduce(sums, sums + kLanes), std::reduce(sizes, sizes + kLanes)};
}

void add(double factor, const Vector& x, Vector& y) {
  for (std::size_t i = 0; i < x.size(); ++i) y[i] += factor * x[i];
}

// On faces that lie along the axes, the library's ACA+ misses whole components, and x never converges. So it
// gets the same body turned. See examples/models/mesh.h for the layout.
Vector turned(Vector mesh) {
  constexpr std::size_t kGauge = 5, kFirstFacet = 8, kFacet = 16;
  constexpr std::array<std::size_t, 5> kVectorsOfFacet{0, 3, 6, 9, 13};
  const auto turn = [](double* v) {
    for (int k = 0; k < 3; ++k) {
      const double a = v[k], b = v[(k + 1) % 3];
      v[k] = 0.8 * a - 0.6 * b, v[(k + 1) % 3] = 0.6 * a + 0.8 * b;
    }
  };
  turn(&mesh[kGauge]);
  for (std::size_t facet = kFirstFacet; facet < mesh.size(); facet += kFacet) {
    for (const std::size_t place : kVectorsOfFacet) turn(&mesh[facet + place]);
  }
  return mesh;
}

class Model {
 public:
  explicit Model(Vector mesh) : mesh_(std::move(mesh)) {
    require(farsolve_model_open(mesh_.data(), mesh_.size() * sizeof(double), 0, &model_) == 0,
            "the model opens");
    all_.resize(model_.n), b.resize(model_.n);
    std::iota(all_.begin(), all_.end(), 0);
    farsolve_model_rhs(&model_, all_.data(), model_.n, b.data());
    for (Index first = 0; first < model_.n; first += kDiagonalAtOnce) {
      const auto some = run(first, kDiagonalAtOnce);
      const double* const block = fill(some, some);
      for (std::size_t k = 0; k < some.size(); ++k)
        scales.push_back(1 / std::abs(block[k * (some.size() + 1)]));
    }
  }

  Vector points() const { return {model_.points, model_.points + 3 * model_.n}; }

  // Row after row, until the next call.
  const double* fill(std::span<const Index> rows, std::span<const Index> cols) {
    block_.resize(std::max(block_.size(), rows.size() * cols.size()));
    farsolve_model_fill(&model_, rows.data(), std::ssize(rows), cols.data(), std::ssize(cols), block_.data());
    return block_.data();
  }

  // r ← b − A·x. Returns the componentwise error.
  double pass(const Vector& x, Vector& r) {
    r = b;
    Vector sizes(b.size());
    for (Index top = 0; top < model_.n; top += kTileRows) {
      for (Index left = 0; left < model_.n; left += kTileColumns) {
        const auto rows = run(top, kTileRows), cols = run(left, kTileColumns);
        for (const double* row = fill(rows, cols); const Index i : rows) {
          const auto [sum, size] = products({row, cols.size()}, {&x[left], cols.size()});
          r[i] -= sum, sizes[i] += size, row += cols.size();
        }
      }
    }
    double worst = 0;
    for (Index i = 0; i < model_.n; ++i)
      worst = numeric::worst(worst, std::abs(r[i]) / (sizes[i] + std::abs(b[i])));
    return worst;
  }

  Vector b, scales;  // the tractions' columns are scaled to the size of the displacements'

 private:
  static constexpr Index kDiagonalAtOnce = 96, kTileRows = 96, kTileColumns = 768;

  std::span<const Index> run(Index first, Index count) const {
    return std::span(all_).subspan(first, std::min(count, model_.n - first));
  }

  const Vector mesh_;
  farsolve_model model_{};
  std::vector<Index> all_;
  Vector block_;
};

class Hierarchical {
 public:
  Hierarchical(Model& model, double fine, double rough) {
    Vector places = model.points();
    hmat_init_default_interface(&hmat_, HMAT_SIMPLE_PRECISION);
    hmat_.init();
    const hmat_cluster_tree_t* tree =
        hmat_create_cluster_tree(places.data(), 3, int(model.b.size()),
                                 hmat_create_clustering_max_dof(hmat_create_clustering_median(), kLeaf));
    const int* const order = hmat_cluster_get_indices(tree);
    Entries entries{model, {order, order + model.b.size()}};
    fine_ = hmat_.create_empty_hmatrix_admissibility(tree, tree, 0, hmat_create_admissibility_standard(kEta));
    hmat_.set_low_rank_epsilon(fine_, fine);
    hmat_assemble_context_t assembly;
    hmat_assemble_context_init(&assembly);
    assembly.prepare = prepare, assembly.block_compute = compute, assembly.user_context = &entries;
    assembly.compression = hmat_create_compression_aca_plus(fine), assembly.progress = nullptr;
    require(hmat_.assemble_generic(fine_, &assembly) == 0, "hmat-oss compresses the matrix");

    rough_ = hmat_.copy(fine_);
    hmat_.set_low_rank_epsilon(rough_, rough);
    hmat_.truncate(rough_);
    hmat_factorization_context_t lu{hmat_factorization_lu, nullptr};
    require(hmat_.factorize_generic(rough_, &lu) == 0, "hmat-oss factors the matrix");
  }

  // By GCR, the equal of flexible GMRES.
  Vector solve(Vector r, double tolerance) {
    const double goal = tolerance * tolerance * products(r, r).first;
    Vector x(r.size());
    std::vector<std::pair<Vector, Vector>> directions;  // and their orthogonal images
    for (; products(r, r).first > goal && std::ssize(directions) < kMostSteps; ++steps) {
      const double unit = std::sqrt(products(r, r).first);
      std::vector<float> z(r.size()), product(r.size());
      std::ranges::transform(r, z.begin(), [&](double value) { return value / unit; });
      float one = 1, zero = 0;
      hmat_.solve_systems(rough_, z.data(), 1);
      hmat_.gemv('N', &one, fine_, z.data(), &zero, product.data(), 1);
      Vector direction(z.begin(), z.end()), image(product.begin(), product.end());
      for (const auto& [earlier, its_image] : directions) {
        const double overlap = products(image, its_image).first / products(its_image, its_image).first;
        add(-overlap, earlier, direction), add(-overlap, its_image, image);
      }
      const double length = products(image, r).first / products(image, image).first;
      add(length, direction, x), add(-length, image, r);
      directions.emplace_back(std::move(direction), std::move(image));
    }
    return x;
  }

  Index steps = 0;

 private:
  struct Entries {
    Model& model;
    std::vector<Index> order;
  };
  struct Block {
    Entries* entries;
    Index row, col;
  };

  static void prepare(int row, int, int col, int, int*, int*, int*, int*, void* entries,
                      hmat_block_info_t* info) {
    info->user_data = new Block{static_cast<Entries*>(entries), row, col};
    info->release_user_data = [](void* block) { delete static_cast<Block*>(block); };
  }
  static void compute(void* of, int row, int rows, int col, int cols, void* out) {
    const Block& block = *static_cast<Block*>(of);
    auto& [model, order] = *block.entries;
    const auto columns = std::span(order).subspan(block.col + col, cols);
    const double* const entries = model.fill(std::span(order).subspan(block.row + row, rows), columns);
    for (Index j = 0; j < cols; ++j) {
      const double scale = model.scales[columns[j]];
      for (Index i = 0; i < rows; ++i)
        static_cast<double*>(out)[j * rows + i] = entries[i * cols + j] * scale;
    }
  }

  hmat_interface_t hmat_;
  hmat_matrix_t *fine_, *rough_;
};

int run(Vector mesh, double fine, double rough) {
  const Instant began = std::chrono::steady_clock::now();
  const auto cpu_s = [] { return double(std::clock()) / CLOCKS_PER_SEC; };
  Model model(turned(std::move(mesh)));
  const double before_s = cpu_s();
  Hierarchical matrix(model, fine, rough);
  const double library_s = cpu_s() - before_s;

  Vector r = model.b, x(r.size());
  double error = 1;
  int passes = 0;
  for (const double target : kTargets) {
    for (; error > target && passes < kMostPasses; ++passes) {
      const Vector correction = matrix.solve(r, fine);
      for (std::size_t j = 0; j < x.size(); ++j) x[j] += model.scales[j] * correction[j];
      error = model.pass(x, r);
    }
    fmt::print(
        "hmat-oss {:.2f} s, {:.2f} CPU-seconds, of which {:.2f} to compress and factor; {} passes, {} steps, "
        "componentwise error {:.1e}: {}\n",
        Seconds(std::chrono::steady_clock::now() - began).count(), cpu_s(), library_s, passes, matrix.steps,
        error, error <= target ? "PASSED" : "FAILED");
    std::fflush(stdout);
  }
  return error <= kTargets.back() ? 0 : 1;
}

}  // namespace
}  // namespace farsolve::bench

int main(int argc, char** argv) {
  using namespace farsolve;
  require(argc == 4 || argc == 6, "the arguments are dam or bridge, n, a seed, and perhaps two tolerances");
  return bench::run(examples::bem::mesh_file(argv[1], std::stol(argv[2]), std::stoul(argv[3])).value(),
                    argc == 6 ? std::stod(argv[4]) : 1e-4, argc == 6 ? std::stod(argv[5]) : 3e-2);
}
