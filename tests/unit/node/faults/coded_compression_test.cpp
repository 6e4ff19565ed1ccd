// Compressing a coded matrix, each of whose strips has rows of most blocks.
#include "core/probe.hpp"
#include "farsolve/compression.pb.h"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

constexpr Index kOrder = 640;

// Returns x. `when_asked` sees each request for runs that goes to a worker other than the coordinator.
std::string solve(Index width,
                  const std::function<void(world::Node& reader, const job::wire::ReadRuns&)>& when_asked) {
  Cluster cluster(1);
  cluster.settings.sketch_from_n = 0;
  System system("job", kOrder, 1, "dam");
  std::vector<Buffer> parts;
  for (const Part& part : std::exchange(system.parts, {})) parts.push_back(part.bytes);
  const simulation::CodedMatrix coded(concatenate(parts),
                                      simulation::CodedMatrix::random_cut("job", kOrder, pb::FLOAT64, 16, 5));
  coded.name_in(system.submission);
  system.submission.options.set_method(pb::LOW_RANK);
  system.submission.options.set_panel_width(width);
  std::string x;
  cluster.run([&] {
    cluster.upload("a1", system).value();
    const auto put_slabs = [&](Worker& w) {
      w.uploads().put_cut({"job", {kOrder}}, coded.cut_sha256(), coded.cut_bytes()).value();
      for (Index i = 0; i < coded.cut().slabs(); ++i) {
        const Buffer bytes = coded.slab(i);
        w.uploads()
            .put_slab({"job", {kOrder}, i, sha256(bytes.view()), bytes}, coded.cut_sha256(), coded.sum(i))
            .value();
      }
    };
    cluster.at("a1", [&](Worker& w) { return capture([&] { put_slabs(w); }); }).value();
    std::set<Address> coordinators;
    cluster.world.links().set_filter([&](const Address& from, const Address& to, Packet& packet) {
      const auto is = [&](std::uint64_t kind) {
        return packet.header.size() > sizeof kind && std::memcmp(&packet.header[1], &kind, sizeof kind) == 0;
      };
      constexpr std::size_t kEnvelopeSize = 17;
      if (is(message_kind<job::wire::MakeStrip>())) coordinators.insert(from);
      job::wire::ReadRuns request;
      if (is(message_kind<job::wire::ReadRuns>()) && from != to && to != "a1" && !coordinators.contains(to) &&
          request.ParseFromString(packet.header.substr(kEnvelopeSize)))
        when_asked(cluster.world.node(to), request);
      return true;
    });
    cluster.commit("a1", system).value();
    x = cluster.result("a1", "job").value();
    cluster.world.links().set_filter({});
    EXPECT_EQ(cluster.at("a1", [](Worker& w) { return w.table().get("job"); })->attempts_size(), 1);
  });
  return x;
}

void expect_the_same_bits_if_a_reader_dies(Index width) {
  const std::string calm = solve(width, [](world::Node&, const job::wire::ReadRuns&) {});
  for (const bool while_sketching : {true, false}) {
    bool has_died = false;
    const std::string x = solve(width, [&](world::Node& reader, const job::wire::ReadRuns& request) {
      if ((request.samples() > 0) == while_sketching && !std::exchange(has_died, true)) reader.crash();
    });
    EXPECT_TRUE(has_died);
    EXPECT_TRUE(x == calm);
  }
}

TEST(CodedCompression, GivesTheSameBitsIfAReaderDiesInEitherRound) {
  expect_the_same_bits_if_a_reader_dies(32);
}

TEST(CodedCompression, DoesSoIfMostSketchesComeInBundles) {
  const Index before = probe_counts()["low_rank.bundled_sketches"];
  expect_the_same_bits_if_a_reader_dies(160);
  EXPECT_GT(probe_counts()["low_rank.bundled_sketches"], before);
}

}  // namespace
}  // namespace farsolve::node
