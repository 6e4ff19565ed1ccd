#pragma once

#include <cstdint>
#include <string>

#include "clients/c/farsolve.h"

// Where LAPACK would leave the factors, every number becomes a mark: a NaN whose spare bits stand for the job
// that has the matrix. A copy of the marks is as good as they are. They are signalling NaNs, which any
// arithmetic turns into quiet ones, so "factors" that a program has changed are never taken for the job's.
//
// All arrays here are stored by columns. Numbers are handled by their bits, since a program may trap on a
// NaN.
namespace farsolve::stand_in {

// A program that wants the determinant's sign may count the pivots that are negative, or those that are not
// positive. A NaN is only the second. So the diagonal has an even number of them: of an odd order, its second
// entry is +∞.
struct MarkedArray : farsolve_array {
  // `second` is where A(2, 2) lies, if this share of a matrix of order n has it.
  MarkedArray(const farsolve_array& share, int64_t n, void* second);
  MarkedArray(const farsolve_array& whole);

  char* infinity = nullptr;
};

struct Marks {
  static constexpr int kKeyBits = 44;

  static Marks fresh();
  // Those that `a` would have, by its first row. Of an empty array, the key is 0.
  static Marks read(const farsolve_array& a);
  // Whether `a` begins with any mark, even one that has been computed with.
  static bool begin(const farsolve_array& a);
  // Whether its first or last column has any. A program may have changed the others, or its first entry.
  static bool border(const farsolve_array& a);
  // Whether these eight bytes may have a mark of any key and type.
  static bool may_be_in(uint64_t bytes);
  // A float has room for only a part of the key, so the columns take turns.
  static int fewest_columns(int type);

  // So they find their job from any process, and in a later run.
  std::string job_id() const;
  void put_in(const MarkedArray& a) const;
  bool are_all_of(const MarkedArray& a) const;
  // Whether these eight bytes have one of them.
  bool include(int type, uint64_t bytes) const;

  uint64_t key = 0;  // 0 stands for a factorisation that has failed
};

int64_t column_bytes(const farsolve_array& a);
uint64_t checksum_of(const farsolve_array& a);
bool is_finite(const farsolve_array& a);
void fill_with_nans(const farsolve_array& a);

}  // namespace farsolve::stand_in
