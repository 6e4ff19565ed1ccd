#include "store/local/local_store.hpp"

#include <spdlog/spdlog.h>

#include "core/disk/disk_monitor.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::store {
namespace {

// A disk that takes so long for a call reads through such a gap sooner than it answers another.
constexpr Seconds kSlowScan{0.5}, kSlownessRemembered{10};
constexpr Bytes kGapOnSlowDisk = 2 * kMiB;

// Space comes back a segment at a time, and an index is rewritten whole.
constexpr Bytes kSegmentSize = 128 * kMiB;
constexpr Index kSegmentRecords = 2048;
constexpr Bytes kGroupSize = 32 * kMiB;
constexpr std::size_t kGroupRecords = 256;
constexpr Index kMostAppenders = 8;
constexpr Bytes kReserve = 256 * kMiB;
constexpr Seconds kTidyDelay{1};
// So rewriting a growing segment's index takes a fixed, small part of the loop's time.
constexpr Seconds kIndexLagPerRecord{0.01};
// What comes so much later is mostly repair's. In a file of its own, it can go again without a rewrite.
constexpr Seconds kLateAppend{20};
// A file is rewritten once trimming has left one part in so many of it unused.
constexpr Index kWorthCompacting = 8;
constexpr Seconds kCompactionDelay{5};
constexpr Seconds kRoomIsWanted{30};
constexpr Index kSegmentsOpenedAtOnce = 4;
constexpr Index kMostFilesTried = 128;
constexpr Bytes kHeaderPrefixSize = 16;  // with its length, so never all zeros

LocalStore::Key key_of(const BlockId& id, Shape shape) { return {id.index, id.digest, shape}; }

bool belongs_to(const LocalStore::Key& key, const BlockId& id) {
  return key.index == id.index && key.digest == id.digest;
}

Bytes size_on_disk(const Label& label) { return label.size + 2 * kPageSize; }

// Snapshots are superseded again and again, in no order. Small disks need that room back soon.
bool has_turnover(const std::string& bucket) { return bucket.starts_with("snapshot."); }

Bytes segment_size(const std::string& bucket, Disk& disk) {
  constexpr Index kSegmentsOnADisk = 1024;
  return has_turnover(bucket) ? std::min(kSegmentSize, disk.space().total / kSegmentsOnADisk) : kSegmentSize;
}

bool is_io_error(const Result<Buffer>& bytes) {
  return !bytes && (bytes.error().code == Code::corrupt || bytes.error().code == Code::failed);
}

}  // namespace

LocalStore::LocalStore(Runtime& runtime, Disk& disk, Index threads)
    : runtime_(runtime),
      disk_(disk),
      most_appenders_(std::clamp<Index>(threads, 1, kMostAppenders)),
      scope_(runtime) {}

Status LocalStore::open() {
  return capture([&] {
    struct Sizes {
      Bytes data = 0;
      Bytes index = 0;
    };
    std::map<SegmentName, Sizes> found;
    for (const Disk::Entry& file : disk_.list(kStoreFolder).value()) {
      const auto name = SegmentName::parse(file.name);
      if (name) (file.name.ends_with(".index") ? found[*name].index : found[*name].data) = file.size;
    }
    if (!found.empty()) last_sequence_ = found.rbegin()->first.sequence;

    const std::vector<std::pair<SegmentName, Sizes>> segments(found.begin(), found.end());
    for_each_index(std::ssize(segments), kSegmentsOpenedAtOnce, [&](Index i) {
      const auto& [name, sizes] = segments[i];
      const auto contents = read_segment(disk_, name, sizes.data, sizes.index);
      if (contents) return load(name, sizes.data, contents.value());
      // The file stays, since the next start may be able to read it. Repair replaces its pieces.
      probe("store.segment_unreadable");
      spdlog::warn("cannot read {}: {}", name.data_path(), contents.error().message);
    }).value();

    scope_.spawn([this] {
      while (true) {
        became_untidy_.wait([&] { return !untidy_.empty(); });
        sleep_for(kTidyDelay);
        tidy();
      }
    });
    scope_.spawn([this] {
      while (true) {
        was_trimmed_.wait([&] { return !trimmed_.empty(); });
        sleep_for(kCompactionDelay);
        for (const auto& [name, segment] : std::exchange(trimmed_, {})) {
          if (!compact(segment)) trimmed_.emplace(name, segment);
        }
      }
    });
  });
}

