#include "control/accounts/imported_users.hpp"

#include <algorithm>

#include "control/accounts/account_edits.hpp"
#include "control/etcd/keys.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeoutWithWorker{3};
constexpr Index kWorkersAtOnce = 64;

void take_in(pb::Accounts& accounts, const pb::User& theirs) {
  if (std::ranges::count(accounts.former_names(), theirs.name()) > 0) return;
  if (std::ranges::count(accounts.users(), theirs.name(), &pb::User::name) > 0) return;
  pb::User& user = *accounts.add_users() = theirs;
  if (user.tokens_size() > 0) user.set_lost_a_token(true);
  user.clear_tokens(), user.clear_admin(), user.clear_sends_models();
}

}  // namespace

void restore_imported_users(Rpc& rpc, const std::vector<Member>& workers, const Inheritance& inheritance) {
  if (inheritance.imports.empty()) return;
  pb::Accounts theirs;
  for_each_index(std::ssize(workers), kWorkersAtOnce, [&](Index i) {
    if (!inheritance.imports.contains(workers[i].name)) return;
    const auto copy = rpc.call<pb::Accounts>(workers[i].address, pb::ShowAccounts(), kTimeoutWithWorker);
    if (copy->message.version() > theirs.version()) theirs = copy->message;
  }).value();
  const Entry entry = inheritance.etcd.commit({.reads = {{KeyRange::only(kAccountsKey)}}})->single(0);
  const auto listed = decode<pb::Accounts>(entry);
  pb::Accounts accounts = listed;
  for (const pb::User& user : theirs.users()) take_in(accounts, user);
  if (accounts.SerializeAsString() == listed.SerializeAsString()) return;
  accounts.set_version(accounts.version() + 1);
  const std::string version = std::to_string(accounts.version());
  inheritance.etcd.commit({.puts = {{kAccountsKey, encode(accounts)}, {kAccountsVersionKey, version}}})
      .value();
}

}  // namespace farsolve::control
