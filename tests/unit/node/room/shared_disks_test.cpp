// What one upload must not be able to do to the disks that all users share.

#include "control/accounts/account_edits.hpp"
#include "control/jobs/provisional.hpp"
#include "core/api/job_id.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

constexpr Index kOrder = 640;
// Nine times as long as an idle claim may hold up others.
constexpr Seconds kPatience{90};

class SharedDisks : public testing::Test {
 protected:
  explicit SharedDisks(Index workers_per_site = 2) : cluster(1, workers_per_site) {
    cluster.settings.upload_expiry_s = 300;
    for (const char site : {'a', 'b', 'c', 'd'}) {
      for (Index i = 1; i <= workers_per_site; ++i) workers.push_back(fmt::format("{}{}", site, i));
    }
  }

  void resize_disks(double shares) {
    const double share = double(kOrder * kOrder * kNumberBytes) / double(workers.size());
    for (const std::string& name : workers)
      cluster.world.node(name).drive().set_capacity(Bytes(shares * share));
  }

  Bytes used() {
    Bytes sum = 0;
    for (const std::string& name : workers) sum += cluster.world.node(name).drive().used();
    return sum;
  }

  void give_ann_a_quota(Bytes quota) {
    const auto edit = [&](pb::Accounts& accounts) {
      control::enrol(accounts, "ann").set_max_stored_bytes(quota);
    };
    cluster.at("a1", [&](Worker& worker) { return worker.accounts().change(edit); }).value();
    const auto knows = [&](Worker& worker) {
      return Result(worker.table().owner("ann/job").max_stored_bytes() == quota);
    };
    for (const std::string& name : workers)
      ASSERT_TRUE(eventually([&] { return cluster.at(name, knows).value(); }));
  }

  Result<UploadPlan> create(const std::string& id, const Shape& shape, const std::string& matrix_of = {},
                            Sender sender = {}) {
    sender.run = run_called(run, id);
    return cluster.at("a1", [&](Worker& worker) {
      return worker.uploads().create(id, shape, matrix_of, owner_of(id), {}, sender);
    });
  }

  Status put(const Part& part) {
    return cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_matrix_part(part); });
  }

  Status put_pieces(const std::string& id, Index n, const std::vector<PieceRecord>& records) {
    const Buffer body = PieceRecord::join(records);
    return cluster.at("a1", [&](Worker& worker) {
      return worker.uploads().put_pieces({id, {n}, run_called(run, id)}, body);
    });
  }

  void erase(const std::string& id) {
    cluster.at("a1", [&](Worker& worker) { return worker.jobs().erase(id); }).value();
  }

  // As a client waits for room.
  static testing::AssertionResult succeeds_in_time(const std::function<void()>& attempt) {
    for (const Instant start = now();; sleep_for(Seconds(3))) {
      const Status outcome = capture(attempt);
      if (outcome) return testing::AssertionSuccess();
      if (now() - start > kPatience) return testing::AssertionFailure() << outcome.error().message;
    }
  }

  testing::AssertionResult is_taken(const System& system) {
    return succeeds_in_time([&] {
      create(system.submission.job_id, system.submission.shape).value();
      cluster.upload("a1", system.in_run(run)).value();
      cluster.commit("a1", system.in_run(run)).value();
    });
  }

  // Those columns of a part.
  static PieceRecord piece_of(const Part& part, Index first, Index end) {
    MatrixPiece piece = MatrixPiece::whole(part.shape.parts(), part.index);
    piece.columns = StridedRange::consecutive(first, end - first);
    const Buffer bytes = Buffer::allocate(PieceRecord::size_of(piece, pb::FLOAT64));
    double* to = bytes.as<double>().data() + PieceRecord::kHeaderSize / kNumberBytes;
    for (Index i = 0; i < piece.rows; ++i)
      to = std::copy_n(&part.bytes.as<double>()[i * part.shape.n + first], end - first, to);
    return PieceRecord::seal(piece, bytes);
  }

  Status put_columns(const System& system, Index first, Index end) {
    std::vector<PieceRecord> records;
    for (const Part& part : system.parts) records.push_back(piece_of(part, first, end));
    return put_pieces(system.submission.job_id, system.submission.shape.n, records);
  }

  std::vector<std::string> workers;
  std::string run;  // in which uploads are opened, and pieces and whole systems sent
  const System small{"bob/small", 50, 1};
  Cluster cluster;
};

