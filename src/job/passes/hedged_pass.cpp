#include "job/passes/hedged_pass.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "farsolve/helpers.pb.h"
#include "matrix/sources/part_blocks.hpp"

namespace farsolve::job {
namespace {

// Of the pass so far: how long a substitute waits for the next of a company.
constexpr double kWaitAtSubstitute = 0.05;
// Few, since the late reader may answer at any moment. But a company asks for all at once, so that one
// read serves many of its members.
constexpr Index kPartsPerSubstitute = 2, kTurnsOfSubstitutes = 4, kPartsPerLastOne = 64;
// Off. It asks a reader's twin at the start, and not once the reader is late. That doubles the reading, and
// gained nothing under pauses (journal/3791). Turn it on where passes take no time and round trips are long.
constexpr bool kAsksTwinsAtOnce = false;
// A reader that was late, and has not answered a ping since, is still paused. Its twin is asked first,
// unless reading its share would take longer than the pause: if it has more parts than these, or strips.
constexpr Seconds kSilent{0.1};
constexpr Index kFewParts = 32;
// Of a late reader's parts, so many for each that is open, and it is asked for those again.
constexpr Index kPartsPerAskedAgain = 4;
// Beyond twice the time of half of the parts.
constexpr Seconds kWorthExplaining{0.5};

class HedgedPass {
 public:
  HedgedPass(Peers& peers, std::span<const PlacedPart> parts, const wire::ReadParts& common,
             const BroadcastTree& tree, const TakeResults& take, const DoubtReply& doubt)
      : peers_(peers), parts_(parts), common_(common), tree_(tree), take_(take), doubt_(doubt) {
    for (Index part = 0; part < std::ssize(parts); ++part) {
      std::vector<WorkerId>& readers = open_[part].unasked = parts[part].readers;
      if (std::ssize(parts) > kFewParts * peers.size() || matrix::is_strip(parts[part].block.digest()))
        continue;
      std::ranges::stable_partition(readers,
                                    [&](WorkerId worker) { return peers.silence(worker) < kSilent; });
    }
  }

  void run() {
    Deal first = deal(false);
    for (const auto& [worker, parts] : first) {
      first_dealt_[worker] = std::ssize(parts);
      std::map<WorkerId, Index> shared;
      for (const Index part : parts) {
        open_[part].first_reader = worker;
        for (const WorkerId other : open_[part].unasked) ++shared[other];
      }
      for (const auto& [other, count] : shared) {
        if (2 * count > std::ssize(parts)) twins_.emplace(worker, other);
      }
    }
    first.try_emplace(peers_.self());  // it is the root of the tree
    ask(first, true);
    if (kAsksTwinsAtOnce || is_shared()) ask(deal(true));

    std::optional<Seconds> for_half;
    Lateness lateness(std::ssize(parts_),
                      common_.has_company() ? Lateness::Rules(Lateness::kInCompany) : Lateness::kAlone);
    for (;; news_ = false) {
      changed_.wait_for(lateness.is_due() ? kUntilDone : std::min(lateness.until_due(), kUntilDone),
                        [this] { return news_; });
      status_.value();
      if (!for_half && 2 * open_.size() <= parts_.size()) for_half = now() - began_;
      if (open_.empty()) return dismiss_late_readers(), explain(*for_half, now() - began_);
      lateness.note_open(std::ssize(open_));
      // To look at every open part after every answer would take a good part of a large pass.
      const bool late = lateness.is_due();
      for (WorkerId worker = 0; late && worker < peers_.size(); ++worker) {
        if (calls_to_[worker] > 0 && !is_out(worker)) peers_.probe(worker, kSilent);
      }
      if (late || is_shared() || !last_failure_.empty()) ask(deal(late || is_shared()));
    }
  }

 private:
  using Deal = std::map<WorkerId, std::vector<Index>>;

  struct OpenPart {
    std::vector<WorkerId> unasked;
    Index calls = 0;  // under way
    bool has_stand_in = false;
    std::optional<WorkerId> first_reader;  // until it has been asked again
  };

  // Or they would hold up the solves and products that come next.
  void dismiss_late_readers() {
    for (WorkerId worker = 0; worker < peers_.size(); ++worker) {
      if (calls_to_[worker] == 0 || is_out(worker)) continue;
      wire::EndPass message;
      tree_.address(worker, *message.mutable_shared());
      message.set_epoch(message.shared().epoch());
      peers_.tell(worker, message, {}, Priority::urgent);
    }
  }

  void explain(Seconds for_half, Seconds for_all) const {
    if (for_all < 2 * for_half + kWorthExplaining) return;
    spdlog::info("A pass over A took {:.2f} s, and half of it {:.2f}. The last rows came from {}",
                 for_all.count(), for_half.count(), peers_[last_reader_].name());
  }

  // Then a twin repeats next to nothing, so it is asked as soon as it is free.
  bool is_shared() const { return common_.sharing() != wire::ReadParts::ALONE; }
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

