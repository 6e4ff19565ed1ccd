#include "control/accounts/overlooked_accounts.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "control/accounts/account_edits.hpp"
#include "core/api/job_id.hpp"
#include "core/probe.hpp"
#include "core/units.hpp"

namespace farsolve::control {
namespace {

// A recovery skips this many, so that no copy that it did without can win later.
constexpr Index kVersionsPerLineage = Index{1} << 24;
// The accounts are one value in etcd.
constexpr std::size_t kMostNoted = 128 * 1024;
constexpr int kMostRecoveries = 64;

using Names = google::protobuf::RepeatedPtrField<std::string>;
using Users = std::map<std::string, pb::User>;

bool has(const Names& names, const std::string& name) { return std::ranges::count(names, name) > 0; }

void add(Names& names, const std::string& name) {
  if (!has(names, name)) *names.Add() = name;
}

// Noted among the users that have changed. No user has such a name.
std::string promotion_of(const std::string& name) { return "+" + name; }

Users users_of(const pb::Accounts& accounts) {
  Users users;
  for (const pb::User& user : accounts.users()) users[user.name()] = user;
  return users;
}

// What the forgotten ones have overlooked stays lost.
void forget_old_recoveries(pb::Accounts& accounts) {
  auto& recoveries = *accounts.mutable_recoveries();
  std::size_t size = 0;
  for (const pb::AccountsRecovery& recovery : recoveries) size += recovery.ByteSizeLong();
  while (size > kMostNoted || recoveries.size() > kMostRecoveries) {
    size -= recoveries[0].ByteSizeLong();
    recoveries.erase(recoveries.begin());
  }
}

pb::AccountsRecovery* recovery_that_overlooked(pb::Accounts& accounts, Index version) {
  for (pb::AccountsRecovery& recovery : *accounts.mutable_recoveries()) {
    if (recovery.from() / kVersionsPerLineage == version / kVersionsPerLineage)
      return recovery.from() < version ? &recovery : nullptr;
  }
  return nullptr;
}

// Tokens that were given to a user with fewer rights do not gain any.
void add_tokens(pb::User& user, const pb::User& overlooked) {
  if (user.admin() && !overlooked.admin()) return;
  for (const pb::Token& token : overlooked.tokens()) {
    if (std::ranges::count(user.tokens(), token.sha256(), &pb::Token::sha256) == 0)
      *user.add_tokens() = token;
  }
}

}  // namespace

void begin_lineage(pb::Accounts& accounts) {
  accounts.add_recoveries()->set_from(accounts.version());
  accounts.set_version((accounts.version() / kVersionsPerLineage + 1) * kVersionsPerLineage);
  forget_old_recoveries(accounts);
}

void note_changes(pb::Accounts& accounts, const pb::Accounts& before) {
  if (accounts.recoveries().empty()) return;
  Users earlier = users_of(before);
  for (const pb::User& user : accounts.users()) {
    const auto was = earlier.extract(user.name());
    if (was && was.mapped().SerializeAsString() == user.SerializeAsString()) continue;
    const bool is_promoted = user.admin() && !(was && was.mapped().admin());
    for (auto& recovery : *accounts.mutable_recoveries()) {
      add(*recovery.mutable_changed(), user.name());
      if (is_promoted) add(*recovery.mutable_changed(), promotion_of(user.name()));
    }
  }
  for (const auto& [name, gone] : earlier) note_restriction(accounts, name);
  forget_old_recoveries(accounts);
}

void note_restriction(pb::Accounts& accounts, const std::string& name) {
  for (auto& recovery : *accounts.mutable_recoveries()) add(*recovery.mutable_restricted(), name);
}

void keep_if_overlooked(pb::Accounts& accounts, const pb::Accounts& other) {
  for (const pb::Accounts* copy : {&other, &other.overlooked()}) {
    if (copy->version() <= accounts.overlooked().version()) continue;
    if (!recovery_that_overlooked(accounts, copy->version())) continue;
    accounts.mutable_overlooked()->set_version(copy->version());
    *accounts.mutable_overlooked()->mutable_users() = copy->users();
  }
}

void take_in_overlooked(pb::Accounts& accounts) {
  const pb::Accounts before = accounts;
  accounts.clear_overlooked();
  pb::AccountsRecovery* recovery = recovery_that_overlooked(accounts, before.overlooked().version());
  if (!recovery) return;
  probe("control.overlooked_accounts_taken_in");
  recovery->set_from(before.overlooked().version());
  const auto is_restricted = [&](const std::string& name) { return has(recovery->restricted(), name); };
  const auto has_changed = [&](const std::string& name) {
    return is_restricted(name) || has(recovery->changed(), name);
  };

  Users theirs = users_of(before.overlooked());
  std::set<std::string> taken;  // tokens
  for (const pb::User& user : before.users()) {
    for (const pb::Token& token : user.tokens()) {
      if (has_changed(user.name())) taken.insert(token.sha256());
    }
  }
  for (auto& [name, user] : theirs) {
    auto& tokens = *user.mutable_tokens();
    const auto is_spent = [&](const pb::Token& token) {
      return is_retired(accounts, token.sha256()) || taken.contains(token.sha256());
    };
    tokens.erase(std::remove_if(tokens.begin(), tokens.end(), is_spent), tokens.end());
  }

  const auto add_their_tokens = [&](pb::User& user) {
    if (!is_restricted(user.name()) && theirs.contains(user.name())) add_tokens(user, theirs.at(user.name()));
  };
  accounts.clear_users();
  for (const pb::User& user : before.users()) {
    if (has_changed(user.name())) add_their_tokens(*accounts.add_users() = user);
  }
  for (const pb::User& user : before.overlooked().users()) {
    if (!has_changed(user.name())) *accounts.add_users() = theirs.at(user.name());
  }
  // Rights that nobody has given since are older than the overlooked copy. But some admin must be left.
  const auto stays_admin = [&](const pb::User& user) {
    return user.admin() &&
           (user.name() == kFirstAdmin || has(recovery->changed(), promotion_of(user.name())) ||
            (theirs.contains(user.name()) && theirs.at(user.name()).admin()));
  };
  const auto can_manage = [&](const pb::User& user) { return stays_admin(user) && user.tokens_size() > 0; };
  if (std::ranges::any_of(accounts.users(), can_manage)) {
    for (pb::User& user : *accounts.mutable_users()) {
      user.set_admin(stays_admin(user));
      add_their_tokens(user);  // those that the rights had kept out
    }
  }
  // For the other recoveries, all this is a change.
  const pb::AccountsRecovery own = *recovery;
  note_changes(accounts, before);
  for (auto& noted : *accounts.mutable_recoveries()) {
    if (noted.from() == own.from()) noted = own;
  }
}

}  // namespace farsolve::control
