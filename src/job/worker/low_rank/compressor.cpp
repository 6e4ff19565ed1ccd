#include "job/worker/low_rank/compressor.hpp"

#include "core/probe.hpp"
#include "job/worker/low_rank/run_fetching.hpp"
#include "job/worker/low_rank/saved_strip.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job::low_rank {
namespace {

// Of a worker's memory, for the strips that are compressed at once.
constexpr Bytes kMemoryPerGathering = 8;
// Enough to hide the waits. More would only touch more pages.
constexpr Index kStripsAtOnce = 3;
// A silent twin is waited for about as long as it would take to compress its strip, or until a pause is over.
constexpr double kCompressedBytesPerS = 400e6;
constexpr Seconds kLeastPatienceWithTwin{0.2}, kMostPatienceWithTwin{3};
// Of a strip's entries. Ranks are foreseen only roughly, so most of its tiles must lie far from the diagonal.
constexpr double kHopelessShare = 0.85;
constexpr Index kFewestTilesToJudge = 24;
// A strip that is compressed from a model takes about as much memory, while it is made and afterwards.
constexpr Index kWholeTilesPerStrip = 12;

// Strips that go through their rounds together share the decodings of a coded matrix's parts. If all their
// rows were wanted whole, at half their size, they would take a quarter of the memory.
Index strips_at_once(const matrix::Shape& shape, const pb::Attempt& attempt, Bytes memory) {
  const Bytes whole = std::max<Index>(1, attempt.panel_width()) * shape.row_size() / 2;
  return std::max(kStripsAtOnce, shape.is_coded() ? memory / 4 / whole : 0);
}

}  // namespace

Compressor::Compressor(const Services& services, Peers& peers, Epoch epoch, const matrix::Rows& rows,
                       Factors& factors)
    : services_(services),
      peers_(peers),
      epoch_(epoch),
      rows_(rows),
      factors_(factors),
      reader_(rows, services.directory.self().threads, services.memory),
      model_(rows.source(), services.directory.self().threads),
      memory_(std::max<Bytes>(1, services.directory.self().memory / kMemoryPerGathering)),
      strips_(strips_at_once(rows.shape(), factors.attempt, services.directory.self().memory)) {}

void Compressor::adopt(const Buffer& encoded_analysis) {
  if (factors_.analysis) return;
  Analysis analysis;
  PanelDigest origin = 0;
  AnalysisName name = 0;
  offload(Lane::compute, [&] {
    analysis = decode_analysis(factors_.n, encoded_analysis);
    origin = origin_of(analysis.tiling), name = name_of_analysis(encoded_analysis);
  });
  factors_.adopt(encoded_analysis, std::move(analysis), origin, name);
  changed_.notify();
}

void Compressor::drop_unwanted() {
  reader_.drop_kept();
  std::erase_if(factors_.gathering, [this](const auto& entry) { return !tasks_.contains(entry.first); });
}

void Compressor::await_analysis() {
  changed_.wait([this] { return factors_.analysis != nullptr; });
}

Buffer Compressor::read(const wire::ReadRuns& request) {
  await_analysis();
  return reader_.read(*factors_.analysis, accuracy_of(factors_.attempt), request);
}

