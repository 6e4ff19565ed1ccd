#include "job/worker/low_rank/coded_run_reader.hpp"

#include "core/probe.hpp"
#include "job/protocol/decoding_time.hpp"

namespace farsolve::job::low_rank {
namespace {

// Of a worker's memory, the most for the runs that one job is making.
constexpr Bytes kMemoryPerPacking = 8;
// For a compressor that is expected. It outlasts a usual pause.
constexpr Seconds kLongestWait{2.5};
constexpr double kRoundsOfPatience = 2;

// Small buffers come from the heap, whose pages are fresh. Large ones were touched during the upload.
class Arena {
 public:
  template <numeric::Entry E>
  numeric::Matrix<E> keep(const numeric::Matrix<E>& matrix) {
    const Bytes size = round_up(matrix.buffer().size(), kAlignment);
    if (size == 0 || size > kChunk / 4) return matrix;
    if (size > rest_.size()) rest_ = Buffer::allocate(kChunk);
    std::copy_n(matrix.buffer().data(), matrix.buffer().size(), rest_.data());
    const Buffer own = rest_.slice(0, matrix.buffer().size());
    rest_ = rest_.slice(size, rest_.size() - size);
    return {own, matrix.rows, matrix.cols};
  }

 private:
  static constexpr Bytes kChunk = 256 * kKiB, kAlignment = 64;

