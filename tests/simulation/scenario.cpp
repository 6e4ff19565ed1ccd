#include "tests/simulation/scenario.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "node/uploads/submission.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::simulation {
namespace {

constexpr Index kMostWorkers = 16;
constexpr Index kLargestOrder = 150;
constexpr Index kMostLoads = 4;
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

const examples::Family& draw_family(Dice& dice) {
  // Mostly matrices whose tiles can be judged closely, and whose winners depend on who competes.
  const auto all = examples::catalogue();
  if (dice.happens(0.4)) return all[dice.below(std::ssize(all))];
  return family_named(dice.pick(std::array{"random", "random", "orthogonal", "dam"}));
}

Errand draw_errand(Dice& dice, std::string id, Index n) {
  Errand errand{.id = std::move(id)};
  const examples::Family& family = draw_family(dice);
  const Index loads = dice.happens(0.3) ? dice.from_to(2, kMostLoads) : 1;
  errand.system = std::make_shared<System>(family, std::min(n, family.max_n), loads, dice);
  errand.options.set_fp64_only(dice.happens(0.5));
  const Index steps = dice.happens(0.05) ? n : dice.from_to(1, 24);
  if (dice.happens(0.95)) errand.options.set_panel_width(ceil_div(n, steps) + dice.below(2));
  errand.starts_after = Seconds(dice.across(0.1, 15));
  return errand;
}

Errand with_other_loads(Dice& dice, Errand errand) {
  const Index loads = dice.from_to(1, kMostLoads);
  errand.system = std::make_shared<System>(errand.system->with_other_loads(loads, dice));
  errand.withdrawal = Errand::Withdrawal::none;
  return errand;
}

// The same id at nearly the same time: with the same data, another b, or another A.
Errand draw_rival(Dice& dice, const Errand& first) {
  const Index kind = dice.below(3);
  Errand rival = kind == 0   ? first
                 : kind == 1 ? with_other_loads(dice, first)
                             : draw_errand(dice, first.id, first.system->n);
  rival.starts_after = first.starts_after + Seconds(dice.across(0.001, 0.5));
  return rival;
}

Errand draw_borrower(Dice& dice, const Errand& owner) {
  Errand borrower = with_other_loads(dice, owner);
  borrower.id = owner.id + "-again";
  borrower.matrix_of = owner.id;
  borrower.starts_after += Seconds(dice.across(0.1, 15));
  return borrower;
}

std::vector<Errand> draw_errands(Dice& dice) {
  std::vector<Errand> errands;
  for (Index job = dice.from_to(1, 3); job > 0; --job) {
    const Index n = dice.from_to(1, dice.pick(std::array<Index, 4>{12, 40, 80, kLargestOrder}));
    Errand errand = draw_errand(dice, fmt::format("job{}", job), n);
    if (dice.happens(0.15)) {
      errand.withdrawal = dice.happens(0.5) ? Errand::Withdrawal::cancel : Errand::Withdrawal::erase;
      errand.withdraws_after = Seconds(dice.across(0.3, 30));
    }
    errands.push_back(errand);
    if (dice.happens(0.15)) {
      errands.push_back(draw_rival(dice, errand));
    } else if (dice.happens(0.25)) {
      errands.push_back(draw_borrower(dice, errand));
    }
  }
  return errands;
}

// Of a block of a few pages, every worker gets a whole copy. Only with many loads do b and x need a real
// code.
void add_many_loads(Dice dice, std::vector<Errand>& errands, Index least = 40, Index most = 100) {
  std::map<std::shared_ptr<const System>, std::shared_ptr<const System>> loaded;
  for (Errand& errand : errands) {
    auto& system = loaded[errand.system];
    if (!system)
      system = std::make_shared<System>(errand.system->with_other_loads(dice.from_to(least, most), dice));
    errand.system = system;
  }
}

Errand one_random_job(Dice& dice, Index n, Index panel_width) {
  Errand errand{.id = "job", .system = std::make_shared<System>(family_named("random"), n, 2, dice)};
  errand.options.set_panel_width(panel_width);
  errand.options.set_fp64_only(dice.happens(0.5));
  return errand;
}

// Systems that had one matrix still have one.
void make_complex(Dice& dice, std::vector<Errand>& errands, bool only_random) {
  std::map<std::vector<Digest>, std::shared_ptr<const System>> by_matrix;
  std::map<Digest, std::shared_ptr<const System>> by_system;
  for (Errand& errand : errands) {
    const System& real = *errand.system;
    auto& matrix = by_matrix[real.part_digests];
    if (!matrix && !only_random && dice.happens(0.25)) matrix = errand.system;
    if (!matrix) {
      const bool random = only_random || dice.happens(0.4);
      matrix = std::make_shared<System>(random ? family_named("complex-random", pb::COMPLEX128)
                                               : dice.pick(examples::catalogue(pb::COMPLEX128)),
                                        real.n, 1, dice);
    }
    auto& system = by_system[sha256(real.a.view()) + sha256(real.b.view())];
    if (!system) {
      const System loaded = matrix->with_other_loads(real.rhs_count, dice);
      system = std::make_shared<System>(dice.happens(0.7) ? loaded.with_complex_loads(dice) : loaded);
    }
    errand.system = system;
  }
}

// The least with which every job is admitted, so that tiles spill as soon as a share is uneven.
Bytes scarce_memory(const std::vector<Errand>& errands, Index workers) {
  Bytes most = 0;
  for (const Errand& errand : errands)
    most = std::max(most, scheduler::memory_needed(errand.system->a.size(), workers));
  return ceil_div(most, workers);
}

void keep_jobs_admissible(Scenario& scenario) {
  const Bytes least = scarce_memory(scenario.errands, std::ssize(scenario.machines));
  for (Machine& machine : scenario.machines) machine.memory = std::max(machine.memory, least);
}

std::vector<Machine> draw_machines(Dice& dice, Index count, Bytes memory) {
  const bool even_sites = dice.happens(0.6), alike = dice.happens(0.5);
  const Index sites = dice.happens(0.85) ? std::ssize(kSites) : dice.from_to(1, std::ssize(kSites));
  std::vector<Machine> machines;
  for (Index i = 0; i < count; ++i) {
    machines.push_back({.name = fmt::format("worker{}", i + 1),
                        .site = kSites[even_sites ? i % sites : dice.below(sites)],
                        .threads = alike ? 1 : dice.from_to(1, 4),
                        .memory = memory,
                        .slowdown = alike ? 1 : dice.across(0.3, 3)});
  }
  return machines;
}

world::Conditions draw_conditions(Dice& dice) {
  return {.jitter = dice.across(0.05, 1),
          .straggler_chance = dice.between(0, 0.1),
          .straggler_delay = Seconds(dice.across(0.005, 0.1)),
          .work_time = Seconds(dice.across(0.001, 0.05)),
          .sync_time = Seconds(dice.across(0.001, 0.05))};
}

// A borrower that names no method still takes low-rank factors if it finds them.
void use_low_rank(Dice& dice, std::vector<Errand>& errands) {
  for (Errand& errand : errands) {
    pb::JobOptions& options = errand.options;
    options.clear_fp64_only();
    if (errand.matrix_of.empty() || dice.happens(0.7)) options.set_method(pb::LOW_RANK);
    if (options.panel_width() > 0)
      options.set_panel_width(std::max(options.panel_width(), ceil_div(errand.system->n, kMostBlocks)));
  }
}

// Its loads are in balance, so refinement may converge, and then only the probe tells that it is singular.
Errand floating_body(Dice& dice) {
  const examples::Family& family =
      family_named(dice.pick(std::array{"unsupported-balanced", "singular-consistent"}));
  return {.id = "floating",
          .system = std::make_shared<System>(family, dice.from_to(60, kLargestOrder), 1, dice)};
}

// Just large enough to be sampled. With narrow tiles it does not compress after all, and goes dense.
Errand draw_open_method(Dice& dice) {
  const examples::Family& family =
      family_named(dice.pick(std::array{"dam", "parter", "lehmer", "random", "unsupported-balanced"}));
  Errand errand{.id = "auto", .system = std::make_shared<System>(family, dice.from_to(256, 280), 1, dice)};
  errand.options.set_panel_width(dice.from_to(16, 64));
  return errand;
}

// The others have room for the job, so it is admitted, and can go dense.
void add_tiny_worker(Dice dice, Scenario& scenario) {
  if (scenario.machines.size() < 3) return;
  const examples::Family& family = family_named(dice.pick(std::array{"parter", "lehmer"}));
  Errand errand{.id = "auto", .system = std::make_shared<System>(family, dice.from_to(256, 280), 1, dice)};
  errand.options.set_panel_width(dice.from_to(48, 64));
  scenario.errands = {errand};
  for (Machine& machine : scenario.machines) machine.memory = 4 * kGiB;
  scenario.machines[dice.below(std::ssize(scenario.machines))].memory = kKiB;
  scenario.has_tiny_worker = true;
}

}  // namespace

