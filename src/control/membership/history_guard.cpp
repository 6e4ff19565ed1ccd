#include "control/membership/history_guard.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "control/etcd/keys.hpp"
#include "control/etcd/sealed_file.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kPatience{4};  // of a call, with a doubt
constexpr Seconds kTimeoutWithWorker{4};
// A poll gives every worker this long, even once enough have answered: those may have old disks too.
constexpr Seconds kTimeToObject{0.5};
constexpr Seconds kRetry{0.1}, kSlowRetry{1};
constexpr double kChecksPerSecond = 256;  // by all workers together
// No bookmark follows the start of an epoch, so an election may have undone a few.
constexpr Epoch kEpochsSkipped = 1000;
constexpr std::size_t kReadsAtOnce = 64;  // a transaction holds 128 operations

Read read_of(const std::string& key) { return {KeyRange::only(key)}; }

// Whether one covered fault can take `some` of the workers: a minority, or one site of several.
bool one_fault_takes(const std::vector<Member>& workers, const std::function<bool(const Member&)>& some) {
  std::set<std::string> all_sites, their_sites;
  for (const Member& worker : workers) {
    all_sites.insert(worker.site);
    if (some(worker)) their_sites.insert(worker.site);
  }
  return 2 * std::ranges::count_if(workers, some) < std::ssize(workers) ||
         (their_sites.size() == 1 && all_sites.size() > 1);
}

std::string random_name() { return fmt::format("{:016x}", this_runtime().random()); }

// Writes it unless it exists. Its entry is the first read.
Transaction new_bookmark(std::vector<Read> reads, const std::string& name = random_name()) {
  const std::string key = kBookmarks.key(name);
  reads.insert(reads.begin(), read_of(key));
  return {.conditions = {{key, 0}}, .puts = {{key, ""}, {kLatestBookmarkKey, name}}, .reads = reads};
}

bool may_have_forgotten(const pb::Bookmark& bookmark) {
  return bookmark.lineage().empty() && !bookmark.founder();
}

bool is_missing(const pb::Bookmark& bookmark, const Entry& lineage, const Entry& found) {
  if (bookmark.lineage().empty()) return false;
  if (!continues(lineage, bookmark.lineage())) return !accounts_for(lineage, bookmark.lineage());
  return found.modified != bookmark.revision();
}

void refuse_unless_whole(const Entry& lineage) {
  if (lineage.modified == 0 || awaits_recovery(lineage)) throw Failure(recovery_pending());
}

Error unendorsed(const std::string& detail) {
  return error(
      Code::unavailable,
      "The voters may have gone back in time, and too few workers have confirmed that they have not{}. "
      "Work resumes by itself when more are back. If they are gone for good, run `farsolve recover`.",
      detail);
}

Error overtaken() { return error(Code::unavailable, "The voters have changed meanwhile. Try again."); }

}  // namespace

// An earlier history may not list the newcomers, and a later one may count them. So a count must hold both
// with them and without, and they stop joining only behind a bookmark.
struct HistoryGuard::Witnesses {
  Witnesses(const std::vector<Entry>& registry, const Entry& counted) {
    WorkerRows rows;
    for (const Entry& entry : registry)
      rows[kWorkers.name(entry)] = {decode<pb::WorkerRecord>(entry), entry.modified, entry.created};
    plan = plan_of(rows);
    const std::set<std::string> latecomers = latecomers_among(rows, counted);
    for (const auto& [name, row] : rows) {
      const pb::WorkerRecord& record = row.record;
      if (record.removed()) continue;
      all.push_back(
          {.name = name, .site = record.site(), .address = record.address(), .live = !record.down()});
      if (!record.joining() && !latecomers.contains(name)) settled.push_back(all.back());
    }
    if (settled.empty()) settled = all;
  }

  bool is_settled(const Member& worker) const {
    return std::ranges::binary_search(settled, worker.name, {}, &Member::name);
  }

  std::vector<Member> all, settled;  // sorted by name
  Index plan = 0;
  Index least_answers = 0;  // to a poll
  Entry lineage;            // that a poll is about
};

class HistoryGuard::BelievedEtcd final : public KeyValue {
 public:
  explicit BelievedEtcd(HistoryGuard& guard) : guard_(guard) {}

