#include "tests/simulation/scenario.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "node/saving/submission.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::simulation {
namespace {

constexpr Index kMostWorkers = 16;
constexpr Index kLargestOrder = 150;
constexpr Index kMostRhs = 4;
constexpr Index kMostBlocks = 30;
constexpr Seed kOneSeedForksIn = 25;
constexpr Seed kOneSeedIsolatesIn = 61;
constexpr Seed kOneSeedStragglesIn = 23;
constexpr Seed kOneSeedLosesVotersIn = 17;
constexpr Seed kOneSeedWipesWitnessesIn = 7;
constexpr Seed kOneSeedWipesTeamIn = 12;
constexpr Seed kOneSeedFloatsIn = 19;
constexpr Seed kOneSeedRunsOutOfMemoryIn = 29;

const examples::Family& family_named(std::string_view name, Dtype dtype = pb::FLOAT64) {
  return *std::ranges::find(examples::catalogue(dtype), name, &examples::Family::name);
}

const examples::Family& draw_family(Random& rng) {
  // Mostly matrices whose tiles can be judged closely, and whose winners depend on who competes.
  const auto all = examples::catalogue();
  if (rng.happens(0.4)) return all[rng.below(std::ssize(all))];
  return family_named(rng.pick(std::array{"random", "random", "orthogonal", "dam"}));
}

ClientTask draw_client_task(Random& rng, std::string id, Index n) {
  ClientTask client_task{.id = std::move(id)};
  const examples::Family& family = draw_family(rng);
  const Index columns = rng.happens(0.3) ? rng.from_to(2, kMostRhs) : 1;
  client_task.system = std::make_shared<System>(family, std::min(n, family.max_n), columns, rng);
  client_task.options.set_fp64_only(rng.happens(0.5));
  const Index steps = rng.happens(0.05) ? n : rng.from_to(1, 24);
  if (rng.happens(0.95)) client_task.options.set_panel_width(ceil_div(n, steps) + rng.below(2));
  client_task.starts_after = Seconds(rng.across(0.1, 15));
  return client_task;
}

ClientTask with_other_rhs(Random& rng, ClientTask client_task) {
  const Index columns = rng.from_to(1, kMostRhs);
  client_task.system = std::make_shared<System>(client_task.system->with_other_rhs(columns, rng));
  client_task.withdrawal = ClientTask::Withdrawal::none;
  return client_task;
}

// The same id at nearly the same time: with the same data, another b, or another A.
ClientTask draw_rival(Random& rng, const ClientTask& first) {
  const Index kind = rng.below(3);
  ClientTask rival = kind == 0   ? first
                     : kind == 1 ? with_other_rhs(rng, first)
                                 : draw_client_task(rng, first.id, first.system->n);
  rival.starts_after = first.starts_after + Seconds(rng.across(0.001, 0.5));
  return rival;
}

ClientTask draw_borrower(Random& rng, const ClientTask& owner) {
  ClientTask borrower = with_other_rhs(rng, owner);
  borrower.id = owner.id + "-again";
  borrower.matrix_of = owner.id;
  borrower.starts_after += Seconds(rng.across(0.1, 15));
  return borrower;
}

std::vector<ClientTask> draw_client_tasks(Random& rng) {
  std::vector<ClientTask> client_tasks;
  for (Index job = rng.from_to(1, 3); job > 0; --job) {
    const Index n = rng.from_to(1, rng.pick(std::array<Index, 4>{12, 40, 80, kLargestOrder}));
    ClientTask client_task = draw_client_task(rng, fmt::format("job{}", job), n);
    if (rng.happens(0.15)) {
      client_task.withdrawal =
          rng.happens(0.5) ? ClientTask::Withdrawal::cancel : ClientTask::Withdrawal::erase;
      client_task.withdraws_after = Seconds(rng.across(0.3, 30));
    }
    client_tasks.push_back(client_task);
    if (rng.happens(0.15)) {
      client_tasks.push_back(draw_rival(rng, client_task));
    } else if (rng.happens(0.25)) {
      client_tasks.push_back(draw_borrower(rng, client_task));
    }
  }
  return client_tasks;
}

// Of a block of a few pages, every worker gets a whole copy. Only with many right-hand sides do b and x need
// a real code.
void add_many_rhs(Random rng, std::vector<ClientTask>& client_tasks, Index least = 40, Index most = 100) {
  std::map<std::shared_ptr<const System>, std::shared_ptr<const System>> loaded;
  for (ClientTask& client_task : client_tasks) {
    auto& system = loaded[client_task.system];
    if (!system)
      system = std::make_shared<System>(client_task.system->with_other_rhs(rng.from_to(least, most), rng));
    client_task.system = system;
  }
}

ClientTask one_random_job(Random& rng, Index n, Index panel_width) {
  ClientTask client_task{.id = "job", .system = std::make_shared<System>(family_named("random"), n, 2, rng)};
  client_task.options.set_panel_width(panel_width);
  client_task.options.set_fp64_only(rng.happens(0.5));
  return client_task;
}

// Systems that had one matrix still have one.
void make_complex(Random& rng, std::vector<ClientTask>& client_tasks, bool only_random) {
  std::map<std::vector<Digest>, std::shared_ptr<const System>> by_matrix;
  std::map<Digest, std::shared_ptr<const System>> by_system;
  for (ClientTask& client_task : client_tasks) {
    const System& real = *client_task.system;
    auto& matrix = by_matrix[real.part_digests];
    if (!matrix && !only_random && rng.happens(0.25)) matrix = client_task.system;
    if (!matrix) {
      const bool random = only_random || rng.happens(0.4);
      matrix = std::make_shared<System>(random ? family_named("complex-random", pb::COMPLEX128)
                                               : rng.pick(examples::catalogue(pb::COMPLEX128)),
                                        real.n, 1, rng);
    }
    auto& system = by_system[sha256(real.a.view()) + sha256(real.b.view())];
    if (!system) {
      const System loaded = matrix->with_other_rhs(real.rhs_count, rng);
      system = std::make_shared<System>(rng.happens(0.7) ? loaded.with_complex_rhs(rng) : loaded);
    }
    client_task.system = system;
  }
}

// The least with which every job is admitted, so that tiles spill as soon as a share is uneven.
Bytes scarce_memory(const std::vector<ClientTask>& client_tasks, Index workers) {
  Bytes most = 0;
  for (const ClientTask& client_task : client_tasks)
    most = std::max(most, scheduler::memory_needed(client_task.system->a.size(), workers));
  return ceil_div(most, workers);
}

void keep_jobs_admissible(Scenario& scenario) {
  const Bytes least = scarce_memory(scenario.client_tasks, std::ssize(scenario.machines));
  for (Machine& machine : scenario.machines) machine.memory = std::max(machine.memory, least);
}

std::vector<Machine> draw_machines(Random& rng, Index count, Bytes memory) {
  const bool even_sites = rng.happens(0.6), alike = rng.happens(0.5);
  const Index sites = rng.happens(0.85) ? std::ssize(kSites) : rng.from_to(1, std::ssize(kSites));
  std::vector<Machine> machines;
  for (Index i = 0; i < count; ++i) {
    machines.push_back({.name = fmt::format("worker{}", i + 1),
                        .site = kSites[even_sites ? i % sites : rng.below(sites)],
                        .threads = alike ? 1 : rng.from_to(1, 4),
                        .memory = memory,
                        .slowdown = alike ? 1 : rng.across(0.3, 3)});
  }
  return machines;
}

// One site acknowledges nothing. This draws no number, so that a seed's other choices do not depend on it.
void ensure_two_sites(std::vector<Machine>& machines) {
  const std::string site = machines[0].site;
  if (std::ranges::count(machines, site, &Machine::site) < std::ssize(machines)) return;
  if (machines.size() == 1) machines.push_back(machines[0]), machines.back().name = "worker2";
  machines.back().site = kSites[site == kSites[0]];
}

world::Conditions draw_conditions(Random& rng) {
  return {.jitter = rng.across(0.05, 1),
          .straggler_chance = rng.between(0, 0.1),
          .straggler_delay = Seconds(rng.across(0.005, 0.1)),
          .work_time = Seconds(rng.across(0.001, 0.05)),
          .sync_time = Seconds(rng.across(0.001, 0.05))};
}

// A borrower that names no method still takes low-rank factors if it finds them.
void use_low_rank(Random& rng, std::vector<ClientTask>& client_tasks) {
  for (ClientTask& client_task : client_tasks) {
    pb::JobOptions& options = client_task.options;
    options.clear_fp64_only();
    if (client_task.matrix_of.empty() || rng.happens(0.7)) options.set_method(pb::LOW_RANK);
    if (options.panel_width() > 0)
      options.set_panel_width(std::max(options.panel_width(), ceil_div(client_task.system->n, kMostBlocks)));
  }
}

// Its loads are in balance, so refinement may converge, and then only the probe tells that it is singular.
ClientTask floating_body(Random& rng) {
  const examples::Family& family =
      family_named(rng.pick(std::array{"unsupported-balanced", "singular-consistent"}));
  return {.id = "floating",
          .system = std::make_shared<System>(family, rng.from_to(60, kLargestOrder), 1, rng)};
}

// Just large enough to be sampled. With narrow tiles it does not compress after all, and goes dense.
ClientTask draw_open_method(Random& rng) {
  const examples::Family& family =
      family_named(rng.pick(std::array{"dam", "parter", "lehmer", "random", "unsupported-balanced"}));
  ClientTask client_task{.id = "auto",
                         .system = std::make_shared<System>(family, rng.from_to(256, 280), 1, rng)};
  client_task.options.set_panel_width(rng.from_to(16, 64));
  return client_task;
}

// The others have room for the job, so it is admitted, and can go dense.
void add_tiny_worker(Random rng, Scenario& scenario) {
  if (scenario.machines.size() < 3) return;
  const examples::Family& family = family_named(rng.pick(std::array{"parter", "lehmer"}));
  ClientTask client_task{.id = "auto",
                         .system = std::make_shared<System>(family, rng.from_to(256, 280), 1, rng)};
  client_task.options.set_panel_width(rng.from_to(48, 64));
  scenario.client_tasks = {client_task};
  for (Machine& machine : scenario.machines) machine.memory = 4 * kGiB;
  scenario.machines[rng.below(std::ssize(scenario.machines))].memory = kKiB;
  scenario.has_tiny_worker = true;
}

}  // namespace

