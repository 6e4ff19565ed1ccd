#pragma once

#include <functional>

#include "clients/stand_in/team.hpp"

// If the cluster has no room for A, the real library factors it, and the service's own find_answer() runs in
// the program. So:
//  1. The real library factors a copy. A is overwritten only once the verdict has accepted it.
//  2. No x leaves without the verdict, from that call or from a later solve with those factors.
// Every process of the team makes every call. The codes are farsolve.h's, and a failure has said why.
namespace farsolve::stand_in {

// The real library, and its factors of A.
struct RealLu {
  static constexpr int kFewestColumns = 8, kColumns = 64;  // that are handled at once

  const char* routine;
  const Team& team;
  Piece a;                     // the program's array
  std::vector<int64_t> swaps;  // all of IPIV, counting from 0
  Piece work;                  // of kColumns columns, the first few of which ?getrs overwrites
  std::function<void(char trans, int columns)> getrs;
};

// Throws std::bad_alloc if the kernel might grant a copy of `a`, and then end the program for it.
void check_room_for_copy(const farsolve_array& a);

// While the program's array has A. Overwrites the `columns` of B with x, and then has `deliver` put the
// factors in that array.
int judge_and_solve(const RealLu& lu, bool has_zero_pivot, const Piece& b, int64_t columns,
                    const std::function<void()>& deliver);

// In any process of the team.
bool were_any_judged(const Team& team);
// Whether these are factors that were delivered so.
bool were_judged(const Team& team, const farsolve_array& a, const std::vector<int64_t>& swaps);
// With such factors in the program's array.
int solve_and_judge(const RealLu& lu, char trans, const Piece& b, int64_t columns);

}  // namespace farsolve::stand_in
