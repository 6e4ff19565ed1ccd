#include "control/accounts/account_edits.hpp"

#include <algorithm>

#include "core/api/job_id.hpp"
#include "core/api/token.hpp"

namespace farsolve::control {
namespace {

constexpr std::size_t kMaxNameLength = 32;
constexpr std::size_t kMaxLabelLength = 100;
// They are one value in etcd. This is room for some 2,000 users with a token each.
constexpr std::size_t kMaxAccountsSize = 256 * 1024;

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

void keep_a_way_in(const pb::Accounts& accounts) {
  const auto can_manage = [](const pb::User& user) { return user.admin() && user.tokens_size() > 0; };
  if (std::ranges::any_of(accounts.users(), can_manage)) return;
  throw Failure(error(Code::invalid, "that would leave no admin with a token; add another token first"));
}

void check_room(const pb::Accounts& accounts) {
  if (accounts.ByteSizeLong() < kMaxAccountsSize) return;
  throw Failure(error(Code::invalid, "there are too many users and tokens; remove some"));
}

void spare_first_admin(const std::string& name) {
  if (name != kFirstAdmin) return;
  throw Failure(error(Code::invalid, "the user {} is always an admin; revoke its tokens instead", name));
}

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

pb::User& enrol(pb::Accounts& accounts, const std::string& name) {
  check_user_name(name).value();
  if (name == kEveryone) throw Failure(error(Code::invalid, "the name {} stands for all users", name));
  if (std::ranges::count(accounts.users(), name, &pb::User::name) == 0) {
    check_room(accounts);
    accounts.add_users()->set_name(name);
  }
  return existing(accounts, name);
}

void set_admin(pb::Accounts& accounts, const std::string& name, bool admin) {
  existing(accounts, name).set_admin(admin);
  if (admin) return;
  spare_first_admin(name);
  keep_a_way_in(accounts);
}

void remove_user(pb::Accounts& accounts, const std::string& name) {
  spare_first_admin(name);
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
  check_room(accounts);
  *existing(accounts, name).add_tokens() = token;
}

void revoke_token(pb::Accounts& accounts, const std::string& name, const std::string& id) {
  erase_where(*existing(accounts, name).mutable_tokens(), [&](const pb::Token& token) {
    if (token_id(token.sha256()) != id) return false;
    if (token.founding()) accounts.add_retired(token.sha256());
    return true;
  });
  keep_a_way_in(accounts);
}

}  // namespace farsolve::control
