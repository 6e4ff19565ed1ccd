#include "client/upload/block_upload.hpp"

#include <cstring>
#include <ranges>

#include "client/jobs.hpp"
#include "client/upload/draft_memory.hpp"
#include "core/api/part_assembly.hpp"
#include "core/api/run.hpp"

namespace farsolve::client {
namespace {

// For all uploads of a process together. With the pool's idle buffers and the connections, these keep it
// under 256 MB.
constexpr Bytes kDraftMemory = 32 * kMiB, kSendingMemory = 80 * kMiB;
// Of one request, unless a single piece is larger.
constexpr Bytes kBatchSize = 4 * kMiB;
constexpr std::size_t kMostPiecesInBatch = 4096;
// Among so many of a part's latest drafts, a block looks for one that it continues.
constexpr std::size_t kDraftsSearched = 64;

// The range that is `range` and then `next`, if there is one.
std::optional<StridedRange> joined(StridedRange range, const StridedRange& next) {
  if (next.count > next.run) return {};
  const bool one_run = range.count <= range.run;
  if (one_run && next.first == range.first + range.count)
    return StridedRange::consecutive(range.first, range.count + next.count);
  if (one_run) range = {range.first, range.count, range.count, next.first - range.first};
  if (range.stride < range.run || range.count % range.run + next.count > range.run ||
      range[range.count] != next.first)
    return {};
  range.count += next.count;
  return range;
}

// A wait for disk space has no end of its own.
UploadObserver giving_up_once(const std::atomic<bool>& closing, UploadObserver observer) {
  observer.on_waiting = [&closing, say = observer.on_waiting](const std::string& reason) {
    if (closing) throw Failure({Code::no_space, reason});
    say(reason);
  };
  return observer;
}

}  // namespace

// Tiles that are handed over one by one so become the strided piece that they are.
bool BlockUpload::Draft::extend(const Draft& next) {
  if (!piece.by_columns || piece.first_row != next.piece.first_row || piece.rows != next.piece.rows)
    return false;
  const std::optional<StridedRange> columns = joined(piece.columns, next.piece.columns);
  if (!columns) return false;
  numbers.insert(numbers.end(), next.numbers.begin(), next.numbers.end());
  piece.columns = *columns;
  return true;
}

BlockUpload::BlockUpload(Failover& cluster, std::string id, Json shape, UploadObserver observer)
    : cluster_(cluster),
      id_(std::move(id)),
      shape_(std::move(shape)),
      rereadable_(shape_.value("rereadable", false)),
      observer_(giving_up_once(closing_, std::move(observer))),
      uploader_(cluster, id_, observer_),
      cut_{shape_.at("n"), parse_dtype(shape_.at("dtype").get<std::string>()).value()},
      draft_memory_(DraftMemory::shared()),
      fingerprint_(id_, cut_),
      queue_(kSendingMemory) {
  Json admission = shape_;
  admission["admit_only"] = true;
  Uploader(cluster_, id_, observer_).open(admission);
  std::random_device random;
  shape_["run"] = fmt::format("{}{:08x}{:08x}{:08x}", kPrivateRunMark, random(), random(), random());
}

void BlockUpload::name_run(const std::string& run) {
  const std::lock_guard lock(taking_);
  if (shape_.at("run") == run) return;
  if (joined_) throw Failure(error(Code::invalid, "the run must be set before the first block"));
  shape_["run"] = run;
}

void BlockUpload::join() {
  if (joined_) return;
  shape_["rereadable"] = rereadable_.load();
  uploader_.open(shape_);
  joined_ = true;
}

void BlockUpload::open_again() {
  Json shape = shape_;
  shape["rereadable"] = rereadable_.load();
  Uploader(cluster_, id_, observer_).open(shape);
}

// An upload expires if its sender is long at work on the first block, or on the next.
void BlockUpload::despite_expiry(const std::function<void()>& request) {
  const Status outcome = capture(request);
  if (outcome || outcome.error().code != Code::not_found) return outcome.value();
  open_again();
  request();
}

void BlockUpload::declare_not_rereadable() {
  const std::lock_guard lock(taking_);
  try {
    if (rereadable_.exchange(false) && joined_) queue_.add(1, [this] { open_again(); });
  } catch (const std::bad_alloc&) {
    rereadable_ = true;
    throw;
  }
}

void BlockUpload::put(const StridedRange& rows, const StridedRange& columns, const ArrayView& block) {
  require(rows.fit(cut_.n) && columns.fit(cut_.n) && block.dtype == cut_.dtype,
          "a block is one of the matrix");
  block.check_finite(rows, columns).value();
  const bool whole_rows = columns.count == cut_.n;
  for (Index i = 0, count; i < rows.count; i += count) {
    MatrixPiece piece{rows[i], 0, columns, !whole_rows};
    count = std::min(rows.count - i, cut_.first_row(piece.part(cut_) + 1) - piece.first_row);
    if (rows.stride > rows.run) count = std::min(count, rows.run - i % rows.run);
    piece.rows = count;
    const std::lock_guard lock(taking_);
    take(piece, block.some_rows(i, count));
  }
}

void BlockUpload::take(const MatrixPiece& piece, const ArrayView& entries) {
  const Index part = piece.part(cut_);
  join();
  is_flushed_ = false;
  uploader_.extend_share();
  recognised_input_ = nullptr;
  recognised_parts_.clear();
  if (entries.size() == cut_.size(part)) {
    queue_.await_room(entries.size());
    const Buffer bytes = Buffer::allocate(entries.size());
    entries.pack(bytes.as<double>().data());
    return send_part(part, bytes);
  }
  make_room_for_a_draft();
  Draft draft{piece, std::pmr::vector<double>(entries.size() / kNumberBytes, draft_memory_.get())};
  (piece.by_columns ? entries.transposed() : entries).pack(draft.numbers.data());
  keep(std::move(draft));
}

// Another upload may be holding the memory, so this one may always keep enough for a request.
void BlockUpload::make_room_for_a_draft() {
  const auto cost_of = [](const auto& home) { return home.second.cost; };
  while (draft_memory_->used() > kDraftMemory) {
    Bytes cost = 0;
    for (const auto& home : homes_) cost += cost_of(home);
    if (cost <= kBatchSize) return;
    send_some_drafts(std::ranges::max_element(homes_, {}, cost_of)->second);
  }
}

void BlockUpload::keep(Draft draft) {
  const Index part = draft.piece.part(cut_);
  Home& home = homes_[uploader_.home_number(part)];
  Drafts& drafts =
      home.parts.try_emplace(part, Drafts{std::pmr::vector<Draft>(draft_memory_.get())}).first->second;
  drafts.entries += draft.piece.entries();
  bool extended = false;
  for (Draft& earlier : drafts.of_part | std::views::reverse | std::views::take(kDraftsSearched)) {
    const Bytes before = earlier.cost();
    extended = earlier.extend(draft);
    home.cost += earlier.cost() - before;
    if (extended) break;
  }
  if (!extended) home.cost += drafts.of_part.emplace_back(std::move(draft)).cost();
  if (drafts.entries >= cut_.rows(part) * cut_.n) send_if_whole(home, part);
}

// Drafts that overlap, and so leave a gap or disagree, are left to the service.
void BlockUpload::send_if_whole(Home& home, Index part) {
  queue_.await_room(cut_.size(part));
  Drafts& drafts = home.parts.at(part);
  PartAssembly assembly(cut_, part);
  for (const Draft& draft : drafts.of_part) assembly.add(draft.piece, draft.numbers);
  drafts.entries = 0;
  if (!assembly.gaps().empty() || !assembly.conflicts().empty()) return;
  send_part(part, assembly.bytes());
  for (const Draft& draft : drafts.of_part) home.cost -= draft.cost();
  home.parts.erase(part);
}

void BlockUpload::send_part(Index index, Buffer bytes) {
  if (!knows_what_is_stored_) despite_expiry([&] { uploader_.learn_what_is_stored(index); });
  knows_what_is_stored_ = true;
  ++offered_;
  enqueue(bytes.size(), bytes.size(), [this, index, bytes] {
    Part part{"matrix", index, cut_.dtype};
    part.sha256 = to_hex(sha256(bytes.view()));
    uploader_.send(part, Body{bytes});
    const auto terms = fingerprint_.sum_of(MatrixPiece::whole(cut_, index), bytes.as<const double>());
    const std::lock_guard lock(sending_);
    const auto [known, is_new] = digests_.try_emplace(index, part.sha256);
    if (is_new) fingerprint_.add(terms);
    has_replaced_a_part_ |= known->second != part.sha256;
  });
}

// Those of the home's first parts, which are the likeliest to be complete soon.
void BlockUpload::send_some_drafts(Home& home) {
  std::vector<const Draft*> batch;
  Bytes size = 0;
  for (const Draft& draft :
       home.parts | std::views::values | std::views::transform(&Drafts::of_part) | std::views::join) {
    const Bytes more = PieceRecord::size_of(draft.piece, cut_.dtype);
    if (!batch.empty() && (size + more > kBatchSize || batch.size() == kMostPiecesInBatch)) break;
    batch.push_back(&draft), size += more;
  }
  if (batch.empty()) return home.parts.clear();  // there was no memory for a part's first draft
  queue_.await_room(size);

  const Buffer records = Buffer::allocate(size);
  for (Bytes at = 0; const Draft* draft : batch) {
    const Buffer record = records.slice(at, PieceRecord::size_of(draft->piece, cut_.dtype));
    std::memcpy(record.data() + PieceRecord::kDigestSize, &draft->piece, sizeof draft->piece);
    std::ranges::copy(draft->numbers, record.as<double>().begin() + PieceRecord::kHeaderSize / kNumberBytes);
    at += record.size();
  }
  enqueue(size, size - std::ssize(batch) * PieceRecord::kHeaderSize, [this, records] {
    std::vector<Fingerprint::Sum> terms;
    for (const PieceRecord& record : PieceRecord::split(records, cut_)) {
      PieceRecord::seal(record.piece(), record.bytes());
      terms.push_back(fingerprint_.sum_of(record.piece(), record.numbers()));
    }
    uploader_.send_pieces(records);
    const std::lock_guard lock(sending_);
    for (const Fingerprint::Sum& of_piece : terms) fingerprint_.add(of_piece);
  });
  // Only now: the drafts may be the only copy, and memory may have run out above.
  for (const Draft* draft : batch) home.cost -= draft->cost();
  for (std::size_t left = batch.size(); left > 0;) {
    Drafts& drafts = home.parts.begin()->second;
    const std::size_t gone = std::min(left, drafts.of_part.size());
    drafts.of_part.erase(drafts.of_part.begin(), drafts.of_part.begin() + Index(gone));
    drafts.entries = 0, left -= gone;
    if (drafts.of_part.empty()) home.parts.erase(home.parts.begin());
  }
  offered_ += std::ssize(batch);
}

void BlockUpload::enqueue(Bytes size, Bytes of_matrix, std::function<void()> send) {
  queue_.add(size, [this, of_matrix, send] {
    despite_expiry(send);
    const std::lock_guard lock(sending_);
    observer_.on_progress(done_ += of_matrix, cut_.n * cut_.row_size());
  });
}

void BlockUpload::send_everything() {
  // In turns, so that all homes have work from the start.
  for (bool any = true; std::exchange(any, false);) {
    for (auto& [number, home] : homes_) {
      if (!home.parts.empty()) send_some_drafts(home), any = true;
    }
  }
  queue_.drain();
  // What is put from now on may be put again because the cluster has lost some of it.
  uploader_.resume();
  knows_what_is_stored_ = false;
}

void BlockUpload::flush() {
  const std::lock_guard lock(taking_);
  if (!is_flushed_) finish();
}

// Nobody is sending once it has sent everything, so it needs no lock for what the senders note.
void BlockUpload::finish() {
  send_everything();
  Json job;
  despite_expiry([&] { job = uploader_.finish(); });
  const bool fills_gaps = job.at("takes_parts") == true && !uploader_.closed();
  if (!is_committed(job)) {
    // Its id has come free since it refused some blocks, which a commit names as gaps.
    if (uploader_.closed()) open_again(), uploader_.reopen();
  } else if (uploader_.went_into(job) || recognised_input_ == job.at("input_sha256")) {
    // There is nothing to compare.
  } else if (uploader_.is_whole_matrix(digests_)) {
    if (fills_gaps) uploader_.await_assembly();
    hold_to(job);
  } else if (!fills_gaps) {
    const Status compared = capture([&] { uploader_.compare(job, digests_); });
    if (uploader_.closed() && (compared || compared.error().code == Code::conflict))
      throw Failure(takes_no_more(id_));
    compared.value();
  }
  is_flushed_ = true;
}

// For a sender of the whole matrix. The fingerprints tell at once, unless some entries were put twice.
void BlockUpload::hold_to(const Json& committed) {
  refuse_two_contents();
  if (committed.at("fingerprint") != fingerprint_.hex()) {
    uploader_.compare(committed, digests_);
    PartDigests parts;
    for (const std::string& digest : uploader_.matrix_of(committed)) parts.emplace(std::ssize(parts), digest);
    recognised_parts_ = std::move(parts);
  }
  recognised_input_ = committed.at("input_sha256");
}

void BlockUpload::refuse_two_contents() const {
  if (!has_replaced_a_part_) return;
  throw Failure(error(Code::conflict,
                      "job {} cannot have the blocks of this handle, which has put different numbers in the "
                      "same rows",
                      id_));
}

void BlockUpload::prepare(Submission& submission) {
  const std::lock_guard lock(taking_);
  if (!joined_ && submission.run.empty()) return;
  join();
  finish();
  refuse_two_contents();
  submission.run = shape_.at("run");
  submission.own_shape = cut_;
  submission.own_parts = recognised_parts_.empty() ? digests_ : recognised_parts_;
  if (uploader_.is_whole_matrix(digests_)) submission.own_fingerprint = fingerprint_.hex();
}

void BlockUpload::check_taken() const {
  if (uploader_.closed()) throw Failure(takes_no_more(id_));
}

void BlockUpload::abort() {
  const std::lock_guard lock(taking_);
  if (offered_ == 0) return;
  queue_.drain();  // or some would reach the run's next upload
  uploader_.abort();
}

void BlockUpload::send_again_what_is_put() { uploader_.reopen(); }

void BlockUpload::confirm() {
  const std::lock_guard lock(taking_);
  if (!joined_) return;
  send_everything();
  refuse_two_contents();
  const Json job = uploader_.finish();
  if (job.at("fingerprint") != fingerprint_.hex()) uploader_.confirm(job, digests_);
}

std::vector<bool> BlockUpload::stored_parts() {
  const std::lock_guard lock(taking_);
  send_everything();
  despite_expiry([&] { uploader_.learn_what_is_stored(); });
  knows_what_is_stored_ = true;
  std::vector<bool> stored;
  for (Index index = 0; index < cut_.count(); ++index) stored.push_back(uploader_.holds_any(index));
  return stored;
}

}  // namespace farsolve::client