Scenario Scenario::draw(Seed seed, Index workers) {
  Dice dice(seed);
  Scenario scenario{dice.seed(), dice.seed(), dice.seed()};
  if (seed % 3 == 0) scenario.settings.chunk_bytes = kKiB;  // so that short vectors go down the tree too
  if (workers > kMostWorkers) {
    // A tile or two for every worker.
    scenario.errands = {one_random_job(dice, 8 * std::llround(std::sqrt(workers)), 4)};
  } else if (workers == 0 && seed % kOneSeedForksIn <= 1) {
    // Two tournaments seldom disagree unless the panel is wide and many groups compete.
    scenario.errands = {one_random_job(dice, dice.from_to(100, kLargestOrder), dice.from_to(10, 20))};
    (seed % kOneSeedForksIn == 0 ? scenario.forks_history : scenario.haunts_next_epoch) = true;
    workers = dice.from_to(6, kMostWorkers);
  } else if (workers == 0 && seed % kOneSeedStragglesIn == 0) {
    scenario.errands = {one_random_job(dice, dice.from_to(90, 130), 4)};
    scenario.has_stragglers = true;
    workers = dice.from_to(8, kMostWorkers);
  } else {
    scenario.errands = draw_errands(dice);
    scenario.wipes_witnesses = seed % kOneSeedWipesWitnessesIn == 0;
    if (scenario.wipes_witnesses) add_many_loads(Dice(~seed), scenario.errands);
  }
  if (workers == 0) workers = dice.happens(0.15) ? kMostWorkers : dice.from_to(1, kMostWorkers);
  const Bytes memory = dice.happens(0.25) ? scarce_memory(scenario.errands, workers) : 4 * kGiB;
  scenario.machines = draw_machines(dice, workers, memory);
  scenario.conditions = draw_conditions(dice);
  if (scenario.has_stragglers) {
    scenario.conditions.work_time = Seconds(0.15);
    // No move pays in a system this small, so they are made even at a loss.
    scenario.settings.least_move_gain = -1;
    for (Machine& machine : scenario.machines)
      machine.slowdown = dice.happens(0.2) ? dice.between(2.5, 4) : 1;
  }
  if (dice.happens(scenario.has_stragglers ? 0.1 : 0.5))
    scenario.settings.max_lost_work_s = dice.across(0.2, 6);
  const double chance = dice.between(0, 1);
  scenario.weather = chance < 0.03 ? Weather::calm : chance < 0.12 ? Weather::brief_pauses : Weather::storm;
  scenario.isolates_coordinator = seed % kOneSeedIsolatesIn == 0;
  scenario.loses_voters = seed % kOneSeedLosesVotersIn == 0;
  if (scenario.isolates_coordinator || scenario.forks_history || scenario.haunts_next_epoch ||
      scenario.loses_voters || workers > kMostWorkers)
    scenario.weather = Weather::storm;
  return scenario;
}

