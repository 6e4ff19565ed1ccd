#include "job/protocol/saved_iterates.hpp"

#include <cstring>

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

// Of the budget for lost work. Less work than the third is not worth a save.
constexpr double kMostUnsaved = 0.05, kLongestWait = 0.25;
constexpr Seconds kLeastWork{1};
// Wider batches are far too quick to be saved.
constexpr Index kWidestBatch = 4096;

std::string bucket_of(const pb::Job& job) { return bucket_name("replies", job.id()); }

// Of the block that begins with this right-hand side. The replies' blocks count from 0.
Index index_of(std::uint64_t factors, Index rhs) { return (1 + Index(factors % kMiB)) * kGiB + rhs; }

// A search can do without the store.
void try_for_a_while(const Settings& settings, const std::function<void()>& body) {
  const Seconds longest(std::max(settings.failure_timeout_s, kLongestWait * settings.max_lost_work_s));
  std::ignore = race({body, [&] { sleep_for(longest); }});
}

}  // namespace

template <numeric::Entry E>
void save_iterates(numeric::RemoteSystem<E>& system, const Services& services, const pb::Job& job,
                   std::uint64_t factors, RhsRange rhs_range) {
  struct State {
    store::BlockId saved;
    Instant taken_at = now();
    Buffer due = {};
  };
  const auto state = std::make_shared<State>(State{{bucket_of(job), index_of(factors, rhs_range.first)}});
  const Seconds interval = std::max(kLeastWork, Seconds(kMostUnsaved * services.settings.max_lost_work_s));
  system.before_pass = [=, earlier = system.before_pass](const auto& iterates) {
    if (earlier) earlier(iterates);
    if (now() - state->taken_at < interval) return;
    state->taken_at = now();
    state->due = iterates().buffer();
  };
  const auto save = [state, &store = services.store](const Buffer& bytes) {
    store::BlockId id = state->saved;
    offload(Lane::io, [&] { id.digest = sha256(bytes.view()); });
    if (id == state->saved) return;
    store.put(id, bytes, {}, {}, store::Redundancy::full, store::Precedence::yields).value();
    probe("solve.saved_iterates");
    if (const auto superseded = std::exchange(state->saved, id); !superseded.digest.empty())
      store.erase(superseded);
  };
  // Not before the pass, which other searches would then make without this one.
  system.multiply = [=, &settings = services.settings, multiply = system.multiply](
                        numeric::View<const E> x, numeric::Summation summation) {
    const Buffer due = std::exchange(state->due, {});
    if (due.empty()) return multiply(x, summation);
    numeric::Products<E> products;
    side_by_side([&] { products = multiply(x, summation); },
                 [&] { try_for_a_while(settings, [&] { save(due); }); });
    return products;
  };
}

Buffer saved_iterates(const Services& services, const pb::Job& job, std::uint64_t factors,
                      RhsRange rhs_range) {
  // Nearly every worker has a piece of each block, so a batch that has none asks nobody.
  const std::string bucket = bucket_of(job);
  bool any = false;
  for (Index rhs = std::max<Index>(0, rhs_range.first - kWidestBatch); !any && rhs < rhs_range.end(); ++rhs)
    any = services.store.has_piece_of(bucket, index_of(factors, rhs));
  if (!any) return {};

  const Bytes column = job.n() * entry_bytes(job.dtype());
  Buffer start;
  try_for_a_while(services.settings, [&] {
    const auto holdings = services.store.inventory(bucket);
    for (const store::Holding& block : holdings.value()) {
      const Index from = block.id.index - index_of(factors, 0);
      if (!is_below(from, rhs_range.end())) continue;
      const Index first = std::max(from, rhs_range.first);
      const Index end = std::min(from + block.size / column, rhs_range.end());
      if (first >= end) continue;
      const auto bytes = services.store.get(block.id, block.holders);
      if (!bytes || bytes->size() != block.size) continue;
      if (start.empty()) {
        start = Buffer::allocate(rhs_range.count * column);
        std::ranges::fill(start.as<double>(), HUGE_VAL);  // such a column is no start
      }
      std::memcpy(start.data() + (first - rhs_range.first) * column, bytes->data() + (first - from) * column,
                  (end - first) * column);
    }
  });
  return start;
}

#define INSTANTIATE(E)                                                                                   \
  template void save_iterates(numeric::RemoteSystem<E>&, const Services&, const pb::Job&, std::uint64_t, \
                              RhsRange);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
