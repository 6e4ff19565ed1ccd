#include "job/worker/low_rank/saved_strip.hpp"

#include "lu/skeleton/plan.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job::low_rank {

// The fine tolerance, and then each column's rough and fine tile.
Buffer encode_strip(const Strip& strip) {
  std::vector<Buffer> pieces{lu::skeleton::bytes_of<double>(std::array{strip.fine_tolerance})};
  for (std::size_t column = 0; column < strip.rough.size(); ++column) {
    pieces.push_back(strip.rough[column].bytes());
    pieces.push_back(strip.fine.empty() ? Buffer() : strip.fine[column].bytes());
  }
  return join_buffers(pieces);
}

Strip decode_strip(const Tiling& tiling, Dtype dtype, Index number, const Buffer& bytes) {
  const std::vector<Buffer> pieces = split_buffers(bytes, 1 + 2 * tiling.blocks());
  Strip strip;
  strip.fine_tolerance = lu::skeleton::values_in<double>(pieces[0], 1)[0];
  for (Index column = 0; column < tiling.blocks(); ++column) {
    // A copy, so that the fine tiles' memory can be given back alone.
    strip.rough.emplace_back(Buffer::copy_of(pieces[1 + 2 * column].view()));
    if (const Buffer& fine = pieces[2 + 2 * column]; !fine.empty())
      strip.fine.emplace_back(fine, tiling.width(number), tiling.width(column), numbers_per_entry(dtype));
  }
  return strip;
}

}  // namespace farsolve::job::low_rank