  // A reply has all of a call's parts. So one part whose other holders are gone would keep the pass
  // waiting for all that the substitutes have long since given.
  void turn_back_to_first_readers() {
    std::map<WorkerId, Index> still_open;
    for (const auto& [number, part] : open_) {
      if (part.first_reader) ++still_open[*part.first_reader];
    }
    for (auto& [number, part] : open_) {
      std::erase_if(part.unasked, [this](WorkerId worker) { return is_out(worker); });
      if (!part.first_reader || !part.unasked.empty() || part.calls != 1) continue;
      if (still_open[*part.first_reader] * kPartsPerAskedAgain <= first_dealt_[*part.first_reader])
        part.unasked = {*std::exchange(part.first_reader, std::nullopt)};
    }
  }

  // To workers that are free: the parts that nobody is working on and, if it is `late`, a few of the others.
  // But a twin takes all, since nobody would share them with it.
  // The last ones lie with two late readers. Either gives those few sooner than all of its own.
  Deal deal(bool late) {
    const bool are_last = late && std::ssize(open_) * kPartsPerLastOne <= std::ssize(parts_);
    const Index most_calls = are_last || (late && kAsksTwinsAtOnce) ? 2 : 1;
    if (are_last) turn_back_to_first_readers();
    const Index most_parts =
        std::max(kPartsPerSubstitute, std::ssize(open_) / (kTurnsOfSubstitutes * peers_.size()));
    Deal dealt;
    for (auto& [number, part] : open_) {
      if (part.calls > 0 && !late) continue;
      std::erase_if(part.unasked, [this](WorkerId worker) { return is_out(worker); });
      if (part.calls == 0 && part.unasked.empty()) part.unasked = {stand_in_for(number, part)};
      const auto reader = std::ranges::find_if(part.unasked, [&, calls = part.calls](WorkerId worker) {
        return calls_to_[worker] < most_calls &&
               (calls == 0 || common_.has_company() ||
                twins_.contains({part.first_reader.value_or(worker), worker}) || !dealt.contains(worker) ||
                std::ssize(dealt[worker]) < most_parts);
      });
      if (reader == part.unasked.end()) continue;
      if (part.calls++ > 0) probe("solve.asked_other_copy_of_late_part");
      dealt[*reader].push_back(number);
      part.unasked.erase(reader);
    }
    return dealt;
  }

  void ask(const Deal& dealt, bool is_first = false) {
    for (const auto& [worker, parts] : dealt) {
      ++calls_to_[worker];
      calls_.spawn([this, is_first, worker = worker, parts = parts] {
        const Status status = capture([&] { read(worker, parts, is_first); });
        if (!status && status_) status_ = status;
        --calls_to_[worker];
        news_ = true;
        changed_.notify();
      });
    }
  }

  void read(WorkerId worker, std::vector<Index> parts, bool is_first) {
    wire::ReadParts request = common_;
    if (is_shared() && !is_first) request.set_sharing(wire::ReadParts::BACKWARDS);
    // The others of the company find the same readers late, at about the same time.
    if (!is_first && request.has_company())
      request.mutable_company()->set_patience_s(kWaitAtSubstitute * Seconds(now() - began_).count());
    const auto planned =
        std::ranges::stable_partition(parts, [&](Index part) { return parts_[part].planned_for != worker; });
    for (const Index part : std::span(parts.begin(), planned.begin()))
      *request.add_parts() = parts_[part].block;
    assign(request.mutable_planned_parts(), planned);
    const Buffer payload = tree_.address(worker, *request.mutable_shared());
    const auto reply = peers_.call_unless_lost<wire::PartsRead>(worker, request, payload);
    if (reply) {
      const std::set<Index> doubted = doubt_ ? doubt_(worker, parts, reply->message) : std::set<Index>();
      take_(worker, parts, reply->payload);
      for (const Index part : parts) {
        if (!open_.contains(part)) continue;
        if (doubted.contains(part)) {
          --open_.at(part).calls, last_failure_ = " with a proof";
        } else {
          open_.erase(part), last_reader_ = worker;
        }
      }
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
  const wire::ReadParts& common_;
  const BroadcastTree& tree_;
  const TakeResults& take_;
  const DoubtReply& doubt_;
  const Instant began_ = now();
  std::map<Index, OpenPart> open_;
  std::vector<Index> calls_to_ = std::vector<Index>(peers_.size());  // under way
  std::vector<Index> first_dealt_ = std::vector<Index>(peers_.size());
  std::set<std::pair<WorkerId, WorkerId>> twins_;  // a reader, and one that has most of its parts
  std::vector<bool> failed_ = std::vector<bool>(peers_.size());
  WorkerId last_reader_ = 0;
  std::string last_failure_;
  Status status_;
  bool news_ = false;
  Signal changed_;
  Scope calls_;
};

}  // namespace

void run_hedged_pass(Peers& peers, std::span<const PlacedPart> parts, const wire::ReadParts& common,
                     const BroadcastTree& tree, const TakeResults& take, const DoubtReply& doubt) {
  HedgedPass(peers, parts, common, tree, take, doubt).run();
}

}  // namespace farsolve::job