Scenario Scenario::draw_complex(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  Dice dice(~seed);
  make_complex(dice, scenario.errands,
               scenario.forks_history || scenario.haunts_next_epoch || scenario.has_stragglers);
  keep_jobs_admissible(scenario);
  return scenario;
}

Scenario Scenario::draw_expecting_pauses(Seed seed, Index workers) {
  Scenario scenario =
      Dice(7 * seed).pick(std::array{draw, draw, draw_complex, draw_transposed})(seed, workers);
  scenario.settings.least_paused_share = 0;
  return scenario;
}

Scenario Scenario::draw_transposed(Seed seed, Index workers) {
  Scenario scenario = seed % 3 == 0 ? draw_complex(seed, workers) : draw(seed, workers);
  Dice dice(3 * seed);
  for (Errand& errand : scenario.errands) {
    if (dice.happens(0.25)) continue;
    errand.options.set_transpose(true);
    errand.options.set_conjugate(dice.happens(0.5));
    errand.system = std::make_shared<System>(errand.system->transposed(errand.options.conjugate(), dice));
  }
  return scenario;
}

Scenario Scenario::draw_burst(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  Dice dice(~seed);
  for (Index job = dice.from_to(4, 8); job > 0; --job) {
    Errand errand = draw_errand(dice, fmt::format("burst{}", job), dice.from_to(1, 40));
    errand.user = dice.pick(std::array{"ann", "ann", "bob", "cat"});
    errand.starts_after = scenario.errands[0].starts_after + Seconds(dice.between(0, 2));
    if (dice.happens(0.5)) errand.options.clear_panel_width();
    if (dice.happens(0.2)) {
      errand.withdrawal = Errand::Withdrawal::cancel;
      errand.withdraws_after = Seconds(dice.between(0.5, 5));
    }
    scenario.errands.push_back(errand);
    for (Index again = dice.happens(0.2) ? 2 : 0; again > 0; --again) {
      scenario.errands.push_back(draw_borrower(dice, errand));
      scenario.errands.back().id += std::to_string(again);
    }
  }
  const Bytes least = scarce_memory(scenario.errands, std::ssize(scenario.machines));
  // Memory that was scarce for one job is now so for two or three.
  for (Machine& machine : scenario.machines)
    machine.memory = std::max(machine.memory, least * dice.from_to(2, 3));
  return scenario;
}

