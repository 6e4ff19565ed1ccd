#include "scheduler/outcome.hpp"

#include <gtest/gtest.h>

namespace farsolve::scheduler {
namespace {

TEST(Outcomes, AreStoredAsTheWordsThatClientsAndEarlierReleasesKnow) {
  const std::array words{"running",       "solved",       "singular",        "undetermined",
                         "growth",        "inaccurate",   "ill_conditioned", "too_rough",
                         "too_soft",      "penalties",    "scattered",       "incompressible",
                         "out_of_memory", "model_failed", "checkpoint_lost", "diverged"};
  for (const char* word : words) {
    pb::Attempt stored, written;
    stored.set_outcome(word);
    set_outcome(written, outcome_of(stored));
    EXPECT_EQ(written.outcome(), word);
  }
}

}  // namespace
}  // namespace farsolve::scheduler
