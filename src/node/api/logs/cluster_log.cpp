#include "node/api/logs/cluster_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>

#include "core/digest.hpp"
#include "node/jobs/loss_watch.hpp"

namespace farsolve::node {
namespace {

using Json = nlohmann::ordered_json;

// A ring is two files. When the newer is full, it replaces the older.
constexpr char kFolder[] = "audit";
constexpr char kOlder[] = ".older";
constexpr Bytes kFileSize = 512 * kKiB;
// What others have handed over lies in a third file, so that it pushes out no newer entries.
constexpr char kInherited[] = ".inherited";
constexpr char kMergedFile[] = ".merged";  // until it is whole
constexpr std::size_t kMostInherited = 4 * kMiB;
constexpr Index kHeirs = 2, kMostRefusals = 4;
constexpr Seconds kTimeoutWithHeir{30}, kRefusalLasts{60};
constexpr Seconds kFlushInterval{0.5}, kLookForLosses{1}, kRetryInterval{5};
constexpr Seconds kTimeoutWithWorker{5};
constexpr Seconds kTimeoutToSettle{1};
constexpr Index kRingsAtOnce = 16;
// Any worker may have much of the audit log. Most have only a few lines about a job, so all are asked at
// once, and a site that has just been cut off costs one wait.
constexpr Index kWorkersAtOnce = 16;
constexpr Seconds kTimeoutAboutJob{2.5};

std::string path_of(const std::string& file) { return fmt::format("{}/{}", kFolder, file); }

bool is_wanted(const std::string& file, const pb::ReadAudit& query) {
  if ((file.find(ClusterLog::kJobs) != file.npos) == query.job().empty()) return false;
  if (file.find(ClusterLog::kDetails) != file.npos && !query.with_details()) return false;
  if (!query.user().empty()) return file.starts_with(query.user() + "+");
  return !query.without_strangers() || file.find('+') != file.npos;
}

// A line's last field is a checksum of the line without it.
constexpr std::string_view kSeal = R"(,"checksum":")";
constexpr std::size_t kSealSize = kSeal.size() + 18;

std::string sealed(std::string_view entry) {
  return fmt::format(R"({}{}{:016x}"}})", entry.substr(0, entry.size() - 1), kSeal, checksum(entry));
}

std::string sealed_lines(const std::string& lines) {
  std::string all;
  std::istringstream text(lines);
  for (std::string line; std::getline(text, line);) {
    if (!line.empty()) all += "\n" + sealed(line);
  }
  return all;
}

// A damaged line keeps its seal, and so has a field too many.
std::string unsealed(std::string line) {
  if (line.size() <= kSealSize) return line;
  std::string entry = line.substr(0, line.size() - kSealSize) + '}';
  return sealed(entry) == line ? entry : line;
}

// Lines of data format 1 have no seal, so this is all that can be asked of them.
bool is_well_formed(const Json& entry, bool of_job) {
  using Names = std::vector<const char*>;
  static const Names kAuditTexts{"user", "token_id", "address", "request", "detail", "outcome", "worker"};
  static const Names kJobTexts{"worker", "level", "message", "job"};
  const Names& texts = of_job ? kJobTexts : kAuditTexts;
  const auto has = [&](const char* name, auto is_type) {
    return entry.contains(name) && (entry[name].*is_type)();
  };
  return entry.size() == texts.size() + 2 && has("time_s", &Json::is_number) &&
         has(of_job ? "epoch" : "count", &Json::is_number_integer) &&
         std::ranges::all_of(texts, [&](const char* name) { return has(name, &Json::is_string); });
}

// The latest entries that a query asks for. An entry and its copy count as one.
class Selection {
 public:
  explicit Selection(const pb::ReadAudit& query)
      : query_(query), mark_(query.job().empty() ? "" : "\"job\":" + Json(query.job()).dump()) {}

