#include "control/membership/generations.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/etcd/paced_etcd.hpp"
#include "control/membership/doubt.hpp"
#include "core/probe.hpp"
#include "core/unknown_fields.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kPatience{4};  // of a call, without a generation
constexpr Seconds kTimeoutWithWorker{4};
constexpr double kServiceNotedEveryS = 30;
constexpr int kMostEndedShares = 16;

pb::Root read_root(KeyValue& etcd, const Line& line) {
  pb::Root root;
  *root.mutable_line() = line;
  for (KeyRange rest = KeyRange::under(root_prefix(last_of(line)));;) {
    const Outcome page = etcd.peek({{rest, 2}}).value();
    for (const Entry& part : page.reads[0]) root.MergeFrom(decode<pb::Root>(part));
    if (page.reads[0].size() < 2) return root;
    rest.begin = KeyRange::only(page.reads[0].back().key).end;
  }
}

// The first two change whenever the last does.
std::vector<Read> roster_reads() {
  return {{KeyRange::only(kCountedKey)}, {KeyRange::only(kRegistryKey)}, {kWorkers.all()}};
}

// A standing that has outgrown its room on a full disk would keep the worker from confirming anything.
void save_ended_share(StandingFile& file, const pb::EndedShare& news) {
  auto& listed = *file.get().mutable_ended_shares();
  const auto is_covered = [&](const pb::EndedShare& share) {
    return share.job() == news.job() && share.revision() <= news.revision() &&
           (news.reader() == 0 || share.reader() == news.reader());
  };
  const auto forget = [&] {
    listed.erase(std::remove_if(listed.begin(), listed.end(), is_covered), listed.end());
  };
  const bool is_new = news.reader() != 0 && std::ranges::none_of(listed, is_covered);
  if (is_new && listed.size() >= kMostEndedShares)
    throw Failure(error(Code::no_space, "too many shares have ended on full disks"));
  forget();
  if (news.reader() != 0) *listed.Add() = news;
  const Status saved = file.save();
  if (!saved && is_new) forget();
  saved.value();
}

}  // namespace

pb::Generation generation_in(const Entry& entry) {
  if (!is_damaged(entry)) unstamped(entry.value, "The cluster's etcd").value();
  const auto generation = capture([&] { return decode<pb::Generation>(entry); });
  return generation ? generation.value() : pb::Generation();
}

Error founding_pending() {
  return error(
      Code::unavailable,
      "The voters have started anew, and do not know all the jobs yet. Work resumes by itself once enough "
      "workers are back with their disks. `farsolve recover` names those that are missing.");
}

Generations::Generations(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, WorkerRegistry& registry,
                         const Member& self, Signal& changed)
    : rpc_(rpc),
      etcd_(etcd),
      registry_(registry),
      self_(self),
      changed_(changed),
      file_(disk),
      paced_(paced(etcd, [this] { return std::ssize(registry_.workers()); })),
      believed_(*paced_, [this](bool may_wait) { return fence(may_wait); }),
      calls_(runtime) {
  services_.push_back(rpc.serve<pb::ConfirmGeneration, pb::StandingShown>(
      [this](const auto& request, Buffer) { return confirm(request), shown(); }));
}

void Generations::take_part_in_foundings() {
  services_.push_back(rpc_.serve<pb::ShowStanding, pb::StandingShown>(
      [this](const auto& request, Buffer) { return shown(request.whole()); }));
  services_.push_back(rpc_.serve<pb::Promise, pb::StandingShown>(
      [this](const auto& request, Buffer) { return promise(request), shown(); }));
  services_.push_back(rpc_.serve<pb::AcceptRoot, pb::StandingShown>(
      [this](const auto& request, Buffer) { return accept(request), shown(); }));
}

Fence Generations::fence(bool may_wait) {
  if (may_wait) changed_.wait_for(kPatience, [&] { return current() != 0; });
  if (current() != 0) return fence_;
  if (awaits_founding()) throw Failure(founding_pending());
  throw Failure(
      error(Code::unavailable, "The voters have no quorum that this worker can reach. Try again later."));
}

void Generations::set_fence(const Fence& fence) {
  if (std::exchange(fence_, fence).ballot != fence.ballot) changed_.notify();
}