Scenario Scenario::draw(Seed seed, Index workers) {
  Random rng(seed);
  Scenario scenario{rng.seed(), rng.seed(), rng.seed()};
  if (seed % 3 == 0) scenario.settings.chunk_bytes = kKiB;  // so that short vectors go down the tree too
  if (workers > kMostWorkers) {
    // A tile or two for every worker.
    scenario.client_tasks = {one_random_job(rng, 8 * std::llround(std::sqrt(workers)), 4)};
  } else if (workers == 0 && seed % kOneSeedForksIn <= 1) {
    // Two tournaments seldom disagree unless the panel is wide and many groups compete.
    scenario.client_tasks = {one_random_job(rng, rng.from_to(100, kLargestOrder), rng.from_to(10, 20))};
    (seed % kOneSeedForksIn == 0 ? scenario.forks_history : scenario.haunts_next_epoch) = true;
    workers = rng.from_to(6, kMostWorkers);
  } else if (workers == 0 && seed % kOneSeedStragglesIn == 0) {
    scenario.client_tasks = {one_random_job(rng, rng.from_to(90, 130), 4)};
    scenario.has_stragglers = true;
    workers = rng.from_to(8, kMostWorkers);
  } else {
    scenario.client_tasks = draw_client_tasks(rng);
    scenario.wipes_witnesses = seed % kOneSeedWipesWitnessesIn == 0;
    if (scenario.wipes_witnesses) add_many_rhs(Random(~seed), scenario.client_tasks);
  }
  if (workers == 0) workers = rng.happens(0.15) ? kMostWorkers : rng.from_to(1, kMostWorkers);
  const Bytes memory = rng.happens(0.25) ? scarce_memory(scenario.client_tasks, workers) : 4 * kGiB;
  scenario.machines = draw_machines(rng, workers, memory);
  scenario.conditions = draw_conditions(rng);
  if (scenario.has_stragglers) {
    scenario.conditions.work_time = Seconds(0.15);
    // No move pays in a system this small, so they are made even at a loss.
    scenario.settings.least_move_gain = -1;
    for (Machine& machine : scenario.machines) machine.slowdown = rng.happens(0.2) ? rng.between(2.5, 4) : 1;
  }
  if (rng.happens(scenario.has_stragglers ? 0.1 : 0.5))
    scenario.settings.max_lost_work_s = rng.across(0.2, 6);
  const double chance = rng.between(0, 1);
  scenario.fault_level = chance < 0.03   ? FaultLevel::calm
                         : chance < 0.12 ? FaultLevel::brief_pauses
                                         : FaultLevel::storm;
  scenario.isolates_coordinator = seed % kOneSeedIsolatesIn == 0;
  scenario.loses_voters = seed % kOneSeedLosesVotersIn == 0;
  if (scenario.isolates_coordinator || scenario.forks_history || scenario.haunts_next_epoch ||
      scenario.loses_voters || workers > kMostWorkers)
    scenario.fault_level = FaultLevel::storm;
  ensure_two_sites(scenario.machines);
  return scenario;
}

