#include "core/runtime/rpc.hpp"

#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>

#include "tests/world/world.hpp"

namespace farsolve {
namespace {

using Number = google::protobuf::Int64Value;
using Text = google::protobuf::BytesValue;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Seconds kTimeout{100};

Number number(Index value) {
  Number message;
  message.set_value(value);
  return message;
}

struct RpcTest : testing::Test {
  // The server answers each number with what `handler` makes of it, and echoes the payload.
  void serve(std::function<Index(Index)> handler) {
    server.boot([this, handler] {
      const auto service = server.rpc().serve<Number, Number>([&](const Number& request, Buffer payload) {
        return With<Number>{number(handler(request.value())), payload};
      });
      world::sleep_forever();
    });
  }
  Result<With<Number>> call(Index value, Buffer payload = {}) {
    return client.rpc().call<Number>("server", number(value), kTimeout, payload);
  }
  void serve_nothing_ever() {
    serve([](Index) -> Index { world::sleep_forever(); });
  }

  world::World world;
  world::Node& client = world.add_node("client", "east");
  world::Node& server = world.add_node("server", "west");
};

TEST_F(RpcTest, ManyCallsAtOnceEachGetTheirOwnReply) {
  serve([](Index value) { return sleep_for(Seconds(value % 7)), 2 * value; });
  const auto check = [&](Index i) {
    const With<Number> reply = call(i, Buffer::copy_of(std::to_string(i))).value();
    EXPECT_EQ(reply.message.value(), 2 * i);
    EXPECT_EQ(reply.payload.view(), std::to_string(i));
  };
  world.run([&] { for_each_index(2000, 500, check).value(); });
}

TEST_F(RpcTest, WhatAHandlerThrowsBecomesTheCallersError) {
  serve([](Index value) -> Index {
    if (value == 0) throw Failure({Code::fenced, "too late"});
    throw std::out_of_range("a bug");
  });
  world.run([&] {
    EXPECT_THAT(call(0).error(), testing::FieldsAre(Code::fenced, "too late"));
    EXPECT_THAT(call(1).error(), testing::FieldsAre(Code::failed, "a bug"));
  });
}

TEST_F(RpcTest, AnUnservedTypeIsRefusedAtOnce) {
  world.run([&] { EXPECT_EQ(call(1).error().code, Code::unavailable); }, Seconds(1));
}

TEST_F(RpcTest, ACallGivesUpAtItsTimeout) {
  serve_nothing_ever();
  world.run([&] { EXPECT_THAT(call(1).error().message, HasSubstr("did not answer")); });
}

TEST_F(RpcTest, ACallFailsAtOnceWhenTheServerDies) {
  serve_nothing_ever();
  world.runtime().after(Seconds(1), [&] { server.crash(); });
  world.run([&] { EXPECT_EQ(call(1).error().code, Code::unavailable); }, Seconds(2));
}

// Loses its first packet as a connection does that never opens: only the sender hears of it.
struct SlowToConnect final : Network {
  explicit SlowToConnect(Network& real) : real(real) {}
  const Address& address() const override { return real.address(); }
  void attach(Receiver to) override { real.attach(receiver = to); }
  void send(const Address& to, Packet packet, Priority priority) override {
    std::exchange(connects, true) ? real.send(to, std::move(packet), priority) : receiver.on_loss(to);
  }

  Network& real;
  Receiver receiver;
  bool connects = false;
};

TEST_F(RpcTest, ACallFailsWhenOnlyTheServerKnowsThatItsReplyWasLost) {
  server.boot([this] {
    SlowToConnect network(server.network());
    Rpc rpc(server.runtime(), network);
    const auto service = rpc.serve<Number, Number>(
        [](const Number& request, Buffer) { return sleep_for(Seconds(request.value())), With<Number>{}; });
    world::sleep_forever();
  });
  world.run([&] { EXPECT_THAT(call(30).error().message, HasSubstr("may have been lost")); }, Seconds(45));
  world.run([&] { EXPECT_TRUE(call(90)) << "an earlier loss is nothing to a later call"; });
}

TEST_F(RpcTest, AHandlerRunsInItsCallersClass) {
  serve([](Index) { return Index(traffic_class()); });
  world.run([&] {
    EXPECT_EQ(call(0)->message.value(), Index(TrafficClass::solve));
    for (const TrafficClass one : {TrafficClass::control, TrafficClass::upload, TrafficClass::upkeep}) {
      const InClass in_class(one);
      EXPECT_EQ(call(0)->message.value(), Index(one));
    }
  });
}

struct NotesPriorities final : Network {
  NotesPriorities(Network& real, std::vector<Priority>& noted) : real(real), noted(noted) {}
  const Address& address() const override { return real.address(); }
  void attach(Receiver to) override { real.attach(to); }
  void send(const Address& to, Packet packet, Priority priority) override {
    noted.push_back(priority), real.send(to, std::move(packet), priority);
  }

