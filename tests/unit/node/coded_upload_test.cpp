// A job is its numbers, whether they come in slabs or in raw parts.

#include <gtest/gtest-spi.h>

#include <boost/multiprecision/cpp_int.hpp>

#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "node/backup/contents.hpp"
#include "node/backup/restore.hpp"
#include "node/jobs/record_format.hpp"
#include "store/space/sizes.hpp"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using simulation::CodedMatrix;

constexpr Index kOrder = 256;

Buffer numbers_of(const System& system) {
  std::vector<Buffer> parts;
  for (const Part& part : system.parts) parts.push_back(part.bytes);
  return concatenate(parts);
}

// Half of its entries are zeros, so that its slabs have several forms.
System sparse_system(const std::string& id, examples::Seed seed) {
  System system(id, kOrder, seed);
  for (Part& part : system.parts) {
    for (double& number : part.bytes.as<double>())
      number = std::bit_cast<std::uint64_t>(number) % 7 < 3 ? 0 : number;
    (*system.submission.matrix_parts)[part.index] = part.digest = sha256(part.bytes.view());
  }
  return system;
}

CodedMatrix code(const System& system, std::uint64_t seed = 1) {
  return {numbers_of(system), CodedMatrix::random_cut("job", kOrder, pb::FLOAT64, 9, seed)};
}

class CodedUpload : public testing::Test {
 protected:
  UploadPlan open(const System& of) {
    const Submission& submission = of.submission;
    return cluster
        .at("a1",
            [&](Worker& w) {
              return w.uploads().create(submission.job_id, submission.shape, {}, {}, {},
                                        {.run = submission.run});
            })
        .value();
  }

  Result<CutPlan> put_cut(const System& of, const Buffer& cut) {
    return cluster.at("b1", [&](Worker& w) {
      return w.uploads().put_cut({of.submission.job_id, {kOrder}, of.submission.run}, sha256(cut.view()),
                                 cut);
    });
  }

  Status put_slab(const System& of, const Digest& cut, Index index, const Buffer& bytes, const Digest& sum) {
    const Part slab{of.submission.job_id, {kOrder}, index, sha256(bytes.view()), bytes, of.submission.run};
    return cluster.at(index % 2 ? "c1" : "d2",
                      [&](Worker& w) { return w.uploads().put_slab(slab, cut, sum); });
  }

  void send(const System& of, const CodedMatrix& a, int form = 0) {
    open(of), put_cut(of, a.cut_bytes()).value();
    for (Index i = 0; i < a.cut().slabs(); ++i)
      put_slab(of, a.cut_sha256(), i, a.slab(i, form), a.sum(i)).value();
    cluster.at("a1", [&](Worker& w) { return w.uploads().put_rhs_part(of.rhs); }).value();
  }

  Result<pb::Job> commit(System of, const CodedMatrix& a) {
    return a.name_in(of.submission), cluster.commit("a2", of);
  }

  std::vector<Digest> listed(const Digest& cut) {
    const auto stored =
        cluster.at("b1", [&](Worker& w) { return w.uploads().stored_parts("job", {}, {}, cut); });
    std::vector<Digest> digests;
    for (const store::BlockId& part : stored->matrix) digests.push_back(part.digest);
    return digests;
  }

  std::vector<store::Holding> blocks() {
    return cluster.at("a1", [](Worker& w) { return w.store().inventory(bucket_of(w, "matrix", "job")); })
        .value();
  }

  const System system = sparse_system("job", 1).in_run("run"), other = sparse_system("job", 2).in_run("run");
  const CodedMatrix coded = code(system);
  Cluster cluster{1};
};

TEST_F(CodedUpload, IsAcknowledgedWithAllItsSlabsAndItsCutProtected) {
  cluster.run([&] {
    EXPECT_TRUE(open(system).takes_slabs);
    send(system, coded);
    const pb::Job job = commit(system, coded).value();
    EXPECT_TRUE(control::is_acknowledged(job));
    EXPECT_EQ(format_of_record(record_bytes(job, 0)), format_of(Feature::coded_matrices));
    Bytes size = 0;
    ASSERT_EQ(std::ssize(blocks()), coded.cut().slabs() + 1);
    for (const store::Holding& block : blocks()) size += block.protected_fully ? block.size : 0;
    EXPECT_EQ(job.matrix().coding().stored_bytes(), size);
    EXPECT_LT(size, kOrder * kOrder * kNumberBytes);
    EXPECT_EQ(open(system).upload.coding().cut_sha256(), coded.cut_sha256());
  });
}