  Result<Outcome> commit(const Transaction& transaction) override { return guard_.ask(transaction, false); }
  Result<Outcome> peek(const std::vector<Read>& reads) override { return guard_.ask({.reads = reads}, true); }
  Result<Outcome> peek_without_quorum(const std::vector<Read>& reads) override {
    return capture([&] {
      std::vector<Read> all = reads;
      all.push_back(read_of(kEndorsementKey));
      Outcome seen = guard_.etcd_.peek_without_quorum(all).value();
      if (endorsement_in(seen.single(reads.size()), seen.term) == 0) throw Failure(guard_.reason());
      seen.reads.pop_back();
      return seen;
    });
  }
  std::vector<std::string> reachable_voters() override { return guard_.etcd_.reachable_voters(); }
  bool reaches_sites(Index count) override { return guard_.etcd_.reaches_sites(count); }
  void set_crowded(bool crowded) override { guard_.etcd_.set_crowded(crowded); }

 private:
  HistoryGuard& guard_;
};

HistoryGuard::HistoryGuard(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk,
                           const WorkerRegistry& registry, LineageTracker& lineage, Signal& changed,
                           Standing standing)
    : runtime_(runtime),
      rpc_(rpc),
      etcd_(etcd),
      disk_(disk),
      registry_(registry),
      lineage_(lineage),
      changed_(changed),
      standing_(std::move(standing)),
      believed_etcd_(std::make_unique<BelievedEtcd>(*this)),
      scope_(runtime) {
  services_ = {rpc.serve<pb::KeepBookmark, pb::BookmarkKept>([this](const pb::KeepBookmark& news, Buffer) {
                 keep(news);
                 return With<pb::BookmarkKept>{};
               }),
               rpc.serve<pb::ShowBookmark, pb::Bookmark>([this](const pb::ShowBookmark&, Buffer) {
                 open();
                 return With<pb::Bookmark>{*own_};
               })};
  scope_.spawn([this] { keep_saving(); });
}

HistoryGuard::~HistoryGuard() = default;

// A transaction may be applied more than once, so one that was answered in doubt is simply made again.
Result<Outcome> HistoryGuard::ask(Transaction transaction, bool hint) {
  transaction.reads.push_back(read_of(kEndorsementKey));
  return capture([&] {
    for (const Instant deadline = now() + kPatience;; hint = false) {
      changed_.wait_for(std::max<Seconds>(deadline - now(), Seconds(0)),
                        [&] { return !in_doubt() || lineage_.recovering(); });
      if (in_doubt()) throw Failure(reason());
      const std::uint64_t expected = endorsement_;
      Outcome seen = (hint ? etcd_.peek(transaction.reads) : etcd_.commit(transaction)).value();
      if (endorsement_in(seen.single(seen.reads.size() - 1), seen.term) == expected) {
        seen.reads.pop_back();
        return seen;
      }
      if (hint || endorsement_ != expected) continue;
      term_ = seen.term;
      doubt();
    }
  });
}

void HistoryGuard::doubt() {
  if (std::exchange(endorsement_, 0) == 0) return;
  probe("control.history_doubted");
  changed_.notify();
}

Error HistoryGuard::reason() const {
  if (lineage_.recovering()) return recovery_pending();
  if (failure_ && standing_.in_touch()) return *failure_;
  return error(Code::unavailable, "The voters have no quorum that this worker can reach. Try again later.");
}

std::optional<Error> HistoryGuard::lasting_doubt() const {
  if (!in_doubt() || !failing_since_ || runtime_.now() - *failing_since_ < kPatience) return std::nullopt;
  return failure_;
}

void HistoryGuard::catch_up(const Entry& lineage, const Entry& endorsement, const Entry& latest, Term term) {
  if (!may_have_forgotten(*own_)) return;
  if (lineage.modified == 0) {
    own_->set_founder(true);
  } else if (endorsement_in(endorsement, term) != 0) {
    own_->set_lineage(decode<pb::Lineage>(lineage).id());
    advance_to(latest);
  }
  advanced_.notify();
  std::ignore = save();  // a full disk must not keep the worker out
}

