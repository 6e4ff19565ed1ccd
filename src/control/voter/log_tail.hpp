#pragma once

#include <functional>
#include <vector>

#include "core/disk/disk.hpp"
#include "farsolve/etcd.pb.h"

namespace farsolve::control {

// etcd saves its database every 100 ms, so a member that was killed has its last commits only in its log.
// Returns, in order, the transactions in the log that the database lacks, up to the first gap or damage. The
// last may never have been committed, which the log cannot tell. Waits in a fiber, and throws Failure.
std::vector<pb::etcd::Txn> log_tail(Disk& disk, const std::string& member_folder);

// Saves them in a small file, from which log_tail() takes them once the log is gone.
void save_log_tail(Disk& disk, const std::string& member_folder);
// And that file.
void remove_log(Disk& disk, const std::string& member_folder);

// The oldest first.
std::vector<Disk::Entry> log_files(Disk& disk, const std::string& member_folder);

// Gives `take`, on another thread, every put that the log asks for from that file on. Returns false if the
// database may have others from that time.
bool for_each_logged_put(Disk& disk, const std::string& member_folder, const std::string& first_file,
                         const std::function<void(const pb::etcd::Put&)>& take);

}  // namespace farsolve::control
