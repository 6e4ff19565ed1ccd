#include "control/voter/etcd_host.hpp"

#include <netdb.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <future>
#include <thread>

#include "control/etcd/etcd_client.hpp"
#include "control/voter/database_check.hpp"
#include "control/voter/database_space.hpp"
#include "control/voter/forebears.hpp"
#include "control/voter/old_database.hpp"
#include "control/voter/published_sites.hpp"
#include "control/voter/voter_certificates.hpp"
#include "control/voter/voter_releases.hpp"
#include "core/address.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "net/tls/authority.hpp"
#include "net/tls/expiry.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTick{0.5}, kTickUntilItVotes{0.1}, kBetweenLooksAtLog{10};
constexpr Seconds kTimeToAnswer{4.5}, kTimeToResolve{3};
constexpr Seconds kTimeToFetchSeed{60};  // for founders that are slower than the majority

// Changes when another file is put in its place. 0 if there is none.
ino_t identity_of(const std::filesystem::path& file) {
  struct stat facts {};
  return stat(file.c_str(), &facts) == 0 ? facts.st_ino : 0;
}

std::vector<std::string> peer_urls_of(const VoterList& voters, const Credentials& own) {
  std::vector<std::string> urls;
  for (const VoterConfig& voter : voters.all) urls.push_back(peer_url(voter, own));
  return urls;
}

}  // namespace

EtcdHost::EtcdHost(EventLoop& loop, const NodeConfig& config, const VoterList& voters)
    : loop_(loop),
      config_(config),
      voters_(voters),
      transport_(make_grpc_transport(loop, config.tls)),
      etcd_{*transport_, voters.self().client_address},
      seats_(etcd_, peer_urls_of(voters, config.tls)),
      files_(config.data_dir) {}

void EtcdHost::run(const Start& start) {
  bool has_voted = false, is_damaged = false;
  EtcdLaunch launch = prepare(start);
  knows_members_ = !start.offer;
  launch.knows_members = [this] { return knows_members_; };
  auto process = std::make_shared<EtcdProcess>(loop_, launch);
  process_ = process;
  start.report({});

  Scope beside;
  beside.spawn([&] { files_.clear_scratch(); });
  const auto begin_upkeep = [&] {
    pb::Charter charter = start.charter;
    charter.set_cluster(cluster_);
    beside.spawn([&, charter] {
      while (!capture([&] { files_.note_vote(charter); })) sleep_for(kTick);
      sleep_for(kTimeToFetchSeed);
      files_.drop_old_database();
    });
    beside.spawn([&] { keep_making_room(etcd_, launch.quota, [&] { return files_.free_space(); }); });
    beside.spawn([&] {
      for (std::string renewed_in;; sleep_for(kBetweenLooksAtLog))
        std::ignore = capture([&] { files_.renew_entry_sums(etcd_, renewed_in); });
    });
    beside.spawn([&] { await_damage_and_turn(), is_damaged = true; });
    beside.spawn([&] { follow_format(*connect_to_etcd(loop_, config_), config_.name); });
    beside.spawn([&, charter] {
      const auto etcd = connect_to_etcd(loop_, config_);
      publish_forebears(*etcd, charter.cluster(), forebears_of(charter));
      publish_sites(*etcd, config_.sites());
      if (config_.tls.certificate.empty()) return;
      publish_expiry(*etcd, config_.name, net::tls::expiry_of(config_.tls.certificate));
    });
  };
  for (; process->running() && !is_damaged; sleep_for(has_voted ? kTick : kTickUntilItVotes)) {
    const Report report = ask_for_report();
    if (report.seat != 0) knows_members_ = report.has_leader;
    validate(!start.offer || report.seat == 0 || report.seat == start.offer->seat(),
             "etcd takes the seat that was offered");
    start.report(report);
    if (report.votes && !std::exchange(has_voted, true)) begin_upkeep();
  }
  if (!is_damaged) return;
  probe("control.voter_damaged");
  process->stop();
  process.reset();
  files_.set_damaged_member_aside();
}

