#pragma once

#include <bit>
#include <map>

#include "core/digest.hpp"
#include "matrix/patches/patch_reader.hpp"

// No sender has summed a patched matrix, so the entries that its patches put into a part are proved by their
// *tally*: the sum of a hash of each number and of its place in the user's A. A reader takes it from what it
// multiplies. Whoever asks for the product has it from whole parts of the patches, which were seen to have
// their sender's SHA-256, by a way that shares no code with the readers'.
namespace farsolve::matrix {

using Tally = std::uint64_t;

// Of one entry, which has one or two numbers.
inline Tally tally_of(Index row, Index col, const double* entry, Index numbers) {
  Tally tally = 0;
  for (Index k = 0; k < numbers; ++k) {
    Tally z = std::bit_cast<Tally>(entry[k]) + ((Tally(row) << 32) + 2 * col + k + 1) * 0x9e3779b97f4a7c15;
    for (const Tally odd : {0xbf58476d1ce4e5b9, 0x94d049bb133111eb}) z = (z ^ z >> 31) * odd;
    tally += z ^ z >> 31;
  }
  return tally;
}

// What a reader shows of a part: the content of the root's numbers, and then the tally unless it is zero.
Digest with_tally(Digest content, Tally tally);

// Those of a patched matrix's parts, but for the parts that its patches leave alone. Waits in a
// fiber, and throws Failure.
std::map<Index, Tally> gather_tallies(PatchReader& reader, const pb::StoredMatrix& matrix,
                                      const pb::PatchHolders& holders);
// For the holders' shares of that.
Rpc::Registration serve_tallies(PatchReader& reader);

}  // namespace farsolve::matrix