TEST_F(CodedUpload, KeepsItsFirstCutForASenderThatResumes) {
  cluster.run([&] {
    send(system, coded);
    const CodedMatrix second = code(system, 2);
    EXPECT_EQ(put_cut(system, second.cut_bytes())->cut_sha256, coded.cut_sha256());
    EXPECT_EQ(put_slab(system, second.cut_sha256(), 0, second.slab(0), second.sum(0)).error().code,
              Code::not_found);
    EXPECT_EQ(commit(system, second).error().code, Code::corrupt);
    const auto cut =
        cluster.at("c2", [&](Worker& w) { return w.uploads().cut_of("job", system.submission.run); });
    EXPECT_EQ(cut->view(), coded.cut_bytes().view());
    Submission named;
    coded.name_in(named);
    EXPECT_EQ(listed(coded.cut_sha256()), named.matrix_parts);
    EXPECT_TRUE(listed({}).empty());
  });
}

// The same strips and clusters, each in another order. So its slabs have the same sums and shapes.
CodedMatrix reversed(const System& system, const codec::Cut& cut) {
  const auto reverse = [](const codec::Order& order) {
    std::vector<Index> members, sizes;
    for (Index k = 0; k < order.clusters(); ++k) {
      members.insert(members.end(), order.cluster(k).rbegin(), order.cluster(k).rend());
      sizes.push_back(std::ssize(order.cluster(k)));
    }
    return codec::Order::of(std::move(members), sizes).value();
  };
  return {numbers_of(system), {cut.key(), cut.dtype(), {reverse(cut.rows()), reverse(cut.cols())}}};
}

class ForgottenCut : public CodedUpload {
 protected:
  void change_job(const std::function<void(pb::Job&)>& change) {
    const auto write = [&](Worker& w) {
      return w.table().update("job", [&](pb::Job& job) { return change(job), Status(); });
    };
    cluster.at("a1", write).value();
  }

  void send_and_forget() {
    open(system);
    const auto old = cluster.etcd.snapshot();
    send(system, coded);
    cluster.etcd.roll_back(old);
    sleep_for(Seconds(60));
    ASSERT_FALSE(cluster.at("a1", [](Worker& w) { return w.table().get("job"); })->uploads(0).has_coding());
  }

  const CodedMatrix twin = reversed(system, coded.cut());
};

