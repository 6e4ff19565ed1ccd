#pragma once

#include "store/local/local_store.hpp"
#include "store/remote/peers.hpp"

namespace farsolve::store {

// An answer before `confirm_from` may be out of date.
using AskRetention = std::function<Result<Retention>(const std::string& bucket, Retention confirm_from)>;
// Comes before any of a cache is erased, so that it can be recorded. Says whether to go on.
using AnnounceEviction = std::function<Result<bool>(const std::string& bucket, Portion portion)>;

bool can_be_recomputed(const std::string& bucket);

// Returns whether other workers now keep home copies of all those blocks.
using HandOver = std::function<bool(const std::vector<Holding>& blocks)>;

// Gives this worker's disk space back. Every worker holds some of every bucket, so each asks about a
// bucket only rarely, and the first to learn of a change tells the others to ask now.
// Nothing is dropped on a hint or on a remembered answer: only on a fresh one, with no write since.
// A piece of a cache is a spare only while its block's home copy is seen on a worker that stays.
class GarbageCollector {
 public:
  GarbageCollector(Runtime& runtime, Rpc& rpc, Peers& peers, Disk& disk, LocalStore& local_store,
                   AskRetention retention, AnnounceEviction announce, HandOver hand_over);

  Bytes evictable() const;
  // With less free than this, a disk of that size loses this portion of its caches.
  Bytes kept_free(LocalStore::Portion portion, Bytes total) const;
  // How much of the disk somebody needs to be free just now.
  Bytes room_in_demand() const { return std::max(room_asked_for(), local_store_.room_wanted()); }

 private:
  struct Verdict {
    std::optional<Retention> retention;
    Index version = 0;  // of the bucket when it was given
    Instant asked_at{};
    Instant due{};
    Instant spares_stay_until{};
  };

  using Candidates = std::vector<std::pair<Index, std::string>>;  // the newest segment, and the bucket

  bool has_turn_for_hint();
  void find_due();
  bool is_due(const std::string& bucket);
  void collect();
  void evict(LocalStore::Portion portion, Bytes wanted_free);
  std::size_t put_slight_ones_last(Candidates& oldest_first, Portion portion, Bytes lacking) const;
  // Of those of which this disk has a piece that is no home copy.
  std::set<BlockId> blocks_without_home(const std::string& bucket);
  bool hands_over(const std::string& bucket);
  bool is_worth_asking(const std::string& bucket, const LocalStore::BucketState& state,
                       LocalStore::Portion portion);
  // Drops the bucket if that is the answer. Returns the answer.
  std::optional<Retention> ask(const std::string& bucket, const LocalStore::BucketState& state,
                               Retention confirm_from = Retention::drop);
  Seconds interval(const LocalStore::BucketState& state);
  Bytes room_asked_for() const;

  Runtime& runtime_;
  Peers& peers_;
  Disk& disk_;
  LocalStore& local_store_;
  AskRetention retention_;
  AnnounceEviction announce_;
  HandOver hand_over_;
  std::map<std::string, Verdict> verdicts_;
  // So that a tick costs what has changed, and not what is stored. Each bucket is in one of the first three.
  const std::shared_ptr<std::set<std::string>> touched_ = local_store_.watch_buckets();
  std::set<std::pair<Instant, std::string>> resting_;
  std::set<std::pair<Bytes, std::string>, std::greater<>> due_;  // and some that no longer are
  std::set<std::string> hinted_;
  std::map<LocalStore::Portion, Instant> short_since_;
  Index workers_ = 1;
  std::optional<Instant> hint_turn_at_;
  Instant next_routine_ask_{};
  Bytes room_ = 0;
  Instant room_until_{};
  std::vector<Rpc::Registration> listeners_;
  Scope scope_;
};

}  // namespace farsolve::store
