#pragma once

#include <map>

#include "core/runtime/fiber.hpp"
#include "matrix/manifest/codec.hpp"

namespace farsolve::simulation {

// Gives a part other bytes of another size each time, or leaves it raw. No real codec could shrink every
// matrix, so this one remembers the numbers. Bytes that it has not made do not decode.
class RandomCodec final : public matrix::Codec {
 public:
  matrix::Form form() const override { return matrix::Form::for_tests; }

  std::optional<Buffer> encode(const matrix::PartPlace&, const Buffer& numbers) const override {
    Runtime& runtime = this_runtime();
    if (runtime.random() % 4 == 0) return std::nullopt;
    const Buffer bytes =
        Buffer::allocate(kNumberBytes * Index(1 + runtime.random() % (numbers.size() / kNumberBytes)));
    for (std::uint64_t word = runtime.random(); std::uint64_t & place : bytes.as<std::uint64_t>())
      place = word = word * 6364136223846793005 + 1;
    numbers_[sha256(bytes.view())] = Buffer::copy_of(numbers.view());
    return bytes;
  }

  Buffer decode(const matrix::PartPlace&, const Buffer& bytes) const override {
    const auto known = numbers_.find(sha256(bytes.view()));
    require(known != numbers_.end(), "only what was encoded is decoded");
    return Buffer::copy_of(known->second.view());
  }

 private:
  mutable std::map<Digest, Buffer> numbers_;  // by the digest of their bytes
};

}  // namespace farsolve::simulation
