#include "core/runtime/kept_items.hpp"

#include "core/runtime/fiber.hpp"

namespace farsolve {
namespace {

// Of a worker's memory, for the items of one kind. It bounds what users can pin.
constexpr Bytes kMemoryPerKind = 16;
constexpr std::size_t kMostItems = 1024;
constexpr Seconds kPinnedFor{120};

}  // namespace

struct KeptItems::Kept {
  Kept(MemoryLedger* of, std::shared_ptr<void> what, std::function<void()> give_way)
      : ledger(of), item(std::move(what)), account(of, Worth::idle, std::move(give_way)) {}

  bool is_held() const { return item.use_count() > 1; }
  bool is_pinned() const { return is_held() || runtime.now() - found_at < kPinnedFor; }

  MemoryLedger* const ledger;
  const std::shared_ptr<void> item;
  MemoryAccount account;
  Runtime& runtime = this_runtime();
  Instant found_at = runtime.now();
};

std::shared_ptr<void> KeptItems::find_any(const std::string& key) {
  const auto found = kept_.find(key);
  if (found == kept_.end()) return nullptr;
  Kept& kept = *found->second;
  kept.found_at = kept.runtime.now(), kept.account.touch();
  return kept.item;
}

void KeptItems::add_any(MemoryLedger* ledger, const std::string& key, std::shared_ptr<void> item,
                        Bytes size) {
  kept_.erase(key);
  make_room(ledger, size, false);
  if (ledger) std::ignore = ledger->note(size);  // which has caches give way
  const auto kept = std::make_shared<Kept>(ledger, std::move(item), [this, key] {
    if (!kept_.at(key)->is_pinned()) kept_.erase(key);
  });
  kept->account.set_held(size);
  kept_.emplace(key, kept);
}

bool KeptItems::grow(const std::string& key, const void* item, Bytes more) {
  if (find_any(key).get() != item) return false;
  Kept& kept = *kept_.at(key);
  if (!make_room(kept.ledger, more, true) || !MemoryAccount(kept.ledger, Worth::handy).take(more))
    return false;
  kept.account.set_held(kept.account.held() + more);
  return true;
}

bool KeptItems::make_room(MemoryLedger* ledger, Bytes more, bool spares_recent) {
  for (;;) {
    Bytes all = more;
    auto oldest = kept_.end();
    for (auto at = kept_.begin(); at != kept_.end(); ++at) {
      const Kept& kept = *at->second;
      all += kept.account.held();
      if (spares_recent ? kept.is_pinned() : kept.is_held()) continue;
      if (oldest == kept_.end() || kept.found_at < oldest->second->found_at) oldest = at;
    }
    if (kept_.size() < kMostItems && (!ledger || all <= ledger->memory() / kMemoryPerKind)) return true;
    if (oldest == kept_.end()) return false;
    kept_.erase(oldest);
  }
}

}  // namespace farsolve