TEST(StagedPieces, OneUsersTinyPiecesLeaveRoomForAnotherUsers) {
  constexpr Index kAtOnce = 65'536;
  // Single entries of part 0. Their digests only have to differ.
  const auto crumbs = [](Index n, Index count) {
    std::string records;
    for (Index i = 0; i < count; ++i) {
      const MatrixPiece piece{i % 63, 1, StridedRange::consecutive(i / 63, 1)};
      records += fmt::format("{:032}", i);
      records.append(reinterpret_cast<const char*>(&piece), sizeof piece).append(kNumberBytes, '\0');
    }
    return PieceRecord::split(Buffer::copy_of(records), {n});
  };
  world::World world;
  world::Node& node = world.add_node("a1", "a");
  world.run([&] {
    node.run([&] {
      StagedPieces staged(node.runtime(), node.disk());
      const auto add = [&](const std::string& id, Index n, Index count) {
        return capture([&] { staged.add({id, {n}}, crumbs(n, count)); });
      };
      add("ann/job", 2200, kAtOnce).value();
      for (Index i = 1; i < StagedPieces::kMostOfAll / kAtOnce; ++i)
        std::ignore = add("ann/job", 2200 - i, kAtOnce);
      // Not no_space, which would stop every later upload as well.
      EXPECT_EQ(add("ann/other", 2200, 1).error().code, Code::over_quota);
      for (Index i = 0; i < StagedPieces::kMostOfOneUpload / kAtOnce / 2; ++i)
        std::ignore = add("accomplice/job", 2200 - i, kAtOnce);
      const Status added = add("bob/job", 2200, 1);
      EXPECT_TRUE(added) << added.error().message;
    });
  });
}

TEST_F(SharedDisks, ALargeIdleUploadOutlivesANightUnlessItsRoomIsWanted) {
  constexpr Index kLarge = 12'000;
  const auto is_open = [&](const std::string& id) {
    return cluster.at("a1", [&](Worker& worker) { return worker.table().get(id); }).ok();
  };
  const Seconds expiry(cluster.settings.upload_expiry_s = 20);
  cluster.run([&] {
    resize_disks(10.0 * (kLarge / kOrder) * (kLarge / kOrder));
    give_ann_a_quota(100'000 * kMiB);
    for (const char* id : {"ann/large", "bob/large"}) create(id, {kLarge}).value();
    create("bob/small", {kOrder}).value();
    sleep_for(20 * expiry);
    EXPECT_TRUE(is_open("bob/large"));
    EXPECT_FALSE(is_open("bob/small") || is_open("ann/large"));
    sleep_for(6 * expiry);
    EXPECT_FALSE(is_open("bob/large"));

    create("bob/idle", {kLarge}).value();
    resize_disks(5.0 * (kLarge / kOrder) * (kLarge / kOrder));
    EXPECT_FALSE(create("eve/next", {kLarge}));
    EXPECT_TRUE(succeeds_in_time([&] { create("eve/next", {kLarge}).value(); }));
    // It has stored nothing, and so was only passed. This is what becomes of one that is in the way.
    const auto lapse = [](pb::Job& job) {
      return job.mutable_claim()->set_state(pb::Claim::LAPSED), Status();
    };
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("bob/idle", lapse); }).value();
    sleep_for(2 * expiry);
    EXPECT_FALSE(is_open("bob/idle"));
    EXPECT_TRUE(is_open("eve/next"));
  });
}

TEST_F(SharedDisks, AWaitingUploadThatSendsNothingHoldsUpNoOtherUser) {
  resize_disks(7.5);
  cluster.run([&] {
    create("ann/first", {kOrder}).value();
    ASSERT_FALSE(create("ann/second", {kOrder}));
    erase("ann/first");
    Scope ann;
    ann.spawn([&] {
      const auto touch = [](Worker& worker) { return worker.uploads().assemble("ann/second"); };
      for (;; sleep_for(Seconds(2))) std::ignore = cluster.at("a1", touch);
    });
    EXPECT_TRUE(is_taken(System("bob/job", kOrder, 1)));
  });
}

TEST_F(SharedDisks, AnUploadThatOnceMetFullDisksAndSendsNothingHoldsUpNoOtherUser) {
  const System stalled("ann/job", kOrder, 1);
  resize_disks(100);
  cluster.run([&] {
    create("ann/job", {kOrder}).value();
    resize_disks(0.01);
    ASSERT_EQ(put(stalled.parts[0]).error().code, Code::no_space);
    resize_disks(100);
    Scope ann;
    ann.spawn([&] {
      for (;; sleep_for(Seconds(2))) std::ignore = create("ann/job", {kOrder});
    });
    EXPECT_TRUE(is_taken(small));
  });
}

