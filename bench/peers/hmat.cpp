// Times hmat-oss on a whole job: hmat_bench dam|bridge N SEED [FINE ROUGH]
// It is given the unknowns' places and a vectorised routine for the entries, and never forms A. GMRES runs on
// an H-matrix of tolerance FINE, with the LU of one of tolerance ROUGH, and exact passes correct x until its
// componentwise error is 1e-9. The passes use every core. The library has no parallel LU.
#include <hmat/hmat.h>

#include <atomic>
#include <ctime>
#include <numeric>
#include <thread>

#include "bench/peers/hmat_entries.hpp"
#include "examples/bem/structures.hpp"

namespace farsolve::bench {
namespace {

using Vector = std::vector<double>;

constexpr double kTarget = 1e-9, kEta = 3;
constexpr int kLeaf = 200, kMostSteps = 200, kMostPasses = 12;

// visit(i, row i of A, b_i)
void pass_over(const examples::Example& model, const auto& visit) {
  constexpr Index kRows = 6;
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  std::atomic<Index> next = 0;
  std::vector<std::jthread> threads;
  for (int core = 0; core < CPU_COUNT(&cores); ++core) {
    threads.emplace_back([&, n = model.n()] {
      Vector a(kRows * n), b(kRows);
      for (Index first; (first = next.fetch_add(kRows)) < n;) {
        const Index rows = std::min(kRows, n - first);
        model.fill(first, std::span(a).first(rows * n), std::span(b).first(rows));
        for (Index i = 0; i < rows; ++i) visit(first + i, std::span(a).subspan(i * n, n), b[i]);
      }
    });
  }
}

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

class Hierarchical {
 public:
  Hierarchical(const examples::bem::Mesh& mesh, examples::bem::Material material, const Vector& diagonal,
               const Vector& scales, double fine, double rough) {
    Vector places;
    for (const examples::bem::Element& element : mesh.elements) {
      for (int k = 0; k < 9; ++k) places.push_back(element.centre[k % 3]);
    }
    hmat_init_default_interface(&hmat_, HMAT_SIMPLE_PRECISION);
    hmat_.init();
    const hmat_cluster_tree_t* tree =
        hmat_create_cluster_tree(places.data(), 3, int(scales.size()),
                                 hmat_create_clustering_max_dof(hmat_create_clustering_median(), kLeaf));
    Entries entries(mesh, material, diagonal, scales, {hmat_cluster_get_indices(tree), scales.size()});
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
    block.entries->fill(block.row + row, rows, block.col + col, cols, static_cast<double*>(out));
  }

  hmat_interface_t hmat_;
  hmat_matrix_t *fine_, *rough_;
};

int run(const examples::bem::Structure& structure, Index n, double fine, double rough) {
  const Instant began = std::chrono::steady_clock::now();
  const auto cpu_s = [] { return double(std::clock()) / CLOCKS_PER_SEC; };
  const examples::bem::Collocation model(structure, n);
  Vector diagonal(3 * n), scales(n), b(n), x(n);
  pass_over(model, [&](Index i, std::span<const double> row, double load) {
    std::copy_n(&row[i - i % 3], 3, &diagonal[3 * i]);
    scales[i] = 1 / std::abs(row[i]), b[i] = load;
  });
  const double before_s = cpu_s();
  Hierarchical matrix(model.mesh(), structure.material, diagonal, scales, fine, rough);
  const double library_s = cpu_s() - before_s;

  Vector r = b, errors(n);
  for (int passes = 1; passes <= kMostPasses; ++passes) {
    const Vector correction = matrix.solve(r, fine);
    for (Index j = 0; j < n; ++j) x[j] += scales[j] * correction[j];
    const double wall_s = Seconds(std::chrono::steady_clock::now() - began).count(),
                 used_s = cpu_s();  // the pass that accepts x is not counted
    pass_over(model, [&](Index i, std::span<const double> row, double) {
      const auto [sum, size] = products(row, x);
      r[i] = b[i] - sum, errors[i] = std::abs(r[i]) / (size + std::abs(b[i]));
    });
    if (!std::ranges::all_of(errors, [](double error) { return error <= kTarget; })) continue;
    fmt::print(
        "hmat-oss {:.2f} s, {:.2f} CPU-seconds, of which {:.2f} to compress and factor; {} passes, {} steps, "
        "componentwise error {:.1e}: PASSED\n",
        wall_s, used_s, library_s, passes, matrix.steps, std::ranges::max(errors));
    return 0;
  }
  fmt::print("hmat-oss reached only {:.1e}: FAILED\n", std::ranges::max(errors));
  return 1;
}

}  // namespace
}  // namespace farsolve::bench

int main(int argc, char** argv) {
  using namespace farsolve;
  require(argc == 4 || argc == 6, "the arguments are dam or bridge, n, a seed, and perhaps two tolerances");
  const auto build = argv[1] == std::string_view("dam") ? examples::bem::dam : examples::bem::bridge;
  const Index n = std::stol(argv[2]) / 3 * 3;
  return bench::run(build(examples::Noise(std::stoul(argv[3]))), n, argc == 6 ? std::stod(argv[4]) : 1e-4,
                    argc == 6 ? std::stod(argv[5]) : 3e-2);
}
