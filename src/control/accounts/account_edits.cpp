#include "control/accounts/account_edits.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "core/api/job_id.hpp"
#include "core/api/token.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr std::size_t kMaxNameLength = 32;
constexpr std::size_t kMaxLabelLength = 100;
// They are one value in etcd. This is room for some 2,000 users with a token each.
constexpr std::size_t kMaxAccountsSize = 256 * 1024;
// Beside that, 8 bytes each.
constexpr int kMaxRetiredTokens = 65'536;
// A renewal may be repeated through a worker whose clock is behind.
constexpr double kClockToleranceS = 60;

pb::User& existing(pb::Accounts& accounts, const std::string& name) {
  const auto found = std::ranges::find(*accounts.mutable_users(), name, &pb::User::name);
  if (found == accounts.mutable_users()->end())
    throw Failure(error(Code::not_found, "there is no user {}", name));
  return *found;
}

template <class Items, class Condition>
void erase_where(Items& items, Condition condition) {
  items.erase(std::remove_if(items.begin(), items.end(), condition), items.end());
}

// Those whose digest begins so.
void drop_tokens(pb::Accounts& accounts, const std::string& start) {
  for (pb::User& user : *accounts.mutable_users()) {
    const int before = user.tokens_size();
    erase_where(*user.mutable_tokens(),
                [&](const pb::Token& token) { return token.sha256().starts_with(start); });
    if (user.tokens_size() < before) user.set_lost_a_token(true);
  }
}

void keep_a_way_in(const pb::Accounts& accounts) {
  const auto works = [](const pb::Token& token) {
    return !token.suspended() && !has_expired(token.expires_at_s());
  };
  const auto can_manage = [&](const pb::User& user) {
    return user.admin() && std::ranges::any_of(user.tokens(), works);
  };
  if (std::ranges::any_of(accounts.users(), can_manage)) return;
  throw Failure(error(Code::invalid, "that would leave no admin with a token; add another token first"));
}

void check_room(const pb::Accounts& accounts) {
  pb::Accounts only_users;
  *only_users.mutable_users() = accounts.users();
  *only_users.mutable_former_names() = accounts.former_names();
  if (only_users.ByteSizeLong() < kMaxAccountsSize) return;
  throw Failure(error(Code::invalid, "there are too many users and tokens; remove some"));
}

// From every user, since earlier releases gave the first admin a token that another user had.
void retire(pb::Accounts& accounts, const std::string& id) {
  const std::string start = from_hex(id).value();
  if (!is_retired(accounts, start)) accounts.add_retired(start);
  drop_tokens(accounts, start);
}

bool is_token_id(const std::string& id) {
  const auto start = from_hex(id);
  return start && id.size() == token_id(sha256("")).size() && token_id(start.value()) == id;
}

void spare_first_admin(const std::string& name) {
  if (name != kFirstAdmin) return;
  throw Failure(error(Code::invalid, "the user {} is always an admin; revoke its tokens instead", name));
}

// Takes the rights that `other` has seen taken more often. A removal counts as once, but not against a
// newcomer of that name, who has lost no token by it.
bool demote_too(pb::Accounts& accounts, const pb::Accounts& other) {
  std::map<std::string_view, std::pair<std::int64_t, std::int64_t>> losses;
  const std::set<std::string_view> removed(other.former_names().begin(), other.former_names().end()),
      reused(accounts.former_names().begin(), accounts.former_names().end());
  for (const pb::User& user : accounts.users()) {
    if (user.lost_a_token() && removed.contains(user.name()) && !reused.contains(user.name()))
      losses[user.name()] = {1, 1};
  }
  for (const pb::User& user : other.users()) losses[user.name()] = {user.demotions(), user.model_bans()};
  bool any = false;
  for (pb::User& user : *accounts.mutable_users()) {
    const auto [demotions, model_bans] = losses[user.name()];
    if (demotions > user.demotions()) user.set_demotions(demotions), user.set_admin(false), any = true;
    if (model_bans > user.model_bans())
      user.set_model_bans(model_bans), user.set_sends_models(false), any = true;
  }
  return any;
}

// The name of one who never had a token may go to somebody else.
bool keeps_the_name(const pb::User& user) { return user.tokens_size() > 0 || user.lost_a_token(); }

}  // namespace

Status check_user_name(const std::string& name) {
  const auto plain = [](unsigned char c) { return std::islower(c) || std::isdigit(c); };
  const auto allowed = [&](unsigned char c) { return plain(c) || c == '.' || c == '_' || c == '-'; };
  if (plain(name[0]) && name.size() <= kMaxNameLength && std::ranges::all_of(name, allowed)) return {};
  return error(
      Code::invalid,
      "a user's name is 1 to {} small letters, digits, dots, dashes and underscores, and begins with "
      "a letter or digit",
      kMaxNameLength);
}

Error name_is_spent(const std::string& name) {
  return error(Code::conflict,
               "the name {} was another user's, and jobs, shares and logs still go by it; choose another",
               name);
}

bool is_retired(const pb::Accounts& accounts, const Digest& token) {
  return std::ranges::any_of(accounts.retired(),
                             [&](const std::string& start) { return token.starts_with(start); });
}

bool has_expired(double expires_at_s) {
  return expires_at_s != 0 && expires_at_s <= this_runtime().cluster_time_s();
}

