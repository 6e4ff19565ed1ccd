#pragma once

#include "job/coordinator/epoch/lockstep.hpp"
#include "job/passes/distributed_matrix.hpp"
#include "job/protocol/batch_exchange.hpp"
#include "job/protocol/iterate_backup.hpp"
#include "job/protocol/pace_trial.hpp"

namespace farsolve::job {

// The workers that refine batches side by side for a coordinator, and the backups that keep their iterates.
class Helpers {
 public:
  using GetRhs = std::function<Buffer(RhsRange)>;
  using GetRows = std::function<Buffer(RhsRange, RowSpan)>;  // of x, column after column
  // Returns whether to go on.
  using TakeBatch = std::function<bool(RhsRange, const RefinedBatch&, bool are_all_dealt)>;

  // `common` needs only its epoch and its history. The others must outlive it.
  Helpers(const Services& services, WorkerGroup& worker_group, const pb::Job& job, DistributedMatrix& matrix,
          wire::RefineBatch common, std::set<WorkerId> slab_holders);

  // Whether the job has more right-hand sides than the coordinator refines by itself.
  static bool are_expected(const Settings& settings, const pb::Job& job);
  // Has workers of this site take a few columns each of a wide solve. This must outlive the system.
  template <numeric::Entry E>
  void share_wide_solves(numeric::RemoteSystem<E>& system);

  // For a transposed job, before they refine.
  void transpose(const numeric::TransposedScaling& scaling);

  // For a batch that the coordinator refines itself.
  Buffer earlier_iterates(RhsRange rhs_range);
  template <numeric::Entry E>
  void use_backup(numeric::RemoteSystem<E>& system, RhsRange rhs_range);

  // Of the batches with which they are done soonest. If there will be several, it times the workers.
  Index best_width();
  // Whether several would work at once.
  bool are_worth_asking(const std::deque<RhsRange>& batches) { return form_pairs(batches).size() > 1; }
  // Leaves out the batches that no helper is left for. None ends before certify() is called. Throws Failure.
  void refine(std::deque<RhsRange> batches, const GetRhs& get, const TakeBatch& take);
  // While the result lives, the coordinator's own passes keep the helpers' company.
  [[nodiscard]] std::shared_ptr<void> join_in();
  void certify(const numeric::Certificate& certificate);
  bool keep_batches() const { return !keepers_.empty(); }
  // Has the workers put x into the store, with the batches that the helpers kept, and the others from `get`.
  // Gives nothing if they cannot. The caller must check the digests.
  std::optional<pb::Blob> store(const GetRows& get);

 private:
  // The backup takes over if the helper fails.
  struct Pair {
    std::optional<WorkerId> helper, backup;
    Index lane = 0;
    Index turn = 0;  // in its site
    bool knows_parts = false;
  };

  std::vector<WorkerId> candidates() const;
  std::optional<WorkerId> take_backup(std::vector<WorkerId>& free, WorkerId of) const;
  Bytes room_for_x();
  std::vector<Pair> places() const;
  bool spread_bytes() const;
  std::vector<Pair> form_pairs(const std::deque<RhsRange>& batches);
  std::optional<RefinedBatch> ask(Pair& pair, Lockstep::Member& member, RhsRange rhs_range,
                                  const GetRhs& get);
  void convene(Pair& pair, Lockstep::Member& member, Index ticket);
  Status send_certificate(const Pair& pair);
  wire::StoreResultBlock request_to_store() const;

  const Services& services_;
  WorkerGroup& worker_group_;
  const pb::Job& job_;
  DistributedMatrix& matrix_;
  wire::RefineBatch common_;
  const std::set<WorkerId> slab_holders_;
  Buffer parts_;  // encoded
  std::optional<Bytes> room_;
  Ranking ranking_;
  const std::optional<matrix::Halves> halves_;
  Lockstep lockstep_;
  Index tickets_ = 0, shared_solves_ = 0;
  std::optional<numeric::Certificate> certificate_;
  Signal certified_;
  std::map<RhsRange, WorkerId> keepers_;               // of solved batches
  std::map<RhsRange, std::vector<WorkerId>> backups_;  // that may have iterates, the latest first
};

}  // namespace farsolve::job