Scenario Scenario::draw_reshaping(Seed seed, Index workers) {
  Random rng(13 * seed);
  Scenario scenario = draw(seed, workers > 0 ? workers : rng.from_to(5, kMostWorkers));
  scenario.fault_level = FaultLevel::storm;
  scenario.client_tasks = {one_random_job(rng, rng.from_to(20, 60), 8)};
  add_many_rhs(rng, scenario.client_tasks);
  for (Index i = 0; Machine & machine : scenario.machines)
    machine.memory = 4 * kGiB, machine.site = kSites[i++ % kSites.size()];
  scenario.drains_many = seed % 2 == 0;
  if (!scenario.drains_many) scenario.newcomers = rng.from_to(1, std::ssize(scenario.machines) - 2);
  return scenario;
}

Scenario Scenario::draw_complex(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  Random rng(~seed);
  make_complex(rng, scenario.client_tasks,
               scenario.forks_history || scenario.haunts_next_epoch || scenario.has_stragglers);
  keep_jobs_admissible(scenario);
  return scenario;
}

Scenario Scenario::draw_expecting_pauses(Seed seed, Index workers) {
  Scenario scenario =
      Random(7 * seed).pick(std::array{draw, draw, draw_complex, draw_transposed})(seed, workers);
  scenario.settings.least_paused_share = 0;
  return scenario;
}

