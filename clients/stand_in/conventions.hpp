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
inline constexpr int kLongestId = 128;
inline constexpr int kQuery = -1;  // as a workspace's size, it asks only how much is needed

inline constexpr char kNoFactors[] =
    "A holds no factors, since they are in the cluster. To factor it here, set FARSOLVE_FROM_N above its "
    "order";
inline constexpr char kUnknownFactors[] =
    "A stands for no factors in the cluster. Those serve only after a factorisation that has succeeded, in "
    "the same run, and with all of A as it was left. A must stay in memory during later factorisations";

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

inline int64_t info_for(int code, int64_t n) {
  return code == FARSOLVE_OK ? 0 : code == FARSOLVE_SINGULAR ? n : n + 1;
}

// Of this thread's latest call.
inline bool is_outage(int code) {
  return code == FARSOLVE_UNAVAILABLE && farsolve_message() != std::string_view(c_library::kOutOfMemory);
}

}  // namespace farsolve::stand_in