void HistoryGuard::observe(const Entry& endorsement, const Entry& latest, Term term) {
  term_ = term;
  if (in_doubt()) return;
  if (endorsement_in(endorsement, term) == endorsement_) return advance_to(latest);
  check_due_ = true;  // it may only be an old hint
}

void HistoryGuard::keep_checking() {
  for (bool has_complained = false;;) {
    if (!standing_.in_touch()) failing_since_.reset();
    changed_.wait([&] { return standing_.in_touch() && (in_doubt() || check_due_); });
    check_due_ = false;
    const Status checked = capture([&] { check(); });
    if (checked) {
      failing_since_.reset(), failure_.reset(), has_complained = false;
      changed_.notify();
      continue;
    }
    if (!failing_since_ || lineage_.recovering() || lineage_.founders_missing() > 0) failing_since_ = now();
    failure_ = checked.error();
    if (lasting_doubt() && !std::exchange(has_complained, true)) spdlog::warn("{}", failure_->message);
    const bool prompt = !lasting_doubt() && !lineage_.recovering();
    sleep_for(
        std::max(prompt ? kRetry : kSlowRetry, Seconds(std::ssize(registry_.workers()) / kChecksPerSecond)));
  }
}

// Believes the present history if it is endorsed and has this worker's bookmark. Throws Failure otherwise.
void HistoryGuard::check() {
  for (bool hint = true;; hint = false) {
    const pb::Bookmark own = *own_;
    const std::vector<Read> reads{read_of(kLineageKey), read_of(kEndorsementKey), read_of(kLatestBookmarkKey),
                                  read_of(kBookmarks.key(own.name()))};
    const Outcome seen = (hint ? etcd_.peek(reads) : etcd_.commit({.reads = reads})).value();
    if (own.name() != own_->name() || (hint && seen.term < term_)) continue;
    const Entry lineage = seen.single(0);
    const std::uint64_t endorsement = endorsement_in(seen.single(1), seen.term);
    if (endorsement != endorsement_) doubt();
    refuse_unless_whole(lineage);
    // A hint may lack the latest bookmark: the one that this disk has, or one that it has forgotten.
    const bool needs_latest = may_have_forgotten(own) || is_missing(own, lineage, seen.single(3));
    if (hint && needs_latest) continue;
    object_if_missing(own, lineage, seen.single(3));
    if (endorsement == 0) {
      if (!standing_.may_poll()) throw Failure(unendorsed(""));
      endorse();
      continue;
    }
    if (const std::string id = decode<pb::Lineage>(lineage).id(); id != own.lineage()) {
      own_->Clear();
      own_->set_lineage(id);
      advanced_.notify();
    }
    advance_to(seen.single(2));
    endorsement_ = endorsement;
    opening_.clear();
    return;
  }
}

void HistoryGuard::object_if_missing(const pb::Bookmark& bookmark, const Entry& lineage, const Entry& found) {
  if (!is_missing(bookmark, lineage, found)) return;
  probe("control.etcd_went_back");
  spdlog::error("The voters lack revision {}, which a worker has seen. {}", bookmark.revision(),
                recovery_pending().message);
  doubt();
  declare_incomplete(etcd_, lineage, bookmark.lineage());
  throw Failure(recovery_pending());
}

