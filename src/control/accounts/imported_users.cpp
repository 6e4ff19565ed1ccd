#include "control/accounts/imported_users.hpp"

#include <algorithm>

#include "control/accounts/account_edits.hpp"
#include "control/etcd/keys.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeoutWithWorker{3};
constexpr Index kWorkersAtOnce = 64;

bool knows(const pb::Accounts& accounts, const std::string& name) {
  return std::ranges::count(accounts.former_names(), name) > 0 ||
         std::ranges::count(accounts.users(), name, &pb::User::name) > 0;
}

}  // namespace

std::vector<std::string> import_users(pb::Accounts& accounts, const pb::Accounts& theirs) {
  std::vector<std::string> added;
  for (const pb::User& their_user : theirs.users()) {
    if (knows(accounts, their_user.name())) continue;
    pb::User& user = *accounts.add_users() = their_user;
    if (user.tokens_size() > 0) user.set_lost_a_token(true);
    user.clear_tokens(), user.clear_admin(), user.clear_sends_models();
    added.push_back(user.name());
  }
  return added;
}

void import_former_names(pb::Accounts& accounts, const pb::Accounts& theirs) {
  for (const std::string& name : theirs.former_names()) {
    if (!knows(accounts, name)) accounts.add_former_names(name);
  }
  for (const std::uint64_t number : theirs.former_numbers()) {
    if (std::ranges::count(accounts.former_numbers(), number) == 0) accounts.add_former_numbers(number);
  }
}

void number_users(pb::Accounts& accounts) {
  for (pb::User& user : *accounts.mutable_users()) {
    if (user.number() == 0) user.set_number(this_runtime().random() | 1);
  }
}

std::vector<std::string> import_removals(pb::Accounts& accounts, const pb::Accounts& theirs,
                                         const std::string& known_by_jobs) {
  std::vector<std::string> removed;
  for (const pb::User& user : accounts.users()) {
    const bool is_the_same =
        user.name() == known_by_jobs || std::ranges::count(theirs.former_numbers(), user.number()) > 0;
    if (is_the_same && std::ranges::count(theirs.former_names(), user.name()) > 0)
      removed.push_back(user.name());
  }
  for (const std::string& name : removed) remove_user(accounts, name);
  return removed;
}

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
  import_users(accounts, theirs);
  if (accounts.SerializeAsString() == listed.SerializeAsString()) return;
  accounts.set_version(accounts.version() + 1);
  const std::string version = std::to_string(accounts.version());
  inheritance.etcd.commit({.puts = {{kAccountsKey, encode(accounts)}, {kAccountsVersionKey, version}}})
      .value();
}

}  // namespace farsolve::control
