#include "job/protocol/fine_layout.hpp"

#include "numeric/low_rank/fine/digits.hpp"
#include "numeric/low_rank/fine/strip.hpp"

namespace farsolve::job::low_rank {
namespace {

template <class E>
void for_each_run(const BlockVectors& vectors, numeric::View<E> x, const auto& visit) {
  for (Index j = 0; j < x.cols; ++j) {
    Index end = 0;
    for (const Index block : vectors.blocks) {
      const Index first = vectors.in_place ? vectors.tiling.starts[block] : end;
      end = first + vectors.tiling.width(block);
      visit(numeric::as_reals(std::span(&x(first, j), end - first)));
    }
  }
}

}  // namespace

std::vector<Index> FineLayout::strips_of(Index patch) const {
  std::vector<Index> strips;
  for (Index strip = 0; strip < std::ssize(row_group); ++strip) {
    if (row_group[strip] == patch / column_groups) strips.push_back(strip);
  }
  return strips;
}

std::vector<Index> FineLayout::columns_of(Index patch) const {
  std::vector<Index> columns;
  for (Index column = patch % column_groups; column < std::ssize(row_group); column += column_groups)
    columns.push_back(column);
  return columns;
}

std::uint64_t FineLayout::digest() const {
  return checksum({reinterpret_cast<const char*>(row_group.data()), std::span(row_group).size_bytes()},
                  std::uint64_t(column_groups));
}

wire::FineLayout FineLayout::encode() const {
  wire::FineLayout message;
  assign(message.mutable_row_group(), row_group);
  message.set_column_groups(column_groups);
  message.set_tolerance(tolerance);
  encode_holders(holders, *message.mutable_holders());
  return message;
}

FineLayout FineLayout::decode(const wire::FineLayout& message, Index blocks, Index workers) {
  validate(message.row_group_size() == blocks && all_below(message.row_group(), blocks) &&
               is_below(message.column_groups() - 1, blocks) && message.tolerance() > 0,
           "the patches cover the matrix");
  const FineLayout layout{{message.row_group().begin(), message.row_group().end()},
                          message.column_groups(),
                          message.tolerance(),
                          decode_holders(message.holders(), workers)};
  validate(layout.holders.empty() || std::ssize(layout.holders) == layout.patches(),
           "each patch has holders");
  return layout;
}

template <numeric::Entry E>
Buffer BlockVectors::pack(numeric::View<const E> x, double tolerance) const {
  // A copy of more digits is of lifted rows, whose penalties would magnify any rounding.
  if (tolerance < kNineDigits) tolerance = 0;
  Bytes most = 0;
  for_each_run(*this, x, [&](auto numbers) { most += digits::largest_size(std::ssize(numbers)); });
  const Buffer packed = Buffer::allocate(most);
  std::byte* to = packed.data();
  for_each_run(*this, x, [&](auto numbers) { to = digits::write(numbers, {.relative = tolerance}, to); });
  return Buffer::copy_of(packed.view().substr(0, to - packed.data()));
}

template <numeric::Entry E>
void BlockVectors::add_to(numeric::View<E> x, const Buffer& packed) const {
  const std::byte *from = packed.data(), *const end = from + packed.size();
  std::vector<double> run;
  for_each_run(*this, x, [&](std::span<double> numbers) {
    run.resize(numbers.size());
    digits::read(std::exchange(from, digits::skip(from, std::ssize(run), end)), run);
    std::ranges::transform(numbers, run, numbers.begin(), std::plus());
  });
  validate(from == end, "vectors have only their blocks");
}

#define INSTANTIATE(E)                                                         \
  template Buffer BlockVectors::pack<E>(numeric::View<const E>, double) const; \
  template void BlockVectors::add_to<E>(numeric::View<E>, const Buffer&) const;
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job::low_rank
