#pragma once

#include <string>
#include <vector>

#include "core/units.hpp"
#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::bench {

struct Cases {
  std::vector<std::string> families{"random", "dam"};
  std::vector<Index> sizes{2000};
  std::vector<Index> widths{256};
  Index groups = 16;
  Index run = 8;
  std::uint64_t seed = 1;
  bool fp32 = false;
  bool shuffled = false;
  std::vector<double> tolerances{numeric::low_rank::Accuracy().tolerance};
  std::vector<double> least_norms{1};
  Index bits = 16;
  Index samples = 0;
  std::vector<double> fine_tolerances{0};
  Index threads = 1;
  bool unstored = false;
  Index levels = 0;
  std::vector<std::string> variants{"levels=0", "levels=1", "levels=2"};
  std::vector<Index> band_heights{2, 3, 1000};
  std::string keep;
  bool coded = false;
};

inline const char* name_of(numeric::Verdict verdict) {
  return std::array{"solved",          "inaccurate", "ill_conditioned", "singular",
                    "unrepresentable", "too_rough",  "undetermined"}[int(verdict)];
}

// Each prints a table, and all but the last two as CSV.
void time_kernels();
void time_complex_kernels();
void measure_growth(const Cases& cases);
void measure_answers(const Cases& cases);
void measure_low_rank(const Cases& cases);
void measure_rounds(const Cases& cases);
void measure_roots(const Cases& cases);

}  // namespace farsolve::bench
