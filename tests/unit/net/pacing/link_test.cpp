// Real windows and flows on an imaginary clock, in front of one bottleneck whose queue has no limit.
#include "net/pacing/link.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace farsolve::net::pacing {
namespace {

constexpr Seconds kTick{0.001};

// A connection that has no window of its own.
struct Peer {
  Peer(const std::shared_ptr<Link>& link, Seconds round_trip)
      : flow(link, {round_trip, [this] { return sent - acknowledged; }, [this] { ask_at = {}; }}) {}

  Bytes total = 1000 * kGiB, sent = 0, acknowledged = 0;
  std::deque<Bytes> unsent;
  bool silent = false;  // what it is sent stays in the socket
  Due due = kNotDue;
  Instant ask_at;
  Flow flow;
};

struct Process {
  Bytes acknowledged() const {
    Bytes sum = 0;
    for (const Peer& peer : peers) sum += peer.acknowledged;
    return sum;
  }

  std::list<Peer> peers;
  bool paused = false;
};

class Bottleneck {
 public:
  struct Outcome {
    Seconds longest_wait{};
    std::vector<double> shares;  // of what the link can carry, by process
    double use = 0;
  };

  Bottleneck(double mbit, Seconds distance) : bytes_per_s(mbit * 1e6 / 8), round_trip(distance) {
    Distance::wall_clock_lead = [] { return Seconds(0); };
  }

  Process& add(Index connections, Index processes = 1, Window::Manner manner = Window::Manner::shares) {
    for (Index p = 0; p < processes; ++p) {
      const auto link = std::make_shared<Link>(manner);
      processes_.emplace_back();
      for (Index c = 0; c < connections; ++c) processes_.back().peers.emplace_back(link, round_trip + wait());
    }
    return processes_.back();
  }

  Process& add_background(
      Index connections, std::function<bool()> is_held_back = [] { return false; }) {
    const auto link = std::make_shared<Link>(Window::Manner::yields, is_held_back);
    processes_.emplace_back();
    for (Index c = 0; c < connections; ++c) processes_.back().peers.emplace_back(link, round_trip + wait());
    return processes_.back();
  }

  Outcome run(double seconds) {
    Outcome outcome;
    for (const Process& process : processes_) outcome.shares.push_back(double(process.acknowledged()));
    for (const Instant end = now_ + Seconds(seconds); now_ < end; now_ += kTick) {
      for (; !wire_.empty() && wire_.front().due <= now_; wire_.pop_front())
        wire_.front().peer->acknowledged += wire_.front().size;
      for (Process& process : processes_) {
        for (Peer& peer : process.peers) {
          if (!process.paused) send(peer);
        }
      }
      outcome.longest_wait = std::max(outcome.longest_wait, wait());
    }
    for (std::size_t p = 0; p < processes_.size(); ++p) {
      outcome.shares[p] =
          (double(processes_[p].acknowledged()) - outcome.shares[p]) / (bytes_per_s * seconds);
      outcome.use += outcome.shares[p];
    }
    return outcome;
  }

  double bytes_per_s;
  Seconds round_trip;

 private:
  struct Acknowledgement {
    Instant due;
    Peer* peer;
    Bytes size;
  };

  Seconds wait() const { return std::max(free_at_, now_) - now_; }

  void send(Peer& peer) {
    while (peer.ask_at <= now_ && peer.sent < peer.total) {
      const Flow::Turn turn = peer.flow.ask(std::min(peer.total - peer.sent, 512 * kKiB), now_, peer.due);
      peer.sent += turn.granted;
      if (turn.granted > 0) peer.unsent.push_back(turn.granted);
      peer.flow.wrote();
      peer.ask_at = now_ + turn.ask_again_after;
    }
    for (; !peer.silent && !peer.unsent.empty(); peer.unsent.pop_front()) {
      free_at_ = now_ + wait() + Seconds(double(peer.unsent.front()) / bytes_per_s);
      wire_.push_back({free_at_ + round_trip, &peer, peer.unsent.front()});
    }
  }