void LocalStore::load(const SegmentName& name, Bytes size, const SegmentContents& contents) {
  const auto segment = std::make_shared<Segment>(Segment{.name = name, .size = size});
  for (const Record& record : contents.records) {
    if (segment->bucket.empty()) segment->bucket = record.piece.block.bucket;
    if (segment->bucket.empty() || segment->bucket != record.piece.block.bucket) continue;
    // A piece is written again only if its first record was damaged.
    const Slot* other = find(record.piece.block, record.piece.shape);
    if (!other || other->segment->name <= name) insert(record, segment);
  }
  if (contents.index_is_stale || segment->records == 0) mark_untidy(segment);
}

Status LocalStore::write(const LoadedPiece& loaded, Terms terms) {
  const Piece& piece = loaded.piece;
  const std::string& name = piece.block.bucket;
  pin(name);
  const Slot* intact = read(piece.block, piece.shape) ? find(piece.block, piece.shape) : nullptr;
  // A spare that has to be the home is written again, or it could still be evicted.
  const bool becomes_home = intact && piece.label.home && !intact->label.home && piece.label.size <= room();
  if (intact && !intact->segment->set_aside && !becomes_home) {
    pin(name);
    return {};
  }
  if (!has_room_for(piece.label, terms.leave_free)) {
    probe("store.disk_full");
    return error(Code::no_space, "this worker's disk is full");
  }
  return enqueue(loaded, terms);
}

std::shared_ptr<void> LocalStore::on_whole_copy(CopyListener listener) {
  require(copy_listener_.expired(), "the store has one listener");
  const auto kept = std::make_shared<CopyListener>(std::move(listener));
  copy_listener_ = kept;
  return kept;
}

Status LocalStore::enqueue(const LoadedPiece& loaded, Terms terms) {
  const Piece& piece = loaded.piece;
  const std::string& name = piece.block.bucket;
  Bucket& bucket = bucket_named(name);
  touch(bucket);
  Appender& appender = appender_for(bucket, piece.label);
  const auto write = std::make_shared<Write>(Write{loaded, terms.frees_room, terms.may_free_nothing});
  queued_ += size_on_disk(piece.label);
  appender.queue.push_back(write);
  if (!std::exchange(appender.running, true)) scope_.spawn([this, name, &appender] { run(name, appender); });
  written_.wait([&] { return write->outcome.has_value(); });
  return *write->outcome;
}

// A file takes one write at a time, and none during its sync. So large pieces go to several, if there are
// cores.
LocalStore::Appender& LocalStore::appender_for(Bucket& bucket, const Label& label) const {
  Appender* chosen = &bucket.appenders[{label.home, 0}];
  for (Index i = 1; i < most_appenders_ && label.size >= kLargePiece && chosen->running; ++i) {
    Appender& other = bucket.appenders[{label.home, i}];
    if (!other.running || other.queue.size() < chosen->queue.size()) chosen = &other;
  }
  return *chosen;
}

// Large blocks leave a reserve, so that the small ones that record a job's end still fit.
Bytes LocalStore::reserve() const {
  const Bytes spare = spare_pages_ ? spare_pages_->size() : 0;
  return std::max<Bytes>(0, std::min(disk_.space().total / 64, kReserve) - spare);
}

Bytes LocalStore::room() const { return std::max<Bytes>(0, disk_.space().free - reserve()); }

Index LocalStore::pages() const {
  return disk_.space().free / kPageSize + (spare_pages_ ? spare_pages_->surplus() : 0);
}

Bytes LocalStore::room_wanted() const { return runtime_.now() < room_wanted_until_ ? room_wanted_ : 0; }

