#include "tests/fuzz/support/story.hpp"

#include <random>

#include "job/worker/dense/snapshots.hpp"
#include "tests/fuzz/support/apart.hpp"

namespace farsolve::fuzz {
namespace {

using node::Cluster;
using node::System;

constexpr Index kVictims = 32;
constexpr Index kChoicesPerVictim = 10;
constexpr Index kSnapshots = 4;
constexpr Seconds kAftermath{2};
constexpr Seconds kLongestLull{6};
constexpr Seconds kLongestStory{60};

struct Story {
  Index workers_per_site;
  void (*tell)(Cluster&);
};

System submit(Cluster& cluster, Index n, Index panel_width, std::optional<pb::Method> method = {}) {
  System system("job", n, 1);
  if (method) system.submission.options.set_method(*method);
  system.submission.options.set_panel_width(panel_width);
  cluster.upload("a1", system).value();
  cluster.commit("a1", system).value();
  return system;
}

void solve_twice(Cluster& cluster) {
  System again = submit(cluster, 12, 4);
  cluster.result("b1", "job").value();
  again.submission.job_id = again.rhs.job_id = "again";
  again.submission.matrix_of = "job";
  again.submission.matrix_parts.reset();
  const auto upload = [&](node::Worker& worker) {
    return capture([&] {
      worker.uploads().create("again", again.submission.shape, "job").value();
      worker.uploads().put_rhs_part(again.rhs).value();
    });
  };
  cluster.at("a1", upload).value();
  cluster.commit("a1", again).value();
  cluster.result("c1", "again").value();
}

void recover(Cluster& cluster) {
  run_until_there_are_snapshots(cluster);
  cluster.world.node("d1").restart();
  cluster.result("b1", "job").value();
}

// Both copies of some blocks go, so that they are rebuilt from parity.
void repair(Cluster& cluster) {
  submit(cluster, 12, 12);
  cluster.result("b1", "job").value();
  for (const char* name : {"a2", "b1", "c1"})
    cluster.world.node(name).wipe(), cluster.world.node(name).restart();
  cluster.result("b1", "job").value();
  const auto is_whole = [](node::Worker& worker) -> Result<bool> {
    const store::Protection protection = worker.required_data().protection();
    return protection.complete && protection.under_protected == 0;
  };
  while (!cluster.at("a1", is_whole).value()) sleep_for(Seconds(1));
}

// A slow worker's tiles are stolen by its teammate.
void steal_work(Cluster& cluster) {
  cluster.world.node("a2").set_slowdown(40);
  submit(cluster, 20, 1);
  cluster.result("b1", "job").value();
}

// Every worker loses what it has in memory, so the job goes on from its saved panels.
void restore_panels(Cluster& cluster) {
  for (const char* name : {"a1", "b1", "c1", "d1"}) cluster.world.node(name).set_slowdown(20);
  submit(cluster, 24, 4, pb::LOW_RANK);
  const auto status = [](node::Worker& worker) { return worker.table().get("job"); };
  while (cluster.at("a1", status)->progress().checkpoint_step() == 0) sleep_for(Seconds(0.1));
  for (const char* name : {"a1", "b1", "c1", "d1"}) cluster.world.node(name).restart();
  cluster.result("b1", "job").value();
}

constexpr std::array kStories = {Story{1, solve_twice}, Story{1, recover}, Story{2, repair},
                                 Story{2, steal_work}, Story{1, restore_panels}};

void live_through(const Story& story, const Meddler& meddler, Trigger& trigger) {
  Cluster cluster(1, story.workers_per_site);
  trigger.begin(cluster.world);
  spdlog::set_level(spdlog::level::off);
  const auto until_the_aftermath = [&] {
    world::eventually([&] { return trigger.is_over(); }, kLongestStory);
    sleep_for(kAftermath);
  };
  cluster.world.run([&] {
    // A lie may well make a job or a request fail.
    std::ignore = race({[&] { meddler(cluster, trigger), world::sleep_forever(); }, until_the_aftermath,
                        [&] {
                          world::eventually([&] { return cluster.formed(); });
                          story.tell(cluster);
                        }});
    cluster.world.shut_down();
  });
}

}  // namespace

// A budget this small makes the workers save them.
void run_until_there_are_snapshots(Cluster& cluster) {
  cluster.settings.max_lost_work_s = 0.001;
  for (const char* name : {"a1", "b1", "c1", "d1"}) cluster.world.node(name).restart();
  submit(cluster, 16, 2);
  const auto saved = [](node::Worker& worker) {
    return worker.store().inventory(job::snapshot_bucket("job"));
  };
  while (std::ssize(cluster.at("a1", saved).value()) < kSnapshots) sleep_for(Seconds(0.1));
}

std::string padded_in_front(std::string_view input) {
  std::mt19937_64 random(checksum(input));
  std::string padding(2 * kVictims * kChoicesPerVictim, '\0');
  std::ranges::generate(padding, [&] { return char(random()); });
  return padding.append(input);
}

Choices* Trigger::sees(const std::string& kind) {
  const auto victim = victims_.extract({kind, seen_[kind]++});
  if (!victim) return nullptr;
  chosen_ = victim.mapped();
  struck_at_ = clock_->now();
  fmt::print(stderr, "tampered\n");  // for counting
  choices_ = std::make_unique<Choices>(chosen_);
  return choices_.get();
}

bool Trigger::is_over() const {
  return aimed_ && (victims_.empty() || (struck_at_ && clock_->now() - *struck_at_ > kLongestLull));
}

Trigger Trigger::aimed(Choices& choices) const {
  Trigger next;
  next.aimed_ = true;
  for (Index victim = 0; victim < kVictims; ++victim) {
    const auto& [kind, count] = *std::next(seen_.begin(), choices.below(std::ssize(seen_)));
    const Index occurrence = choices.below(count);
    std::string& tampering = next.victims_[{kind, occurrence}];
    std::generate_n(back_inserter(tampering), kChoicesPerVictim,
                    [&] { return choices.ConsumeIntegral<char>(); });
  }
  return next;
}

void meddle_in_a_story(std::string_view input, const Meddler& meddler) {
  static std::map<Index, Trigger> rehearsals;
  const std::string padded = padded_in_front(input);
  Choices choices(padded);
  const Index number = choices.below(std::ssize(kStories));
  const auto [rehearsal, is_first] = rehearsals.try_emplace(number);
  if (is_first) live_through(kStories[number], meddler, rehearsal->second);
  Trigger trigger = rehearsal->second.aimed(choices);
  run_apart(OnBrokenInvariant::pass, [&] { live_through(kStories[number], meddler, trigger); });
}

}  // namespace farsolve::fuzz
