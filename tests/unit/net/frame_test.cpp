#include "net/frame.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace farsolve::net {
namespace {

std::string encode(const std::vector<Frame>& frames) {
  FrameWriter writer;
  for (const Frame& frame : frames) writer.push(frame);
  std::string bytes;
  while (!writer.empty()) {
    for (const std::string_view piece : writer.next_batch()) bytes += piece;
  }
  EXPECT_EQ(writer.queued(), 0);
  return bytes;
}

Status decode(std::string_view bytes, std::size_t largest_read, std::vector<Frame>& frames) {
  FrameReader reader;
  while (!bytes.empty()) {
    const std::span<char> space = reader.space();
    const Bytes count = bytes.copy(space.data(), std::min(space.size(), largest_read));
    bytes.remove_prefix(count);
    const Status status = reader.consume(count, [&](Frame frame) { frames.push_back(std::move(frame)); });
    if (!status) return status;
  }
  return {};
}

Frame packet_of(Bytes header_size, Bytes payload_size) {
  Frame frame{FrameKind::packet, {std::string(header_size, 0), Buffer::allocate(payload_size)}};
  std::ranges::generate(frame.packet.header, std::minstd_rand(1));
  std::ranges::generate(frame.packet.payload.as<char>(), std::minstd_rand(2));
  return frame;
}

const Frame kHello{FrameKind::hello, {"host:1"}};

TEST(Frames, OfAnEarlierJobPassThoseThatHaveNotBegun) {
  FrameWriter writer;
  const auto push = [&](const std::string& name, Due due) {
    writer.push(
        {FrameKind::packet, {.header = name, .payload = packet_of(0, kMiB).packet.payload, .due = due}});
  };
  std::string bytes, order;
  const auto write = [&] {
    for (const std::string_view piece : writer.next_batch()) bytes += piece;
  };
  writer.push(kHello);
  for (const char* name : {"x", "y", "z"}) push(name, 2);
  write();
  for (const char* name : {"a", "b", "c"}) push(name, 1);
  while (!writer.empty()) write();
  std::vector<Frame> received;
  decode(bytes, 1 << 30, received).value();
  for (const Frame& frame : received) order += frame.packet.header;
  EXPECT_EQ(order, "host:1xabcyz");
}

TEST(Frames, SurviveAnySizesAndAnyWayOfCuttingTheStream) {
  std::vector<Frame> sent{kHello};
  for (const Bytes header : {0, 1, 300'000}) {
    for (const Bytes payload : {0, 1, 16'384, 16'385, 524'288, 1'100'000})
      sent.push_back(packet_of(header, payload));
  }
  const std::string bytes = encode(sent);
  for (const std::size_t largest_read : {7, 1500, 1 << 30}) {
    std::vector<Frame> received;
    decode(bytes, largest_read, received).value();
    ASSERT_EQ(received.size(), sent.size());
    for (std::size_t i = 0; i < sent.size(); ++i) {
      EXPECT_TRUE(received[i].packet.header == sent[i].packet.header);
      EXPECT_TRUE(received[i].packet.payload.view() == sent[i].packet.payload.view());
    }
  }
}

TEST(Frames, EveryFlippedBitIsCaughtWithoutWaitingForMore) {
  const std::string bytes = encode({kHello, packet_of(20, 40)});
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] ^= char(1 << bit % 8);
    std::vector<Frame> received;
    EXPECT_FALSE(decode(damaged, damaged.size(), received)) << bit;
    EXPECT_LT(received.size(), 2);
  }
}

TEST(Frames, AStreamMustOpenWithOneHello) {
  std::vector<Frame> received;
  EXPECT_FALSE(decode(encode({packet_of(1, 1)}), 100, received));
  EXPECT_FALSE(decode("GET / HTTP/1.1\r\nHost: x\r\n\r\n", 100, received));
  EXPECT_TRUE(received.empty());
  EXPECT_FALSE(decode(encode({kHello, kHello}), 100, received));
}

TEST(Frames, AnOversizedOneIsRefusedFromItsPrefix) {
  FrameWriter writer;
  writer.push(kHello);
  writer.push({FrameKind::packet, {"", Buffer::allocate(kLargestPayload + 1)}});
  std::vector<Frame> received;
  EXPECT_EQ(decode(writer.next_batch()[0], 100, received).error().message, "a frame is too large");
}

}  // namespace
}  // namespace farsolve::net