bool LocalStore::has_room_for(const Label& label, Bytes leave_free) {
  if (leave_free == 0) return label.block_size <= kSmallBlock || label.size <= room();
  const Bytes needed = leave_free + queued_ + size_on_disk(label);
  if (needed <= room()) return true;
  probe("store.write_yielded");
  room_wanted_ = std::max(room_wanted(), needed + reserve());
  room_wanted_until_ = runtime_.now() + kRoomIsWanted;
  return false;
}

void LocalStore::run(const std::string& bucket, Appender& appender) {
  while (!appender.queue.empty()) {
    std::vector<std::shared_ptr<Write>> group;
    for (Bytes size = 0; !appender.queue.empty() && size < kGroupSize && group.size() < kGroupRecords;) {
      size += appender.queue.front()->loaded.bytes.size();
      group.push_back(std::move(appender.queue.front()));
      appender.queue.pop_front();
    }
    const Status outcome = append(bucket, appender, group);
    for (const auto& write : group) {
      write->outcome = outcome;
      queued_ -= size_on_disk(write->loaded.piece.label);
      const auto listener = copy_listener_.lock();
      if (listener && outcome && write->loaded.piece.shape.whole()) (*listener)(write->loaded.piece.block);
    }
    written_.notify();
  }
  appender.running = false;
}

Status LocalStore::append(const std::string& bucket, Appender& appender,
                          const std::vector<std::shared_ptr<Write>>& group) {
  auto segment = std::exchange(appender.segment, nullptr);
  const bool frees_room = group.front()->frees_room && spare_pages_;
  const bool is_late = segment && now() - segment->appended_at > kLateAppend &&
                       group.front()->loaded.piece.label.block_size > kSmallBlock;
  // A segment without records may already be on its way out.
  if (frees_room || is_late || !segment || segment->records == 0 || segment->records >= kSegmentRecords ||
      segment->size >= segment_size(bucket, disk_) || segment->has_hole || segment->set_aside) {
    segment = std::make_shared<Segment>(Segment{{++last_sequence_, runtime_.random()}, bucket});
  }
  Extent extent{.end = segment->size};
  const Bytes earlier_header = segment->last_header;
  for (const auto& write : group) {
    segment->last_header = extent.end;
    extent.append(segment->name, write->loaded);
  }

  const std::string path = segment->name.data_path();
  const Reuse reuse = group.front()->loaded.piece.label.home ? Reuse::soon : Reuse::rarely;
  segment->appending = true;
  Status outcome = disk_.write(path, segment->size, extent.buffers, reuse);
  const bool is_full = !outcome && outcome.error().code == Code::no_space;
  if (is_full && frees_room && extent.end == kPageSize &&
      spare_pages_->take(path, group.front()->may_free_nothing))
    outcome = disk_.write(path, 0, extent.buffers, reuse);
  // If the file was deleted or cut short, that write has given it its length again, with zeros.
  Status readable;
  const auto look_for_hole = [&] {
    const auto header = disk_.read(path, earlier_header, kHeaderPrefixSize);
    if (header && header->view().find_first_not_of('\0') == std::string_view::npos) segment->has_hole = true;
    if (is_io_error(header)) readable = header.error();
  };
  if (outcome) side_by_side([&] { outcome = disk_.sync(path); }, look_for_hole);
  if (outcome) outcome = readable;  // or this worker would count as a holder of what it can never serve
  segment->appending = false;
  mark_untidy(segment);
  if (!outcome) {
    // Nobody knows what the file's tail holds now, so nothing more is appended to it.
    probe("store.write_failed");
    return outcome;
  }
  segment->size = extent.end;
  segment->appended_at = now();
  for (const Record& record : extent.records) insert(record, segment);
  appender.segment = segment;
  return {};
}

