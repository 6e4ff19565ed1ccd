#include "control/etcd/paced_etcd.hpp"

#include <algorithm>
#include <set>

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Index kCallsOfAll = 1024;
constexpr Seconds kSlow{0.4}, kLongestRest{6};
constexpr double kRestPerDelay = 4;

class PacedEtcd final : public ForwardingKeyValue {
 public:
  PacedEtcd(KeyValue& etcd, std::function<Index()> workers)
      : ForwardingKeyValue(etcd), workers_(std::move(workers)) {}

  Result<Outcome> commit(const Transaction& transaction) override {
    return in_turn([&] { return etcd_.commit(transaction); });
  }
  Result<Outcome> peek(const std::vector<Read>& reads) override {
    return in_turn([&] { return etcd_.peek(reads); });
  }
  void set_crowded(bool crowded) override { crowded_ = crowded; }

 private:
  Result<Outcome> in_turn(const std::function<Result<Outcome>()>& call) {
    if (!crowded_) return call();
    if (const Status turn = wait_for_turn(); !turn) return turn.error();
    ++under_way_;
    const std::shared_ptr<void> leave(nullptr, [this](void*) { --under_way_, changed_.notify(); });
    const Instant began = now();
    Result<Outcome> outcome = call();
    if (!outcome && outcome.error().code == Code::unavailable) ++failures_, failure_ = outcome.error();
    if (outcome) note_delay(began);
    return outcome;
  }

  Status wait_for_turn() {
    const Index ticket = tickets_++, failures = failures_;
    waiting_.insert(ticket);
    const std::shared_ptr<void> leave(nullptr, [&](void*) { waiting_.erase(ticket), changed_.notify(); });
    changed_.wait([&] {
      return failures_ > failures ||
             (*waiting_.begin() == ticket && under_way_ < std::max<Index>(1, kCallsOfAll / (workers_() + 1)));
    });
    if (failures_ > failures) return failure_;
    if (now() < rests_until_) probe("control.rested_for_slow_voters"), sleep_for(rests_until_ - now());
    rests_until_ = now() + rest_ * (0.5 + this_runtime().random_fraction());
    return {};
  }

  // It takes two slow calls in a row, since one may only have met a pause or an election.
  void note_delay(Instant began) {
    if (began < measured_at_) return;
    measured_at_ = now();
    const Seconds delay = now() - began, lasting = std::min(delay, std::exchange(delay_, delay));
    rest_ = std::clamp(kRestPerDelay * (lasting - kSlow), rest_ / 2, kLongestRest);
    if (rest_ < kSlow / 4) rest_ = {};
  }

  const std::function<Index()> workers_;
  bool crowded_ = false;
  std::set<Index> waiting_;
  Index tickets_ = 0, under_way_ = 0, failures_ = 0;
  Status failure_;
  Seconds delay_{}, rest_{};  // the latest; between the beginnings of two calls
  Instant measured_at_, rests_until_;
  Signal changed_;
};

}  // namespace

std::unique_ptr<KeyValue> paced(KeyValue& etcd, std::function<Index()> workers) {
  return std::make_unique<PacedEtcd>(etcd, std::move(workers));
}

}  // namespace farsolve::control
