#include "client/upload/slab_maker.hpp"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <numeric>

#include "client/rows/array_view.hpp"
#include "client/rows/files.hpp"
#include "client/rows/parallel.hpp"
#include "codec/strips/spares.hpp"
#include "core/api/parts.hpp"

namespace farsolve::client {
namespace {

constexpr Bytes kReadInOneTask = 2 * kMiB, kAskedAtOnce = 16 * kMiB;
constexpr Index kExaminedAtOnce = 8192;  // entries, which stay in the cache meanwhile
constexpr Index kMostThreads = 64;
constexpr Index kShareThatComesLast = 10;      // one strip in so many
constexpr Bytes kMemoryOfAThread = 32 * kMiB;  // an encoder, a tile and a line

Index thread_count() { return std::min(core_count(), kMostThreads); }

Index largest_cluster(const codec::Order& order) {
  Index largest = 0;
  for (Index k = 0; k < order.clusters(); ++k) largest = std::max(largest, std::ssize(order.cluster(k)));
  return largest;
}

// A strip goes to one worker, who takes it far more slowly than it is made. So the smallest come last.
std::vector<Index> in_turn(const codec::Order& order, bool are_strips) {
  std::vector<Index> clusters(order.clusters());
  std::iota(clusters.begin(), clusters.end(), 0);
  if (!are_strips) return clusters;
  std::ranges::stable_sort(clusters, std::greater(), [&](Index k) { return order.cluster(k).size(); });
  std::sort(clusters.begin(), clusters.end() - order.clusters() / kShareThatComesLast);
  return clusters;
}

}  // namespace

// One pass, as a list of tasks that start in order: a cluster's lines, its tiles, and then the next
// cluster's. A task waits only for earlier ones. With room for two clusters, a quarter of the tiles is put
// off until after the next lines. What a task needs has then ended long before, and one slow core holds up no
// other.
class SlabMaker::Pipeline {
 public:
  Pipeline(SlabMaker& maker, const RowSource& lines, const Pass& pass, Index first_line)
      : maker_(maker),
        pass_(pass),
        cut_(maker.cut_),
        source_(lines),
        first_line_(first_line),
        by_columns_(maker.by_columns_),
        along_(by_columns_ ? cut_.cols() : cut_.rows()),
        across_(by_columns_ ? cut_.rows() : cut_.cols()),
        line_size_(source_.numbers_per_row() * kNumberBytes),
        lines_in_task_(lines.likes_many_rows() ? std::max<Index>(1, kAskedAtOnce / line_size_)
                                               : std::clamp<Index>(kReadInOneTask / line_size_, 1, 16)),
        has_room_for_two_(2 * largest_cluster(along_) * line_size_ <= pass.memory),
        strips_(maker.strips_) {
    for (Index band = 0; band < cut_.bands(); ++band) band_of_.resize(cut_.first_cluster(band + 1), band);
    for (Index slab = 0; slab < cut_.slabs(); ++slab)
      is_due_.push_back(pass.to_code[slab] || !maker.sums_[slab]);
    for (const Index cluster : in_turn(along_, !by_columns_)) plan(cluster);
    if (!steps_.empty()) steps_.back().end_task += std::exchange(steps_.back().put_off, 0);
  }

  void run() {
    if (steps_.empty()) return;
    while (std::ssize(strips_) <= (has_room_for_two_ && steps_.size() > 1))
      strips_.emplace_back(largest_cluster(along_), across_, cut_.dtype());
    watch_ = source_.watch({0, source_.rows()}, [this](Index line, Index place, const ArrayView& block) {
      refuse_unless_finite(first_line_ + line, place, block);
    });
    in_parallel(steps_.back().end_task, thread_count(), [this](Index task) {
      try {
        benches_.use_one([&](Bench& bench) { do_task(task, bench); });
      } catch (...) {
        announce([&] { failure_ = failure_ ? failure_ : std::current_exception(); });
        throw;
      }
    });
  }

