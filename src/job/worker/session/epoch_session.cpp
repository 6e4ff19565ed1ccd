#include "job/worker/session/epoch_session.hpp"

#include "job/passes/open_source.hpp"

namespace farsolve::job {
namespace {

// A peer is unreachable once losses have come for this long, none further apart than the second figure.
constexpr Seconds kTroubleToComplain{6};
constexpr Seconds kTroubleForgotten{25};
constexpr Seconds kTimeForPing{1};
constexpr Index kMostPardons = 2;

}  // namespace

EpochSession::EpochSession(const Services& services, JobLog log, Peers peers, HeldFactors& factors,
                           matrix::Shape shape, const wire::MatrixPlan& source,
                           std::vector<matrix::Part> parts)
    : services_(services),
      job_id_(log.job),
      log_{job_id_, log.epoch},
      peers_(std::move(peers)),
      factors_(factors),
      input_(services, peers_, epoch(),
             {open_source(services, std::move(shape), source), std::move(parts),
              services.directory.self().threads},
             factors.scaling,
             [this](const auto& request, const Buffer& payload) { return load(request, payload); }) {
  if (source.borrows()) input_.detach_from_factors();
}

void EpochSession::end_requests() {
  const Shield shield;
  ending_ = true;
  changed_.notify();
  changed_.wait([this] { return handlers_ == 0; });
  factors_.last_used = now();
}

void EpochSession::run(const std::function<void()>& handler) {
  adopt_due(due_);  // for the reply too
  ++handlers_;
  const std::shared_ptr<void> leave(nullptr, [this](void*) {
    --handlers_;
    if (ending_) changed_.notify();
  });
  const auto until_fenced = [this] {
    changed_.wait([this] { return ending_; });
    throw Failure(error(Code::fenced, "epoch {} has ended", epoch()));
  };
  race({handler, until_fenced}).value();
}

wire::PollReply EpochSession::poll(const wire::Poll& request) {
  // The coordinator's own worker keeps the job's record fresh.
  const Seconds interval = request.is_local() ? kLeastPollInterval : poll_interval(peers_.size());
  auto reported = capture([&] { return report(request, interval); });
  if (!reported) log_.write(spdlog::level::err, "The epoch cannot go on here: " + reported.error().message);
  wire::PollReply& poll_reply = reported.value();
  poll_reply.set_wan_bytes(peers_.wan_bytes());
  // The coordinator has acted on these, and they must not count against a worker that it takes back.
  std::erase_if(troubles_,
                [this](const auto& entry) { return peers_.is_lost(self()) || peers_.is_lost(entry.first); });
  for (auto& [peer, trouble] : troubles_) {
    if (is_unreachable(peer, trouble)) poll_reply.add_unreachable(peer);
  }
  return poll_reply;
}

// Connections to a live peer may time out now and then. But a path may also carry nothing but pings.
bool EpochSession::is_unreachable(WorkerId peer, Trouble& trouble) {
  if (trouble.last - trouble.first <= kTroubleToComplain) return trouble.pinged.reset(), false;
  if (trouble.pardons == kMostPardons) return true;
  if (!trouble.pinged) trouble.pinged = now(), peers_.probe(peer, {});
  if (now() - *trouble.pinged < kTimeForPing) return false;
  if (peers_.silence(peer) > Seconds(0)) return true;
  trouble = {.first = {}, .last = {}, .pardons = trouble.pardons + 1};
  return false;
}

void EpochSession::on_loss(const Address& address) {
  for (WorkerId peer = 0; peer < peers_.size(); ++peer) {
    if (peers_[peer].address() != address) continue;
    on_loss(peer);
    const Instant at = services_.runtime.now();
    Trouble& trouble = troubles_.try_emplace(peer, Trouble{at, at}).first->second;
    if (at - trouble.last > kTroubleForgotten) trouble.first = at;
    trouble.last = at;
  }
}

}  // namespace farsolve::job
