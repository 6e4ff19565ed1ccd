#include "control/membership/standing.hpp"

#include <bit>

#include "control/etcd/sealed_file.hpp"
#include "core/digest.hpp"
#include "core/validation.hpp"

namespace farsolve::control {
namespace {

constexpr char kLineageFile[] = "control/lineage";
// The one page that every sealed file takes holds so much, and a little more.
constexpr Bytes kRoomInAPage = 1536;

// Data formats 1 and 2 have two more files, and may lack the third.
void add_earlier_files(Disk& disk, pb::Standing& standing) {
  if (const auto lineage = load_sealed(disk, kLineageFile)) standing.set_lineage(lineage.value());
  pb::RememberedWorkers workers;
  if (const auto bytes = load_sealed(disk, "control/roster");
      bytes && parse_bounded(bytes.value(), workers)) {
    *standing.mutable_roster()->mutable_workers() = workers;
    standing.mutable_roster()->set_revision(standing.bookmark_revision());
  }
}

}  // namespace

bool descends_from(const Line& line, Ballot generation) {
  return generation == 0 || std::ranges::count(line, generation) > 0 ||
         (line.size() == kLongestLine && generation < line[0]);
}

bool has_past(const pb::Standing& standing) { return standing.has_root() || !standing.lineage().empty(); }

std::uint64_t item_of_worker(const std::string& name) { return checksum("worker/" + name); }

Roster roster_in(const pb::Roster& saved) {
  Roster roster;
  const pb::RememberedWorkers& workers = saved.workers();
  for (int i = 0; i < std::min(workers.names_size(), workers.records_size()); ++i)
    roster[workers.names(i)] = workers.records(i);
  return roster;
}

pb::Roster saved_roster(const Roster& roster, Revision revision) {
  pb::Roster saved;
  saved.set_revision(revision);
  for (const auto& [name, record] : roster) {
    saved.mutable_workers()->add_names(name);
    *saved.mutable_workers()->add_records() = record;
  }
  return saved;
}

pb::Standing& StandingFile::get() {
  if (standing_) return *standing_;
  const auto turn = turn_.acquire();
  if (standing_) return *standing_;
  pb::Standing standing;
  const auto bytes = load_sealed_from_own_room(disk_, kStandingFile);
  if (bytes ? !parse_bounded(bytes.value(), standing) : bytes.error().code != Code::not_found) {
    standing.Clear();
    standing.set_damaged(true);
  } else if (!standing.has_root() && standing.promise() == 0) {
    add_earlier_files(disk_, standing);
  }
  standing.clear_padding();
  if (standing.has_root()) on_disk_ = standing.SerializeAsString();
  if (standing.has_root() && std::ssize(bytes.value()) > kRoomInAPage)
    room_on_disk_ = Bytes(std::bit_floor(bytes->size()));
  has_earlier_files_ = !standing.lineage().empty();
  return standing_.emplace(std::move(standing));
}

Status StandingFile::save() {
  const pb::Standing& standing = get();
  const auto turn = turn_.acquire();
  const std::string bytes = standing.SerializeAsString();
  const bool has_root = standing.has_root();
  const std::size_t wanted = standing.roster().ByteSizeLong() + 2 * sizeof(std::uint64_t) * items_;
  const Bytes room = Bytes(wanted) > kRoomInAPage ? Bytes(std::bit_ceil(wanted)) : 0;
  if (bytes == on_disk_ && room <= room_on_disk_) return {};
  on_disk_.reset();
  room_on_disk_ = std::max(room, room_on_disk_);
  pb::Standing padding;
  padding.mutable_padding()->resize(std::max<Bytes>(0, room_on_disk_ - std::ssize(bytes)));
  Status saved = save_sealed_in_own_room(disk_, kStandingFile, bytes + padding.SerializeAsString());
  if (!saved && !padding.padding().empty()) saved = save_sealed_in_own_room(disk_, kStandingFile, bytes);
  if (!saved) return saved;
  on_disk_ = bytes;
  // Or a disk that loses this file would pass for an intact one of an earlier format.
  if (has_root && has_earlier_files_) has_earlier_files_ = !save_sealed(disk_, kLineageFile, "");
  return {};
}

}  // namespace farsolve::control
