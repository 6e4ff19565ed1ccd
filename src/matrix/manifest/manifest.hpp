#pragma once

#include <optional>
#include <vector>

#include "core/api/parts.hpp"
#include "store/store.hpp"

// What an uploaded matrix is, and how it is stored.
//
//  1. A matrix is the digests of its parts' raw numbers. That list is its identity and all that its job's
//     record names, so it never changes.
//  2. Part p is stored as block p of the matrix's bucket, in any form. The block's name states the raw
//  digest,
//     the form and the size. So the rest of a manifest is read off an inventory, even before the commit.
//  3. Any block of a part's raw digest will do for it. So a part that is lost may come back in another form.
//  4. No form is larger than the raw one.
namespace farsolve::matrix {

// A number is never used again, since it is in the names of stored blocks.
enum class Form : std::uint8_t { raw = 0, for_tests = 255 };

struct StoredPart {
  // What the name of a block says. `raw_size` is that of the part's numbers. None if no part has such a name.
  static std::optional<StoredPart> named(const Digest& block, Bytes raw_size);
  static StoredPart coded(const Digest& raw_digest, Form form, const Buffer& bytes);

  Digest raw_digest;
  Digest block;  // its name in the store
  Bytes size = 0;
  Form form = Form::raw;
};

Digest raw_digest_of(const Digest& block);

// Whether it can be a part of that size. A block that has lost its whole copies is of unknown size.
bool may_be_part(const store::Holding& holding, Bytes raw_size);

// Of a sorted inventory, the safest block for each index and raw digest.
std::vector<store::Holding> one_form_of_each(std::vector<store::Holding> holdings);

struct Manifest {
  struct Entry {
    StoredPart stored;  // the raw form, unless an inventory has shown another
    bool is_found = false;
    std::vector<std::string> holders = {};
  };

  // Of a matrix of order n, without its patches. Waits in a fiber, and throws Failure.
  static Manifest read(store::Store& store, const pb::StoredMatrix& matrix, Index n);
  // Takes the blocks and their holders from an inventory of its bucket.
  void locate(std::vector<store::Holding> holdings);

  std::vector<Entry> parts;
  std::vector<Bytes> raw_sizes;
};

}  // namespace farsolve::matrix