// The new bookmark ties the steps to one history, even if another should reuse the number of its term.
void HistoryGuard::endorse() {
  if (opening_.empty()) opening_ = random_name();
  const std::string name = fmt::format("{}-{}", opening_, term_);
  const Outcome start = etcd_
                            .commit(new_bookmark({read_of(kLineageKey),
                                                  read_of(kEndorsementKey),
                                                  {kWorkers.all()},
                                                  read_of(kEpochKey),
                                                  {kJobs.all(), 1},
                                                  read_of(kCountedKey)},
                                                 name))
                            .value();
  const Entry fresh = start.single(0), lineage = start.single(1), old = start.single(2),
              epoch = start.single(4);
  refuse_unless_whole(lineage);
  if (endorsement_in(old, start.term) != 0) return;

  Witnesses witnesses(start.reads[3], start.single(6));
  witnesses.lineage = lineage;
  // Before the first job, the planned workers count at once. So a history may lack them, and all that they
  // witnessed.
  const Index founders = std::max(lineage_.founding_workers(), witnesses.plan / 2 + 1);
  if (start.reads[5].empty() && std::ssize(witnesses.all) < 2 * (founders - 1))
    witnesses.least_answers = founders;
  std::vector<std::string> lacking;
  std::vector<pb::Bookmark> shown = poll(witnesses, lacking);
  std::ranges::sort(shown, std::greater(), &pb::Bookmark::revision);

  Transaction endorsing{
      .conditions = {{fresh.key, fresh.modified},
                     {kLineageKey, lineage.modified},
                     {kEndorsementKey, old.modified},
                     {kEpochKey, epoch.modified}},
      .puts = {endorsement_of(start.term),
               {kEpochKey, std::to_string(std::atoll(epoch.value.c_str()) + kEpochsSkipped)}}};
  for (std::size_t first = 0; first < shown.size(); first += kReadsAtOnce) {
    const std::size_t count = std::min(kReadsAtOnce, shown.size() - first);
    std::vector<Read> reads;
    for (std::size_t i = 0; i < count; ++i) reads.push_back(read_of(kBookmarks.key(shown[first + i].name())));
    const Outcome seen = etcd_.commit({.reads = reads}).value();
    for (std::size_t i = 0; i < count; ++i) {
      object_if_missing(shown[first + i], lineage, seen.single(i));
      // Each voter applies this by itself, and one that lacks the bookmarks must not take the endorsement.
      if (first == 0) endorsing.conditions.push_back({reads[i].range.begin, seen.single(i).modified});
    }
  }
  if (!lacking.empty()) {
    probe("control.too_few_witnesses");
    throw Failure(unendorsed(fmt::format(" (not {})", fmt::join(lacking, ", "))));
  }
  if (etcd_.commit(endorsing).value().held) probe("control.history_endorsed");
}

// Returns the different bookmarks. If a decision could be known to none of those that have shown one,
// `lacking` names the others. A new disk may have forgotten, unless it is a newcomer's, but once all have
// answered there is nobody left to wait for.
//
// If too few saw a recovery end, the etcd whose jobs it restored may have been believed again since. Its
// bookmarks then vouch for nothing, and the recovery is repeated.
std::vector<pb::Bookmark> HistoryGuard::poll(const Witnesses& witnesses, std::vector<std::string>& lacking) {
  const std::vector<Member>& workers = witnesses.all;
  std::map<std::string, pb::Bookmark> answers;
  Index ended = 0;
  Signal news;
  const std::string id = decode<pb::Lineage>(witnesses.lineage).id();
  const auto has_adopted = [&](const Member& worker) {
    return answers.contains(worker.name) && answers.at(worker.name).lineage() == id;
  };
  const auto may_know_more = [&](const Member& worker) {
    return answers.contains(worker.name) && !has_adopted(worker) &&
           accounts_for(witnesses.lineage, answers.at(worker.name).lineage()) &&
           one_fault_takes(workers, has_adopted);
  };
  const auto is_lacking = [&](const Member& worker) {
    if (may_know_more(worker)) return true;
    const auto answer = answers.find(worker.name);
    return answer == answers.end() || (may_have_forgotten(answer->second) && witnesses.is_settled(worker));
  };
  const auto enough = [&] {
    if (answers.size() == workers.size()) return true;
    return std::ssize(answers) >= witnesses.least_answers && one_fault_takes(workers, is_lacking) &&
           one_fault_takes(witnesses.settled, is_lacking);
  };
  Scope calls;
  for (const Member& worker : workers) {
    calls.spawn([&] {
      const auto reply = rpc_.call<pb::Bookmark>(worker.address, pb::ShowBookmark(), kTimeoutWithWorker);
      if (reply) answers[worker.name] = reply->message;
      ++ended;
      news.notify();
    });
  }
  news.wait_for(kTimeToObject, [&] { return ended == std::ssize(workers); });
  news.wait([&] { return ended == std::ssize(workers) || enough(); });

  if (answers.size() == workers.size() && std::ranges::any_of(workers, may_know_more) &&
      !one_fault_takes(workers, is_lacking)) {
    spdlog::error("Too few workers saw the last recovery end. {}", recovery_pending().message);
    declare_incomplete(etcd_, witnesses.lineage, id);
    throw Failure(recovery_pending());
  }
  const bool suffices = enough();
  std::map<std::string, pb::Bookmark> different;
  for (const Member& worker : workers) {
    if (!is_lacking(worker)) {
      different[answers.at(worker.name).SerializeAsString()] = answers.at(worker.name);
    } else if (!suffices && !may_know_more(worker)) {  // those are up, and some other is not
      lacking.push_back(worker.name);
    }
  }
  std::vector<pb::Bookmark> shown;
  for (const auto& [bytes, bookmark] : different) shown.push_back(bookmark);
  return shown;
}