 private:
  // Of one cluster of lines.
  struct Step {
    Index cluster;
    std::vector<Index> tiles;  // the clusters across it whose slabs are due
    Index reads, put_off, end_task;
    Index reads_left = reads, tiles_left = std::ssize(tiles);
    bool has_room = false, is_read = false;
    codec::Terms terms = {};
  };
  struct Draft {
    std::vector<std::string> tiles;
    Index tiles_done = 0;
    codec::Sum sum;
    Fingerprint::Sum of_fingerprint = {};
  };
  struct Bench {
    codec::Encoder encoder;
    codec::Scratch<double> line, tile;
  };

  Index slab_with(Index cluster, Index other) const {
    return by_columns_ ? cut_.slab_at(other, band_of_[cluster]) : cut_.slab_at(cluster, band_of_[other]);
  }

  void plan(Index cluster) {
    const auto is_here = [&](Index line) {
      return line >= first_line_ && line < first_line_ + source_.rows();
    };
    if (!std::ranges::all_of(along_.cluster(cluster), is_here)) return;
    std::vector<Index> tiles;
    for (Index other = 0; other < across_.clusters(); ++other) {
      if (is_due_[slab_with(cluster, other)]) tiles.push_back(other);
    }
    if (tiles.empty()) return;
    const Index reads = ceil_div(std::ssize(along_.cluster(cluster)), lines_in_task_);
    const Index put_off = has_room_for_two_ ? std::ssize(tiles) / 4 : 0;
    const Index before = steps_.empty() ? 0 : steps_.back().end_task + steps_.back().put_off;
    const Index end_task = before + reads + std::ssize(tiles) - put_off;
    steps_.push_back({cluster, std::move(tiles), reads, put_off, end_task});
  }

  void do_task(Index task, Bench& bench) {
    const Index number = std::ranges::upper_bound(steps_, task, {}, &Step::end_task) - steps_.begin();
    const Step* const before = number > 0 ? &steps_[number - 1] : nullptr;
    const Index read = task - (before ? before->end_task : 0);
    if (read < steps_[number].reads) return read_lines(number, read, bench);
    const Index tile = read - steps_[number].reads - (before ? before->put_off : 0);
    tile >= 0 ? make_tile(number, tile, bench)
              : make_tile(number - 1, std::ssize(before->tiles) + tile, bench);
  }

  codec::Strip& strip_of(Index number) { return strips_[number % std::ssize(strips_)]; }

  void read_lines(Index number, Index task, Bench& bench) {
    Step& step = steps_[number];
    const std::span<const Index> lines = along_.cluster(step.cluster);
    const Index before = number - std::ssize(strips_);
    await([&] {
      if (before >= 0 && steps_[before].tiles_left > 0) return false;
      if (!std::exchange(step.has_room, true)) strip_of(number).set_rows(std::ssize(lines));
      return true;
    });
    const Index width = source_.numbers_per_row();
    const Index first = task * std::ssize(lines) / step.reads,
                end = (task + 1) * std::ssize(lines) / step.reads;
    const Index together = source_.likes_many_rows() ? end - first : 1;
    const std::span<double> numbers(bench.line.reserve(together * width), together * width);
    codec::Terms terms;
    for (Index i = first; i < end; ++i) {
      if (together == 1) source_.read(lines[i] - first_line_, numbers);
      if (together > 1 && i == first) read_each(lines.subspan(first, together), numbers);
      const std::span<double> line = numbers.subspan((i - first) % together * width, width);
      examine(lines[i], line, terms);
      strip_of(number).put_row(i, line);
    }
    if ((std::lock_guard(mutex_), step.terms += terms, --step.reads_left) > 0) return;
    maker_.of_clusters_[step.cluster] = step.terms;
    if (watch_ && &step == &steps_.back()) {
      await([&] { return number == 0 || steps_[number - 1].is_read; });
      watch_->confirm();
    }
    announce([&] { step.is_read = true; });
  }

