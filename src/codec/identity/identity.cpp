#include "codec/identity/identity.hpp"

#include <bit>
#include <cstring>

namespace farsolve::codec {
namespace {

static_assert(std::endian::native == std::endian::little, "words are stored as they lie in memory");

// Of a line. Their weights stay in the cache while all lines pass.
constexpr Index kPlacesAtOnce = 1024;

}  // namespace

Terms& Terms::operator+=(const Terms& other) {
  for (std::size_t k = 0; k < sums_.size(); ++k) add_sum(sums_[k], other.sums_[k]);
  return *this;
}

std::string Terms::encode() const { return {reinterpret_cast<const char*>(&sums_), kBytes}; }

Result<Terms> Terms::decode(std::string_view bytes) {
  static_assert(sizeof(sums_) == kBytes);
  if (std::ssize(bytes) != kBytes)
    return error(Code::corrupt, "The sums of a matrix's entries take {} bytes, not {}.", kBytes,
                 bytes.size());
  Terms terms;
  std::memcpy(&terms.sums_, bytes.data(), kBytes);
  return terms;
}

Identity::Identity(std::string_view key, Index rows, Index cols, Dtype dtype)
    : seed_(sha256(fmt::format("farsolve matrix {} {} {} {}", rows, cols, name_of(dtype), key))),
      dtype_(dtype),
      of_rows_(rows),
      of_cols_(cols) {
  for (Index k = 0; k < std::max(rows, cols); ++k) {
    const Digest random = sha256(seed_ + std::to_string(k));
    if (k < rows) std::memcpy(&of_rows_[k], random.data(), sizeof(Weights));
    if (k < cols) std::memcpy(&of_cols_[k], random.data() + sizeof(Weights), sizeof(Weights));
  }
}

Terms Identity::of_rows(std::span<const Index> rows, std::span<const Index> cols,
                        std::span<const double> block) const {
  return terms(of_rows_, rows, of_cols_, cols, block);
}

Terms Identity::of_columns(std::span<const Index> rows, std::span<const Index> cols,
                           std::span<const double> block) const {
  return terms(of_cols_, cols, of_rows_, rows, block);
}

Terms Identity::terms(std::span<const Weights> of_lines, std::span<const Index> lines,
                      std::span<const Weights> of_places, std::span<const Index> places,
                      std::span<const double> block) const {
  const Index parts = numbers_per_entry(dtype_), length = std::ssize(places);
  require(std::ssize(block) == std::ssize(lines) * length * parts, "the block has those rows and columns");
  const auto weight_of = [](std::span<const Weights> all, Index k, int draw) {
    require(k >= 0 && k < std::ssize(all), "the block lies within the matrix");
    return all[k][draw];
  };
  Terms terms;
  std::array<std::array<std::uint64_t, kPlacesAtOnce>, 2> weights;
  std::array<double, kPlacesAtOnce> one_part;
  for (Index first = 0; first < length; first += kPlacesAtOnce) {
    const Index count = std::min(kPlacesAtOnce, length - first);
    for (Index k = 0; k < count; ++k) {
      for (const int draw : {0, 1}) weights[draw][k] = weight_of(of_places, places[first + k], draw);
    }
    for (Index line = 0; line < std::ssize(lines); ++line) {
      for (Index part = 0; part < parts; ++part) {
        const double* numbers = &block[(line * length + first) * parts + part];
        if (parts == 2) {
          for (Index k = 0; k < count; ++k) one_part[k] = numbers[2 * k];
          numbers = one_part.data();
        }
        for (const int draw : {0, 1})
          add_line(terms.sums_[2 * part + draw], weight_of(of_lines, lines[line], draw), weights[draw].data(),
                   numbers, count);
      }
    }
  }
  return terms;
}

Digest Identity::digest(const Terms& all) const { return sha256(seed_ + all.encode()); }

}  // namespace farsolve::codec