TEST_F(SharedDisks, AnUploadThatWaitsForAJobToEndIsNotPassed) {
  System slow("cat/slow", kOrder, 1);
  slow.submission.options.set_panel_width(1);
  resize_disks(7.5);
  cluster.run([&] {
    ASSERT_TRUE(is_taken(slow));
    cluster.world.conditions().work_time = Seconds(0.1);
    Scope ann;
    ASSERT_FALSE(create("ann/large", {kOrder}));
    ann.spawn([&] {
      for (;; sleep_for(Seconds(2))) std::ignore = create("ann/large", {kOrder});
    });
    for (int i = 0; i < 10; ++i, sleep_for(Seconds(3))) EXPECT_FALSE(create("bob/small", {50}));
  });
}

// The disks hold one claim, and not the pieces of most of a matrix beside it. They stay over half free.
class WaitingPieces : public SharedDisks {
 protected:
  static constexpr Index kSent = 600;

  WaitingPieces() { resize_disks(5.5), begin_run("first"); }

  void begin_run(const std::string& name) { first = first.in_run(run = name); }

  void leave_pieces() {
    create("ann/job", {kOrder}).value();
    put_columns(first, 0, kSent).value();
  }

  Status finish() {
    return capture([&] {
      put_columns(first, kSent, kOrder).value();
      cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(first.rhs); }).value();
      Submission unnamed = first.submission;
      unnamed.matrix_parts.reset();
      cluster.at("a1", [&](Worker& worker) { return worker.uploads().commit(unnamed); }).value();
    });
  }

  System first{"ann/job", kOrder, 1};
};

TEST_F(WaitingPieces, DoNotStandInTheWayOfTheirOwnUpload) {
  cluster.run([&] {
    leave_pieces();
    for (const Index n : {kOrder + 1, kOrder}) {
      begin_run(n == kOrder ? "first" : "rival");
      const auto plan = create("ann/job", {n});
      ASSERT_EQ(plan.ok(), n == kOrder) << "there is room for only one of the two";
      sleep_for(Seconds(15));
    }
    const Status finished = finish();
    EXPECT_TRUE(finished) << finished.error().message;
  });
}

TEST_F(WaitingPieces, NorWhenItAsksAgainAfterALapse) {
  cluster.run([&] {
    leave_pieces();
    const auto lapse = [](pb::Job& job) -> Status {
      job.mutable_claim()->set_state(pb::Claim::LAPSED);
      return {};
    };
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("ann/job", lapse); }).value();
    sleep_for(Seconds(15));
    const Status finished = finish();
    EXPECT_TRUE(finished) << finished.error().message;
  });
}

TEST_F(WaitingPieces, OfAnIdleUploadOutliveAnotherUsersWishForTheirRoom) {
  cluster.run([&] {
    leave_pieces();
    EXPECT_FALSE(is_taken(System("bob/job", kOrder, 1)));
    Status finished;
    EXPECT_TRUE(world::eventually([&] { return sleep_for(Seconds(2)), (finished = finish()).ok(); }))
        << finished.error().message;
    EXPECT_TRUE(is_taken(System("bob/job", kOrder, 1)));
  });
}

TEST_F(WaitingPieces, OfAnIdleUploadMakeWayForAnotherUserOnceItExpires) {
  cluster.run([&] {
    leave_pieces();
    sleep_for(Seconds(cluster.settings.upload_expiry_s + 90));  // and the looks that find it so
    EXPECT_TRUE(is_taken(System("bob/job", kOrder, 1)));
  });
}

TEST_F(WaitingPieces, OfAnEarlierShapeMakeWayForTheNewOne) {
  cluster.run([&] {
    begin_run("~first"), leave_pieces();
    begin_run("second");
    EXPECT_TRUE(is_taken(System("ann/job", kOrder + 1, 1)));
    EXPECT_TRUE(cluster.result("a1", "ann/job"));
  });
}

TEST_F(WaitingPieces, OutliveAnotherShapeWhileSomebodyElseAsksForRoom) {
  cluster.run([&] {
    leave_pieces();
    begin_run("rival");
    ASSERT_EQ(create("ann/job", {kOrder + 1}).error().code, Code::no_space);
    const auto shape = [](Worker& worker) { return worker.table().get("ann/job"); };
    ASSERT_EQ(cluster.at("a1", shape)->n(), kOrder + 1);
    begin_run("first");
    cluster.at("b1", [](Worker& worker) { return worker.store().make_room(kGiB), Status(); }).value();
    sleep_for(Seconds(15));
    create("ann/job", {kOrder}).value();
    const Status finished = finish();
    EXPECT_TRUE(finished) << finished.error().message;
  });
}

