#include "client/upload/part_reader.hpp"

#include <algorithm>

#include "client/rows/array_view.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/allowance.hpp"
#include "core/digest_lanes.hpp"

namespace farsolve::client {
namespace {

// A part needs memory only until it is sent, and then waits longer than that for its copies to be stored.
constexpr Index kPartsPerBuffer = 3;
// Of what lies by columns, so many rows are a page of each column.
constexpr Index kRowsWorthReading = 512;
constexpr Bytes kLeastReadTogether = 512 * kKiB;

bool is_of_matrix(const Part& part) { return part.kind != "rhs"; }
bool comes_in_order(const Part& part) { return part.source->access() != RowSource::Access::any_order; }
Index height_of(const Part& part) { return part.rows().end - part.rows().first; }
Bytes size_of_rows(const Part& part) {
  return height_of(part) * part.source->numbers_per_row() * kNumberBytes;
}

}  // namespace

PartReader::PartReader(const Reading& reading) : fingerprint_(reading.fingerprint) {
  choose_parts(reading);
  form_batches(reading.memory);
  watch_matrix(reading.parts);
}

void PartReader::choose_parts(const Reading& reading) {
  for (Part& part : reading.parts) {
    if (part.sha256.empty() || reading.is_needed(part)) parts_.push_back(&part);
  }
  // Pieces have the longer way to go.
  if (std::ranges::none_of(reading.parts, comes_in_order))
    std::ranges::stable_partition(parts_, &Part::is_piece);
  bodies_.resize(parts_.size());
}

void PartReader::form_batches(Bytes memory) {
  Bytes largest = 1;
  for (const Part* part : parts_) largest = std::max(largest, size_of_rows(*part));
  const Index requests = requests_within(memory);
  const Index fitting = std::clamp<Index>(memory / largest, 1, requests + kDigestLanes);
  takers_ = std::min(requests, kPartsPerBuffer * fitting);

  Index longest = 1;
  for (Index first = 0, end; first < std::ssize(parts_); first = end) {
    const Part& leader = *parts_[first];
    Index length = leader.is_piece ? 1 : hashed_together(leader.size(), fitting);
    if (leader.size() >= kLeastReadTogether && !leader.is_piece && leader.source->lies_by_columns()) {
      const Index worth_it = round_up(ceil_div(kRowsWorthReading, height_of(leader)), length);
      length = std::max(length, std::min(worth_it, fitting / 2) / length * length);
    }
    for (end = first + 1; end < std::min(first + length, std::ssize(parts_)) && !parts_[end]->is_piece &&
                          parts_[end]->source == leader.source;)
      ++end;
    if (is_of_matrix(leader)) last_of_matrix_ = std::ssize(batches_);
    batches_.push_back({first, end});
    longest = std::max(longest, end - first);
  }
  buffers_.emplace(largest, std::max(2 * longest, kLeastUploadMemory / largest), fitting);
}

void PartReader::watch_matrix(std::span<const Part> all) {
  for (auto part = all.begin(); part != all.end();) {
    const Part& first = *part;
    RowRange rows{kMaxOrder, 0};
    for (; part != all.end() && part->source == first.source && part->side == first.side; ++part)
      rows = {std::min(rows.first, part->rows().first), std::max(rows.end, part->rows().end)};
    if (!is_of_matrix(first)) continue;
    const auto inspect = [name = first.array_name(), top = first.first_row](Index row, Index col,
                                                                            const ArrayView& block) {
      if (const auto bad = block.first_not_finite())
        throw Failure(not_finite(name, bad->number, top + row + bad->row, col + bad->col));
    };
    if (auto watch = first.source->watch(rows, inspect)) watches_.push_back(std::move(watch));
  }
}

// Throws once any batch has failed.
void PartReader::await(const auto& condition) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return condition() || failure_; });
  if (failure_) std::rethrow_exception(failure_);
}

void PartReader::announce(const auto& change) {
  const std::lock_guard lock(mutex_);
  change();
  changed_.notify_all();
}

Body PartReader::take(Index i) {
  Batch& batch = *std::ranges::upper_bound(batches_, i, {}, &Batch::end);
  if (const bool is_first = (std::lock_guard(mutex_), !std::exchange(batch.has_begun, true)); is_first) {
    try {
      prepare(&batch - batches_.data());
    } catch (...) {
      announce([&] {
        if (!failure_) failure_ = std::current_exception();
        std::ranges::fill(bodies_, Body());  // or whoever waits for their buffers would never end
      });
      throw;
    }
  }
  Body body;
  await([&] { return batch.is_ready && (body = std::exchange(bodies_[i], {}), true); });
  return body;
}

void PartReader::prepare(Index number) {
  Batch& batch = batches_[number];
  const auto parts = std::span(parts_).subspan(batch.first, batch.end - batch.first);
  await([&] { return supplied_ == number; });
  std::vector<Buffer> buffers = buffers_->borrow(std::ssize(parts));
  announce([&] { ++supplied_; });

  const bool follows_matrix = last_of_matrix_ >= 0 && number > last_of_matrix_;
  await([&] { return read_ == number || !(comes_in_order(*parts.front()) || follows_matrix); });
  const std::vector<Buffer> numbers = read(parts, std::move(buffers));
  announce([&] {
    batch.is_read = true;
    while (read_ < std::ssize(batches_) && batches_[read_].is_read) ++read_;
  });

  examine(parts, numbers, parts.front()->source->cols(), fingerprint_);
  const Index count = std::ssize(parts);
  std::vector<Body> bodies(count);
  in_parallel(count, reader_count(), [&](Index i) {
    const bool may_be_compact = is_of_matrix(*parts[i]) && !parts[i]->is_piece;
    bodies[i] = may_be_compact ? Body::in_place_of(numbers[i]) : Body{numbers[i]};
  });
  if (!watches_.empty() && number == last_of_matrix_) {
    await([&] { return read_ > number; });
    finish();
  }
  announce([&] {
    if (!failure_) std::ranges::move(bodies, bodies_.begin() + batch.first);
    batch.is_ready = true;
  });
}

// Returns each part's entries, which lie in its buffer.
std::vector<Buffer> PartReader::read(std::span<const Part* const> parts, std::vector<Buffer> buffers) const {
  std::vector<RowsTo> targets;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    const Part& part = *parts[i];
    targets.push_back({part.rows().first, buffers[i].slice(0, size_of_rows(part)).as<double>()});
    buffers[i] = buffers[i].slice(part.first % part.source->cols() * entry_bytes(part.dtype), part.size());
  }
  read_together(*parts.front()->source, targets);
  return buffers;
}

Body PartReader::read_again(const Part& part) {
  const Part* const one = &part;
  const Buffer numbers = read({&one, 1}, {buffers_->borrow_out_of_turn()}).front();
  return is_of_matrix(part) ? Body::in_place_of(numbers) : Body{numbers};
}

void PartReader::finish() {
  for (const auto& watch : watches_) watch->confirm();
}

}  // namespace farsolve::client