wire::MadeStrip Compressor::make(const wire::MakeStrip& request) {
  await_analysis();
  const Index strip = request.strip();
  validate(is_below(strip, factors_.tiling().blocks()) && is_below(request.twin(), peers_.size()),
           "a strip is in the matrix, and its twin a peer");
  const auto [task, is_new] = tasks_.try_emplace(strip);
  if (is_new) task->second.parts = request.parts(), task->second.saved = request.saved();
  changed_.notify();

  std::optional<Index> foreseen;
  const auto obtain = [&](WorkerId worker) {
    if (worker != peers_.self()) return copy_from(worker, strip), Buffer();
    if (request.has_twin()) probe("low_rank.compressed_strip_of_lost_twin");
    foreseen = compress(strip, request.only_fine()     ? Purpose::fine
                               : request.may_give_up() ? Purpose::rough_if_it_compresses
                                                       : Purpose::rough);
    return Buffer();
  };
  const auto try_all = [&] {
    if (!request.has_twin()) return void(obtain(peers_.self()));
    const Seconds work(double(factors_.tiling().width(strip) * rows_.shape().row_size()) /
                       kCompressedBytesPerS);
    const Seconds patience = rows_.source().cut()
                                 ? kMostPatienceWithTwin
                                 : std::clamp(work, kLeastPatienceWithTwin, kMostPatienceWithTwin);
    peers_.ask_any(std::array{WorkerId(request.twin()), peers_.self()}, {patience}, obtain).value();
  };
  const auto has_it = [&] { return factors_.strips.contains(strip); };
  const Status status = has_it() ? Status() : race({try_all, [&] { changed_.wait(has_it); }});
  task->second.failed = !status;
  changed_.notify();
  status.value();
  if (has_it()) {
    wire::MadeStrip made = factors_.made.at(strip);
    if (task->second.maker) made.set_maker(*task->second.maker);
    assign(made.mutable_rounds(), task->second.rounds);
    return made;
  }
  wire::MadeStrip given_up;
  given_up.set_gave_up(true);
  given_up.set_entries(foreseen.value());
  return given_up;
}

void Compressor::copy_from(WorkerId twin, Index strip) {
  wire::CopyStrip request;
  request.set_epoch(epoch_);
  request.set_strip(strip);
  const With<wire::MadeStrip> reply = peers_.call<wire::MadeStrip>(twin, request).value();
  const std::vector<Buffer> pieces = split_buffers(reply.payload, factors_.tiling().blocks());
  if (!factors_.strips.try_emplace(strip, pieces.begin(), pieces.end()).second) return;
  factors_.made[strip] = reply.message;
  tasks_.at(strip).maker = twin;
  factors_.gathering.erase(strip);
  changed_.notify();
}

// If that fails, the strip is compressed again.
void Compressor::restore(Index strip) {
  const pb::Blob& saved = tasks_.at(strip).saved;
  if (!is_below(saved.size() - 1, services_.directory.self().memory)) return;
  const auto turn = strips_.acquire(), share = memory_.acquire(saved.size());
  if (!factors_.has_spare_room(2 * saved.size())) return;
  const auto bytes = services_.store.get_blob(saved);
  if (!bytes) return;
  Strip restored;
  offload(Lane::io,
          [&] { restored = decode_strip(factors_.tiling(), rows_.shape().dtype, strip, bytes.value()); });
  probe("low_rank.restored_strip");
  keep(strip, std::move(restored));
}

Buffer Compressor::pack(Index strip) {
  Strip held{await_strip(strip), {}, factors_.made.at(strip).fine_tolerance()};
  if (factors_.fine.strips.contains(strip)) held.fine = factors_.fine.strips.at(strip);
  Buffer bytes;
  offload(Lane::io, [&] { bytes = encode_strip(held); });
  return bytes;
}

std::optional<Index> Compressor::compress(Index strip, Purpose purpose) {
  const auto turn = tasks_.at(strip).compressing.acquire();
  const auto has_it = [&] {
    return purpose == Purpose::fine ? factors_.fine.strips.contains(strip) : factors_.strips.contains(strip);
  };
  if (!has_it()) restore(strip);
  if (has_it()) return std::nullopt;
  if (factors_.attempt.cross()) return compress_from_model(strip, purpose);
  return with_entry(rows_.shape().dtype, [&]<class E>(E) { return compress<E>(strip, purpose); });
}

void Compressor::claim_room(Bytes more, Index strip, Purpose purpose) {
  if (purpose == Purpose::fine && !factors_.has_spare_room(more)) {
    factors_.gathering.erase(strip);
    throw Failure(error(Code::unavailable, "{} has no room for fine tiles", peers_[peers_.self()].name()));
  }
  // The coordinator hears of a shortage, and ends the epoch.
  if (!factors_.claim_room(more)) changed_.wait([] { return false; });
}