void Generations::follow(const Entry& entry, ClusterId cluster) {
  const auto turn = following_.acquire();
  disk_has_past_ = has_past(file_.get());
  if (cluster == cluster_ && entry.modified < seen_at_) return;
  const pb::Generation generation = generation_in(entry);
  cluster_ = cluster, seen_at_ = entry.modified, is_founded_ = is_founded_on(cluster, generation);
  registry_.follow(cluster);
  if (is_founded_ && generation.ballot() == current()) return follow_format(generation);
  if (is_founded_ && generation.ballot() == refused_by_) return;
  set_fence({});
  refused_by_ = 0;
  if (is_founded_) return join(entry, cluster);
  // Before this worker is listed, so that a founder who asks it also knows whom else to ask.
  if (told_of_roster_ != cluster && disk_has_past_) registry_.restore(roster_in(file_.get().roster()));
  told_of_roster_ = cluster;
}

void Generations::join(const Entry& entry, ClusterId cluster) {
  const pb::Generation generation = generation_in(entry);
  Fence fence{cluster, generation.ballot()};
  const std::vector<Read> reads{{KeyRange::only(kGenerationKey)}, {KeyRange::only(fence.key())}};
  Outcome seen = etcd_.peek(reads).value();
  if (seen.single(0) != entry) seen = etcd_.commit({.reads = reads}).value();
  if (seen.single(0) != entry || seen.cluster != cluster) return;
  fence.revision = seen.single(1).modified;

  pb::Standing& own = file_.get();
  if (last_of(own.root().line()) != fence.ballot) {
    FencedEtcd etcd(etcd_, fence);
    const pb::Root root = read_root(etcd, generation.line());
    validate(last_of(root.line()) == fence.ballot, "a generation is the last of its line");
    const auto [roster, revision] = registry_.roster(fence.cluster, fence.revision);
    if (is_stranger_to(root, roster)) {
      probe("control.disk_refused");
      list_as_given_up(etcd, self_);
      refused_by_ = fence.ballot;
      return;
    }
    if (own.promise() <= fence.ballot) take_root(root, saved_roster(roster, revision));
  }
  if (own.promise() > fence.ballot) {
    // Its founder has gone, or this changes nothing. Only a still later generation can have this worker
    // again.
    probe("control.generation_outbid");
    pb::Generation ended = generation;
    ended.set_founded(false), ended.set_vouches(true), ended.clear_founder(), ended.set_ballot(own.promise());
    etcd_
        .commit({.conditions = {fence.condition()},
                 .puts = {{kGenerationKey, encode_generation(ended)}, {fence.key(), ""}}})
        .value();
    return;
  }
  own.set_joined(fence.ballot);
  calls_.spawn([this] { std::ignore = file_.save(); });  // a slow or full disk must not keep the worker out
  set_fence(fence);
  follow_format(generation);
}

// A newcomer that no root names has lost nothing by that: what it holds, the others hold without it.
bool Generations::is_stranger_to(const pb::Root& root, const Roster& listed) {
  const pb::Standing& own = file_.get();
  if (!descends_from(root.line(), own.joined()) || is_unread_by(root, self_.name, own)) return true;
  if (std::ranges::binary_search(root.items(), item_of_worker(self_.name))) return false;
  if (listed.contains(self_.name) && listed.at(self_.name).given_up()) return !is_blank(own);
  if (own.damaged()) return !listed.contains(self_.name);
  const Roster roster = roster_in(own.roster());
  return roster.contains(self_.name) && !roster.at(self_.name).joining();
}

std::vector<Member> Generations::with_remembered(std::vector<Member> workers) {
  for (const auto& [name, record] : roster_in(file_.get().roster())) {
    if (!record.removed() && std::ranges::count(workers, name, &Member::name) == 0)
      workers.push_back({.name = name,
                         .site = record.site(),
                         .address = record.address(),
                         .threads = record.threads(),
                         .memory = record.memory(),
                         .live = true,
                         .draining = record.draining()});
  }
  std::ranges::sort(workers, {}, &Member::name);
  return workers;
}

Status Generations::check_may_join() {
  if (refused_by_ == 0 && (current() != 0 || is_blank(file_.get()) || !registry_.is_given_up(self_.name)))
    return {};
  return error(
      Code::conflict,
      "the cluster has gone on without its disk. Run `farsolve recover --import {}` to take in the jobs "
      "that it holds, or start it with an empty data folder",
      self_.name);
}

void Generations::take_root(const pb::Root& root, const pb::Roster& roster) {
  pb::Standing& own = file_.get();
  const Ballot ballot = last_of(root.line());
  require(ballot >= own.promise(), "a worker takes no root from before its promise");
  pb::Standing next;
  next.set_promise(ballot);
  if (descends_from(root.line(), own.joined())) next.set_joined(own.joined());
  next.set_served_at_s(own.served_at_s());
  next.set_least_format(own.least_format());
  keep_unknown_fields(own, next);
  *next.mutable_ended_shares() = own.ended_shares();
  *next.mutable_root() = root;
  *next.mutable_roster() = roster;
  own = std::move(next);
  disk_has_past_ = true;
}

