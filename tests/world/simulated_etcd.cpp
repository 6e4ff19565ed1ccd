#include "tests/world/simulated_etcd.hpp"

#include <algorithm>

#include "control/etcd/etcd_client.hpp"
#include "control/etcd/keys.hpp"
#include "core/probe.hpp"

namespace farsolve::world {
namespace {

constexpr Seconds kElectionTimeout{3};
constexpr Seconds kRequestLife{8};  // in a voter's queues, whether or not its sender still waits
constexpr Seconds kLookAgain{0.1};
constexpr Seconds kTimeToGetASeat{3};

bool awake(const Node& node) { return node.up() && !node.paused(); }

bool only_reads(const pb::etcd::Txn& transaction) {
  return transaction.otherwise().empty() &&
         std::ranges::all_of(transaction.if_held(), &pb::etcd::Operation::has_range);
}

}  // namespace

class SimulatedEtcd::Transport final : public control::EtcdTransport {
 public:
  Transport(SimulatedEtcd& etcd, Node& worker) : etcd_(etcd), worker_(worker) {}

  void start(const control::EtcdCall& call, Done done) override {
    ++etcd_.calls_;
    const auto pending = std::make_shared<Done>(std::move(done));
    const auto finish = [pending, alive = std::weak_ptr(alive_)](Result<std::string> reply) {
      if (*pending && !alive.expired()) std::exchange(*pending, nullptr)(std::move(reply));
    };
    const auto timer = worker_.runtime().after(
        call.timeout, [finish] { finish(error(Code::unavailable, "no reply in time")); });

    const auto reply = [&etcd = etcd_, &worker = worker_, voter = call.to, finish,
                        timer](Result<std::string> bytes) {
      if (etcd.world_.timeline().happens(etcd.world_.conditions().reset_chance))
        bytes = error(Code::unavailable, "connection reset");
      etcd.travel(voter, worker.address(), [&worker, finish, timer, bytes] {
        worker.runtime().cancel(timer);
        worker.runtime().post([finish, bytes] { finish(bytes); });
      });
    };
    if (!worker_.up()) return;
    etcd_.travel(worker_.address(), call.to, [&etcd = etcd_, &worker = worker_, call, reply] {
      etcd.in_turn(call.to, [&etcd, &worker, call, reply] {
        etcd.receive(etcd.world_.node(call.to), worker.address(), call, etcd.world_.now() + kRequestLife,
                     reply);
      });
    });
  }

