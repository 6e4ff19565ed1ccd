#include "core/runtime/message_kind.hpp"

#include <gtest/gtest.h>

#include "core/digest.hpp"
#include "farsolve/diagnostics.pb.h"

namespace farsolve {
namespace {

TEST(MessageKind, OfARenamedRequestIsTheOneThatEarlierReleasesKnow) {
  EXPECT_EQ(message_kind<diagnostics::wire::GetFacts>(), checksum("farsolve.checkup.wire.GetFacts"));
}

}  // namespace
}  // namespace farsolve
