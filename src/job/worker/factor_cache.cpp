#include "job/worker/factor_cache.hpp"

#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "scheduler/cost_model.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::job {
namespace {

// Earlier jobs' factors stay as long as they raise a worker's peak memory by no more than this. Slabs of
// low-rank factors lie on few workers, and stay whenever they fit. Those of pinned matrices may fill half of
// it.
constexpr Bytes kCacheAllowance = 96 * kMiB;
// A job's messages and kernels take hundreds of MB within a second, and ask nobody for room (journal/4460).
// So caches leave each running job its working memory, up to this part of the worker's.
constexpr Index kMemoryPerWorking = 8;

FactorCache::Need need_of(const Factors& factors, const wire::Prepare& plan) {
  const lu::Layout& layout = factors.shard.layout;
  std::vector<lu::TileId> own;
  Bytes tiles = 0;
  for (Index number = 0; number < plan.holders_size(); ++number) {
    if (plan.holders(number) != plan.self()) continue;
    own.push_back(layout.tile(number));
    tiles += layout.elements(own.back()) * scalar_bytes(plan.attempt());
  }
  // In single precision the slabs take up to as much again as the tiles.
  const Bytes slabs = plan.attempt().precision() == pb::FP64 ? 0 : tiles;
  return {tiles, std::max(scheduler::working_memory(tiles, factors.panels_of(own), scheduler::kStepsAhead),
                          scheduler::working_memory(0) + slabs)};
}

// A load case may borrow the tiles of a job that is set aside. They are still that job's work.
bool is_kept_for_another(const HeldFactors& factors, const std::string& job_id) {
  const auto* const dense = dynamic_cast<const Factors*>(&factors);
  return dense && dense->set_aside && dense->job_id != job_id;
}

}  // namespace

wire::FoundFactors FactorCache::find_finished(const wire::FindFactors& request) const {
  wire::FoundFactors found;
  for (int i = -1; i < request.ancestors_size() && !found.has_attempt(); ++i) {
    const std::string& matrix = i < 0 ? request.matrix() : request.ancestors(i);
    for (const auto& [id, factors] : factors_) {
      if (factors->matrix != matrix || !factors->complete()) continue;
      found.set_matrix(matrix);
      *found.mutable_attempt() = factors->attempt;
      factors->describe(found);
    }
  }
  return found;
}

template <class Kind, class Plan>
std::shared_ptr<Kind> FactorCache::take(const Plan& plan, const std::function<std::shared_ptr<Kind>()>& make,
                                        const std::function<Need(const Kind&)>& size_of) {
  const FactorsId id = plan.attempt().factors();
  if (in_use(id)) {
    probe("solve.refused_factors_in_use");
    throw Failure(error(Code::fenced, "another job is using the factors of job {}", plan.job_id()));
  }
  if (!factors_.contains(id) ||
      factors_.at(id)->attempt.rounding_changes() != plan.attempt().rounding_changes())
    factors_.insert_or_assign(id, make());
  const auto factors = std::dynamic_pointer_cast<Kind>(factors_.at(id));
  validate(factors && factors->attempt.precision() == plan.attempt().precision() &&
               factors->attempt.dtype() == plan.attempt().dtype(),
           "an attempt keeps its method and its precision");
  if (!factors->account)
    factors->account = std::make_shared<MemoryAccount>(&ledger_, Worth::needed,
                                                       [this, own = factors.get()] { give_way(*own); });
  factors->others_bytes = [this, own = factors.get()] { return bytes_beside(*own); };
  factors->model_bytes = scheduler::memory_of(plan.source().matrix().computed(), threads_);
  const Need need = size_of(*factors);
  factors->planned_bytes = need.factors + need.beside - scheduler::kFixedWorkingMemory +
                           factors->model_bytes - scheduler::memory_of(plan.source().matrix().computed(), 0);
  make_room(*factors, need);
  factors->matrix_bucket = plan.matrix_bucket();
  factors->wanted = true;
  factors->pinned |= plan.source().pinned();
  factors->set_aside = is_kept_for_another(*factors, plan.job_id());
  factors->in_the_way = false;
  factors->in_use = true;
  const std::shared_ptr<Kind> taken(factors.get(), [factors](Kind*) {
    factors->in_use = false;
    factors->account->touch(), factors->charge(Worth::needed);
  });
  settle(), ledger_.audit();
  return taken;
}

