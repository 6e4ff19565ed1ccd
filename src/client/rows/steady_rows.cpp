#include "client/rows/steady_rows.hpp"

#include "client/rows/parallel.hpp"
#include "client/rows/row_checksums.hpp"

namespace farsolve::client {
namespace {

// A watch reads about so much at a time, and at least so many rows of what lies by columns.
constexpr Bytes kStep = 32 * kMiB;
constexpr Index kLeastColumnRun = 512;
constexpr Index kRunsAtOnce = 4;

}  // namespace

class SteadyRows::SecondLook final : public Watch {
 public:
  // The last step comes at once, unless it is a large one. So a small input is seen whole before any of it is
  // sent, and has no thread.
  SecondLook(const SteadyRows& steady, RowRange range, BlockVisitor inspect)
      : steady_(steady), range_(range), inspect_(std::move(inspect)), unseen_end_(range.end) {
    const Bytes row_size = steady.numbers_per_row() * kNumberBytes;
    height_ = round_up(std::max(kStep / row_size, steady.lies_by_columns() ? kLeastColumnRun : 1),
                       steady.rows_at_once());
    if (std::min(height_, range.end - range.first) * row_size <= 2 * kStep) step_back();
    if (unseen_end_ == range.first) {
      turn();
    } else {
      try_to_start(thread_, [this](std::stop_token stop) { run(stop); });
    }
  }

  void confirm() override {
    for (std::jthread& thread : thread_) thread.join();
    thread_.clear();
    steady_.check_unchanged();
    while (unseen_end_ > range_.first) step_back();
    turn();
    read_those_that({}, range_, [](const Row& row) { return !row.confirmed; });
  }

 private:
  void run(std::stop_token stop) try {
    while (unseen_end_ > range_.first) {
      if (stop.stop_requested()) return;
      step_back();
    }
    turn();
    read_those_that(stop, range_, [](const Row& row) { return row.early && !row.confirmed; });
  } catch (...) {
    const std::lock_guard lock(steady_.mutex_);
    steady_.finding_ = std::current_exception();
  }

  void step_back() {
    const Index first = std::max(range_.first, unseen_end_ - height_);
    const RowRange step{std::max(range_.first, first - first % steady_.rows_at_once()), unseen_end_};
    read_those_that({}, step, [](const Row& row) { return !row.seen; });
    unseen_end_ = step.first;
  }

  void turn() {
    const std::lock_guard lock(steady_.mutex_);
    steady_.is_past_turn_ = true;
  }

  void read_those_that(std::stop_token stop, RowRange range, bool (*are_due)(const Row&)) {
    for (Index first = range.first, end; first < range.end && !stop.stop_requested(); first = end) {
      end = std::min(range.end, round_up(first + height_, steady_.rows_at_once()));
      const std::vector<RowRange> runs = runs_with({first, end}, are_due);
      in_parallel(std::ssize(runs), kRunsAtOnce,
                  [&](Index k) { steady_.show_and_compare(runs[k], Reader::watch, inspect_); });
    }
  }

  // A coded upload reads scattered rows. Unless single ones are cheap, this spans from the first to the last.
  std::vector<RowRange> runs_with(RowRange step, bool (*are_due)(const Row&)) const {
    const bool may_skip = steady_.has_cheap_rows();
    std::vector<RowRange> runs;
    const std::lock_guard lock(steady_.mutex_);
    for (Index i = step.first; i < step.end; ++i) {
      if (!are_due(steady_.known_[i])) continue;
      if (runs.empty() || (may_skip && runs.back().end < i)) runs.push_back({i, i});
      runs.back().end = i + 1;
    }
    return runs;
  }

