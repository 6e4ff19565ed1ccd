#pragma once

#include <array>
#include <deque>

#include "store/remote/block_writer.hpp"
#include "store/remote/inventory.hpp"

namespace farsolve::store {

// Sends the second copies of the blocks whose only copy is on this disk, each to a worker at another site.
//
//   1. It only adds, and nothing counts on it: whoever needs two copies takes an inventory afterwards.
//   2. Copies go in the uploads' class, and in the solves' once their bucket's are needed. A needed one waits
//      for none of the others, at either end.
//   3. A block goes where a put would send it, and is offered first. So to ask again costs no bytes.
//   4. A copy is owed until it is made, here or by repair, or its block has gone. One that nobody takes is
//   put
//      off, and holds up nothing meanwhile.
//   5. What it owes is only in memory. After a restart, a repair scanner asks again.
//
// A copy that is on its way is never sent elsewhere for being slow: on a slow link all are, and substitutes
// would add to that. But a worker that lags puts offers off, and turns away those that are needed.
class CopySender {
 public:
  CopySender(Runtime& runtime, Rpc& rpc, Peers& peers, LocalStore& local_store,
             const BlockWriter& block_writer);

  // Never waits.
  void owe(const BlockId& id);
  bool owes_any() const { return !owed_.empty() || !put_off_.empty(); }
  // Waits until those that it owes now are sent or put off, for two minutes at most. Unless the caller's
  // class is upkeep, they go in the solves' class meanwhile.
  void send_ahead();

  enum class Haste {
    none,
    needed,   // for the next few seconds
    awaited,  // and the order returns only once each is sent or put off, or its holder is lost
  };
  // Has the holders do it, for those of `blocks` that await their second copy. Returns the others.
  std::vector<BlockId> order(const std::vector<BlockId>& blocks, const Inventory& inventory, Haste haste);
  void order(const Member& holder, pb::StoreSendCopies request);

 private:
  enum class Outcome { done, later, elsewhere, now_needed, not_taken };
  template <class T>
  using ByNeed = std::array<T, 2>;  // of the copies that are not needed, and of those that are

  pb::StoreCopiesLeft take_order(const pb::StoreSendCopies& request);
  pb::StoreCopyAnswer consider(const pb::StoreOfferCopy& offer);
  bool is_needed(const BlockId& id) const;
  bool is_hurried(const BlockId& id) const { return waiting_to_pass_ > 0 || is_needed(id); }
  [[noreturn]] void dispatch();
  [[noreturn]] void take_up_again();
  std::optional<BlockId> take_next();
  Outcome send_until_needed(const BlockId& id);
  Outcome send(const BlockId& id);
  // Throws Failure if that worker does not take it.
  Outcome send_to(const Member& worker, const BlockId& id, Bytes size);

  Runtime& runtime_;
  Peers& peers_;
  LocalStore& local_store_;
  const BlockWriter& block_writer_;
  std::set<BlockId> owed_;                            // those in `line_`, and those under way
  std::map<std::string, std::deque<BlockId>> line_;   // by bucket; none is empty
  std::map<std::string, Instant> needed_until_;       // likewise
  std::map<std::string, std::set<BlockId>> put_off_;  // likewise
  ByNeed<std::map<BlockId, Instant>> accepted_;       // offers whose copies have not arrived here
  std::string last_bucket_;                           // they take turns
  ByNeed<Index> underway_{};
  Index news_ = 0, waiting_to_pass_ = 0;
  Signal changed_;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::store
