#include "job/held/held_solves.hpp"

#include "core/api/held.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "farsolve/node.pb.h"
#include "job/held/guest.hpp"
#include "job/held/residents.hpp"
#include "job/protocol/batch.hpp"
#include "matrix/models/models.hpp"

namespace farsolve::job {
namespace {

// Of the right-hand sides that wait at one host: one user's, everybody's, and with those of users who have no
// others there.
constexpr Bytes kMostOfUser = 32 * kMiB, kMostOfAll = 64 * kMiB, kMostWithNewcomers = 96 * kMiB;
constexpr Bytes kLeastCost = 512 * kKiB;
constexpr Index kMostUnderWay = 2;  // of one user on one matrix, so another user never waits behind more
constexpr Index kMostGuests = 8;
constexpr Seconds kLongestAnswer{280}, kBetweenLooks{0.25};

void check(const wire::SolveHeld& request, const Buffer& b) {
  const pb::Job& job = request.job();
  validate(is_below(job.n() - 1, kMaxOrder) && job.matrix().rows_per_part() > 0 && !job.attempts().empty() &&
               is_below(request.rhs_count(), most_rhs_in_request(job.n(), request.dtype()) + 1) &&
               is_below(request.first_rhs(), kGiB) &&
               b.size() == job.n() * request.rhs_count() * entry_bytes(request.dtype()) &&
               (b.empty() || request.dtype() == common_dtype(request.dtype(), job.matrix().dtype())),
           "a request fits its matrix");
}

}  // namespace

class HeldSolves::Host {
 public:
  explicit Host(const Services& services) : services_(services), residents_(services) {
    registrations_ = {
        services.rpc.serve<wire::SolveHeld, wire::SolvedHeld>(std::bind_front(&Host::serve, this)),
        services.rpc.serve<wire::GetFactorBlock, wire::FactorBlock>(
            [this](const wire::GetFactorBlock& request, Buffer) {
              return With<wire::FactorBlock>{{}, residents_.serve(request)};
            }),
        services.rpc.listen<pb::JobNews>([this](const Address&, const pb::JobNews& news, Buffer) {
          if (news.job().state() != pb::DELETED) return;
          residents_.evict_if([&](const pb::Job& job) { return job.id() == news.job().id(); });
        })};
  }

  Bytes resident_bytes() const { return residents_.size(); }

 private:
  With<wire::SolvedHeld> serve(const wire::SolveHeld& request, const Buffer& b) {
    check(request, b);
    const auto place = admit(request.user(), std::max(b.size(), kLeastCost));
    With<wire::SolvedHeld> reply;
    reply.message.set_multiplied(request.multiplies());
    b.empty() ? greet(request, reply.message) : solve(request, b, reply);
    return reply;
  }

  std::shared_ptr<void> admit(const std::string& user, Bytes cost) {
    const auto own = waiting_.find(user);
    if (own == waiting_.end() ? all_waiting_ >= kMostWithNewcomers
                              : own->second >= kMostOfUser || all_waiting_ >= kMostOfAll) {
      probe("held.host_was_busy");
      throw Failure(error(Code::unavailable, "too many solves wait at {}", services_.directory.self().name));
    }
    waiting_[user] += cost, all_waiting_ += cost;
    return {nullptr, [this, user, cost, charge = services_.memory.note(cost)](void*) {
              all_waiting_ -= cost;
              if ((waiting_.at(user) -= cost) == 0) waiting_.erase(user);
            }};
  }

