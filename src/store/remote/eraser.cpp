#include "store/remote/eraser.hpp"

namespace farsolve::store {
namespace {

// Beyond this, blocks stay until their bucket is dropped.
constexpr std::size_t kMostQueued = 100'000;
constexpr std::size_t kBlocksPerMessage = 512;

}  // namespace

Eraser::Eraser(Runtime& runtime, Peers& peers) : peers_(peers), scope_(runtime) {
  scope_.spawn([this] {
    while (true) {
      changed_.wait([&] { return !queued_.empty(); });
      send();
    }
  });
}

void Eraser::erase(const BlockId& id) {
  if (queued_.size() < kMostQueued) queued_.insert(id);
  changed_.notify();
}

void Eraser::revoke(const BlockId& id) {
  queued_.erase(id);
  changed_.wait([&] { return !underway_.contains(id); });
}

void Eraser::send() {
  pb::StoreErase request;
  while (!queued_.empty() && underway_.size() < kBlocksPerMessage) {
    *request.add_blocks() = to_message(*queued_.begin());
    underway_.insert(queued_.extract(queued_.begin()));
  }
  peers_.ask<pb::StoreDone>(peers_.cluster_map()->live(), request, Peers::Wait::unless_silent);
  underway_.clear();
  changed_.notify();
}

}  // namespace farsolve::store