void Generations::note_roster(Revision at_least) {
  const Fence fence = fence_;
  if (fence.ballot == 0) return;
  const auto [roster, revision] = registry_.roster(fence.cluster, std::max(at_least, fence.revision));
  pb::Roster latest = saved_roster(roster, revision);
  if (current() != fence.ballot) return;
  pb::Standing& own = file_.get();
  require(last_of(own.root().line()) == current(),
          "a worker has the root of the generation that it works in");
  if (latest.workers().SerializeAsString() != own.roster().workers().SerializeAsString())
    *own.mutable_roster() = std::move(latest);
  if (!is_leaving_) own.clear_has_left();  // the roster tells what has become of it
}

Status Generations::note_leaving() {
  is_leaving_ = true;
  const Member* listed = registry_.find(self_.name);
  if (!listed || !listed->draining || active_format_ < format_of(Feature::leaving_workers)) return {};
  return capture([&] { file_.get().set_has_left(true), file_.save().value(); });
}

void Generations::keep_saving(Seconds interval) {
  for (Index noted = -1;; sleep_for(interval)) {
    const Index version = registry_.version();
    if (current() != 0 && noted != version && capture([&] { note_roster(0); })) noted = version;
    std::ignore = capture([&] { file_.save().value(); });
  }
}

bool Generations::has_old_time_of_service() {
  return std::abs(this_runtime().confirmed_time_s() - file_.get().served_at_s()) > kServiceNotedEveryS;
}

void Generations::note_service(double served_at_s) {
  if (current() != 0 && served_at_s > 0) file_.get().set_served_at_s(served_at_s);
}

Status Generations::anchor(const std::string& key, const std::function<bool(const Entry&)>& is_decided,
                           const Store& store) {
  return capture([&] {
    const Fence fence = this->fence(true);
    std::vector<Read> reads = roster_reads();
    reads.push_back({KeyRange::only(key)});
    Outcome seen = FencedEtcd(etcd_, fence).commit({.reads = reads}).value();
    if (!is_decided(seen.single(3))) throw Failure(generation_ended());
    if (store) store(fence.ballot, seen.single(3));
    confirm_after_storing(fence, std::move(seen));
  });
}

Status Generations::anchor(const pb::EndedShare& share) {
  return capture([&] {
    const Fence fence = this->fence(true);
    const Outcome roster = FencedEtcd(etcd_, fence).commit({.reads = roster_reads()}).value();
    pb::ConfirmGeneration request;
    request.set_generation(fence.ballot);
    *request.mutable_ended_share() = share;
    const WorkerRows rows = rows_in(roster.reads[2]);
    gather_confirmations(request, roster_of(rows, roster.single(0)), live_among(rows));
  });
}

Status Generations::anchor_lasting(const Entry& hint, const std::string& key,
                                   const std::function<bool(const Entry&)>& is_decided, const Store& store) {
  return capture([&] {
    const Fence fence = this->fence(true);
    if (fence.raw(hint.modified) <= 0 || !is_decided(hint)) return anchor(key, is_decided, store).value();
    Outcome roster;
    const auto guess_roster = [&] {
      const bool is_known = anchored_at_ == std::pair(fence.ballot, registry_.version());
      roster = is_known ? anchored_roster_ : FencedEtcd(etcd_, fence).peek(roster_reads()).value();
    };
    side_by_side([&] { store(fence.ballot, hint); }, guess_roster);
    confirm_after_storing(fence, std::move(roster));
  });
}

// The workers' confirmations count only for the roster that the voters then show. A disk that was rolled back
// has forgotten its promise, but voters that have started anew confirm nothing.
void Generations::confirm_after_storing(const Fence& fence, Outcome roster) {
  FencedEtcd etcd(etcd_, fence);
  const auto gather = [&] {
    pb::ConfirmGeneration request;
    request.set_generation(fence.ballot);
    request.set_roster_revision(fence.raw(roster.single(1).modified));
    const WorkerRows rows = rows_in(roster.reads[2]);
    gather_confirmations(request, roster_of(rows, roster.single(0)), live_among(rows));
  };
  const std::vector<Read> reads = roster_reads();
  const Index version = registry_.version();
  Status gathered;
  Outcome marks;
  side_by_side([&] { gathered = capture(gather); },
               [&] {
                 marks = etcd.commit({.reads = {reads[0], reads[1]}}).value();
               });
  if (marks.reads[0] == roster.reads[0] && marks.reads[1] == roster.reads[1]) {
    gathered.value();
  } else {
    probe("control.roster_changed_under_anchor");
    roster = etcd.commit({.reads = reads}).value();
    side_by_side(gather, [&] { etcd.commit({}).value(); });
  }
  anchored_roster_ = std::move(roster);
  anchored_at_ = {fence.ballot, version};
}

