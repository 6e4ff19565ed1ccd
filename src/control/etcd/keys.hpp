#pragma once

#include <fmt/format.h>

#include <string>

#include "control/etcd/key_value.hpp"
#include "core/data_format.hpp"
#include "core/digest.hpp"
#include "core/validation.hpp"

// Everything that is in etcd. The values are in proto/farsolve/control.proto and users.proto.
namespace farsolve::control {

// Keys with one prefix, each named for a job, a user or a worker.
struct Folder {
  const char* prefix;

  std::string key(const std::string& name) const { return prefix + name; }
  std::string name(const Entry& entry) const { return entry.key.substr(std::string_view(prefix).size()); }
  KeyRange all() const { return KeyRange::under(prefix); }
};

inline constexpr Folder kJobs{"job/"};                 // JobRecord
inline constexpr Folder kUploads{"upload/"};           // JobSummary; modified when touched
inline constexpr Folder kQueue{"queue/"};              // JobSummary; created at the commit
inline constexpr Folder kProvisional{"provisional/"};  // until its acknowledgement: the parity that it owes
inline constexpr Folder kUnrecorded{"unrecorded/"};    // empty; while a job needs_record()
inline constexpr Folder kServed{"served/"};            // empty; modified when the user's matrix gets room
inline constexpr Folder kEnded{"ended/"};           // JobSummary, at its last epoch; each user's latest runs
inline constexpr Folder kWorkers{"worker/"};        // WorkerRecord
inline constexpr Folder kBeats{"beat/"};            // pb::Heartbeat
inline constexpr Folder kCharges{"charge/"};        // Charge, at OWNER/ID
inline constexpr Folder kAdmitted{"admitted/"};     // empty; modified when a charge of the user rises
inline constexpr Folder kExpiries{"expiry/"};       // of a voter's certificate: Unix time, in decimal
inline constexpr Folder kReleases{"voter/runs/"};   // VoterRelease
inline constexpr Folder kReceipts{"receipt/"};      // of each node's latest commit; see etcd_wire.hpp
inline constexpr char kDamagedKey[] = "damaged";    // the voter that last took a turn to be replaced
inline constexpr Folder kFences{"fence/"};          // empty; see fenced_etcd.hpp
inline constexpr Folder kRoot{"root/"};             // history.proto's Root, in parts
inline constexpr char kPulseKey[] = "root/pulse";   // empty; modified while a founder is at work
inline constexpr char kAccountsKey[] = "accounts";  // Accounts
inline constexpr char kEpochKey[] = "epoch";        // the highest so far, in decimal
inline constexpr char kTurnKey[] = "turn";          // empty; its revisions order the senders' notes
inline constexpr char kCorrectionsKey[] = "corrections";  // Corrections
inline constexpr char kCalibrationKey[] = "rehearsal";    // diagnostics.proto's Calibration

// Under "version/" are the marks of node/api/versioned_change.hpp.

// Each of a worker's looks reads these.
inline constexpr Folder kCluster{"cluster/"};
inline constexpr char kAccountsVersionKey[] = "cluster/accounts";  // their version, in decimal
inline constexpr char kCoordinatorKey[] = "cluster/coordinator";   // a worker's name
inline constexpr char kCountedKey[] = "cluster/counted";     // how many of kWorkers are confirmed, in decimal
inline constexpr char kDisksKey[] = "cluster/disks";         // empty; modified with only a disk's figure
inline constexpr char kGenerationKey[] = "cluster/lineage";  // history.proto's Generation
inline constexpr char kRegistryKey[] = "cluster/roster";     // empty; modified with kWorkers
inline constexpr char kSilentVotersKey[] = "cluster/silent-voters";  // SilentVoters

inline std::string root_prefix(std::uint64_t generation) {
  return kRoot.key(fmt::format("{:016x}/", generation));
}
inline std::string log_prefix(const std::string& job_id) { return "log/" + to_hex(job_id) + "/"; }
inline std::string log_key(const std::string& job_id, Index sequence) {
  return fmt::format("{}{:016x}", log_prefix(job_id), sequence);
}

// Throws Failure for what decode() would refuse: nobody could then read the entry, or even replace it.
std::string encode(const google::protobuf::Message& message, Index format = kPlainFormat);

// An absent entry gives an empty message. Throws Failure.
void decode_into(google::protobuf::Message& message, const Entry& entry);
template <class Message>
Message decode(const Entry& entry) {
  Message message;
  decode_into(message, entry);
  return message;
}

// Whether encode() made the value, and it has changed since. etcd's database has no checksums of its own.
bool is_damaged(const Entry& entry);

}  // namespace farsolve::control