Scenario Scenario::draw_transposed(Seed seed, Index workers) {
  Scenario scenario = seed % 3 == 0 ? draw_complex(seed, workers) : draw(seed, workers);
  Random rng(3 * seed);
  for (ClientTask& client_task : scenario.client_tasks) {
    if (rng.happens(0.25)) continue;
    client_task.options.set_transpose(true);
    client_task.options.set_conjugate(rng.happens(0.5));
    client_task.system =
        std::make_shared<System>(client_task.system->transposed(client_task.options.conjugate(), rng));
  }
  return scenario;
}

Scenario Scenario::draw_damaged_voters(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  scenario.fault_level = FaultLevel::storm;
  scenario.damages_voters = true;
  return scenario;
}

Scenario Scenario::draw_burst(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  Random rng(~seed);
  for (Index job = rng.from_to(4, 8); job > 0; --job) {
    ClientTask client_task = draw_client_task(rng, fmt::format("burst{}", job), rng.from_to(1, 40));
    client_task.user = rng.pick(std::array{"ann", "ann", "bob", "cat"});
    client_task.starts_after = scenario.client_tasks[0].starts_after + Seconds(rng.between(0, 2));
    if (rng.happens(0.5)) client_task.options.clear_panel_width();
    if (rng.happens(0.2)) {
      client_task.withdrawal = ClientTask::Withdrawal::cancel;
      client_task.withdraws_after = Seconds(rng.between(0.5, 5));
    }
    scenario.client_tasks.push_back(client_task);
    for (Index again = rng.happens(0.2) ? 2 : 0; again > 0; --again) {
      scenario.client_tasks.push_back(draw_borrower(rng, client_task));
      scenario.client_tasks.back().id += std::to_string(again);
    }
  }
  const Bytes least = scarce_memory(scenario.client_tasks, std::ssize(scenario.machines));
  // Memory that was scarce for one job is now so for two or three.
  for (Machine& machine : scenario.machines)
    machine.memory = std::max(machine.memory, least * rng.from_to(2, 3));
  return scenario;
}

Scenario Scenario::draw_crowd(Seed seed, Index workers) {
  Scenario scenario = seed % 2 == 0 ? draw_burst(seed, workers) : draw_low_rank(seed, workers);
  if (scenario.directed_fault != DirectedFault::none || scenario.wipes_team) return scenario;
  Random rng(23 * seed);
  std::vector<ClientTask>& client_tasks = scenario.client_tasks;
  const ClientTask lender = client_tasks.front();
  const Seconds together = lender.starts_after + Seconds(rng.between(3, 20));
  const bool has_rival = std::ranges::count(client_tasks, lender.id, &ClientTask::id) > 1;
  for (Index left = has_rival ? 0 : rng.from_to(3, 6); left > 0; --left) {
    ClientTask& borrower = client_tasks.emplace_back(draw_borrower(rng, lender));
    borrower.id = fmt::format("crowd{}", left);
    borrower.user = rng.pick(std::array{"ann", "ann", "bob"});
    borrower.options.clear_panel_width();
    borrower.starts_after = together + Seconds(rng.between(0, 0.5));
    if (!rng.happens(0.15)) continue;
    borrower.withdrawal = ClientTask::Withdrawal::cancel;
    borrower.withdraws_after = Seconds(rng.between(0.5, 2));
  }
  for (ClientTask& client_task : client_tasks) client_task.in_one_request = true;
  return scenario;
}

Scenario Scenario::draw_hidden_fault(Seed seed, Index workers) {
  Scenario scenario = draw(seed * kOneSeedStragglesIn, workers);
  scenario.fault_level = FaultLevel::storm;
  scenario.hides_fault_in_move = true;
  return scenario;
}

Scenario Scenario::draw_lone_coordinator(Seed seed, Index workers) {
  Scenario scenario = draw(seed * kOneSeedStragglesIn * kOneSeedIsolatesIn, workers);
  for (Machine& machine : scenario.machines) machine.threads = 1, machine.slowdown = 2;
  return scenario;
}

Scenario Scenario::draw_rewound_voters(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  scenario.fault_level = FaultLevel::storm;
  scenario.rewinds_voters = true;
  scenario.loses_voters = false;
  return scenario;
}

Scenario Scenario::draw_directed_fault(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  scenario.fault_level = FaultLevel::storm;
  scenario.directed_fault = std::array{DirectedFault::restarting_worker, DirectedFault::deadly_job,
                                       DirectedFault::lost_input}[seed % 3];
  scenario.client_tasks.resize(1);
  scenario.loses_voters = false;  // with every disk as well, nothing would be left of the job
  return scenario;
}

