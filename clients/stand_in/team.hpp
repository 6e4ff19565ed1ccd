#pragma once

#include <cstdint>
#include <new>
#include <span>
#include <vector>

#include "clients/c/farsolve.h"

namespace farsolve::stand_in {

// The processes that hold a matrix between them. Each makes every call. Under LAPACK there is only one.
class Team {
 public:
  using Fold = long double (*)(long double, long double);

  virtual ~Team() = default;
  virtual bool is_root() const { return true; }
  virtual bool is_alone() const { return true; }
  virtual int largest(int number) const { return number; }
  virtual void broadcast(double*, int) const {}
  // Combines every process's numbers into the root's.
  virtual void fold_at_root(std::span<long double>, Fold) const {}

  // With enough to spare for the few vectors of order n that every process needs afterwards.
  bool all_have_memory(int64_t n, const auto& allocate) const {
    bool is_short = false;
    try {
      allocate();
      ::operator delete(::operator new(256 * n + (1 << 20)));
    } catch (const std::bad_alloc&) {
      is_short = true;
    }
    return !largest(is_short);
  }
};

// What one process holds of a matrix, stored by columns, and which rows and columns those are.
struct Piece {
  farsolve_array numbers;
  std::vector<int64_t> rows, cols;
};

}  // namespace farsolve::stand_in
