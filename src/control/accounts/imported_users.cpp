#include "control/accounts/imported_users.hpp"

#include <algorithm>

#include "control/accounts/account_edits.hpp"
#include "control/etcd/keys.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeoutWithWorker{3};
constexpr Index kWorkersAtOnce = 64;

bool holds(const pb::User& user, const pb::Token& token) {
  return std::ranges::count(user.tokens(), token.sha256(), &pb::Token::sha256) > 0;
}

// Only a token that both have shows that two users of one name are one person.
bool is_same_person(const pb::User& one, const pb::User& other) {
  return one.name() == kFirstAdmin ||
         std::ranges::any_of(one.tokens(), [&](const pb::Token& token) { return holds(other, token); });
}

void take_in(pb::Accounts& accounts, const pb::User& theirs) {
  if (std::ranges::count(accounts.former_names(), theirs.name()) > 0) return;
  const auto found = std::ranges::find(*accounts.mutable_users(), theirs.name(), &pb::User::name);
  const bool is_new = found == accounts.mutable_users()->end();
  if (!is_new && !is_same_person(*found, theirs)) return;
  pb::User& own = is_new ? *accounts.add_users() = theirs : *found;
  if (is_new) own.clear_tokens();
  for (const pb::Token& token : theirs.tokens()) {
    const auto holds_it = [&](const pb::User& user) { return holds(user, token); };
    if (!is_retired(accounts, token.sha256()) && std::ranges::none_of(accounts.users(), holds_it))
      *own.add_tokens() = token;
  }
}

pb::User without_access(pb::User user) {
  if (user.tokens_size() > 0) user.set_lost_a_token(true);
  user.clear_tokens(), user.clear_admin(), user.clear_sends_models();
  return user;
}

}  // namespace

void restore_imported_users(Rpc& rpc, const std::vector<Member>& workers, const Inheritance& inheritance,
                            OrderedBy ordered_by) {
  if (inheritance.imports.empty()) return;
  // In a doubt, workers that are still unheard may know of revocations.
  const bool gives_access = ordered_by == OrderedBy::members && inheritance.doubt.since() == 0;
  pb::Accounts theirs;
  for_each_index(std::ssize(workers), kWorkersAtOnce, [&](Index i) {
    if (!inheritance.imports.contains(workers[i].name)) return;
    const auto copy = rpc.call<pb::Accounts>(workers[i].address, pb::ShowAccounts(), kTimeoutWithWorker);
    if (copy->message.version() > theirs.version()) theirs = copy->message;
  }).value();
  const Entry entry = inheritance.etcd.commit({.reads = {{KeyRange::only(kAccountsKey)}}})->single(0);
  const auto listed = decode<pb::Accounts>(entry);
  pb::Accounts accounts = listed;
  for (const pb::User& user : theirs.users()) take_in(accounts, gives_access ? user : without_access(user));
  if (accounts.SerializeAsString() == listed.SerializeAsString()) return;
  accounts.set_version(accounts.version() + 1);
  const std::string version = std::to_string(accounts.version());
  inheritance.etcd.commit({.puts = {{kAccountsKey, encode(accounts)}, {kAccountsVersionKey, version}}})
      .value();
}

}  // namespace farsolve::control