Scenario Scenario::draw_low_rank(Seed seed, Index workers) {
  Random rng(5 * seed);
  const auto draw_world = rng.pick(std::array{draw, draw, draw, draw, draw, draw_complex, draw_complex,
                                              draw_transposed, draw_burst, draw_directed_fault});
  const bool wipes_team = workers == 0 && seed % kOneSeedWipesTeamIn == 0;
  Scenario scenario = wipes_team ? draw(seed, kMostWorkers) : draw_world(seed, workers);
  scenario.low_rank = true;
  scenario.twins_differ = scenario.fault_level == FaultLevel::storm && rng.happens(0.25);
  scenario.forks_history = scenario.haunts_next_epoch = scenario.has_stragglers = false;
  if (wipes_team) scenario.client_tasks = {one_random_job(rng, rng.from_to(40, 80), 3)};
  if (seed % kOneSeedFloatsIn == 0 && scenario.directed_fault == DirectedFault::none)
    scenario.client_tasks = {floating_body(rng)};
  use_low_rank(rng, scenario.client_tasks);
  if (!wipes_team && scenario.directed_fault == DirectedFault::none && rng.happens(0.12)) {
    scenario.client_tasks = {draw_open_method(rng)};
    if (rng.happens(0.5)) scenario.client_tasks.push_back(draw_borrower(rng, scenario.client_tasks[0]));
  }
  keep_jobs_admissible(scenario);
  if (seed % kOneSeedRunsOutOfMemoryIn == 0 && !wipes_team && scenario.directed_fault == DirectedFault::none)
    add_tiny_worker(Random(~seed), scenario);
  Settings& settings = scenario.settings;
  settings.low_rank_from_n = 16;
  if (seed % 2 == 0) settings.sketch_from_n = 0;
  if (seed % 3 != 0) settings.fine_copy = 2;
  settings.twins = rng.happens(0.8);
  settings.ring_size = rng.below(4);
  settings.least_slabs = rng.from_to(1, 4);
  if (wipes_team) {
    // The team must be a minority, and must still be at work when its first panels are saved.
    scenario.wipes_team = true, scenario.fault_level = FaultLevel::storm;
    scenario.conditions.work_time = Seconds(rng.between(0.02, 0.05));
    settings.ring_size = rng.from_to(1, 2), settings.least_slabs = 1;
  }
  return scenario;
}

Scenario Scenario::draw_rounds(Seed seed, Index workers) {
  Random rng(17 * seed);
  Scenario scenario = draw_low_rank(seed, workers);
  const auto [name, dtype] = rng.pick(
      std::array{std::pair("tridiagonal", pb::FLOAT64), std::pair("parter", pb::FLOAT64),
                 std::pair("lehmer", pb::FLOAT64), std::pair("parter", pb::FLOAT64),
                 std::pair("hilbert", pb::FLOAT64), std::pair("random", pb::FLOAT64),
                 std::pair("complex-springs-1e-10", pb::COMPLEX128), std::pair("antennas", pb::COMPLEX128)});
  ClientTask owner{
      .id = "job",
      .system = std::make_shared<System>(family_named(name, dtype), rng.from_to(150, 400), 1, rng)};
  owner.options.set_panel_width(rng.from_to(10, 40));
  scenario.client_tasks = {owner};
  if (rng.happens(0.5)) scenario.client_tasks.push_back(draw_borrower(rng, owner));
  if (rng.happens(0.2)) {
    add_many_rhs(rng, scenario.client_tasks, 5, 12);
    scenario.settings.batch_bytes = 2 * owner.system->n * kNumberBytes;
  }
  use_low_rank(rng, scenario.client_tasks);
  // So many groups that their skeletons are worth a second level.
  if (name == std::string_view("parter") && owner.system->n > 300) {
    for (ClientTask& client_task : scenario.client_tasks) client_task.options.set_panel_width(8);
  }
  keep_jobs_admissible(scenario);
  scenario.twins_differ |= scenario.fault_level == FaultLevel::storm && rng.happens(0.3);
  scenario.rounds = true, scenario.has_tiny_worker = false;
  scenario.settings.skeleton_from_n = 1;
  scenario.settings.skeleton_levels = rng.happens(0.8) ? 2 : 1;
  return scenario;
}

Scenario Scenario::draw_differing_tasks(Seed seed, Index workers) {
  Random rng(19 * seed);
  Scenario scenario = draw_rounds(seed + 1'000'000, workers > 0 ? workers : rng.from_to(8, kMostWorkers));
  const Index n = rng.from_to(200, 320);
  ClientTask owner{.id = "job",
                   .system = std::make_shared<System>(family_named("parter", pb::FLOAT64), n, 1, rng)};
  owner.options.set_method(pb::LOW_RANK);
  owner.options.set_panel_width(n / rng.from_to(6, 12));
  scenario.client_tasks = {owner};
  keep_jobs_admissible(scenario);
  scenario.fault_level = FaultLevel::storm, scenario.directed_fault = DirectedFault::none;
  scenario.twins_differ = scenario.alters_pieces = true;
  scenario.settings.twins = 1;
  return scenario;
}

