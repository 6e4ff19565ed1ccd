#pragma once

#include "job/passes/scale_sums.hpp"
#include "job/protocol/batch_exchange.hpp"
#include "job/worker/low_rank/compressor.hpp"
#include "job/worker/low_rank/distributed_factors.hpp"
#include "job/worker/low_rank/helper_lane.hpp"
#include "job/worker/low_rank/part_board.hpp"
#include "job/worker/low_rank/patch_holder.hpp"
#include "job/worker/low_rank/product_relay.hpp"
#include "job/worker/low_rank/shelf_holder.hpp"
#include "job/worker/low_rank/team_member.hpp"
#include "job/worker/session/epoch_session.hpp"

namespace farsolve::job::low_rank {

// A worker's session in an epoch of a low-rank attempt.
class Session final : public EpochSession {
 public:
  Session(const Services& services, std::shared_ptr<Factors> factors, const wire::PrepareLowRank& plan,
          Timeline& timeline);
  ~Session() override;

  Compressor& compressor() { return compressor_; }
  ScaleSums& scale_sums() { return scale_sums_; }
  PartBoard& part_board() { return part_board_; }
  const Buffer& analysis() const { return factors_->encoded_analysis; }
  void adopt(const wire::AdoptAnalysis& request, const Buffer& payload);
  // Waits for the analysis.
  PatchHolder& patches();
  void fill(const wire::FillPatch& request);
  Buffer fine_tiles(const wire::GetFineTiles& request);
  ProductRelay& relay() { return relay_; }
  Buffer sum(const wire::SumPatches& request);
  Buffer links() const;  // joined
  void start(const wire::StartRounds& start);
  void start(const wire::StartTeam& plan);
  // Others may be started first, so these wait.
  TaskHost& host();
  TeamMember& member();
  ShelfHolder& shelves();
  wire::SavedPanel save(Index step);
  Buffer group_factors(Index number);  // joined
  pb::Blob save(const wire::SaveGroup& request);
  pb::Blob save(const wire::SaveStrip& request);
  // As a helper, and as a backup.
  RefinedBatch refine(const wire::RefineBatch& request, Buffer b);
  With<wire::Numbers> solve(const wire::SolveColumns& request, const Buffer& loads);
  HelperLane& lane(Index number);
  wire::Convened convene(const wire::Convene& request, const Buffer& parts);
  BatchExchange& batches() { return batches_; }
  void keep_iterates(RhsRange rhs_range, Buffer iterates) {
    factors_->iterates.keep(job_id_, rhs_range, std::move(iterates));
  }
  Buffer iterates(RhsRange rhs_range) const { return factors_->iterates.find(job_id_, rhs_range); }
  void await_scaling() override { compressor_.await_analysis(); }
  void note_solved() override { solved_ = true; }

 private:
  void let_chain_pass();
  With<wire::InputRead> load(const wire::InputPass& request, const Buffer& payload) override;
  wire::PollReply report(const wire::Poll& request, Seconds interval) override;
  void check_analysis() const;
  DistributedFactors finished_factors(const History& history);
  TeamMember::FetchTiles begin_ring(const wire::StartTeam& plan);

  const std::shared_ptr<Factors> factors_;
  Timeline& timeline_;
  const std::shared_ptr<void> idle_buffers_;
  ScaleSums scale_sums_{peers_, input().rows(), services_.surveys};
  PartBoard part_board_;
  Compressor compressor_;
  PatchHolder patches_;
  ProductRelay relay_{peers_};
  std::optional<TaskHost> host_;
  std::optional<ShelfHolder> shelves_;
  std::optional<TeamMember> member_;
  std::map<Index, HelperLane> lanes_;
  std::optional<History> history_;  // of the first columns that it was asked to solve
  std::unique_ptr<DistributedFactors> solver_;
  BatchExchange batches_{services_, peers_, job_id_};
  Instant team_began_;
  Signal started_;
  bool solved_ = false;
};

// Puts a part of a checkpoint into the store, fully protected. Its `number` decides which workers get its
// whole copies. Throws Failure.
pb::Blob save_blob(store::Store& store, const std::string& job_id, Index number, const Buffer& bytes,
                   Peers& peers);

}  // namespace farsolve::job::low_rank
