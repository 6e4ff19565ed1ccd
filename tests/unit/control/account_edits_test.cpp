#include "control/accounts/account_edits.hpp"

#include <gtest/gtest.h>

#include "core/digest.hpp"

namespace farsolve::control {
namespace {

TEST(AccountEdits, ACopyThatMissedABanOnModelsDoesNotBringTheRightBack) {
  pb::Accounts latest;
  enrol(latest, "ann").add_tokens()->set_sha256(sha256("token"));
  allow_models(latest, "ann", true);
  pb::Accounts stale = latest;
  allow_models(latest, "ann", false);
  EXPECT_TRUE(retire_too(stale, latest));
  EXPECT_FALSE(stale.users(0).sends_models());

  allow_models(latest, "ann", true);
  EXPECT_FALSE(retire_too(latest, stale));
  EXPECT_TRUE(latest.users(0).sends_models());
}

}  // namespace
}  // namespace farsolve::control
