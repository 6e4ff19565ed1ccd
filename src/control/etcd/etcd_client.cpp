#include "control/etcd/etcd_client.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "control/etcd/cross_check.hpp"
#include "control/etcd/etcd_wire.hpp"
#include "control/etcd/keys.hpp"
#include "core/digest.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeout{4.5};     // for a whole call: it outlasts most elections
constexpr Seconds kAvoidFor{5};      // a voter that failed is asked last
constexpr Seconds kDistrustFor{60};  // and so is one that the others contradict
constexpr Seconds kProbeTimeout{1};
constexpr Seconds kPrompt{0.5};
constexpr Seconds kPromptnessRemembered{10};

// How a call goes from one voter to the next.
struct RetryPolicy {
  Seconds hedge_after;                     // of one voter's silence, the next is asked as well
  std::optional<std::size_t> quick_tries;  // that follow a refusal at once; if not set, one for each voter
  Seconds retry_after;                     // between the later ones: an election must not be met by a storm
  bool parts_first_two;                    // by site: with time for only two, they must not fail together
};

// In a crowd, a hedge is one more write for voters that may be behind already. So only a worker that has
// just been answered promptly takes silence for a fault, and none goes round all the voters quickly.
constexpr RetryPolicy kAmongFew{kPrompt, std::nullopt, Seconds(0.2), false};
// What a glance spends on a dead voter delays the heartbeat that finds the quorum missing.
constexpr RetryPolicy kGlanceAmongFew{Seconds(0.2), std::nullopt, Seconds(0.2), false};
constexpr RetryPolicy kInCrowdAfterPromptAnswer{kPrompt, 3, Seconds(1), false};
constexpr RetryPolicy kInCrowd{kTimeout / 2, 3, Seconds(1), true};

bool shows_a_vote(const Result<std::string>& reply) {
  pb::etcd::StatusReply status;
  return reply && status.ParseFromString(reply.value()) && !status.learner();
}

// The own site first. Each worker has its own order, which spreads the load.
std::vector<std::size_t> nearest_first(const NodeConfig& config) {
  require(!config.voters.empty(), "a cluster has voters");
  const auto rank = [&](std::size_t index) {
    const VoterConfig& voter = config.voters[index];
    return std::pair(voter.site != config.site, checksum(config.name + voter.name));
  };
  std::vector<std::size_t> order(config.voters.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, rank);
  return order;
}

class EtcdClient final : public KeyValue {
 public:
  EtcdClient(std::unique_ptr<EtcdTransport> transport, const NodeConfig& config)
      : transport_(std::move(transport)),
        voters_(config.voters),
        avoided_until_(voters_.size()),
        nearest_first_(nearest_first(config)),
        cross_check_(*transport_, voters_, nearest_first_),
        receipt_key_(kReceipts.key(config.name)) {}

  Result<Outcome> commit(const Transaction& transaction) override {
    if (cross_check_.needed() == 1) return ask_until_answered(commit_request(transaction), prompt_commit_at_);
    const Receipt receipt{receipt_key_, this_runtime().random()};
    Transaction with_receipt = transaction;
    with_receipt.reads.push_back({KeyRange::only(receipt.key)});
    auto outcome = ask_until_answered(commit_request(with_receipt, receipt), prompt_commit_at_,
                                      [&](std::size_t voter, const Outcome& answer, Instant deadline) {
                                        return receipt.is_in(answer) &&
                                               is_confirmed(voter, with_receipt.reads, answer, deadline);
                                      });
    if (outcome) outcome.value().reads.pop_back();
    return outcome;
  }

  Result<Outcome> peek(const std::vector<Read>& reads) override {
    return ask_until_answered(peek_request(reads), prompt_peek_at_,
                              [&](std::size_t voter, const Outcome& answer, Instant deadline) {
                                return is_confirmed(voter, reads, answer, deadline);
                              });
  }

  Result<Outcome> glance(const std::vector<Read>& reads) override {
    return ask_until_answered(peek_request(reads), prompt_peek_at_, {}, kGlanceAmongFew);
  }

