#include "control/voter/old_database.hpp"

#include <fstream>

#include "control/etcd/value_checksum.hpp"
#include "control/voter/database_space.hpp"
#include "farsolve/etcd_upkeep.pb.h"
#include "tests/unit/control/voter/lone_etcd.hpp"

namespace farsolve::control {
namespace {

class OldDatabases : public LoneEtcd {
 protected:
  // Kills etcd as soon as the body has ended.
  void with_member(const std::filesystem::path& seed, const std::function<void()>& body) {
    const EtcdProcess process(loop, {.self = voter,
                                     .folder = files.member_folder(),
                                     .run_folder = files.run_folder(),
                                     .members = {voter},
                                     .token = this_runtime().random(),
                                     .seed = seed});
    until([&] { return commit({}).ok(); });
    body();
  }

  // Each write holds only if the one before it was made, and made once.
  Revision write_a_chain() {
    files.note_vote({});
    Revision last = commit({.reads = {{KeyRange::only("chain")}}})->single(0).modified;
    for (int i = 0; i < 20; ++i) last = commit({{{"chain", last}}, {{"chain", "link"}}})->revision;
    return commit({.puts = {{"unconditional", ""}}})->revision;
  }

  // The database's file is put back to where it was before those writes.
  Revision write_a_chain_only_to_the_log() {
    const std::filesystem::path file = files.member_folder() / kEtcdDatabase, copy = folder / "earlier";
    Revision last = 0;
    with_member({}, [&] {
      etcd.call("/etcdserverpb.Maintenance/Defragment", pb::etcd::Nothing(), Seconds(60));  // saves the file
      copy_file(file, copy);
      last = write_a_chain();
    });
    std::filesystem::rename(copy, file);
    files.clear_member_folder();
    return last;
  }

  pb::DatabaseFacts examine() {
    files.clear_member_folder();
    return open_in_private(loop, files, voter, {})->examine({});
  }

