#include "codec/identity/identity.hpp"

#include <bit>
#include <cstring>

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

static_assert(std::endian::native == std::endian::little, "words are stored as they lie in memory");

// Of a line. Their weights stay in the cache while all lines pass.
constexpr Index kPlacesAtOnce = 2048;

FARSOLVE_VECTORIZED void separate_parts(const double* __restrict entries, Index count,
                                        double* __restrict real, double* __restrict imaginary) {
  for (Index k = 0; k < count; ++k) real[k] = entries[2 * k], imaginary[k] = entries[2 * k + 1];
}

std::array<std::uint64_t, 2> weights_at(const std::array<LineWeights, 2>& all, Index k) {
  require(k >= 0 && k < std::ssize(all[0]), "the block lies within the matrix");
  return {all[0][k], all[1][k]};
}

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
      dtype_(dtype) {
  for (const int draw : {0, 1}) of_rows_[draw].resize(rows), of_cols_[draw].resize(cols);
  for (Index k = 0; k < std::max(rows, cols); ++k) {
    std::uint64_t random[4];
    std::memcpy(random, sha256(seed_ + std::to_string(k)).data(), sizeof random);
    for (const int draw : {0, 1}) {
      if (k < rows) of_rows_[draw][k] = random[draw];
      if (k < cols) of_cols_[draw][k] = random[2 + draw];
    }
  }
}

Terms Identity::of_rows(std::span<const Index> rows, std::span<const Index> cols,
                        std::span<const double> block, const AfterLine& after_row) const {
  return of_block(of_rows_, rows, of_cols_, cols, block, after_row);
}

Terms Identity::of_columns(std::span<const Index> rows, std::span<const Index> cols,
                           std::span<const double> block) const {
  return of_block(of_cols_, cols, of_rows_, rows, block, nullptr);
}

Terms Identity::of_row(Index row, Index first_col, std::span<const double> numbers) const {
  return of_line(of_rows_, row, of_cols_, first_col, numbers);
}

Terms Identity::of_column(Index col, Index first_row, std::span<const double> numbers) const {
  return of_line(of_cols_, col, of_rows_, first_row, numbers);
}

Terms Identity::of_block(const Weights& of_lines, std::span<const Index> lines, const Weights& of_places,
                         std::span<const Index> places, std::span<const double> block,
                         const AfterLine& after_line) const {
  const Index parts = numbers_per_entry(dtype_), length = std::ssize(places);
  require(std::ssize(block) == std::ssize(lines) * length * parts, "the block has those rows and columns");
  Terms terms;
  std::vector<TwoWeights> outers;  // all first, so that no line waits for its own
  outers.reserve(lines.size());
  for (const Index line : lines) outers.push_back(weights_at(of_lines, line));
  alignas(64) std::array<std::array<std::uint64_t, kPlacesAtOnce>, 2> weights;
  for (Index first = 0; first < length; first += kPlacesAtOnce) {
    const Index count = std::min(kPlacesAtOnce, length - first);
    for (Index k = 0; k < count; ++k) {
      const TwoWeights own = weights_at(of_places, places[first + k]);
      weights[0][k] = own[0], weights[1][k] = own[1];
    }
    for (Index k = 0; k < std::ssize(lines); ++k) {
      add_run(terms, outers[k], {weights[0].data(), weights[1].data()}, &block[(k * length + first) * parts],
              count);
      if (after_line && first + count == length) after_line(k);
    }
  }
  return terms;
}

Terms Identity::of_line(const Weights& of_lines, Index line, const Weights& of_places, Index first_place,
                        std::span<const double> numbers) const {
  const Index parts = numbers_per_entry(dtype_), length = std::ssize(numbers) / parts;
  require(first_place >= 0 && first_place + length <= std::ssize(of_places[0]),
          "the entries lie within the line");
  Terms terms;
  for (Index first = 0; first < length; first += kPlacesAtOnce) {
    add_run(terms, weights_at(of_lines, line),
            {&of_places[0][first_place + first], &of_places[1][first_place + first]}, &numbers[first * parts],
            std::min(kPlacesAtOnce, length - first));
  }
  return terms;
}

// Of up to kPlacesAtOnce entries of one line.
void Identity::add_run(Terms& terms, TwoWeights outers, std::array<const std::uint64_t*, 2> weights,
                       const double* numbers, Index count) const {
  const auto add = [&](Index part, const double* run) {
    add_line(std::span(terms.sums_).subspan(2 * part).first<2>(), outers, weights, run, count);
  };
  if (dtype_ != pb::COMPLEX128) return add(0, numbers);
  alignas(64) std::array<double, kPlacesAtOnce> real, imaginary;
  separate_parts(numbers, count, real.data(), imaginary.data());
  add(0, real.data()), add(1, imaginary.data());
}

Digest Identity::digest(const Terms& all) const { return sha256(seed_ + all.encode()); }

}  // namespace farsolve::codec
