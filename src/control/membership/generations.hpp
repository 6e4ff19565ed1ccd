#pragma once

#include <functional>
#include <optional>

#include "control/membership/electorate.hpp"
#include "control/membership/standing.hpp"
#include "core/runtime/rpc.hpp"

namespace farsolve::control {

// One etcd cluster is one history, which never goes back. But the voters may start another at any time, with
// an old copy of the keys or with none. So workers use a cluster only once they have founded a *generation*
// on it (founding.hpp). The invariants, which generations_model_test.cpp checks:
//
// 1. A write of one generation takes effect in no other: believed() is fenced.
// 2. A client hears of a decision only after it is on the workers' disks, and then more workers than a
// covered
//    fault can take have *confirmed* that they have promised nothing to a later generation: anchor().
// 3. A founding reads the disks only after enough workers have promised. So it finds every such decision.
// 4. Enough workers have accepted a generation's *root* before it serves. Of earlier generations' records,
// only
//    those in the root count, then and ever after. So one that is written late is void.
// 5. A disk with a past joins only a generation that descends from its own, and whose root names it.
//
// This is each worker's part. Calls wait in a fiber.
class Generations {
 public:
  // Notifies `changed` when current() does.
  Generations(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, WorkerRegistry& registry,
              const Member& self, Signal& changed);

  // etcd, within the generation that this worker has joined. Without one, calls fail with unavailable.
  KeyValue& believed() { return believed_; }
  // Whatever history the voters have, even without a quorum. It proves nothing.
  Result<Outcome> peek_unfenced(const Read& read) { return etcd_.peek_without_quorum({read}); }
  // Runs `store`, which may throw Failure, if the entry at `key` passes the test. Returns once every later
  // generation will find what that has put on the workers' disks, and the present roster.
  using Store = std::function<void(Ballot generation, const Entry& entry)>;
  Status anchor(const std::string& key, const std::function<bool(const Entry&)>& is_decided,
                const Store& store = {});
  // The same in half the time, for a test that holds for the rest of a generation once it has. `hint` may be
  // old.
  Status anchor_lasting(const Entry& hint, const std::string& key,
                        const std::function<bool(const Entry&)>& is_decided, const Store& store);
  // Returns once every later generation will know of it, even if the disks are full.
  Status anchor(const pb::EndedShare& share);

  // The two steps of an upgrade's end, in active_format.cpp. The first shuts out the releases that do not
  // know kDataFormat, unless the registry has changed since that revision. The second lets workers write it,
  // once every live one has it on disk.
  Status require_newest_format(Revision registry);
  Status activate_format();

  // Makes full members of the latecomers, once the earlier workers have saved a roster that has them.
  Status count_latecomers();

  // Given the entry at kGenerationKey, joins or leaves. Throws Failure.
  void follow(const Entry& entry, ClusterId cluster);
  // Adds the members that this disk knows, as if they were live. Sorted by name.
  std::vector<Member> with_remembered(std::vector<Member> workers);
  // Fails if this disk was given up. The registry must be up to date.
  Status check_may_join();
  // Has the live workers join now, rather than at their next look.
  void announce(Ballot generation);
  // Until then this worker is silent in a founding, since its store may not answer.
  void take_part_in_foundings();
  void keep_room_for(Index records) { file_.keep_room_for(records + std::ssize(registry_.workers())); }
  [[noreturn]] void keep_saving(Seconds interval);
  // Whether a recovery has given up disks that an import may yet bring back.
  bool has_unread_disks() { return !file_.get().root().unread_disks().empty(); }
  // See Standing.served_at_s.
  bool has_old_time_of_service();
  void note_service(double served_at_s);
  // For a graceful stop. See Standing.has_left.
  Status note_leaving();

  // These never wait.
  Ballot current() const { return fence_.ballot; }  // or 0
  Revision raw(Revision believed) const { return current() == 0 ? -1 : fence_.raw(believed); }
  // Whether the latest look found an etcd cluster without a generation.
  bool awaits_founding() const { return cluster_ != 0 && !is_founded_; }
  bool disk_has_past() const { return disk_has_past_; }
  Index active_format() const { return active_format_; }  // or 0

 private:
  Fence fence(bool may_wait);
  void set_fence(const Fence& fence);
  void join(const Entry& entry, ClusterId cluster);
  bool is_stranger_to(const pb::Root& root, const Roster& listed);
  void take_root(const pb::Root& root, const pb::Roster& roster);
  void note_roster(Revision at_least);
  void follow_format(const pb::Generation& generation);
  Status note_format(Index least);
  void confirm_after_storing(const Fence& fence, Outcome roster);
  // Returns those that have confirmed. It waits for all only if the request has a format.
  Names gather_confirmations(const pb::ConfirmGeneration& request, const Roster& roster, const Names& live);
  void confirm(const pb::ConfirmGeneration& request);
  void promise(const pb::Promise& request);
  void accept(const pb::AcceptRoot& request);
  With<pb::StandingShown> shown(bool whole = false);

  Rpc& rpc_;
  KeyValue& etcd_;
  WorkerRegistry& registry_;
  const Member& self_;
  Signal& changed_;
  StandingFile file_;
  std::unique_ptr<KeyValue> paced_;
  FencedEtcd believed_;
  Fence fence_;  // never of a ballot below this worker's promise
  // As last seen.
  ClusterId cluster_ = 0;
  Revision seen_at_ = 0;
  bool is_founded_ = false;
  Index active_format_ = 0;
  ClusterId told_of_roster_ = 0;
  bool disk_has_past_ = false;
  bool is_leaving_ = false;
  Ballot refused_by_ = 0;
  Outcome anchored_roster_;               // of the latest anchor, which the next one tries first
  std::pair<Ballot, Index> anchored_at_;  // its generation, and the registry's version
  Semaphore following_{1};
  std::vector<Rpc::Registration> services_;
  Scope calls_;
};

// The entry at kGenerationKey. One that cannot be read is an empty one. Throws Failure if its format is too
// new.
pb::Generation generation_in(const Entry& entry);
// The inverse, with the stamp that shuts earlier releases out.
std::string encode_generation(const pb::Generation& generation);
inline bool is_founded_on(ClusterId cluster, const pb::Generation& generation) {
  return generation.founded() && generation.cluster() == cluster;
}
Error founding_pending();

}  // namespace farsolve::control
