#include "control/accounts/accounts.hpp"

#include <algorithm>
#include <set>

#include "control/accounts/account_edits.hpp"
#include "control/accounts/overlooked_accounts.hpp"
#include "control/etcd/keys.hpp"
#include "control/etcd/lineage.hpp"
#include "control/etcd/sealed_file.hpp"
#include "control/membership/history_guard.hpp"
#include "core/api/job_id.hpp"
#include "core/api/token.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr char kFile[] = "control/accounts";
constexpr Seconds kFollowInterval{1};
constexpr Seconds kTimeoutWithWorker{3};
constexpr Index kWorkersAtOnce = 64;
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

}  // namespace

Accounts::Accounts(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, Membership& members,
                   const NodeConfig& config)
    : rpc_(rpc),
      etcd_(etcd),
      disk_(disk),
      members_(members),
      required_(config.settings.authenticate != 0),
      founding_token_(from_hex(config.admin_token_sha256).value()),
      scope_(runtime) {
  pb::Accounts saved;
  if (const auto bytes = load_sealed(disk, kFile); !bytes || !saved.ParseFromString(bytes.value()))
    saved.Clear();
  adopt(saved);
  saved_version_ = saved.version();
  unlisted_revocations_ = !saved.retired().empty();
  services_ = {rpc.serve<pb::SaveAccounts, pb::AccountsSaved>([this](const pb::SaveAccounts& news, Buffer) {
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
  return capture([&] {
    const bool in_touch = members_.wait_until_informed();
    if (in_touch && members_.accounts_version() > accounts_.version()) catch_up().value();
    if (recognise(token)) {
      const Status current = compare_after_rebuild();
      if (recognise(token) && purpose != Purpose::recovery) current.value();
    }
    if (const auto caller = recognise(token)) return *caller;

    // It may be new, or this worker's disk may be.
    probe("control.token_doubted");
    do {
      if (members_.quorum().etcd_answers) catch_up().value();
      if (recognise(token)) return authenticate(token, purpose).value();
      members_.quorum().check().value();
    } while (accounts_.version() == 0 && members_.wait_while_newcomer());
    throw Failure(error(Code::unauthenticated, "the token is unknown, or has been revoked; ask an admin"));
  });
}

// spread() reaches at least half of the workers, so any majority has a copy with every revocation.
Status Accounts::compare_after_rebuild() {
  if (!members_.quorum().recovering) return compared_ = false, Status();
  const Index too_early = comparisons_begun_;
  const auto turn = comparing_.acquire();
  if (!compared_ && comparisons_ended_ <= too_early) {
    const Index number = ++comparisons_begun_;
    const std::vector<Member> workers = members_.workers();
    Index heard = 0;
    std::set<std::string> sites;  // this worker may remember too few of the others
    std::ignore = for_each_index(std::ssize(workers), kWorkersAtOnce, [&](Index i) {
      if (!workers[i].live) return;
      const auto copy = rpc_.call<pb::Accounts>(workers[i].address, pb::ShowAccounts(), kTimeoutWithWorker);
      if (copy) ++heard, sites.insert(workers[i].site), adopt(copy->message);
    });
    compared_ = 2 * heard > std::ssize(workers) && 2 * sites.size() > members_.sites().size();
    comparisons_ended_ = number;
  }
  return compared_ ? Status() : Status(recovery_pending());
}

Status Accounts::catch_up() {
  const Index too_early = readings_begun_;
  const auto turn = reading_.acquire();
  if (readings_ended_ > too_early) return last_reading_;
  if (next_reading_ > now()) sleep_for(next_reading_ - now());
  next_reading_ = now() + Seconds(std::ssize(members_.workers()) / kReadingsPerSecond);
  const Index number = ++readings_begun_;
  last_reading_ = capture([&] { rewrite([](pb::Accounts&) {}, etcd_); });
  readings_ended_ = number;
  return last_reading_;
}

Status Accounts::change(const std::function<void(pb::Accounts&)>& edit,
                        const std::vector<Transaction::Put>& also) {
  return capture([&] {
    members_.quorum().check().value();
    const auto edit_and_note = [&](pb::Accounts& accounts) {
      const pb::Accounts before = accounts;
      edit(accounts);
      note_changes(accounts, before);
    };
    // A doubtful history may lack the latest version.
    rewrite(edit_and_note, members_.history().believed(), also);
    spread();
  });
}

Status Accounts::secure() {
  return capture([&] {
    if (spread_version_ != accounts_.version()) spread();
  });
}

Status Accounts::recover(const std::vector<std::string>& witnesses, bool are_all) {
  return capture([&] {
    std::vector<Member> workers = members_.workers();
    std::erase_if(workers, [&](const Member& one) { return std::ranges::count(witnesses, one.name) == 0; });
    for_each_index(std::ssize(workers), kWorkersAtOnce, [&](Index i) {
      const auto copy = rpc_.call<pb::Accounts>(workers[i].address, pb::ShowAccounts(), kTimeoutWithWorker);
      if (!copy) throw Failure(error(Code::unavailable, "{} does not answer", workers[i].name));
      adopt(copy->message);
    }).value();
    rewrite(
        [&](pb::Accounts& accounts) {
          begin_lineage(accounts);
          if (are_all) take_in_overlooked(accounts);
        },
        etcd_);
  });
}

// A rebuilt etcd is given this copy at once, so that workers with empty disks know who may recover.
void Accounts::follow() {
  for (;; sleep_for(kFollowInterval)) {
    if (compared_ && !members_.quorum().recovering) compared_ = false;
    const Index listed = members_.accounts_version();
    if (listed != accounts_.version() || unlisted_revocations_) {
      const Quorum quorum = members_.quorum();
      if (quorum.etcd_answers && (listed > accounts_.version() || quorum.recovering || unlisted_revocations_))
        std::ignore = catch_up();
    }
    std::ignore = save();
  }
}

// The later copy counts, with the revocations of both: a recovery may have done without all who knew of one.
void Accounts::adopt(const pb::Accounts& accounts) {
  if (accounts_.users().empty() || accounts.version() > accounts_.version()) {
    const pb::Accounts earlier = std::exchange(accounts_, accounts);
    unlisted_revocations_ = retire_too(accounts_, earlier);
    keep_if_overlooked(accounts_, earlier);
  } else {
    keep_if_overlooked(accounts_, accounts);
    if (!retire_too(accounts_, accounts)) return;
    unlisted_revocations_ = true;
  }
  add_founder(accounts_, founding_token_);
  callers_.clear();
  for (const pb::User& user : accounts_.users()) {
    for (const pb::Token& token : user.tokens()) callers_[token.sha256()] = {user.name(), user.admin()};
  }
}

Status Accounts::save() {
  const auto turn = saving_.acquire();
  const Index version = accounts_.version();
  if (version == saved_version_) return {};
  const Status saved = save_sealed(disk_, kFile, accounts_.SerializeAsString());
  if (saved) saved_version_ = version;
  return saved;
}

// Edits the later of etcd's accounts and this copy, and leaves the outcome in both.
void Accounts::rewrite(const std::function<void(pb::Accounts&)>& edit, KeyValue& etcd,
                       const std::vector<Transaction::Put>& also) {
  for (;;) {
    const Index known = accounts_.version();
    const Entry entry = etcd.commit({.reads = {{KeyRange::only(kAccountsKey)}}}).value().single(0);
    const auto listed = decode<pb::Accounts>(entry);
    adopt(listed);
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
    if (etcd.commit(write)->held) return adopt(draft);
  }
}

// Any minority of all the workers may be lost with the voters, whichever are live now.
void Accounts::spread() {
  members_.refresh().value();
  std::vector<Member> workers = members_.workers();
  const Index all = std::ssize(workers), needed = (all - 1) / 2 + 1;
  std::erase_if(workers, [](const Member& worker) { return !worker.live; });
  pb::SaveAccounts news;
  *news.mutable_accounts() = accounts_;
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
    return decode<pb::Accounts>(entry).version() >= news.accounts().version();
  };
  members_.history().anchor(kAccountsKey, is_decided).value();
  spread_version_ = news.accounts().version();
}

}  // namespace farsolve::control
