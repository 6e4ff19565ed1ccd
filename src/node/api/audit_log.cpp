#include "node/api/audit_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

#include "core/probe.hpp"

namespace farsolve::node {
namespace {

using Json = nlohmann::ordered_json;

// A ring is two files. When the newer is full, it replaces the older.
constexpr char kFolder[] = "audit";
constexpr char kOlder[] = ".older";
constexpr Bytes kFileSize = 512 * kKiB;
constexpr char kStrangers[] = "strangers";
constexpr Seconds kFlushInterval{0.5};
// Of one ring between two flushes. Further events are only counted.
constexpr std::size_t kMostChanges = 500, kMostOthers = 50;
constexpr std::size_t kMaxTextLength = 300;
constexpr Seconds kPatienceWithWorker{5};
constexpr Index kWorkersAtOnce = 16;

std::string ring_of(const AuditLog::Event& event) {
  return event.user.empty() ? kStrangers : event.user + (event.changes ? "+changes" : "+others");
}

std::string path_of(const std::string& file) { return fmt::format("{}/{}", kFolder, file); }

// Safe to show on a terminal, whatever a client sent.
std::string printable(std::string text) {
  text.resize(std::min(text.size(), kMaxTextLength));
  std::ranges::replace_if(
      text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

bool is_wanted(const std::string& file, const pb::ReadAudit& query) {
  if (!query.user().empty()) return file.starts_with(query.user() + "+");
  return !query.without_strangers() || file.find('+') != file.npos;
}

// The latest entries that a query asks for. An entry and its copy count as one.
class Selection {
 public:
  explicit Selection(const pb::ReadAudit& query) : query_(query) {}

  // Skips what a crash has torn.
  void add(std::string_view lines) {
    std::istringstream text{std::string(lines)};
    for (std::string line; std::getline(text, line);) {
      // The parser would overlook zeros after an entry, which a crash leaves, and a byte order mark before
      // it.
      line.erase(std::min(line.find('\0'), line.size()));
      if (!line.starts_with('{')) continue;
      const Json entry = Json::parse(line, nullptr, false);
      if (!entry.contains("time_s") || !entry["time_s"].is_number()) continue;
      const double time_s = entry["time_s"];
      if (time_s >= query_.since_s() && time_s <= query_.until_s()) entries_.emplace(time_s, line);
      if (std::ssize(entries_) > query_.limit()) entries_.erase(entries_.begin());
    }
  }

  std::vector<std::string> lines() const {
    std::vector<std::string> lines;
    for (const auto& [time_s, line] : entries_) lines.push_back(line);
    return lines;
  }

 private:
  const pb::ReadAudit& query_;
  std::set<std::pair<double, std::string>> entries_;
};

}  // namespace

AuditLog::AuditLog(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory)
    : rpc_(rpc), disk_(disk), directory_(directory), scope_(runtime) {
  const std::vector<Disk::Entry> files = disk.list(kFolder).value();
  for (const Disk::Entry& file : files) sizes_[file.name] = file.size;
  services_ = {rpc.serve<pb::KeepAudit, pb::AuditKept>([this](const pb::KeepAudit& copy, Buffer) {
                 if (copy.ring().find('/') == std::string::npos) append(copy.ring(), copy.lines());
                 return With<pb::AuditKept>{};
               }),
               rpc.serve<pb::ReadAudit, pb::AuditLines>([this](const pb::ReadAudit& query, Buffer) {
                 return With<pb::AuditLines>{{}, Buffer::copy_of(read_own(query))};
               })};
  scope_.spawn([this] {
    for (;; flush()) {
      noted_.wait([&] { return !pending_.empty(); });
      sleep_for(kFlushInterval);
    }
  });
}

void AuditLog::note(Event event) {
  event.request = printable(event.request);
  event.detail = printable(event.detail);
  if (event.changes)
    spdlog::info("{} from {}: {}: {}", event.user, event.address, event.request, event.outcome);
  auto& tallies = pending_[ring_of(event)];
  if (!tallies.contains(event) && tallies.size() >= (event.changes ? kMostChanges : kMostOthers)) {
    probe("node.audit_overflowed");
    event = {.user = event.user, .request = "(too many to list)", .outcome = event.outcome};
  }
  ++tallies.try_emplace(event, Tally{this_runtime().cluster_time_s()}).first->second.count;
  noted_.notify();
}

void AuditLog::flush() {
  const auto turn = flushing_.acquire();
  const auto batch = std::exchange(pending_, {});
  std::vector<std::pair<std::string, std::string>> rings;
  for (const auto& [ring, tallies] : batch) {
    std::string lines;
    for (const auto& [event, tally] : tallies) {
      const Json entry = {
          {"time_s", tally.first_s},  {"user", event.user},       {"token_id", event.token_id},
          {"address", event.address}, {"request", event.request}, {"detail", event.detail},
          {"outcome", event.outcome}, {"count", tally.count},     {"worker", directory_.self().name}};
      lines += "\n" + entry.dump();  // in front, so that a torn entry does not spoil the next
    }
    rings.emplace_back(ring, lines);
  }
  for_each_index(std::ssize(rings), kWorkersAtOnce, [&](Index i) {
    const auto& [ring, lines] = rings[i];
    if (const Status written = capture([&] { append(ring, lines); }); !written)
      spdlog::warn("The audit log cannot be written: {}", written.error().message);
    send_copy(ring, lines);
  }).value();
}

void AuditLog::append(const std::string& ring, const std::string& lines) {
  const auto turn = files_.acquire();
  if (sizes_[ring] >= kFileSize) {
    const Status moved = disk_.rename(path_of(ring), path_of(ring + kOlder));
    if (!moved && moved.error().code != Code::not_found) moved.value();
    if (moved) sizes_[ring + kOlder] = sizes_[ring];
    sizes_[ring] = 0;
  }
  disk_.write(path_of(ring), sizes_[ring], {Buffer::copy_of(lines)}, Reuse::soon).value();
  sizes_[ring] += std::ssize(lines);
  disk_.sync(path_of(ring)).value();
}

// In the background, so that a silent keeper holds up no reader. Its patience bounds how many are under way.
void AuditLog::send_copy(const std::string& ring, const std::string& lines) {
  const Member& self = directory_.self();
  std::vector<Member> keepers = directory_.workers();
  std::erase_if(keepers, [&](const Member& worker) { return !worker.live || worker.site == self.site; });
  if (keepers.empty()) return;
  pb::KeepAudit copy;
  copy.set_ring(ring);
  copy.set_lines(lines);
  scope_.spawn([this, copy, keeper = keepers[checksum(self.name) % keepers.size()].address] {
    std::ignore = rpc_.call<pb::AuditKept>(keeper, copy, kPatienceWithWorker);
  });
}

std::string AuditLog::read_own(const pb::ReadAudit& query) {
  flush();
  const auto turn = files_.acquire();
  Selection selection(query);
  for (const auto& [file, size] : sizes_) {
    if (size == 0 || !is_wanted(file, query)) continue;
    const auto lines = disk_.read(path_of(file), 0, size);
    if (!lines && lines.error().code == Code::not_found) continue;  // an operator has taken it away
    offload(Lane::io, [&] { selection.add(lines->view()); });
  }
  return fmt::format("{}", fmt::join(selection.lines(), "\n"));
}

AuditLog::Extract AuditLog::read(const pb::ReadAudit& query) {
  const std::vector<Member> workers = directory_.workers();
  Extract extract;
  Selection selection(query);
  Semaphore merging{1};
  for_each_index(std::ssize(workers), kWorkersAtOnce, [&](Index i) {
    const auto reply = workers[i].live
                           ? rpc_.call<pb::AuditLines>(workers[i].address, query, kPatienceWithWorker)
                           : error(Code::unavailable, "it is down");
    if (!reply) return void(extract.silent_workers.insert(workers[i].name));
    const auto turn = merging.acquire();
    offload(Lane::io, [&] { selection.add(reply->payload.view()); });
  }).value();
  extract.entries = selection.lines();
  return extract;
}

}  // namespace farsolve::node