Result<LoadedPiece> LocalStore::read(const BlockId& id, Shape shape) {
  const Slot* found = find(id, shape);
  if (!found) return error(Code::not_found, "this worker does not hold that piece of {}", describe(id));
  const Slot slot = *found;
  const auto load = [&] { return disk_.read(slot.segment->name.data_path(), slot.offset, slot.label.size); };
  auto bytes = load();
  if (found = find(id, shape); !bytes && found && found->segment != slot.segment)
    return read(id, shape);  // it has moved
  // To forget a piece is to delete it in the end, and a disk that fails as a whole may work again.
  if (is_io_error(bytes)) {
    Status works = try_disk(disk_);
    if (works) bytes = load();
    if (works && !bytes) works = try_disk(disk_);
    if (works && !bytes) works = capture([&] { try_file(*slot.segment); });
    if (!works) return error(Code::unavailable, "this worker's disk fails: {}", works.error().message);
  }
  if (bytes && is_intact(slot.label, bytes.value()))
    return LoadedPiece{{id, shape, slot.label}, bytes.value()};
  // Other failures may pass, and this could be the last copy.
  if (is_io_error(bytes) && slot.segment->set_aside) return bytes.error();
  if (!bytes && bytes.error().code != Code::corrupt && bytes.error().code != Code::not_found) {
    return bytes.error();
  }
  found = find(id, shape);
  if (found && found->segment == slot.segment && found->offset == slot.offset) {
    probe("store.damaged_piece_forgotten");
    spdlog::warn("a piece of {} in {} is damaged", describe(id), slot.segment->name.data_path());
    Bucket& bucket = buckets_.at(id.bucket);
    forget(bucket, bucket.slots.find(key_of(id, shape)));
    damaged_.insert(id.bucket);
    ++mark_;
  }
  return error(Code::corrupt, "this worker's piece of {} is damaged", describe(id));
}

bool LocalStore::scan(const BlockId& id, Bytes stride, const Scanner& scanner) {
  const Slot* found = find(id, Shape{});
  if (!found) return false;
  const Slot slot = *found;
  std::uint64_t sum = 0;
  const Status scanned = disk_.scan(slot.segment->name.data_path(), slot.offset, slot.label.size, stride,
                                    [&](Bytes offset, const Buffer& stretch) {
                                      scanner(offset, stretch);
                                      sum = checksum(stretch.view(), sum);
                                    });
  if (scanned && sum == slot.label.checksum) return true;
  probe("store.scan_failed");
  return false;
}

void LocalStore::read_ahead(const BlockId& id) {
  const Slot* const found = find(id, Shape{});
  if (!found) return;
  const Slot slot = *found;
  std::ignore = disk_.read_ahead(slot.segment->name.data_path(), slot.offset, slot.label.size);
}

bool LocalStore::scan_some(const BlockId& id, Bytes stride, std::span<const Index> wanted,
                           std::vector<std::uint64_t>& sums, const Scanner& scanner) {
  const Slot* found = find(id, Shape{});
  if (!found || found->label.size % stride != 0 || !all_below(wanted, found->label.size / stride))
    return false;
  const Slot slot = *found;
  const auto scan_between = [&](Index first, Index end, std::vector<std::uint64_t>& seen) {
    return disk_.scan(slot.segment->name.data_path(), slot.offset + first * stride, (end - first) * stride,
                      stride, [&](Bytes offset, const Buffer& stretch) {
                        offset += first * stride;
                        // First, since it reads in order, and so brings the bytes into the cache far sooner.
                        seen.push_back(checksum(stretch.view(), seen.back()));
                        if (std::ranges::binary_search(wanted, offset / stride)) scanner(offset, stretch);
                      });
  };
  if (sums.empty()) {
    std::vector<std::uint64_t> seen{0};
    if (!scan_between(0, slot.label.size / stride, seen) || seen.back() != slot.label.checksum) return false;
    return sums = std::move(seen), true;
  }
  for (std::size_t first = 0, end = 1; first < wanted.size(); first = end++) {
    const bool is_slow = now() < scans_slow_until_;
    const Index widest_gap = is_slow ? kGapOnSlowDisk / stride : 0;
    while (end < wanted.size() && wanted[end] - wanted[end - 1] - 1 <= widest_gap) ++end;
    const Instant began = now();
    std::vector seen{sums[wanted[first]]};
    if (!scan_between(wanted[first], wanted[end - 1] + 1, seen) || seen.back() != sums[wanted[end - 1] + 1])
      return false;
    // A call with gaps proves nothing: they may be what made it slow.
    if (!is_slow && now() - began > kSlowScan) scans_slow_until_ = now() + kSlownessRemembered;
  }
  return true;
}