 private:
  SimulatedEtcd& etcd_;
  Node& worker_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

SimulatedEtcd::SimulatedEtcd(World& world, const std::vector<std::string>& sites, Index voters_per_site)
    : world_(world) {
  for (const std::string& site : sites) {
    for (Index i = 0; i < voters_per_site; ++i)
      voters_.push_back(&world.add_node(fmt::format("voter{}", voters_.size() + 1), site));
  }
  members_ = std::ssize(voters_);
  leader_ = voters_[world.timeline().below(std::ssize(voters_))];
}

NodeConfig SimulatedEtcd::config_for(const Node& worker) const {
  NodeConfig config{.name = worker.name(), .site = worker.site(), .address = worker.address()};
  for (const Node* voter : voters_)
    config.voters.push_back({voter->name(), voter->site(), voter->address(), voter->address()});
  return config;
}

std::unique_ptr<control::KeyValue> SimulatedEtcd::connect(Node& worker) {
  return control::connect_to_etcd(transport(worker), config_for(worker));
}

std::unique_ptr<control::EtcdTransport> SimulatedEtcd::transport(Node& node) {
  return std::make_unique<Transport>(*this, node);
}

void SimulatedEtcd::travel(const Address& from, const Address& to, std::function<void()> arrive) {
  if (world_.links().reachable(from, to))
    world_.timeline().after(world_.links().latency(from, to), std::move(arrive));
}

void SimulatedEtcd::in_turn(const Address& voter, std::function<void()> serve) {
  if (time_per_call_ == Seconds(0)) return serve();
  Instant& busy_until = busy_until_[voter];
  if (busy_until > world_.now() + kRequestLife) return;
  busy_until = std::max(busy_until, world_.now()) + time_per_call_;
  world_.timeline().after(busy_until - world_.now(), std::move(serve));
}

void SimulatedEtcd::receive(Node& voter, const Address& sender, const control::EtcdCall& call,
                            Instant give_up_at, const Reply& reply) {
  const auto hold = [&] {
    if (world_.now() > give_up_at) return;
    world_.timeline().after(kLookAgain,
                            [=, this, &voter] { receive(voter, sender, call, give_up_at, reply); });
  };
  if (!voter.up()) {
    if (world_.timeline().happens(0.5)) reply(error(Code::unavailable, "connection refused"));
    return;
  }
  if (voter.paused()) return hold();
  if (!seats_.empty()) review_membership(voter);
  if (!seats_.empty() && seats_.at(&voter).start != voter.starts())
    return reply(error(Code::unavailable, "connection refused"));
  if (call.method == control::kStatusMethod) return reply(std::string());

  pb::etcd::Txn transaction;
  require(call.method == control::kTxnMethod && transaction.ParseFromString(call.request),
          "workers send only transactions");
  if (const Status valid = KeyHistory::check(transaction); !valid) return reply(valid.error());
  if (!is_member(voter)) {
    if (!only_reads(transaction) || (call.needs_leader && !can_talk(voter, *leader_)))
      return reply(error(Code::unavailable, "no leader"));
    pb::etcd::TxnReply stale = earlier_.at(seats_.at(&voter).cluster).read(transaction, world_.now());
    stale.mutable_header()->set_cluster_id(seats_.at(&voter).cluster);
    return reply(stale.SerializeAsString());
  }
  const bool led = follows_leader(voter);
  // Only a question about a given revision is modelled without a leader.
  const bool names_revision = !transaction.if_held().empty() && transaction.if_held(0).range().revision() > 0;
  const bool leaderless = world_.now() - last_led_[voter.name()] > kElectionTimeout;
  if (leaderless && (call.needs_leader || !names_revision ||
                     world_.now() - last_led_[voter.name()] > KeyHistory::kMemory / 2))
    return reply(error(Code::unavailable, "no leader"));
  if (!only_reads(transaction)) return led ? propose(voter, sender, transaction, reply) : hold();

  Instant& applied_to = applied_to_[voter.name()];
  applied_to = std::max(
      applied_to, last_led_[voter.name()] - world_.links().latency(leader_->address(), voter.address()));
  const KeyHistory& database = damaged_.contains(&voter) ? damaged_.at(&voter) : history_;
  if (const Status known = database.check_revisions(transaction, applied_to); !known)
    return reply(known.error());
  pb::etcd::TxnReply seen = database.read(transaction, applied_to);
  seen.mutable_header()->set_cluster_id(cluster_);
  reply(seen.SerializeAsString());
}

// To the leader, round a majority, and back. A fault on the way loses the request or only its reply.
void SimulatedEtcd::propose(Node& voter, const Address& sender, const pb::etcd::Txn& transaction,
                            const Reply& reply) {
  ++proposals_;
  Node& leader = *leader_;
  std::vector<Seconds> delays;
  for (const Node* follower : voters_) {
    if (in_touch(leader, *follower))
      delays.push_back(world_.links().latency(leader.address(), follower->address()));
  }
  std::ranges::sort(delays);
  const Seconds to_commit =
      world_.links().latency(voter.address(), leader.address()) + 2 * delays[members_ / 2];
  world_.timeline().after(to_commit, [=, this, &voter, &leader, cluster = cluster_] {
    if (cluster != cluster_ || !has_majority(leader)) return;
    const Instant applied_at = world_.now();
    travel(leader.address(), voter.address(), [=, this, &voter, bytes = apply(voter, sender, transaction)] {
      applied_to_[voter.name()] = std::max(applied_to_[voter.name()], applied_at);
      if (awake(voter)) reply(bytes);
    });
  });
}

std::string SimulatedEtcd::apply(const Node& voter, const Address& sender, const pb::etcd::Txn& transaction) {
  pb::etcd::TxnReply reply = history_.apply(transaction, world_.now());
  for (const auto& operation : reply.held() ? transaction.if_held() : transaction.otherwise()) {
    if (observer_ && operation.has_put() && !operation.put().key().starts_with(control::kReceipts.prefix))
      observer_(sender, {operation.put().key(), operation.put().value()});
  }
  for (auto& [owner, database] : damaged_) {
    const pb::etcd::TxnReply own = database.apply(transaction, world_.now());
    if (owner == &voter) reply = own;
  }
  reply.mutable_header()->set_cluster_id(cluster_);
  return reply.SerializeAsString();
}

std::vector<control::Entry> SimulatedEtcd::entries(const control::KeyRange& keys) const {
  pb::etcd::Txn transaction;
  pb::etcd::Range& range = *transaction.add_if_held()->mutable_range();
  range.set_begin(keys.begin);
  range.set_end(keys.end);
  const pb::etcd::TxnReply reply = history_.read(transaction, world_.now());
  std::vector<control::Entry> entries;
  for (const auto& entry : reply.replies(0).range().entries())
    entries.push_back({entry.key(), entry.value(), entry.created(), entry.modified()});
  return entries;
}

void SimulatedEtcd::start_anew(Snapshot seed, control::Forebears forebears) {
  if (!seats_.empty()) earlier_[cluster_] = history_;
  history_ = std::move(seed);
  damaged_.clear();
  ++cluster_;
  forebears_ = std::move(forebears);
  if (seats_.empty()) return;
  if (forebears_ == control::Forebears{control::kUnnamedForebears}) {
    // A copy's charter would name them. Its keys do too, unless it is of the first cluster.
    const auto said = entries(control::KeyRange::only(control::kForebearsKey));
    const control::ClusterId origin = said.empty() ? 1 : std::stoull(said.front().value);
    forebears_ = said.empty() ? control::Forebears() : control::forebears_in(said.front(), origin);
    forebears_.push_back(origin);
  }
  pb::etcd::Txn note;
  pb::etcd::Put& put = *note.add_if_held()->mutable_put();
  put.set_key(control::kForebearsKey), put.set_value(control::encode_forebears(cluster_, forebears_));
  history_.apply(note, world_.now());
}

void SimulatedEtcd::supervise() {
  for (const Node* voter : voters_) seats_[voter] = {voter->starts(), cluster_};
}

bool SimulatedEtcd::is_member(const Node& voter) const {
  return seats_.empty() ||
         (seats_.at(&voter).start == voter.starts() && seats_.at(&voter).cluster == cluster_);
}

void SimulatedEtcd::review_membership(Node& voter) {
  std::vector<const Node*> heard;
  std::ranges::copy_if(voters_, std::back_inserter(heard),
                       [&](const Node* other) { return can_talk(voter, *other); });
  const bool has_quorum = std::ranges::any_of(heard, [&](const Node* other) { return has_majority(*other); });
  Seat& seat = seats_.at(&voter);
  if (has_quorum ? is_member(voter) : std::ssize(heard) <= members_ / 2) return seat.due.reset();
  if (!seat.due) seat.due = world_.now() + kTimeToGetASeat;
  if (world_.now() < *seat.due) return;
  if (has_quorum) {
    probe("world.voter_replaced");
    heard = {&voter};
  } else {
    probe("world.voters_started_anew");
    // The freshest database lacks the last moments, or more if its voter lagged.
    Snapshot copy = history_;
    copy.lose_tail(Seconds(world_.timeline().fraction() * (world_.timeline().happens(0.2) ? 8 : 0.2)));
    forebears_.push_back(cluster_);
    start_anew(std::move(copy), forebears_);
    leader_ = &voter;
  }
  for (const Node* member : heard) seats_[member] = {member->starts(), cluster_};
}

bool SimulatedEtcd::in_touch(const Node& a, const Node& b) const {
  return is_member(a) && is_member(b) && can_talk(a, b);
}

bool SimulatedEtcd::can_talk(const Node& a, const Node& b) const {
  return awake(a) && awake(b) && world_.links().reachable(a.address(), b.address()) &&
         world_.links().reachable(b.address(), a.address());
}

bool SimulatedEtcd::has_majority(const Node& voter) const {
  return std::ranges::count_if(voters_, [&](const Node* other) { return in_touch(voter, *other); }) >
         members_ / 2;
}

// Elections happen when a request needs to know.
bool SimulatedEtcd::follows_leader(Node& voter) {
  if (!has_majority(*leader_)) {
    if (!election_ends_)
      election_ends_ = world_.now() + kElectionTimeout * (1 + 0.3 * world_.timeline().fraction());
    if (world_.now() < *election_ends_ || !has_majority(voter)) return false;
    leader_ = &voter;
  }
  election_ends_.reset();
  if (!in_touch(*leader_, voter)) return false;
  last_led_[voter.name()] = world_.now();
  return true;
}

}  // namespace farsolve::world
