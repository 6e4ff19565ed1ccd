#include "control/voter/voter_files.hpp"

#include <spdlog/spdlog.h>

#include "control/etcd/sealed_file.hpp"
#include "control/voter/etcd_process.hpp"
#include "control/voter/log_tail.hpp"
#include "core/digest.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"

namespace farsolve::control {
namespace {

namespace fs = std::filesystem;

const fs::path kMember = "etcd", kOld = "old-etcd", kScratch = "scratch", kDamaged = "damaged-etcd";
const fs::path kCharter = "charter", kReplayed = "replayed";
constexpr Index kDamagedFoldersKept = 3;
constexpr Bytes kNewLog = 2 * 64'000'000;  // etcd allocates two files at its start

void rearrange(const std::function<void()>& body) {
  try {
    body();
  } catch (const fs::filesystem_error& problem) {
    throw Failure(Error{Code::unavailable, problem.what()});
  }
}

std::uint64_t checksum_of_pieces(Bytes size, const std::function<Buffer(Bytes offset, Bytes size)>& read) {
  std::uint64_t sum = 0;
  for (Bytes offset = 0; offset < size; offset += kSeedPiece)
    sum = checksum(read(offset, std::min(kSeedPiece, size - offset)).view(), sum);
  return sum;
}

}  // namespace

VoterFiles::VoterFiles(const fs::path& data_dir)
    : root_(absolute(data_dir / kMember).lexically_normal().parent_path()), disk_(data_dir, 0) {}

fs::path VoterFiles::member_folder() const { return root_ / kMember; }
fs::path VoterFiles::run_folder() const { return fs::path(root_) += ".run"; }
fs::path VoterFiles::old_database() const { return root_ / kOld / kEtcdDatabase; }

fs::path VoterFiles::new_scratch() const {
  rearrange([&] { create_directories(root_ / kScratch); });
  return root_ / kScratch / fmt::format("{:x}", this_runtime().random());
}

// A member that never voted may hold next to nothing. Each step may be the last before a crash.
void VoterFiles::clear_member_folder() const {
  rearrange([&] {
    const fs::path member = member_folder();
    if (exists(member / kEtcdDatabase) && (exists(member / kCharter) || !exists(old_database()))) {
      remove_all(root_ / kOld);
      rename(member, root_ / kOld);
    }
    remove_all(member);
  });
}

std::optional<Bytes> VoterFiles::free_space() {
  const Disk::Space space = disk_.space();
  return space.total == 0 ? std::nullopt : std::optional(space.free);
}

// A seed is on the disk twice: as it was fetched, and as it was restored.
std::optional<Bytes> VoterFiles::largest_seed() {
  const auto free = free_space();
  return free ? std::optional((*free - kNewLog) / 2) : std::nullopt;
}

bool VoterFiles::has_room(Bytes seed) {
  const auto room = largest_seed();
  return !room || *room >= std::max(seed, size_of_old_database());
}

bool VoterFiles::make_room(Bytes seed) {
  if (has_room(seed)) return true;
  // First the files that etcd has only reserved, so that there is room to save what the log alone knows.
  for (const Disk::Entry& file : disk_.list(kOld / kEtcdLog).value()) {
    if (file.name.ends_with(".tmp")) disk_.remove(kOld / kEtcdLog / file.name).value();
  }
  if (has_room(seed) || log_files(disk_, kOld).empty()) return has_room(seed);
  std::ignore = capture([&] { sums_of_old_database(); });
  const Status saved = capture([&] { save_log_tail(disk_, kOld); });
  if (!saved && saved.error().code == Code::no_space) return false;
  spdlog::warn("This voter's disk is short of room, so it keeps only the end of its old log");
  disk_.remove(kOld / kEtcdLog).value();
  return has_room(seed);
}

Bytes VoterFiles::size_of_old_database() const {
  std::error_code missing;
  const auto size = file_size(old_database(), missing);
  return missing ? 0 : Bytes(size);
}

void VoterFiles::set_damaged_member_aside() const {
  rearrange([&] {
    create_directories(root_ / kDamaged);
    Index number = 1;
    for (const auto& kept : fs::directory_iterator(root_ / kDamaged))
      number = std::max<Index>(number, std::atoll(kept.path().filename().c_str()) + 1);
    const fs::path folder = root_ / kDamaged / std::to_string(number);
    rename(member_folder(), folder);
    spdlog::warn("This voter will be replaced. Its damaged files are kept in {}", folder.string());
    remove_all(root_ / kDamaged / std::to_string(number - kDamagedFoldersKept));
  });
}

void VoterFiles::note_vote(const pb::Charter& charter) {
  save_sealed(disk_, kMember / kCharter, charter.SerializeAsString()).value();
}

fs::path VoterFiles::fetch_seed(const MemberHost::Start& start) {
  const fs::path file = new_scratch();
  const auto copy = [&](Bytes offset, Bytes size) {
    const Buffer piece = start.read_seed(offset, size);
    disk_.write(kScratch / file.filename(), offset, {piece}, Reuse::soon).value();
    return piece;
  };
  const pb::Charter::Seed& seed = start.charter.seed();
  validate(checksum_of_pieces(seed.size(), copy) == seed.checksum(),
           "all founders start from the same bytes");
  return file;
}

void VoterFiles::clear_scratch() { std::ignore = disk_.remove(kScratch); }

void VoterFiles::renew_entry_sums(const OwnEtcd& etcd, std::string& renewed_in) {
  control::renew_entry_sums(disk_, kMember, etcd, renewed_in);
}

std::optional<EntrySums> VoterFiles::sums_of_old_database() { return close_entry_sums(disk_, kOld); }

std::vector<pb::etcd::Txn> VoterFiles::tail_of_old_log() {
  return finish_replacement(), log_tail(disk_, kOld);
}

// The log's indices mean nothing to the new file, so it must go before that takes the old one's place. The
// first renaming decides, and a crash after it leaves the rest to the next start.
void VoterFiles::replace_old_database(const fs::path& scratch) {
  disk_.rename(scratch.lexically_relative(root_), kOld / kReplayed).value();
  finish_replacement();
}

void VoterFiles::finish_replacement() {
  if (std::error_code missing; !exists(root_ / kOld / kReplayed, missing)) return;
  remove_log(disk_, kOld);
  disk_.rename(kOld / kReplayed, kOld / kEtcdDatabase).value();
}

pb::DatabaseFacts VoterFiles::facts_of_old_database() {
  pb::DatabaseFacts facts;
  const auto charter = load_sealed(disk_, kOld / kCharter);
  if (charter && !parse_bounded(charter.value(), *facts.mutable_charter())) facts.clear_charter();
  facts.set_size(size_of_old_database());
  if (const auto room = largest_seed()) facts.set_largest_seed(*room);
  facts.set_checksum(checksum_of_pieces(facts.size(), std::bind_front(&VoterFiles::read_old_database, this)));
  return facts;
}

Buffer VoterFiles::read_old_database(Bytes offset, Bytes size) {
  return disk_.read(kOld / kEtcdDatabase, offset, size).value();
}

void VoterFiles::drop_old_database() { std::ignore = disk_.remove(kOld); }

}  // namespace farsolve::control