TEST_F(WaitingPieces, OfAnActiveUploadStayWhileAnotherUserWaits) {
  cluster.run([&] {
    leave_pieces();
    for (int i = 0; i < 20; ++i, sleep_for(Seconds(2))) {
      put_columns(first, kSent + i, kSent + i + 1).value();
      std::ignore = create("bob/job", {kOrder});
    }
    EXPECT_TRUE(succeeds_in_time([&] { finish().value(); }));
  });
}

// A sender has left the pieces of most of a matrix, and the disks do not hold a second matrix beside them.
class AbandonedPieces : public WaitingPieces {
 protected:
  AbandonedPieces() { resize_disks(4.9); }

  pb::Claim claim() {
    return cluster.at("a1", [](Worker& worker) { return worker.table().get("ann/job"); })->claim();
  }

  // For as long as it takes to look for the reason several times.
  void meet_full_disks() {
    resize_disks(0.01);
    for (int i = 0; i < 25; ++i, sleep_for(Seconds(3))) ASSERT_FALSE(put_columns(first, kSent, kOrder));
    resize_disks(100);
  }
};

TEST_F(AbandonedPieces, MakeWayForTheSameMatrixInWholeParts) {
  cluster.run([&] {
    begin_run("~first"), leave_pieces();
    begin_run("second");
    create("ann/job", {kOrder}).value();
    ASSERT_TRUE(is_taken(first));
    EXPECT_TRUE(cluster.result("a1", "ann/job"));
  });
}

TEST_F(AbandonedPieces, MakeWayForAnotherMatrixInWholeParts) {
  cluster.run([&] {
    begin_run("~first"), leave_pieces();
    begin_run("second");
    create("ann/job", {kOrder}).value();
    ASSERT_TRUE(is_taken(System("ann/job", kOrder, 2)));
    EXPECT_TRUE(cluster.result("a1", "ann/job"));
  });
}

TEST_F(AbandonedPieces, MakeWayForPiecesThatAreCutDifferently) {
  cluster.run([&] {
    begin_run("~first"), leave_pieces();
    begin_run("~second");
    create("ann/job", {kOrder}).value();
    std::ignore = put_columns(first, 1, kSent);
    begin_run("third");
    create("ann/job", {kOrder}).value();
    ASSERT_TRUE(succeeds_in_time([&] {
      for (Index column = 0; column < kSent; column += 100) put_columns(first, column, column + 100).value();
    }));
    EXPECT_TRUE(succeeds_in_time([&] { finish().value(); }));
  });
}

TEST_F(AbandonedPieces, MakeWayThoughAllPiecesFitAndOnlyTheirPartsDoNot) {
  resize_disks(6);
  cluster.run([&] {
    begin_run("~first"), leave_pieces();
    begin_run("~second");
    create("ann/job", {kOrder}).value();
    put_columns(first, 1, kSent).value();
    begin_run("third");
    create("ann/job", {kOrder}).value();
    EXPECT_TRUE(succeeds_in_time([&] {
      for (Index column = 0; column < kSent; column += 100) put_columns(first, column, column + 100).value();
      finish().value();
    }));
  });
}

TEST_F(AbandonedPieces, ThatAreFlushedKeepALaterRunWaitingAndOutliveIt) {
  cluster.run([&] {
    leave_pieces();
    begin_run("second");
    EXPECT_FALSE(is_taken(System("ann/job", kOrder, 2)));
    EXPECT_EQ(claim().state(), pb::Claim::GRANTED);  // so it has filled no disk
    begin_run("first");
    create("ann/job", {kOrder}).value();
    EXPECT_TRUE(succeeds_in_time([&] { finish().value(); }));
  });
}

TEST_F(AbandonedPieces, ThatAreFlushedMakeWayOnceTheirRunIsEnded) {
  cluster.run([&] {
    leave_pieces();
    begin_run("second");
    ASSERT_FALSE(create("ann/job", {kOrder}));
    const auto end = [](Worker& w) { return w.uploads().end_run("ann/job", run_called("first", "ann/job")); };
    cluster.at("b1", end).value();
    ASSERT_TRUE(is_taken(System("ann/job", kOrder, 2)));
    EXPECT_TRUE(cluster.result("a1", "ann/job"));
  });
}

