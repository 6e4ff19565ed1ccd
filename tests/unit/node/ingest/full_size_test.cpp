// The counts of the largest jobs, without their bytes.

#include "core/api/run.hpp"
#include "core/api/share.hpp"
#include "node/api/documents/requests.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

const MatrixParts kMainJob{250'000};

MatrixParts largest(Dtype dtype) {
  MatrixParts parts{kMaxOrder / numbers_per_entry(dtype), dtype};
  while (parts.count() > kMostParts) --parts.n;
  return parts;
}

std::vector<Digest> digests_of(const MatrixParts& parts) {
  std::vector<Digest> digests;
  for (Index part = 0; part < parts.count(); ++part) digests.push_back(sha256(std::to_string(part)));
  return digests;
}

// As a worker gets it.
Json received(const std::string& body) {
  EXPECT_LE(std::ssize(body), kMaxDocumentBytes);
  return parse_document(body);
}

// Parts are dealt in turn, which scatters a share the most.
pb::Share share_of(Index sender, Index senders, const MatrixParts& parts,
                   const std::vector<Digest>& digests) {
  std::map<Index, std::string> whole;
  for (Index part = sender; part < parts.count(); part += senders) whole[part] = to_hex(digests[part]);
  const auto documents = share_documents("", parts, whole);
  EXPECT_EQ(documents.size(), 1u);
  const pb::Share share = parse_share(received(documents.front()));
  check_share(share, parts);
  return share;
}

struct Layout {
  MatrixParts parts;
  Index senders;
};

class SendersThatStay : public testing::TestWithParam<Layout> {};

TEST_P(SendersThatStay, AnswerForEveryRowAndEveryDigest) {
  const auto [parts, count] = GetParam();
  const UploadKey upload{"job", parts, 1};
  std::vector<Digest> digests = digests_of(parts);
  std::vector<pb::Share> shares;
  for (Index sender = 0; sender < count; ++sender) shares.push_back(share_of(sender, count, parts, digests));
  Cluster cluster(1);
  const auto roll_call = [&] {
    return cluster.at("a1", [&](Worker& worker) {
      return capture([&] {
        Shares& shares = worker.uploads().shares();
        const Shares::Heard heard = shares.call_roll(upload);
        if (heard.rows_without_sender.empty()) shares.hold_to(heard.shares, upload, digests);
        return heard.rows_without_sender;
      });
    });
  };
  cluster.run([&] {
    Scope senders;
    senders.spawn([&] {
      for (;; sleep_for(Seconds(2))) {
        for (int i = 0; const pb::Share& share : std::vector(shares)) {
          const auto report = [&](Worker& w) { return w.uploads().shares().hear(upload, share), Status(); };
          cluster.at(i++ % 3 == 0 ? "b1" : "c2", report).value();
        }
      }
    });
    EXPECT_TRUE(roll_call()->empty());
    digests.back() = sha256("other numbers");
    EXPECT_EQ(roll_call().error().code, Code::conflict);
    Index rows = 0;
    for (const Index part : shares.back().parts()) rows += upload.parts.rows(part);
    shares.pop_back();
    EXPECT_EQ(std::ssize(roll_call().value()), rows);
  });
}

INSTANTIATE_TEST_SUITE_P(FullSize, SendersThatStay,
                         testing::Values(Layout{kMainJob, 1}, Layout{kMainJob, 2}, Layout{kMainJob, 64},
                                         Layout{kMainJob, 256}, Layout{largest(pb::COMPLEX128), 1},
                                         Layout{largest(pb::FLOAT64), 1000}),
                         [](const auto& info) {
                           return fmt::format("{}From{}", info.param.parts.n, info.param.senders);
                         });

TEST(FullSize, TheLargestCommitFitsOneRequestAndItsManifestTheStore) {
  ASSERT_EQ(kMainJob.count(), 31'250);
  const MatrixParts parts = largest(pb::COMPLEX128);
  ASSERT_EQ(parts.count(), kMostParts);
  Shape shape{parts.n, 1, parts.dtype};
  while (check_shape({shape.n, shape.rhs_count + 1, shape.dtype})) ++shape.rhs_count;
  Json document = {{"n", shape.n}, {"rhs_count", shape.rhs_count}, {"dtype", name_of(shape.dtype)}};
  const std::vector<Digest> digests = digests_of(parts);
  for (const Digest& digest : digests) document["matrix_parts"].push_back(to_hex(digest));
  document["rhs_parts"] = std::vector(blob_block_sizes(shape.rhs_size()).size(), to_hex(digests[0]));
  const Submission submission = parse_submission("job", received(document.dump()));
  EXPECT_TRUE(check_submission(submission));

  Cluster cluster(1);
  const auto store_and_read = [&](Worker& worker) {
    const pb::Blob manifest = manifest_of("job", *submission.matrix_parts);
    worker.store().put_blob(manifest.bucket(), Buffer::copy_of(manifest_bytes(digests))).value();
    return worker.store().get_blob(manifest);
  };
  cluster.run([&] { EXPECT_TRUE(digests_in(cluster.at("a1", store_and_read)->view()) == digests); });
}

TEST(FullSize, AShareOfColumnsIsComparedInRequestsThatFit) {
  std::string headers;
  const auto add = [&](const MatrixPiece& piece) {
    headers += sha256(std::to_string(headers.size()));
    headers.append(reinterpret_cast<const char*>(&piece), sizeof piece);
  };
  for (Index part = 0; part < kMainJob.count(); ++part)
    add({kMainJob.first_row(part), kMainJob.rows(part), StridedRange::consecutive(0, 1000)});
  for (Index column = 1000; column < 21'000; ++column) add({0, 1, StridedRange::consecutive(column, 1)});
  std::size_t named = 0;
  for (const auto& document : share_documents("run", kMainJob, {}, headers)) {
    const pb::Share share = parse_share(received(document));
    check_share(share, kMainJob);
    named += share.piece_headers().size();
  }
  EXPECT_EQ(named, headers.size());
}

TEST(FullSize, AJobThatNoCommitCouldNameIsRefusedBeforeItsUpload) {
  Cluster cluster(1);
  cluster.memory = Bytes(1) << 42;
  for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(Bytes(1) << 46);
  cluster.run([&] {
    const auto open = [&](Index n) {
      return cluster.at("a1", [&](Worker& worker) { return worker.uploads().create("job", {n}); });
    };
    const Index n = largest(pb::FLOAT64).n;
    EXPECT_TRUE(open(n + 1).error().message.ends_with("an upload may have 240000"));
    EXPECT_TRUE(open(n));
  });
}

}  // namespace
}  // namespace farsolve::node
