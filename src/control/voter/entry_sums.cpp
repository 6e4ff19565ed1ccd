#include "control/voter/entry_sums.hpp"

#include <algorithm>

#include "control/etcd/sealed_file.hpp"
#include "control/voter/log_tail.hpp"
#include "core/digest.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"

namespace farsolve::control {
namespace {

constexpr Index kEntriesPerPage = 512;
constexpr Seconds kTimeout{30};
constexpr double kRestPerWork = 4;  // the member has to vote meanwhile

struct SumsFile {
  std::string first_log_file;  // empty once the log's sums have been added
  EntrySums sums = {};
};

std::string path_in(const std::string& member_folder) { return member_folder + "/entry-sums"; }

Status save(Disk& disk, const std::string& member_folder, const SumsFile& file) {
  std::string bytes = file.first_log_file + "\n";
  for (const std::uint64_t& sum : file.sums) bytes.append(reinterpret_cast<const char*>(&sum), sizeof sum);
  return save_sealed(disk, path_in(member_folder), bytes);
}

std::optional<SumsFile> load(Disk& disk, const std::string& member_folder) {
  const auto bytes = load_sealed(disk, path_in(member_folder));
  if (!bytes) return std::nullopt;
  SumsFile file{bytes->substr(0, bytes->find('\n'))};
  const std::size_t first = file.first_log_file.size() + 1;
  validate(first <= bytes->size(), "the sums follow a name");
  file.sums.resize((bytes->size() - first) / sizeof(std::uint64_t));
  bytes->copy(reinterpret_cast<char*>(file.sums.data()), file.sums.size() * sizeof(std::uint64_t), first);
  return file;
}

}  // namespace

std::uint64_t sum_of_entry(std::string_view key, std::string_view value) {
  return checksum(value, checksum(key));
}

void renew_entry_sums(Disk& disk, const std::string& member_folder, const OwnEtcd& etcd,
                      std::string& renewed_in) {
  const std::vector<Disk::Entry> log = log_files(disk, member_folder);
  if (log.empty() || log.back().name == renewed_in) return;
  // The last entries of the file before may not have reached the database yet.
  SumsFile file{log.end()[log.size() > 1 ? -2 : -1].name};
  for (std::string first = kLowestKey;;) {
    const Instant began = now();
    const auto request = peek_request({{{first, kLowestKey}, kEntriesPerPage}}, 0);
    const auto page = outcome_of(etcd.call<pb::etcd::TxnReply>(kTxnMethod, request, kTimeout)).reads.at(0);
    for (const Entry& entry : page) file.sums.push_back(sum_of_entry(entry.key, entry.value));
    if (std::ssize(page) < kEntriesPerPage) break;
    validate(page.back().key >= first, "keys come in order");
    first = KeyRange::only(page.back().key).end;
    sleep_for(kRestPerWork * (now() - began));
  }
  save(disk, member_folder, file).value();
  renewed_in = log.back().name;
}

std::optional<EntrySums> close_entry_sums(Disk& disk, const std::string& member_folder) {
  auto file = load(disk, member_folder);
  if (!file) return std::nullopt;
  if (file->first_log_file.empty()) return file->sums;
  EntrySums& sums = file->sums;
  const auto add = [&](const pb::etcd::Put& put) { sums.push_back(sum_of_entry(put.key(), put.value())); };
  if (!for_each_logged_put(disk, member_folder, std::exchange(file->first_log_file, {}), add))
    return std::nullopt;
  offload(Lane::io, [&] { std::ranges::sort(sums); });
  sums.erase(std::unique(sums.begin(), sums.end()), sums.end());
  std::ignore = save(disk, member_folder, *file);
  return sums;
}

}  // namespace farsolve::control
