#include "diagnostics/diagnosis.hpp"

#include <gmock/gmock.h>

namespace farsolve::diagnostics {
namespace {

using testing::ElementsAre;
using testing::Field;

// A thousand machines whose speeds differ by a factor of two.
Examination uneven_but_sound() {
  Examination found{.thorough = true, .quorum = {.etcd_answers = true, .live_sites = 4, .needed_sites = 3}};
  for (Index i = 0; i < 1000; ++i) {
    WorkerReadings worker{{.name = fmt::format("worker{}", i), .site = fmt::format("site{}", i % 4)},
                          wire::Facts()};
    const double speed = 1 + double(i % 11) / 10;
    found.releases.push_back({.name = worker.member.name, .live = true, .release = "1"});
    worker.facts->set_certificate_expires_at_s(1e9);
    worker.facts->set_disk_total(32 * kGiB);
    worker.facts->set_disk_available(20 * kGiB);
    worker.kernels.set_fp64(40e9 * speed);
    worker.disk.set_bytes_per_s(100e6 * speed);
    worker.network_bytes_per_s = 70e6 * speed;
    found.workers.push_back(worker);
  }
  found.links = {{"site0", "site1", 0.04, 250e6}};
  return found;
}

TEST(Diagnosis, UnevenMachinesAreNoTrouble) { EXPECT_TRUE(diagnose(uneven_but_sound()).empty()); }

TEST(Diagnosis, OneShortFindingCoversHundredsOfWorkers) {
  Examination found = uneven_but_sound();
  for (Index i = 0; i < 300; ++i) found.releases[i].release = "2";
  const std::vector<Finding> findings = diagnose(found);
  ASSERT_THAT(findings, ElementsAre(Field(&Finding::check, "versions")));
  EXPECT_EQ(findings[0].subjects.size(), 300u);
  EXPECT_THAT(findings[0].what, testing::EndsWith("worker5 (2) and 294 more"));
}

TEST(Diagnosis, NamesTheWorkersWhoseSettingsDifferButNotForTheirMachines) {
  Examination found = uneven_but_sound();
  for (Index i = 1; i < 1000; ++i) found.workers[i].facts->add_settings("founding_workers=501");
  found.workers[3].facts->add_settings("failure_timeout_s=30");
  found.workers[4].facts->add_settings("memory_mb=2000");
  EXPECT_THAT(
      diagnose(found),
      ElementsAre(
          Field(
              &Finding::what,
              "The setting failure_timeout_s is the default on most workers, but not on these: worker3 (30)"),
          Field(&Finding::what,
                "The setting founding_workers is 501 on most workers, but not on these: worker0 (the "
                "default)")));
}

TEST(Diagnosis, TheExaminersOwnWrongClockIsNotBlamedOnTheOthers) {
  Examination found = uneven_but_sound();
  for (WorkerReadings& worker : found.workers) worker.clock_offset_s = -60;
  found.workers[7].clock_offset_s = 0;
  found.workers[8].clock_offset_s = -56, found.workers[8].clock_doubt_s = 3;  // it answered late
  EXPECT_THAT(diagnose(found), ElementsAre(Field(&Finding::subjects, ElementsAre("worker7"))));
}

TEST(Diagnosis, ASiteThatIsTooLargeForNewJobsIsAProblem) {
  Examination found = uneven_but_sound();
  for (Index i = 0; i < 600; ++i) found.workers[i].member.site = "site0";
  const std::vector<Finding> findings = diagnose(found);
  ASSERT_THAT(findings, ElementsAre(Field(&Finding::severity, Severity::problem)));
  EXPECT_THAT(findings[0].what, testing::HasSubstr("site0 has too many of the workers, 700 of 1000"));
}

TEST(Diagnosis, WorkersAtOneSiteOnlyAreAProblem) {
  Examination found = uneven_but_sound();
  for (WorkerReadings& worker : found.workers) worker.member.site = "site0";
  const std::vector<Finding> findings = diagnose(found);
  ASSERT_THAT(findings, ElementsAre(Field(&Finding::severity, Severity::problem)));
  EXPECT_THAT(findings[0].what, testing::HasSubstr("Only site site0 has workers"));
}

TEST(Diagnosis, ProblemsComeBeforeWarnings) {
  Examination found = uneven_but_sound();
  found.protection.under_protected = 5;
  found.workers[1].kernels.set_self_test_failure("GEMM is wrong");
  found.workers[2].sites_out_of_reach = {"site3"};
  found.workers[3].network_bytes_per_s = 12e6;
  const auto names = [](const char* worker) { return Field(&Finding::subjects, ElementsAre(worker)); };
  EXPECT_THAT(diagnose(found), ElementsAre(names("worker1"), names("worker2"), names("worker3"),
                                           Field(&Finding::severity, Severity::warning)));
}

}  // namespace
}  // namespace farsolve::diagnostics
