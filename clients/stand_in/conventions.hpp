#pragma once

#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <string_view>

#include "clients/c/farsolve.h"
#include "clients/c/out_of_memory.hpp"

// What the stand-ins for LAPACK and ScaLAPACK have in common. See docs/libraries.md.
namespace farsolve::stand_in {

// From about this order on, the cluster was faster than LAPACK for a matrix that compresses (journal/1616).
inline constexpr int64_t kDefaultFromN = 20'000;
// How often A is handed over, if the cluster is out of reach or loses some of it.
inline constexpr int kRounds = 8;
inline constexpr int kQuery = -1;  // as a workspace's size, it asks only how much is needed

// INFO if the cluster has failed, and if the verdict has refused. Callers take a positive one for a pivot of
// zero, or from ?gesvx even for an x. These two name no argument either.
inline constexpr int kInfoFailed = -1000, kInfoRefused = -2000;

inline constexpr char kNoFactors[] =
    "A holds no factors, since they are in the cluster. To factor it here, set FARSOLVE_FROM_N above its "
    "order";
inline constexpr char kUnknownFactors[] =
    "A stands for no factors in the cluster. Those serve only after a factorisation that has succeeded, with "
    "all of A as it was left, and on the same cluster for the same user";

inline bool is_one_of(char letter, std::string_view letters) { return letters.find(letter) != letters.npos; }

inline void say(const char* routine, const char* sentence) {
  std::fprintf(stderr, "farsolve: %s: %s\n", routine, sentence);
}

// For a program that is set up wrongly, as with a missing symbol.
[[noreturn]] inline void end_program(const char* subject, const char* sentence) {
  say(subject, sentence);
  std::exit(FARSOLVE_INVALID);
}

inline std::optional<int64_t> stated_from_n() {
  static const auto stated = []() -> std::optional<int64_t> {
    const char* const text = std::getenv("FARSOLVE_FROM_N");
    if (!text || !*text) return std::nullopt;
    int64_t n = -1;
    if (*std::from_chars(text, text + std::strlen(text), n).ptr != 0 || n < 0)
      end_program("FARSOLVE_FROM_N", "it must be a whole number, such as 20000");
    return n;
  }();
  return stated;
}

inline int set_stated_options(farsolve_job job) {
  const auto set_from = [job](const char* variable, const char* option) {
    const char* const stated = std::getenv(variable);
    return stated && *stated ? farsolve_set(job, option, stated) : FARSOLVE_OK;
  };
  const int code = set_from("FARSOLVE_ENTRY_ERROR", "entry_error");
  return code == FARSOLVE_OK ? set_from("FARSOLVE_CODING", "coding") : code;
}

inline int info_for(int code) {
  return code == FARSOLVE_OK ? 0 : code == FARSOLVE_SINGULAR ? kInfoRefused : kInfoFailed;
}

// Of this thread's latest call.
inline bool is_outage(int code) {
  return code == FARSOLVE_UNAVAILABLE && farsolve_message() != std::string_view(c_library::kOutOfMemory);
}

// Likewise. Another of the user's jobs may be about to end.
inline bool is_over_quota(int code) {
  return code == FARSOLVE_NOT_FOUND && std::strstr(farsolve_message(), "a quota of");
}

// IPIV(1). All others are 1, which is safe as an index and makes n − 1 swaps. With this one, the count of
// swaps gives the determinant's sign.
inline int first_pivot(int64_t n, bool is_negative) { return (n % 2 == 0) == is_negative ? 1 : 2; }

}  // namespace farsolve::stand_in
