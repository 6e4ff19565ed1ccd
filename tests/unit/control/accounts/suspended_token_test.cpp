#include <gtest/gtest.h>

#include "control/accounts/account_edits.hpp"
#include "core/api/token.hpp"
#include "core/error.hpp"

namespace farsolve::control {
namespace {

TEST(ASuspendedToken, IsConfirmedForAnyTimeAndOnlyMadeLongerAfterThat) {
  pb::Accounts accounts;
  pb::User& user = *accounts.add_users();
  user.set_name("ann");
  pb::Token& token = *user.add_tokens();
  token.set_sha256(sha256("secret")), token.set_suspended(true);
  const auto renew = [&](double until_s) {
    return capture([&] { renew_token(accounts, "ann", token_id(token.sha256()), until_s); }).ok();
  };
  ASSERT_TRUE(renew(2e9));
  EXPECT_FALSE(token.suspended());
  EXPECT_EQ(token.expires_at_s(), 2e9);
  EXPECT_FALSE(renew(1e9));
}

}  // namespace
}  // namespace farsolve::control