  const SteadyRows& steady_;
  const RowRange range_;
  const BlockVisitor inspect_;
  Index height_;
  Index unseen_end_;                  // all rows from here on have been read
  std::vector<std::jthread> thread_;  // one, if it could be had. Last, since it uses all the rest
};

std::unique_ptr<Watch> SteadyRows::watch(RowRange range, const BlockVisitor& inspect) const {
  if (times_tell_all_ || is_computed_) return nullptr;
  {
    const std::lock_guard lock(mutex_);
    known_.resize(std::max(std::ssize(known_), range.end));
    if (std::all_of(known_.begin() + range.first, known_.begin() + range.end, std::mem_fn(&Row::confirmed)))
      return nullptr;
    is_past_turn_ = false;
    for (Row& row : known_) row.confirmed = false, row.early |= row.seen;
  }
  rows_->drop_cache();
  return std::make_unique<SecondLook>(*this, range, inspect);
}

void SteadyRows::read(Index first_row, std::span<double> out) const {
  if (access() == Access::any_order) return read_and_compare(first_row, out);
  // The rows in between are computed anyway, and show whether this is still the same matrix.
  if (first_row < next_row_) next_row_ = 0;
  for (; next_row_ < first_row; ++next_row_) read_and_compare(next_row_, out.first(numbers_per_row()));
  read_and_compare(first_row, out);
  next_row_ += std::ssize(out) / numbers_per_row();
}

// Only rows that are computed have no watch, whose turn would have to come before or after each reading.
void SteadyRows::read_each(std::span<const Index> rows, std::span<double> out) const {
  if (!is_computed_) return RowSource::read_each(rows, out);
  rows_->read_each(rows, out);
  for (double* next = out.data(); const Index row : rows) {
    compare({row, row + 1}, Reader::fresh, [&](Checksums& sums) {
      add_to_checksums({std::exchange(next, next + numbers_per_row()), dtype(), 1, cols(), cols(), 1}, 0,
                       sums);
    });
  }
}

std::unique_ptr<RowSource> SteadyRows::transposed() const {
  std::unique_ptr<RowSource> columns = rows_->transposed();
  if (!columns) return nullptr;
  if (file_) return std::make_unique<SteadyRows>(file_, std::move(columns), times_tell_all_);
  return std::make_unique<SteadyRows>(name_, std::move(columns),
                                      is_computed_ ? Origin::computed : Origin::memory);
}

void SteadyRows::sample(std::span<const Index> rows, std::span<const Index> cols,
                        std::span<double> out) const {
  const Status outcome = capture([&] { rows_->sample(rows, cols, out); });
  check_unchanged();  // first, since a change explains any other failure
  outcome.value();
}

void SteadyRows::show(RowRange range, const BlockVisitor& visit) const {
  show_and_compare(range, Reader::fresh, visit);
}

void SteadyRows::read_and_compare(Index first_row, std::span<double> out) const {
  const Index count = std::ssize(out) / numbers_per_row();
  const Reader reader = rows_at_once() > 1 ? Reader::through_cache : Reader::fresh;
  compare({first_row, first_row + count}, reader, [&](Checksums& sums) {
    rows_->read(first_row, out);
    if (!times_tell_all_) add_to_checksums({out.data(), dtype(), count, cols(), cols(), 1}, 0, sums);
  });
}

void SteadyRows::show_and_compare(RowRange range, Reader reader, const BlockVisitor& visit) const {
  compare(range, reader, [&](Checksums& sums) {
    std::mutex mutex;
    const BlockVisitor add = [&](Index first_row, Index first_col, const ArrayView& block) {
      visit(first_row, first_col, block);
      if (times_tell_all_) return;
      Checksums terms(block.rows);
      add_to_checksums(block, first_col, terms);
      const std::lock_guard lock(mutex);
      for (Index i = 0; i < block.rows; ++i) sums[first_row - range.first + i] += terms[i];
    };
    // What the reader takes must be what is added up.
    reader == Reader::watch ? rows_->glance(range, add) : rows_->show(range, add);
  });
}

void SteadyRows::compare(RowRange range, Reader reader, const std::function<void(Checksums&)>& read) const {
  const bool is_late = begin_reading(range, reader);
  Checksums sums(range.end - range.first);
  const Status outcome = capture([&] { read(sums); });
  check_unchanged();  // first, since a change explains any other failure
  outcome.value();

  const std::lock_guard lock(mutex_);
  for (Index i = range.first; i < range.end; ++i) {
    Row& row = known_[i];
    const bool was_seen = std::exchange(row.seen, true);
    if (!was_seen) row.checksum = sums[i - range.first];
    if (row.checksum != sums[i - range.first]) has_changed_ = true, refuse_as_changed(name_);
    row.confirmed |= was_seen && is_late && !(row.early && reader == Reader::through_cache);
  }
}

// Returns whether the turn is past.
bool SteadyRows::begin_reading(RowRange range, Reader reader) const {
  const Index reach = reader == Reader::through_cache ? rows_at_once() : 0;
  const Index end = std::min(rows(), range.end + reach);
  const std::lock_guard lock(mutex_);
  known_.resize(std::max(std::ssize(known_), end));
  if (is_past_turn_ || reader == Reader::watch) return is_past_turn_;
  for (Index i = std::max<Index>(0, range.first - reach); i < end; ++i) known_[i].early = true;
  return false;
}

void SteadyRows::check_unchanged() const {
  if (file_ && file_->has_changed()) refuse_as_changed(name_);
  const std::lock_guard lock(mutex_);
  if (has_changed_) refuse_as_changed(name_);
  if (finding_) std::rethrow_exception(finding_);
}

void read_through(const RowSource& source,
                  const std::function<void(Index first_row, std::span<const double> rows)>& on_read) {
  scan_rows(
      source, {0, source.rows()}, on_read ? on_read : [](Index, std::span<const double>) {});
  source.drop_cache();
}

}  // namespace farsolve::client