std::optional<Index> Compressor::compress_from_model(Index strip, Purpose purpose) {
  const std::shared_ptr<const Analysis> analysis = factors_.analysis;
  const Index height = analysis->tiling.width(strip);
  const auto turn = working_.acquire();
  factors_.let_go.wait([this] { return !factors_.is_held_back; });
  claim_room(kWholeTilesPerStrip * height * height * entry_bytes(rows_.shape().dtype), strip, purpose);
  auto made = model_.compress(*analysis, strip, accuracy_of(factors_.attempt),
                              purpose == Purpose::rough_if_it_compresses);
  if (!made) return height * analysis->tiling.n();
  keep(strip, std::move(made->strip));
  factors_.made.at(strip).set_evaluated_entries(made->evaluated_entries);
  factors_.made.at(strip).set_misscaled(made->is_misscaled);
  return std::nullopt;
}

template <numeric::Entry E>
std::optional<Index> Compressor::compress(Index strip, Purpose purpose) {
  const Tiling& tiling = factors_.tiling();
  const Accuracy accuracy = accuracy_of(factors_.attempt);
  std::shared_ptr<Gathering>& kept = factors_.gathering[strip];
  if (kept) probe("low_rank.kept_gathered_rows");
  if (!kept)
    kept = std::make_shared<Gathering>(std::in_place_type<StripCompressor<E>>, *factors_.analysis, strip,
                                       accuracy);
  const std::shared_ptr<Gathering> gathering = kept;
  auto& compressor = std::get<StripCompressor<E>>(gathering->compressor);
  const auto turn = strips_.acquire(), share = memory_.acquire(compressor.most_memory());
  const bool may_give_up =
      purpose == Purpose::rough_if_it_compresses && tiling.blocks() >= kFewestTilesToJudge;
  while (!compressor.done()) {
    const auto foreseen = compressor.foreseen_entries();
    if (may_give_up &&
        double(foreseen.value_or(0)) > kHopelessShare * double(tiling.width(strip) * tiling.n()))
      return probe("low_rank.gave_up_after_sketches"), foreseen;
    claim_room(std::max<Bytes>(0, compressor.memory() - gathering->memory), strip, purpose);
    gathering->memory = compressor.memory();
    run_round<E>(strip, *gathering, compressor);
  }
  if (compressor.used_skeletons()) probe("low_rank.tile_from_skeleton");
  factors_.gathering.erase(strip);
  keep(strip, std::move(compressor).result());
  return std::nullopt;
}

// An epoch may end at any wait, and the next goes on from there.
template <numeric::Entry E>
void Compressor::run_round(Index strip, Gathering& gathering, StripCompressor<E>& compressor) {
  const Tiling& tiling = factors_.tiling();
  const Index first = tiling.starts[strip], height = tiling.width(strip);
  wire::MadeStrip::Round round;
  const Instant began = now();
  if (gathering.worked.empty()) {
    gathering.rows.resize(height);
    WantedRuns wanted{
        epoch_, compressor.order(), {}, compressor.fetched_bytes() / height, compressor.order().samples == 0};
    for (Index row = 0; row < height; ++row) {
      if (compressor.wants(row) && gathering.rows[row].empty())
        wanted.own_tiles[first + row] = compressor.own_tiles(row);
    }
    const auto take = [&](Index position, Buffer runs) {
      gathering.rows[position - first] = std::move(runs);
    };
    if (!fetch_runs(peers_, tiling, rows_.shape(), tasks_.at(strip).parts, wanted, take)) {
      probe("low_rank.went_without_further_samples");
      gathering.rows.clear();
      return offload(Lane::compute, [&] { compressor.forgo_further_samples(); });
    }
  }
  round.set_fetching_s((now() - began).count());
  for (const Buffer& row : gathering.rows) round.set_bytes(round.bytes() + row.size());
  const auto turn = working_.acquire();
  factors_.let_go.wait([this] { return !factors_.is_held_back; });
  if (gathering.worked.empty()) {
    offload(Lane::compute, [&] {
      compressor.begin_round(std::exchange(gathering.rows, {}));
      gathering.worked.resize(tiling.blocks());
    });
  }
  for_each_index(tiling.blocks(), services_.directory.self().threads, [&](Index column) {
    if (!gathering.worked[column])
      offload(Lane::compute, [&] { compressor.work(column), gathering.worked[column] = true; });
  }).value();
  offload(Lane::compute, [&] { compressor.end_round(), gathering.worked.clear(); });
  round.set_working_s((now() - began).count() - round.fetching_s());
  tasks_.at(strip).rounds.push_back(round);
}