  std::shared_ptr<Semaphore> line_of(const wire::SolveHeld& request) {
    std::erase_if(lines_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<Semaphore>& listed = lines_[{request.user(), request.job().id()}];
    const auto line = listed.expired() ? std::make_shared<Semaphore>(kMostUnderWay) : listed.lock();
    return listed = line, line;
  }

  void check_may_be_guest(const wire::SolveHeld& request) const {
    if (request.host() > 0)
      throw Failure(error(Code::failed, "{} does not keep the matrix", services_.directory.self().name));
  }

  void greet(const wire::SolveHeld& request, wire::SolvedHeld& reply) {
    const std::optional<bool> is_ready = residents_.get_ready(request);
    if (!is_ready) check_may_be_guest(request);
    reply.set_resident(is_ready.has_value());
    reply.set_ready(is_ready.value_or(true));
    reply.set_result_sha256(sha256(std::string_view()));
  }

  // The gate cannot see damage to b, so its digest is checked last.
  void solve(const wire::SolveHeld& request, const Buffer& b, With<wire::SolvedHeld>& reply) {
    const std::shared_ptr<Semaphore> line = line_of(request);
    const auto turn = line->acquire();
    std::optional<HeldAnswer> found = residents_.answer(request, b);
    reply.message.set_resident(found.has_value());
    reply.message.set_ready(true);
    if (!found) found = guest_for(request)->answer(request, b);
    bool is_intact = false;
    offload(Lane::io, [&] { is_intact = sha256(b.view()) == request.rhs_sha256(); });
    if (!is_intact) throw Failure(error(Code::corrupt, "b does not have its digest"));
    if (found->findings.verdict != numeric::Verdict::solved)
      throw Failure({Code::failed, found->findings.reason});
    probe(reply.message.resident() ? "held.resident_answered" : "held.guest_answered");
    describe(found->findings, *reply.message.mutable_accuracy());
    reply.message.set_passes(found->findings.passes);
    reply.message.set_result_sha256(found->x_sha256);
    reply.payload = found->x;
  }

  std::shared_ptr<Guest> guest_for(const wire::SolveHeld& request) {
    check_may_be_guest(request);
    std::erase_if(guests_, [](const auto& entry) { return entry.second.expired(); });
    const std::string key = request.job().input_digest() + request.job().id();
    if (guests_.contains(key)) return guests_.at(key).lock();
    const auto guest = std::make_shared<Guest>(services_, epochs_, places_, request.job());
    guests_[key] = guest;
    return guest;
  }

  const Services& services_;
  Residents residents_;
  GuestPlaces places_{kMostGuests};
  std::map<std::string, std::weak_ptr<Guest>> guests_;  // each lives while it has a request or an epoch
  std::map<std::string, Bytes> waiting_;                // by user
  Bytes all_waiting_ = 0;
  std::map<std::pair<std::string, std::string>, std::weak_ptr<Semaphore>> lines_;  // by user and job
  Scope epochs_{services_.runtime};
  std::vector<Rpc::Registration> registrations_;
};

HeldSolves::HeldSolves(Services services) : services_(services), host_(std::make_unique<Host>(services_)) {}
HeldSolves::~HeldSolves() = default;

Bytes HeldSolves::resident_bytes() const { return host_->resident_bytes(); }

// By rendezvous hashing. The first is at the site of the job's coordinator, which has all low-rank factors.
std::vector<Member> HeldSolves::hosts_of(const pb::Job& job) const {
  std::vector<Member> hosts = sparing_voters(services_.directory.workers());
  const auto coordinator = std::ranges::find(hosts, job.coordinator(), &Member::name);
  const std::string home = coordinator == hosts.end() ? "" : coordinator->site;
  std::erase_if(hosts, [&](const Member& worker) {
    return !worker.live || worker.draining ||
           (job.matrix().has_computed() && !matrix::may_run(worker, job.matrix().computed()));
  });
  // A checksum alone is linear, and would give related ids related orders.
  const auto lot = [seed = checksum(job.id())](const Member& worker) {
    return checksum(worker.name, seed) * 0x9e3779b97f4a7c15;
  };
  std::ranges::sort(hosts, {}, lot);
  if (const auto first = std::ranges::find(hosts, home, &Member::site); first != hosts.end())
    std::rotate(hosts.begin(), first, first + 1);
  hosts.resize(std::min(kMostHosts, std::ssize(hosts)));
  // Site by site, so that factors which are passed along cross few links.
  std::ranges::stable_sort(hosts, {}, [first = hosts.empty() ? "" : hosts[0].site](const Member& host) {
    return std::pair(host.site != first, host.site);
  });
  return hosts;
}

With<wire::SolvedHeld> HeldSolves::solve(wire::SolveHeld request, const Buffer& b) {
  const std::vector<Member> hosts = hosts_of(request.job());
  if (!is_below(request.host(), std::ssize(hosts)))
    throw Failure(error(Code::failed, "the matrix has only {} hosts", hosts.size()));
  const Member& host = hosts[request.host()];
  if (request.host() > 0) request.set_predecessor(hosts[request.host() - 1].address);
  Result<With<wire::SolvedHeld>> reply = error(Code::unavailable, "its host {} is down", host.name);
  const auto is_live_host = [&](const Member& worker) { return worker.live && worker.name == host.name; };
  race({[&] { reply = services_.rpc.call<wire::SolvedHeld>(host.address, request, kLongestAnswer, b); },
        [&] {
          do sleep_for(kBetweenLooks);
          while (std::ranges::any_of(services_.directory.workers(), is_live_host));
        }})
      .value();
  if (!reply && is_not_served(reply.error())) throw Failure({Code::failed, reply.error().message});
  if (reply && reply->message.multiplied() != request.multiplies())
    throw Failure(error(Code::invalid, "{} cannot multiply until it has been upgraded", host.name));
  return std::move(reply).value();
}

}  // namespace farsolve::job
