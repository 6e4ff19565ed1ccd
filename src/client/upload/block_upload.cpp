#include "client/upload/block_upload.hpp"

#include <cstring>
#include <ranges>

#include "client/jobs.hpp"
#include "client/rows/parallel.hpp"
#include "client/rows/viewed_rows.hpp"
#include "client/upload/draft_memory.hpp"
#include "core/api/part_assembly.hpp"
#include "core/api/run.hpp"
#include "core/api/share.hpp"

namespace farsolve::client {
namespace {

// For all uploads of a process together. With the pool's idle buffers and the connections, these keep it
// under 256 MB.
constexpr Bytes kDraftMemory = 32 * kMiB, kSendingMemory = 80 * kMiB;
// For sending, in a process that sends only whole parts. They are all of one size, and leave no buffers idle.
constexpr Bytes kMemoryWithoutDrafts = 176 * kMiB;
// From this size on, a block is read where it lies. Its caller would have to wait for most of it anyway.
constexpr Bytes kLeastSentInPlace = 256 * kMiB;
constexpr Bytes kCheckedAtOnce = 16 * kMiB;
// How long a part waits for others, to be hashed with them.
constexpr Seconds kWaitForCompany{0.25};
// Of one request, unless a single piece is larger.
constexpr Bytes kBatchSize = 4 * kMiB;
constexpr std::size_t kMostPiecesInBatch = 4096;
// A longer draft is joined with the next only in its request, which spares copying it.
constexpr Bytes kLargestExtended = 16 * kKiB;
// Among so many of a part's latest drafts, a block looks for one that it continues.
constexpr std::size_t kDraftsSearched = 64;

// For a handle that has been given so much. Thin panels of columns make pieces in proportion to it.
Bytes draft_memory_for(Bytes taken) { return std::clamp(taken / 64, kDraftMemory, 3 * kDraftMemory); }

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

void check_finite(const StridedRange& rows, const StridedRange& columns, const ArrayView& block) {
  const bool by_columns = block.lies_by_columns();
  const StridedRange& lines = by_columns ? columns : rows;
  const Index each = ceil_div(lines.count, ceil_div(block.size(), kCheckedAtOnce));
  in_parallel(ceil_div(lines.count, each), block.size() > kCheckedAtOnce ? reader_count() : 1, [&](Index i) {
    const Index first = i * each, count = std::min(each, lines.count - first);
    const ArrayView some = by_columns ? block.some_columns(first, count) : block.some_rows(first, count);
    if (const auto bad = some.first_not_finite()) {
      throw Failure(not_finite("A", bad->number, rows[bad->row + (by_columns ? 0 : first)],
                               columns[bad->col + (by_columns ? first : 0)]));
    }
  });
}

// The block's rows, cut where a part or a run of them ends.
std::vector<MatrixPiece> pieces_of(const StridedRange& rows, const StridedRange& columns,
                                   const MatrixParts& cut) {
  std::vector<MatrixPiece> pieces;
  for (Index i = 0; i < rows.count; i += pieces.back().rows) {
    MatrixPiece piece{rows[i], 0, columns, columns.count < cut.n};
    piece.rows = std::min(rows.count - i, cut.first_row(piece.part(cut) + 1) - piece.first_row);
    if (rows.stride > rows.run) piece.rows = std::min(piece.rows, rows.run - i % rows.run);
    pieces.push_back(piece);
  }
  return pieces;
}

bool is_whole_part(const MatrixPiece& piece, const MatrixParts& cut) {
  return piece.entries() == cut.rows(piece.part(cut)) * cut.n;
}

// Likewise, of pieces whose numbers are then end to end.
std::optional<MatrixPiece> joined(MatrixPiece piece, const MatrixPiece& next) {
  if (!piece.by_columns || piece.first_row != next.first_row || piece.rows != next.rows) return {};
  const std::optional<StridedRange> columns = joined(piece.columns, next.columns);
  if (!columns) return {};
  return piece.columns = *columns, piece;
}

// A wait for disk space has no end of its own.
UploadObserver giving_up_once(const std::atomic<bool>& closing, UploadObserver observer) {
  observer.on_waiting = [&closing, say = observer.on_waiting](const std::string& reason) {
    if (closing) throw Failure({Code::no_space, reason});
    say(reason);
  };
  return observer;
}

// What a commit says of the coded matrix that has this manifest.
Json describe_slabs(const PartDigests& manifest) {
  Json parts = Json::array();
  codec::Sum all;
  for (const auto& [index, digest] : manifest) {
    parts.push_back(digest);
    if (index + 1 < std::ssize(manifest)) all += codec::Sum::decode(from_hex(digest).value()).value();
  }
  return {{"matrix_parts", parts}, {"cut_sha256", parts.back()}, {"matrix_sum", to_hex(all.encode())}};
}

}  // namespace

// Tiles that are handed over one by one so become the strided piece that they are.
bool BlockUpload::Draft::extend(const Draft& next) {
  const std::optional<MatrixPiece> both =
      cost() < kLargestExtended ? joined(piece, next.piece) : std::nullopt;
  if (!both) return false;
  numbers.insert(numbers.end(), next.numbers.begin(), next.numbers.end());
  piece = *both;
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
      memory_(kSendingMemory),
      fingerprint_(id_, cut_),
      queue_(kSendingMemory) {
  Json admission = shape_;
  admission["admit_only"] = true;
  Uploader(cluster_, id_, observer_).open(admission);
  shape_["admitted"] = true;
  shape_["run"] = kPrivateRunMark + unique_name();
}

void BlockUpload::name_run(const std::string& run) {
  const std::lock_guard lock(taking_);
  if (shape_.at("run") == run) return;
  if (joined_) throw Failure(error(Code::invalid, "the run must be set before the first block"));
  strips_.reset();
  shape_["run"] = is_issued_run(run) ? run : kPrivateRunMark + unique_name();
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
  check_finite(rows, columns, block);
  const std::vector<MatrixPiece> pieces = pieces_of(rows, columns, cut_);
  const bool has_sent_parts = block.size() >= kLeastSentInPlace && send_in_place(pieces, block);
  for (Index row = 0; const MatrixPiece& piece : pieces) {
    const ArrayView entries = block.some_rows(std::exchange(row, row + piece.rows), piece.rows);
    if (has_sent_parts && is_whole_part(piece, cut_)) continue;
    const std::lock_guard lock(taking_);
    take(piece, entries);
  }
}

Buffer BlockUpload::room_for_strip(Index strip, Index strips) {
  const std::lock_guard lock(taking_);
  if (has_lost_strips_ || strips_taken_.contains(strip)) return {};
  if (!strips_) {
    Json shape = shape_;
    shape["rereadable"] = rereadable_.load();
    strips_.emplace(cluster_, id_, shape, coding_, observer_.on_waiting, [this](Bytes more) {
      const std::lock_guard held(sending_);
      observer_.on_progress(done_ += more, cut_.n * cut_.row_size());
    });
  }
  const auto [first, end] = rows_of_strip(cut_, strip);
  const Bytes size = (end - first) * cut_.row_size();
  const Index most_held = std::max<Index>(2, upload_memory(cut_.n * cut_.row_size()) / size);
  if (strips_held_.use_count() > most_held || !strips_->may_take(strips)) return {};
  join();
  const Buffer room = Buffer::allocate(size);
  return {std::shared_ptr<std::byte>(room.data(), [room, share = strips_held_](std::byte*) {}), size};
}

bool BlockUpload::put_strip(Index strip, const Buffer& rows) {
  const std::lock_guard lock(taking_);
  bool is_taken = false;
  despite_lost_strips([&] {
    if (strips_taken_.contains(strip) || !strips_->settle(
                                             strip, [&] { return rows; }, nullptr, false))
      return;
    rereadable_ = false;
    begin_taking();
    strips_taken_.insert(strip);
    strips_->slabs().hand_over(strip, rows), is_taken = true;
  });
  return is_taken;
}

// If the upload has expired or was aborted, its cut and all its slabs are gone. The commit names the gaps.
void BlockUpload::despite_lost_strips(const std::function<void()>& step) {
  const Status outcome = strips_ ? capture(step) : Status();
  if (outcome || !is_unknown(outcome.error())) return outcome.value();
  strips_.reset(), has_lost_strips_ = true;
  open_again();
}

void BlockUpload::begin_taking() {
  join();
  is_flushed_ = false;
  uploader_.extend_share();
  recognised_input_ = nullptr;
  recognised_parts_.clear();
}

// The whole parts among the pieces. Returns false if there are none, or other uploads are using the memory.
bool BlockUpload::send_in_place(const std::vector<MatrixPiece>& pieces, const ArrayView& block) {
  const ViewedRows source(block);
  std::vector<Part> parts;
  for (Index row = 0; const MatrixPiece& piece : pieces) {
    if (is_whole_part(piece, cut_)) {
      parts.push_back({"matrix", piece.part(cut_), cut_.dtype, &source, piece.first_row - row,
                       piece.first_row * cut_.n, piece.entries()});
    }
    row += piece.rows;
  }
  if (parts.empty()) return false;
  const std::lock_guard lock(taking_);
  begin_taking();
  queue_.drain();
  const Bytes size = std::ssize(parts) * cut_.size(0);
  allow_memory(taken_ + size);
  const std::shared_ptr<Bytes> memory = queue_.reserve_all();
  if (!memory) return false;
  learn_what_is_stored(parts.front().index);
  taken_ += size, offered_ += std::ssize(parts);
  despite_expiry([&] { uploader_.send(parts, *memory, &fingerprint_); });
  for (const Part& part : parts) note_sent(part);
  return true;
}

// For a handle that has been given so much.
void BlockUpload::allow_memory(Bytes taken) {
  const Bytes for_drafts = draft_memory_->used() > 0 ? draft_memory_for(taken) - kDraftMemory : 0;
  memory_ = std::max(
      kSendingMemory,
      upload_memory(taken, draft_memory_->used() > 0 ? kSendingMemory : kMemoryWithoutDrafts) - for_drafts);
  queue_.set_memory(memory_);
}

void BlockUpload::take(const MatrixPiece& piece, const ArrayView& entries) {
  begin_taking();
  const Index part = piece.part(cut_), place = piece.first_row - cut_.first_row(part);
  const bool continues = open_part_ && open_part_->index == part && open_part_->rows == place;
  piece.columns.count == cut_.n && (continues || place == 0) ? take_rows(piece, entries)
                                                             : draft(piece, entries);
  taken_ += entries.size();
}

// They begin a part, or continue the open one.
void BlockUpload::take_rows(const MatrixPiece& piece, const ArrayView& entries) {
  const Index index = piece.part(cut_), place = piece.first_row - cut_.first_row(index);
  if (place == 0) {
    close_open_part();
    allow_memory(taken_);
    queue_.await_room(cut_.size(index));
    open_part_ = {index, 0, Buffer::allocate(cut_.size(index))};
  }
  entries.pack(&open_part_->bytes.as<double>()[place * cut_.row_size() / kNumberBytes]);
  if (place + piece.rows < cut_.rows(index)) return void(open_part_->rows += piece.rows);
  send_part(index, open_part_->bytes);
  open_part_.reset();
}

void BlockUpload::close_open_part() {
  if (open_part_ && open_part_->rows > 0) {
    const auto& [index, rows, bytes] = *open_part_;
    draft({cut_.first_row(index), rows, StridedRange::consecutive(0, cut_.n)},
          {bytes.as<double>().data(), cut_.dtype, rows, cut_.n, cut_.n, 1});
  }
  open_part_.reset();
}

void BlockUpload::draft(const MatrixPiece& piece, const ArrayView& entries) {
  make_room_for_a_draft();
  Draft draft{piece,
              std::vector<double, Unzeroed>(entries.size() / kNumberBytes, Unzeroed(draft_memory_.get()))};
  (piece.by_columns ? entries.transposed() : entries).pack(draft.numbers.data());
  keep(std::move(draft));
}

// Another upload may be holding the memory, so this one may always keep enough for a request.
void BlockUpload::make_room_for_a_draft() {
  const auto cost_of = [](const auto& home) { return home.second.cost; };
  // Where memory is short, it stays at the least.
  const Bytes most = memory_ > kSendingMemory ? draft_memory_for(taken_) : kDraftMemory;
  while (draft_memory_->used() > most) {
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
  allow_memory(taken_);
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

void BlockUpload::learn_what_is_stored(Index if_begun) {
  if (!knows_what_is_stored_) despite_expiry([&] { uploader_.learn_what_is_stored(if_begun); });
  knows_what_is_stored_ = true;
}

void BlockUpload::send_part(Index index, Buffer bytes) {
  learn_what_is_stored(index);
  const Part part{
      .kind = "matrix", .index = index, .dtype = cut_.dtype, .first = cut_.first_row(index) * cut_.n};
  std::shared_ptr<HeldParts> held = std::move(held_parts_);
  std::optional<Index> number = held ? held->add(part, bytes) : std::nullopt;
  if (!number) held = std::make_shared<HeldParts>(), number = held->add(part, bytes);
  const bool is_last = *number + 1 >= hashed_together(cut_.size(0), memory_ / cut_.size(0));
  // The queue may run it again even after it has succeeded, and lets go of it at last.
  const std::shared_ptr<void> drop(nullptr, [held, number](void*) { held->drop(*number); });
  const auto send = [this, held, number, drop] {
    const HeldParts::Ready ready = held->prepare(*number, fingerprint_, cut_);
    uploader_.send(ready.part, ready.body);
    note_sent(ready.part);
  };
  enqueue(bytes.size(), bytes.size(), send, is_last ? Seconds(0) : kWaitForCompany);
  ++offered_;
  if (!is_last) held_parts_ = held;
}

void BlockUpload::note_sent(const Part& part) {
  const std::lock_guard lock(sending_);
  const auto [known, is_new] = digests_.try_emplace(part.index, part.sha256);
  if (is_new) fingerprint_.add(part.terms);
  has_replaced_a_part_ |= known->second != part.sha256;
}

// Those of the home's first parts, which are the likeliest to be complete soon.
void BlockUpload::send_some_drafts(Home& home) {
  std::vector<const Draft*> batch;
  std::vector<MatrixPiece> pieces;  // each of one draft or more
  Bytes size = 0;
  for (const Draft& draft :
       home.parts | std::views::values | std::views::transform(&Drafts::of_part) | std::views::join) {
    const Bytes more = PieceRecord::size_of(draft.piece, cut_.dtype);
    if (!batch.empty() && (size + more > kBatchSize || pieces.size() == kMostPiecesInBatch)) break;
    const auto both = pieces.empty() ? std::nullopt : joined(pieces.back(), draft.piece);
    both ? pieces.back() = *both : pieces.emplace_back(draft.piece);
    batch.push_back(&draft), size += more - (both ? PieceRecord::kHeaderSize : 0);
  }
  if (batch.empty()) return home.parts.clear();  // there was no memory for a part's first draft
  allow_memory(taken_);
  queue_.await_room(size);

  const Buffer records = Buffer::allocate(size);
  std::byte* end = records.data();
  for (auto draft = batch.begin(); const MatrixPiece& piece : pieces) {
    std::memcpy(end + PieceRecord::kDigestSize, &piece, sizeof piece);
    end += PieceRecord::kHeaderSize;
    for (Index left = piece.entries(); left > 0; left -= (*draft++)->piece.entries())
      end = std::copy_n(std::as_bytes(std::span((*draft)->numbers)).data(),
                        (*draft)->numbers.size() * kNumberBytes, end);
  }
  enqueue(size, size - std::ssize(pieces) * PieceRecord::kHeaderSize, [this, records] {
    std::vector<Fingerprint::Sum> terms;
    const std::vector<PieceRecord> each = PieceRecord::split(records, cut_);
    PieceRecord::seal_each(each);
    for (const PieceRecord& record : each)
      terms.push_back(fingerprint_.sum_of(record.piece(), record.numbers()));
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
  offered_ += std::ssize(pieces);
}

void BlockUpload::enqueue(Bytes size, Bytes of_matrix, std::function<void()> send, Seconds delay) {
  const auto send_and_report = [this, of_matrix, send] {
    despite_expiry(send);
    const std::lock_guard lock(sending_);
    observer_.on_progress(done_ += of_matrix, cut_.n * cut_.row_size());
  };
  queue_.add(size, send_and_report, delay);
}

void BlockUpload::send_everything() {
  close_open_part();
  // In turns, so that all homes have work from the start.
  for (bool any = true; std::exchange(any, false);) {
    for (auto& [number, home] : homes_) {
      if (!home.parts.empty()) send_some_drafts(home), any = true;
    }
  }
  queue_.drain();
  despite_lost_strips([&] { strips_->is_coding() ? strips_->slabs().drain() : void(); });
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
  const bool fills_gaps = job.at("takes_parts") == true && !is_closed();
  if (!is_committed(job)) {
    // Its id has come free since it refused some blocks, which a commit names as gaps.
    if (uploader_.closed()) open_again(), uploader_.reopen();
  } else if (uploader_.went_into(job) || recognised_input_ == job.at("input_sha256")) {
    // There is nothing to compare.
  } else if (has_all_in_strips()) {
    compare(job);
  } else if (uploader_.is_whole_matrix(digests_)) {
    if (fills_gaps) uploader_.await_assembly();
    hold_to(job);
  } else if (!fills_gaps) {
    const Status compared = capture([&] { compare(job); });
    if (is_closed() && (compared || compared.error().code == Code::conflict))
      throw Failure(takes_no_more(id_));
    compared.value();
  }
  is_flushed_ = true;
}

bool BlockUpload::is_closed() const { return uploader_.closed() || (strips_ && strips_->is_closed()); }

void BlockUpload::compare(const Json& committed) {
  uploader_.compare(committed, digests_);
  if (has_all_in_strips() && committed.at("fingerprint") == strips_->slabs().maker()->fingerprint()) return;
  if (strips_) strips_->compare(committed);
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
  if (!joined_ && is_chosen_run(submission.run)) return;
  join();
  finish();
  refuse_two_contents();
  submission.run = shape_.at("run");
  submission.own_shape = cut_;
  submission.own_parts = recognised_parts_.empty() ? digests_ : recognised_parts_;
  // A coded matrix has its slabs' sums, and then its cut.
  if (!recognised_parts_.empty() && (std::ssize(recognised_parts_) != cut_.count() ||
                                     recognised_parts_.rbegin()->second == uploader_.cut_sha256()))
    submission.own_slabs = describe_slabs(recognised_parts_);
  if (uploader_.is_whole_matrix(digests_)) submission.own_fingerprint = fingerprint_.hex();
  if (has_all_in_strips()) {
    submission.own_slabs = strips_->slabs().describe();
    submission.own_fingerprint = submission.own_slabs.at("fingerprint");
  }
}

UploadCounts BlockUpload::counts() const {
  const UploadCounts coded = strips_ ? strips_->counts() : UploadCounts();
  return {offered_ + coded.parts, uploader_.sent() + coded.sent};
}

void BlockUpload::check_taken() const {
  if (is_closed()) throw Failure(takes_no_more(id_));
  if (has_lost_strips_)
    throw Failure(error(Code::unavailable, "the upload of job {} is lost; upload its rows again", id_));
}

void BlockUpload::abort() {
  const std::lock_guard lock(taking_);
  if (offered_ == 0 && strips_taken_.empty()) return;
  strips_.reset(), has_lost_strips_ = true;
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
  if (!strips_taken_.empty() && !uploader_.went_into(job)) return compare(job);
  if (job.at("fingerprint") != fingerprint_.hex()) uploader_.confirm(job, digests_);
}

std::vector<bool> BlockUpload::stored_parts() {
  const std::lock_guard lock(taking_);
  send_everything();
  despite_expiry([&] { uploader_.learn_what_is_stored(); });
  knows_what_is_stored_ = true;
  std::vector<bool> stored;
  for (Index index = 0; index < cut_.count(); ++index) stored.push_back(uploader_.holds_any(index));
  despite_lost_strips([&] { strips_->mark_stored(stored); });
  return stored;
}

}  // namespace farsolve::client