Scenario Scenario::draw_deferred_parity(Seed seed, Index workers) {
  Random rng(7 * seed);
  Scenario scenario = rng.happens(0.85) ? draw_low_rank(seed, workers) : draw(seed, workers);
  scenario.defers_parity = true;
  // The loss of every disk would take along the results that are published in place of parity.
  if (scenario.directed_fault == DirectedFault::lost_input) scenario.directed_fault = DirectedFault::none;
  scenario.settings.defer_parity_from_n = 0;
  scenario.settings.defer_parity_s = rng.pick(std::array{0.0, 1.0, 300.0, 300.0, 300.0, 300.0});
  for (ClientTask& client_task : scenario.client_tasks) {
    client_task.stays = rng.happens(0.9);
    const bool alone = std::ranges::count(scenario.client_tasks, client_task.id, &ClientTask::id) == 1;
    if (!alone || client_task.withdrawal != ClientTask::Withdrawal::none || !rng.happens(0.35)) continue;
    client_task.successor =
        std::make_shared<System>(client_task.system->with_other_rhs(client_task.system->rhs_count, rng));
  }
  return scenario;
}

Scenario Scenario::draw_one_copy(Seed seed, Index workers) {
  Random rng(13 * seed);
  Scenario scenario = draw_deferred_parity(seed + 1'000'000, workers);
  scenario.fault_level = FaultLevel::storm;
  scenario.strikes_only_copy = true;
  scenario.puts_off_copies = rng.happens(0.8);
  scenario.settings.defer_parity_s = 300;
  for (ClientTask& client_task : scenario.client_tasks) {
    if (rng.happens(0.4)) client_task.site = rng.pick(scenario.machines).site;
    if (!client_task.stays || client_task.successor) continue;
    rng.happens(0.25) ? client_task.options.set_keep_s(86400)
                      : void(client_task.needs_only_answer = rng.happens(0.5));
  }
  return scenario;
}

Scenario Scenario::draw_shares(Seed seed, Index workers) {
  Random rng(11 * seed);
  Scenario scenario = rng.happens(0.3) ? draw_deferred_parity(seed, workers) : draw(seed, workers);
  std::vector<ClientTask>& client_tasks = scenario.client_tasks;
  std::vector<ClientTask> rivals;
  for (ClientTask& client_task : client_tasks) {
    client_task.in_shares = client_task.matrix_of.empty();
    const bool alone = std::ranges::count(client_tasks, client_task.id, &ClientTask::id) == 1 &&
                       std::ranges::count(client_tasks, client_task.id, &ClientTask::matrix_of) == 0;
    if (!client_task.in_shares || !alone || client_task.successor || rng.happens(0.2)) continue;
    const auto other = std::make_shared<System>(client_task.system->with_doubled_matrix());
    if (rng.happens(0.4)) {
      client_task.abandoned = other;
    } else {
      ClientTask& rival = rivals.emplace_back(client_task);
      rival.system = other;
      rival.in_shares = rng.happens(0.3);
      rival.withdrawal = ClientTask::Withdrawal::none;
      rival.starts_after += Seconds(rng.across(0.001, 1));
    }
  }
  client_tasks.insert(client_tasks.end(), rivals.begin(), rivals.end());
  return scenario;
}

Scenario Scenario::draw_models(Seed seed, Index workers) {
  Random rng(23 * seed);
  Scenario scenario =
      rng.pick(std::array{draw, draw_complex, draw_transposed, draw_directed_fault, draw_low_rank,
                          draw_low_rank, draw_rounds, draw_many_rhs})(seed, workers);
  for (ClientTask& client_task : scenario.client_tasks) client_task.as_model = client_task.matrix_of.empty();
  const double ns_per_entry = rng.happens(0.3) ? 100 : 1;
  for (Machine& machine : scenario.machines)
    machine.ns_per_entry = ns_per_entry,
    machine.kills_model_every = rng.happens(0.3) ? rng.from_to(3, 50) : 0;
  if (scenario.machines.size() >= 10) scenario.machines[rng.below(10)].runs_models = false;
  return scenario;
}

