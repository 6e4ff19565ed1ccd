#pragma once

#include <memory>

#include "matrix/manifest/manifest.hpp"

// The seam for the forms other than the raw one. Only tests have a codec, so all that is stored is raw.
namespace farsolve::matrix {

// Where a part's numbers lie in their matrix.
struct PartPlace {
  Bytes raw_size() const { return rows * n * entry_bytes(dtype); }

  Index first_row = 0, rows = 0, n = 0;
  Dtype dtype = pb::FLOAT64;
};

// Calls wait in a fiber, and throw Failure.
class Codec {
 public:
  virtual ~Codec() = default;

  virtual Form form() const = 0;
  // None leaves the part raw. It need not give the same bytes twice.
  virtual std::optional<Buffer> encode(const PartPlace& place, const Buffer& numbers) const = 0;
  virtual Buffer decode(const PartPlace& place, const Buffer& bytes) const = 0;
};

// For this process, as long as the result lives.
[[nodiscard]] std::shared_ptr<void> use_codec(const Codec& codec);
bool has_codec();

struct PartToStore {
  StoredPart part;
  Buffer bytes;
};

// These two wait in a fiber, and throw Failure. A part is coded only if that is no larger, and is seen to
// decode to the same bits. So a bug in an encoder cannot change a matrix.
PartToStore encode_part(const PartPlace& place, const Digest& raw_digest, const Buffer& numbers);
// For sources/stored, by which all others read.
Buffer decode_part(const PartPlace& place, const StoredPart& part, const Buffer& bytes);

}  // namespace farsolve::matrix
