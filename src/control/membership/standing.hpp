#pragma once

#include <optional>

#include "control/etcd/fenced_etcd.hpp"
#include "control/membership/worker_registry.hpp"
#include "core/disk/disk.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/history.pb.h"

// What a worker's disk knows of the generations.
namespace farsolve::control {

inline constexpr char kStandingFile[] = "control/bookmark";
inline constexpr int kLongestLine = 32;

using Line = google::protobuf::RepeatedField<std::uint64_t>;

// 0 stands for all that data formats 1 and 2 wrote.
inline Ballot last_of(const Line& line) { return line.empty() ? 0 : *line.rbegin(); }
// Whether the line has that generation, or had before it was cut short.
bool descends_from(const Line& line, Ballot generation);
bool has_past(const pb::Standing& standing);
inline bool is_blank(const pb::Standing& standing) { return !has_past(standing) && !standing.damaged(); }
std::uint64_t item_of_worker(const std::string& name);

Roster roster_in(const pb::Roster& saved);
pb::Roster saved_roster(const Roster& roster, Revision revision);

// The standing, and its file, which can be saved on a full disk too. Calls wait in a fiber.
class StandingFile {
 public:
  explicit StandingFile(Disk& disk) : disk_(disk) {}

  // Reads the disk, once. A damaged file gives one without a past. Throws Failure if its format is too new.
  pb::Standing& get();
  // Returns once get(), as it was at the call or later, is on disk.
  Status save();
  // From the next save on, for a root of so many items.
  void keep_room_for(Index items) { items_ = items; }

 private:
  Disk& disk_;
  std::optional<pb::Standing> standing_;
  std::optional<std::string> on_disk_;  // without the padding
  Bytes room_on_disk_ = 0;
  Index items_ = 0;
  bool has_earlier_files_ = false;
  Semaphore turn_{1};
};

}  // namespace farsolve::control
