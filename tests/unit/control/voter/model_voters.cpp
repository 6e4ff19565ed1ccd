#include "tests/unit/control/voter/model_voters.hpp"

#include <gtest/gtest.h>

namespace farsolve::control {
namespace {

constexpr Seconds kTick{0.25}, kLeaderMissedAfter{5};

std::string file_of(const pb::DatabaseFacts& disk) { return fmt::format("{:16}", disk.revision()); }

}  // namespace

class ModelVoters::Host final : public MemberHost {
 public:
  Host(ModelVoters& all, int index) : all_(all), index_(index), voter_(all[index]) {}

  void run(const Start& start) override {
    EXPECT_FALSE(is_opening_) << "the two would share their sockets";
    take_time();
    Cluster& cluster = start.offer ? all_.clusters_.at(start.charter.token()) : found(start);
    const std::uint64_t seat = start.offer ? start.offer->seat() : cluster.first_seat + index_;
    EXPECT_TRUE(cluster.started.insert(seat).second) << "V1";
    EXPECT_FALSE(std::exchange(voter_.cluster, &cluster)) << "V4";
    const std::shared_ptr<void> death(nullptr, [&](void*) { voter_.cluster = nullptr; });
    voter_.charter = start.charter, voter_.seat = seat, voter_.leader = 0;
    for (Report report; cluster.seats.find(seat) || !reaches_leader(); sleep_for(kTick)) {
      report.has_leader = voter_.leader != 0 && now() - voter_.led_at < kLeaderMissedAfter;
      report.leads = report.has_leader && voter_.leader == seat;
      if (report.has_leader) report.seat = seat, report.votes |= cluster.seats.counted.contains(seat);
      start.report(voter_.hangs ? Report{} : report);
    }
  }

  std::vector<pb::Seat> seats() override { return own_cluster().seats.all; }

  bool can_resolve(int voter) override { return all_[voter].has_address; }

  pb::SeatOffer change(const SeatChange& change) override {
    take_time();
    ModelSeats& seats = own_cluster().seats;
    if (!reaches_leader() || !seats.apply(change) || this_runtime().random_fraction() < 0.05)
      throw Failure(error(Code::unavailable, "refused, or the reply was lost"));
    EXPECT_TRUE(seats.counts_every_voter()) << "S1";
    pb::SeatOffer offer;
    offer.set_seat(seats.last_id);
    return offer;
  }

  std::unique_ptr<OldDatabase> open_old_database() override {
    struct Opened final : OldDatabase {
      pb::DatabaseFacts examine(const pb::ExamineDatabase&) override { return facts; }
      pb::DatabaseFacts facts;
    };
    EXPECT_FALSE(voter_.cluster) << "V4";
    is_opening_ = true;
    take_time();
    is_opening_ = false;
    auto opened = std::make_unique<Opened>();
    old_file_ = file_of(opened->facts = voter_.disk);
    opened->facts.set_size(std::ssize(old_file_));
    opened->facts.set_checksum(checksum(old_file_));
    if (voter_.is_full)
      opened->facts.clear_revision(), opened->facts.clear_contents(), opened->facts.set_largest_seed(-1);
    return opened;
  }

  Buffer read_old_database(Bytes, Bytes) override { return take_time(), Buffer::copy_of(old_file_); }

 private:
  void take_time() {
    do sleep_for(kTick * this_runtime().random_fraction());
    while (voter_.hangs);
  }

  Cluster& own_cluster() {
    if (!voter_.cluster) throw Failure(error(Code::unavailable, "etcd does not run"));
    return *voter_.cluster;
  }

  bool reaches_leader() {
    return std::ranges::any_of(all_.voters_, [&](Voter& other) {
      return all_.are_linked(voter_, other) && other.seat == other.cluster->leader && all_.can_lead(other);
    });
  }

