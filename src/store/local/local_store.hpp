#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "core/api/portion.hpp"
#include "core/runtime/fiber.hpp"
#include "store/local/segment.hpp"
#include "store/local/spare_pages.hpp"

namespace farsolve::store {

// The pieces on this worker's disk. It lists a piece only once that is durable.
class LocalStore {
 public:
  struct BucketState {
    Bytes bytes = 0;
    Bytes spare_bytes = 0;  // in second copies and fragments, which lie in segments of their own
    Index pieces = 0;
    Index newest_segment = 0;
    // Changes with every write and pin, so that a decision to drop can be seen to be out of date.
    Index version = 0;
    Instant touched_at{};
  };
  struct Key {
    Index index = 0;
    Digest digest;
    Shape shape;

    auto operator<=>(const Key&) const = default;
  };
  using Portion = farsolve::Portion;
  // See Precedence.
  struct Terms {
    Bytes leave_free;
    bool frees_room;
    bool may_free_nothing;
  };

  LocalStore(Runtime& runtime, Disk& disk, Index threads = 1);

  Status open();
  // For the writes that free room.
  void keep_spare_pages() { spare_pages_.emplace(runtime_, disk_); }

  // Returns once the piece is fsynced. Writes that arrive together share one fsync.
  Status write(const LoadedPiece& loaded, Terms terms = {});
  // See Store::on_whole_copy().
  using CopyListener = std::function<void(const BlockId&)>;
  std::shared_ptr<void> on_whole_copy(CopyListener listener);
  // Checks the bytes. A damaged piece is forgotten, and its bucket noted for take_damaged(). While the whole
  // disk fails, no piece counts as damaged. A file that cannot be read at all is set aside: its pieces stay,
  // but are not listed until it can.
  Result<LoadedPiece> read(const BlockId& id, Shape shape);
  // Returns whether a whole copy is here, and what the scanner was shown of it was intact.
  bool scan(const BlockId& id, Bytes stride, const Scanner& scanner);
  // The same for some of the stretches, in ascending order. The first time, it reads them all, and notes the
  // running checksum after each in `sums`. With those, it can check any stretch alone.
  bool scan_some(const BlockId& id, Bytes stride, std::span<const Index> wanted,
                 std::vector<std::uint64_t>& sums, const Scanner& scanner);
  void read_ahead(const BlockId& id);  // a hint, which waits
  void erase(const BlockId& id);
  // Erases those of its pieces. Their files are rewritten if that frees much, and there is room for the rest.
  void trim(const BlockId& id, const std::function<bool(Shape)>& goes);

  // Fails if the disk does. Forgets the pieces whose files have gone or shrunk, as if they were damaged.
  Status verify();
  // Reads a little of many files, others each time, and of all if one has to be set aside.
  Status try_files();
  // Differs from that of any earlier start, and changes when a piece turns out to be damaged.
  std::uint64_t mark() const { return mark_; }

  void pin(const std::string& bucket);
  // Does nothing, and returns false, if the bucket is being written or is no longer at `version`.
  // The pieces of `spared` stay in any case.
  bool drop(const std::string& bucket, Portion portion, Index version, const std::set<BlockId>& spared = {});

  Bytes room() const;   // for large blocks
  Index pages() const;  // for records that free no room
  // How much of the disk would have to be free for a write that has lately had to yield.
  Bytes room_wanted() const;
  std::vector<std::string> buckets() const;
  void for_each_state(const std::function<void(const std::string&, const BucketState&)>& visit) const;
  // While the result lives, it gets the name of each bucket whose state changes. It begins with all of them.
  std::shared_ptr<std::set<std::string>> watch_buckets();
  std::optional<BucketState> state(const std::string& bucket) const;
  std::vector<Piece> pieces_of(const BlockId& id) const;
  bool has_whole_copy(const BlockId& id) const {
    return std::ranges::any_of(pieces_of(id), &Shape::whole, &Piece::shape);
  }
  // In the order of the keys. `visit` must not wait.
  void for_each(const std::string& bucket, const std::function<void(const Key&, const Label&)>& visit) const;
  std::optional<Key> key_after(const std::string& bucket, const std::optional<Key>& key) const;
  std::set<std::string> take_damaged() { return std::exchange(damaged_, {}); }

