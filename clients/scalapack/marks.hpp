#pragma once

#include <map>
#include <mutex>
#include <string>

#include "clients/scalapack/distributed.hpp"

// Where ScaLAPACK would leave the factors, every number becomes a mark: a NaN whose spare bits stand for the
// job that has the matrix. A copy of the marks is as good as they are. They are signalling NaNs, which any
// arithmetic turns into quiet ones, so "factors" that a program has changed are never taken for the job's.
namespace farsolve::scalapack {

class Marks {
 public:
  static void put(const Grid& grid, const Submatrix& a, std::string_view id) {
    const uint64_t mark = kTag | (std::hash<std::string_view>()(id) & kJobBits);
    a.fill(grid, mark);
    try {
      const std::lock_guard lock(mutex_);
      const auto [place, is_new] = jobs_.try_emplace(mark, Job{std::string(id), a.rows, a.type});
      if (!is_new) place->second = {};  // it would stand for two jobs
    } catch (const std::bad_alloc&) {   // then the mark stands for no job
    }
  }

  // Whether this process's share begins with a mark, even one that has been computed with.
  static bool are_in(const Grid& grid, const Submatrix& a) {
    const Share down = a.row_share(grid), across = a.col_share(grid);
    return down.first_local() < down.end_local() && across.first_local() < across.end_local() &&
           (bits_of(*a.at(down.first_local(), across.first_local())) & kTagBits) == kTag;
  }

  // The job whose marks, all of them and unchanged, are `a`. Empty if there is none. Every process calls it.
  static std::string job_of(const Grid& grid, const Submatrix& a) {
    uint64_t own = 0;
    a.for_each_column(grid, [&](std::span<double> column) { own = bits_of(column[0]) & kJobBits; });
    // Some processes may hold nothing.
    const uint64_t high = grid.largest(int(own >> kHalf)), low = grid.largest(int(own % (1 << kHalf)));
    const uint64_t mark = kTag | high << kHalf | low;
    const Job job = find(mark);
    const bool fits = job.n == a.rows && job.type == a.type &&
                      a.all_numbers(grid, [&](const double& number) { return bits_of(number) == mark; });
    return grid.largest(!fits) ? "" : job.id;
  }

 private:
  // The tag's bits leave out the sign, and the bit that makes a NaN quiet.
  static constexpr uint64_t kTag = 0x7ff5'a000'0000'0000, kTagBits = 0x7ff7'f000'0000'0000;
  static constexpr int kHalf = 22;
  static constexpr uint64_t kJobBits = (uint64_t{1} << 2 * kHalf) - 1;

  struct Job {
    std::string id;
    int n, type;
  };

  static Job find(uint64_t mark) {
    const std::lock_guard lock(mutex_);
    const auto found = jobs_.find(mark);
    return found == jobs_.end() ? Job{} : found->second;
  }

  static inline std::mutex mutex_;
  static inline std::map<uint64_t, Job> jobs_;
};

}  // namespace farsolve::scalapack