Scenario Scenario::draw_hidden_fault(Seed seed, Index workers) {
  Scenario scenario = draw(seed * kOneSeedStragglesIn, workers);
  scenario.weather = Weather::storm;
  scenario.hides_fault_in_move = true;
  return scenario;
}

Scenario Scenario::draw_lone_coordinator(Seed seed, Index workers) {
  Scenario scenario = draw(seed * kOneSeedStragglesIn * kOneSeedIsolatesIn, workers);
  for (Machine& machine : scenario.machines) machine.threads = 1, machine.slowdown = 2;
  return scenario;
}

Scenario Scenario::draw_ordeal(Seed seed, Index workers) {
  Scenario scenario = draw(seed, workers);
  scenario.weather = Weather::storm;
  scenario.ordeal = std::array{Ordeal::restarting_worker, Ordeal::deadly_job, Ordeal::lost_input}[seed % 3];
  scenario.errands.resize(1);
  scenario.loses_voters = false;  // with every disk as well, nothing would be left of the job
  return scenario;
}

Scenario Scenario::draw_low_rank(Seed seed, Index workers) {
  Dice dice(5 * seed);
  const auto draw_world = dice.pick(std::array{draw, draw, draw, draw, draw, draw_complex, draw_complex,
                                               draw_transposed, draw_burst, draw_ordeal});
  const bool wipes_team = workers == 0 && seed % kOneSeedWipesTeamIn == 0;
  Scenario scenario = wipes_team ? draw(seed, kMostWorkers) : draw_world(seed, workers);
  scenario.low_rank = true;
  scenario.twins_differ = scenario.weather == Weather::storm && dice.happens(0.25);
  scenario.forks_history = scenario.haunts_next_epoch = scenario.has_stragglers = false;
  if (wipes_team) scenario.errands = {one_random_job(dice, dice.from_to(40, 80), 3)};
  if (seed % kOneSeedFloatsIn == 0 && scenario.ordeal == Ordeal::none)
    scenario.errands = {floating_body(dice)};
  use_low_rank(dice, scenario.errands);
  if (!wipes_team && scenario.ordeal == Ordeal::none && dice.happens(0.12)) {
    scenario.errands = {draw_open_method(dice)};
    if (dice.happens(0.5)) scenario.errands.push_back(draw_borrower(dice, scenario.errands[0]));
  }
  keep_jobs_admissible(scenario);
  if (seed % kOneSeedRunsOutOfMemoryIn == 0 && !wipes_team && scenario.ordeal == Ordeal::none)
    add_tiny_worker(Dice(~seed), scenario);
  Settings& settings = scenario.settings;
  settings.low_rank_from_n = 16;
  if (seed % 2 == 0) settings.sketch_from_n = 0;
  settings.twins = dice.happens(0.8);
  settings.ring_size = dice.below(4);
  settings.least_slabs = dice.from_to(1, 4);
  if (wipes_team) {
    // The team must be a minority, and must still be at work when its first panels are saved.
    scenario.wipes_team = true, scenario.weather = Weather::storm;
    scenario.conditions.work_time = Seconds(dice.between(0.02, 0.05));
    settings.ring_size = dice.from_to(1, 2), settings.least_slabs = 1;
  }
  return scenario;
}