  Cluster& found(const Start& start) {
    const pb::Charter& charter = start.charter;
    const std::string seed(charter.has_seed() ? start.read_seed(0, charter.seed().size()).view() : "");
    if (charter.has_seed() && checksum(seed) != charter.seed().checksum())
      throw Failure(error(Code::corrupt, "the seed has changed"));
    EXPECT_LT(2 * std::ranges::count(charter.founders(), 0u), all_.size()) << "V3";
    const std::uint64_t ids_after = all_.clusters_.size() << 32;
    const Cluster fresh{ModelSeats(all_.size(), ids_after), ids_after + 1, seed, std::atoll(seed.c_str())};
    Cluster& cluster = all_.clusters_.emplace(charter.token(), fresh).first->second;
    EXPECT_EQ(cluster.seed, seed) << "V3";
    return cluster;
  }

  ModelVoters& all_;
  const int index_;
  Voter& voter_;
  bool is_opening_ = false;
  std::string old_file_ = file_of(voter_.disk);
};

ModelVoters::ModelVoters(world::World& world, const std::vector<int>& voters_per_site) : world_(world) {
  for (std::size_t number = 0; number < voters_per_site.size(); ++number) {
    for (int i = 0; i < voters_per_site[number]; ++i) {
      const std::string name = fmt::format("voter{}", size()), site = fmt::format("site{}", number);
      config_.voters.push_back({name, site, name + ":1", name + ":2"});
      voters_.push_back({world.add_node(supervisor_address(config_.voters.back()), site)});
    }
  }
}

void ModelVoters::run(const std::function<void()>& body) {
  for (int index = 0; index < size(); ++index) {
    voters_[index].node.boot([this, index] {
      NodeConfig config = config_;
      config.name = config.voters[index].name;
      const VoterList list(config);
      Host host(*this, index);
      VoterSupervisor(voters_[index].node.rpc(), list, host).run();
    });
  }
  const auto keep_advancing = [&] {
    for (;; sleep_for(kTick)) {
      for (auto& [token, cluster] : clusters_) advance(cluster);
    }
  };
  world_.run([&] {
    race({body, keep_advancing}).value();
    world_.shut_down();
  });
}

bool ModelVoters::commit_with(int count, Seconds limit) {
  last_votes_ = 0;
  return world::eventually([&] { return last_votes_ >= count; }, limit);
}

bool ModelVoters::are_linked(Voter& a, Voter& b) {
  const auto sends = [&](Voter& from, Voter& to) {
    return from.node.up() && !from.node.paused() && !from.hangs &&
           (&from == &to || world_.links().reachable(from.node.address(), to.node.address()));
  };
  return a.cluster && a.cluster == b.cluster && sends(a, b) && sends(b, a);
}

int ModelVoters::votes_for(Voter& candidate) {
  return int(std::ranges::count_if(voters_, [&](Voter& other) {
    return are_linked(candidate, other) && other.cluster->seats.counted.contains(other.seat);
  }));
}

bool ModelVoters::can_lead(Voter& candidate) {
  const auto& counted = candidate.cluster->seats.counted;
  return counted.contains(candidate.seat) && 2 * votes_for(candidate) > std::ssize(counted);
}

void ModelVoters::advance(Cluster& cluster) {
  for (Voter& voter : voters_) {
    if (voter.cluster == &cluster && voter.seat == cluster.leader && can_lead(voter)) return commit(voter);
  }
  Voter& candidate = voters_[this_runtime().random() % voters_.size()];
  const bool wins = candidate.cluster == &cluster && can_lead(candidate) && this_runtime().random() % 2;
  cluster.leader = wins ? candidate.seat : 0;
}

void ModelVoters::commit(Voter& leader) {
  Cluster* cluster = leader.cluster;
  last_votes_ = votes_for(leader);
  EXPECT_GT(2 * last_votes_, size()) << "S1";
  if (std::ranges::count(histories_, cluster) == 0) histories_.push_back(cluster);
  EXPECT_EQ(histories_.back(), cluster) << "V4";
  ++cluster->revision;
  for (Voter& voter : voters_) {
    pb::Seat* seat = are_linked(leader, voter) ? cluster->seats.find(voter.seat) : nullptr;
    if (!seat) continue;
    seat->set_was_taken(true);
    voter.leader = leader.seat, voter.led_at = voter.node.runtime().now();
    *voter.disk.mutable_charter() = voter.charter;
    voter.disk.set_revision(cluster->revision);
  }
}

}  // namespace farsolve::control
