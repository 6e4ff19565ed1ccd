#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "clients/stand_in/marks.hpp"
#include "clients/stand_in/memory_search.hpp"

namespace farsolve::stand_in {

// Factors that the cluster holds, found by the marks that stand for them. Any thread may make any call.
//
// LAPACK has no call that frees factors, and an array's address says nothing: LAPACKE and SciPy factor every
// matrix in a temporary one. So factors are held for as long as their marks are anywhere in the program's
// memory (journal/1615).
class Factors {
 public:
  // Overwrites `a`, which is this process's share of the saved matrix of job `id`, with marks.
  // Takes over `handle`, which may be 0.
  static void hold(const farsolve_array& a, int64_t n, const char* id, farsolve_job handle);
  // Nothing if the marks stand for no matrix of that order and type.
  static std::shared_ptr<Factors> find(Marks marks, int64_t n, int type);
  // Closes the handles of those whose marks are gone.
  static void release_superseded();
  // Then the program is set up rightly and well under way, and its factorisations wait through any outage.
  static bool were_ever_held();

  Factors(const farsolve_array& a, int64_t n, const char* id, farsolve_job handle);
  ~Factors();

  // Overwrites b with x, or says why not. The program no longer has A, so this waits through any outage.
  // Returns one of farsolve.h's codes.
  enum class Warn { once, never };
  int solve(const char* routine, char trans, const farsolve_array& b, Warn warn = Warn::once);

 private:
  int solve_once(char trans, const farsolve_array& b);

  const std::string id_;
  const int64_t n_;
  const int type_;
  const Footprint footprint_;
  std::atomic<bool> has_warned_ = false;
  std::mutex mutex_;
  farsolve_job handle_;
  pid_t process_;  // whose handle it is; 0 without one
};

}  // namespace farsolve::stand_in
