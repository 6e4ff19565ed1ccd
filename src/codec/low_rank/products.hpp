#pragma once

#include "codec/base/scratch.hpp"
#include "codec/base/tile.hpp"
#include "codec/kernels/kernels.hpp"

// Products of real matrices, by the prediction's kernel, since the client has no BLAS.
namespace farsolve::codec {

struct Operand {
  Operand(const double* data, Index rows, Index cols, Index row_stride, Index col_stride)
      : data(data), rows(rows), cols(cols), row_stride(row_stride), col_stride(col_stride) {}
  Operand(Tile x) : Operand(x.data, x.shape.rows, x.shape.row_numbers(), x.stride, 1) {}

  const double* data;
  Index rows, cols, row_stride, col_stride;
};

inline Operand transposed(Operand x) { return {x.data, x.cols, x.rows, x.col_stride, x.row_stride}; }

// The rows of c must have room for whole runs.
class Products {
 public:
  explicit Products(const Kernels& kernels) : kernels_(kernels) {}

  void multiply(Operand a, Operand b, Tile c) { product(a, b, c, false); }  // c = a·b
  void subtract(Operand a, Operand b, Tile c) { product(a, b, c, true); }   // c −= a·b

 private:
  void product(Operand a, Operand b, Tile c, bool subtracts);

  const Kernels& kernels_;
  Scratch<double> packed_a_, packed_b_;
};

}  // namespace farsolve::codec