EtcdLaunch EtcdHost::prepare(const Start& start) {
  files_.clear_member_folder();
  files_.clear_scratch();
  // An offer comes from the leader of a cluster that runs, so no founding needs this voter's database.
  if (!files_.make_room(start.charter.seed().size()) && start.offer) {
    spdlog::warn("This voter's disk is short of room, so it keeps no old database while it joins the others");
    files_.drop_old_database();
  }
  EtcdLaunch launch{.self = voters_.self(),
                    .folder = files_.member_folder(),
                    .run_folder = files_.run_folder(),
                    .members = {},
                    .joining = start.offer.has_value(),
                    .credentials = config_.tls,
                    .token = start.charter.token()};
  if (!start.offer) {
    launch.members = voters_.all;  // those that are absent count in the quorum too
    if (start.charter.has_seed()) launch.seed = files_.fetch_seed(start);
    return launch;
  }
  for (const pb::Seat& seat : start.offer->seats()) {
    validate(is_below(seat.voter(), std::ssize(voters_.all)), "a seat is a voter's");
    is_retired(seat) ? launch.retired_urls.push_back(retired_url(seat))
                     : launch.members.push_back(voters_.all[seat.voter()]);
  }
  return launch;
}

MemberHost::Report EtcdHost::ask_for_report() {
  const auto status = capture(
      [&] { return etcd_.call<pb::etcd::StatusReply>(kStatusMethod, pb::etcd::Nothing(), kTimeToAnswer); });
  if (!status) return {};
  cluster_ = status->header().cluster_id();
  const std::uint64_t seat = status->header().member_id();
  return {seat, !status->learner(), status->leader() != 0, status->leader() == seat};
}

// Meanwhile it goes on voting: its log has checksums, and nobody takes its word for what is in its database.
void EtcdHost::await_damage_and_turn() {
  const auto all_vote = [&] {
    return std::ranges::count(seats(), pb::Seat::VOTER, &pb::Seat::kind) == std::ssize(voters_.all);
  };
  DatabaseCheck database(*transport_, config_);
  Scope beside;
  // A voter that has fallen far behind is sent the leader's database, while it runs.
  beside.spawn([&] {
    const std::filesystem::path file = files_.member_folder() / kEtcdDatabase;
    for (ino_t known = identity_of(file);; sleep_for(kTick)) {
      const ino_t found = identity_of(file);
      if (std::exchange(known, found) != found) database.start_over();
    }
  });
  for (ReplacementTurn turn(config_.name);;) {
    const Status outcome = capture([&] {
      database.wait_for_damage();
      spdlog::warn("{}: its database differs from that of a majority of the voters", config_.name);
      if (!turn.take(*connect_to_etcd(loop_, config_), all_vote))
        throw Failure(error(Code::unavailable, "Another voter is being replaced."));
    });
    if (outcome) return;
    spdlog::warn("{} is not replaced yet: {}", config_.name, outcome.error().message);
  }
}

std::unique_ptr<MemberHost::OldDatabase> EtcdHost::open_old_database() {
  require(process_.expired(), "no member runs while its voter is enlisted");
  files_.clear_member_folder();
  return open_in_private(loop_, files_, voters_.self(), config_.tls);
}

// In a thread of its own, since a lookup cannot be cancelled, and may wait for a silent server.
bool EtcdHost::can_resolve(int voter) {
  std::packaged_task<bool()> lookup([host = split_address(voters_.all.at(voter).peer_address)->host] {
    addrinfo* found = nullptr;
    return getaddrinfo(host.c_str(), nullptr, nullptr, &found) == 0 && (freeaddrinfo(found), true);
  });
  std::future<bool> answer = lookup.get_future();
  std::thread(std::move(lookup)).detach();
  for (const Instant end = now() + kTimeToResolve; now() < end; sleep_for(kTickUntilItVotes / 10)) {
    if (answer.wait_for(Seconds(0)) == std::future_status::ready) return answer.get();
  }
  return false;
}

void EtcdHost::stop() {
  if (const auto process = process_.lock()) process->stop();
}

}  // namespace farsolve::control
