#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <typeindex>
#include <vector>

#include "core/api/buckets.hpp"
#include "core/api/portion.hpp"
#include "core/config.hpp"
#include "core/digest.hpp"
#include "core/directory.hpp"
#include "core/disk/disk.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/job.pb.h"
#include "farsolve/store.pb.h"
#include "store/coding/block.hpp"

namespace farsolve::store {

// Whether an inventory keeps its bucket from being dropped or evicted for the next few seconds.
enum class Pin { no, yes };

// One worker's part of the store of immutable blocks, and its way to the rest. Calls wait in a fiber.
class Store {
 public:
  Store(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory, const Settings& settings);
  ~Store();

  // Reads what the disk holds, then serves it.
  Status open();

  // Fails with unavailable, and says why, if too few workers or sites are live to put a block.
  Status check_enough_live();
  // This worker may not have heard of all the others yet. So whatever a client will be told is safe is put or
  // protected in `body`, which runs again if the cluster turns out to be larger. It may throw Failure.
  Status for_whole_cluster(const std::function<void()>& body);

  // Returns once that redundancy is fsynced. `id.digest` is trusted, and so is `checksum`. One copy goes to
  // `home_site` if it can; empty means this one. Within that site it goes to `home_worker`, if there is such
  // a one.
  Result<Receipt> put(const BlockId& id, Buffer bytes, const std::string& home_site = {},
                      const std::string& home_worker = {}, Redundancy redundancy = Redundancy::full,
                      Precedence precedence = Precedence::usual, std::optional<std::uint64_t> checksum = {});
  // As safe as a put(), for a few bytes. A worker that pauses does not delay it.
  Status broadcast(const BlockId& id, const Buffer& bytes);
  // Checked bytes, from this disk, else from `holders`, else from any copy, else from parity.
  Result<Buffer> get(const BlockId& id, const std::vector<std::string>& holders = {});
  // The same, faster, for work that can be done again: the scanner sees this disk's bytes before they are
  // checked, and if they were damaged it is shown all of the block once more.
  Status scan(const BlockId& id, const std::vector<std::string>& holders, Bytes stride,
              const Scanner& scanner);
  // If this disk has the block: see Disk::read_ahead().
  void read_ahead(const BlockId& id);
  // Only from this disk: see LocalStore::scan_some().
  bool scan_some(const BlockId& id, Bytes stride, std::span<const Index> wanted,
                 std::vector<std::uint64_t>& sums, const Scanner& scanner);
  // Whether this worker has a piece of some block with this index. Nearly all do once it is put.
  // Never waits.
  bool has_piece_of(const std::string& bucket, Index index) const;
  bool has_whole_copy(const BlockId& id) const;
  // Whether it has a piece of a block with this index and another content: see block_name.hpp. If the
  // name is a plain digest, that block must have this size too.
  bool has_other_version(const BlockId& id, Bytes size) const;
  // The other blocks with its index and content, of which this worker has a piece.
  std::vector<BlockId> other_forms_of(const BlockId& id) const;
  // Some block with this index, of which this worker has a whole copy. It has the content of the name `like`.
  std::optional<BlockId> whole_copy_of(const std::string& bucket, Index index,
                                       std::optional<std::string_view> like = {}) const;
  // The indices of the bucket's blocks whose home copy is on this disk. Never waits.
  std::vector<Index> blocks_at_home(const std::string& bucket) const;
  // What the workers that answer in time hold of a bucket, sorted. Lists the blocks that can be read.
  // Silent workers get the whole failure timeout unless the blocks have parity to spare for them.
  Result<std::vector<Holding>> inventory(const std::string& bucket, Redundancy expected = Redundancy::full,
                                         Pin pin = Pin::yes);
  // The same, without waiting for workers that pause, and sooner still if the others' holdings `suffice`.
  using Suffice = std::function<bool(const std::vector<Holding>&)>;
  Glimpse glimpse(const std::string& bucket, const Suffice& suffice = {});
  // The same, asking only the named workers, and giving each the whole failure timeout to answer.
  Result<std::vector<Holding>> inventory(const std::string& bucket, const std::vector<std::string>& workers);
  // Likewise, but it ends once blocks 0 to `count` - 1 are each seen whole. If they lie in pairs, a silent
  // twin is taken to have what its pair has, and is listed among the holders.
  std::vector<Holding> locate(const std::string& bucket, const std::vector<std::string>& workers,
                              Index count);
  // Of all workers. The silent get the whole failure timeout, unless what the others hold would `suffice`.
  Glimpse inventory_until(const std::string& bucket, const Suffice& suffice);
  // As inventory(), for when a missed block would be lost: fails unless all `witnesses`, and most live
  // workers, answer.
  Result<std::vector<Holding>> quorum_inventory(const std::string& bucket,
                                                const std::vector<std::string>& witnesses,
                                                Pin pin = Pin::yes);
  // The same for each of some hundred buckets with few blocks, in one round.
  Result<std::vector<std::vector<Holding>>> quorum_inventories(std::span<const std::string> buckets,
                                                               const std::vector<std::string>& witnesses);
  // Gives blocks 0, 1, ... with these digests that redundancy, at full speed, and returns an inventory that
  // shows it. Fails with not_found if one is gone. Keep the bucket first, or it may be evicted again. Adds
  // what it sends between sites to `wan_bytes`, as it goes, but for second copies that were still to follow:
  // those count in Holding::wan_bytes.
  Result<std::vector<Holding>> protect(const std::string& bucket, const std::vector<Digest>& digests,
                                       Redundancy redundancy = Redundancy::full, Bytes* wan_bytes = nullptr);
  // The same for any of a bucket's blocks. In both, a block with the same content does for one that is gone.
  Result<std::vector<Holding>> protect_blocks(const std::string& bucket, const std::vector<BlockId>& blocks,
                                              Redundancy redundancy, Bytes* wan_bytes = nullptr);
  // Whether this worker has yet to send any block's second copy. Never waits.
  bool owes_copies() const;
  // Best effort: sends out the fragments of blocks that were put on this disk alone, and have since been
  // copied.
  Status send_parity(const std::vector<BlockId>& blocks);
  // Best effort, for blocks that have been superseded.
  void erase(const BlockId& id);

