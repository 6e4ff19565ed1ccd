#include "solve/low_rank/compressor.hpp"

#include <set>

#include "numeric/low_rank/strip.hpp"

namespace farsolve::solve::low_rank {

using numeric::RowBlock;
using numeric::Survey;

namespace {

bool is_gathered(const wire::Compress& request, Index position) {
  return !request.gathered().empty() && request.gathered()[position] != 0;
}

}  // namespace

Compressor::Compressor(const Services& services, Peers& peers, Epoch epoch, const matrix::StoredRows& rows,
                       Factors& factors)
    : services_(services), peers_(peers), epoch_(epoch), rows_(rows), factors_(factors) {}

Buffer Compressor::survey() const {
  const Index n = rows_.shape().n;
  Survey by_largest(n), by_sum(n, numeric::RowNorm::sum);
  Semaphore surveying(1);
  rows_.for_each_part([&](const matrix::Part& part) {
    const Buffer bytes = rows_.read(part);
    const auto permit = surveying.acquire();
    const auto add_rows = [&]<class E>(E) {
      const RowBlock<E> block = rows_.rows_in<E>(bytes);
      for (Index i = 0; i < block.rows; ++i) {  // while the cache has the row
        for (Survey* const survey : {&by_largest, &by_sum})
          survey->add(rows_.shape().first_row(part.index) + i, RowBlock<E>{block.row(i).data(), 1, n});
      }
    };
    offload(Lane::compute, [&] { with_entry(rows_.shape().dtype, add_rows); });
  });
  Buffer both;
  offload(Lane::compute, [&] { both = join_buffers(std::array{by_largest.encode(), by_sum.encode()}); });
  return both;
}

void Compressor::adopt(const Buffer& encoded_analysis) {
  if (factors_.analysis) return;
  Analysis analysis;
  PanelDigest origin = 0;
  offload(Lane::compute, [&] {
    analysis = decode_analysis(rows_.shape().n, encoded_analysis);
    origin = origin_of(analysis.tiling);
  });
  factors_.adopt(encoded_analysis, std::move(analysis), origin, services_.directory.self().memory);
}

wire::Compressed Compressor::compress(const wire::Compress& request) {
  if (request.compressors().empty()) return {};
  const std::vector<Index> own = begin_gathering(request);
  with_entry(rows_.shape().dtype, [&]<class E>(E) {
    const auto compress_own = [&](Index i) { compress_strip<E>(own[i]); };
    side_by_side([&] { send_rows<E>(request); },
                 [&] { for_each_index(std::ssize(own), std::ssize(own), compress_own).value(); });
  });
  wire::Compressed size;
  for (const auto& [strip, tiles] : factors_.strips) {
    if (request.compressors(strip) != peers_.self()) continue;
    for (const PackedTiles& tile : tiles) {
      size.set_bytes(size.bytes() + tile.bytes().size());
      size.set_entries(size.entries() + tile.entries());
    }
  }
  return size;
}

// Returns the strips that this worker is to compress. The rows that it has of them from earlier epochs stay.
std::vector<Index> Compressor::begin_gathering(const wire::Compress& request) {
  const Tiling& tiling = factors_.tiling();
  demand(request.compressors_size() == tiling.blocks() && all_below(request.compressors(), peers_.size()) &&
             all_below(request.missing_strips(), tiling.blocks()) && row_sizes_.empty(),
         "every strip has a compressor in the crew, once in an epoch");
  demand(request.gathered().empty() || std::ssize(request.gathered()) == tiling.n(),
         "every row is accounted for");
  std::vector<Index> own;
  auto earlier = std::exchange(factors_.gathering, {});
  for (const Index strip : request.missing_strips()) {
    if (request.compressors(strip) != peers_.self() || factors_.gathering.contains(strip)) continue;
    own.push_back(strip);
    Gathering& gathering =
        factors_.gathering[strip] = {std::vector<Buffer>(tiling.width(strip)), tiling.width(strip)};
    for (Index row = 0; row < tiling.width(strip); ++row) {
      if (!is_gathered(request, tiling.starts[strip] + row)) continue;
      if (!earlier.contains(strip) || earlier.at(strip).rows[row].empty())
        throw Failure(error(Code::unavailable, "{} has lost its rows", peers_[peers_.self()].name()));
      gathering.rows[row] = earlier.at(strip).rows[row];
      --gathering.missing;
    }
  }
  for (Index strip = 0; strip < tiling.blocks(); ++strip) {
    row_sizes_.push_back(
        packed_row_size(tiling, strip, numbers_per_entry(rows_.shape().dtype), factors_.attempt.bits()));
  }
  changed_.notify();
  return own;
}

template <numeric::Entry E>
void Compressor::send_rows(const wire::Compress& request) {
  struct Delivery {
    wire::StripRows message;
    Bytes size = 0;
  };
  const Tiling& tiling = factors_.tiling();
  const std::set<Index> missing(request.missing_strips().begin(), request.missing_strips().end());
  const std::vector<Index> position_of = inverse_of(tiling.rows);
  const RowPacker packer(factors_.analysis->balancing, tiling, factors_.attempt.bits());
  Semaphore in_flight(kRowBytesInFlight);
  Status delivered;
  Scope deliveries;
  rows_.for_each_part([&](const matrix::Part& part) {
    const Index first_row = rows_.shape().first_row(part.index);
    std::map<WorkerId, Delivery> by_compressor;
    for (const Index position :
         std::span(position_of).subspan(first_row, rows_.shape().rows_in(part.index))) {
      const Index strip = tiling.block_of(position);
      if (!missing.contains(strip) || is_gathered(request, position)) continue;
      Delivery& delivery = by_compressor[request.compressors(strip)];
      delivery.message.add_positions(position);
      delivery.size += row_size(strip);
    }
    if (by_compressor.empty()) return;
    const Buffer bytes = rows_.read(part);
    for (auto& [compressor, delivery] : by_compressor) {
      const auto permit = in_flight.acquire(delivery.size);
      delivered.value();
      const Buffer packed = Buffer::allocate(delivery.size);
      offload(Lane::compute, [&, &delivery = delivery] {
        std::byte* to = packed.data();
        for (const Index position : delivery.message.positions()) {
          const Index row = tiling.rows[position], strip = tiling.block_of(position);
          packer.pack<E>(row, strip, rows_.rows_in<E>(bytes).row(row - first_row),
                         std::exchange(to, to + row_size(strip)));
        }
      });
      delivery.message.set_epoch(epoch_);
      deliveries.spawn([&, to = compressor, message = std::move(delivery.message), packed, permit] {
        if (const auto reply = peers_.call<wire::Done>(to, message, packed); !reply)
          delivered = reply.error();
      });
    }
  });
  deliveries.join();
  delivered.value();
}

// Rows may arrive before the pass does.
void Compressor::receive(const wire::StripRows& message, const Buffer& rows) {
  changed_.wait([this] { return !row_sizes_.empty(); });
  const Tiling& tiling = factors_.tiling();
  demand(all_below(message.positions(), tiling.n()), "a row is in the matrix");
  Bytes offset = 0;
  for (const Index position : message.positions()) {
    const Index strip = tiling.block_of(position);
    const auto entry = factors_.gathering.find(strip);
    demand(entry != factors_.gathering.end() && offset + row_size(strip) <= rows.size(),
           "a row comes whole, to its strip");
    Buffer& row = entry->second.rows[position - tiling.starts[strip]];
    demand(row.empty(), "a row comes once");
    row = rows.slice(std::exchange(offset, offset + row_size(strip)), row_size(strip));
    if (--entry->second.missing == 0) changed_.notify();
  }
}

template <numeric::Entry E>
void Compressor::compress_strip(Index strip) {
  changed_.wait([&] { return factors_.gathering.at(strip).missing == 0; });
  const auto turn = compressing_.acquire();
  const std::vector<Buffer>& rows = factors_.gathering.at(strip).rows;
  const Tiling& tiling = factors_.tiling();
  Accuracy accuracy = accuracy_of(factors_.attempt);
  offload(Lane::compute,
          [&] { accuracy = accuracy_of_strip<numeric::LowPrecision<E>>(tiling, strip, rows, accuracy); });
  std::vector<std::optional<PackedTiles>> tiles(tiling.blocks());
  for_each_index(tiling.blocks(), services_.directory.self().threads, [&](Index column) {
    offload(Lane::compute, [&] {
      tiles[column] = compress_tile<numeric::LowPrecision<E>>(tiling, strip, column, rows, accuracy);
    });
  }).value();
  std::vector<PackedTiles>& kept = factors_.strips[strip] = {};
  for (auto& tile : tiles) kept.push_back(std::move(*tile));
  factors_.gathering.erase(strip);
}

Buffer Compressor::tiles(const wire::GetStripTiles& request) const {
  demand(all_below(request.columns(), factors_.tiling().blocks()), "a column is in the matrix");
  std::vector<Buffer> pieces;
  for (const Index strip : request.strips()) {
    demand(factors_.strips.contains(strip), "a strip is asked of its compressor");
    for (const Index column : request.columns()) pieces.push_back(factors_.strips.at(strip)[column].bytes());
  }
  return join_buffers(pieces);
}

}  // namespace farsolve::solve::low_rank