 private:
  struct Segment {
    SegmentName name;
    std::string bucket;
    Bytes size = 0;
    Index records = 0;      // not yet forgotten
    Bytes last_header = 0;  // where the record begins that this process appended last
    Instant appended_at{};
    Instant index_may_lag_until{};  // behind what is appended, which a start finds by reading on
    bool appending = false;
    bool has_hole = false;
    bool set_aside = false;
  };
  struct Slot {
    Label label;
    std::shared_ptr<Segment> segment;
    Bytes offset = 0;
  };
  struct Write {
    LoadedPiece loaded;
    bool frees_room = false, may_free_nothing = false;
    std::optional<Status> outcome;
  };
  struct Appender {
    std::deque<std::shared_ptr<Write>> queue;
    std::shared_ptr<Segment> segment;
    bool running = false;
  };
  using Slots = std::map<Key, Slot>;
  struct Bucket {
    std::string name;
    BucketState state;
    Slots slots;
    std::map<std::pair<bool, Index>, Appender> appenders;  // by Label::home, and a number

    bool is_being_written() const {
      return std::ranges::any_of(appenders, [](const auto& entry) { return entry.second.running; });
    }
  };

  void load(const SegmentName& name, Bytes size, const SegmentContents& contents);
  Bytes reserve() const;
  bool has_room_for(const Label& label, Bytes leave_free);
  Appender& appender_for(Bucket& bucket, const Label& label) const;
  Status enqueue(const LoadedPiece& loaded, Terms terms);
  void run(const std::string& bucket, Appender& appender);
  Status append(const std::string& bucket, Appender& appender,
                const std::vector<std::shared_ptr<Write>>& group);
  void insert(const Record& record, const std::shared_ptr<Segment>& segment);
  Slots::iterator forget(Bucket& bucket, Slots::iterator slot);
  void stop_appending(const std::shared_ptr<Segment>& segment);
  // Reads the pieces that lie past `size`, and so forgets those that are gone.
  void read_beyond(std::shared_ptr<Segment> segment, Bytes size);
  // Sets the segment aside, or takes it back. Throws Failure if the fault is not that file's.
  bool try_file(Segment& segment);
  const Slot* find(const BlockId& id, Shape shape) const;
  Bucket& bucket_named(const std::string& name);
  void touch(Bucket& bucket);
  void tell_watchers(const Bucket& bucket);

  // Files follow memory a moment later: indexes are rewritten, and segments without records removed.
  void mark_untidy(const std::shared_ptr<Segment>& segment);
  void tidy();
  void tidy(Segment& segment);
  std::vector<Record> records_in(const Segment& segment) const;
  // Returns false if it is worth another try.
  bool compact(const std::shared_ptr<Segment>& segment);

  Runtime& runtime_;
  Disk& disk_;
  Instant scans_slow_until_{};
  const Index most_appenders_;
  std::map<std::string, Bucket> buckets_;
  std::map<SegmentName, std::shared_ptr<Segment>> segments_;  // that have records
  std::map<SegmentName, std::shared_ptr<Segment>> untidy_;
  std::map<SegmentName, std::shared_ptr<Segment>> trimmed_;
  std::set<std::string> damaged_;
  std::weak_ptr<CopyListener> copy_listener_;
  std::vector<std::weak_ptr<std::set<std::string>>> watchers_;
  std::uint64_t mark_ = runtime_.random();
  Index last_sequence_ = 0;
  Index last_version_ = 0;
  Index tries_of_files_ = 0;
  Bytes queued_ = 0;  // for the disk
  Bytes room_wanted_ = 0;
  Instant room_wanted_until_{};
  std::optional<SparePages> spare_pages_;
  Signal written_;
  Signal became_untidy_, was_trimmed_;
  Semaphore tidying_{1};
  Scope scope_;
};

}  // namespace farsolve::store
