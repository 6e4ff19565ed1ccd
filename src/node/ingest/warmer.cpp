#include "node/ingest/warmer.hpp"

#include "core/busy_cores.hpp"
#include "core/idle_buffers.hpp"
#include "core/memory_shortage.hpp"

namespace farsolve::node {
namespace {

constexpr Bytes kLeastShare = 256 * kMiB, kTouchedAtOnce = 2 * kMiB;
// A turn takes a twentieth of a second for each gigabyte that is still cached.
constexpr Seconds kBetweenTurns{6};
// A worker's parts can be far apart, when one slow link feeds all.
constexpr Seconds kKeptAfterPart{60};
constexpr std::size_t kMostRemembered = 32;

}  // namespace

void Warmer::note_part(const store::BlockId& part, Bytes share) {
  if (share >= kLeastShare) note(part);
}

void Warmer::note_patch(const std::string& bucket) {
  const auto root =
      std::ranges::find(earlier_, bucket, [](const auto& parts) { return parts.begin()->bucket; });
  if (root == earlier_.end()) {
    if (matrices_.contains(bucket)) matrices_.at(bucket).last_part = now();
    return;
  }
  for (const store::BlockId& part : *root) note(part);
  earlier_.erase(root);
}

void Warmer::note(const store::BlockId& part) {
  if (matrices_.empty()) scope_.spawn([this] { keep_warm(); });
  matrices_[part.bucket].parts.insert(part);
  matrices_[part.bucket].last_part = now();
}

// A job that runs has the first claim to the memory, and then the matrix that is furthest along.
void Warmer::keep_warm() {
  std::shared_ptr<void> idle_buffers;
  while (!matrices_.empty()) {
    sleep_for(kBetweenTurns);
    const auto furthest =
        std::ranges::max_element(matrices_, {}, [](const auto& entry) { return entry.second.parts.size(); });
    for (const store::BlockId& part : std::set(furthest->second.parts)) {
      if (store_.has_jobs()) continue;
      if (const auto block = store_.whole_copy_of(part.bucket, part.index, part.digest))
        store_.read_ahead(*block);
    }
    if (store_.has_jobs() || memory_is_short()) {
      idle_buffers = nullptr;
    } else if (idle_buffers.use_count() == 0 && !cores_are_busy()) {
      const Bytes size = idle_buffers_of_job(directory_.self().memory);
      idle_buffers = keep_idle_buffers(size);
      touch_buffers(size);
    }
    std::erase_if(matrices_, [this](const auto& entry) {
      const bool has_arrived = now() - entry.second.last_part > kKeptAfterPart;
      if (has_arrived) earlier_.push_front(entry.second.parts);
      return has_arrived;
    });
    earlier_.resize(std::min(earlier_.size(), kMostRemembered));
  }
}

void Warmer::touch_buffers(Bytes size) {
  const Buffer buffer = Buffer::allocate(size);
  for (Bytes done = 0; done < size && !store_.has_jobs(); done += kTouchedAtOnce)
    offload(Lane::io, [&] { populate(buffer.slice(done, std::min(kTouchedAtOnce, size - done))); });
}

}  // namespace farsolve::node