Status HistoryGuard::anchor(const std::string& key, const std::function<bool(const Entry&)>& is_decided,
                            const std::function<void(Epoch)>& then) {
  return capture([&] {
    const std::vector<Read> reads{read_of(key),     read_of(kLineageKey), read_of(kEndorsementKey),
                                  {kWorkers.all()}, read_of(kCountedKey), read_of(kEpochKey)};
    Outcome seen;
    do seen = believed().commit(new_bookmark(reads)).value();
    while (seen.single(1).modified > seen.single(0).modified);  // it was applied twice, with a change between
    if (!is_decided(seen.single(1))) throw Failure(overtaken());
    const Entry written = seen.single(0);
    pb::KeepBookmark news;
    news.mutable_bookmark()->set_lineage(decode<pb::Lineage>(seen.single(2)).id());
    news.mutable_bookmark()->set_name(kBookmarks.name(written));
    news.mutable_bookmark()->set_revision(written.modified);
    news.set_endorsement(endorsement_in(seen.single(3), seen.term));
    spread(news, Witnesses(seen.reads[4], seen.single(5)));
    // A history without it may have been endorsed before the workers had it.
    const auto go_on = [&] { then(std::atoll(seen.single(6).value.c_str())); };
    side_by_side(go_on, [&] {
      if (believed().commit({.reads = {read_of(written.key)}}).value().single(0).modified != written.modified)
        throw Failure(overtaken());
    });
  });
}

Status HistoryGuard::count_latecomers() {
  return capture([&] {
    const Outcome seen = believed().commit({.reads = {{kWorkers.all()}, read_of(kCountedKey)}}).value();
    const Index listed = std::ssize(seen.reads[0]);
    if (listed == 0 || listed <= std::atoll(seen.single(1).value.c_str())) return;
    const Entry last = std::ranges::max(seen.reads[0], {}, &Entry::created);
    anchor(last.key, [&](const Entry& entry) { return entry.created == last.created; }).value();
    // A history that lacks the bookmark must not take the count.
    const Entry latest = believed().commit({.reads = {read_of(kLatestBookmarkKey)}}).value().single(0);
    const Transaction count{.conditions = {{kCountedKey, seen.single(1).modified},
                                           {kBookmarks.key(latest.value), latest.modified}},
                            .puts = {{kCountedKey, std::to_string(listed)}}};
    if (etcd_.commit(count).value().held) probe("control.latecomers_counted");
  });
}

// Those that are slower than the rest find the bookmark in their next look.
void HistoryGuard::spread(const pb::KeepBookmark& news, const Witnesses& witnesses) {
  std::set<std::string> keepers;
  Index calling = 0;
  Signal answered;
  const auto keeps = [&](const Member& worker) { return keepers.contains(worker.name); };
  const auto enough = [&] {
    return !one_fault_takes(witnesses.all, keeps) && !one_fault_takes(witnesses.settled, keeps);
  };
  Scope calls;
  for (const Member& worker : witnesses.all) {
    if (!worker.live) continue;
    ++calling;
    calls.spawn([&] {
      if (rpc_.call<pb::BookmarkKept>(worker.address, news, kTimeoutWithWorker)) keepers.insert(worker.name);
      --calling;
      answered.notify();
    });
  }
  answered.wait([&] { return calling == 0 || enough(); });
  if (enough()) return;
  const bool is_short = one_fault_takes(witnesses.all, keeps);
  const std::vector<Member>& workers = is_short ? witnesses.all : witnesses.settled;
  throw Failure(error(Code::unavailable,
                      "only {} of the {} workers{} have saved the voters' decision, and it takes more than a "
                      "minority, at two sites",
                      std::ranges::count_if(workers, keeps), workers.size(),
                      is_short ? "" : " that are not joining"));
}