  Network& real;
  std::vector<Priority>& noted;
};

TEST_F(RpcTest, DataTravelsInItsClassBothWaysButAQuestionIsAlwaysUrgent) {
  std::vector<Priority> noted;
  client.spawn([&] {
    NotesPriorities network(client.network(), noted);
    Rpc rpc(client.runtime(), network);
    const auto service = rpc.serve<Number, Number>([](const Number&, Buffer payload) {
      return With<Number>{{}, payload};
    });
    const auto travels_as = [&](TrafficClass one, Bytes size, Priority priority) {
      const InClass in_class(one);
      noted.clear();
      rpc.call<Number>("client", number(0), kTimeout, Buffer::copy_of(std::string(size, 'x'))).value();
      EXPECT_THAT(noted, ElementsAre(priority, priority)) << int(one) << " " << size;
    };
    travels_as(TrafficClass::control, kMiB, Priority::urgent);
    travels_as(TrafficClass::solve, 32 * kKiB, Priority::urgent);
    travels_as(TrafficClass::solve, kMiB, Priority::bulk);
    travels_as(TrafficClass::upload, 32 * kKiB, Priority::upload);
    travels_as(TrafficClass::upkeep, 0, Priority::urgent);
    travels_as(TrafficClass::upkeep, 32 * kKiB, Priority::upkeep);
  });
  world.run([] { sleep_for(Seconds(1)); });
  EXPECT_THAT(noted, ElementsAre(Priority::upkeep, Priority::upkeep));
}

TEST_F(RpcTest, ACancelledCallReturnsAtOnceAndItsReplyIsIgnored) {
  serve([](Index value) { return sleep_for(Seconds(5)), value; });
  world.run([&] { race({[&] { call(1).value(); }, [] { sleep_for(Seconds(1)); }}).value(); }, Seconds(2));
  world.run([&] { EXPECT_EQ(call(2)->message.value(), 2); });
}

TEST_F(RpcTest, EndingAServiceCancelsItsHandlersAndTellsTheirCallers) {
  server.spawn([&] {
    const auto service = server.rpc().serve<Number, Number>(
        [](const Number&, Buffer) -> With<Number> { world::sleep_forever(); });
    sleep_for(Seconds(1));
  });
  world.run([&] { EXPECT_THAT(call(1).error().message, HasSubstr("stopped serving")); }, Seconds(2));
}

TEST_F(RpcTest, AReplyToAnEarlierProcessMatchesNoCall) {
  serve([](Index value) { return sleep_for(Seconds(5)), value; });
  client.spawn([&] { call(1).value(); });
  world.run([&] {
    sleep_for(Seconds(1));
    client.restart();
    EXPECT_EQ(call(2)->message.value(), 2);
  });
}

TEST_F(RpcTest, AFloodOfCallsIsRefusedRatherThanQueued) {
  serve_nothing_ever();
  const auto flood = [&] { return for_each_index(5000, 5000, [&](Index i) { call(i).value(); }); };
  world.run([&] { EXPECT_THAT(flood().error().message, HasSubstr("overloaded")); });
}

TEST_F(RpcTest, ListenersHearOnlyTheirTypeAndMayLeaveFromInside) {
  std::vector<std::string> heard;
  Rpc::Registration once = server.rpc().listen<Number>([&](const Address&, const Number&, Buffer) {
    once.reset();
    heard.push_back("once");
  });
  const auto always =
      server.rpc().listen<Number>([&](const Address& from, const Number&, Buffer) { heard.push_back(from); });
  for (int i = 0; i < 2; ++i) client.rpc().tell("server", number(i), {}, Priority::urgent);
  client.rpc().tell("server", Text(), {}, Priority::bulk);
  world.run([] { sleep_for(Seconds(1)); });
  EXPECT_THAT(heard, ElementsAre("once", "client", "client"));
}

TEST_F(RpcTest, MangledPacketsDoNotStopTheService) {
  serve([](Index value) { return value; });
  std::string genuine;
  world.links().set_filter([&](const Address& from, const Address&, const Packet& packet) {
    if (from == "client" && genuine.empty()) genuine = packet.header;
    return true;
  });
  world.run([&] {
    call(1 << 20).value();
    for (std::size_t at = 0; at < genuine.size(); ++at) {
      client.network().send("server", {genuine.substr(0, at)}, Priority::urgent);
      for (int value = 0; value < 256; ++value) {
        client.network().send("server", {std::string(genuine).replace(at, 1, 1, char(value))},
                              Priority::urgent);
      }
      sleep_for(Seconds(1));
    }
    EXPECT_EQ(call(7)->message.value(), 7);
  });
}

}  // namespace
}  // namespace farsolve
