#include "codec/identity/identity.hpp"

#include <bit>
#include <cstring>

namespace farsolve::codec {
namespace {

static_assert(std::endian::native == std::endian::little, "words are stored as they lie in memory");

using Word = std::uint64_t;
__extension__ using Wide = unsigned __int128;

// Of a line. Their weights stay in the cache while all lines pass.
constexpr Index kPlacesAtOnce = 1024;

struct Sum192 {
  Wide low = 0;
  Word high = 0;

  void add(Wide term) { high += __builtin_add_overflow(low, term, &low); }
};

// sum += term · 2^(64 · word)
void add_at(std::array<Word, 4>& sum, int word, Wide term) {
  for (; word < 4; ++word) term = (term >> 64) + __builtin_add_overflow(sum[word], Word(term), &sum[word]);
}

void add_product(std::array<Word, 4>& sum, Word factor, const Sum192& line) {
  add_at(sum, 0, Wide(factor) * Word(line.low));
  add_at(sum, 1, Wide(factor) * Word(line.low >> 64));
  add_at(sum, 2, Wide(factor) * line.high);
}

// start + Σ weights[k] · bits(numbers[k · step])
[[gnu::noinline]] Sum192 weigh(Sum192 start, std::span<const Word> weights, const double* numbers,
                               Index step) {
  for (const Word weight : weights) start.add(Wide(weight) * std::bit_cast<Word>(*numbers)), numbers += step;
  return start;
}

}  // namespace

Terms& Terms::operator+=(const Terms& other) {
  for (std::size_t k = 0; k < sums_.size(); ++k) {
    const Sum more = other.sums_[k];
    for (int word = 0; word < 4; ++word) add_at(sums_[k], word, more[word]);
  }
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
  std::array<std::vector<Word>, 2> weights;
  for (Index first = 0; first < length; first += kPlacesAtOnce) {
    std::array<Sum192, 2> ones;
    for (const int draw : {0, 1}) {
      weights[draw].clear();
      for (const Index place : places.subspan(first, std::min(kPlacesAtOnce, length - first))) {
        weights[draw].push_back(weight_of(of_places, place, draw));
        ones[draw].add(weights[draw].back());
      }
    }
    for (Index line = 0; line < std::ssize(lines); ++line) {
      for (Index part = 0; part < parts; ++part) {
        const double* numbers = &block[(line * length + first) * parts + part];
        for (const int draw : {0, 1})
          add_product(terms.sums_[2 * part + draw], weight_of(of_lines, lines[line], draw),
                      weigh(ones[draw], weights[draw], numbers, parts));
      }
    }
  }
  return terms;
}

Digest Identity::digest(const Terms& all) const { return sha256(seed_ + all.encode()); }

}  // namespace farsolve::codec
