#include "job/worker/low_rank/compressor.hpp"

#include <set>

#include "core/probe.hpp"
#include "numeric/low_rank/strip.hpp"

namespace farsolve::job::low_rank {

namespace {

bool is_gathered(const wire::Compress& request, Index position) {
  return !request.gathered().empty() && request.gathered()[position] != 0;
}

void check(const wire::SkeletonRows& rows, const Tiling& tiling) {
  validate(rows.positions_size() == rows.columns_size() && all_below(rows.positions(), tiling.n()) &&
               all_below(rows.columns(), tiling.blocks()),
           "a skeleton's row is in a tile of the matrix");
}

}  // namespace

Compressor::Compressor(const Services& services, Peers& peers, Epoch epoch, const matrix::Rows& rows,
                       Factors& factors)
    : services_(services), peers_(peers), epoch_(epoch), rows_(rows), factors_(factors) {}

void Compressor::adopt(const Buffer& encoded_analysis) {
  if (factors_.analysis) return;
  Analysis analysis;
  PanelDigest origin = 0;
  offload(Lane::compute, [&] {
    analysis = decode_analysis(rows_.shape().n, encoded_analysis);
    origin = origin_of(analysis.tiling);
  });
  factors_.adopt(encoded_analysis, std::move(analysis), origin);
}

wire::Compressed Compressor::compress(const wire::Compress& request) {
  if (request.compressors().empty()) return {};
  const std::vector<Index> own = begin_gathering(request);
  with_entry(rows_.shape().dtype, [&]<class E>(E) {
    const auto compress_own = [&](Index i) { compress_strip<E>(own[i]); };
    side_by_side([&] { send_rows<E>(request), send_skeleton_rows<E>(request); },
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
  validate(request.compressors_size() == tiling.blocks() && all_below(request.compressors(), peers_.size()) &&
               all_below(request.missing_strips(), tiling.blocks()) && row_sizes_.empty(),
           "every strip has a compressor in the worker group, once in an epoch");
  validate(request.gathered().empty() || std::ssize(request.gathered()) == tiling.n(),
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
  std::vector<Bytes> row_sizes;
  for (Index strip = 0; strip < tiling.blocks(); ++strip) {
    row_sizes.push_back(packed_row_size(tiling, strip, numbers_per_entry(rows_.shape().dtype),
                                        accuracy_of(factors_.attempt)));
  }
  Bytes coming = 0;
  for (const auto& [strip, gathering] : factors_.gathering) coming += gathering.missing * row_sizes[strip];
  // Without room it takes no rows. The coordinator hears of that, and ends the epoch.
  if (!factors_.has_room(coming, services_.directory.self().memory)) changed_.wait([] { return false; });
  row_sizes_ = std::move(row_sizes);
  changed_.notify();
  return own;
}

// add(position, message) puts into a message what is to be sent of one row, and returns its bytes. Then
// pack(message, i, row, entries, to) packs the message's item i, and returns its end.
template <class Message, numeric::Entry E>
void Compressor::send_from_parts(const wire::Compress& request, const auto& add, const auto& pack) {
  struct Delivery {
    Message message;
    Bytes size = 0;
  };
  const Tiling& tiling = factors_.tiling();
  const std::vector<Index> position_of = inverse_of(tiling.rows);
  Semaphore in_flight(kRowBytesInFlight);
  Status delivered;
  Scope deliveries;
  rows_.for_each_part([&](const matrix::Part& part) {
    const Index first_row = rows_.shape().first_row(part.index);
    std::map<WorkerId, Delivery> by_compressor;
    for (const Index position :
         std::span(position_of).subspan(first_row, rows_.shape().rows_in(part.index))) {
      Delivery& delivery = by_compressor[request.compressors(tiling.block_of(position))];
      delivery.size += add(position, delivery.message);
    }
    std::erase_if(by_compressor, [](const auto& entry) { return entry.second.size == 0; });
    if (by_compressor.empty()) return;
    const Buffer bytes = rows_.read(part);
    for (auto& [compressor, delivery] : by_compressor) {
      const auto permit = in_flight.acquire(delivery.size);
      delivered.value();
      const Buffer packed = Buffer::allocate(delivery.size);
      offload(Lane::compute, [&, &message = delivery.message] {
        std::byte* to = packed.data();
        for (int i = 0; i < message.positions_size(); ++i) {
          const Index row = tiling.rows[message.positions(i)];
          to = pack(message, i, row, rows_.rows_in<E>(bytes).row(row - first_row), to);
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

template <numeric::Entry E>
void Compressor::send_rows(const wire::Compress& request) {
  const Tiling& tiling = factors_.tiling();
  const std::set<Index> missing(request.missing_strips().begin(), request.missing_strips().end());
  const RowPacker packer(factors_.analysis->balancing, tiling, accuracy_of(factors_.attempt));
  const auto add = [&](Index position, wire::StripRows& message) -> Bytes {
    const Index strip = tiling.block_of(position);
    if (!missing.contains(strip) || is_gathered(request, position)) return 0;
    message.add_positions(position);
    return row_size(strip);
  };
  const auto pack = [&](const wire::StripRows& message, int i, Index row, std::span<const E> entries,
                        std::byte* to) {
    const Index strip = tiling.block_of(message.positions(i));
    packer.pack<E>(row, strip, entries, to);
    return to + row_size(strip);
  };
  send_from_parts<wire::StripRows, E>(request, add, pack);
}

Compressor::ColumnsByPosition Compressor::ask_for_skeletons(const wire::Compress& request) {
  const Tiling& tiling = factors_.tiling();
  const std::set<Index> missing(request.missing_strips().begin(), request.missing_strips().end());
  const std::vector<Index> position_of = inverse_of(tiling.rows);
  std::vector<wire::GetSkeletons> questions(peers_.size());
  rows_.for_each_part([&](const matrix::Part& part) {
    for (const Index position :
         std::span(position_of)
             .subspan(rows_.shape().first_row(part.index), rows_.shape().rows_in(part.index))) {
      const Index strip = tiling.block_of(position);
      if (missing.contains(strip)) questions[request.compressors(strip)].add_positions(position);
    }
  });
  ColumnsByPosition wanted;
  for_each_index(peers_.size(), peers_.size(), [&](WorkerId compressor) {
    wire::GetSkeletons& question = questions[compressor];
    if (question.positions().empty()) return;
    question.set_epoch(epoch_);
    const wire::SkeletonRows reply = peers_.call<wire::SkeletonRows>(compressor, question)->message;
    check(reply, tiling);
    for (int i = 0; i < reply.positions_size(); ++i) wanted[reply.positions(i)].push_back(reply.columns(i));
  }).value();
  return wanted;
}

template <numeric::Entry E>
void Compressor::send_skeleton_rows(const wire::Compress& request) {
  if (factors_.attempt.samples() == 0) return;
  ColumnsByPosition wanted = ask_for_skeletons(request);
  const RowPacker packer(factors_.analysis->balancing, factors_.tiling(), accuracy_of(factors_.attempt));
  const auto add = [&](Index position, wire::SkeletonRows& message) {
    Bytes size = 0;
    for (const Index column : wanted[position])
      message.add_positions(position), message.add_columns(column), size += skeleton_row_size(column);
    return size;
  };
  const auto pack = [&](const wire::SkeletonRows& message, int i, Index row, std::span<const E> entries,
                        std::byte* to) {
    return packer.pack_skeleton_row<E>(row, message.columns(i), entries, to);
  };
  send_from_parts<wire::SkeletonRows, E>(request, add, pack);
}

Bytes Compressor::skeleton_row_size(Index column) const {
  return packed_size(factors_.tiling().width(column) * numbers_per_entry(rows_.shape().dtype),
                     factors_.attempt.bits());
}

// Rows may arrive before the pass does.
void Compressor::receive(const wire::StripRows& message, const Buffer& rows) {
  changed_.wait([this] { return !row_sizes_.empty(); });
  const Tiling& tiling = factors_.tiling();
  validate(all_below(message.positions(), tiling.n()), "a row is in the matrix");
  Bytes offset = 0;
  for (const Index position : message.positions()) {
    const Index strip = tiling.block_of(position);
    const auto entry = factors_.gathering.find(strip);
    validate(entry != factors_.gathering.end() && offset + row_size(strip) <= rows.size(),
             "a row comes whole, to its strip");
    Buffer& row = entry->second.rows[position - tiling.starts[strip]];
    validate(row.empty(), "a row comes once");
    row = rows.slice(std::exchange(offset, offset + row_size(strip)), row_size(strip));
    if (--entry->second.missing == 0) changed_.notify();
  }
}

wire::SkeletonRows Compressor::skeletons(const wire::GetSkeletons& request) {
  changed_.wait([this] { return !row_sizes_.empty(); });
  const Tiling& tiling = factors_.tiling();
  validate(all_below(request.positions(), tiling.n()), "a row is in the matrix");
  wire::SkeletonRows wanted;
  for (const Index position : request.positions()) {
    const Index strip = tiling.block_of(position);
    changed_.wait([&] { return skeletons_.contains(strip) || !factors_.gathering.contains(strip); });
    // A strip ends without the rows that are in none of its skeletons.
    if (!skeletons_.contains(strip)) continue;
    for (Index column = 0; column < tiling.blocks(); ++column) {
      if (std::ranges::binary_search(skeletons_.at(strip).rows[column], position - tiling.starts[strip]))
        wanted.add_positions(position), wanted.add_columns(column);
    }
  }
  return wanted;
}

void Compressor::receive(const wire::SkeletonRows& message, const Buffer& rows) {
  const Tiling& tiling = factors_.tiling();
  check(message, tiling);
  Bytes offset = 0;
  for (int i = 0; i < message.positions_size(); ++i) {
    const Index strip = tiling.block_of(message.positions(i)), column = message.columns(i);
    const Bytes size = skeleton_row_size(column);
    validate(skeletons_.contains(strip) && offset + size <= rows.size(), "a row comes whole, to its strip");
    Skeletons& skeletons = skeletons_.at(strip);
    const auto place =
        std::ranges::equal_range(skeletons.rows[column], message.positions(i) - tiling.starts[strip]);
    validate(!place.empty(), "a row comes only if it is in the skeleton");
    Buffer& row = skeletons.packed[column][place.begin() - skeletons.rows[column].begin()];
    validate(row.empty(), "a row comes once");
    row = rows.slice(std::exchange(offset, offset + size), size);
    if (--skeletons.missing == 0) changed_.notify();
  }
}

void Compressor::for_each_tile(const std::function<void(Index column)>& work) {
  const auto turn = compressing_.acquire();
  for_each_index(factors_.tiling().blocks(), services_.directory.self().threads, [&](Index column) {
    offload(Lane::compute, [&] { work(column); });
  }).value();
}

template <numeric::Entry E>
void Compressor::compress_strip(Index strip) {
  using T = numeric::LowPrecision<E>;
  const Tiling& tiling = factors_.tiling();
  changed_.wait([&] { return factors_.gathering.at(strip).missing == 0; });
  std::optional<StripCompressor<T>> compressor;
  const std::vector<Buffer>& rows = factors_.gathering.at(strip).rows;
  const Accuracy accuracy = accuracy_of(factors_.attempt);
  offload(Lane::compute, [&] { compressor.emplace(tiling, strip, rows, accuracy); });
  std::vector<Skeleton<T>> chosen(tiling.blocks());
  if (accuracy.samples > 0)
    for_each_tile([&](Index column) { chosen[column] = compressor->skeleton(column); });

  Skeletons& skeletons = skeletons_[strip];
  for (const Skeleton<T>& skeleton : chosen) {
    if (skeleton.interpolation) probe("low_rank.tile_from_skeleton");
    skeletons.rows.push_back(skeleton.rows);
    skeletons.packed.emplace_back(skeleton.rows.size());
    skeletons.missing += std::ssize(skeleton.rows);
  }
  changed_.notify();
  changed_.wait([&] { return skeletons.missing == 0; });

  std::vector<std::optional<PackedTiles>> tiles(tiling.blocks());
  for_each_tile([&](Index column) {
    tiles[column] = compressor->tile(column, chosen[column], skeletons.packed[column]);
  });
  std::vector<PackedTiles>& kept = factors_.strips[strip] = {};
  for (auto& tile : tiles) kept.push_back(std::move(*tile));
  factors_.gathering.erase(strip);
  skeletons_.erase(strip);
}

Buffer Compressor::tiles(const wire::GetStripTiles& request) const {
  validate(all_below(request.columns(), factors_.tiling().blocks()), "a column is in the matrix");
  std::vector<Buffer> pieces;
  for (const Index strip : request.strips()) {
    validate(factors_.strips.contains(strip), "a strip is asked of its compressor");
    for (const Index column : request.columns()) pieces.push_back(factors_.strips.at(strip)[column].bytes());
  }
  return join_buffers(pieces);
}

}  // namespace farsolve::job::low_rank