TEST_F(AbandonedPieces, ThatAreFlushedMakeWayOnceTheyHaveExpired) {
  cluster.run([&] {
    leave_pieces();
    begin_run("second");
    const Instant start = now();
    const Seconds expiry(cluster.settings.upload_expiry_s);
    while (!create("ann/job", {kOrder}) && now() - start < 2 * expiry) sleep_for(Seconds(3));
    EXPECT_GT(now() - start, expiry);
    ASSERT_TRUE(is_taken(System("ann/job", kOrder, 2)));
    EXPECT_TRUE(cluster.result("a1", "ann/job"));
  });
}

TEST_F(AbandonedPieces, ThoseThatWereSentOnceOutliveFullDisks) {
  cluster.run([&] {
    leave_pieces();
    meet_full_disks();
    EXPECT_EQ(claim().grants(), 1);
    const Status finished = finish();
    EXPECT_TRUE(finished) << finished.error().message;
  });
}

TEST_F(AbandonedPieces, AndSoDoThoseWhoseHeadersTakeMoreThanWasClaimed) {
  resize_disks(100);
  cluster.run([&] {
    create("ann/job", {kOrder}).value();
    for (const Part& part : first.parts) {
      std::vector<PieceRecord> records;
      for (Index column = 0; column < kSent; ++column) records.push_back(piece_of(part, column, column + 1));
      put_pieces("ann/job", kOrder, records).value();
    }
    meet_full_disks();
    EXPECT_EQ(claim().grants(), 1);
    const Status finished = finish();
    EXPECT_TRUE(finished) << finished.error().message;
  });
}

// A file of pieces stays until its last piece goes, and after a restart all of them count again. Few parts
// share a file in a matrix as small as this, so the others' pieces are put back.
TEST_F(AbandonedPieces, AndThoseThatARestartFindsBesideTheirOwnParts) {
  resize_disks(100);
  cluster.run([&] {
    leave_pieces();
    for (const Part& part : first.parts) {
      if (part.index % 4 != 0) put_pieces("ann/job", kOrder, {piece_of(part, kSent, kOrder)}).value();
    }
    sleep_for(Seconds(10));
    for (const std::string& name : workers) cluster.world.node(name).crash();
    for (const std::string& name : workers) cluster.world.node(name).restart();
    ASSERT_TRUE(eventually([&] { return cluster.formed(); }));
    put_columns(first, 0, kSent).value();
    meet_full_disks();
    EXPECT_EQ(claim().grants(), 1);
    const Status finished = finish();
    EXPECT_TRUE(finished) << finished.error().message;
  });
}

TEST_F(AbandonedPieces, AndThoseWhosePartsFitOnlyOnSomeDisks) {
  resize_disks(100);
  cluster.run([&] {
    leave_pieces();
    for (const char* name : {"a1", "a2", "b1", "b2", "c1"}) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_capacity(drive.used() + drive.used() / 4);
    }
    put_columns(first, kSent, kOrder).value();
    Submission unnamed = first.submission;
    unnamed.matrix_parts.reset();
    const auto commit = [&](Worker& worker) { return worker.uploads().commit(unnamed); };
    for (int i = 0; i < 25; ++i, sleep_for(Seconds(3))) ASSERT_FALSE(cluster.at("a1", commit));
    resize_disks(100);
    EXPECT_EQ(claim().grants(), 1);
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(first.rhs); }).value();
    EXPECT_TRUE(succeeds_in_time([&] { cluster.at("a1", commit).value(); }));
  });
}

TEST_F(AbandonedPieces, AndThoseWhosePartsTakeMoreThanWasClaimedOnUnevenDisks) {
  resize_disks(8);
  cluster.run([&] {
    leave_pieces();
    for (const char* name : {"a1", "a2", "b1", "b2"}) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_capacity(drive.used() * 13 / 10);
    }
    put_columns(first, kSent, kOrder).value();
    Submission unnamed = first.submission;
    unnamed.matrix_parts.reset();
    const auto commit = [&](Worker& worker) { return worker.uploads().commit(unnamed); };
    for (int i = 0; i < 25; ++i, sleep_for(Seconds(3))) ASSERT_FALSE(cluster.at("a1", commit));
    resize_disks(100);
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(first.rhs); }).value();
    const auto committed = succeeds_in_time([&] { cluster.at("a1", commit).value(); });
    EXPECT_TRUE(committed);
  });
}