void Compressor::keep(Index strip, Strip made) {
  wire::MadeStrip summary;
  for (const PackedTiles& tile : made.rough) {
    summary.set_bytes(summary.bytes() + tile.bytes().size());
    summary.set_entries(summary.entries() + tile.entries());
    summary.add_ranks(int(tile.shape(0).rank));
  }
  summary.set_fine_tolerance(made.fine_tolerance);
  for (const FineTile& tile : made.fine) summary.set_fine_bytes(summary.fine_bytes() + tile.bytes().size());
  factors_.made[strip] = summary;
  tasks_.at(strip).maker = peers_.self();
  factors_.strips.try_emplace(strip, std::move(made.rough));
  if (!made.fine.empty()) factors_.fine.strips[strip] = std::move(made.fine);
  changed_.notify();
}

const std::vector<PackedTiles>& Compressor::await_strip(Index strip) {
  await_analysis();
  validate(is_below(strip, factors_.tiling().blocks()), "a strip is in the matrix");
  changed_.wait(
      [&] { return factors_.strips.contains(strip) || (tasks_.contains(strip) && tasks_.at(strip).failed); });
  if (factors_.strips.contains(strip)) return factors_.strips.at(strip);
  throw Failure(
      error(Code::unavailable, "{} could not compress strip {}", peers_[peers_.self()].name(), strip));
}

With<wire::MadeStrip> Compressor::copy(const wire::CopyStrip& request) {
  std::vector<Buffer> pieces;
  for (const PackedTiles& tile : await_strip(request.strip())) pieces.push_back(tile.bytes());
  return {factors_.made.at(request.strip()), join_buffers(pieces)};
}

Buffer Compressor::tiles(const wire::GetStripTiles& request) {
  std::vector<Buffer> pieces;
  for (const Index strip : request.strips()) {
    const std::vector<PackedTiles>& tiles = await_strip(strip);
    validate(all_below(request.columns(), std::ssize(tiles)), "a column is in the matrix");
    for (const Index column : request.columns()) pieces.push_back(tiles[column].bytes());
  }
  return join_buffers(pieces);
}

Buffer Compressor::fine_tiles(const wire::GetFineTiles& request) {
  const Index strip = request.strip();
  changed_.wait([&] { return tasks_.contains(strip); });
  validate(all_below(request.columns(), factors_.tiling().blocks()), "a column is in the matrix");
  if (request.only_if_made()) {
    await_strip(strip);
  } else {
    if (factors_.strips.contains(strip) && !factors_.fine.strips.contains(strip))
      probe("low_rank.made_fine_tiles_again");
    compress(strip, Purpose::fine);
  }
  if (!factors_.fine.strips.contains(strip))
    throw Failure(error(Code::not_found, "this worker has no fine tiles of strip {}", strip));
  std::vector<Buffer> pieces;
  for (const Index column : request.columns())
    pieces.push_back(factors_.fine.strips.at(strip)[column].bytes());
  return join_buffers(pieces);
}

}  // namespace farsolve::job::low_rank
