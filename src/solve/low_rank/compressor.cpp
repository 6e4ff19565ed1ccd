#include "solve/low_rank/compressor.hpp"

#include <set>

#include "numeric/low_rank/neighbours.hpp"
#include "numeric/low_rank/strip.hpp"

namespace farsolve::solve::low_rank {

using numeric::RowBlock;
using numeric::Survey;

Compressor::Compressor(const Services& services, Peers& peers, Epoch epoch, const matrix::StoredRows& rows,
                       Factors& factors)
    : services_(services), peers_(peers), epoch_(epoch), rows_(rows), factors_(factors) {}

With<wire::InputRead> Compressor::load(const wire::InputPass& request, const Buffer& payload) {
  return with_entry(rows_.shape().dtype, [&]<class E>(E) {
    if (request.task() == wire::InputPass::SURVEY_TWICE) return survey<E>();
    if (request.task() == wire::InputPass::FIND_NEIGHBOURS) return find_neighbours<E>(payload);
    demand(request.task() == wire::InputPass::COMPRESS, "a pass fits the attempt's method");
    return compress<E>(request, payload);
  });
}

template <numeric::Entry E>
With<wire::InputRead> Compressor::survey() const {
  const Index n = rows_.shape().n;
  Survey by_largest(n), by_sum(n, numeric::RowNorm::sum);
  Semaphore surveying(1);
  rows_.for_each_part([&](const matrix::Part& part) {
    const Buffer bytes = rows_.read(part);
    const auto permit = surveying.acquire();
    offload(Lane::compute, [&] {
      const RowBlock<E> block = rows_.rows_in<E>(bytes);
      for (Index i = 0; i < block.rows; ++i) {  // while the cache has the row
        for (Survey* const survey : {&by_largest, &by_sum})
          survey->add(rows_.shape().first_row(part.index) + i, RowBlock<E>{block.row(i).data(), 1, n});
      }
    });
  });
  With<wire::InputRead> found;
  offload(Lane::compute, [&] {
    found.payload = join_buffers(std::array{by_largest.encode(), by_sum.encode()});
  });
  return found;
}

template <numeric::Entry E>
With<wire::InputRead> Compressor::find_neighbours(const Buffer& encoded_balancing) const {
  const numeric::Scaling balancing = decode_scaling(encoded_balancing.view(), rows_.shape().n);
  const NeighbourSearch search(balancing);
  With<wire::InputRead> result;
  std::vector<Buffer> lists;
  rows_.for_each_part([&](const matrix::Part& part) {
    const Buffer bytes = rows_.read(part);
    const RowBlock<E> block = rows_.rows_in<E>(bytes);
    const Buffer found = Buffer::allocate(block.rows * kNeighbours * Bytes(sizeof(Neighbour)));
    offload(Lane::compute,
            [&] { search.find(rows_.shape().first_row(part.index), block, found.as<Neighbour>()); });
    result.message.add_parts(part.index);
    lists.push_back(found);
  });
  result.payload = concatenate(lists);
  return result;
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

template <numeric::Entry E>
With<wire::InputRead> Compressor::compress(const wire::InputPass& request, const Buffer& encoded_analysis) {
  adopt(encoded_analysis);
  if (request.compressors().empty()) return {};
  const Tiling& tiling = factors_.tiling();
  demand(request.compressors_size() == tiling.blocks() && all_below(request.compressors(), peers_.size()) &&
             all_below(request.missing_strips(), tiling.blocks()) && row_sizes_.empty(),
         "every strip has a compressor in the crew, once in an epoch");
  std::vector<Index> own;
  for (const Index strip : request.missing_strips()) {
    if (request.compressors(strip) != peers_.self()) continue;
    if (gathering_.try_emplace(strip, std::vector<Buffer>(tiling.width(strip)), tiling.width(strip)).second)
      own.push_back(strip);
  }
  for (Index strip = 0; strip < tiling.blocks(); ++strip)
    row_sizes_.push_back(packed_row_size(tiling, strip, numeric::kRealsIn<E>, factors_.attempt.bits()));
  changed_.notify();

  side_by_side(
      [&] { send_rows<E>(request); },
      [&] {
        for_each_index(std::ssize(own), std::ssize(own), [&](Index i) { compress_strip<E>(own[i]); }).value();
      });
  wire::InputRead sizes;
  for (const auto& [strip, tiles] : factors_.strips) {
    if (request.compressors(strip) != peers_.self()) continue;
    for (const PackedTiles& tile : tiles) {
      sizes.set_compressed_bytes(sizes.compressed_bytes() + tile.bytes().size());
      sizes.set_compressed_entries(sizes.compressed_entries() + tile.entries());
    }
  }
  return {sizes};
}

template <numeric::Entry E>
void Compressor::send_rows(const wire::InputPass& request) {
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
      if (!missing.contains(strip)) continue;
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
    const auto entry = gathering_.find(strip);
    demand(entry != gathering_.end() && offset + row_size(strip) <= rows.size(),
           "a row comes whole, to its strip");
    Buffer& row = entry->second.rows[position - tiling.starts[strip]];
    demand(row.empty(), "a row comes once");
    row = rows.slice(std::exchange(offset, offset + row_size(strip)), row_size(strip));
    if (--entry->second.missing == 0) changed_.notify();
  }
}

template <numeric::Entry E>
void Compressor::compress_strip(Index strip) {
  changed_.wait([&] { return gathering_.at(strip).missing == 0; });
  const std::vector<Buffer> rows = std::move(gathering_.extract(strip).mapped().rows);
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
