#include "numeric/onednn.hpp"

#include <omp.h>
#include <oneapi/dnnl/dnnl.h>
#include <oneapi/dnnl/dnnl_debug.h>

#include <new>

#include "numeric/subnormals.hpp"

namespace farsolve::numeric::onednn {
namespace {

template <class T>
Index leading(View<T> a) {
  return std::max(a.stride, a.rows);
}

void check(dnnl_status_t status) {
  if (status == dnnl_out_of_memory) throw std::bad_alloc();
  require(status == dnnl_success, "oneDNN accepts a product");
}

}  // namespace

void subtract_product(View<float> c, Op op, View<const float> a, View<const float> b) {
  const auto [outer, inner] = op == Op::plain ? std::pair(a.rows, a.cols) : std::pair(a.cols, a.rows);
  require(outer == c.rows && inner == b.rows && b.cols == c.cols, "the shapes of a product agree");
  if (c.rows == 0 || c.cols == 0 || inner == 0) return;
  omp_set_num_threads(1);  // each thread has its own limit
  [[maybe_unused]] const FlushSubnormals mode;
  // oneDNN's matrices are row-major: Cᵀ -= Bᵀ·op(A)ᵀ
  check(dnnl_sgemm('N', op == Op::plain ? 'N' : 'T', c.cols, c.rows, inner, -1, b.data, leading(b), a.data,
                   leading(a), 1, c.data, leading(c)));
}

const char* instruction_set() { return dnnl_cpu_isa2str(dnnl_get_effective_cpu_isa()); }

}  // namespace farsolve::numeric::onednn