  Result<Outcome> peek_without_quorum(const std::vector<Read>& reads) override {
    const auto inbox = std::make_shared<Inbox>();
    const EtcdCall call{
        .method = kTxnMethod, .request = peek_request(reads).SerializeAsString(), .timeout = kProbeTimeout};
    for (const std::size_t voter : nearest_first_) send(voter, call, inbox);
    std::vector<Outcome> answers;
    std::size_t replies = 0;
    const auto backers = [&](const Outcome& answer) {
      return std::ranges::count_if(answers, [&](const Outcome& other) {
        return other.cluster == answer.cluster && other.reads == answer.reads;
      });
    };
    const auto is_backed = [&](const Outcome& answer) { return backers(answer) >= cross_check_.needed(); };
    const auto settled = [&] {
      for (const Reply& reply : std::exchange(inbox->replies, {})) {
        ++replies;
        if (const auto answer = outcome_of(reply.bytes)) answers.push_back(answer.value());
      }
      return replies == voters_.size() || std::ranges::any_of(answers, is_backed);
    };
    if (!inbox->arrived.wait_for(kPrompt, settled) && answers.empty())
      inbox->arrived.wait_for(kProbeTimeout - kPrompt, settled);
    for (const Outcome& answer : answers) {
      if (is_backed(answer) || backers(answer) == std::ssize(answers)) return answer;
    }
    return error(Code::unavailable, "No voter answers, or they disagree. Try again later.");
  }

  // An answer that comes too late for one call counts in the next: a congested link is not a dead voter.
  std::vector<std::string> reachable_voters() override {
    const auto inbox = std::make_shared<Inbox>();
    for (std::size_t voter = 0; voter < voters_.size(); ++voter) {
      send(voter, {.method = kStatusMethod, .timeout = kTimeout}, inbox);
    }
    inbox->arrived.wait_for(kProbeTimeout, [&] { return inbox->replies.size() == voters_.size(); });
    std::erase_if(probes_, [](const auto& probe) { return now() - probe.first > kTimeout + kProbeTimeout; });
    probes_.emplace_back(now(), inbox);

    std::set<std::string> names;
    for (const auto& [sent, answers] : probes_) {
      for (const auto& [voter, bytes] : std::exchange(answers->replies, {})) {
        if (shows_a_vote(bytes)) names.insert(voters_[voter].name);
      }
    }
    return {names.begin(), names.end()};
  }

  bool reaches_sites(Index count) override {
    const auto inbox = std::make_shared<Inbox>();
    std::set<std::string> sites;
    const auto enough = [&] {
      for (const auto& [voter, bytes] : std::exchange(inbox->replies, {})) {
        if (shows_a_vote(bytes)) sites.insert(voters_[voter].site);
      }
      return std::ssize(sites) >= count;
    };
    for (const Instant deadline = now() + kTimeout; now() < deadline;) {
      for (const std::size_t voter : nearest_first_) {
        if (!sites.contains(voters_[voter].site))
          send(voter, {.method = kStatusMethod, .timeout = kTimeout}, inbox);
      }
      if (inbox->arrived.wait_for(kProbeTimeout, enough)) return true;
    }
    return false;
  }

  void set_crowded(bool crowded) override { crowded_ = crowded, cross_check_.prefer_near(!crowded); }

 private:
  struct Reply {
    std::size_t voter;
    Result<std::string> bytes;
  };
  // Shared with the calls in flight, which may outlive the fiber that made them.
  struct Inbox {
    std::vector<Reply> replies;
    Signal arrived;
  };

  void send(std::size_t voter, EtcdCall call, const std::shared_ptr<Inbox>& inbox) {
    call.to = voters_[voter].client_address;
    transport_->start(call, [voter, inbox](Result<std::string> bytes) {
      inbox->replies.push_back({voter, std::move(bytes)});
      inbox->arrived.notify();
    });
  }

  const RetryPolicy& policy_in_crowd(const std::optional<Instant>& prompt_at) const {
    return prompt_at && now() - *prompt_at < kPromptnessRemembered ? kInCrowdAfterPromptAnswer : kInCrowd;
  }

  std::vector<std::size_t> most_promising_first(const RetryPolicy& policy) const {
    auto order = nearest_first_;
    std::ranges::stable_sort(order, {},
                             [&](std::size_t voter) { return std::max(avoided_until_[voter], now()); });
    if (!policy.parts_first_two) return order;
    const auto elsewhere = std::ranges::find_if(
        order, [&](std::size_t voter) { return voters_[voter].site != voters_[order[0]].site; });
    if (elsewhere != order.end()) std::rotate(order.begin() + 1, elsewhere, elsewhere + 1);
    return order;
  }