  void read_each(std::span<const Index> lines, std::span<double> numbers) const {
    std::vector<Index> rows(lines.begin(), lines.end());
    for (Index& row : rows) row -= first_line_;
    source_.read_each(rows, numbers);
  }

  void examine(Index line, std::span<double> numbers, codec::Terms& terms) const {
    const Index parts = numbers_per_entry(cut_.dtype());
    for (Index first = 0, count; first < cut_.n(); first += count) {
      count = std::min(kExaminedAtOnce, cut_.n() - first);
      const std::span<double> some = numbers.subspan(first * parts, count * parts);
      terms += by_columns_ ? maker_.identity_.of_column(line, first, some)
                           : maker_.identity_.of_row(line, first, some);
      refuse_unless_finite(line, first, {some.data(), cut_.dtype(), 1, count, count, 1});
    }
  }

  void refuse_unless_finite(Index first_line, Index first_place, const ArrayView& lines) const {
    const auto bad = lines.first_not_finite();
    if (!bad) return;
    const Index line = first_line + bad->row, place = first_place + bad->col;
    throw Failure(not_finite("A", bad->number, by_columns_ ? place : line, by_columns_ ? line : place));
  }

  void make_tile(Index number, Index task, Bench& bench) {
    Step& step = steps_[number];
    await([&] { return step.is_read; });
    expect_next_lines(number, task);
    const Index other = step.tiles[task], slab = slab_with(step.cluster, other);
    const Index strip = by_columns_ ? other : step.cluster, cluster = by_columns_ ? step.cluster : other;
    const codec::ConstTile held = strip_of(number).tile(other), tile = by_columns_ ? turn(held, bench) : held;
    const std::span<const Index> rows = cut_.rows().cluster(strip), cols = cut_.cols().cluster(cluster);
    const LineWeights weights = maker_.fingerprint_.weights_of(cols);
    Fingerprint::Sum of_fingerprint = {};
    const codec::Sum sum = codec::sum_of(maker_.identity_, rows, cols, tile, [&](Index i) {
      maker_.fingerprint_.add_row(of_fingerprint, rows[i], weights, tile[i]);
    });
    std::string bytes(pass_.to_code[slab] ? bench.encoder.encode(tile, pass_.effort(slab)) : "");

    const Index band = cut_.band_of(slab), first = cut_.first_cluster(band);
    std::optional<Draft> whole;
    {
      const std::lock_guard lock(mutex_);
      Draft& draft = drafts_[slab];
      draft.tiles.resize(cut_.first_cluster(band + 1) - first);
      draft.tiles[cluster - first] = std::move(bytes), draft.sum += sum;
      add_sum(draft.of_fingerprint, of_fingerprint);
      if (++draft.tiles_done == std::ssize(draft.tiles)) whole = std::move(drafts_.extract(slab).mapped());
      if (--step.tiles_left == 0) changed_.notify_all();
    }
    if (whole) give_out(slab, *whole);
  }

  // So the disk works while the cores code.
  void expect_next_lines(Index number, Index task) const {
    const Index in_time = std::ssize(steps_[number].tiles) - steps_[number].put_off;
    if (number + 1 == std::ssize(steps_) || task >= in_time) return;
    const std::span<const Index> lines = along_.cluster(steps_[number + 1].cluster);
    for (Index i = task; i < std::ssize(lines); i += in_time) source_.expect(lines[i] - first_line_);
  }

  codec::ConstTile turn(codec::ConstTile tile, Bench& bench) const {
    const auto [rows, cols, parts] = tile.shape;
    double* const turned = bench.tile.reserve(tile.shape.numbers());
    ArrayView{const_cast<double*>(tile.data), cut_.dtype(), rows, cols, cols, 1}.transposed().pack(turned);
    return {turned, {cols, rows, parts}, rows * parts};
  }

