#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::control {

// Rises with each transaction that changes something, and may with any commit. A key that does not exist has
// revision 0.
using Revision = std::int64_t;
// Names one history of the voters. Revisions of two cannot be compared.
using ClusterId = std::uint64_t;

// The keys from `begin` up to, but without, `end`.
struct KeyRange {
  std::string begin;
  std::string end;

  static KeyRange only(const std::string& key) { return {key, key + '\0'}; }
  // `prefix` ends in a separator such as '/'.
  static KeyRange under(const std::string& prefix) {
    std::string end = prefix;
    ++end.back();
    return {prefix, end};
  }

  bool operator==(const KeyRange&) const = default;
};

struct Read {
  KeyRange range;
  Index limit = 0;  // 0 is none
  Revision modified_after = 0;
};

struct Entry {
  std::string key;
  std::string value;
  Revision created = 0;
  Revision modified = 0;

  bool operator==(const Entry&) const = default;
};

struct Transaction {
  struct Condition {
    std::string key;
    Revision modified;
  };
  struct Put {
    std::string key;
    std::string value;
  };

  std::vector<Condition> conditions = {};
  // Made only if every condition holds. No two may touch one key.
  std::vector<Put> puts = {};
  std::vector<KeyRange> erasures = {};
  // Made either way, after the writes.
  std::vector<Read> reads = {};
};

struct Outcome {
  bool held = false;  // the conditions, so the writes were made
  Revision revision = 0;
  std::vector<std::vector<Entry>> reads;  // each sorted by key
  ClusterId cluster = 0;

  // The only entry of a read, or an empty one with revision 0.
  Entry single(std::size_t read) const { return reads.at(read).empty() ? Entry{} : reads[read].front(); }
};

// The seam for etcd. Calls wait in a fiber, and fail with unavailable within about five seconds.
// What commit() and peek() return is the word of more voters than a minority, so no damaged disk is believed.
class KeyValue {
 public:
  virtual ~KeyValue() = default;

  // Passes through the voters' log even if it only reads, so it is never stale. It may be applied more
  // than once, and also after it has failed: so condition it on a key that it changes, and expect
  // `held` to be false after its own first application.
  virtual Result<Outcome> commit(const Transaction& transaction) = 0;
  // Cheap: what one nearby voter has applied so far, at one revision. It was true once, so it is a hint.
  virtual Result<Outcome> peek(const std::vector<Read>& reads) = 0;
  // As a peek, but each read may be of another revision, from a second ago. The outcome has only the reads.
  virtual Result<Outcome> recall(const std::vector<Read>& reads) { return peek(reads); }

  // Cheaper still: that voter's word alone, which may be false. Only for deciding whether to peek.
  virtual Result<Outcome> glance(const std::vector<Read>& reads) { return peek(reads); }
  // A peek at voters without a leader, however far behind they are. If too few answer, it is the word of all
  // that do. Fails within a second.
  virtual Result<Outcome> peek_without_quorum(const std::vector<Read>& reads) { return peek(reads); }
  // The names of the voters that answer within a second and have a vote, sorted.
  virtual std::vector<std::string> reachable_voters() = 0;
  // Whether voters of so many sites answer from now on, within about five seconds. Returns once they have.
  virtual bool reaches_sites(Index count) = 0;
  // In a crowd, calls repeat themselves more sparingly. Never waits.
  virtual void set_crowded(bool crowded) = 0;
};

// For a layer that changes only some of the calls.
class ForwardingKeyValue : public KeyValue {
 public:
  explicit ForwardingKeyValue(KeyValue& etcd) : etcd_(etcd) {}

  Result<Outcome> peek_without_quorum(const std::vector<Read>& reads) override {
    return etcd_.peek_without_quorum(reads);
  }
  std::vector<std::string> reachable_voters() override { return etcd_.reachable_voters(); }
  bool reaches_sites(Index count) override { return etcd_.reaches_sites(count); }
  void set_crowded(bool crowded) override { etcd_.set_crowded(crowded); }

 protected:
  KeyValue& etcd_;
};

}  // namespace farsolve::control
