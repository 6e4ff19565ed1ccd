#pragma once

#include <memory>

#include "job/worker/dense/band_solver.hpp"
#include "job/worker/dense/snapshots.hpp"
#include "job/worker/dense/tile_loader.hpp"
#include "job/worker/session/epoch_session.hpp"

namespace farsolve::job {

// A worker's session in an epoch of a dense attempt.
class DenseSession final : public EpochSession {
 public:
  // Waits while tiles are restored from snapshots.
  DenseSession(const Services& services, std::shared_ptr<Factors> factors, wire::Prepare plan,
               Timeline& timeline, ThreadScheduler& turns);
  ~DenseSession() override;

  const wire::Prepared& prepared() const { return prepared_; }
  EngineDriver& driver() { return *driver_; }
  TileLoader& loader() { return loader_; }
  BandSolver& bands() { return *bands_; }

  void start(const wire::Start& request);
  lu::Growth gather(Index slab);
  With<wire::Patch> patch(const wire::GetPatch& request);

 private:
  With<wire::InputRead> load(const wire::InputPass& request, const Buffer& payload) override;
  wire::PollReply report(const wire::Poll& request, Seconds interval) override;
  void on_loss(WorkerId peer) override;

  const wire::Prepare plan_;
  const std::shared_ptr<Factors> factors_;
  TileLoader loader_;
  std::unique_ptr<BandSolver> bands_;
  wire::Prepared prepared_;
  std::unique_ptr<EngineDriver> driver_;
  std::unique_ptr<Snapshotter> snapshotter_;
};

}  // namespace farsolve::job
