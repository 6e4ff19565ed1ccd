// Times hmat-oss beside our sequential low-rank LU, on one core: hmat_bench dam|bridge N
// Both factor the same scaled matrix in single precision, and the same refinement takes both to full
// accuracy. hmat-oss is given what it cannot do without: a place for each unknown, and any entry on demand.
#include <hmat/hmat.h>

#include <ctime>

#include "bench/numeric/commands.hpp"
#include "examples/bem/collocation.hpp"
#include "examples/bem/structures.hpp"
#include "numeric/low_rank/reference.hpp"
#include "numeric/refinement/local_system.hpp"

namespace farsolve::bench {
namespace {

using namespace numeric;

struct Model {
  Model(const examples::bem::Structure& structure, Index n) : stored(n, n), b(n, 1) {
    const examples::bem::Collocation collocation(structure, n);
    collocation.fill(0, stored.buffer().as<double>(), b.buffer().as<double>());
    for (const examples::bem::Element& element : collocation.mesh().elements) {
      for (int k = 0; k < 9; ++k) places.push_back(element.centre[k % 3]);
    }
  }
  RowBlock<double> rows() const { return {stored.data, b.rows, b.rows}; }

  Matrix<double> stored, b;
  std::vector<double> places;
};

class HierarchicalLu {
 public:
  HierarchicalLu(Model& model, double tolerance)
      : a_(model.rows()),
        analysis_{scaling_of(a_), scaling_of(a_, RowNorm::sum), low_rank::Tiling::natural(a_.n, a_.n)} {
    for (const int exponent : analysis_.balancing.row_exponents)
      row_factors_.push_back(std::ldexp(1, exponent));
    for (const int exponent : analysis_.balancing.col_exponents)
      col_factors_.push_back(std::ldexp(1, exponent));
    hmat_init_default_interface(&hmat_, HMAT_SIMPLE_PRECISION);
    hmat_.init();
    const hmat_cluster_tree_t* tree =
        hmat_create_cluster_tree(model.places.data(), 3, int(a_.n), hmat_create_clustering_median());
    matrix_ = hmat_.create_empty_hmatrix_admissibility(tree, tree, 0, hmat_create_admissibility_standard(3));
    hmat_.set_low_rank_epsilon(matrix_, tolerance);
    hmat_assemble_context_t context;
    hmat_assemble_context_init(&context);
    context.simple_compute = entry;
    context.user_context = this;
    context.compression = hmat_create_compression_aca_plus(tolerance);
    context.factorization = hmat_factorization_lu;
    context.progress = nullptr;
    require(hmat_.assemble_generic(matrix_, &context) == 0, "hmat-oss factors the matrix");
  }
  HierarchicalLu(const HierarchicalLu&) = delete;
  ~HierarchicalLu() { hmat_.destroy(matrix_); }

  Index entries() const {
    hmat_info_t info;
    hmat_.get_info(matrix_, &info);
    return Index(info.compressed_size);
  }

  // It has no adjoint solve. A plain one stands in, which can only spoil the estimate of the condition.
  RemoteSystem<double> as_system() const {
    RemoteSystem<double> system =
        local_system<double>(a_, analysis_.scaling, 0x1p-24, [this](Op, View<const double> b) {
          const Matrix<float> y = analysis_.to_positions<double>(Op::plain, b);
          hmat_.solve_systems(matrix_, y.data, int(y.cols));
          return analysis_.from_positions<double>(Op::plain, y);
        });
    system.rough = true;
    return system;
  }

 private:
  static void entry(void* context, int i, int j, void* result) {
    const auto& self = *static_cast<const HierarchicalLu*>(context);
    *static_cast<double*>(result) = self.a_.row(i)[j] * self.row_factors_[i] * self.col_factors_[j];
  }

  const RowBlock<double> a_;
  const low_rank::Analysis analysis_;
  std::vector<double> row_factors_, col_factors_;
  hmat_interface_t hmat_;
  hmat_matrix_t* matrix_;
};

double cpu_seconds() { return double(std::clock()) / CLOCKS_PER_SEC; }

void measure(std::string_view solver, double tolerance, const Model& model, const auto& factor) {
  const double start = cpu_seconds();
  const auto lu = factor();
  const double factored = cpu_seconds();
  const Answer<double> answer = find_answer(lu.as_system(), model.b);
  fmt::print("{},{:g},{:.2f},{},{},{:.1e},{:.2f},{:.2f}\n", solver, tolerance,
             100 * double(lu.entries()) / double(model.b.rows * model.b.rows), name_of(answer.verdict),
             answer.passes, answer.componentwise_error, factored - start, cpu_seconds() - factored);
}

}  // namespace
}  // namespace farsolve::bench

int main(int argc, char** argv) {
  using namespace farsolve;
  using namespace bench;
  require(argc == 3 && std::stol(argv[2]) % 3 == 0, "the arguments are dam or bridge, and a multiple of 3");
  const auto build = argv[1] == std::string_view("dam") ? examples::bem::dam : examples::bem::bridge;
  Model model(build(examples::Noise(1)), std::stol(argv[2]));
  fmt::print("solver,tolerance,entries_percent,verdict,passes,componentwise,factor_cpu_s,refine_cpu_s\n");
  measure("farsolve", low_rank::Accuracy().tolerance, model, [&] {
    const auto a = low_rank::LocalMatrix<double>::of(model.rows());
    return low_rank::ReferenceLu<double>(a, low_rank::analyse(a, 512), {});
  });
  for (const double tolerance : {1e-2, 1e-3, 1e-4})
    measure("hmat-oss", tolerance, model, [&] { return HierarchicalLu(model, tolerance); });
}
