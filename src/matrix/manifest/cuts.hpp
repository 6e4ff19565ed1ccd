#pragma once

#include <memory>

#include "codec/slabs/cut.hpp"
#include "store/store.hpp"

// The cuts of coded matrices. A worker reads each once, and remembers the last few by their SHA-256.
namespace farsolve::matrix {

// It follows the slabs in the matrix's bucket.
store::BlockId cut_block(const std::string& bucket, const pb::Coding& coding);

// Of the matrix of order n in that bucket, without its patches. Waits in a fiber, and throws Failure.
std::shared_ptr<const codec::Cut> read_cut(store::Store& store, const std::string& bucket,
                                           const pb::Coding& coding, Index n, Dtype dtype);
inline std::shared_ptr<const codec::Cut> read_cut(store::Store& store, const pb::StoredMatrix& matrix,
                                                  Index n) {
  return read_cut(store, matrix.bucket(), matrix.coding(), n, matrix.dtype());
}

// The encoded cut, in the same way.
Buffer read_cut_bytes(store::Store& store, const std::string& bucket, const pb::Coding& coding, Index n,
                      Dtype dtype);

// Checks bytes that anybody may have written, and remembers their cut. Fails with corrupt.
struct LearnedCut {
  pb::Coding coding;
  std::shared_ptr<const codec::Cut> cut;
};
LearnedCut learn_cut(store::Store& store, const Buffer& bytes, Index n, Dtype dtype);

}  // namespace farsolve::matrix