TEST_F(SharedDisks, PiecesCountAgainstTheQuota) {
  constexpr Bytes kQuota = 400'000;
  cluster.run([&] {
    give_ann_a_quota(kQuota);
    const Bytes before = used();
    create("ann/hoard", {210}).value();
    for (Index n = 210; n > 205 && create("ann/hoard", {n}); --n) {
      for (int copy = 1; copy <= 8; ++copy) std::ignore = put_columns(System("ann/hoard", n, copy), 0, n - 1);
      run = std::to_string(n);
    }
    // Three times the charge, in up to four copies, and as much again to spare.
    eventually([&] { return used() - before <= 24 * kQuota; }, kPatience);
    EXPECT_LE(used() - before, 24 * kQuota);
  });
}

TEST_F(SharedDisks, PiecesThatAreSmallBesideTheQuotaAreNotCancelled) {
  cluster.run([&] {
    give_ann_a_quota(100 * kGiB);
    create("ann/job", {210}).value();
    const System system("ann/job", 210, 1);
    for (Index end = 203; end < 210; ++end) put_columns(system, 0, end).value();
  });
}

TEST_F(SharedDisks, AMatrixThatFillsTheQuotaCanComeInPiecesTwice) {
  System system = System("ann/job", 210, 1).in_run(run = "run");
  system.submission.matrix_parts.reset();
  cluster.run([&] {
    give_ann_a_quota(system.submission.shape.matrix_size() + 2 * system.rhs.bytes.size());
    create("ann/job", {210}).value();
    put_columns(system, 0, 209).value();
    for (Index first = 0; first < 210; first += 30) put_columns(system, first, first + 30).value();
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
    EXPECT_TRUE(cluster.commit("a1", system));
  });
}

TEST_F(SharedDisks, LoadCasesThatAreOpenedAtOnceKeepOneMatrixOfAQuotasSize) {
  cluster.run([&] {
    give_ann_a_quota(40'000);
    for (const char* id : {"ann/0", "ann/1", "ann/2"}) {
      ASSERT_TRUE(is_taken(System(id, 64, 1)));
      cluster.result("a1", id).value();
    }
    std::vector<std::string> kept;
    for_each_index(3, 3, [&](Index i) {
      const std::string id = fmt::format("ann/{}", i);
      const auto open = [&](Worker& worker) { return worker.uploads().create(id + "-again", {64}, id); };
      if (cluster.at(workers[2 * i], open)) kept.push_back(id);
    }).value();
    ASSERT_EQ(kept.size(), 1);
    EXPECT_TRUE(create("ann/another", {64}, kept[0]));
  });
}

TEST_F(SharedDisks, OpenUploadsKeepNoMoreMatricesThanTheQuotaHolds) {
  constexpr Index kSmaller = 320;
  resize_disks(7.5);
  cluster.run([&] {
    give_ann_a_quota(1'000'000);
    std::vector<std::string> pinned;
    const auto ask_for = [&](const std::string& id) { return create(id + "-again", {kSmaller}, id); };
    Scope ann;
    ann.spawn([&] {
      for (;; sleep_for(Seconds(2))) {
        for (const std::string& id : std::vector(pinned)) std::ignore = ask_for(id);
      }
    });
    while (pinned.size() < 12) {
      const std::string id = fmt::format("ann/{}", pinned.size());
      if (!is_taken(System(id, kSmaller, 1))) {
        std::ignore = cluster.at("a1", [&](Worker& worker) { return worker.jobs().erase(id); });
        break;
      }
      cluster.result("a1", id).value();
      if (!ask_for(id)) break;
      pinned.push_back(id);
    }
    EXPECT_TRUE(is_taken(System("bob/job", kOrder, 1))) << pinned.size() << " are kept";
  });
}

TEST_F(SharedDisks, ADeletedJobsPartsAreCollectedThoughTheyArePolled) {
  const Shape shape{64, 2000};
  const Buffer b = Buffer::copy_of(std::string(shape.rhs_size(), '\1'));
  const Part rhs{"ann/job", shape, 0, sha256(b.view()), b};
  cluster.run([&] {
    const Bytes before = used();
    create("ann/job", shape).value();
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(rhs); }).value();
    erase("ann/job");
    Scope ann;
    ann.spawn([&] {
      const auto poll = [](Worker& worker) { return worker.uploads().stored_parts("ann/job"); };
      for (;; sleep_for(Seconds(1))) std::ignore = cluster.at("b1", poll);
    });
    eventually([&] { return used() - before < b.size(); }, kPatience);
    EXPECT_LT(used() - before, b.size());
  });
}

