#include "core/api/compact.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "core/vectorize.hpp"

// It works on bits, so that a caller's flushing of subnormal numbers, or its traps, change nothing.
namespace farsolve {
namespace {

using Double = std::uint64_t;
using Single = std::uint32_t;

enum Kind : Single { zeros, negative_zeros, singles, doubles };
constexpr std::array<Bytes, 4> kBytesEach = {0, 0, sizeof(Single), sizeof(Double)};

constexpr Index kBlock = 64;  // numbers, which are judged together
constexpr Index kLongestRun = (Index(1) << 30) - kBlock;
constexpr Bytes kLeastSaving = 32;  // one byte in so many

constexpr Double kSign = Double(1) << 63;
constexpr int kFurtherDigits = 52 - 23;
constexpr Double kFurtherBias = Double(1023 - 127) << 52;

struct Run {
  Kind kind;
  Index count;
};

template <class T>
T load(const char* numbers, Index i) {
  T bits;
  std::memcpy(&bits, numbers + i * sizeof bits, sizeof bits);
  return bits;
}

template <class T>
void store(char* numbers, Index i, T bits) {
  std::memcpy(numbers + i * sizeof bits, &bits, sizeof bits);
}

[[gnu::always_inline]] inline Single narrowed(Double bits) {
  const Double size = bits & ~kSign;
  return Single((bits & kSign) >> 32 | (size == 0 ? 0 : (size - kFurtherBias) >> kFurtherDigits));
}

[[gnu::always_inline]] inline Double widened(Single bits) {
  const Double size = bits & 0x7fffffff;
  return (Double(bits) << 32 & kSign) | (size == 0 ? 0 : (size << kFurtherDigits) + kFurtherBias);
}

[[gnu::always_inline]] inline bool is_single(Double bits) {
  const Double size = bits & ~kSign, exponent = (size - kFurtherBias) >> 52;
  return (size == 0) | ((exponent - 1 < 254) & (size << (64 - kFurtherDigits) == 0));
}

FARSOLVE_VECTORIZED Kind kind_of(const char* numbers, Index count) {
  Double any = 0, all = ~Double(0), all_single = 1;
  for (Index i = 0; i < count; ++i) {
    const Double bits = load<Double>(numbers, i);
    any |= bits, all &= bits, all_single &= is_single(bits);
  }
  return any == 0 ? zeros : any == kSign && all == kSign ? negative_zeros : all_single ? singles : doubles;
}

FARSOLVE_VECTORIZED void narrow(const char* __restrict from, Index count, char* __restrict to) {
  for (Index i = 0; i < count; ++i) store(to, i, narrowed(load<Double>(from, i)));
}

FARSOLVE_VECTORIZED void widen(const char* __restrict from, Index count, char* __restrict to) {
  for (Index i = 0; i < count; ++i) store(to, i, widened(load<Single>(from, i)));
}

std::vector<Run> runs_in(const char* numbers, Index count) {
  std::vector<Run> runs;
  for (Index first = 0; first < count; first += kBlock) {
    const char* const block = numbers + first * sizeof(Double);
    const Index size = std::min(kBlock, count - first);
    const Kind kind = is_single(load<Double>(block, 0)) ? kind_of(block, size) : doubles;
    if (runs.empty() || runs.back().kind != kind || runs.back().count >= kLongestRun)
      runs.push_back({kind, 0});
    runs.back().count += size;
  }
  return runs;
}

}  // namespace

std::optional<Buffer> compact(std::string_view numbers) {
  if (numbers.empty() || numbers.size() % sizeof(Double) != 0) return {};
  const std::vector<Run> runs = runs_in(numbers.data(), Index(numbers.size() / sizeof(Double)));
  Bytes size = 0;
  for (const auto [kind, count] : runs) size += Bytes(sizeof(Single)) + count * kBytesEach[kind];
  if (size >= std::ssize(numbers) - std::ssize(numbers) / kLeastSaving) return {};

  const Buffer compacted = Buffer::allocate(size);
  const char* from = numbers.data();
  for (char* to = compacted.as<char>().data(); const auto [kind, count] : runs) {
    store(to, 0, Single(4 * count + kind));
    to += sizeof(Single);
    if (kind == singles) narrow(from, count, to);
    if (kind == doubles) std::memcpy(to, from, count * sizeof(Double));
    from += count * sizeof(Double), to += count * kBytesEach[kind];
  }
  return compacted;
}

Result<Buffer> expand(std::string_view compacted, Bytes size) {
  const Error misfit = error(Code::invalid, "the compact numbers do not expand to {} bytes", size);
  if (size <= 0 || size % sizeof(Double) != 0) return misfit;
  const Buffer numbers = Buffer::allocate(size);
  char* to = numbers.as<char>().data();
  Index left = size / Bytes(sizeof(Double));
  while (compacted.size() >= sizeof(Single)) {
    const Single word = load<Single>(compacted.data(), 0);
    const Run run{Kind(word % 4), word / 4};
    compacted.remove_prefix(sizeof word);
    if (run.count == 0 || run.count > left || run.count * kBytesEach[run.kind] > std::ssize(compacted))
      return misfit;
    if (run.kind == zeros) std::memset(to, 0, run.count * sizeof(Double));
    for (Index i = 0; run.kind == negative_zeros && i < run.count; ++i) store(to, i, kSign);
    if (run.kind == singles) widen(compacted.data(), run.count, to);
    if (run.kind == doubles) std::memcpy(to, compacted.data(), run.count * sizeof(Double));
    compacted.remove_prefix(run.count * kBytesEach[run.kind]);
    to += run.count * sizeof(Double), left -= run.count;
  }
  if (left > 0 || !compacted.empty()) return misfit;
  return numbers;
}

}  // namespace farsolve
