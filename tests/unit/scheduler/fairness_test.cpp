#include <gtest/gtest.h>

#include <random>
#include <set>

#include "control/etcd/keys.hpp"
#include "control/jobs/fair_queue.hpp"
#include "farsolve/control.pb.h"
#include "scheduler/schedule.hpp"

namespace farsolve::scheduler {
namespace {

using control::Entry;

// Jobs come and end at random, whatever their estimates say. A busy user sends three or four at once, and a
// light one has two in all.
class RandomDay {
 public:
  explicit RandomDay(std::uint64_t seed) : random_(seed) {
    for (int i = 0; i < 16; ++i)
      workers_.push_back({.name = std::to_string(i), .site = std::to_string(i % 4), .memory = 4 * kGiB});
  }

  // Returns the most jobs of one busy user that ran while a light user's waited, but for brief ones that had
  // taken idle room before it came.
  Index play() {
    while (std::ssize(jobs_) < 30 || !listed(control::kQueue, {pb::QUEUED, pb::RUNNING}).empty()) {
      const auto running = listed(control::kQueue, {pb::RUNNING});
      if (std::ssize(jobs_) < 30 && (running.empty() || random_() % 2 == 0)) {
        arrive();
      } else if (running.empty()) {
        ADD_FAILURE() << "Jobs wait on an idle cluster.";
        break;
      } else {
        Job& job = jobs_[std::stoi(control::kQueue.name(running[random_() % running.size()]))];
        job.summary.set_state(pb::SOLVED);
        job.revision = ++revision_;
      }
      do note_waits();
      while (start_next());
    }
    return most_ahead_;
  }

 private:
  struct Job {
    pb::JobSummary summary;
    control::Revision revision;
    std::map<std::string, std::set<Index>> waited_behind = {};
    std::optional<control::Revision> took_idle_room_at = {};  // out of its turn
  };

  void arrive() {
    const bool busy = random_() % 4 == 0;
    const auto user = busy ? fmt::format("busy{}", random_() % 3) : fmt::format("light{}", lights_++ / 2);
    for (Index left = busy ? 3 + random_() % 2 : 1; left > 0; --left) {
      pb::JobSummary summary;
      summary.set_user(user);
      summary.set_state(pb::QUEUED);
      pb::Job& outline = *summary.mutable_outline();
      outline.set_n(std::array{2000, 8000, 30'000, 45'000, 60'000}[random_() % 5]);
      outline.mutable_matrix()->set_bucket(std::to_string(jobs_.size()));
      if (!jobs_.empty() && random_() % 4 == 0) {  // a load case
        const pb::Job& owner =
            jobs_[jobs_.size() - 1 - random_() % std::min(3, int(jobs_.size()))].summary.outline();
        outline.set_n(owner.n());
        *outline.mutable_matrix() = owner.matrix();
      }
      jobs_.push_back({summary, ++revision_});
    }
  }

  std::vector<Entry> listed(const control::Folder& folder, const std::set<pb::JobState>& states) const {
    std::vector<Entry> entries;
    for (Index i = 0; const Job& job : jobs_) {
      const std::string key = folder.key(std::to_string(i++));
      if (states.contains(job.summary.state()))
        entries.push_back({key, job.summary.SerializeAsString(), job.revision, job.revision});
    }
    return entries;
  }

  bool start_next() {
    const std::vector<Entry> company{{control::kUploads.key("somebody's"), ""}};
    const auto queue = control::fair_order(listed(control::kQueue, {pb::QUEUED, pb::RUNNING}), company,
                                           listed(control::kEnded, {pb::SOLVED}));
    const auto admitted = admit(queue, workers_, Settings(), Hardware());
    if (!admitted) return false;
    pb::JobSummary& summary = jobs_[std::stoi(admitted->job_id)].summary;
    if (!std::ranges::find(queue, admitted->job_id, &control::QueuePlace::id)->has_turn()) {
      EXPECT_TRUE(admitted->allocation.method == pb::LOW_RANK || control::is_small(summary.outline()));
      jobs_[std::stoi(admitted->job_id)].took_idle_room_at = revision_;
    }
    summary.set_state(pb::RUNNING);
    summary.mutable_outline()->mutable_allocation()->Assign(admitted->allocation.workers.begin(),
                                                            admitted->allocation.workers.end());
    return true;
  }

  void note_waits() {
    for (Job& job : jobs_) {
      if (job.summary.state() != pb::QUEUED || !job.summary.user().starts_with("light")) continue;
      for (Index i = 0; i < std::ssize(jobs_); ++i) {
        if (jobs_[i].summary.state() != pb::RUNNING) continue;
        if (jobs_[i].took_idle_room_at && *jobs_[i].took_idle_room_at < job.revision) continue;
        auto& ahead = job.waited_behind[jobs_[i].summary.user()];
        ahead.insert(i);
        most_ahead_ = std::max(most_ahead_, std::ssize(ahead));
      }
    }
  }

  std::mt19937_64 random_;
  std::vector<Member> workers_;
  std::vector<Job> jobs_;
  control::Revision revision_ = 0;
  Index lights_ = 0, most_ahead_ = 0;
};

TEST(Fairness, ALightUsersJobWaitsBehindTwoOfABusyUsersAtMostAndEveryJobRuns) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) ASSERT_LE(RandomDay(seed).play(), 2) << "seed " << seed;
}

}  // namespace
}  // namespace farsolve::scheduler
