#include "control/voter/database_check.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "control/etcd/keys.hpp"
#include "control/voter/own_etcd.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kRest{2};
constexpr Seconds kTimeToCatchUp{1};
constexpr Seconds kTimeout{4.5};
constexpr double kBytesPerSecond = 32 * kKiB;
// Most damage comes to light at a restart, and a leader would pass it on to any voter that needs a snapshot.
constexpr double kHasteOfFirstRound = 32;
constexpr Index kLargestPage = 512;
constexpr Bytes kBytesPerPage = 128 * kKiB;
// A voter that follows a leader, and still lacks the others' revisions after so long, is not merely behind.
constexpr Seconds kLongestLag{600};
// From taking the turn to leaving the list of members, with an election.
constexpr Seconds kTimeToLeave{20};

constexpr char kMoveLeaderMethod[] = "/etcdserverpb.Maintenance/MoveLeader";

}  // namespace

DatabaseCheck::DatabaseCheck(EtcdTransport& transport, const NodeConfig& config)
    : transport_(transport), first_key_(kLowestKey), page_size_(kLargestPage) {
  for (const VoterConfig& voter : config.voters)
    (voter.name == config.name ? self_ : others_.emplace_back()) = voter.client_address;
}

void DatabaseCheck::wait_for_damage() {
  do {
    const Seconds rest = std::max(kRest, Seconds(double(std::exchange(bytes_read_, 0)) / kBytesPerSecond));
    sleep_for(std::exchange(hurries_, false) ? rest / kHasteOfFirstRound : rest);
    if (std::exchange(starts_over_, false)) first_key_ = kLowestKey, is_first_round_ = true;
  } while (others_.empty() || !page_is_damaged());
}

// One other voter is enough to show that all is well. It may share the damage, so each time it is another.
bool DatabaseCheck::page_is_damaged() {
  const Address& other = others_[this_runtime().random() % others_.size()];
  if (is_first_round_ && others_.size() > 1) {
    // This database may be a copy of the leader's, which would then prove nothing.
    const pb::etcd::StatusReply status = status_of(other);
    hurries_ = status.leader() != 0 && status.leader() == status.header().member_id();
    if (hurries_) return false;
  }
  const Instant asked_at = now();
  const auto theirs = read_page(other, 0);
  if (!theirs) {
    if (now() - asked_at > kTimeout / 2) page_size_ = std::max<Index>(1, page_size_ / 2);
    return false;
  }
  auto mine = read_page(self_, theirs->revision);
  if (!mine) {
    sleep_for(kTimeToCatchUp);
    mine = read_page(self_, theirs->revision);
  }
  if (mine) refusals_ = 0;
  if (!mine && !has_long_refused()) return false;

  const auto agreed = mine && mine->reads == theirs->reads ? std::optional(theirs.value())
                                                           : page_of_majority(theirs->revision, mine);
  if (!agreed) return false;
  if (!mine || mine->reads != agreed->reads) return true;
  turn_page(agreed->reads.at(0));
  return false;
}

Result<Outcome> DatabaseCheck::read_page(const Address& voter, Revision at) {
  const auto reply = call_voter(
      transport_, {.to = voter,
                   .method = kTxnMethod,
                   .request = peek_request({{{first_key_, kLowestKey}, page_size_}}, at).SerializeAsString(),
                   .timeout = kTimeout,
                   .needs_leader = true});
  if (reply && voter != self_) bytes_read_ += std::ssize(reply.value());
  return outcome_of(reply);
}

std::optional<Outcome> DatabaseCheck::page_of_majority(Revision at, const Result<Outcome>& mine) {
  std::map<Address, Outcome> pages;
  if (mine) pages[self_] = mine.value();
  for_each_index(std::ssize(others_), std::ssize(others_), [&](Index i) {
    if (const auto page = read_page(others_[i], at)) pages[others_[i]] = page.value();
  }).value();
  const Index all = std::ssize(others_) + 1;
  for (const auto& [voter, page] : pages) {
    std::vector<Address> same, different;
    for (const auto& [other, theirs] : pages)
      (theirs.reads == page.reads ? same : different).push_back(other);
    if (2 * std::ssize(same) < all || same.size() <= different.size()) continue;
    // That destroys nothing, so more than a minority will do.
    pass_lead(different, same[this_runtime().random() % same.size()]);
    if (2 * std::ssize(same) > all) return page;
    break;
  }
  return std::nullopt;
}

// Empty if the voter does not answer.
pb::etcd::StatusReply DatabaseCheck::status_of(const Address& voter) {
  const auto reply = call_voter(transport_, {.to = voter, .method = kStatusMethod, .timeout = kTimeout});
  pb::etcd::StatusReply status;
  if (!reply || !status.ParseFromString(reply.value())) status.Clear();
  return status;
}

// A leader copies its database to every voter that is new or far behind, so its damage would multiply.
// Those that do not lead refuse.
void DatabaseCheck::pass_lead(const std::vector<Address>& from, const Address& to) {
  if (from.empty()) return;
  pb::etcd::MemberId successor;
  successor.set_id(status_of(to).header().member_id());
  if (successor.id() == 0) return;
  for (const Address& voter : from) {
    const EtcdCall call{.to = voter,
                        .method = kMoveLeaderMethod,
                        .request = successor.SerializeAsString(),
                        .timeout = kTimeout};
    if (call_voter(transport_, call)) spdlog::warn("The voter at {} is damaged, and no longer leads", voter);
  }
}

// So it is if damage has thrown its count of revisions far out. Time in which it was not asked does not
// count.
bool DatabaseCheck::has_long_refused() {
  refusals_ = read_page(self_, 0) ? refusals_ + 1 : 0;
  return double(refusals_) * (kRest + kTimeToCatchUp) > kLongestLag;
}

void DatabaseCheck::turn_page(const std::vector<Entry>& page) {
  first_key_ = std::ssize(page) < page_size_ ? kLowestKey : KeyRange::only(page.back().key).end;
  is_first_round_ = is_first_round_ && first_key_ != kLowestKey;
  hurries_ = is_first_round_;
  Bytes bytes = 0;
  for (const Entry& entry : page) bytes += std::ssize(entry.key) + std::ssize(entry.value);
  page_size_ = std::clamp<Index>(bytes > kBytesPerPage ? page_size_ / 2 : 2 * page_size_, 1, kLargestPage);
}

bool ReplacementTurn::take(KeyValue& etcd, const std::function<bool()>& all_vote) {
  const std::vector<Read> reads{{KeyRange::only(kDamagedKey)}};
  const Entry last = etcd.commit({.reads = reads}).value().single(0);
  if (std::exchange(last_turn_, last.modified) != last.modified) noticed_at_ = now();
  const bool may_be_leaving = last.modified != 0 && last.value != self_ && now() - noticed_at_ < kTimeToLeave;
  if (may_be_leaving || !all_vote()) return false;
  const Transaction claim{
      .conditions = {{kDamagedKey, last.modified}}, .puts = {{kDamagedKey, self_}}, .reads = reads};
  return etcd.commit(claim).value().single(0).value == self_;
}

}  // namespace farsolve::control