bool retire_too(pb::Accounts& accounts, const pb::Accounts& other) {
  if (std::ranges::equal(accounts.retired(), other.retired())) return demote_too(accounts, other);
  std::set<std::string> known(accounts.retired().begin(), accounts.retired().end());
  const int before = accounts.retired_size();
  for (const std::string& start : other.retired()) {
    if (!known.insert(start).second) continue;
    accounts.add_retired(start);
    drop_tokens(accounts, start);
  }
  return demote_too(accounts, other) || accounts.retired_size() > before;
}

bool complete_removal(pb::Accounts& accounts, const std::string& name) {
  if (std::ranges::count(accounts.former_names(), name) == 0) accounts.add_former_names(name);
  erase_where(*accounts.mutable_users(),
              [&](const pb::User& user) { return user.name() == name && user.tokens().empty(); });
  return std::ranges::count(accounts.users(), name, &pb::User::name) == 0;
}

pb::User& enrol(pb::Accounts& accounts, const std::string& name) {
  check_user_name(name).value();
  if (name == kEveryone) throw Failure(error(Code::invalid, "the name {} stands for all users", name));
  if (std::ranges::count(accounts.users(), name, &pb::User::name) == 0) {
    if (std::ranges::count(accounts.former_names(), name) > 0) throw Failure(name_is_spent(name));
    check_room(accounts);
    accounts.add_users()->set_name(name);
  }
  return existing(accounts, name);
}

void set_admin(pb::Accounts& accounts, const std::string& name, bool admin) {
  pb::User& user = existing(accounts, name);
  if (user.admin() && !admin && keeps_the_name(user)) user.set_demotions(user.demotions() + 1);
  user.set_admin(admin);
  if (admin) return;
  spare_first_admin(name);
  keep_a_way_in(accounts);
}

void allow_models(pb::Accounts& accounts, const std::string& name, bool allowed) {
  pb::User& user = existing(accounts, name);
  if (user.admin() && !allowed)
    throw Failure(error(Code::invalid, "{} is an admin, and so may send models", name));
  if (user.sends_models() && !allowed && keeps_the_name(user)) user.set_model_bans(user.model_bans() + 1);
  user.set_sends_models(allowed);
}

void remove_user(pb::Accounts& accounts, const std::string& name) {
  spare_first_admin(name);
  if (const auto found = std::ranges::find(accounts.users(), name, &pb::User::name);
      found != accounts.users().end()) {
    const pb::User removed = *found;
    for (const pb::Token& token : removed.tokens()) retire(accounts, token_id(token.sha256()));
    if (found->lost_a_token()) accounts.add_former_names(name);
    if (found->lost_a_token() && removed.number() != 0) accounts.add_former_numbers(removed.number());
  }
  erase_where(*accounts.mutable_users(), [&](const pb::User& user) { return user.name() == name; });
  keep_a_way_in(accounts);
}

void add_token(pb::Accounts& accounts, const std::string& name, const pb::Token& token) {
  const auto is_control = [](unsigned char c) { return std::iscntrl(c); };
  if (token.label().size() > kMaxLabelLength || std::ranges::any_of(token.label(), is_control))
    throw Failure(error(Code::invalid, "a label is one line of at most {} bytes", kMaxLabelLength));
  for (const pb::User& user : accounts.users()) {
    if (std::ranges::count(user.tokens(), token.sha256(), &pb::Token::sha256) == 0) continue;
    if (user.name() == name) return;
    throw Failure(error(Code::conflict, "that token belongs to {}", user.name()));
  }
  if (is_retired(accounts, token.sha256()))
    throw Failure(error(Code::conflict, "that token has been revoked; make a new one"));
  if (accounts.retired_size() >= kMaxRetiredTokens)
    throw Failure(error(Code::invalid, "a cluster can issue only {} tokens in its life", kMaxRetiredTokens));
  check_room(accounts);
  *existing(accounts, name).add_tokens() = token;
}

void renew_token(pb::Accounts& accounts, const std::string& name, const std::string& id,
                 double expires_at_s) {
  auto& tokens = *existing(accounts, name).mutable_tokens();
  const auto token =
      std::ranges::find(tokens, id, [](const pb::Token& each) { return token_id(each.sha256()); });
  if (token == tokens.end())
    throw Failure(error(Code::not_found, "{} has no such token; see `token list`", name));
  const auto end_of = [](double at_s) { return at_s == 0 ? HUGE_VAL : at_s; };
  const double before_s = end_of(token->expires_at_s()), after_s = end_of(expires_at_s);
  // An old copy of a suspended one gives no access, however long it holds.
  if (!token->suspended() && after_s + kClockToleranceS < before_s)
    throw Failure(error(Code::invalid,
                        "that token holds for longer already; to shorten that, add another and revoke it"));
  if (token->suspended() || after_s > before_s) token->set_expires_at_s(expires_at_s);
  token->clear_suspended();
}

void revoke_token(pb::Accounts& accounts, const std::string& name, const std::string& id) {
  const auto holds_it = [&](const pb::User& user) {
    return std::ranges::any_of(user.tokens(),
                               [&](const pb::Token& token) { return token_id(token.sha256()) == id; });
  };
  if (!holds_it(existing(accounts, name))) {
    if (const auto holder = std::ranges::find_if(accounts.users(), holds_it);
        holder != accounts.users().end())
      throw Failure(error(Code::invalid, "the token {} belongs to {}", id, holder->name()));
    if (!is_token_id(id)) throw Failure(error(Code::invalid, "that is no token's id; see `token list`"));
    // The first admin may have it from the file of another worker alone.
    if (name != kFirstAdmin) return;
  }
  retire(accounts, id);
  keep_a_way_in(accounts);
}

}  // namespace farsolve::control
