#pragma once

#include <vector>

#include "codec/base/bits.hpp"

// The one seam between the codec and the processor. Every set of kernels gives the same bits.
namespace farsolve::codec {

// Kernels work on whole runs of numbers. A count called `padded` is a multiple of this.
inline constexpr Index kRun = 32;
inline constexpr Index kPanelRows = 6, kBundle = 4;

// The size of a row's integers is counted in 64ths of a bit, modulo 2¹⁶.
inline constexpr int kSizeShift = 6;
inline constexpr Small kHighestOrder = 62;
// See low_rank/integer_code.hpp.
inline constexpr Small kPlainQuotients = 4;
inline constexpr Small kWholeSymbol = 8;  // and the next

// What a row's residual is measured from.
struct PredictedRow {
  const double* numbers;
  const Small* exponents;  // biased; 0 where the prediction counts as +0
  Index count;
  int spare_bits;  // so many low bits are zero in every entry
  Index ahead;     // from its entries to those of a later row, which may be fetched meanwhile
};

struct Kernels {
  const char* name;

  // p[r][j] = the chain p ← fma(u[t][r], v[t][j], p) from +0, for t = depth − 1 down to 0 and r < kPanelRows.
  // v is packed by runs of columns: [padded / kRun][depth][kRun].
  void (*multiply)(Index depth, const double* u, const double* v, Index padded, double* p);
  // x −= Σ weights[l] · basis[l], for l < rank. The vectors are `stride` apart, and real or complex.
  void (*subtract)(Index rank, Index parts, const double* weights, const double* basis, Index stride,
                   Index padded, double* x);
  // x[b] += Σ weights[l][b] · basis[l], for b < kBundle, in one pass over the basis. The x lie as that does.
  void (*add_to_bundle)(Index rank, Index parts, const double* weights, const double* basis, Index stride,
                        Index padded, double* x);

  // The biased exponent of p[j], or 0 if that is under least + col_scales[j].
  void (*exponents)(const double* p, const Small* col_scales, Small least, Index padded, Small* exponents);
  // Entries minus their predictions, in units of the last place and zigzagged; and the way back.
  void (*differences)(const PredictedRow& row, const double* entries, Word* differences);
  void (*restore)(const PredictedRow& row, const Word* differences, double* entries);
  void (*lengths)(const Word* integers, Index padded, Small* lengths);

  // From integers to their symbols and the widths of their plain bits; and from symbols to the same widths.
  void (*symbols)(const Word* integers, const Small* lengths, const Small* orders, Index padded,
                  Small* symbols);
  void (*widths)(const Small* symbols, const Small* orders, Index padded, Small* widths);
  void (*put_unary)(const Small* symbols, Index count, BitWriter& to);
  void (*put_plain)(const Word* integers, const Small* widths, Index padded, BitWriter& to);
  void (*get_plain)(BitReader& from, const Small* symbols, const Small* widths, Index padded, Word* integers);
  // The places of the ones in so many words, modulo 256. Returns their number, and may write 64 more.
  Index (*find_ones)(const char* words, Index count, Word first_place, std::uint8_t* places);
};

// Those that this processor can run: the fastest first, and the plain reference last.
const std::vector<const Kernels*>& usable_kernels();
inline const Kernels& fastest_kernels() { return *usable_kernels().front(); }

// Null if the processor lacks them.
const Kernels* avx512_kernels();
const Kernels* avx2_kernels();
const Kernels* plain_kernels();

}  // namespace farsolve::codec