void LocalStore::erase(const BlockId& id) {
  const auto found = buckets_.find(id.bucket);
  if (found == buckets_.end()) return;
  Bucket& bucket = found->second;
  // A matrix can be pinned for months, and nobody is charged for what is erased beside it.
  if (id.bucket.starts_with("matrix.") || (has_turnover(id.bucket) && room() < 2 * bucket.state.bytes))
    return trim(id, [](Shape) { return true; });
  auto slot = bucket.slots.lower_bound(key_of(id, {}));
  while (slot != bucket.slots.end() && belongs_to(slot->first, id)) slot = forget(bucket, slot);
}

void LocalStore::trim(const BlockId& id, const std::function<bool(Shape)>& goes) {
  for (const Piece& piece : pieces_of(id)) {
    if (!goes(piece.shape)) continue;
    Bucket& bucket = buckets_.at(id.bucket);
    const auto slot = bucket.slots.find(key_of(id, piece.shape));
    trimmed_.emplace(slot->second.segment->name, slot->second.segment);
    forget(bucket, slot);
  }
  was_trimmed_.notify();
}

// Each piece is durable in its new place before the old one is forgotten.
bool LocalStore::compact(const std::shared_ptr<Segment>& segment) {
  if (segment->records == 0 || segment->set_aside) return true;
  const std::vector<Record> records = records_in(*segment);
  Bytes used = 0;
  for (const Record& record : records) used += size_on_disk(record.piece.label);
  if (segment->size - used < segment->size / kWorthCompacting) return true;
  if (segment->appending || used + queued_ > room()) return false;
  stop_appending(segment);
  for (const auto& [piece, offset] : records) {
    const auto loaded = read(piece.block, piece.shape);
    const Slot* slot = find(piece.block, piece.shape);
    if (loaded && slot && slot->segment == segment && !enqueue(loaded.value(), {})) return false;
  }
  probe("store.segment_compacted");
  tidy();
  return true;
}

Status LocalStore::verify() {
  return capture([&] {
    try_disk(disk_).value();
    std::map<SegmentName, Bytes> expected, found;
    for (const auto& [name, segment] : segments_) expected[name] = segment->size;
    for (const Disk::Entry& file : disk_.list(kStoreFolder).value()) {
      const auto name = SegmentName::parse(file.name);
      if (name && !file.name.ends_with(".index")) found[*name] = file.size;
    }
    for (const auto& [name, size] : expected) {
      const auto segment = segments_.contains(name) ? segments_.at(name) : nullptr;
      if (!segment || (segment->set_aside && !try_file(*segment))) continue;
      const bool has_hole = segment->has_hole;
      if (has_hole || found[name] < size) read_beyond(segment, has_hole ? 0 : found[name]);
      if (has_hole) segment->has_hole = false;
    }
  });
}

Status LocalStore::try_files() {
  std::vector<std::shared_ptr<Segment>> all;
  for (const auto& [name, segment] : segments_) {
    if (!segment->set_aside) all.push_back(segment);
  }
  const auto try_every = [&](Index stride, Index first) {
    return for_each_index(ceil_div(std::ssize(all) - first, stride), kSegmentsOpenedAtOnce,
                          [&](Index i) { try_file(*all[first + i * stride]); });
  };
  const Index stride = std::max<Index>(1, ceil_div(std::ssize(all), kMostFilesTried));
  const Status tried = try_every(stride, tries_of_files_++ % stride);
  return tried && stride > 1 && std::ranges::any_of(all, &Segment::set_aside) ? try_every(1, 0) : tried;
}

