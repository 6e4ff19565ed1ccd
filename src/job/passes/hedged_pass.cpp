#include "job/passes/hedged_pass.hpp"

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

// A reader is late after this much of the time in which half of the parts came, and this much more.
constexpr double kLateFactor = 1.5;
constexpr Seconds kLateMargin{0.1};
// A helper's readers wait for other helpers and work for them, so their times differ much more. If all
// helpers turned to the other copies, the reading from disk would make yet more readers late.
constexpr double kLateFactorOfHelper = 4;
constexpr Seconds kLateMarginOfHelper{0.5};
// Few, since the late reader may answer at any moment.
constexpr Index kPartsPerSubstitute = 2;

class HedgedPass {
 public:
  HedgedPass(Peers& peers, std::span<const PlacedPart> parts, wire::ReadParts::Task task,
             const BroadcastTree& tree, const TakeResults& take)
      : peers_(peers), parts_(parts), task_(task), tree_(tree), take_(take) {
    for (Index part = 0; part < std::ssize(parts); ++part) open_[part].unasked = parts[part].readers;
  }

  void run() {
    const Instant began = now();
    const bool is_helper = tree_.stream() != kCoordinatorsStream;
    Deal first = deal(false);
    first.try_emplace(peers_.self());  // it is the root of the tree
    ask(first, tree_.company());

    for (std::optional<Instant> late_at;; news_ = false) {
      const bool early = late_at && now() < *late_at;
      changed_.wait_for(early ? *late_at - now() : kUntilDone, [this] { return news_; });
      status_.value();
      if (open_.empty()) return;
      if (!late_at && 2 * open_.size() <= parts_.size())
        late_at = began + (is_helper ? kLateFactorOfHelper * (now() - began) + kLateMarginOfHelper
                                     : kLateFactor * (now() - began) + kLateMargin);
      // To look at every open part after every answer would take a good part of a large pass.
      const bool late = late_at && now() >= *late_at;
      if (late || !last_failure_.empty()) ask(deal(late));
    }
  }

 private:
  using Deal = std::map<WorkerId, std::vector<Index>>;

  struct OpenPart {
    std::vector<WorkerId> unasked;
    Index calls = 0;  // under way
    bool has_stand_in = false;
  };

  bool is_out(WorkerId worker) const { return peers_.is_lost(worker) || failed_[worker]; }

  // Any worker can get the part from the store: from a holder that has restarted since, or from its parity.
  WorkerId stand_in_for(Index number, OpenPart& part) const {
    const bool is_first = !std::exchange(part.has_stand_in, true);
    for (Index i = 0; is_first && i < peers_.size(); ++i) {
      if (const WorkerId worker = (number + i) % peers_.size(); !is_out(worker))
        return probe("solve.read_part_without_holder"), worker;
    }
    throw Failure(error(Code::unavailable, "no holder of part {} answers{}", number, last_failure_));
  }

  // To workers that are free: the parts that nobody is working on and, if it is `late`, a few of the others.
  Deal deal(bool late) {
    Deal dealt;
    for (auto& [number, part] : open_) {
      if (part.calls > 0 && !late) continue;
      std::erase_if(part.unasked, [this](WorkerId worker) { return is_out(worker); });
      if (part.calls == 0 && part.unasked.empty()) part.unasked = {stand_in_for(number, part)};
      const auto reader = std::ranges::find_if(part.unasked, [&, calls = part.calls](WorkerId worker) {
        return !busy_[worker] &&
               (calls == 0 || !dealt.contains(worker) || std::ssize(dealt[worker]) < kPartsPerSubstitute);
      });
      if (reader == part.unasked.end()) continue;
      if (part.calls++ > 0) probe("solve.asked_other_copy_of_late_part");
      dealt[*reader].push_back(number);
      part.unasked.erase(reader);
    }
    return dealt;
  }

  void ask(const Deal& dealt, Index company = 1) {
    for (const auto& [worker, parts] : dealt) {
      busy_[worker] = true;
      calls_.spawn([this, company, worker = worker, parts = parts] {
        const Status status = capture([&] { read(worker, parts, company); });
        if (!status && status_) status_ = status;
        busy_[worker] = false;
        news_ = true;
        changed_.notify();
      });
    }
  }

  void read(WorkerId worker, const std::vector<Index>& parts, Index company) {
    wire::ReadParts request;
    request.set_company(company);
    request.set_task(task_);
    for (const Index part : parts) *request.add_parts() = parts_[part].block;
    const Buffer payload = tree_.address(worker, *request.mutable_shared());
    const auto reply = peers_.call_unless_lost<wire::Done>(worker, request, payload);
    if (reply) {
      take_(parts, reply->payload);
      for (const Index part : parts) open_.erase(part);
      return;
    }
    if (reply.error().code != Code::unavailable && reply.error().code != Code::fenced) reply.value();
    failed_[worker] = true;
    last_failure_ = ": " + reply.error().message;
    for (const Index part : parts) {
      if (open_.contains(part)) --open_.at(part).calls;
    }
  }

  Peers& peers_;
  const std::span<const PlacedPart> parts_;
  const wire::ReadParts::Task task_;
  const BroadcastTree& tree_;
  const TakeResults& take_;
  std::map<Index, OpenPart> open_;
  std::vector<bool> busy_ = std::vector<bool>(peers_.size());
  std::vector<bool> failed_ = std::vector<bool>(peers_.size());
  std::string last_failure_;
  Status status_;
  bool news_ = false;
  Signal changed_;
  Scope calls_;
};

}  // namespace

void run_hedged_pass(Peers& peers, std::span<const PlacedPart> parts, wire::ReadParts::Task task,
                     const BroadcastTree& tree, const TakeResults& take) {
  HedgedPass(peers, parts, task, tree, take).run();
}

}  // namespace farsolve::job