  Instant now_{Seconds(1000)}, free_at_;
  std::deque<Process> processes_;
  std::deque<Acknowledgement> wire_;
};

TEST(Pacing, ASiteOfTheFullSizeFillsItsLinkAndKeepsTheQueueShort) {
  for (const double mbit : {1000, 10000}) {
    Bottleneck link(mbit, Seconds(0.04));
    link.add(64, 128);  // a worker and a client on each of 64 machines
    EXPECT_LT(link.run(2).longest_wait.count(), 1) << mbit;
    const auto steady = link.run(4);
    EXPECT_LT(steady.longest_wait.count(), 0.6) << mbit;
    EXPECT_GT(steady.use, 0.99) << mbit;
  }
}

TEST(Pacing, AnEarlierJobsOneConnectionGetsMostOfALinkBesideALaterJobsMany) {
  Bottleneck link(1000, Seconds(0.03));
  Process& process = link.add(64);
  for (Peer& peer : process.peers) peer.due = 2;
  process.peers.back().due = 1;
  EXPECT_GT(link.run(10).use, 0.9);
  EXPECT_NEAR(double(process.peers.back().acknowledged) / double(process.acknowledged()), 0.8, 0.05);
}

TEST(Pacing, OneConnectionFillsAnyLink) {
  for (const double round_trip_s : {0.0001, 0.025, 0.125, 0.3}) {
    for (const double mbit : {10, 1000, 10000}) {
      Bottleneck link(mbit, Seconds(round_trip_s));
      link.add(1);
      const bool is_fullest = mbit * round_trip_s > 2000;  // its window must grow ten thousand times
      link.run(0.1 + (is_fullest ? 21 : 15) * round_trip_s);
      EXPECT_GT(link.run(5).use, 0.98) << mbit << " Mbit/s, " << round_trip_s << " s";
    }
  }
}

TEST(Pacing, AClientFillsALineOfAnyLength) {
  for (const double round_trip_s : {0.03, 0.5, 0.65, 1.5}) {
    Bottleneck link(5, Seconds(round_trip_s));
    link.add(4, 4, Window::Manner::reaches);  // its windows for four sites
    link.run(5 + 30 * round_trip_s);
    const auto steady = link.run(30);
    EXPECT_GT(steady.use, 0.9) << round_trip_s;
    EXPECT_LT(steady.longest_wait.count(), 0.4 + round_trip_s) << round_trip_s;
  }
}

TEST(Pacing, ASlowLinkIsFilledAndNeverHasAQueueOfMuchMoreThanAQuarterSecond) {
  for (const double mbit : {2, 10}) {
    Bottleneck link(mbit, Seconds(0.03));
    link.add(4), link.add_background(4);
    EXPECT_LT(link.run(2).longest_wait.count(), 0.4) << mbit;
    const auto steady = link.run(20);
    EXPECT_LT(steady.longest_wait.count(), 0.35) << mbit;
    EXPECT_GT(steady.use, 0.98) << mbit;
  }
}

TEST(Pacing, TheQueueShrinksAgainAfterTheLinkSlowsDown) {
  Bottleneck link(2000, Seconds(0.04));
  link.add(16, 4);
  link.run(3);
  link.bytes_per_s /= 10;
  link.run(4);
  const auto after = link.run(5);
  EXPECT_LT(after.longest_wait.count(), 0.4);
  EXPECT_GT(after.use, 0.99);
}

TEST(Pacing, LatecomersThatNeverSawTheEmptyLinkDoNotPileUpItsQueue) {
  Bottleneck link(1000, Seconds(0.04));
  for (int latecomer = 0; latecomer < 10; ++latecomer) link.add(16), link.run(5);
  EXPECT_LT(link.run(5).longest_wait.count(), 0.7);  // the last has yet to find out
  const auto steady = link.run(10);
  EXPECT_LT(steady.longest_wait.count(), 0.35);
  EXPECT_GT(std::ranges::min(steady.shares), 0.07);
  EXPECT_GT(steady.use, 0.97);
}

TEST(Pacing, BackgroundTrafficThatJoinedABusyLinkKeepsNoQueueOnceThatIsIdle) {
  Bottleneck link(1000, Seconds(0.04));
  Process& upload = link.add(4);
  link.run(2);
  for (int process = 0; process < 4; ++process) link.add_background(4);
  link.run(2);
  upload.paused = true;
  link.run(7);
  const auto steady = link.run(5);
  EXPECT_LT(steady.longest_wait.count(), 0.05);
  EXPECT_GT(steady.use, 0.95);
}

TEST(Pacing, ARouteThatGetsLongerIsFilledAgain) {
  Bottleneck link(1000, Seconds(0.04));
  link.add(4, 2);
  link.run(3);
  link.round_trip = Seconds(0.3);
  link.run(22);
  EXPECT_GT(link.run(5).use, 0.95);
}

TEST(Pacing, ACrowdsQueueIsNotTakenForALongerRoute) {
  Bottleneck link(1000, Seconds(0.04));
  link.add(2, 128);
  link.run(2);
  const auto steady = link.run(25);
  EXPECT_LT(steady.longest_wait.count(), 0.6);
  EXPECT_GT(steady.use, 0.99);
}

TEST(Pacing, BackgroundTrafficFillsAnIdleLinkWithHardlyAQueue) {
  for (const Index processes : {1, 64}) {
    Bottleneck link(10000, Seconds(0.04));
    for (Index p = 0; p < processes; ++p) link.add_background(8);
    link.run(2);
    const auto steady = link.run(3);
    EXPECT_GT(steady.use, 0.95) << processes;
    EXPECT_LT(steady.longest_wait.count(), 0.035) << processes;
  }
}

TEST(Pacing, BackgroundTrafficMakesWayForBulkAndForKernelsButNeverStops) {
  Bottleneck link(1000, Seconds(0.04));
  bool is_computing = true;
  link.add_background(8, [&] { return is_computing; });
  EXPECT_NEAR(link.run(2).use, 0.034, 0.01);
  is_computing = false;
  link.run(1);
  EXPECT_GT(link.run(1).use, 0.95);
  link.add(8);
  link.run(3);
  EXPECT_NEAR(link.run(3).shares.front(), 0.01, 0.008);
}

TEST(Pacing, UploadsFillASlowOrCrowdedLinkWithAShortQueue) {
  for (const auto& [mbit, processes] : {std::pair{50, 2}, {50, 4}, {2000, 64}}) {
    Bottleneck link(mbit, Seconds(0.03));
    link.add(2, processes, Window::Manner::yields);
    link.run(5);
    const auto outcome = link.run(5);
    EXPECT_GT(outcome.use, 0.95) << mbit << " " << processes;
    EXPECT_LT(outcome.longest_wait.count(), 0.045) << mbit << " " << processes;
  }
}

TEST(Pacing, BesideASolveThatFillsALinkUploadsAndUpkeepKeepTheirLeastShares) {
  Bottleneck link(1000, Seconds(0.04));
  link.add(2, 1, Window::Manner::yields);
  link.add(2, 1, Window::Manner::trails);
  link.add(8);
  link.run(5);
  const auto outcome = link.run(10);
  EXPECT_NEAR(outcome.shares[0] * link.bytes_per_s, 1e6, 0.1e6);
  EXPECT_NEAR(outcome.shares[1] * link.bytes_per_s, 0.5e6, 0.05e6);
  EXPECT_GT(outcome.shares[2], 0.97);
}

TEST(Pacing, SilentPeersThatHoldTheWholeWindowHoldUpNobodyElse) {
  Bottleneck link(1000, Seconds(0.04));
  Process& process = link.add(4);
  for (Peer& peer : process.peers) peer.silent = true;
  Peer& healthy = process.peers.back();
  healthy.silent = false, healthy.total = 0;
  link.run(0.1);
  healthy.total = 1000 * kGiB;
  link.run(2);
  EXPECT_GT(link.run(2).use, 0.98);
  EXPECT_LE(process.peers.front().sent, 2 * Window::kFirst);

  process.peers.front().silent = false;
  link.run(2);
  EXPECT_GT(process.peers.front().acknowledged, 50 * kMiB);
}

TEST(Pacing, AFlowThatEndsFreesItsPartOfTheWindowAndItsPlace) {
  Bottleneck link(1000, Seconds(0.04));
  Process& process = link.add(2);
  process.peers.front().silent = true;
  link.run(0.01);
  ASSERT_EQ(process.peers.back().sent, 0);
  process.peers.pop_front();
  link.run(0.002);
  EXPECT_GE(process.peers.back().sent, Window::kFirst);
}

TEST(Pacing, ASendersOwnPauseIsNotTakenForAQueue) {
  Bottleneck link(1000, Seconds(0.04));
  Process& process = link.add(8);
  link.run(2);
  process.paused = true;
  link.run(2);
  process.paused = false;
  link.run(0.05);
  EXPECT_GT(link.run(1).use, 0.98);
}

TEST(Pacing, WindowsThatWereLearntAloneAreForgottenInALongSilence) {
  Bottleneck link(1000, Seconds(0.04));
  std::vector<Peer*> peers;
  for (int process = 0; process < 32; ++process) {
    peers.push_back(&link.add(1).peers.front());
    peers.back()->total = 100 * kMiB;
    link.run(1.5);
  }
  link.run(20);
  for (Peer* peer : peers) peer->total += kGiB;
  EXPECT_LT(link.run(3).longest_wait.count(), 0.6);
}

}  // namespace
}  // namespace farsolve::net::pacing
