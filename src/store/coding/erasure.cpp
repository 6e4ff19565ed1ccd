#include "store/coding/erasure.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstring>

#include "core/error.hpp"
#include "core/vector_state.hpp"
#include "store/coding/wide_element.hpp"

namespace farsolve::store {
namespace {

using Element = unsigned char;
using Elements = std::vector<Element>;

constexpr Bytes kVectorSize = 64;
constexpr Bytes kCacheSize = 512 * kKiB;
// ISA-L's tables for all the rows of a wide code would take tens of megabytes.
constexpr std::size_t kWideRowsAtOnce = 12;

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
  const Bytes strip = std::max<Bytes>(1, kCacheSize / columns / kVectorSize) * kVectorSize;
  for (Bytes offset = 0; offset < size; offset += strip) {
    ec_encode_data(int(std::min(strip, size - offset)), columns, rows, tables.data(),
                   pointers(inputs, offset).data(), pointers(outputs, offset).data());
    clear_vector_state();
  }
}

// A fragment's first half has the low parts of its elements, and its second half the high ones. So a
// coefficient of the subfield multiplies every byte alike, just as it does in the narrow code.
void append_halves(std::vector<Buffer>& halves, const Buffer& fragment) {
  const Bytes half = fragment.size() / 2;
  halves.insert(halves.end(), {fragment.slice(0, half), fragment.slice(half, half)});
}

// Fills in the `wanted` fragments from the `known` ones, of which there are as many as are needed.
// Let v(x) = ∏ (x + c) over the stretches c ≠ x. Then v(x) · fragment x is a polynomial in x of a degree
// below `needed`, and Lagrange's formula gives
//   fragment t = ∑ over the known j of fragment j · u(j) / (u(t) · (t + j)),
// where u(x) = v(x) / ∏ (x + j) over the known j ≠ x. From the stretches, u = 1, and this is the Cauchy
// matrix.
void interpolate(const std::map<int, Buffer>& known, const std::vector<std::pair<int, Buffer>>& wanted) {
  if (wanted.empty()) return;
  // The stretches that are known cancel.
  std::vector<int> lacking, parity;
  for (int number = 0; const auto& entry : known) {
    if (!known.contains(number)) lacking.push_back(number);
    if (entry.first >= std::ssize(known)) parity.push_back(entry.first);
    ++number;
  }
  const auto product = [](int x, const std::vector<int>& numbers) {
    WideElement result(1);
    for (const int number : numbers) result = number == x ? result : result * WideElement(x ^ number);
    return result;
  };
  const auto u = [&](int x) { return product(x, lacking) / product(x, parity); };

  std::vector<Buffer> inputs;
  std::vector<std::pair<int, WideElement>> columns;
  for (const auto& [j, fragment] : known) append_halves(inputs, fragment), columns.emplace_back(j, u(j));
  for (std::size_t first = 0; first < wanted.size(); first += kWideRowsAtOnce) {
    Elements matrix;
    std::vector<Buffer> outputs;
    for (std::size_t i = first; i < std::min(first + kWideRowsAtOnce, wanted.size()); ++i) {
      const auto& [t, fragment] = wanted[i];
      const WideElement u_t = u(t);
      Elements high_row;
      for (const auto& [j, u_j] : columns) {
        const WideElement of_low = u_j / (u_t * WideElement(t ^ j)), of_high = of_low * WideElement::y();
        matrix.insert(matrix.end(), {of_low.low(), of_high.low()});
        high_row.insert(high_row.end(), {of_low.high(), of_high.high()});
      }
      matrix.insert(matrix.end(), high_row.begin(), high_row.end());
      append_halves(outputs, fragment);
    }
    multiply(std::move(matrix), inputs, outputs);
  }
}

Buffer decode_wide(const std::map<int, Buffer>& fragments, Bytes size) {
  const Buffer block = Buffer::allocate(std::ssize(fragments) * size);
  std::vector<std::pair<int, Buffer>> missing;
  for (int number = 0; number < std::ssize(fragments); ++number) {
    if (const auto found = fragments.find(number); found != fragments.end()) {
      std::memcpy(block.data() + number * size, found->second.data(), size);
    } else {
      missing.emplace_back(number, block.slice(number * size, size));
    }
  }
  interpolate(fragments, missing);
  return block;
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
  std::vector<std::pair<int, Buffer>> wide_parity;
  for (const int number : numbers) {
    require(number >= 0 && number < kCodeWidth, "a fragment's number is in the field");
    fragments.push_back(number < needed ? stretches[number] : Buffer::allocate(size));
    if (number < needed) continue;
    if (number >= kNarrowWidth) {
      wide_parity.emplace_back(number, fragments.back());
      continue;
    }
    append_generator_row(matrix, needed, number);
    parity.push_back(fragments.back());
  }
  multiply(std::move(matrix), stretches, parity);
  if (wide_parity.empty()) return fragments;
  std::map<int, Buffer> known;
  for (int number = 0; number < needed; ++number) known[number] = stretches[number];
  interpolate(known, wide_parity);
  return fragments;
}

Buffer decode(const std::map<int, Buffer>& fragments, Bytes block_size) {
  const int needed = int(fragments.size());
  const Bytes size = fragment_size(block_size, needed);
  for (const auto& entry : fragments)
    require(entry.second.size() == size, "a block's fragments have one size");
  if (fragments.rbegin()->first >= kNarrowWidth) return decode_wide(fragments, size).slice(0, block_size);

  Elements generator;
  std::vector<Buffer> inputs;
  for (const auto& [number, fragment] : fragments) {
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