  bool is_confirmed(std::size_t voter, const std::vector<Read>& reads, const Outcome& answer,
                    Instant deadline) {
    const Seconds patience = crowded_ ? 2 * kPrompt : kPrompt / 2;
    const auto verdict =
        cross_check_.judge(voter, reads, answer, patience, std::max<Instant>(deadline, now() + kPrompt));
    if (verdict == CrossCheck::Verdict::contradicted) {
      spdlog::warn("The other voters contradict {}, whose database must be damaged", voters_[voter].name);
      avoided_until_[voter] = now() + kDistrustFor;
    }
    return verdict == CrossCheck::Verdict::confirmed;
  }

  // Asks one voter after another without giving up on the earlier ones, and takes the first answer that is
  // true.
  using IsTrue = std::function<bool(std::size_t voter, const Outcome& answer, Instant deadline)>;
  Result<Outcome> ask_until_answered(const pb::etcd::Txn& request, std::optional<Instant>& prompt_at,
                                     const IsTrue& is_true = {}, const RetryPolicy& among_few = kAmongFew) {
    Instant deadline = now() + kTimeout;
    bool was_paused = false;
    const auto inbox = std::make_shared<Inbox>();
    const RetryPolicy& policy = crowded_ ? policy_in_crowd(prompt_at) : among_few;
    const auto order = most_promising_first(policy);
    EtcdCall call{.method = kTxnMethod, .request = request.SerializeAsString(), .needs_leader = true};
    std::string complaint = "no voter answers";

    for (std::size_t turn = 0; now() < deadline; ++turn) {
      const std::size_t asked = order[turn % order.size()];
      call.timeout = std::max<Seconds>(deadline - now(), kProbeTimeout);
      const Instant asked_at = now();
      send(asked, call, inbox);
      inbox->arrived.wait_for(std::min<Seconds>(policy.hedge_after, deadline - now()),
                              [&] { return !inbox->replies.empty(); });

      const bool is_prompt = now() - asked_at < kPrompt;
      for (const auto& [voter, bytes] : std::exchange(inbox->replies, {})) {
        auto answer = outcome_of(bytes);
        if (answer && (!is_true || is_true(voter, answer.value(), deadline))) {
          avoided_until_[voter] = {};
          prompt_at = voter == asked && is_prompt ? std::optional(now()) : std::nullopt;
          return answer;
        }
        if (!answer && answer.error().code == Code::invalid) return answer;
        complaint = answer ? "too few voters confirm an answer" : answer.error().message;
        // An answer that lay unconfirmed through a pause of this process says nothing of the voters.
        if (answer && now() > deadline + kProbeTimeout && !std::exchange(was_paused, true))
          deadline = now() + kTimeout;
        if (answer && now() >= deadline) break;
      }
      probe("control.voter_failed_over");
      avoided_until_[asked] = std::max<Instant>(avoided_until_[asked], now() + kAvoidFor);
      if (turn + 1 < policy.quick_tries.value_or(voters_.size())) continue;
      // Once every voter has refused twice, this is no brief election.
      const Seconds rest = asked_at + policy.retry_after * (turn < 2 * voters_.size() ? 1 : 1.5) - now();
      if (rest > Seconds(0)) sleep_for(rest);
    }
    prompt_at.reset();
    return error(Code::unavailable,
                 "The voters have no quorum that this worker can reach ({}). Try again later.", complaint);
  }

  std::unique_ptr<EtcdTransport> transport_;
  std::vector<VoterConfig> voters_;
  std::vector<Instant> avoided_until_;
  bool crowded_ = false;
  std::optional<Instant> prompt_commit_at_, prompt_peek_at_;
  std::vector<std::size_t> nearest_first_;
  CrossCheck cross_check_;
  std::string receipt_key_;
  std::vector<std::pair<Instant, std::shared_ptr<Inbox>>> probes_;
};

}  // namespace

std::unique_ptr<KeyValue> connect_to_etcd(std::unique_ptr<EtcdTransport> transport,
                                          const NodeConfig& config) {
  return std::make_unique<EtcdClient>(std::move(transport), config);
}

std::unique_ptr<KeyValue> connect_to_etcd(Runtime& runtime, const NodeConfig& config) {
  return connect_to_etcd(make_grpc_transport(runtime, config.tls), config);
}

}  // namespace farsolve::control
