// Network's promises, checked against a record of all that was sent and heard while nodes restart under load.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <utility>

#include "tests/unit/net/endpoint.hpp"

namespace farsolve::net {
namespace {

constexpr Index kNodes = 4;
constexpr Index kRounds = 60;
constexpr Index kPacketsPerRound = 300;

std::string payload_of(std::size_t id) {
  return std::string(id % 40 == 0 ? 2 * kMiB + id : id % 2 * id, char(id));
}

class Record {
 public:
  explicit Record(EventLoop& loop) : loop_(loop) {
    for (Index node = 0; node < kNodes; ++node) live_.push_back(&processes_.emplace_back(loop));
  }

  void send(Index from, Index to) {
    Endpoint& sender = *live_[from];
    sender.send(live_[to]->address, std::to_string(sent_.size()), Buffer::copy_of(payload_of(sent_.size())));
    sent_.push_back({&sender, live_[to]->address, sender.losses.size()});
  }

  void restart(Index node) {
    live_[node]->network.reset();
    live_[node] = &processes_.emplace_back(loop_, TcpOptions{}, live_[node]->address);
  }

  void check_arrivals() {
    for (Endpoint& process : processes_) {
      for (std::size_t at = 0; at < process.packets.size(); ++at) {
        const std::size_t id = std::stoul(process.packets[at].header);
        EXPECT_FALSE(std::exchange(sent_.at(id).arrived, true)) << "twice: " << id;
        EXPECT_EQ(process.address, sent_[id].to);
        EXPECT_EQ(process.senders[at], sent_[id].sender->address);
        EXPECT_TRUE(process.packets[at].payload.view() == payload_of(id)) << "damaged: " << id;
      }
      process.packets.clear();
      process.senders.clear();
    }
  }

  Index missing() const { return std::ranges::count(sent_, false, &Sent::arrived); }

  // Packets that are missing though their sender lives and has heard of no loss since sending them.
  Index unexplained() const {
    return std::ranges::count_if(sent_, [](const Sent& sent) {
      const std::vector<Address>& losses = sent.sender->losses;
      return !sent.arrived && sent.sender->network &&
             !std::count(losses.begin() + sent.losses_before, losses.end(), sent.to);
    });
  }

 private:
  struct Sent {
    Endpoint* sender;
    Address to;
    std::size_t losses_before;
    bool arrived = false;
  };

  EventLoop& loop_;
  std::deque<Endpoint> processes_;
  std::vector<Endpoint*> live_;
  std::vector<Sent> sent_;
};

TEST(Restarts, EachPacketArrivesIntactAndOnceOrItsSenderHearsOfALoss) {
  EventLoop loop;
  block_on(loop, [&] {
    std::mt19937 chance(1);
    Record record(loop);
    for (Index round = 0; round < kRounds; ++round) {
      for (Index i = 0; i < kPacketsPerRound; ++i) record.send(chance() % kNodes, chance() % kNodes);
      sleep_for(Seconds(0.0002 * double(chance() % 50)));
      if (round % 3 == 0) record.restart(chance() % kNodes);
      record.check_arrivals();
    }
    for (const Instant deadline = now() + Seconds(60); record.unexplained() > 0 && now() < deadline;) {
      sleep_for(Seconds(0.01));
      record.check_arrivals();
    }
    EXPECT_EQ(record.unexplained(), 0);
    EXPECT_GT(record.missing(), 0) << "the restarts caught nothing in flight";
    EXPECT_LT(record.missing(), kRounds * kPacketsPerRound / 2);
  });
}

}  // namespace
}  // namespace farsolve::net
