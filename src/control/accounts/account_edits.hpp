#pragma once

#include <string>

#include "core/digest.hpp"
#include "farsolve/users.pb.h"

// The changes that can be made to the accounts. Each is safe to repeat, and throws Failure.
namespace farsolve::control {

// A job that is shared with this name is shared with all users.
inline constexpr char kEveryone[] = "everyone";

Status check_user_name(const std::string& name);
// A name stands for one person for good, since jobs, shares and logs know a user by nothing else.
Error name_is_spent(const std::string& name);
// Whether the token with this digest was ever revoked, alone or with its user.
bool is_retired(const pb::Accounts& accounts, const Digest& token);
// Given a token's expires_at_s.
bool has_expired(double expires_at_s);
// Revokes the tokens and rights that the other copy has revoked. Returns whether any of that was news.
bool retire_too(pb::Accounts& accounts, const pb::Accounts& other);
// For a removal that these accounts had missed, once its tokens are retired. The name is spent. Returns
// false, and leaves the user, if another token has been given under it since.
bool complete_removal(pb::Accounts& accounts, const std::string& name);

// Adds the user if need be, but never under a former user's name.
pb::User& enrol(pb::Accounts& accounts, const std::string& name);
void set_admin(pb::Accounts& accounts, const std::string& name, bool admin);
void allow_models(pb::Accounts& accounts, const std::string& name, bool allowed);
void remove_user(pb::Accounts& accounts, const std::string& name);
void add_token(pb::Accounts& accounts, const std::string& name, const pb::Token& token);
// It never shortens a token's life.
void renew_token(pb::Accounts& accounts, const std::string& name, const std::string& id, double expires_at_s);
void revoke_token(pb::Accounts& accounts, const std::string& name, const std::string& id);

}  // namespace farsolve::control
