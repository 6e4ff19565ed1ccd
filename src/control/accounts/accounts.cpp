#include "control/accounts/accounts.hpp"

#include <fmt/chrono.h>

#include <algorithm>

#include "control/accounts/account_edits.hpp"
#include "control/etcd/keys.hpp"
#include "control/etcd/sealed_file.hpp"
#include "core/api/job_id.hpp"
#include "core/api/token.hpp"
#include "core/probe.hpp"
#include "core/unknown_fields.hpp"

namespace farsolve::control {
namespace {

constexpr char kFile[] = "control/accounts";
constexpr Seconds kFollowInterval{1};
constexpr Seconds kTimeoutWithWorker{3};
constexpr Index kWorkersAtOnce = 64;
constexpr Seconds kTimeToReachVoters{5};  // for a new process
constexpr Index kVersionsPerGeneration = Index{1} << 32;
// By all workers together, so that strangers' guesses cannot load the voters.
constexpr double kReadingsPerSecond = 128;

// The first admin is always there, with the token that the nodes' files name unless that was revoked, or
// is another user's.
void add_founder(pb::Accounts& accounts, const Digest& token) {
  auto& users = *accounts.mutable_users();
  const auto found = std::ranges::find(users, kFirstAdmin, &pb::User::name);
  pb::User& founder = found == users.end() ? *users.Add() : *found;
  founder.set_name(kFirstAdmin);
  founder.set_admin(true);
  if (token.empty() || is_retired(accounts, token)) return;
  for (const pb::User& user : users) {
    if (std::ranges::count(user.tokens(), token, &pb::Token::sha256) > 0) return;
  }
  pb::Token& added = *founder.add_tokens();
  added.set_sha256(token);
  added.set_label("from the nodes' files");
  added.set_founding(true);
}

std::map<Digest, Caller> callers_in(const pb::Accounts& accounts) {
  std::map<Digest, Caller> callers;
  for (const pb::User& user : accounts.users()) {
    for (const pb::Token& token : user.tokens())
      callers[token.sha256()] = {user.name(), user.admin(), user.sends_models(), token.expires_at_s(),
                                 token.suspended()};
  }
  return callers;
}

bool is_good(const std::optional<Caller>& caller) {
  return caller && !caller->suspended && !has_expired(caller->expires_at_s);
}

Error unknown_token() {
  return error(Code::unauthenticated, "the token is unknown, or has been revoked; ask an admin");
}

Error expiry_of(const Caller& caller, const std::string& id) {
  return error(Code::unauthenticated,
               "the token expired on {:%F at %T} UTC; an admin can renew it with "
               "`farsolve token renew {} {} --expires 90d`",
               fmt::gmtime(std::time_t(caller.expires_at_s)), caller.name, id);
}

Error suspension_of(const Caller& caller, const std::string& id) {
  return error(
      Code::unauthenticated,
      "the token is suspended, since workers that `recover` gave up may know that it was revoked; an admin "
      "can confirm it with `farsolve token renew {} {} --expires never`",
      caller.name, id);
}

// Without an operator's order the witnesses have served after the unheard left, and so know the tokens.
void follow_doubt(pb::Accounts& accounts, const pb::Doubt& doubt) {
  if (doubt.since() <= accounts.suspended_in() || doubt.ordered_by().empty()) return;
  accounts.set_suspended_in(doubt.since());
  for (pb::User& user : *accounts.mutable_users()) {
    for (pb::Token& token : *user.mutable_tokens()) token.set_suspended(token.sha256() != doubt.ordered_by());
  }
}

// The later copy counts, with the revocations of both.
void merge(pb::Accounts& accounts, pb::Accounts other) {
  if (other.version() > accounts.version()) accounts.Swap(&other);
  retire_too(accounts, other);
}

}  // namespace

Accounts::Accounts(Runtime& runtime, Rpc& rpc, Disk& disk, Membership& members, const NodeConfig& config)
    : rpc_(rpc),
      etcd_(members.history().believed()),
      disk_(disk),
      members_(members),
      required_(config.settings.authenticate != 0),
      founding_token_(from_hex(config.admin_token_sha256).value()),
      started_at_(runtime.now()),
      scope_(runtime) {
  pb::Accounts saved;
  if (const auto bytes = load_sealed_from_own_room(disk, kFile);
      !bytes || !saved.ParseFromString(bytes.value()))
    saved.Clear();
  adopt(saved);
  saved_version_ = saved.version();
  unlisted_revocations_ = !saved.retired().empty();
  services_ = {rpc.serve<pb::SaveAccounts, pb::AccountsSaved>([this](const pb::SaveAccounts& news, Buffer) {
                 if (news.generation() != members_.generation()) throw Failure(generation_ended());
                 adopt(news.accounts());
                 save().value();
                 return With<pb::AccountsSaved>{};
               }),
               rpc.serve<pb::ShowAccounts, pb::Accounts>(
                   [this](const pb::ShowAccounts&, Buffer) { return With<pb::Accounts>{accounts_}; })};
  scope_.spawn([this] { follow(); });
}

std::optional<Caller> Accounts::recognise(std::string_view token) const {
  if (!required_) return Caller{kFirstAdmin, true};
  const auto found = callers_.find(sha256(token));
  return found == callers_.end() ? std::nullopt : std::optional(found->second);
}

const pb::User& Accounts::user(const std::string& name) const {
  const auto found = std::ranges::find(accounts_.users(), name, &pb::User::name);
  return found == accounts_.users().end() ? pb::User::default_instance() : *found;
}

Result<Caller> Accounts::authenticate(std::string_view token, Purpose purpose) {
  if (!required_) return *recognise(token);
  if (token.empty())
    return error(Code::unauthenticated, "the request has no token; ask an admin for a client.toml");
  if (!is_token(token))
    return error(Code::unauthenticated, "the token is malformed: it is fs_ and 64 hexadecimal digits");
  // No revocation is ever undone, so it takes no quorum to confirm one.
  if (!recognise(token) && is_retired(accounts_, sha256(token))) return unknown_token();
  return capture([&] {
    const bool in_touch = members_.wait_until_informed();
    if (const Quorum quorum = members_.quorum(); quorum.recovering) {
      const auto caller = purpose == Purpose::recovery ? recognise_without_generation(token) : std::nullopt;
      return is_good(caller) ? *caller : throw Failure(quorum.check().error());
    }
    const Ballot generation = members_.generation();
    if (in_touch && generation != 0 &&
        (generation != read_in_ || members_.accounts_version() > accounts_.version()))
      catch_up().value();
    if (generation == 0 || generation != read_in_) hear_of_revocations();
    if (const auto caller = recognise(token); is_good(caller)) return *caller;

    // It may be new or renewed, or this worker's disk may be new.
    probe("control.token_doubted");
    if (members_.quorum().etcd_answers && generation != 0) catch_up().value();
    const auto caller = recognise(token);
    if (is_good(caller)) return *caller;
    members_.quorum().check().value();
    if (caller && !caller->suspended && caller->expires_at_s > this_runtime().confirmed_time_s())
      throw Failure(
          error(Code::unavailable,
                "by this worker's clock the token has expired, but too few others confirm its time"));
    if (caller)
      throw Failure((caller->suspended ? suspension_of : expiry_of)(*caller, token_id(sha256(token))));
    throw Failure(unknown_token());
  });
}

std::map<std::string, pb::Accounts> Accounts::copies_of(const std::function<bool(const Member&)>& is_asked) {
  const std::vector<Member> workers = members_.workers();
  std::map<std::string, pb::Accounts> copies;
  for_each_index(std::ssize(workers), kWorkersAtOnce, [&](Index i) {
    if (!is_asked(workers[i])) return;
    const auto copy = rpc_.call<pb::Accounts>(workers[i].address, pb::ShowAccounts(), kTimeoutWithWorker);
    if (copy) copies[workers[i].name] = copy->message;
  }).value();
  return copies;
}

std::optional<Caller> Accounts::recognise_without_generation(std::string_view token) {
  hear_of_revocations();
  const auto turn = comparing_.acquire();
  if (!compared_at_ || now() - *compared_at_ > kTimeoutWithWorker) {
    latest_of_all_ = accounts_;
    for (const auto& [name, copy] : copies_of(&Member::live)) merge(latest_of_all_, copy);
    // Their revocations count already, so the tokens that have replaced those must too.
    const auto seen = members_.history().peek_unfenced({KeyRange::only(kAccountsKey)});
    if (const auto listed = capture([&] { return decode<pb::Accounts>(seen->single(0)); }))
      merge(latest_of_all_, listed.value());
    add_founder(latest_of_all_, founding_token_);
    compared_at_ = now();
  }
  const std::map<Digest, Caller> callers = callers_in(latest_of_all_);
  const auto found = callers.find(sha256(token));
  return found == callers.end() ? std::nullopt : std::optional(found->second);
}

// For a worker that has not joined yet, or is kept out: its copy may be of any age. Revocations only grow, so
// the word of any voter will do for them. The copy's version stays, and a later one takes its place.
void Accounts::hear_of_revocations() {
  const auto turn = comparing_.acquire();
  if (asked_voters_at_ && now() - *asked_voters_at_ < kTimeoutWithWorker) return;
  const auto ask = [&] { return members_.history().peek_unfenced({KeyRange::only(kAccountsKey)}); };
  auto seen = ask();
  while (!seen && now() - started_at_ < kTimeToReachVoters) sleep_for(kFollowInterval / 4), seen = ask();
  asked_voters_at_ = now();
  const auto listed = capture([&] { return decode<pb::Accounts>(seen->single(0)); });
  if (!listed) return;
  unlisted_revocations_ |= retire_too(accounts_, listed.value());
  callers_ = callers_in(accounts_);
  const bool is_kept_out = !members_.history().check_may_join();
  const bool is_behind = listed->version() > accounts_.version();
  // This disk may be of a history that was left, whose tokens no admin can see or revoke. It still has them
  // just after its import.
  if (is_kept_out || is_behind) {
    pb::Accounts theirs = listed.value();
    add_founder(theirs, founding_token_);
    const std::map<Digest, Caller> known = callers_in(theirs);
    std::erase_if(callers_, [&](const auto& caller) { return !known.contains(caller.first); });
    for (auto& [digest, caller] : callers_) caller = is_kept_out ? known.at(digest) : caller;
  }
  if (!is_behind) return;
  for (const auto& [digest, caller] : callers_in(listed.value())) {
    if (caller.suspended) callers_[digest] = caller;
  }
}

Status Accounts::catch_up() {
  const Index too_early = readings_begun_;
  const auto turn = reading_.acquire();
  if (readings_ended_ > too_early) return last_reading_;
  if (next_reading_ > now()) sleep_for(next_reading_ - now());
  next_reading_ = now() + Seconds(std::ssize(members_.workers()) / kReadingsPerSecond);
  const Index number = ++readings_begun_;
  last_reading_ = capture([&] { rewrite([](pb::Accounts&) {}); });
  readings_ended_ = number;
  return last_reading_;
}

Status Accounts::change(const std::function<void(pb::Accounts&)>& edit,
                        const std::vector<Transaction::Put>& also) {
  return capture([&] {
    members_.quorum().check().value();
    const Ballot generation = members_.generation();
    rewrite(edit, also);
    spread(generation);
  });
}

Status Accounts::secure() {
  return capture([&] {
    if (read_in_ == 0) catch_up().value();
    if (spread_version_ != accounts_.version()) spread(read_in_);
  });
}

Names Accounts::restore(const Inheritance& inheritance) {
  const auto& witnesses = inheritance.witnesses;
  const auto copies =
      copies_of([&](const Member& worker) { return std::ranges::binary_search(witnesses, worker.name); });
  pb::Accounts latest, imported;
  Names removed;
  for (const std::string& name : witnesses) {
    if (!copies.contains(name)) throw Failure(error(Code::unavailable, "{} does not answer", name));
    merge(inheritance.imports.contains(name) ? imported : latest, copies.at(name));
    const auto& former = copies.at(name).former_names();
    if (inheritance.imports.contains(name)) removed.insert(former.begin(), former.end());
  }
  const Entry hint = inheritance.etcd.commit({.reads = {{KeyRange::only(kAccountsKey)}}}).value().single(0);
  merge(latest, decode<pb::Accounts>(hint));
  // An import only ever takes access away. The new version outranks the imported workers' own copies.
  retire_too(latest, imported);
  if (latest.version() == 0 && inheritance.imports.empty() && inheritance.doubt.ordered_by().empty())
    return {};
  if (inheritance.doubt.since() > latest.suspended_in()) add_founder(latest, founding_token_);
  follow_doubt(latest, inheritance.doubt);
  // Every import looks at all the records again, even if another has brought the news of the removal.
  if (!inheritance.imports.empty())
    removed.insert(latest.former_names().begin(), latest.former_names().end());
  std::erase_if(removed, [&](const std::string& name) { return complete_removal(latest, name); });
  drop_stamps(latest);
  latest.set_version(
      std::max(latest.version() + 1, number_of(inheritance.generation) * kVersionsPerGeneration));
  inheritance.etcd
      .commit(
          {.puts = {{kAccountsKey, encode(latest)}, {kAccountsVersionKey, std::to_string(latest.version())}}})
      .value();
  return removed;
}

void Accounts::follow() {
  for (;; sleep_for(kFollowInterval)) {
    const bool has_news = members_.accounts_version() > accounts_.version() || unlisted_revocations_;
    if (has_news && members_.generation() != 0 && members_.quorum().etcd_answers) std::ignore = catch_up();
    std::ignore = save();
  }
}

// The later copy counts, with the revocations of both: a recovery may have done without all who knew of one.
void Accounts::adopt(const pb::Accounts& accounts) {
  if (accounts_.users().empty() || accounts.version() > accounts_.version()) {
    const pb::Accounts earlier = std::exchange(accounts_, accounts);
    unlisted_revocations_ = retire_too(accounts_, earlier);
  } else {
    if (!retire_too(accounts_, accounts)) return;
    unlisted_revocations_ = true;
  }
  add_founder(accounts_, founding_token_);
  callers_ = callers_in(accounts_);
}

Status Accounts::save() {
  const auto turn = saving_.acquire();
  const Index version = accounts_.version();
  if (version == saved_version_) return {};
  const Status saved = save_sealed_in_own_room(disk_, kFile, accounts_.SerializeAsString());
  if (saved) saved_version_ = version;
  return saved;
}

// Edits the later of etcd's accounts and this copy, and leaves the outcome in both.
void Accounts::rewrite(const std::function<void(pb::Accounts&)>& edit,
                       const std::vector<Transaction::Put>& also) {
  for (;;) {
    const Index known = accounts_.version();
    const Ballot generation = members_.generation();
    const Entry entry = etcd_.commit({.reads = {{KeyRange::only(kAccountsKey)}}}).value().single(0);
    const auto listed = decode<pb::Accounts>(entry);
    adopt(listed);
    if (std::exchange(read_in_, generation) != generation) callers_ = callers_in(accounts_);
    pb::Accounts draft = accounts_;
    edit(draft);
    pb::Accounts completed = listed;
    unlisted_revocations_ = listed.version() >= known && retire_too(completed, accounts_);
    if (!also.empty() || unlisted_revocations_ ||
        draft.SerializeAsString() != accounts_.SerializeAsString()) {
      draft.set_version(draft.version() + 1);
    } else if (listed.version() >= known) {
      return;
    } else {
      probe("control.accounts_restored");
    }
    Transaction write{
        .conditions = {{kAccountsKey, entry.modified}},
        .puts = {{kAccountsKey, encode(draft)}, {kAccountsVersionKey, std::to_string(draft.version())}}};
    write.puts.insert(write.puts.end(), also.begin(), also.end());
    if (etcd_.commit(write)->held) return adopt(draft);
  }
}

// Any minority of all the workers may be lost with the voters, whichever are live now.
void Accounts::spread(Ballot generation) {
  members_.refresh().value();
  std::vector<Member> workers = members_.workers();
  const Index all = std::ssize(workers), needed = (all - 1) / 2 + 1;
  std::erase_if(workers, [](const Member& worker) { return !worker.live; });
  pb::SaveAccounts news;
  *news.mutable_accounts() = accounts_;
  news.set_generation(generation);
  Index saved = 0;
  for_each_index(std::ssize(workers), kWorkersAtOnce, [&](Index i) {
    if (rpc_.call<pb::AccountsSaved>(workers[i].address, news, kTimeoutWithWorker)) ++saved;
  }).value();
  if (saved < needed) {
    throw Failure(error(Code::unavailable,
                        "the change is made, but only {} of the {} workers have saved it, and it takes {}",
                        saved, all, needed));
  }
  const auto is_decided = [&](const Entry& entry) {
    return members_.generation() == generation &&
           decode<pb::Accounts>(entry).version() >= news.accounts().version();
  };
  members_.history().anchor(kAccountsKey, is_decided).value();
  spread_version_ = news.accounts().version();
}

}  // namespace farsolve::control
