#include "here/compression.hpp"

#include <numeric>

#include "numeric/low_rank/fine/strip.hpp"

namespace farsolve::here {
namespace {

using namespace numeric::low_rank;
using numeric::Matrix;

// Neighbouring rows are quicker to read or to make together.
constexpr Index kRowsAtOnce = 24;
// Of the memory: for the strips that are being worked on, for the rough tiles, and for the fine copy. The
// factors take about twice as much as the rough tiles, once the strips are done.
constexpr double kWorkingShare = 0.2, kRoughShare = 0.25, kFineShare = 0.45;
// Threads share the work on a strip, so more room than this gains little.
constexpr Bytes kMostWorkingBytes = 8192 * kMiB;
// Two strips at least, so that each fills the other's gaps. More only cost fresh pages (journal/4440).
constexpr Index kThreadsPerStrip = 4;
// Of A's entries. With more, the dense method is quicker on one machine.
constexpr double kMostEntries = 0.5;
// Of the rows, before any is judged: a few strips may be dense in any matrix.
constexpr double kJudgedShare = 0.25;

// Where each row of the strip is. Each is read once, however many rounds use it.
template <numeric::Entry E>
std::vector<const E*> gather(const Rows<E>& rows, std::span<const Index> wanted, Matrix<E>& room) {
  const Index height = std::ssize(wanted), n = rows.n();
  std::vector<const E*> places(height);
  if (rows.held_bytes() > 0) {
    std::ranges::transform(wanted, places.begin(), [&](Index row) { return rows.read(row, 1, room).data; });
    return places;
  }
  if (room.cols < height) room = {}, room = Matrix<E>(n, height);
  std::vector<Index> sorted(height), runs;
  std::iota(sorted.begin(), sorted.end(), 0);
  std::ranges::sort(sorted, {}, [&](Index i) { return wanted[i]; });
  for (Index k = 0; k < height; ++k) {
    places[sorted[k]] = room.column(k);
    if (k == 0 || wanted[sorted[k]] != wanted[sorted[k - 1]] + 1 || wanted[sorted[k]] % kRowsAtOnce == 0)
      runs.push_back(k);
  }
  runs.push_back(height);
  rows.pool().for_each(std::ssize(runs) - 1, [&](Index r) {
    rows.read_into(wanted[sorted[runs[r]]], std::span(room.column(runs[r]), (runs[r + 1] - runs[r]) * n));
  });
  return places;
}

template <numeric::Entry E>
Strip compress_strip(const Rows<E>& rows, const Analysis& analysis, const RowPacker& packer, Index strip,
                     Accuracy accuracy, Matrix<E>& room) {
  const Tiling& tiling = analysis.tiling;
  const Index first = tiling.starts[strip], height = tiling.width(strip);
  const std::vector<const E*> places = gather(rows, std::span(tiling.rows).subspan(first, height), room);
  StripCompressor<E> compressor(analysis, strip, accuracy);
  for (; !compressor.done(); compressor.end_round()) {
    const RowPacker::Prepared order(compressor.order());
    std::vector<Buffer> packed(height);
    rows.pool().for_each(height, [&](Index i) {
      if (compressor.wants(i))
        packed[i] = packer.pack<E>(order, first + i, compressor.own_tiles(i), std::span(places[i], rows.n()));
    });
    compressor.begin_round(std::move(packed));
    rows.pool().for_each(tiling.blocks(), [&](Index j) { compressor.work(j); });
  }
  return std::move(compressor).result();
}

// What the strips so far take.
struct Tally {
  void add(const Strip& strip, Index height) {
    rows += double(height);
    for (const PackedTiles& tile : strip.rough)
      entries += double(tile.entries()), rough_bytes += double(tile.bytes().size());
    for (const FineTile& tile : strip.fine) fine_bytes += double(tile.bytes().size());
  }

  std::optional<job::AttemptFailure> objection(double n, double memory, bool may_go_dense) const {
    if (rough_bytes > kRoughShare * memory) {
      return job::AttemptFailure{
          job::Outcome::out_of_memory,
          fmt::format("the compressed matrix would take about {:.2g} GB", rough_bytes * n / rows / 1e9)};
    }
    const double share = entries / (rows * n);
    if (!may_go_dense || rows < kJudgedShare * n || share <= kMostEntries) return std::nullopt;
    return job::AttemptFailure{job::Outcome::incompressible,
                               fmt::format("the compressed rows keep {:.0f}% of their entries", 100 * share)};
  }

  double rows = 0, entries = 0, rough_bytes = 0, fine_bytes = 0;
};

}  // namespace

template <numeric::Entry E>
std::variant<Strips, job::AttemptFailure> compress(const Rows<E>& rows, const Analysis& analysis,
                                                   Accuracy accuracy, Bytes memory, bool may_go_dense) {
  const Tiling& tiling = analysis.tiling;
  const RowPacker packer(analysis, numeric::kRealsIn<E>);
  // A strip's rows, and what is packed of them: half as much, or without samples all.
  const double copies = (rows.held_bytes() > 0 ? 0 : 1) + (accuracy.samples > 0 ? 0.5 : 1);
  const double each = copies * double(ceil_div(rows.n(), tiling.blocks()) * rows.n() * Bytes(sizeof(E)));
  const double working = std::min(kWorkingShare * double(memory), double(kMostWorkingBytes));
  const Index threads = rows.pool().threads();
  const Index lanes =
      std::clamp<Index>(Index(working / each), 1, std::min(threads, 1 + ceil_div(threads, kThreadsPerStrip)));

  Strips strips(tiling.blocks());
  std::mutex mutex;
  Index next = 0;
  Tally tally;
  std::optional<job::AttemptFailure> failure;
  rows.pool().for_each(lanes, [&](Index) {
    Matrix<E> room;
    for (std::unique_lock lock(mutex); next < tiling.blocks() && !failure;) {
      const Index i = next++;
      const Accuracy wanted = accuracy;
      lock.unlock();
      Strip strip = compress_strip(rows, analysis, packer, i, wanted, room);
      lock.lock();
      tally.add(strips[i] = std::move(strip), tiling.width(i));
      if (!failure) failure = tally.objection(double(rows.n()), double(memory), may_go_dense);
      if (tally.fine_bytes <= kFineShare * double(memory)) continue;
      accuracy.fine_tolerance = 0;
      for (Strip& made : strips) made.fine.clear(), made.fine_tolerance = 0;
    }
  });
  if (failure) return *failure;
  return strips;
}

#define INSTANTIATE(E)                                                                                   \
  template std::variant<Strips, job::AttemptFailure> compress(const Rows<E>&, const Analysis&, Accuracy, \
                                                              Bytes, bool);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::here