  // A strip that is not what its rows summed to before they were reordered never gets its last slab.
  void note_sums(Index slab, const Draft& draft) {
    const codec::Sum& sum = draft.sum;
    const std::lock_guard lock(mutex_);
    std::optional<codec::Sum>& known = maker_.sums_[slab];
    if (known && *known != sum) refuse_as_changed("A");
    const Index strip = cut_.strip_of(slab);
    codec::Sum of_strip = sum;
    Index others = 0;
    for (Index other = cut_.slab_at(strip, 0); other < cut_.slab_at(strip + 1, 0); ++other) {
      if (other != slab && maker_.sums_[other]) of_strip += *maker_.sums_[other], ++others;
    }
    if (!by_columns_ && others + 1 == cut_.bands() && of_strip != codec::Sum(maker_.of_clusters_[strip]))
      refuse_as_changed("A");
    if (!known) known = sum, maker_.of_fingerprint_[slab] = draft.of_fingerprint;
  }

  void give_out(Index slab, Draft& draft) {
    note_sums(slab, draft);
    Buffer bytes = pass_.to_code[slab] ? codec::join_slab(draft.tiles) : Buffer();
    draft = {};
    pass_.on_slab(slab, std::move(bytes));
  }

  // Throws once any task has failed.
  void await(const std::function<bool()>& condition) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return failure_ || condition(); });
    if (failure_) std::rethrow_exception(failure_);
  }

  void announce(const std::function<void()>& change) {
    const std::lock_guard lock(mutex_);
    change();
    changed_.notify_all();
  }

  SlabMaker& maker_;
  const Pass& pass_;
  const codec::Cut& cut_;
  const RowSource& source_;
  const Index first_line_;
  const bool by_columns_;
  const codec::Order &along_, &across_;  // of the lines, and within each
  const Bytes line_size_;
  const Index lines_in_task_;
  const bool has_room_for_two_;
  std::vector<Index> band_of_;  // each cluster of columns
  std::vector<bool> is_due_;    // each slab
  std::deque<codec::Strip>& strips_;
  codec::Spares<Bench> benches_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Step> steps_;
  std::map<Index, Draft> drafts_;
  std::exception_ptr failure_;  // the first
  std::unique_ptr<Watch> watch_;
};

SlabMaker::SlabMaker(codec::Cut cut, const std::string& job_id, bool by_columns)
    : cut_(std::move(cut)),
      by_columns_(by_columns),
      job_id_(job_id),
      identity_(codec::identity_of(cut_)),
      fingerprint_(job_id, {cut_.n(), cut_.dtype()}),
      of_clusters_((by_columns ? cut_.cols() : cut_.rows()).clusters()),
      sums_(cut_.slabs()),
      of_fingerprint_(cut_.slabs()) {}

void SlabMaker::run(const RowSource& lines, const Pass& pass, Index first_line) {
  require(std::ssize(pass.to_code) == cut_.slabs(), "the pass tells of every slab");
  Pipeline(*this, lines, pass, first_line).run();
  lines.check_unchanged();
}

// By columns, a band's tiles wait for its last cluster. They are raw at worst.
Bytes SlabMaker::most_memory(const MatrixParts& matrix, bool by_columns, Bytes memory) {
  const Bytes band = by_columns ? ceil_div(matrix.n, codec::kClusterSize) * kMaxPartBytes : 0;
  return std::max(codec::kLargestCluster * matrix.row_size(), memory) + band + memory_of_threads();
}

Bytes SlabMaker::memory_of_threads() { return thread_count() * kMemoryOfAThread; }

bool SlabMaker::knows_all_sums() const {
  return std::ranges::all_of(sums_, [](const auto& sum) { return sum.has_value(); });
}

codec::Sum SlabMaker::sum_of_lines() const {
  codec::Terms all;
  for (const codec::Terms& terms : of_clusters_) all += terms;
  return codec::Sum(all);
}

std::string SlabMaker::fingerprint() const {
  Fingerprint all(job_id_, {cut_.n(), cut_.dtype()});
  for (const Fingerprint::Sum& share : of_fingerprint_) all.add(share);
  return all.hex();
}

}  // namespace farsolve::client