  VoterFiles files{folder / "data"};
};

TEST_F(OldDatabases, HaveTheVeryLastCommitBeforeAKillHoweverOftenTheyAreOpened) {
  block_on(loop, [&] {
    for (int round = 0; round < 3; ++round) {
      Revision last = 0;
      with_member(round == 0 ? "" : files.old_database(), [&] { last = write_a_chain(); });
      EXPECT_EQ(last, 1 + 21 * (round + 1));
      EXPECT_EQ(examine().revision(), last);
      EXPECT_EQ(examine().revision(), last);
    }
  });
}

TEST_F(OldDatabases, LoseNoCommitWhenTheirLogGoesToMakeRoom) {
  block_on(loop, [&] {
    const Revision last = write_a_chain_only_to_the_log();
    EXPECT_FALSE(files.make_room(Bytes(1) << 60));
    EXPECT_FALSE(exists(folder / "data/old-etcd" / kEtcdLog));
    for (int i = 0; i < 2; ++i) EXPECT_EQ(examine().revision(), last);
    EXPECT_FALSE(exists(folder / "data/old-etcd/log-tail"));
  });
}

// The replacement is stopped after the log has gone, by a folder in the database's place.
TEST_F(OldDatabases, LoseNoCommitToAPowerCutWhileTheyAreReplaced) {
  block_on(loop, [&] {
    const Revision last = write_a_chain_only_to_the_log();
    const std::filesystem::path old = folder / "data/old-etcd";
    copy(old, folder / "before", std::filesystem::copy_options::recursive);
    ASSERT_EQ(examine().revision(), last);
    const std::filesystem::path replayed = files.new_scratch();
    std::filesystem::rename(files.old_database(), replayed);
    remove_all(old);
    std::filesystem::rename(folder / "before", old);

    std::filesystem::rename(files.old_database(), folder / "lagging");
    create_directory(files.old_database());
    EXPECT_FALSE(capture([&] { files.replace_old_database(replayed); }));
    remove(files.old_database());
    std::filesystem::rename(folder / "lagging", files.old_database());
    EXPECT_EQ(examine().revision(), last);
  });
}

TEST_F(OldDatabases, AreNotDisplacedByThatOfAMemberThatNeverVoted) {
  block_on(loop, [&] {
    Revision last = 0;
    with_member({}, [&] { last = write_a_chain(); });
    files.clear_member_folder();
    with_member({}, [] {});
    EXPECT_EQ(examine().revision(), last);
  });
}

TEST_F(OldDatabases, ThatAreMissingOrNoiseHaveNoRevision) {
  block_on(loop, [&] {
    EXPECT_EQ(examine().revision(), 0);
    with_member({}, [&] { write_a_chain(); });
    std::ofstream(files.member_folder() / kEtcdDatabase) << std::string(64 * kKiB, '\xff');
    EXPECT_EQ(examine().revision(), 0);
  });
}

TEST_F(OldDatabases, ThatEndFarBeyondTheirLatestEntryHaveNoRevision) {
  block_on(loop, [&] {
    with_member({}, [&] { write_a_chain(); });
    ASSERT_EQ(examine().revision(), 22);
    std::ifstream file(files.old_database());
    std::string bytes(std::istreambuf_iterator<char>(file), {});
    const std::string last_key = std::string(7, '\0') + char(22) + '_';
    for (auto at = bytes.find(last_key); at != bytes.npos; at = bytes.find(last_key)) bytes[at + 2] ^= 1;
    std::ofstream(files.old_database()) << bytes;
    EXPECT_EQ(examine().revision(), 0);
  });
}

TEST_F(OldDatabases, WithOneDamagedValueHaveNoRevision) {
  block_on(loop, [&] {
    const std::string job = with_checksum("a label"), epoch = "987654321";
    with_member({}, [&] { commit({.puts = {{"job", job}, {"epoch", epoch}}}).value(), write_a_chain(); });
    ASSERT_GT(examine().revision(), 0);
    std::ifstream file(files.old_database());
    const std::string sound(std::istreambuf_iterator<char>(file), {});
    for (const std::string& place : {job, job.substr(2), job.substr(3), std::string("a label"), epoch}) {
      std::string bytes = sound;
      for (auto at = bytes.find(place); at != bytes.npos; at = bytes.find(place)) bytes[at] ^= 64;
      std::ofstream(files.old_database()) << bytes;
      EXPECT_EQ(examine().revision(), 0) << place;
    }
  });
}

TEST_F(OldDatabases, WithADamagedKeyOrPlainValueHaveNoRevision) {
  block_on(loop, [&] {
    with_member({}, [&] { commit({.puts = {{"seeded-key", "seeded-value"}}}).value(), write_a_chain(); });
    ASSERT_GT(examine().revision(), 0);
    Revision last = 0;
    with_member(files.old_database(), [&] {
      std::string renewed_in;
      files.renew_entry_sums(etcd, renewed_in);
      commit({.puts = {{"logged-key", "logged-value"}}}).value();
      pb::etcd::Put by_hand;
      by_hand.set_key("by hand");
      etcd.call("/etcdserverpb.KV/Put", by_hand, Seconds(60));
      etcd.call("/etcdserverpb.Maintenance/Defragment", pb::etcd::Nothing(), Seconds(60));  // saves the file
      last = write_a_chain();
    });
    for (int i = 0; i < 2; ++i) ASSERT_EQ(examine().revision(), last);
    std::ifstream file(files.old_database());
    const std::string sound(std::istreambuf_iterator<char>(file), {});
    for (const char* place : {"seeded-key", "seeded-value", "logged-key", "logged-value"}) {
      std::string bytes = sound;
      for (auto at = bytes.find(place); at != bytes.npos; at = bytes.find(place)) bytes[at] ^= 1;
      std::ofstream(files.old_database()) << bytes;
      EXPECT_EQ(examine().revision(), 0) << place;
    }
  });
}

TEST_F(OldDatabases, HaveTheCommitsAfterAnAlarmWhoseEndIsOnlyInTheLog) {
  block_on(loop, [&] {
    const std::filesystem::path file = files.member_folder() / kEtcdDatabase, copy = folder / "with-alarm";
    Revision last = 0;
    with_member({}, [&] {
      pb::etcd::Alarm alarm;
      alarm.set_action(pb::etcd::Alarm::Action(1)), alarm.set_kind(pb::etcd::Alarm::NO_SPACE);  // raises it
      alarm.set_member_id(1);
      etcd.call("/etcdserverpb.Maintenance/Alarm", alarm, Seconds(60));
      etcd.call("/etcdserverpb.Maintenance/Defragment", pb::etcd::Nothing(), Seconds(60));  // saves the file
      copy_file(file, copy);
      clear_alarms(etcd);
      last = write_a_chain();
    });
    std::filesystem::rename(copy, file);
    EXPECT_EQ(examine().revision(), last);
  });
}

}  // namespace
}  // namespace farsolve::control