// Within one endorsement, a later bookmark stands for all earlier ones.
void HistoryGuard::keep(const pb::KeepBookmark& news) {
  for (const Instant deadline = now() + kTimeoutWithWorker;
       in_doubt() || endorsement_ != news.endorsement();) {
    if (now() > deadline) throw Failure(overtaken());
    check_due_ = true;
    changed_.notify();
    changed_.wait_for(kRetry, [&] { return endorsement_ == news.endorsement(); });
  }
  advance_to({.value = news.bookmark().name(), .modified = news.bookmark().revision()});
  save().value();
}

void HistoryGuard::advance_to(const Entry& latest) {
  if (latest.modified <= own_->revision()) return;
  own_->set_name(latest.value);
  own_->set_revision(latest.modified);
  advanced_.notify();
}

HistoryGuard::Attempt HistoryGuard::begin_recovery() {
  const Outcome seen = etcd_.commit({.reads = {read_of(kLineageKey), read_of(kEndorsementKey)}}).value();
  return {seen.single(0), seen.term, endorsement_in(seen.single(1), seen.term) != 0};
}

void HistoryGuard::finish_recovery(const Attempt& attempt, const std::set<std::string>& workers) {
  if (attempt.was_endorsed) return;
  const Outcome seen = etcd_.commit(new_bookmark({})).value();
  if (seen.term != attempt.term ||
      !declare_reconciled(etcd_, attempt.lineage, seen.single(0), seen.term, workers))
    throw Failure(overtaken());
  // An election before the workers have heard of it would have the recovery repeated.
  std::ignore = capture([&] {
    const Outcome after =
        etcd_.commit({.reads = {read_of(kEndorsementKey), {kWorkers.all()}, read_of(kCountedKey)}}).value();
    pb::KeepBookmark news;
    news.set_endorsement(endorsement_in(after.single(0), after.term));
    if (news.endorsement() != 0) spread(news, Witnesses(after.reads[1], after.single(2)));
  });
}

// Fewer than were planned will do if a majority of the plan have their disks: one of those would know of
// more.
Status HistoryGuard::check_none_forgotten(const std::vector<Member>& workers) {
  const Index founders = lineage_.founding_workers();
  if (std::ssize(workers) >= std::max(founders, 2 * (founders - 1))) return {};
  Index intact = 0;
  std::ignore = for_each_index(std::ssize(workers), std::ssize(workers), [&](Index i) {
    if (!workers[i].live) return;
    const auto shown = rpc_.call<pb::Bookmark>(workers[i].address, pb::ShowBookmark(), kTimeoutWithWorker);
    if (shown && !shown->message.lineage().empty()) ++intact;
  });
  if (intact >= founders) return {};
  return error(Code::unavailable,
               "only {} workers are known, {} of them with their disks, and founding_workers is {}",
               workers.size(), intact, founders);
}

void HistoryGuard::open() {
  if (own_) return;
  const auto turn = saving_.acquire();
  if (own_) return;
  pb::Bookmark own;
  const auto loaded = load_sealed_from_own_room(disk_, kBookmarkFile);
  if (loaded && parse_bounded(loaded.value(), own)) {
    on_disk_ = loaded.value();
  } else {
    own.Clear();
    // An earlier release has left a lineage without a bookmark.
    if (!loaded && loaded.error().code == Code::not_found) own.set_lineage(lineage_.remembered());
    if (save_sealed_in_own_room(disk_, kBookmarkFile, own.SerializeAsString()))
      on_disk_ = own.SerializeAsString();
  }
  own_ = own;
}

Status HistoryGuard::save() {
  const auto turn = saving_.acquire();
  const std::string bytes = own_->SerializeAsString();
  if (bytes == on_disk_) return {};
  on_disk_.reset();
  const Status saved = save_sealed_in_own_room(disk_, kBookmarkFile, bytes);
  if (saved) on_disk_ = bytes;
  return saved;
}

void HistoryGuard::keep_saving() {
  for (;;) {
    advanced_.wait([&] { return own_ && own_->SerializeAsString() != on_disk_; });
    if (!save()) sleep_for(kSlowRetry);
  }
}

}  // namespace farsolve::control