std::shared_ptr<Factors> FactorCache::take(const wire::Prepare& plan) {
  const auto make = [&] {
    return std::make_shared<Factors>(plan.attempt(), plan.matrix(), decode(plan.layout()));
  };
  const auto taken = take<Factors>(plan, make, [&](const Factors& factors) {
    validate(encode(factors.shard.layout).SerializeAsString() == plan.layout().SerializeAsString(),
             "an attempt keeps its layout");
    return need_of(factors, plan);
  });
  if (!taken->set_aside) {
    taken->job_id = plan.job_id();
    taken->attempt_number = plan.attempt_number();
  }
  taken->eviction.reset();
  return taken;
}

// The most that it needs is for its share of the rows, while they wait to be compressed.
std::shared_ptr<low_rank::Factors> FactorCache::take(const wire::PrepareLowRank& plan) {
  validate(is_below(plan.n(), kMaxOrder + 1) && plan.worker_group_size() > 0,
           "a plan has a matrix and a worker group");
  const auto make = [&] {
    const auto factors = std::make_shared<low_rank::Factors>(plan.attempt(), plan.matrix());
    factors->charge_to(ledger_);
    if (plan.source().matrix().computed().has_points()) return factors;  // no rows are gathered
    factors->expected_bytes = plan.n() * plan.n() * numbers_per_entry(plan.attempt().dtype()) /
                              plan.worker_group_size() * std::clamp<Index>(plan.attempt().bits() / 8, 0, 4);
    return factors;
  };
  const auto need = [](const low_rank::Factors& factors) {
    const Bytes size = factors.memory_while_factoring();
    return Need{size, scheduler::working_memory(size)};
  };
  const auto taken = take<low_rank::Factors>(plan, make, need);
  taken->due = plan.due();
  taken->keeper.settle = [this] { settle(); };
  taken->keeper.note_shortage = [this] { note_shortage(); };
  taken->keeper.is_due_first = [this, own = taken.get()] {
    return std::ranges::none_of(factors_, [own](const auto& entry) {
      const auto* const peer = dynamic_cast<const low_rank::Factors*>(entry.second.get());
      return entry.second->in_use && (!peer || std::pair(peer->due, entry.first) <
                                                   std::pair(own->due, FactorsId(own->attempt.factors())));
    });
  };
  // Dense tiles that are set aside can be saved and dropped only by the next epoch.
  taken->keeper.has_neighbours = [this, own = taken.get()] {
    return std::ranges::any_of(factors_, [own](const auto& entry) {
      const HeldFactors& other = *entry.second;
      return &other != own &&
             (other.in_use || (other.set_aside ? other.memory_at_rest() > 0 : other.complete()));
    });
  };
  return taken;
}

bool FactorCache::may_give_way(const HeldFactors& factors, const std::set<FactorsId>& running) const {
  return !factors.in_use && !running.contains(factors.attempt.factors()) &&
         (factors.attempt.method() == pb::LOW_RANK || (factors.complete() && !factors.set_aside));
}

// A job may have asked for them since they were last charged.
void FactorCache::give_way(const HeldFactors& factors) {
  const auto entry = factors_.find(factors.attempt.factors());
  if (entry != factors_.end() && entry->second.get() == &factors && may_give_way(factors, running_()))
    factors_.erase(entry);
}

// While no job runs, those that were used last stay, since their job's plan left room for all else.
bool FactorCache::settle() {
  const std::set<FactorsId> running = running_();
  bool is_busy = false;
  Instant latest = Instant::min();
  for (const auto& [id, factors] : factors_)
    is_busy |= factors->in_use, latest = std::max(latest, factors->last_used);
  const Bytes working = std::min(scheduler::kFixedWorkingMemory, ledger_.memory() / kMemoryPerWorking);
  for (const auto& [id, factors] : factors_) {
    const bool stays = !may_give_way(*factors, running) || (!is_busy && factors->last_used == latest);
    const Worth worth = stays ? Worth::needed : factors->set_aside ? Worth::handy : Worth::idle;
    if (factors->in_use || worth != factors->account->worth()) factors->charge(worth);
    const Bytes planned = factors->attempt.method() == pb::LOW_RANK ? 0 : factors->planned_bytes;
    factors->account->expect(factors->in_use ? std::max(planned, factors->account->held() + working) : 0);
  }
  return is_busy;
}

Bytes FactorCache::needed_bytes() const {
  const std::set<FactorsId> running = running_();
  Bytes sum = 0;
  for (const auto& [id, factors] : factors_)
    sum += may_give_way(*factors, running) ? 0 : factors->memory_while_refining();
  return sum;
}