bool LocalStore::try_file(Segment& segment) {
  const auto load = [&] { return disk_.read(segment.name.data_path(), 0, 1); };
  auto byte = load();
  if (is_io_error(byte) && !segment.set_aside) try_disk(disk_).value(), byte = load();
  if (!byte && byte.error().code == Code::unavailable) throw Failure(byte.error());
  const bool fails = is_io_error(byte);
  if (std::exchange(segment.set_aside, fails) == fails) return !fails;
  if (fails) {
    probe("store.segment_set_aside");
    spdlog::warn("repair replaces the pieces in a file that cannot be read: {}", byte.error().message);
  }
  damaged_.insert(segment.bucket);
  ++mark_;
  return !fails;
}

void LocalStore::stop_appending(const std::shared_ptr<Segment>& segment) {
  for (auto& [which, appender] : buckets_.at(segment->bucket).appenders) {
    if (appender.segment == segment) appender.segment = nullptr;
  }
}

void LocalStore::read_beyond(std::shared_ptr<Segment> segment, Bytes size) {
  probe("store.segment_cut_short");
  if (segment->records == 0) return;
  stop_appending(segment);
  std::vector<Key> keys;
  for (const auto& [key, slot] : buckets_.at(segment->bucket).slots) {
    if (slot.segment == segment && slot.offset + slot.label.size > size) keys.push_back(key);
  }
  for (const Key& key : keys) {
    const auto piece = read({segment->bucket, key.index, key.digest}, key.shape);
    if (!piece && piece.error().code == Code::unavailable) throw Failure(piece.error());
  }
}

void LocalStore::pin(const std::string& bucket) {
  if (const auto found = buckets_.find(bucket); found != buckets_.end()) touch(found->second);
}

bool LocalStore::drop(const std::string& name, Portion portion, Index version,
                      const std::set<BlockId>& spared) {
  const auto found = buckets_.find(name);
  if (found == buckets_.end()) return true;
  Bucket& bucket = found->second;
  if (bucket.state.version != version || bucket.is_being_written()) {
    probe("store.drop_overtaken");
    return false;
  }
  for (auto slot = bucket.slots.begin(); slot != bucket.slots.end();) {
    const auto& [key, place] = *slot;
    const bool stays =
        (portion == Portion::spares && place.label.home) || spared.contains({name, key.index, key.digest});
    if (!stays && !spared.empty()) trimmed_.emplace(place.segment->name, place.segment);  // they may share it
    slot = stays ? std::next(slot) : forget(bucket, slot);
  }
  if (!spared.empty()) was_trimmed_.notify();
  if (bucket.slots.empty()) tell_watchers(bucket), buckets_.erase(found);
  tidy();
  return true;
}

std::vector<std::string> LocalStore::buckets() const {
  std::vector<std::string> names;
  for (const auto& [name, bucket] : buckets_) names.push_back(name);
  return names;
}

void LocalStore::for_each_state(
    const std::function<void(const std::string&, const BucketState&)>& visit) const {
  for (const auto& [name, bucket] : buckets_) visit(name, bucket.state);
}

std::shared_ptr<std::set<std::string>> LocalStore::watch_buckets() {
  const std::vector<std::string> all = buckets();
  const auto changed = std::make_shared<std::set<std::string>>(all.begin(), all.end());
  watchers_.push_back(changed);
  return changed;
}

std::optional<LocalStore::BucketState> LocalStore::state(const std::string& bucket) const {
  const auto found = buckets_.find(bucket);
  return found == buckets_.end() ? std::nullopt : std::optional(found->second.state);
}

std::vector<Piece> LocalStore::pieces_of(const BlockId& id) const {
  std::vector<Piece> pieces;
  const auto bucket = buckets_.find(id.bucket);
  if (bucket == buckets_.end()) return pieces;
  const Slots& slots = bucket->second.slots;
  for (auto at = slots.lower_bound(key_of(id, {})); at != slots.end() && belongs_to(at->first, id); ++at) {
    if (!at->second.segment->set_aside) pieces.push_back({id, at->first.shape, at->second.label});
  }
  return pieces;
}

void LocalStore::for_each(const std::string& bucket,
                          const std::function<void(const Key&, const Label&)>& visit) const {
  const auto found = buckets_.find(bucket);
  if (found == buckets_.end()) return;
  for (const auto& [key, slot] : found->second.slots) {
    if (!slot.segment->set_aside) visit(key, slot.label);
  }
}

