#pragma once

#include <filesystem>
#include <optional>

#include "control/voter/entry_sums.hpp"
#include "control/voter/member_host.hpp"
#include "core/disk/folder_disk.hpp"
#include "farsolve/etcd.pb.h"

namespace farsolve::control {

// A voter's data folder. etcd never starts again on what it has left there. Calls may wait in a fiber, and
// throw Failure.
//
//   etcd/          the running member's files, and its charter and entry sums once it has voted
//   old-etcd/      the files of the last member that voted, which may seed the next cluster
//   scratch/       a seed that is being fetched, and a copy of the old database that is being examined
//   damaged-etcd/  the last few databases that were found damaged
class VoterFiles {
 public:
  explicit VoterFiles(const std::filesystem::path& data_dir);

  std::filesystem::path member_folder() const;
  // For one etcd's sockets. Beside the data folder, since tools that copy a folder trip over them.
  std::filesystem::path run_folder() const;
  // A path that does not exist yet.
  std::filesystem::path new_scratch() const;

  // While no member runs: makes room for the next, and keeps the best database. Never waits.
  void clear_member_folder() const;
  // While no etcd runs. Returns whether the disk has room for a member with that seed, and for one with the
  // old database. If need be the old log goes, but none of its commits: they may be the last copies.
  bool make_room(Bytes seed = 0);
  // None if the file system does not say how much is free.
  std::optional<Bytes> free_space();
  std::optional<Bytes> largest_seed();
  void set_damaged_member_aside() const;
  void note_vote(const pb::Charter& charter);
  void renew_entry_sums(const OwnEtcd& etcd, std::string& renewed_in);
  // Returns the file.
  std::filesystem::path fetch_seed(const MemberHost::Start& start);
  void clear_scratch();

  std::filesystem::path old_database() const;
  std::optional<EntrySums> sums_of_old_database();
  std::vector<pb::etcd::Txn> tail_of_old_log();
  // With a copy that has been given that tail.
  void replace_old_database(const std::filesystem::path& scratch);
  // Those that take no etcd to find. The size is 0 if there is no database.
  pb::DatabaseFacts facts_of_old_database();
  Buffer read_old_database(Bytes offset, Bytes size);
  // Only once a cluster with a leader has taken its place.
  void drop_old_database();

 private:
  bool has_room(Bytes seed);
  void finish_replacement();
  Bytes size_of_old_database() const;

  const std::filesystem::path root_;
  FolderDisk disk_;
};

}  // namespace farsolve::control
