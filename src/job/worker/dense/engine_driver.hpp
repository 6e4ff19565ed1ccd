#pragma once

#include <set>

#include "job/protocol/peers.hpp"
#include "job/protocol/timeline.hpp"
#include "job/worker/dense/factors.hpp"
#include "job/worker/session/thread_scheduler.hpp"
#include "lu/dense/engine.hpp"

namespace farsolve::job {

// Connects the engine to the network and to the compute threads.
class EngineDriver {
 public:
  EngineDriver(const Services& services, Peers& peers, Factors& factors, const wire::Prepare& plan,
               Timeline& timeline, ThreadScheduler& turns);
  // Completes the operations that have started, so that every tile is left at a whole step.
  ~EngineDriver();

  // Until then, the wants of others are only noted.
  void start(numeric::Multiplication how);
  void on_wants(const wire::Wants& wants);
  void on_piece(const wire::Piece& piece, const Buffer& bytes);
  void on_loss(WorkerId peer);

  void set_window(Bytes window) { engine_.set_window(window); }
  // While held, no new update starts.
  void hold(bool held);
  // After a tile was changed from outside.
  void wake();

  bool finished() const { return started_ && engine_.finished(); }
  const Status& status() const { return engine_.status(); }
  // The products so far, and the threads' time in them.
  double timed_flops() const { return timed_flops_; }
  Seconds timed() const { return timed_; }
  Signal& progress() { return progress_; }

 private:
  void turn();
  void send(const lu::Outbox& outbox);
  bool launch_task();
  void repeat_lost_wants();
  wire::Wants new_wants() const;

  Runtime& runtime_;
  Peers& peers_;
  Timeline& timeline_;
  const std::string job_id_;
  const lu::PanelLog& log_;
  const Epoch epoch_;
  lu::Engine engine_;

  bool started_ = false;
  bool held_ = false;
  bool stopping_ = false;
  bool turn_posted_ = false;
  Index running_ = 0;
  double timed_flops_ = 0;
  Seconds timed_{};
  Index pieces_received_ = 0;
  std::set<WorkerId> lossy_peers_;
  Signal progress_;
  ThreadScheduler::Claim claim_;
  Scope scope_;
};

}  // namespace farsolve::job
