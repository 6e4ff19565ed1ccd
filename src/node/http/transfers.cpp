#include "node/http/transfers.hpp"

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::node {

// Only the pages that have arrived take memory. The rest bounds their number, and their address space.
Bytes Transfers::Beginning::cost() const { return std::max({arrived, body.size() / 16, 64 * kKiB}); }

Transfers::Transfers(Runtime& runtime, Bytes capacity) : capacity_(capacity), scope_(runtime) {
  scope_.spawn([this] {
    for (;; sleep_for(kKeptFor / 10))
      std::erase_if(kept_, [](const auto& entry) { return now() - entry.second.cut_at > kKeptFor; });
  });
}

std::shared_ptr<void> Transfers::announce(const Key& key) {
  return {this,
          [this, place = announced_.insert(key)](void*) { announced_.erase(place), changed_.notify(); }};
}

Bytes Transfers::arrived(const Key& key) {
  constexpr Seconds kUsualWaitForRoom{2}, kForTheRest{0.5};
  changed_.wait_for(kUsualWaitForRoom, [&] { return arriving_.contains(key) || !announced_.contains(key); });
  // What did not fit into the socket while the request waited is still on its way.
  changed_.wait_for(kForTheRest, [&] { return !arriving_.contains(key); });
  return stop(key);
}

Bytes Transfers::stop(const Key& key) {
  while (arriving_.contains(key)) {
    const Source* const source = arriving_.at(key);
    source->interrupt();
    changed_.wait([&] { return !arriving_.contains(key) || arriving_.at(key) != source; });
  }
  return kept_.contains(key) ? kept_.at(key).arrived : 0;
}

std::optional<Buffer> Transfers::receive(const Key& key, Bytes size, Bytes offset, const Source& source) {
  const auto fits = [&](const Beginning& kept) {
    return kept.body.size() == size && kept.destination == source.destination;
  };
  if (stop(key) < offset || (offset > 0 && !fits(kept_.at(key))))
    throw Failure(
        error(Code::unavailable, "this worker lacks the body's first {} bytes; send it all", offset));
  const auto earlier = kept_.extract(key);
  if (offset > 0) probe("node.transfer_resumed");
  const Buffer body = offset > 0 ? earlier.mapped().body : Buffer::allocate(size);

  arriving_[key] = &source;
  changed_.notify();
  const std::shared_ptr<void> at_exit(nullptr, [&](void*) { arriving_.erase(key), changed_.notify(); });
  const std::optional<Bytes> cut_after = source.fill(body.slice(offset, size - offset));
  if (!cut_after) return body;
  if (offset + *cut_after > 0) keep(key, {body, offset + *cut_after, now(), source.destination});
  return std::nullopt;
}

void Transfers::keep(const Key& key, Beginning beginning) {
  discard(beginning.body.slice(beginning.arrived, beginning.body.size() - beginning.arrived));
  kept_[key] = std::move(beginning);
  std::map<std::string, Bytes> held;
  Bytes total = 0;
  for (const auto& [of, kept] : kept_) held[of.first] += kept.cost(), total += kept.cost();
  while (total > capacity_ && kept_.size() > 1) {
    const auto dropped = std::ranges::min_element(kept_, {}, [&](const auto& entry) {
      return std::pair(-held[entry.first.first], entry.second.cut_at);
    });
    held[dropped->first.first] -= dropped->second.cost(), total -= dropped->second.cost();
    kept_.erase(dropped);
  }
}

}  // namespace farsolve::node
