#include "store/coding/erasure.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstring>

#include "core/error.hpp"

namespace farsolve::store {
namespace {

using Element = unsigned char;
using Elements = std::vector<Element>;

constexpr Bytes kVectorSize = 64;
constexpr Bytes kCacheSize = 512 * kKiB;

// Appends a row of [I; C] with the Cauchy matrix C(r, c) = 1 / (r + c). Any `needed` rows are independent.
void append_generator_row(Elements& matrix, int needed, int number) {
  for (int column = 0; column < needed; ++column) {
    matrix.push_back(number < needed ? Element(number == column) : gf_inv(Element(number ^ column)));
  }
}

std::vector<Element*> pointers(const std::vector<Buffer>& buffers, Bytes offset) {
  std::vector<Element*> result;
  for (const Buffer& buffer : buffers) result.push_back(buffer.as<Element>().data() + offset);
  return result;
}

// outputs = matrix · inputs. ISA-L passes over the inputs once per few rows, so strips stay in the cache.
void multiply(Elements matrix, const std::vector<Buffer>& inputs, const std::vector<Buffer>& outputs) {
  if (outputs.empty()) return;
  const int columns = int(inputs.size());
  const int rows = int(outputs.size());
  Elements tables(32 * matrix.size());
  ec_init_tables(columns, rows, matrix.data(), tables.data());
  const Bytes size = inputs.front().size();
  const Bytes strip = kCacheSize / columns / kVectorSize * kVectorSize;
  for (Bytes offset = 0; offset < size; offset += strip) {
    ec_encode_data(int(std::min(strip, size - offset)), columns, rows, tables.data(),
                   pointers(inputs, offset).data(), pointers(outputs, offset).data());
  }
}

// Stretch `number` of the block, filled up with zeros past its end.
Buffer stretch(const Buffer& block, int number, Bytes size) {
  const Bytes start = number * size;
  if (start + size <= block.size()) return block.slice(start, size);
  const Buffer padded = Buffer::allocate(size);
  std::memset(padded.data(), 0, size);
  if (start < block.size()) std::memcpy(padded.data(), block.data() + start, block.size() - start);
  return padded;
}

}  // namespace

Bytes fragment_size(Bytes block_size, int needed) {
  return std::max<Bytes>(1, ceil_div(block_size, needed * kVectorSize)) * kVectorSize;
}

std::vector<Buffer> encode(const Buffer& block, int needed, const std::vector<int>& numbers) {
  const Bytes size = fragment_size(block.size(), needed);
  std::vector<Buffer> stretches;
  for (int number = 0; number < needed; ++number) stretches.push_back(stretch(block, number, size));

  Elements matrix;
  std::vector<Buffer> fragments, parity;
  for (const int number : numbers) {
    require(number >= 0 && number < kCodeWidth, "a fragment's number is in the field");
    fragments.push_back(number < needed ? stretches[number] : Buffer::allocate(size));
    if (number < needed) continue;
    append_generator_row(matrix, needed, number);
    parity.push_back(fragments.back());
  }
  multiply(std::move(matrix), stretches, parity);
  return fragments;
}

Buffer decode(const std::map<int, Buffer>& fragments, Bytes block_size) {
  const int needed = int(fragments.size());
  const Bytes size = fragment_size(block_size, needed);
  Elements generator;
  std::vector<Buffer> inputs;
  for (const auto& [number, fragment] : fragments) {
    require(fragment.size() == size, "a block's fragments have one size");
    append_generator_row(generator, needed, number);
    inputs.push_back(fragment);
  }
  Elements inverse(generator.size());
  require(gf_invert_matrix(generator.data(), inverse.data(), needed) == 0, "the code's rows are independent");

  const Buffer block = Buffer::allocate(needed * size);
  Elements matrix;
  std::vector<Buffer> missing;
  for (int number = 0; number < needed; ++number) {
    if (const auto found = fragments.find(number); found != fragments.end()) {
      std::memcpy(block.data() + number * size, found->second.data(), size);
    } else {
      matrix.insert(matrix.end(), inverse.begin() + number * needed, inverse.begin() + (number + 1) * needed);
      missing.push_back(block.slice(number * size, size));
    }
  }
  multiply(std::move(matrix), inputs, missing);
  return block.slice(0, block_size);
}

}  // namespace farsolve::store
