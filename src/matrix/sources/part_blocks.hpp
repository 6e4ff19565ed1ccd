#pragma once

#include <span>

#include "matrix/sources/source.hpp"

// A part of a raw matrix is one block of the store, and its digest is that block's name. A strip is a block
// for each band, and its digest is all their names. So whoever is told of a part can read it.
namespace farsolve::matrix {

bool is_strip(const Digest& digest);

// Each as a Part, with the index and the name of the block, and the holders of the part. A slab that has not
// been seen is named by its content alone.
std::vector<Part> blocks_of(const Part& part);

// The reverse. A strip's holders are those that have all its slabs, or else those that have most.
Part part_of(Index index, std::span<const Part> blocks);

// What a part's numbers are, in any coding: a raw part's SHA-256, or the Sum of a strip's slabs. It is empty
// if the part is not stored. These throw Failure if a Sum is impossible.
Digest content_of(const Part& part);
// Of some of its blocks.
Digest content_of(std::span<const Part> blocks);
// For the Sums of tiles, slabs or strips. An empty one is zero.
void add_content(Digest& total, const Digest& more);

// Enough of a raw part's digest to tell it from another version that an upload may have held.
using PartMark = std::uint64_t;
PartMark mark_of(const Digest& digest);

}  // namespace farsolve::matrix