  // Skips what a crash has torn or a disk has damaged.
  void add(std::string_view lines) {
    std::istringstream text{std::string(lines)};
    for (std::string line; std::getline(text, line);) {
      // The parser would overlook zeros after an entry, which a crash leaves, and a byte order mark before
      // it.
      line.erase(std::min(line.find('\0'), line.size()));
      if (!line.starts_with('{') || line.find(mark_) == line.npos) continue;
      line = unsealed(std::move(line));
      const Json entry = Json::parse(line, nullptr, false);
      if (!is_well_formed(entry, !query_.job().empty())) continue;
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
  const std::string mark_;  // that the job's entries have
  std::set<std::pair<double, std::string>> entries_;
};

std::string ring_of(std::string file) {
  for (const std::string_view ending : {kOlder, kInherited}) {
    if (file.ends_with(ending)) file.erase(file.size() - ending.size());
  }
  return file;
}

// With their seals, and without what a crash has torn or a disk has damaged.
std::string sound_lines(std::string_view lines, bool of_job) {
  std::string sound;
  std::istringstream text{std::string(lines)};
  for (std::string line; std::getline(text, line);) {
    line.erase(std::min(line.find('\0'), line.size()));
    if (line.starts_with('{') && is_well_formed(Json::parse(unsealed(line), nullptr, false), of_job))
      sound += "\n" + line;
  }
  return sound;
}

// Each line once, in the order of time, and only the latest if they are too many.
std::string merged(const std::string& lines) {
  constexpr std::string_view kTime = R"("time_s":)";
  std::set<std::pair<double, std::string>> entries;
  std::size_t size = 0;
  std::istringstream text(lines);
  for (std::string line; std::getline(text, line);) {
    const std::size_t at = line.find(kTime);
    double time_s = NAN;
    if (at != line.npos) std::from_chars(line.data() + at + kTime.size(), line.data() + line.size(), time_s);
    if (std::isfinite(time_s) && entries.emplace(time_s, line).second) size += line.size() + 1;
  }
  std::string latest;
  for (const auto& [time_s, line] : entries) {
    if (size > kMostInherited)
      size -= line.size() + 1;
    else
      latest += "\n" + line;
  }
  return latest;
}

// Keeps a file's worth.
void add_latest(std::string& kept, const std::string& lines) {
  const std::string all = merged(kept + lines);
  kept = all.substr(std::max<Bytes>(0, std::ssize(all) - kFileSize));
}

// Of a file that could not be examined at the start. Throws Failure while that lasts.
Bytes size_of(Disk& disk, const std::string& file) {
  const std::vector<Disk::Entry> files = disk.list(kFolder).value();
  const auto found = std::ranges::find(files, file, &Disk::Entry::name);
  if (found == files.end()) return 0;
  if (found->size < 0) throw Failure(error(Code::failed, "could not examine {}", path_of(file)));
  return found->size;
}

}  // namespace

ClusterLog::ClusterLog(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory)
    : rpc_(rpc), disk_(disk), directory_(directory), scope_(runtime) {
  const std::vector<Disk::Entry> files = disk.list(kFolder).value();
  for (const Disk::Entry& file : files) sizes_[file.name] = file.size;
  sizes_.erase(kMergedFile);
  services_ = {
      rpc.serve<pb::KeepAudit, pb::AuditKept>([this](const pb::KeepAudit& copy, Buffer) {
        if (copy.ring().find('/') == std::string::npos)
          copy.inherited() ? inherit(copy.ring(), copy.lines()) : keep_copy(copy.ring(), copy.lines());
        return With<pb::AuditKept>{};
      }),
      rpc.serve<pb::ReadAudit, pb::AuditLines>([this](const pb::ReadAudit& query, Buffer) {
        With<pb::AuditLines> reply;
        if (query.leaving().empty())
          reply.payload = Buffer::copy_of(read_own(query));
        else
          reply.message.set_not_handed_over(!hand_over({query.leaving().begin(), query.leaving().end()}));
        return reply;
      })};
  scope_.spawn([this] {
    for (;; flush()) {
      woken_.wait([&] { return has_news_ || !unwritten_.empty(); });
      if (!has_news_) woken_.wait_for(kRetryInterval, [&] { return has_news_; });
      sleep_for(kFlushInterval);
    }
  });
  scope_.spawn([this] {
    for (;; send_copies_again()) {
      woken_.wait([&] { return !uncopied_.empty(); });
      sleep_for(kRetryInterval);
    }
  });
  scope_.spawn([this] {
    // A new disk has nothing that others could have lost before.
    bool is_new = sizes_.empty();
    after_each_loss(directory_, kLookForLosses,
                    [&] { return std::exchange(is_new, false) || hand_over({}); });
  });
}

std::shared_ptr<void> ClusterLog::add_source(std::function<Batch()> drain) {
  const auto source = std::make_shared<std::function<Batch()>>(std::move(drain));
  sources_.push_back(source);
  return source;
}

void ClusterLog::wake() {
  has_news_ = true;
  woken_.notify();
}

void ClusterLog::settle() {
  flush();
  send_copies_again();
  for (const auto& [ring, lines] : unwritten_) {
    if (!ring.ends_with(kDetails)) send_copy(ring, lines);
  }
  woken_.wait_for(kTimeoutToSettle, [this] { return copies_under_way_ == 0; });
}

void ClusterLog::flush() {
  const auto turn = flushing_.acquire();
  has_news_ = false;
  Batch news;
  for (const auto& [ring, lines] : unwritten_) news[ring] = "";
  for (const auto& source : sources_) {
    const auto drain = source.lock();
    for (const auto& [ring, lines] : drain ? (*drain)() : Batch()) news[ring] += lines;
  }
  const std::vector<std::pair<std::string, std::string>> rings(news.begin(), news.end());
  for_each_index(std::ssize(rings), kRingsAtOnce, [&](Index i) {
    write(rings[i].first, sealed_lines(rings[i].second));
  }).value();
}

void ClusterLog::write(const std::string& ring, std::string lines) {
  const std::string waiting = unwritten_.contains(ring) ? unwritten_[ring] : "", all = waiting + lines;
  if (const Status written = capture([&] { append(ring, all); })) {
    if (unwritten_[ring] == waiting) unwritten_.erase(ring);  // or a copy has joined them meanwhile
    lines = all;                                              // the keeper may have had no room either
  } else if (!lines.empty()) {
    spdlog::warn("The log {} cannot be written: {}", ring, written.error().message);
    hold_back(ring, lines);
  }
  if (!lines.empty() && !ring.ends_with(kDetails)) send_copy(ring, lines);
}

// A failure still tells the sender to try another keeper.
void ClusterLog::keep_copy(const std::string& ring, const std::string& lines) {
  const Status written = capture([&] { append(ring, lines); });
  if (!written) hold_back(ring, lines);
  written.value();
}

void ClusterLog::hold_back(const std::string& ring, const std::string& lines) {
  add_latest(unwritten_[ring], lines);
  woken_.notify();
}

void ClusterLog::append(const std::string& ring, const std::string& lines) {
  const auto turn = files_.acquire();
  if (sizes_[ring] < 0) sizes_[ring] = size_of(disk_, ring);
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

// In the background, so that a silent keeper holds up no reader. Its timeout bounds how many are under way.
void ClusterLog::send_copy(const std::string& ring, const std::string& lines) {
  const Member& self = directory_.self();
  std::vector<Member> keepers = directory_.workers();
  const auto is_near = [&](const Member& worker) { return worker.site == self.site; };
  if (std::erase_if(keepers, is_near) > 0 && keepers.empty()) return;  // the cluster has one site
  std::erase_if(keepers, [](const Member& worker) { return !worker.live; });
  if (!std::ranges::all_of(keepers, &Member::draining))
    std::erase_if(keepers, [](const Member& worker) { return worker.draining; });
  if (keepers.empty()) return copy_later(ring, lines);
  pb::KeepAudit copy;
  copy.set_ring(ring);
  copy.set_lines(lines);
  ++copies_under_way_;
  std::ranges::rotate(keepers, keepers.begin() + Index(checksum(self.name) % keepers.size()));
  keepers.resize(std::min(std::ssize(keepers), kMostRefusals));
  scope_.spawn([this, copy, keepers] {
    const auto takes_it = [&](const Member& keeper) {
      return rpc_.call<pb::AuditKept>(keeper.address, copy, kTimeoutWithWorker).ok();
    };
    if (std::ranges::none_of(keepers, takes_it)) copy_later(copy.ring(), copy.lines());
    --copies_under_way_;
    woken_.notify();
  });
}

// A restart forgets them, but begins with a handover.
void ClusterLog::copy_later(const std::string& ring, const std::string& lines) {
  add_latest(uncopied_[ring], lines);
  woken_.notify();
}

void ClusterLog::send_copies_again() {
  for (const auto& [ring, lines] : std::exchange(uncopied_, {})) send_copy(ring, lines);
}

std::string ClusterLog::read_own(const pb::ReadAudit& query) {
  flush();
  const auto turn = files_.acquire();
  Selection selection(query);
  for (const auto& [file, size] : sizes_) {
    if (size == 0 || !is_wanted(file, query)) continue;
    const std::string lines = read_file(file);
    offload(Lane::io, [&] { selection.add(lines); });
  }
  for (const auto& [ring, lines] : unwritten_) {
    if (is_wanted(ring, query)) selection.add(lines);
  }
  return fmt::format("{}", fmt::join(selection.lines(), "\n"));
}

ClusterLog::Handover ClusterLog::ask_to_hand_over(const Member& worker, const std::set<std::string>& leaving,
                                                  Seconds timeout) {
  pb::ReadAudit request;
  request.add_leaving(worker.name);
  for (const std::string& name : leaving) request.add_leaving(name);
  const Instant asked_at = now();
  const auto reply = rpc_.call<pb::AuditLines>(worker.address, request, timeout);
  if (!reply) return now() - asked_at > timeout / 2 ? Handover::under_way : Handover::failed;
  return reply->message.not_handed_over() ? Handover::failed : Handover::done;
}

bool ClusterLog::hand_over(const std::set<std::string>& leaving) {
  const Instant asked_at = now();
  const auto turn = handing_over_.acquire();
  if (last_handover_.began > asked_at && last_handover_.leaving == leaving) return last_handover_.done;
  const Instant began = now();
  flush();
  std::vector<Member> heirs = directory_.workers();
  std::erase_if(heirs, [&](const Member& other) {
    return !other.live || other.draining || leaving.contains(other.name);
  });
  std::set<std::string> names;
  for (const auto& [file, size] : sizes_) {
    if (file.find(kDetails) == file.npos) names.insert(ring_of(file));
  }
  const std::vector<std::string> rings(names.begin(), names.end());
  bool done = true;
  for_each_index(std::ssize(rings), kRingsAtOnce, [&](Index i) {
    const auto handed = capture([&] { return hand_over_ring(rings[i], heirs); });
    if (handed && handed.value()) return;
    spdlog::warn("The log {} cannot be handed over: {}", rings[i],
                 handed ? "no other worker takes it" : handed.error().message);
    done = false;
  }).value();
  last_handover_ = {began, leaving, done};
  return done;
}

// All workers choose the same heirs for a ring, so its entries do not spread further with every handover.
bool ClusterLog::hand_over_ring(const std::string& ring, std::vector<Member> heirs) {
  const std::string text = read_ring(ring);
  std::ranges::sort(heirs, {}, [&](const Member& heir) { return sha256(ring + "/" + heir.name); });
  std::ranges::stable_partition(heirs, [&](const Member& heir) {
    const auto last = bequests_.find({ring, heir.name});
    return last == bequests_.end() || now() >= last->second.shunned_until;
  });
  Index taken = 0;
  bool is_elsewhere = false;
  for (Index refusals = 0; !heirs.empty() && taken < kHeirs && refusals < kMostRefusals;) {
    const Member heir = heirs.front();
    heirs.erase(heirs.begin());
    const bool is_other = heir.name != worker();
    if (is_other && !bequeath(ring, text, heir)) {
      ++refusals;
      bequests_[{ring, heir.name}].shunned_until = now() + kRefusalLasts;
      continue;
    }
    ++taken, is_elsewhere |= is_other;
    std::ranges::stable_partition(heirs, [&](const Member& other) { return other.site != heir.site; });
  }
  return is_elsewhere;
}

// The oldest file first, so that new entries only lengthen the text.
std::string ClusterLog::read_ring(const std::string& ring) {
  const auto turn = files_.acquire();
  std::string text;
  for (const std::string& file : {ring + kInherited + kOlder, ring + kInherited, ring + kOlder, ring}) {
    // No waiting would get it back, and its entries have another copy.
    if (const Status read = capture([&] { text += "\n" + read_file(file); }); !read)
      spdlog::warn("The log {} is unreadable, and is not handed over: {}", file, read.error().message);
  }
  return unwritten_.contains(ring) ? text + unwritten_[ring] : text;
}

std::string ClusterLog::read_file(const std::string& file) {
  const auto known = sizes_.find(file);
  if (known == sizes_.end()) return "";
  if (known->second < 0) known->second = size_of(disk_, file);
  if (known->second == 0) return "";
  auto lines = disk_.read(path_of(file), 0, known->second);
  if (!lines && lines.error().code == Code::corrupt) {  // it has been cut short
    known->second = size_of(disk_, file);
    lines = disk_.read(path_of(file), 0, known->second);
  }
  // An operator may have taken it away.
  return !lines && lines.error().code == Code::not_found ? "" : std::string(lines->view());
}

// Sends only what that heir has not had.
bool ClusterLog::bequeath(const std::string& ring, std::string_view text, const Member& heir) {
  Bequest& last = bequests_[{ring, heir.name}];
  const bool continues = last.disk_mark == heir.disk_mark && last.size <= text.size() &&
                         last.checksum == checksum(text.substr(0, last.size));
  pb::KeepAudit copy;
  copy.set_ring(ring + kInherited);
  copy.set_inherited(true);
  offload(Lane::io, [&] {
    copy.set_lines(sound_lines(text.substr(continues ? last.size : 0), ring.ends_with(kJobs)));
  });
  if (!copy.lines().empty() && !rpc_.call<pb::AuditKept>(heir.address, copy, kTimeoutWithHeir)) return false;
  last = {heir.disk_mark, checksum(text), text.size()};
  return true;
}

void ClusterLog::inherit(const std::string& file, const std::string& lines) {
  const auto turn = files_.acquire();
  const std::string before = read_file(file);
  std::string after;
  offload(Lane::io, [&] { after = merged(before + "\n" + lines); });
  if (after == before) return;
  const Status saved = capture([&] {
    disk_.remove(path_of(kMergedFile)).value();
    disk_.write(path_of(kMergedFile), 0, {Buffer::copy_of(after)}, Reuse::soon).value();
    disk_.sync(path_of(kMergedFile)).value();
    sizes_[file] = -1;  // until it is known which of the two is there
    disk_.rename(path_of(kMergedFile), path_of(file)).value();
  });
  if (!saved) std::ignore = disk_.remove(path_of(kMergedFile)), saved.value();
  sizes_[file] = std::ssize(after);
}

ClusterLog::Extract ClusterLog::read(const pb::ReadAudit& query) {
  const std::vector<Member> workers = directory_.workers();
  Extract extract;
  Selection selection(query);
  Semaphore merging{1};
  const bool of_job = !query.job().empty();
  const Seconds timeout = of_job ? kTimeoutAboutJob + first_contact(std::ssize(workers)) : kTimeoutWithWorker;
  for_each_index(std::ssize(workers), of_job ? std::ssize(workers) : kWorkersAtOnce, [&](Index i) {
    const auto reply = workers[i].live ? rpc_.call<pb::AuditLines>(workers[i].address, query, timeout)
                                       : error(Code::unavailable, "it is down");
    if (!reply) return void(extract.silent_workers.insert(workers[i].name));
    const auto turn = merging.acquire();
    offload(Lane::io, [&] { selection.add(reply->payload.view()); });
  }).value();
  extract.entries = selection.lines();
  return extract;
}

}  // namespace farsolve::node