TEST_F(ForgottenCut, StaysInForceThoughTheVotersGoBack) {
  cluster.run([&] {
    send_and_forget();
    EXPECT_EQ(put_cut(system, twin.cut_bytes())->cut_sha256, coded.cut_sha256());
    EXPECT_EQ(commit(system, twin).error().code, Code::corrupt);
    EXPECT_TRUE(commit(system, coded)->matrix().looks_rounded());  // for all that the record knows
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_F(ForgottenCut, IsRecalledByACommit) {
  cluster.run([&] {
    send_and_forget();
    EXPECT_TRUE(commit(system, coded));
  });
}

TEST_F(ForgottenCut, ThatWasNeverMarkedLeavesOnlyRawParts) {
  cluster.run([&] {
    send_and_forget();
    const auto unmark = [&](Worker& w) {
      const std::string bucket = bucket_name("mark", "job", w.table().get("job")->uploads(0).number());
      return w.store().erase(w.store().inventory(bucket)->at(0).id), Status();
    };
    cluster.at("a1", unmark).value(), sleep_for(Seconds(2));
    for (int tries = 0; tries < 2; ++tries) {
      const Result<CutPlan> plan = put_cut(system, twin.cut_bytes());
      EXPECT_TRUE(!plan && plan.error().code == Code::conflict);
    }
    cluster.upload("a1", system).value();
    EXPECT_TRUE(cluster.commit("a1", system));
  });
}

TEST_F(ForgottenCut, SpoilsItsUploadIfAnotherHasBeenNamedRegardless) {
  cluster.run([&] {
    send(system, coded);
    change_job([&](pb::Job& job) {
      job.mutable_uploads(0)->mutable_coding()->set_cut_sha256(twin.cut_sha256()),
          job.mutable_uploads(0)->mutable_coding()->set_cut_size(twin.cut_bytes().size());
    });
    put_cut(system, twin.cut_bytes()).value();
    const Result<pb::Job> job = commit(system, twin);
    ASSERT_TRUE(!job && job.error().code == Code::corrupt);
    send(system, twin), commit(system, twin).value();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST(UnboundJob, KeepsTheCutOfItsSlabs) {
  world::World(1).run([] {
    pb::Job job;
    job.add_uploads()->set_number(1);
    job.mutable_matrix()->mutable_coding()->set_cut_sha256("cut");
    job.mutable_matrix()->mutable_coding()->set_sum("sum");
    control::unbind(job);
    EXPECT_EQ(job.uploads(0).coding().cut_sha256(), "cut");
    EXPECT_EQ(job.uploads(0).coding().sum(), "");
  });
}

TEST_F(CodedUpload, ThatIsFlushedIsAbortedOnlyIfEveryWorkerLacksItsCut) {
  cluster.run([&] {
    send(system, coded);
    const auto number = [&] {
      return cluster.at("a1", [](Worker& w) { return w.table().get("job"); })->uploads(0).number();
    };
    const auto cut_of = [&](Worker& w) { return w.uploads().cut_of("job", system.submission.run); };
    const std::uint64_t first = number();
    const store::BlockId cut = blocks().back().id;
    cluster.world.node("d1").crash();
    cluster.at("a1", [&](Worker& w) { return w.store().erase(cut), Status(); }).value();
    sleep_for(Seconds(2));
    cluster.world.node("a2").crash(), cluster.world.node("a2").restart();  // which forgets the cut
    sleep_for(Seconds(20));
    EXPECT_EQ(cluster.once_at("a2", cut_of).error().code, Code::unavailable);
    ASSERT_EQ(number(), first);

    cluster.world.node("d1").restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    cluster.at("a1", [&](Worker& w) { return w.store().erase(cut), Status(); }).value();
    sleep_for(Seconds(2));
    EXPECT_EQ(cluster.at("a2", cut_of).error().code, Code::not_found);
    EXPECT_NE(number(), first);
  });
}

TEST_F(CodedUpload, RefusesACutThatCouldPassForARawPart) {
  cluster.run([&] {
    const MatrixParts parts{9};
    const auto with_key = [](const std::string& key) {
      return codec::Cut(key, pb::FLOAT64, {codec::Order::natural(9), codec::Order::natural(9)}).encode();
    };
    ASSERT_GT(parts.count(), 1);
    const std::string cut = with_key(std::string(parts.size(1) - with_key("").size(), '\xff'));
    const auto put = [&](Worker& w) {
      w.uploads().create("small", {9}).value();
      return w.uploads().put_cut({"small", parts}, sha256(cut), Buffer::copy_of(cut));
    };
    const Result<CutPlan> plan = cluster.at("a1", put);
    EXPECT_TRUE(!plan && plan.error().code == Code::invalid);
  });
}

TEST_F(CodedUpload, ConfirmsNoSlabThatItCannotReadOrThatHasOtherNumbers) {
  cluster.run([&] {
    open(system), put_cut(system, coded.cut_bytes()).value();
    const auto refusal = [&](Index index, const Buffer& bytes, const Digest& sum) {
      const Error problem = put_slab(system, coded.cut_sha256(), index, bytes, sum).error();
      EXPECT_EQ(problem.code, Code::invalid);
      return problem.message;
    };
    const Buffer bytes = coded.slab(0);
    EXPECT_TRUE(refusal(0, code(other).slab(0), coded.sum(0)).ends_with("do not have the sum given"));
    EXPECT_TRUE(refusal(0, bytes.slice(0, bytes.size() - 1), coded.sum(0)).starts_with("Slab 0"));
    EXPECT_TRUE(refusal(coded.cut().slabs(), bytes, coded.sum(0)).starts_with("there is no part"));

    const Buffer numbers = numbers_of(system);
    const Index row = coded.cut().rows().cluster(1)[2];
    numbers.as<double>()[row * kOrder + 77] = std::numeric_limits<double>::infinity();
    const CodedMatrix infinite(numbers, coded.cut());
    EXPECT_EQ(refusal(1, infinite.slab(1), infinite.sum(1)),
              not_finite("A", numbers.as<double>()[row * kOrder + 77], row, 77).message);
    EXPECT_EQ(blocks().size(), 1);
  });
}

TEST_F(CodedUpload, RefusesACutThatIsDamagedOrHasTooManySlabs) {
  cluster.run([&] {
    open(system);
    const Buffer cut = coded.cut_bytes();
    EXPECT_EQ(put_cut(system, cut.slice(0, cut.size() - 1)).error().code, Code::invalid);
    const auto of_rows = CodedMatrix::random_cut("job", 600, pb::FLOAT64, 600, 1).encode();
    const auto put = [&](Worker& w) {
      w.uploads().create("large", {600}).value();
      return w.uploads().put_cut({"large", {600}}, sha256(of_rows), Buffer::copy_of(of_rows));
    };
    EXPECT_TRUE(cluster.at("a1", put).error().message.starts_with("the cut has 600 slabs"));
  });
}

// As when the sender has gathered rows by another order than its cut states.
TEST_F(CodedUpload, IsRefusedIfItsSlabsDoNotAddUpToWhatWasRead) {
  cluster.run([&] {
    send(system, coded);
    System misread = system;
    code(other).name_in(misread.submission);
    const Digest sum = misread.submission.coding->sum();
    coded.name_in(misread.submission), misread.submission.coding->set_sum(sum);
    EXPECT_EQ(cluster.commit("a1", misread).error().code, Code::invalid);
  });
}

TEST_F(CodedUpload, GivesBackRoomAsItsSlabsArriveAndAsksAgainForRawParts) {
  const Bytes raw = kOrder * kOrder * kNumberBytes;
  const auto claim = [&] {
    return cluster.at("a1", [](Worker& w) { return w.table().get("job"); })->claim();
  };
  for (const char* site : {"a", "b", "c", "d"}) {
    for (const char* number : {"1", "2"})
      cluster.world.node(std::string(site) + number).drive().set_capacity(4 * kMiB);
  }
  cluster.run([&] {
    open(system);
    EXPECT_EQ(store::stored_size(claim()).bytes, raw);
    send(system, coded);
    ASSERT_TRUE(world::eventually([&] { return store::stored_size(claim()).bytes < raw * 4 / 5; }));
    EXPECT_EQ(control::charge_of(cluster.at("a1", [](Worker& w) { return w.table().get("job"); }).value())
                  .stored_bytes(),
              raw + 2 * kOrder * kNumberBytes);
    const Index grants = claim().grants();
    cluster.upload("a1", system.in_run("another")).value();
    EXPECT_EQ(store::stored_size(claim()).bytes, raw);
    EXPECT_EQ(claim().grants(), grants + 1);
    const pb::Job job = commit(system, coded).value();
    EXPECT_EQ(store::stored_size(job.claim()).bytes, job.matrix().coding().stored_bytes());
  });
}

TEST_F(CodedUpload, ShowsTheShareOfItsNumbersThatHasComeAlsoWhileAHomeIsSilent) {
  cluster.run([&] {
    open(system);
    const CutPlan plan = put_cut(system, coded.cut_bytes()).value();
    const std::string home = plan.endpoints[plan.homes[0]].name, asked = home == "a1" ? "a2" : "a1";
    put_slab(system, coded.cut_sha256(), 0, coded.slab(0), coded.sum(0)).value();
    const pb::Job job = cluster.at(asked, [](Worker& w) { return w.table().get("job"); }).value();
    const auto shown = [&] {
      return cluster.at(asked, [&](Worker& w) { return Result(w.uploads().fraction_uploaded(job)); }).value();
    };
    const double share = double(coded.cut().rows().cluster(0).size()) / kOrder;
    EXPECT_DOUBLE_EQ(shown(), share);
    cluster.world.node(home).pause(), sleep_for(Seconds(0.1));
    EXPECT_DOUBLE_EQ(shown(), share);
  });
}

TEST_F(CodedUpload, TakesEitherFormOfASlab) {
  cluster.run([&] {
    send(system, coded, 0), send(system, coded, 1);
    ASSERT_GT(std::ssize(blocks()), coded.cut().slabs() + 1);
    EXPECT_EQ(std::ssize(listed(coded.cut_sha256())), coded.cut().slabs() + 1);
    EXPECT_TRUE(commit(system, coded));
  });
}

// Three numbers of slab 0 change, so that both of its sums stay.
CodedMatrix forged(const System& system, const CodedMatrix& of) {
  using boost::multiprecision::cpp_int;
  const cpp_int prime = (cpp_int(1) << 64) - 59;
  const auto reduced = [&](const cpp_int& x) -> cpp_int { return (x % prime + prime) % prime; };
  const codec::Identity identity = codec::identity_of(of.cut());
  const auto rows = of.cut().rows().cluster(0), cols = of.cut().cols().cluster(0);
  const double zero = 0;  // whose bits count as 1
  for (Index first = 0;; ++first) {
    cpp_int w[3][2];
    for (Index k = 0; k < 3; ++k) {
      std::uint64_t lanes[4];
      std::memcpy(lanes, codec::Sum(identity.of_row(rows[k], cols[first + k], {&zero, 1})).encode().data(),
                  32);
      w[k][0] = lanes[0], w[k][1] = lanes[1];
    }
    const cpp_int inverse = powm(reduced(w[1][0] * w[2][1] - w[1][1] * w[2][0]), prime - 2, prime);
    const cpp_int steps[] = {1, (w[2][0] * w[0][1] - w[0][0] * w[2][1]) * inverse,
                             (w[0][0] * w[1][1] - w[1][0] * w[0][1]) * inverse};
    const Buffer numbers = Buffer::copy_of(numbers_of(system).view());
    for (Index k = 0; k < 3; ++k) {
      std::uint64_t& bits = numbers.as<std::uint64_t>()[rows[k] * kOrder + cols[first + k]];
      bits = std::uint64_t(reduced(bits + steps[k]));
    }
    if (!first_not_finite(numbers.as<const double>())) return {numbers, of.cut()};
  }
}

class SlabsSentAgain : public CodedUpload {
 protected:
  pb::Job job() {
    return cluster.at("a1", [](Worker& w) { return w.table().get("job"); }).value();
  }

  void solve() { send(system, coded), commit(system, coded).value(), cluster.result("a1", "job").value(); }
  void solve_and_lose_all() { solve(), lose_all(); }

  std::vector<store::Holding> proof() {
    const auto look = [bucket = proof_bucket(job().matrix())](Worker& w) {
      return w.store().inventory(bucket);
    };
    return cluster.at("a1", look).value();
  }

  // An earlier release made none.
  void lose_proof() {
    const auto lose = [all = proof()](Worker& w) {
      for (const store::Holding& block : all) w.store().erase(block.id);
      return Status();
    };
    cluster.at("a1", lose).value();
    ASSERT_TRUE(world::eventually([&] { return proof().empty(); }));
  }

  void expect_only_its_own_entries_to_be_taken() {
    const auto cut = cluster.at("c2", [&](Worker& w) { return w.uploads().cut_of("job", ""); });
    EXPECT_TRUE(cut && cut->view() == coded.cut_bytes().view());
    put_cut(system, coded.cut_bytes()).value();
    const Status taken = put_first(forgery);
    EXPECT_TRUE(!taken && taken.error().code == Code::conflict);
    EXPECT_TRUE(put_first(coded, 1));
  }

  // As when the cache is evicted, and its owner pins it again.
  void lose_all() {
    std::vector<store::Holding> all = blocks();
    const auto lose = [&](Worker& w) {
      const pb::Blob manifest = w.table().get("job")->matrix().manifest();
      w.store().erase({manifest.bucket(), 0, manifest.digests(0)});
      for (const store::Holding& block : all) w.store().erase(block.id);
      return Status();
    };
    cluster.at("a1", lose).value(), sleep_for(Seconds(2));
    for (const char* name : {"c1", "c2", "d2"})
      cluster.world.node(name).crash(), cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    const auto ask_again = [](pb::Job& job) { return control::request_parts(job), Status(); };
    cluster.at("a1", [&](Worker& w) { return w.table().update("job", ask_again); }).value();
  }

  Status put_first(const CodedMatrix& a, int form = 0) {
    return put_slab(system, a.cut_sha256(), 0, a.slab(0, form), a.sum(0));
  }

  const CodedMatrix forgery = forged(system, coded);
};

TEST_F(SlabsSentAgain, MayHaveAnotherCodingButNoOtherEntriesAndFindTheirCutKept) {
  ASSERT_EQ(forgery.parts(), coded.parts());
  cluster.run([&] {
    solve_and_lose_all();
    expect_only_its_own_entries_to_be_taken();
  });
}

TEST_F(SlabsSentAgain, AreHeldToAProofThatWasMadeWhileTheMatrixWasStillStored) {
  cluster.run([&] {
    solve(), lose_proof();
    ASSERT_TRUE(world::eventually([&] { return proof().size() == 2; }, Seconds(700)));
    lose_all();
    expect_only_its_own_entries_to_be_taken();
  });
}

TEST_F(SlabsSentAgain, AreHeldToTheProofInABackupThatLacksTheMatrix) {
  cluster.run([&] {
    solve();
    pb::SavedJob saved;
    std::map<Digest, Buffer> folder;
    const auto back_up = [&](Worker& w) {
      saved = with_proofs(w.store(), save_job(w.table(), w.records(), "job", false)).jobs(0);
      for (const pb::SavedBlock& block : saved.blocks())
        folder[block.name()] = w.store().get({block.bucket(), block.index(), block.name()}).value();
      return Status();
    };
    cluster.at("a1", back_up).value();
    ASSERT_FALSE(saved.with_matrix());
    lose_all(), lose_proof();
    const auto restore = [&](Worker& w) {
      const RestoreServices services{w.table(), w.store(), w.members(), w.records()};
      for (const auto reply = restore_job(services, saved, false); const auto& wanted : reply.wanted()) {
        const pb::SavedBlock& block = wanted.block();
        restore_block(services, {wanted.into_bucket(), block.index(), block.name()}, folder.at(block.name()));
      }
      return Result(restore_job(services, saved, false).outcome());
    };
    EXPECT_EQ(cluster.at("a1", restore).value(), pb::RestoredJob::KNOWN);
    expect_only_its_own_entries_to_be_taken();
  });
}

TEST_F(SlabsSentAgain, KeepTheirProofForAsLongAsALoadCaseOfADeletedJobKeepsThem) {
  cluster.run([&] {
    solve();
    System load("case", kOrder, 3);
    load.submission.matrix_parts.reset(), load.submission.matrix_of = "job";
    const auto send_b = [&](Worker& w) {
      w.uploads().create("case", {kOrder}, "job", {}, {}, {}).value();
      return w.uploads().put_rhs_part(load.rhs);
    };
    cluster.at("a1", send_b).value(), cluster.commit("a1", load).value(),
        cluster.result("a1", "case").value();
    const auto look = [bucket = proof_bucket(job().matrix())](Worker& w) {
      return w.store().inventory(bucket, store::Redundancy::full, store::Pin::no);
    };
    const auto remove = [&](const std::string& id) {
      cluster.at("a1", [&](Worker& w) { return w.jobs().erase(id); }).value();
    };
    remove("job"), sleep_for(Seconds(300));
    EXPECT_EQ(cluster.at("a1", look)->size(), 2);
    remove("case");
    EXPECT_TRUE(world::eventually([&] { return cluster.at("a1", look)->empty(); }, Seconds(300)));
  });
}

// A known issue: it was evicted before the upgrade, and nothing that is left of it can tell.
TEST_F(SlabsSentAgain, CanBeForgedIfTheMatrixWasGoneBeforeItHadAProof) {
  bool is_refused = false;
  cluster.run([&] {
    solve_and_lose_all();
    lose_proof();
    put_cut(system, coded.cut_bytes()).value();
    EXPECT_TRUE(put_slab(system, coded.cut_sha256(), 1, coded.slab(1), coded.sum(1)));
    is_refused = !put_first(forgery);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

TEST_F(SlabsSentAgain, AreHeldToTheFirstFormBeforeTheCommitToo) {
  cluster.run([&] {
    send(system, coded);
    const Status taken = put_first(forgery);
    EXPECT_TRUE(!taken && taken.error().code == Code::conflict);
    EXPECT_TRUE(commit(system, coded));
  });
}

TEST_F(SlabsSentAgain, AreProvedThoughTheWorkersThatGotThemHaveRestarted) {
  cluster.run([&] {
    send(system, coded);
    for (const char* name : {"c1", "d2"})
      cluster.world.node(name).crash(), cluster.world.node(name).restart();
    const pb::StoredMatrix matrix = commit(system, coded)->matrix();
    const auto look = [&](Worker& w) { return w.store().inventory(proof_bucket(matrix)); };
    EXPECT_EQ(cluster.at("a1", look)->size(), 2);
  });
}

TEST_F(SlabsSentAgain, AreStoredInOnlyOneCoding) {
  cluster.run([&] {
    solve_and_lose_all();
    put_cut(system, coded.cut_bytes()).value(), put_first(coded, 0).value(), put_first(coded, 1).value();
    EXPECT_EQ(blocks().size(), 2);
  });
}

TEST_F(SlabsSentAgain, LeaveNothingBesideTheMatrixOnceTheyAreCommitted) {
  cluster.run([&] {
    solve_and_lose_all();
    put_cut(system, coded.cut_bytes()).value();
    for (const int form : {0, 1}) {
      for (Index i = 0; i < coded.cut().slabs(); ++i)
        put_slab(system, coded.cut_sha256(), i, coded.slab(i, form), coded.sum(i)).value();
    }
    cluster.at("b2", [&](Worker& w) { return w.uploads().put_matrix_part(other.parts[0]); }).value();
    commit(system, coded).value();
    EXPECT_TRUE(world::eventually([&] { return std::ssize(blocks()) == coded.cut().slabs() + 1; }));
  });
}

TEST_F(CodedUpload, NeverConfirmsBothASenderAndACommitThatDisagreeInARow) {
  const CodedMatrix late(
      numbers_of(other),
      {"job", pb::FLOAT64, {codec::strips_of_parts(kOrder, pb::FLOAT64), codec::Order::natural(kOrder)}});
  cluster.run([&] {
    cluster.upload("a1", system).value(), put_cut(system, late.cut_bytes()).value();
    System assembled = system;
    assembled.submission.assembled = true;
    assembled.submission.matrix_parts =
        cluster.at("a1", [&](Worker& w) { return w.uploads().assemble("job", system.submission.run); })
            ->digests;
    put_slab(system, late.cut_sha256(), 0, late.slab(0), late.sum(0)).value();
    const Result<pb::Job> job = cluster.commit("a1", assembled);
    EXPECT_TRUE(!job && job.error().code == Code::conflict);
  });
}

TEST_F(CodedUpload, TakesNoLosingCutOfWhichOnlyParityIsLeftForAPart) {
  const auto with_key = [](const std::string& key) {
    return codec::Cut(key, pb::FLOAT64,
                      {codec::strips_of_parts(kOrder, pb::FLOAT64), codec::Order::natural(kOrder)});
  };
  const CodedMatrix a(numbers_of(system), with_key("job"));
  const Buffer loser = Buffer::copy_of(with_key("other").encode());
  cluster.run([&] {
    send(system, a);
    const store::BlockId block{blocks()[0].id.bucket, a.cut().slabs(), sha256(loser.view())};
    cluster.at("a1", [&](Worker& w) { return w.store().put(block, loser); }).value();
    const std::vector<store::Holding> all = blocks();
    const std::vector<std::string> holders = std::ranges::find(all, block, &store::Holding::id)->holders;
    for (const std::string& holder : holders) cluster.world.node(holder).crash();
    std::string asked = "a1";
    for (const char* name : {"a2", "b1", "b2"}) asked = std::ranges::count(holders, asked) > 0 ? name : asked;
    sleep_for(Seconds(8));
    const auto assemble = [&](Worker& w) { return w.uploads().assemble("job", system.submission.run); };
    const Result<Completion> whole = cluster.once_at(asked, assemble);
    EXPECT_TRUE(whole) << whole.error().message;
  });
}

TEST_F(CodedUpload, IsLookedAtAgainIfASenderFinishesDuringItsCommit) {
  const CodedMatrix a(
      numbers_of(system),
      {"job", pb::FLOAT64, {codec::strips_of_parts(kOrder, pb::FLOAT64), codec::Order::natural(kOrder)}});
  cluster.run([&] {
    send(system, a);
    System unnamed = system;
    unnamed.submission.matrix_parts.reset();
    cluster.world.node("d1").pause();  // the look waits for it
    Result<pb::Job> committed = pb::Job(), finished = pb::Job();
    const auto commit_once = [&](Worker& w) { return w.uploads().commit(unnamed.submission); };
    const auto finish = [&](Worker& w) {
      sleep_for(Seconds(0.5));
      const Part& part = other.parts[0];
      w.uploads().put_matrix_part(part).value();
      return w.uploads().compare({"job", {kOrder}, part.run}, {});
    };
    side_by_side([&] { committed = cluster.once_at("a1", commit_once); },
                 [&] { finished = cluster.once_at("b1", finish), cluster.world.node("d1").resume(); });
    ASSERT_EQ(finished->state(), pb::UPLOADING);
    EXPECT_FALSE(committed);
    const Result<pb::Job> again = cluster.commit("a1", unnamed);
    EXPECT_TRUE(!again && again.error().code == Code::conflict);
  });
}

TEST_F(CodedUpload, MayFollowARawOneInItsRunWhosePartsAreThenErased) {
  cluster.run([&] {
    cluster.upload("a1", system).value(), send(system, coded);
    EXPECT_TRUE(commit(system, coded)->matrix().has_coding());
    EXPECT_TRUE(world::eventually([&] { return std::ssize(blocks()) == coded.cut().slabs() + 1; }));
  });
}

TEST_F(CodedUpload, MayBeFollowedByARawOneInItsRun) {
  cluster.run([&] {
    send(other, code(other)), cluster.upload("a1", system).value();
    System unnamed = system;
    unnamed.submission.matrix_parts.reset();
    EXPECT_EQ(cluster.commit("a1", unnamed)->input_digest(),
              input_digest(system.submission, manifest_of("job", *system.submission.matrix_parts)));
    EXPECT_TRUE(cluster.result("a1", "job"));
    EXPECT_FALSE(open(system).takes_slabs);
  });
}

TEST_F(CodedUpload, IsTheSameJobInAnotherCutOrInRawPartsAndNoOtherNumbersAre) {
  cluster.run([&] {
    send(system, coded);
    const Digest input = commit(system, coded)->input_digest();
    EXPECT_EQ(commit(system, code(system, 2))->input_digest(), input);
    EXPECT_EQ(cluster.commit("c1", system)->input_digest(), input);

    System one_bit_off = system;
    Part& last = one_bit_off.parts.back();
    last.bytes = Buffer::copy_of(last.bytes.view()), last.bytes.as<std::uint64_t>().back() ^= 1;
    one_bit_off.submission.matrix_parts->back() = sha256(last.bytes.view());
    EXPECT_EQ(cluster.commit("c1", one_bit_off).error().code, Code::conflict);
    for (const std::uint64_t seed : {1, 2})
      EXPECT_EQ(commit(one_bit_off, code(one_bit_off, seed)).error().code, Code::conflict);
  });
}

TEST_F(CodedUpload, HasALoadCaseThatMayBeRepeatedOnAnyJobWithItsNumbers) {
  cluster.run([&] {
    send(system, coded), commit(system, coded).value();
    const auto load_case_on = [&](const std::string& lender) {
      System load = sparse_system("case", 1);
      load.submission.matrix_parts.reset(), load.submission.matrix_of = lender;
      return cluster.at("a1",
                        [&](Worker& w) { return w.uploads().submit(load.submission, load.rhs.bytes, {}); });
    };
    const Digest input = load_case_on("job")->input_digest();
    for (const examples::Seed seed : {1, 2}) {
      const System raw = sparse_system(fmt::format("raw{}", seed), seed),
                   twin = sparse_system(fmt::format("coded{}", seed), seed);
      const CodedMatrix a(numbers_of(twin),
                          CodedMatrix::random_cut(twin.submission.job_id, kOrder, pb::FLOAT64, 5, 3));
      cluster.upload("a1", raw).value(), cluster.commit("a1", raw).value();
      send(twin, a), commit(twin, a).value();
      for (const System* lender : {&raw, &twin}) {
        const auto again = load_case_on(lender->submission.job_id);
        EXPECT_TRUE(seed == 1 ? again->input_digest() == input : again.error().code == Code::conflict);
      }
    }
  });
}

// A borrower could forge a slab of the same sum.
TEST_F(CodedUpload, ShowsItsCutToNoOtherUserWhoBorrowsIt) {
  cluster.run([&] {
    send(system, coded), commit(system, coded).value();
    System load = sparse_system("other/case", 1);
    load.submission.matrix_parts.reset(), load.submission.matrix_of = "job";
    cluster.at("a1", [&](Worker& w) { return w.uploads().submit(load.submission, load.rhs.bytes, {}); })
        .value();
    const auto ask_again = [](pb::Job& job) { return control::request_parts(job), Status(); };
    cluster.at("a1", [&](Worker& w) { return w.table().update("other/case", ask_again); }).value();
    const auto refusal = [](const auto& reply) { return reply.error().message.ends_with("takes no slabs"); };
    EXPECT_TRUE(refusal(put_slab(load, coded.cut_sha256(), 0, coded.slab(0), coded.sum(0))));
    EXPECT_TRUE(refusal(cluster.at("a1", [](Worker& w) { return w.uploads().cut_of("other/case", ""); })));
    EXPECT_FALSE(open(load).takes_slabs);
  });
}

TEST_F(CodedUpload, IsHeldToTheSharesOfSendersThatComeLate) {
  cluster.run([&] {
    send(system, coded), commit(system, coded).value();
    const auto compare = [&](const System& of) {
      pb::Share share;
      share.add_parts(3), share.add_parts(17);
      share.set_digest(sha256(of.parts[3].digest + of.parts[17].digest));
      return cluster.at("b2", [&](Worker& w) { return w.uploads().compare({"job", {kOrder}}, share); });
    };
    EXPECT_TRUE(compare(system));
    EXPECT_EQ(compare(other).error().code, Code::conflict);
  });
}

TEST_F(CodedUpload, ThatMeetsARawJobGoesByTheFingerprintOrElseIsToldToBeginAgain) {
  cluster.run([&] {
    System printed = system;
    printed.submission.fingerprint = sha256("its entries");
    cluster.upload("a1", printed).value();
    const Digest input = cluster.commit("a1", printed)->input_digest();
    EXPECT_EQ(commit(printed, coded)->input_digest(), input);
    EXPECT_EQ(commit(system, coded).error().code, Code::corrupt);
    EXPECT_EQ(put_cut(system, coded.cut_bytes()).error().code, Code::conflict);
  });
}

}  // namespace
}  // namespace farsolve::node