Scenario Scenario::draw_patches(Seed seed, Index workers) {
  Random rng(29 * seed);
  Scenario scenario = rng.pick(std::array{draw, draw_low_rank, draw_deferred_parity})(seed, workers);
  scenario.forks_history = scenario.haunts_next_epoch = scenario.twins_differ = scenario.has_tiny_worker =
      false;
  scenario.directed_fault = DirectedFault::none;
  for (Machine& machine : scenario.machines) machine.memory = 4 * kGiB;
  const auto [name, dtype] =
      rng.pick(std::array{std::pair("parter", pb::FLOAT64), std::pair("dominant", pb::FLOAT64),
                          std::pair("dam", pb::FLOAT64), std::pair("helmholtz", pb::COMPLEX128)});
  // All matrices of the chain have parts of one height, as the auditors expect.
  System system(family_named(name, dtype), 32 * rng.from_to(1, 3) + rng.from_to(20, 31), rng.from_to(1, 2),
                rng);
  std::vector<ClientTask>& chain = scenario.client_tasks = std::vector<ClientTask>(rng.from_to(2, 5));
  for (Index link = std::ssize(chain) - 1; link >= 0; --link) {
    ClientTask& task = chain[link] = {.id = fmt::format("link{}", link), .stays = scenario.defers_parity};
    task.options.set_transpose(rng.happens(0.2));
    task.system = std::make_shared<System>(task.options.transpose() ? system.transposed(false, rng) : system);
    task.options.set_panel_width(12);
    if (scenario.low_rank) task.options.set_method(pb::LOW_RANK);
    if (rng.happens(0.3))
      task.withdrawal = ClientTask::Withdrawal::erase,
      task.withdraws_after = Seconds(rng.between(3, 10) * (link + 1));
    if (link == 0) break;
    task.matrix_of = fmt::format("link{}", link - 1);
    if (rng.happens(0.15)) continue;
    const Index base_n = system.n - (rng.happens(0.5) ? rng.from_to(1, 4) : 0);
    for (std::vector<Index>* indices : {&task.patch.rows, &task.patch.cols}) {
      const double share = rng.pick(std::array{0.0, 0.02, 0.02, 0.02, 0.02, 0.3, 1.0});
      for (Index i = system.n - 1; i >= 0; --i) {
        if (i >= base_n || rng.happens(share)) indices->push_back(i);
      }
    }
    system = system.before(task.patch, base_n, rng);
  }
  return scenario;
}

Scenario Scenario::draw_rivals(Seed seed, Index workers) {
  Random rng(31 * seed);
  if (workers == 0) workers = rng.from_to(3, 8);
  const bool for_patches = seed % 3 == 0;
  Scenario scenario = (for_patches ? draw_patches : draw)(seed + 3'000'000, workers);
  std::vector<ClientTask>& tasks = scenario.client_tasks;
  if (for_patches) {
    // With the same matrix, so that the next link means the same whoever wins.
    for (const ClientTask& link : std::vector(tasks)) {
      if (rng.happens(0.6)) tasks.push_back(rng.happens(0.7) ? with_other_rhs(rng, link) : link);
    }
  } else {
    const ClientTask base = draw_client_task(rng, "base", rng.from_to(1, 24));
    tasks = {base};
    // Up to more than a job has uploads. Many have one shape, and some one run.
    for (Index rivals = rng.from_to(2, 12); rivals > 0; --rivals) {
      const Index kind = rng.below(5);
      tasks.push_back(kind == 0 ? draw_borrower(rng, base)
                      : kind == 1
                          ? draw_rival(rng, tasks.back())
                          : draw_client_task(rng, "", kind == 2 ? base.system->n : rng.from_to(1, 24)));
      tasks.back().id = "job";
    }
    for (ClientTask& task : tasks) task.starts_after = Seconds(task.id == "job" ? 3 : 0);
  }
  for (ClientTask& task : tasks) {
    using enum ClientTask::Withdrawal;
    task.starts_after += Seconds(rng.across(0.001, 1));
    task.in_one_request =
        task.patch.rows.empty() && task.patch.cols.empty() && !task.stays && rng.happens(0.6);
    task.withdrawal =
        rng.happens(1 / double(tasks.size())) ? rng.pick(std::array{cancel, cancel, erase}) : none;
    task.withdraws_after = Seconds(rng.across(0.05, for_patches ? 30 : 5));
  }
  keep_jobs_admissible(scenario);
  return scenario;
}

const System& Scenario::system_with_entries_of(const pb::Job& job) const {
  if (!job.matrix().has_patched()) return system_with_matrix_of(job);
  return *std::ranges::find(client_tasks, job.id(), &ClientTask::id)->system;
}

const CodedMatrix& Scenario::code(const std::shared_ptr<const System>& system, codec::Cut cut) const {
  for (const auto& [of, coded] : codings) {
    if (of == system && coded.cut().encode() == cut.encode()) return coded;
  }
  return codings.emplace_back(system, CodedMatrix(system->a, std::move(cut))).second;
}

static const auto& coding_of(const Scenario& scenario, const pb::Job& job) {
  const auto found = std::ranges::find(
      scenario.codings, job.matrix().manifest().digests(0),
      [&](const auto& one) { return node::manifest_of(job.id(), one.second.parts()).digests(0); });
  require(found != scenario.codings.end(), "a job's slabs are some client's");
  return *found;
}

const codec::Cut* Scenario::cut_of(const pb::Job& job) const {
  return job.matrix().has_coding() ? &coding_of(*this, job).second.cut() : nullptr;
}