Names Generations::gather_confirmations(const pb::ConfirmGeneration& request, const Roster& roster,
                                        const Names& live) {
  const Electorate electorate(roster);
  Names loyal;
  std::size_t ended = 0;
  Signal answered;
  Scope calls;
  for (const std::string& name : live) {
    calls.spawn([&] {
      const auto reply = rpc_.call<pb::StandingShown>(roster.at(name).address(), request, kTimeoutWithWorker);
      if (reply) loyal.insert(reply->message.name());
      ++ended;
      answered.notify();
    });
  }
  answered.wait([&] {
    const bool most_will_do = request.least_format() == 0 && 2 * loyal.size() >= live.size();
    return ended == live.size() || (most_will_do && electorate.check_can_confirm(loyal));
  });
  electorate.check_can_confirm(loyal).value();
  return loyal;
}

void Generations::announce(Ballot generation) {
  pb::ConfirmGeneration request;
  request.set_generation(generation);
  for (const Member& worker : registry_.workers()) {
    if (!worker.live) continue;
    calls_.spawn([this, request, address = worker.address] {
      std::ignore = rpc_.call<pb::StandingShown>(address, request, kTimeoutWithWorker);
    });
  }
}

Status Generations::count_latecomers() {
  return capture([&] {
    const Outcome seen =
        believed_.commit({.reads = {{kWorkers.all()}, {KeyRange::only(kCountedKey)}}}).value();
    const Index listed = std::ssize(seen.reads[0]);
    if (listed == 0 || listed <= std::atoll(seen.single(1).value.c_str())) return;
    const Entry last = std::ranges::max(seen.reads[0], {}, &Entry::created);
    anchor(last.key, [&](const Entry& entry) { return entry.created == last.created; }).value();
    const Transaction count{.conditions = {{kCountedKey, seen.single(1).modified}},
                            .puts = {{kCountedKey, std::to_string(listed)}}};
    if (believed_.commit(count).value().held) probe("control.latecomers_counted");
  });
}

// A worker that has restarted confirms nothing before the voters have shown it the generation.
void Generations::confirm(const pb::ConfirmGeneration& request) {
  const std::vector<Read> reads{{KeyRange::only(kGenerationKey)}};
  for (const bool hint : {true, false}) {
    if (current() >= request.generation()) break;
    const Outcome seen = (hint ? etcd_.peek(reads) : etcd_.commit({.reads = reads})).value();
    follow(seen.single(0), seen.cluster);
  }
  if (current() == request.generation()) note_format(request.least_format()).value();
  if (current() == request.generation()) note_roster(request.roster_revision());
  if (current() == request.generation() && request.has_ended_share())
    save_ended_share(file_, request.ended_share());
  file_.save().value();
  if (current() == 0 || current() != request.generation()) throw Failure(generation_ended());
  require(file_.get().promise() == current(), "a worker works only in the generation that has its promise");
}

void Generations::promise(const pb::Promise& request) {
  pb::Standing& own = file_.get();
  if (request.cluster() != cluster_ || request.ballot() < own.promise()) throw Failure(generation_ended());
  if (request.ballot() > current()) set_fence({});
  own.set_promise(request.ballot());
  if (request.cluster_is_new()) own.set_founder(true);
  file_.save().value();
}

void Generations::accept(const pb::AcceptRoot& request) {
  std::ignore = note_format(request.least_format());
  const pb::Standing& own = file_.get();
  const Ballot ballot = last_of(request.root().line());
  if (ballot == 0 || ballot != own.promise()) throw Failure(generation_ended());
  if (ballot != last_of(own.root().line())) take_root(request.root(), request.roster());
  file_.save().value();
}

With<pb::StandingShown> Generations::shown(bool whole) {
  pb::StandingShown reply;
  pb::Standing& standing = *reply.mutable_standing() = file_.get();
  if (!whole && standing.has_root())
    standing.mutable_root()->clear_items(), standing.mutable_roster()->clear_workers();
  reply.set_name(self_.name);
  reply.set_cluster(cluster_);
  return {std::move(reply)};
}

}  // namespace farsolve::control
