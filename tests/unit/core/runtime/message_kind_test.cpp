#include "core/runtime/message_kind.hpp"

#include <gtest/gtest.h>

#include "core/digest.hpp"
#include "farsolve/control.pb.h"
#include "farsolve/diagnostics.pb.h"
#include "farsolve/solve.pb.h"
#include "farsolve/store.pb.h"
#include "farsolve/utilisation.pb.h"

namespace farsolve {
namespace {

TEST(MessageKind, OfARenamedRequestIsTheOneThatEarlierReleasesKnow) {
  EXPECT_EQ(message_kind<pb::AskUtilisations>(), checksum("farsolve.pb.AskEfforts"));
  EXPECT_EQ(message_kind<pb::RingPing>(), checksum("farsolve.pb.Hail"));
  EXPECT_EQ(message_kind<pb::StoreInventory>(), checksum("farsolve.pb.StoreSurvey"));
  EXPECT_EQ(message_kind<pb::StoreRepair>(), checksum("farsolve.pb.StoreMend"));
  EXPECT_EQ(message_kind<pb::solving::EndEpoch>(), checksum("farsolve.pb.solving.Dismiss"));
  EXPECT_EQ(message_kind<diagnostics::wire::GetFacts>(), checksum("farsolve.checkup.wire.GetFacts"));
}

}  // namespace
}  // namespace farsolve