Bytes FactorCache::bytes_beside(const HeldFactors& own) const {
  const std::set<FactorsId> running = running_();
  Bytes sum = own.model_bytes;
  for (const auto& [id, other] : factors_) {
    if (other.get() != &own && (other->in_use || running.contains(id)))
      sum += other->memory_while_factoring() + other->model_bytes;
  }
  return sum;
}

void FactorCache::note_shortage() {
  for (const auto& [id, factors] : factors_) factors->in_the_way = factors->set_aside && !factors->in_use;
}

// Ended jobs' factors go before the low-rank ones of a job that waits.
bool FactorCache::drop_oldest_cache() {
  const std::set<FactorsId> running = running_();
  const auto turn = [](const HeldFactors& factors) {
    return std::pair(factors.set_aside, factors.last_used);
  };
  const HeldFactors* oldest = nullptr;
  for (const auto& [id, factors] : factors_) {
    if (may_give_way(*factors, running) && (!oldest || turn(*factors) < turn(*oldest)))
      oldest = factors.get();
  }
  if (oldest) return factors_.erase(FactorsId(oldest->attempt.factors())) > 0;
  return note_shortage(), false;
}

// Drops ended attempts' tiles: unfinished ones, older factors of this matrix, then the least recently used.
void FactorCache::make_room(HeldFactors& current, Need need) {
  const Bytes memory = ledger_.memory();
  const std::set<FactorsId> running = running_();
  std::vector<HeldFactors*> idle;
  for (const auto& [id, factors] : factors_) {
    if (factors.get() == &current) continue;
    if (running.contains(id) || in_use(id)) {
      probe("solve.jobs_shared_a_worker");
      need.beside += std::max<Bytes>(0, factors->memory_while_refining() - factors->memory_while_factoring());
    } else {
      idle.push_back(factors.get());
    }
  }
  std::ranges::stable_sort(idle, std::greater{}, [](const HeldFactors* other) {
    return std::pair(other->set_aside, other->last_used);
  });
  planned_bytes_ = need.factors + bytes_beside(current);
  Bytes total = planned_bytes_, largest = total;
  for (HeldFactors* other : idle) {
    const Bytes size = other->memory_at_rest();
    const Bytes with_it = total + size, larger = std::max(largest, size);
    const bool cheap = with_it <= larger + kCacheAllowance || other->attempt.method() == pb::LOW_RANK ||
                       (other->pinned && with_it <= memory / 2);
    const bool is_cache = cheap && other->complete() && other->matrix != current.matrix;
    if ((is_cache || other->set_aside) && !other->in_the_way && with_it + need.beside <= memory) {
      total = with_it;
      largest = larger;
    } else if (auto* const dense = dynamic_cast<Factors*>(other);
               dense && dense->set_aside && dense->wanted) {
      if (size > 0 && !dense->eviction) dense->eviction = std::make_shared<Eviction>();
    } else {
      factors_.erase(other->attempt.factors());
    }
  }
}

Bytes FactorCache::peak_bytes() const {
  Bytes sum = 0;
  for (const auto& [id, factors] : factors_) {
    sum += factors->in_use ? std::max(factors->planned_bytes, factors->memory_while_refining())
                           : factors->memory_at_rest();
  }
  return sum;
}

void FactorCache::drop_if_idle(FactorsId id) {
  if (!in_use(id)) factors_.erase(id);
}

void FactorCache::give_up(FactorsId id, const std::string& job_id) {
  if (factors_.contains(id) && !is_kept_for_another(*factors_.at(id), job_id)) drop_if_idle(id);
}

void FactorCache::set_aside(FactorsId id) {
  if (factors_.contains(id) && !in_use(id)) factors_.at(id)->set_aside = true;
}

std::shared_ptr<Factors> FactorCache::next_to_evict() const {
  for (const auto& [id, factors] : factors_) {
    if (auto dense = std::dynamic_pointer_cast<Factors>(factors); dense && dense->eviction) return dense;
  }
  return nullptr;
}

void FactorCache::give_up_matrix(const std::string& bucket) {
  for (const auto& [id, factors] : factors_) {
    if (factors->matrix_bucket == bucket) factors->wanted = false;
  }
}

void FactorCache::drop_unwanted(Instant oldest) {
  std::erase_if(factors_, [&](const auto& entry) {
    const HeldFactors& factors = *entry.second;
    return !factors.in_use && (!factors.wanted || factors.last_used < oldest);
  });
}

}  // namespace farsolve::job