const std::vector<Digest>& Scenario::contents_of_parts(const pb::Job& job) const {
  return job.matrix().has_coding() ? coding_of(*this, job).second.parts()
                                   : system_with_matrix_of(job).part_digests;
}

const System& Scenario::system_with_matrix_of(const pb::Job& job) const {
  if (job.matrix().has_coding()) return *coding_of(*this, job).first;
  const auto owner = std::ranges::find_if(client_tasks, [&](const ClientTask& client_task) {
    if (job.matrix().has_computed())
      return client_task.model().model.file().digests(0) == job.matrix().computed().file().digests(0);
    return node::manifest_of(job.id(), client_task.system->part_digests).digests(0) ==
           job.matrix().manifest().digests(0);
  });
  require(owner != client_tasks.end(), "a job's matrix is some client's");
  return *owner->system;
}

Scenario Scenario::draw_many_rhs(Seed seed, Index workers) {
  Random rng(11 * seed);
  Scenario scenario = draw_low_rank(seed, workers > 0 ? workers : rng.from_to(5, kMostWorkers));
  scenario.client_tasks = draw_client_tasks(rng);
  add_many_rhs(rng, scenario.client_tasks, 5, 20);
  if (rng.happens(0.25)) make_complex(rng, scenario.client_tasks, false);
  use_low_rank(rng, scenario.client_tasks);
  keep_jobs_admissible(scenario);
  scenario.settings.batch_bytes = rng.from_to(1, 5) * scenario.client_tasks[0].system->n * kNumberBytes;
  scenario.directed_fault = DirectedFault::none;
  scenario.strikes_helpers = scenario.fault_level == FaultLevel::storm;
  return scenario;
}

Scenario Scenario::draw_bad_links(Seed seed, Index workers) {
  Scenario scenario = std::array{draw, draw_low_rank, draw_deferred_parity}[seed % 3](seed, workers);
  scenario.fault_level = FaultLevel::storm;
  scenario.conditions.routed = true;
  return scenario;
}

Scenario Scenario::draw_coded(Seed seed, Index workers) {
  constexpr std::array kWorlds{
      draw,        draw_one_copy, draw_patches, draw_deferred_parity, draw_transposed,
      draw_rivals, draw_low_rank, draw_shares,  draw_directed_fault,  draw_reshaping};
  Scenario scenario = kWorlds[seed % kWorlds.size()](seed, workers);
  Random rng(17 * seed);
  for (ClientTask& client_task : scenario.client_tasks) {
    client_task.cut_seed = rng.happens(0.85) ? rng.seed() | 1 : 0;
    client_task.has_fingerprint = true;
  }
  return scenario;
}

Scenario Scenario::draw_coarse_copy(Seed seed, Index workers) {
  Scenario scenario = seed % 3 == 0 ? draw_many_rhs(seed, workers) : draw_rounds(seed, workers);
  scenario.settings.fine_copy = 3;
  scenario.settings.chunk_bytes = 512;
  return scenario;
}

Scenario Scenario::draw_failing_disks(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  scenario.fault_level = FaultLevel::storm;
  scenario.fails_disks = true;
  return scenario;
}

Scenario Scenario::draw_second_minority(Seed seed, Index workers) {
  Random rng(13 * seed);
  Scenario scenario{rng.seed(), rng.seed(), rng.seed()};
  for (Index i = workers > 0 ? workers : rng.from_to(5, kMostWorkers); i > 0; --i) {
    scenario.machines.push_back(
        {.name = fmt::format("worker{}", i), .site = kSites[i % kSites.size()], .memory = 4 * kGiB});
  }
  for (Index job = rng.from_to(2, 6); job > 0; --job) {
    scenario.client_tasks.push_back(one_random_job(rng, rng.from_to(50, 70), 32));
    scenario.client_tasks.back().id += std::to_string(job);
  }
  add_many_rhs(rng, scenario.client_tasks, 80, 100);
  scenario.fault_level = FaultLevel::calm;
  scenario.strikes_twice = true;
  return scenario;
}

std::string Scenario::describe() const {
  std::string text = fmt::format("max_lost_work_s {:.3g}, work time {:.3g} s, memory {}; workers at",
                                 settings.max_lost_work_s, conditions.work_time.count(), machines[0].memory);
  for (const Machine& machine : machines) text += " " + machine.site;
  if (low_rank)
    text += fmt::format("; twins {}, ring {}, slabs {}", settings.twins, settings.ring_size,
                        settings.least_slabs);
  for (const ClientTask& client_task : client_tasks) {
    const System& system = *client_task.system;
    text += fmt::format("\n{}: {}, n {}, {} {} right-hand sides, condition {:.2g}, {}", client_task.id,
                        system.family.name, system.n, system.rhs_count, name_of(system.dtype),
                        system.condition, client_task.options.ShortDebugString());
  }
  return text;
}

}  // namespace farsolve::simulation
