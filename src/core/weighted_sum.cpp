#include "core/weighted_sum.hpp"

#include "core/word_lanes.hpp"

namespace farsolve {
namespace {

__extension__ using Wide = unsigned __int128;

// sum += term · 2^(64 · place), where the term is at most a product of two words.
void add_at(WeightedSum& sum, std::size_t place, Wide term) {
  for (; term != 0 && place < sum.size(); ++place, term >>= 64)
    sum[place] = std::uint64_t(term += sum[place]);
}

}  // namespace

// A vector multiplies halves of words. Each sum of such products is known modulo 2^64, and that of their
// upper halves gives the rest.
void add_line(WeightedSum& sum, Word outer, const Word* weights, const double* numbers, Index count) {
  Word wrapped[4] = {}, upper[4] = {};
  in_word_lanes(count, [&]<class Words>(Index first, Index end) {
    Words wrapped_here[4] = {}, upper_here[4] = {}, x, w, product;
    for (Index k = first; k < end; k += kLanesOf<Words>) {
      load(x, numbers + k), load(w, weights + k);
      x += 1;
#pragma GCC unroll 4
      for (int p = 0; p < 4; ++p) {
        multiply_halves(product, x >> p / 2 * 32, w >> p % 2 * 32);
        wrapped_here[p] += product, upper_here[p] += product >> 32;
      }
    }
#pragma GCC unroll 4
    for (int p = 0; p < 4; ++p)
      wrapped[p] += sum_of_lanes(wrapped_here[p]), upper[p] += sum_of_lanes(upper_here[p]);
  });
  const auto lower = [&](int p) { return Wide(wrapped[p] - (upper[p] << 32)); };
  const Wide low = lower(0) + ((upper[0] + lower(1) + lower(2)) << 32);
  const Wide high = (low >> 64) + upper[1] + upper[2] + lower(3) + (Wide(upper[3]) << 32);
  add_at(sum, 0, Wide(outer) * Word(low));
  add_at(sum, 1, Wide(outer) * Word(high));
  add_at(sum, 2, Wide(outer) * Word(high >> 64));
}

void add_sum(WeightedSum& sum, WeightedSum more) {
  for (std::size_t place = 0; place < more.size(); ++place) add_at(sum, place, more[place]);
}

}  // namespace farsolve