Scenario Scenario::draw_deferred_parity(Seed seed, Index workers) {
  Dice dice(7 * seed);
  Scenario scenario = dice.happens(0.85) ? draw_low_rank(seed, workers) : draw(seed, workers);
  scenario.defers_parity = true;
  // The loss of every disk would take along the results that are published in place of parity.
  if (scenario.ordeal == Ordeal::lost_input) scenario.ordeal = Ordeal::none;
  scenario.settings.defer_parity_from_n = 0;
  scenario.settings.defer_parity_s = dice.pick(std::array{0.0, 1.0, 300.0, 300.0, 300.0, 300.0});
  for (Errand& errand : scenario.errands) {
    errand.stays = dice.happens(0.9);
    const bool alone = std::ranges::count(scenario.errands, errand.id, &Errand::id) == 1;
    if (!alone || errand.withdrawal != Errand::Withdrawal::none || !dice.happens(0.35)) continue;
    errand.heir = std::make_shared<System>(errand.system->with_other_loads(errand.system->rhs_count, dice));
  }
  return scenario;
}

const System& Scenario::system_with_matrix_of(const pb::Job& job) const {
  const auto owner = std::ranges::find_if(errands, [&](const Errand& errand) {
    return node::manifest_of(job.id(), errand.system->part_digests).digests(0) ==
           job.matrix().manifest().digests(0);
  });
  require(owner != errands.end(), "a job's matrix is some client's");
  return *owner->system;
}

Scenario Scenario::draw_many_loads(Seed seed, Index workers) {
  Dice dice(11 * seed);
  Scenario scenario = draw_low_rank(seed, workers > 0 ? workers : dice.from_to(5, kMostWorkers));
  scenario.errands = draw_errands(dice);
  add_many_loads(dice, scenario.errands, 5, 20);
  if (dice.happens(0.25)) make_complex(dice, scenario.errands, false);
  use_low_rank(dice, scenario.errands);
  keep_jobs_admissible(scenario);
  scenario.settings.batch_bytes = dice.from_to(1, 5) * scenario.errands[0].system->n * kNumberBytes;
  scenario.ordeal = Ordeal::none;
  scenario.strikes_helpers = scenario.weather == Weather::storm;
  return scenario;
}

std::string Scenario::describe() const {
  std::string text = fmt::format("max_lost_work_s {:.3g}, work time {:.3g} s, memory {}; workers at",
                                 settings.max_lost_work_s, conditions.work_time.count(), machines[0].memory);
  for (const Machine& machine : machines) text += " " + machine.site;
  if (low_rank)
    text += fmt::format("; twins {}, ring {}, slabs {}", settings.twins, settings.ring_size,
                        settings.least_slabs);
  for (const Errand& errand : errands) {
    const System& system = *errand.system;
    text += fmt::format("\n{}: {}, n {}, {} {} loads, condition {:.2g}, {}", errand.id, system.family.name,
                        system.n, system.rhs_count, name_of(system.dtype), system.condition,
                        errand.options.ShortDebugString());
  }
  return text;
}

}  // namespace farsolve::simulation
