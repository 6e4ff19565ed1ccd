#include "core/api/part_assembly.hpp"

#include <fmt/ranges.h>

#include <cstring>

#include "core/digest_lanes.hpp"

namespace farsolve {
namespace {

// Of a piece that comes column after column, so many columns stay in the cache while their rows are copied.
constexpr Index kColumnsAtOnce = 256;
constexpr Bytes kHashedAtOnce = 4 * kMiB;

template <Index kWidth>
void cut_out(const MatrixPiece& piece, const double* rows, Index n, double* to) {
  const StridedRange& columns = piece.columns;
  const Index down = piece.by_columns ? 1 : columns.count, across = piece.by_columns ? piece.rows : 1;
  for (Index j = 0, count; j < columns.count; j += count) {
    count = std::min({columns.count - j, columns.run - j % columns.run, kColumnsAtOnce});
    for (Index i = 0; i < piece.rows; ++i) {
      const double* const from = rows + (i * n + columns[j]) * kWidth;
      for (Index k = 0; k < count; ++k)
        std::memcpy(to + (i * down + (j + k) * across) * kWidth, from + k * kWidth, kWidth * kNumberBytes);
    }
  }
}

// What the piece's digest is of.
Buffer contents_of(const MatrixPiece& piece, const MatrixParts& parts, const Buffer& part) {
  const Index width = numbers_per_entry(parts.dtype);
  const Buffer bytes = Buffer::allocate(PieceRecord::size_of(piece, parts.dtype) - PieceRecord::kDigestSize);
  std::memcpy(bytes.data(), &piece, sizeof piece);
  const double* const rows =
      &part.as<const double>()[(piece.first_row - parts.first_row(piece.part(parts))) * parts.n * width];
  (width == 1 ? cut_out<1> : cut_out<2>)(piece, rows, parts.n,
                                         &bytes.as<double>()[sizeof piece / kNumberBytes]);
  return bytes;
}

}  // namespace

std::vector<PieceRecord> pieces_not_in(const Buffer& part, const MatrixParts& parts,
                                       const std::vector<PieceRecord>& headers) {
  std::vector<PieceRecord> others;
  for (auto next = headers.begin(), header = next; next != headers.end();) {
    std::vector<Buffer> contents;
    std::vector<std::string_view> views;
    for (Bytes size = 0; next != headers.end() && size < kHashedAtOnce && views.size() < kDigestLanes;
         size += contents.back().size())
      views.push_back(contents.emplace_back(contents_of(next++->piece(), parts, part)).view());
    for (const Digest& digest : sha256_of_each(views)) {
      if (digest != header->digest()) others.push_back(*header);
      ++header;
    }
  }
  return others;
}

std::string describe(std::vector<Region> regions) {
  constexpr std::size_t kShown = 8;
  std::ranges::sort(regions, {}, &Region::first_row);
  // Rows with the same columns at fault are named together, as those of one process in a cyclic layout.
  std::vector<std::pair<std::string, std::vector<Index>>> groups;
  for (const Region& region : regions) {
    auto group = std::ranges::find(groups, region.columns, [](const auto& one) { return one.first; });
    if (group == groups.end() && groups.size() > kShown) continue;
    if (group == groups.end()) group = groups.insert(group, {region.columns, {}});
    for (Index row = region.first_row; row < region.end_row; ++row) group->second.push_back(row);
  }
  std::vector<std::string> texts;
  for (const auto& [columns, rows] : groups)
    texts.push_back(fmt::format("rows {}, columns {}", as_ranges(rows), columns));
  if (texts.size() > kShown) texts.back() = "and more";
  return fmt::format("{} (counting from 0)", fmt::join(texts, "; "));
}

PartAssembly::PartAssembly(const MatrixParts& parts, Index part, Of what)
    : parts_(parts),
      first_row_(parts.first_row(part)),
      states_(Buffer::allocate(parts.rows(part) * parts.n)),
      bytes_(Buffer::allocate(what == Of::numbers ? parts.size(part) : 0)) {
  std::ranges::fill(states_.as<char>(), kMissing);
}

void PartAssembly::add(const MatrixPiece& piece, std::span<const double> numbers) {
  const StridedRange& columns = piece.columns;
  const Index width = numbers_per_entry(parts_.dtype);
  const Index down = piece.by_columns ? 1 : columns.count, across = piece.by_columns ? piece.rows : 1;
  for (Index j = 0, count; j < columns.count; j += count) {
    count = std::min(columns.count - j, columns.run - j % columns.run);
    if (piece.by_columns) count = std::min(count, kColumnsAtOnce);
    for (Index i = 0; i < piece.rows; ++i) {
      const Index at = (piece.first_row - first_row_ + i) * parts_.n + columns[j];
      if (bytes_.empty()) {
        std::fill_n(&states_.as<char>()[at], count, kPresent);
        continue;
      }
      const double* from = &numbers[(i * down + j * across) * width];
      width == 1 ? add_run<1>(at, count, from, across) : add_run<2>(at, count, from, across);
    }
  }
}

// Entries at .. at + count - 1 of the part, which lie `step` entries apart in the piece.
template <Index kWidth>
void PartAssembly::add_run(Index at, Index count, const double* from, Index step) {
  constexpr Bytes kSize = kWidth * kNumberBytes;
  double* const to = bytes_.as<double>().data() + at * kWidth;
  char* const states = &states_.as<char>()[at];
  char any_there = 0;
  for (Index j = 0; j < count; ++j) any_there |= states[j];
  if (!any_there) {
    for (Index j = 0; j < count; ++j) std::memcpy(to + j * kWidth, from + j * step * kWidth, kSize);
    std::fill_n(states, count, kPresent);
    return;
  }
  for (Index j = 0; j < count; ++j) {
    if (states[j] == kMissing) {
      std::memcpy(to + j * kWidth, from + j * step * kWidth, kSize);
      states[j] = kPresent;
    } else if (std::memcmp(to + j * kWidth, from + j * step * kWidth, kSize) != 0) {
      states[j] = kContested;
    }
  }
}

std::vector<Region> PartAssembly::regions_that_are(State state) const {
  std::vector<Region> regions;
  const auto states_of = [&](Index i) { return states_.view().substr(i * parts_.n, parts_.n); };
  for (Index i = 0; i * parts_.n < states_.size(); ++i) {
    const std::string_view row = states_of(i);
    if (row.find(state) == row.npos) continue;
    if (i > 0 && row == states_of(i - 1)) {
      ++regions.back().end_row;
      continue;
    }
    std::vector<Index> columns;
    for (Index j = 0; j < parts_.n; ++j) {
      if (row[j] == state) columns.push_back(j);
    }
    regions.push_back({first_row_ + i, first_row_ + i + 1, as_ranges(columns)});
  }
  return regions;
}

}  // namespace farsolve
