#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>

#include "clients/stand_in/marks.hpp"
#include "clients/stand_in/memory_search.hpp"

namespace farsolve::stand_in {

// Factors that the cluster holds, found by the marks that stand for them. Any thread may make any call.
//
// The cluster has the only copy of such a matrix, and LAPACK has no call that says when it is done with one.
// So:
//  1. A is overwritten only by conclude(), and only once the cluster has saved it.
//  2. A matrix whose marks the program has seen is never deleted. Each process that has made or used
//     them pins it, while they may be in its memory, or a child that it has forked meanwhile lives. After the
//     last, it stays while there is room, and a solve pins it again.
class Factors {
 public:
  static constexpr char kKeep[] = "12h";  // after a crash

  // For the process that has committed the job, and whose wait for it has given `code`. Returns that, or why
  // the matrix cannot be held.
  static int secure(const char* routine, farsolve_job handle, int code, bool pin_outlasts_program = false);
  // Likewise. Sets whether the matrix is real, and has a negative determinant.
  static int read_sign(const char* routine, farsolve_job handle, int code, bool& is_negative);
  // For every process, with the code of secure() and its share of A. Takes over `handle`, which is 0 in the
  // others. The matrix is pinned for at least as long as the result lives.
  static std::shared_ptr<Factors> conclude(int code, Marks marks, const MarkedArray& a, int64_t n,
                                           farsolve_job handle);
  // Whether conclude() has left `a`, so that it has no factors.
  static bool stands_in(const farsolve_array& a);
  // For marks that are all of `a`. Says why, if they stand for no matrix of that order and type.
  static std::shared_ptr<Factors> find(const char* routine, Marks marks, const farsolve_array& a, int64_t n);
  // Unpins those whose marks are found to have left the memory. With little effort, it only now and then
  // looks for those that are tiny beside the process's memory.
  enum class Effort { little, any };
  static void release_superseded(Effort effort = Effort::little);
  // For a program that has no call to use them with.
  static void unpin_all();
  // Whether the matrices that this program has pinned have so many entries. It may ask the cluster.
  static bool has_pinned(int64_t least_entries);
  // Deletes a matrix whose marks the program will never see.
  static void discard(const farsolve_array& a);
  // Then the program is set up rightly and well under way, and its factorisations wait through any outage.
  static bool were_ever_held();

  Factors(const farsolve_array& a, int64_t n, farsolve_job handle);
  ~Factors();

  // Overwrites b with x, or says why not. The program no longer has A, so this waits through any outage.
  // Returns one of farsolve.h's codes.
  enum class Warn { once, never };
  int solve(const char* routine, char trans, const farsolve_array& b, Warn warn = Warn::once);

 private:
  static void release_among(bool (*may_go)(const Factors&), Effort effort);
  static std::shared_ptr<Factors> enter(Marks marks, const farsolve_array& a, int64_t n, farsolve_job handle);

  const int64_t n_;
  const int type_;
  const Footprint footprint_;
  const farsolve_job handle_;
  const pid_t process_;                           // whose handle it is
  std::atomic<bool> is_passing_through_ = false;  // it was not factored here, and has come only once
  std::atomic<bool> has_warned_ = false;
};

}  // namespace farsolve::stand_in