std::optional<LocalStore::Key> LocalStore::key_after(const std::string& bucket,
                                                     const std::optional<Key>& key) const {
  const auto found = buckets_.find(bucket);
  if (found == buckets_.end()) return std::nullopt;
  const Slots& slots = found->second.slots;
  const auto next = key ? slots.upper_bound(*key) : slots.begin();
  return next == slots.end() ? std::nullopt : std::optional(next->first);
}

void LocalStore::insert(const Record& record, const std::shared_ptr<Segment>& segment) {
  const auto& [id, shape, label] = record.piece;
  Bucket& bucket = bucket_named(id.bucket);
  const Key key = key_of(id, shape);
  if (const auto old = bucket.slots.find(key); old != bucket.slots.end()) forget(bucket, old);
  bucket.slots.emplace(key, Slot{label, segment, record.offset});
  if (segment->records++ == 0) segments_[segment->name] = segment;
  if (label.size >= kLargePiece) disk_.add_to_set(segment->name.data_path(), id.bucket);
  ++bucket.state.pieces;
  bucket.state.bytes += label.size;
  if (!label.home) bucket.state.spare_bytes += label.size;
  bucket.state.newest_segment = std::max(bucket.state.newest_segment, segment->name.sequence);
  touch(bucket);
}

LocalStore::Slots::iterator LocalStore::forget(Bucket& bucket, Slots::iterator slot) {
  const auto& [label, segment, offset] = slot->second;
  if (--segment->records == 0) segments_.erase(segment->name);
  --bucket.state.pieces;
  bucket.state.bytes -= label.size;
  if (!label.home) bucket.state.spare_bytes -= label.size;
  segment->index_may_lag_until = {};
  mark_untidy(segment);
  tell_watchers(bucket);
  return bucket.slots.erase(slot);
}

const LocalStore::Slot* LocalStore::find(const BlockId& id, Shape shape) const {
  const auto bucket = buckets_.find(id.bucket);
  if (bucket == buckets_.end()) return nullptr;
  const auto slot = bucket->second.slots.find(key_of(id, shape));
  return slot == bucket->second.slots.end() ? nullptr : &slot->second;
}

LocalStore::Bucket& LocalStore::bucket_named(const std::string& name) {
  const auto [found, is_new] = buckets_.try_emplace(name);
  if (is_new) found->second.name = name;
  return found->second;
}

void LocalStore::tell_watchers(const Bucket& bucket) {
  for (const auto& watcher : watchers_) {
    if (const auto changed = watcher.lock()) changed->insert(bucket.name);
  }
}

void LocalStore::touch(Bucket& bucket) {
  tell_watchers(bucket);
  bucket.state.version = ++last_version_;
  bucket.state.touched_at = runtime_.now();
}

void LocalStore::mark_untidy(const std::shared_ptr<Segment>& segment) {
  if (untidy_.emplace(segment->name, segment).second) became_untidy_.notify();
}

void LocalStore::tidy() {
  const auto turn = tidying_.acquire();
  for (const auto& [name, segment] : std::exchange(untidy_, {}))
    now() < segment->index_may_lag_until ? mark_untidy(segment) : tidy(*segment);
}

// A failure here leaves a stale file, which the next open() copes with.
void LocalStore::tidy(Segment& segment) {
  if (segment.records == 0) {
    if (!segment.appending && disk_.remove(segment.name.data_path())) {
      std::ignore = disk_.remove(segment.name.index_path());
    }
    return;
  }
  segment.index_may_lag_until = now() + kIndexLagPerRecord * segment.records;
  std::ignore = write_index(disk_, segment.name, segment.size, records_in(segment));
}

std::vector<Record> LocalStore::records_in(const Segment& segment) const {
  std::vector<Record> records;
  for (const auto& [key, slot] : buckets_.at(segment.bucket).slots) {
    if (slot.segment.get() != &segment) continue;
    records.push_back({{{segment.bucket, key.index, key.digest}, key.shape, slot.label}, slot.offset});
  }
  return records;
}

}  // namespace farsolve::store
