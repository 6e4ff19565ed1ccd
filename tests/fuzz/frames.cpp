// The bytes of a connection between nodes, cut anywhere, and the RPC envelope of the packets in them.
#include "core/runtime/rpc.hpp"
#include "farsolve/store.pb.h"
#include "net/hello.hpp"
#include "tests/fuzz/support/input.hpp"
#include "tests/world/world.hpp"

namespace farsolve::fuzz {
namespace {

// Frames with the right checksums, and then anything.
std::string stream_of(Choices& choices) {
  net::FrameWriter writer;
  if (choices.below(8) < 7) writer.push({net::FrameKind::hello, {choices.ConsumeRandomLengthString()}});
  for (Index frames = choices.below(6); frames > 0; --frames) {
    const auto kind = choices.below(8) < 7 ? net::FrameKind::packet : net::FrameKind(choices.number());
    const std::string payload(choices.PickValueInArray({0, 1, 16'385, 40'000}), 'x');
    writer.push({kind, {choices.ConsumeRandomLengthString(), Buffer::copy_of(payload)}});
  }
  std::string stream;
  while (!writer.empty()) {
    for (const std::string_view piece : writer.next_batch()) stream += piece;
  }
  stream += choices.ConsumeRandomLengthString();
  for (Index changes = choices.below(3); changes > 0 && !stream.empty(); --changes)
    stream[choices.below(std::ssize(stream))] = choices.ConsumeIntegral<char>();
  return stream;
}

std::vector<Packet> packets_in(std::string_view stream, Choices& choices) {
  std::vector<Packet> packets;
  net::FrameReader reader;
  for (Status sound; sound && !stream.empty();) {
    const std::span<char> space = reader.space();
    const Bytes count = stream.copy(space.data(), space.size() - choices.below(std::ssize(space)));
    stream.remove_prefix(count);
    sound = reader.consume(count, [&](net::Frame frame) {
      if (frame.kind == net::FrameKind::hello) std::ignore = net::sender_of(frame, {});
      packets.push_back(std::move(frame.packet));
    });
  }
  return packets;
}

// To a node that serves, listens and waits for a reply, so that each kind of envelope has somewhere to go.
void deliver(const std::vector<Packet>& packets) {
  world::World world;
  world::Node &stranger = world.add_node("stranger", "a"), &node = world.add_node("node", "a");
  node.boot([&] {
    const auto service =
        node.rpc().serve<pb::StoreRead, pb::StoreDone>([](const pb::StoreRead&, Buffer payload) {
          return With<pb::StoreDone>{{}, payload};
        });
    const auto listener =
        node.rpc().listen<pb::StoreAlert>([](const Address&, const pb::StoreAlert&, Buffer) {});
    std::ignore = node.rpc().call<pb::StorePiece>("stranger", pb::StorePing(), Seconds(1));
    world::sleep_forever();
  });
  stranger.network().attach({[](const Address&, Packet) {}, [](const Address&) {}});
  world.run([&] {
    for (const Packet& packet : packets) stranger.network().send("node", packet, Priority::urgent);
    sleep_for(Seconds(2));
  });
}

}  // namespace

void try_input(std::string_view input) {
  Choices choices(input);
  const std::string stream = stream_of(choices);
  deliver(packets_in(stream, choices));
}

}  // namespace farsolve::fuzz
