#pragma once

#include <map>

#include "core/runtime/due.hpp"
#include "core/runtime/log.hpp"
#include "job/passes/input_reader.hpp"
#include "job/protocol/guests.hpp"
#include "job/worker/session/held_factors.hpp"

namespace farsolve::job {

// Everything that a worker does for one epoch, by either method. When it is destroyed, only the factors
// remain.
class EpochSession {
 public:
  virtual ~EpochSession() = default;

  const std::string& job_id() const { return job_id_; }
  Epoch epoch() const { return log_.epoch; }
  WorkerId self() const { return peers_.self(); }
  const HeldFactors& factors() const { return factors_; }
  InputReader& input() { return input_; }

  // Runs a request's handler, which may use all of the session. Throws fenced if the session ends first.
  void run(const std::function<void()>& handler);
  wire::PollReply poll(const wire::Poll& request);
  void on_loss(const Address& peer);
  // Just before it ends: the factors will serve only new load cases.
  virtual void note_solved() {}
  // Before a product with A. The coordinator may not have waited for this worker to learn it.
  virtual void await_scaling() {}

 protected:
  // `factors` must outlive the derived session's members.
  EpochSession(const Services& services, JobLog log, Peers peers, HeldFactors& factors, matrix::Shape shape,
               const wire::MatrixPlan& source, std::vector<matrix::Part> parts);

  // Cancels the requests in progress, and waits for them. The first thing that a derived destructor does.
  void end_requests();

  // See InputReader::Load.
  virtual With<wire::InputRead> load(const wire::InputPass& request, const Buffer& payload) = 0;
  // Waits for at most `interval`. A Failure makes the coordinator go on without this worker, as after a
  // crash.
  virtual wire::PollReply report(const wire::Poll& request, Seconds interval) = 0;
  virtual void on_loss(WorkerId) {}

  const Services& services_;
  const std::string job_id_;  // the plan that brought it may be gone
  const JobLog log_;
  Peers peers_;

 private:
  struct Trouble {
    Instant first;
    Instant last;
    std::optional<Instant> pinged = {};  // once it has lasted long enough to complain of
    Index pardons = 0;
  };

  bool is_unreachable(WorkerId peer, Trouble& trouble);

  HeldFactors& factors_;
  const Due due_ = due();  // of the fiber that took its plan
  const Rpc::Registration connections_ = services_.rpc.keep_connections();
  const std::shared_ptr<void> right_of_way_ = is_guest(epoch()) ? nullptr : services_.store.make_way();
  InputReader input_;
  std::map<WorkerId, Trouble> troubles_;
  bool ending_ = false;
  Index handlers_ = 0;
  Signal changed_;
};

}  // namespace farsolve::job