TEST_F(SharedDisks, AnAbandonedUploadsPartsMakeWayForOtherDataUnderItsId) {
  const System abandoned("ann/job", kOrder, 1), corrected("ann/job", kOrder, 2);
  resize_disks(7);
  cluster.run([&] {
    create("ann/job", {kOrder}).value();
    for (const Part& part : std::span(abandoned.parts).first(abandoned.parts.size() - 1)) put(part).value();
    EXPECT_TRUE(is_taken(corrected));
  });
}

TEST_F(SharedDisks, AJobWhoseParityNoLongerFitsHoldsUpNoOtherUser) {
  System large("ann/large", kOrder, 1);
  large.submission.rereadable = true;
  cluster.settings.defer_parity_from_n = kOrder;
  resize_disks(4.5);
  cluster.run([&] {
    create("ann/large", {kOrder}, {}, {.rereadable = true}).value();
    for (const Part& part : large.parts) put(part).value();
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(large.rhs); }).value();
    for (const char* name : {"d1", "d2"}) cluster.world.node(name).crash();
    std::ignore = cluster.commit("a1", large);
    EXPECT_TRUE(is_taken(small));
  });
}

// As a client that stays: it sends its parts again when the job asks for them.
class StayingSender : public SharedDisks {
 protected:
  StayingSender() {
    large.submission.rereadable = true;
    cluster.settings.defer_parity_from_n = kOrder;
  }

  void send(const System& system) {
    create("ann/large", {kOrder}, {}, {.rereadable = true}).value();
    for (const Part& part : system.parts) put(part).value();
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
  }

  testing::AssertionResult gets_acknowledged() {
    for (const Instant start = now();; sleep_for(Seconds(3))) {
      const pb::Job job =
          cluster.at("a1", [](Worker& worker) { return worker.table().get("ann/large"); }).value();
      if (control::is_acknowledged(job)) return testing::AssertionSuccess();
      if (now() - start > 2 * kPatience) return testing::AssertionFailure() << job.reason();
      if (job.state() != pb::UPLOADING && !job.takes_parts_again()) continue;
      std::ignore = capture([&] { send(large), cluster.commit("a1", large).value(); });
    }
  }

  System large{"ann/large", kOrder, 1};
};

TEST_F(StayingSender, AnAbandonedUploadsPartsMakeWayForTheParityOfOtherData) {
  resize_disks(5.2);
  cluster.run([&] {
    send(System("ann/large", kOrder, 2));
    EXPECT_TRUE(gets_acknowledged());
    EXPECT_TRUE(cluster.result("a1", "ann/large"));
  });
}

TEST_F(StayingSender, AnAbandonedUploadsLargeBMakesWayToo) {
  const Shape shape{128, 1000};
  const Buffer b = Buffer::copy_of(std::string(shape.rhs_size(), '1'));
  resize_disks(4.7);
  cluster.run([&] {
    run = "abandoned";
    create("ann/large", shape, {}, {.rereadable = true}).value();
    const Part part{"ann/large",      shape, 0,
                    sha256(b.view()), b,     run_called(std::exchange(run, ""), "ann/large")};
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(part); }).value();
    send(large);
    cluster.commit("a1", large).value();
    EXPECT_TRUE(gets_acknowledged());
    EXPECT_TRUE(cluster.result("a1", "ann/large"));
  });
}

TEST_F(StayingSender, AJobThatStoodAsideIsAcknowledgedOnceTheSiteIsBack) {
  resize_disks(4.5);
  cluster.run([&] {
    send(large);
    for (const char* name : {"d1", "d2"}) cluster.world.node(name).crash();
    cluster.commit("a1", large).value();
    EXPECT_TRUE(is_taken(small));
    for (const char* name : {"d1", "d2"}) cluster.world.node(name).restart();
    EXPECT_TRUE(gets_acknowledged());
    EXPECT_TRUE(cluster.result("a1", "ann/large"));
  });
}

