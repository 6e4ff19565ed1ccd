#pragma once

#include <map>
#include <memory>

#include "solve/band_solver.hpp"
#include "solve/input_reader.hpp"
#include "solve/snapshots.hpp"

namespace farsolve::solve {

// Everything that a worker does for one epoch. When it is destroyed, only the tiles remain.
class Shift {
 public:
  // Waits while tiles are restored from snapshots.
  Shift(const Services& services, std::shared_ptr<Factors> factors, wire::Prepare plan, Timeline& timeline,
        ComputeTurns& turns);
  // Cancels the requests in progress, and waits for them.
  ~Shift();

  Epoch epoch() const { return plan_.epoch(); }
  const Factors& factors() const { return *factors_; }
  const wire::Prepared& prepared() const { return prepared_; }
  EngineDriver& driver() { return *driver_; }
  InputReader& input() { return input_; }
  BandSolver& bands() { return *bands_; }

  // Runs a request's handler, which may use all of the above. Throws fenced if the shift ends first.
  void run(const std::function<void()>& handler);
  void start(const wire::Start& request);
  wire::Pulse poll(const wire::Poll& request);
  lu::Growth gather(Index slab);
  With<wire::Patch> patch(const wire::GetPatch& request);
  void on_loss(const Address& peer);

 private:
  struct Trouble {
    Instant first;
    Instant last;
  };

  const Services& services_;
  const wire::Prepare plan_;
  const std::shared_ptr<Factors> factors_;
  const Rpc::Registration connections_ = services_.rpc.keep_connections();
  const std::shared_ptr<void> right_of_way_ = services_.store.make_way();
  Peers peers_;
  InputReader input_;
  std::unique_ptr<BandSolver> bands_;
  wire::Prepared prepared_;
  std::unique_ptr<EngineDriver> driver_;
  std::unique_ptr<Snapshotter> snapshotter_;

  std::map<WorkerId, Trouble> troubles_;
  bool ending_ = false;
  Index handlers_ = 0;
  Signal changed_;
};

}  // namespace farsolve::solve
