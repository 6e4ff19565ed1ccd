#include "codec/slabs/cut.hpp"

#include <numeric>

#include "codec/base/bytes.hpp"
#include "core/api/parts.hpp"

namespace farsolve::codec {
namespace {

constexpr std::uint8_t kCutVersion = 1;
// Beyond its raw numbers: a tile's own bytes and its length. The bands follow from it, so it never changes.
constexpr Bytes kBytesBesideTile = 20;

}  // namespace

Index rows_in_strip_of_parts(Index n, Dtype dtype) {
  const Index of_part = MatrixParts{n, dtype}.rows_per_part();
  return std::min(n, (kClusterSize + of_part / 2) / of_part * of_part);
}

Order strips_of_parts(Index n, Dtype dtype) {
  const Index height = rows_in_strip_of_parts(n, dtype);
  std::vector<Index> rows(n), sizes(n / height, height);
  std::iota(rows.begin(), rows.end(), 0);
  if (n % height > 0) sizes.push_back(n % height);
  return Order::of(std::move(rows), sizes).value();
}

Cut::Cut(std::string key, Dtype dtype, Ordering ordering)
    : key_(std::move(key)), dtype_(dtype), ordering_(std::move(ordering)) {
  require(n() > 0 && cols().size() == n() && std::ssize(key_) <= kLongestKey, "a cut is of a square matrix");
  Index tallest = 0;
  for (Index strip = 1; strip < strips(); ++strip) {
    if (rows().cluster(strip).size() > rows().cluster(tallest).size()) tallest = strip;
  }
  Bytes size = 0;
  for (Index cluster = 0; cluster < cols().clusters(); ++cluster) {
    const Bytes more = tile_shape(tallest, cluster).raw_bytes() + kBytesBesideTile;
    if (size + more > kMaxPartBytes) first_clusters_.push_back(cluster), size = 0;
    size += more;
  }
  first_clusters_.push_back(cols().clusters());
}

bool Cut::has_strips_of_parts() const { return rows() == strips_of_parts(n(), dtype_); }

Shape Cut::tile_shape(Index strip, Index cluster) const {
  return {std::ssize(rows().cluster(strip)), std::ssize(cols().cluster(cluster)), numbers_per_entry(dtype_)};
}

Bytes Cut::raw_size(Index slab) const {
  const Index band = band_of(slab);
  const Index width = cols().start(first_cluster(band + 1)) - cols().start(first_cluster(band));
  return std::ssize(rows().cluster(strip_of(slab))) * width * entry_bytes(dtype_);
}

Bytes Cut::largest_size(Index slab) const {
  const Index band = band_of(slab);
  return raw_size(slab) + (first_cluster(band + 1) - first_cluster(band)) * kBytesBesideTile;
}

std::string Cut::encode() const {
  std::string bytes;
  append(bytes, kCutVersion), append(bytes, std::uint8_t(numbers_per_entry(dtype_)));
  append(bytes, std::uint32_t(n()));
  append_field(bytes, key_), append_field(bytes, rows().encode()), append_field(bytes, cols().encode());
  return bytes;
}

Result<Cut> Cut::decode(std::string_view bytes, Index n, Dtype dtype) {
  auto cut = capture([&] {
    ByteReader reader(bytes);
    expect(reader.read<std::uint8_t>() == kCutVersion, "this release knows its version");
    expect(reader.read<std::uint8_t>() == numbers_per_entry(dtype), "it has the matrix's dtype");
    expect(reader.read<std::uint32_t>() == n && n > 0, "it has the matrix's order");
    const std::string_view key = reader.field();
    expect(std::ssize(key) <= kLongestKey, "its key is short");
    Order rows = Order::decode(reader.field(), n).value();
    Order cols = Order::decode(reader.field(), n).value();
    reader.expect_end();
    return Cut(std::string(key), dtype, {std::move(rows), std::move(cols)});
  });
  if (!cut) return error(Code::corrupt, "The cut of a coded matrix cannot be read: {}", cut.error().message);
  return cut;
}

}  // namespace farsolve::codec