TEST_F(SharedDisks, AnUploadThatNoLongerFitsHoldsUpNoOtherUserAndGoesOnOnceTheSiteIsBack) {
  const System large("ann/large", kOrder, 1);
  resize_disks(4.5);
  cluster.run([&] {
    create("ann/large", {kOrder}).value();
    for (const char* name : {"d1", "d2"}) cluster.world.node(name).crash();
    {
      Scope ann;
      ann.spawn([&] {
        for (const Part& part : large.parts) {
          while (!put(part)) sleep_for(Seconds(2));
        }
      });
      const auto get = [](Worker& worker) { return worker.table().get("ann/large"); };
      ASSERT_TRUE(eventually([&] { return cluster.at("a1", get)->claim().state() == pb::Claim::STALLED; }));
      EXPECT_TRUE(is_taken(small));
    }
    for (const char* name : {"d1", "d2"}) cluster.world.node(name).restart();
    EXPECT_TRUE(is_taken(large));
  });
}

// Its first failure makes the sender drop its other requests.
TEST_F(SharedDisks, AnAbandonedUploadsPartsMakeWayThoughManyNewOnesComeAtOnce) {
  const System abandoned("ann/job", kOrder, 1), corrected("ann/job", kOrder, 2);
  resize_disks(6.3);
  cluster.run([&] {
    create("ann/job", {kOrder}).value();
    for (const Part& part : std::span(abandoned.parts).first(abandoned.parts.size() * 3 / 4))
      put(part).value();
    EXPECT_TRUE(is_taken(corrected));
    EXPECT_TRUE(cluster.result("a1", "ann/job"));
  });
}

TEST_F(SharedDisks, PiecesThatCompleteEveryPartAtOnceFitTheSmallestDisks) {
  constexpr Index kTimes = 3, kLarger = kTimes * kOrder;  // so that pages count for little
  System system = System("ann/job", kLarger, 1).in_run(run = "run");
  system.submission.matrix_parts.reset();
  resize_disks(4.3 * kTimes * kTimes);
  cluster.run([&] {
    create("ann/job", {kLarger}).value();
    put_columns(system, 0, kLarger - 40).value();
    put_columns(system, kLarger - 40, kLarger).value();
    EXPECT_TRUE(succeeds_in_time([&] {
      cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
      cluster.commit("a1", system).value();
    }));
  });
}

// The parameter is the disks' size, in hundredths of a share.
class TinyDisks : public SharedDisks, public testing::WithParamInterface<int> {};

TEST_P(TinyDisks, AMatrixInPiecesIsSolvedOrRefusedAtOnce) {
  constexpr int kSmallestThatFit = 481;
  System system = System("ann/job", kOrder, 1).in_run(run = "run");
  system.submission.matrix_parts.reset();
  resize_disks(GetParam() / 100.0);
  cluster.run([&] {
    create("ann/job", {kOrder}).value();
    if (GetParam() < kSmallestThatFit) {
      const Status first = put_columns(system, 0, kOrder - 40);
      ASSERT_FALSE(first);
      EXPECT_EQ(first.error().code, Code::invalid);
      EXPECT_TRUE(first.error().message.find("send the whole matrix") != std::string::npos)
          << first.error().message;
      EXPECT_TRUE(is_taken(System("ann/job", kOrder, 1)));
    } else {
      EXPECT_TRUE(succeeds_in_time([&] {
        put_columns(system, 0, kOrder - 40).value();
        put_columns(system, kOrder - 40, kOrder).value();
        cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
        cluster.commit("a1", system).value();
      }));
    }
    EXPECT_TRUE(cluster.result("a1", "ann/job"));
  });
}

INSTANTIATE_TEST_SUITE_P(Sizes, TinyDisks, testing::Values(435, 480, 481, 490));

// With so few, the pieces of several parts share a file, as those of a large matrix do anywhere.
class FourSharedDisks : public SharedDisks {
 protected:
  FourSharedDisks() : SharedDisks(1) {}
};

TEST_F(FourSharedDisks, AMatrixThatWasGrantedRoomCanComeInPieces) {
  System system = System("ann/job", kOrder, 1).in_run(run = "run");
  system.submission.matrix_parts.reset();
  resize_disks(3);
  cluster.run([&] {
    create("ann/job", {kOrder}).value();
    std::size_t sent = 0;
    put_columns(system, 0, kOrder - 40).value();
    const auto send = [&] {
      // The sender of the last columns is slow, and works down its rows.
      for (; sent < system.parts.size(); ++sent, sleep_for(Seconds(0.5)))
        put_pieces("ann/job", kOrder, {piece_of(system.parts[sent], kOrder - 40, kOrder)}).value();
      cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
      cluster.commit("a1", system).value();
    };
    EXPECT_TRUE(succeeds_in_time(send));
  });
}

}  // namespace
}  // namespace farsolve::node