  // Bytes of any size, as consecutive blocks of a bucket. Adds what it sent between sites to `wan_bytes`.
  // Their home copies are dealt to all sites, by their indices: so many blobs of one bucket should not all
  // have the same `first_index`.
  Result<pb::Blob> put_blob(const std::string& bucket, Buffer bytes, Bytes* wan_bytes = nullptr,
                            Precedence precedence = Precedence::usual,
                            Redundancy redundancy = Redundancy::full, Index first_index = 0);
  Result<Buffer> get_blob(const pb::Blob& blob);
  // Fills `bytes` with whole blocks of it, from number `first` on.
  Status read_blob(const pb::Blob& blob, Index first, const Buffer& bytes);

  // Starts collection, repair and scrubbing. Both functions may wait; when one fails, the bucket is kept.
  // `announce` comes before this worker erases any of a cache, and says whether it may.
  void maintain(std::function<Result<Retention>(const std::string& bucket, Retention confirm_from)> retention,
                std::function<Result<bool>(const std::string& bucket, Portion portion)> announce = {});
  // For as long as the result lives, `listener` hears of the buckets of which this worker has pieces, and
  // that nobody needs any more. Evictions do not count. It must not wait. There is room for one.
  using DropListener = std::function<void(const std::string& bucket)>;
  [[nodiscard]] std::shared_ptr<void> on_drop(DropListener listener);
  // Likewise of each whole copy that has been written to this disk.
  [[nodiscard]] std::shared_ptr<void> on_whole_copy(std::function<void(const BlockId&)> listener);
  // For as long as the result lives, this worker slows down its scrubbing, and its repair of the blocks that
  // still have over half of their protection.
  std::shared_ptr<void> make_way();
  bool has_jobs() const;  // that have asked for that
  // Hints to every worker that a bucket's retention has changed. They would find out by themselves.
  void reconsider(const std::string& bucket);
  // Repair, and the puts that yield, leave this much of each disk free. `promised` may wait.
  void keep_room(std::function<Bytes()> promised);
  // Asks every worker to evict caches until this much of its disk is free. Holds for half a minute.
  void make_room(Bytes free_per_worker);
  // How much of this worker's disk has been asked for in that way, or by a put that did not fit.
  Bytes room_in_demand() const;
  // Whether the disks are so empty that a cache of this size would keep its parity. Some of that may be in
  // `bucket` already. Asks the workers.
  bool has_room_for_parity_of_cache(Bytes size, const std::string& bucket = {});

  // Asks the workers, so both figures are fresh and agree. One that does not answer has no room.
  Room room(const std::vector<std::string>& buckets);
  // The sorted names of the buckets that start with `prefix`, on any worker that answers.
  // Fails unless all `witnesses`, and most live workers, do.
  Result<std::vector<std::string>> buckets(const std::string& prefix,
                                           const std::vector<std::string>& witnesses = {});
  // The most that any one worker must store when `size` bytes are put in many blocks.
  Bytes bytes_per_worker(Bytes size, Redundancy redundancy = Redundancy::full) const;
  // The same, once the workers that are down are back.
  Bytes bytes_per_worker_with_all_live(Bytes size) const;
  Usage usage() const;
  Index wanted_tolerance() const;
  // Looks for this worker's files now and then, and returns once it has lost pieces that it had when called.
  void wait_for_loss();
  // Each bucket is named once. Needs maintain().
  Protection protection(const std::vector<pb::StoreRequired>& required, RollCall roll_call = RollCall::call);
  // The draining workers, if every `keep` block is fully protected without them, and every cache can be read
  // without them. If not, `obstacle` says why. Needs maintain().
  std::vector<std::string> drained_workers(std::string* obstacle = nullptr);
  // Succeeds only if all that `holders` have of the buckets that start with `prefix` can be read without
  // them, and repair owes those buckets no copy. It has the last copies copied. Kept buckets are judged by
  // `care_of`, which may wait. Needs maintain().
  enum class Care {
    elsewhere,    // protection() speaks for it, or its sender still has it
    last_copies,  // it is being written, so some copy is always owed
    as_cache,
  };
  Status secure_without(const std::string& prefix, const std::vector<Member>& holders,
                        const std::function<Care(const std::string& bucket)>& care_of);

  // What a higher layer remembers of this store's blocks. There is one of each type, made at its first use.
  template <class T>
  T& companion() {
    std::shared_ptr<void>& one = companions_[typeid(T)];
    if (!one) one = std::make_shared<T>();
    return *static_cast<T*>(one.get());
  }

 private:
  Status put_here(const BlockId& id, const Buffer& bytes, std::optional<std::uint64_t> checksum);
  void ask_for_second_copy(const BlockId& id, const std::string& holder);

  std::map<std::type_index, std::shared_ptr<void>> companions_;
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace farsolve::store