  Buffer rest_;
};

}  // namespace

bool CodedRunReader::Request::is_done() const {
  return failure || std::ranges::all_of(rows, [](const WantedRow& row) { return row.runs.has_value(); });
}

CodedRunReader::CodedRunReader(const matrix::Rows& rows, const Analysis& analysis, const Accuracy& accuracy,
                               Index threads, MemoryLedger& memory)
    : rows_(rows),
      tiling_(analysis.tiling),
      places_(analysis,
              [&cols = rows.shape().cols](Index column) { return cols.group_at(cols.position_of(column)); }),
      near_(rows, analysis, accuracy),
      position_of_(inverse_of(tiling_.rows)),
      memory_(memory),
      threads_(threads),
      room_to_keep_(&memory, Worth::handy, [this] { drop_sketches(); }),
      room_to_hold_(&memory, Worth::handy, [this] { drop_tiles(); }),
      decoding_(threads) {}

void CodedRunReader::drop_kept() { keeps_ = false, drop_sketches(), drop_tiles(); }

void CodedRunReader::drop_sketches() { kept_.clear(), room_to_keep_.set_held(0); }

void CodedRunReader::drop_tiles() {
  for (auto& [part, queue] : queues_) queue.held.reset();
  room_to_hold_.set_held(0);
}

void CodedRunReader::read(const matrix::Part& part, Order order, std::vector<WantedRow>& rows) {
  Queue& queue = queues_[part.index];
  const auto request = std::make_shared<Request>(Request{std::move(order), std::move(rows)});
  if (request->order.is_first()) queue.expected.insert(strip_of(*request));
  take_kept(*request);
  if (!request->is_done()) {
    queue.waiting.push_back(request), queue.last_asked = now();
    const std::shared_ptr<void> leave(nullptr,
                                      [&](void*) { queue.waiting.remove(request), changed_.notify(); });
    if (!std::exchange(queue.is_served, true)) scope_.spawn([this, part] { serve(part); });
    changed_.notify();
    changed_.wait([&] { return request->is_done(); });
  }
  if (request->failure) throw Failure(*request->failure);
  rows = request->rows;
}

void CodedRunReader::take_kept(Request& request) {
  for (WantedRow& row : request.rows) {
    const auto kept = kept_.extract(row.position);
    if (!kept) continue;
    room_to_keep_.give_back(kept.mapped().runs.size());
    if (row.runs || kept.mapped().order != request.order || !row.own_tiles.empty()) continue;
    row.runs = kept.mapped().runs;
    probe("low_rank.sketched_row_ahead");
  }
}

// All of them or none, since rows may share a bundle.
void CodedRunReader::keep(const Request& ahead) {
  Bytes size = 0;
  for (const WantedRow& row : ahead.rows) {
    if (row.runs && kept_.contains(row.position)) return;
    if (row.runs) size += row.runs->size();
  }
  if (size == 0 || !keeps_ || !room_to_keep_.take(size)) return;
  for (const WantedRow& row : ahead.rows) {
    if (row.runs) kept_.emplace(row.position, Kept{ahead.order, *row.runs});
  }
}

// A worker goes through its strips one after another, so their requests are spread over a whole round. That
// lasts about as long as decoding all of this worker's parts.
void CodedRunReader::await_company(Index part) {
  Queue& queue = queues_.at(part);
  const Seconds decoding =
      std::max(last_decoding_, time_to_decode(rows_.shape(), rows_.shape().rows_in(part)));
  const bool knows_askers = !queue.expected.empty();
  const Seconds round = std::min(kLongestWait, kRoundsOfPatience * double(rows_.parts().size()) * decoding);
  const Seconds patience = knows_askers ? std::max(decoding, round) : decoding;
  const auto absent = [&] {
    std::set<Index> strips = queue.expected;
    for (const auto& request : queue.waiting) strips.erase(strip_of(*request));
    return strips;
  };
  const bool may_be_held = !queue.is_too_large && last_size_ && *last_size_ <= room_for_tiles();
  const auto may_begin = [&] {
    return queue.waiting.empty() || queue.held || may_be_held || (knows_askers && absent().empty()) ||
           std::ranges::any_of(queue.waiting, [](const auto& request) { return request->order.is_first(); });
  };
  for (Instant since = queue.last_asked;; since = queue.last_asked) {
    if (changed_.wait_for(std::max(Seconds(0), Seconds(since + patience - now())), may_begin)) return;
    if (queue.last_asked == since) break;
  }
  for (const Index strip : absent())
    queue.expected.erase(strip), probe("low_rank.decoded_part_without_a_strip");
}

// Those that nobody is waiting for. Every compressor's first order is the same.
auto CodedRunReader::rows_to_sketch_ahead(Index part) -> std::shared_ptr<Request> {
  Queue& queue = queues_.at(part);
  const auto ahead = std::make_shared<Request>();
  std::set<Index> asked;
  for (const auto& request : queue.waiting) {
    if (!request->order.is_first()) continue;
    ahead->order = request->order;
    for (const WantedRow& row : request->rows) asked.insert(row.position);
  }
  if (asked.empty() || !keeps_ || room_to_keep_.room() == 0 || std::exchange(queue.has_sketched_ahead, true))
    return ahead;
  for (const Index row : rows_.shape().rows_of(part)) {
    if (!asked.contains(position_of_[row])) ahead->rows.push_back({position_of_[row]});
  }
  return ahead;
}

// It has a fiber of its own, since any of the requests may be given up.
void CodedRunReader::serve(const matrix::Part& part) {
  Queue& queue = queues_.at(part.index);
  for (; !queue.waiting.empty(); changed_.notify()) {
    await_company(part.index);
    const auto turn = decoding_.acquire();
    if (queue.waiting.empty()) break;
    probe(queue.held                 ? "low_rank.runs_from_held_tiles"
          : queue.waiting.size() > 1 ? "low_rank.decoded_part_for_several_strips"
                                     : "low_rank.decoded_part_for_one_strip");
    Requests requests = queue.waiting;
    const std::shared_ptr<Request> ahead = requests.emplace_back(rows_to_sketch_ahead(part.index));
    const Instant began = now();
    // It may be waiting for slabs of a worker that is gone, while the other parts wait for their turns.
    const Status status =
        race({[&] { with_entry(rows_.shape().dtype, [&]<class E>(E) { decode<E>(part, requests); }); },
              [&] { changed_.wait([&] { return queue.waiting.empty(); }); }});
    last_decoding_ = std::min(kLongestWait, Seconds(now() - began));
    if (!ahead->rows.empty() && !ahead->rows[0].runs) queue.has_sketched_ahead = false;
    for (const auto& request : requests) {
      if (!status) request->failure = status.error();
      if (!status || request == ahead || request->order.samples > 0 || !request->is_done()) continue;
      queue.expected.erase(strip_of(*request));
    }
    keep(*ahead);
    for (const auto& request : queue.waiting) take_kept(*request);
    queue.waiting.remove_if([](const auto& request) { return request->is_done(); });
  }
  queue.is_served = false;
}

template <numeric::Entry E>
void CodedRunReader::scan(const matrix::Part& part, const NearTiles::Visit<E>& visit) {
  Queue& queue = queues_.at(part.index);
  if (const auto held = queue.held) {
    return offload(Lane::compute, [&] {
      for (const HeldTile<E>& one : std::get<HeldTiles<E>>(*held)) visit(one.first_col, one.tile);
    });
  }
  HeldTiles<E> tiles;
  Arena arena;
  Bytes size = 0;
  const Bytes room = queue.is_too_large ? -1 : room_for_tiles();
  bool has_terms = false;
  near_.scan<E>(part, [&](Index first_col, const NearTile<E>& tile) {
    visit(first_col, tile);
    has_terms |= tile.terms() > 0;
    size += tile.u.buffer().size() + tile.v.buffer().size() +
            tile.entries.rows * tile.entries.cols * Bytes(sizeof(E));
    if (size > room) return tiles.clear();
    HeldTile<E>& one =
        tiles.emplace_back(HeldTile<E>{first_col, {{}, arena.keep(tile.u), arena.keep(tile.v)}, {}});
    if (tile.entries.data) one.tile.entries = one.entries = numeric::Matrix<E>::copy_of(tile.entries);
  });
  if (has_terms) probe("low_rank.runs_from_coded_factors");
  last_size_ = size;
  queue.is_too_large = size > room || !keeps_ || !room_to_hold_.take(size);
  if (queue.is_too_large) return;
  queue.held = std::make_shared<decltype(Queue::held)::element_type>(std::move(tiles));
}

// As many of the rows as there is memory for. A request that takes bundles is served whole, or not yet.
template <numeric::Entry E>
void CodedRunReader::decode(const matrix::Part& part, const Requests& requests) {
  const matrix::Shape& shape = rows_.shape();
  std::vector<typename TilePacker<E>::Row> packed;
  std::vector<WantedRow*> takers;
  const Bytes most =
      std::min(memory_.memory() / kMemoryPerPacking, memory_.room(Worth::needed) / 2) / threads_;
  Bytes memory = 0;
  for (const auto& request : requests) {
    const auto packed_form = [&](const WantedRow& row) {
      return typename TilePacker<E>::Row{shape.place_of(tiling_.rows[row.position]), row.position,
                                         &request->order, row.own_tiles};
    };
    const bool is_whole = request->order.takes_bundles && !request->rows.empty();
    if (is_whole && memory > 0 &&
        memory + std::ssize(request->rows) *
                     TilePacker<E>::memory_for(places_, packed_form(request->rows[0])) >
            most)
      continue;
    for (WantedRow& row : request->rows) {
      if (row.runs || (memory > most && !is_whole)) continue;
      memory += TilePacker<E>::memory_for(places_, packed.emplace_back(packed_form(row)));
      takers.push_back(&row);
    }
  }
  const auto charge = memory_.note(memory);
  std::optional<TilePacker<E>> packer;
  offload(Lane::compute, [&] { packer.emplace(places_, std::move(packed)); });
  scan<E>(part, [&](Index first_col, const NearTile<E>& tile) {
    packer->add(shape.cols.members(first_col, first_col + tile.cols()), tile);
  });
  std::vector<Buffer> runs;
  offload(Lane::compute, [&] { runs = std::move(*packer).result(), packer.reset(); });
  for (std::size_t i = 0; i < takers.size(); ++i) takers[i]->runs = std::move(runs[i]);
}

}  // namespace farsolve::job::low_rank
