#include "core/spare_memory.hpp"

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve {
namespace {

// Of a worker's memory. That is what one job's held tiles, sketches and slabs can take.
constexpr Bytes kMemoryPerSpare = 3;

}  // namespace

SpareMemory::Share::Share(SpareMemory* budget, Bytes most, std::function<void()> drop)
    : budget_(budget), most_(most), drop_(std::move(drop)) {
  if (budget_) budget_->shares_.push_back(this);
}

SpareMemory::Share::~Share() {
  if (budget_) budget_->shares_.remove(this);
}

Bytes SpareMemory::Share::room() const {
  return budget_ ? std::min(most_ - taken_, budget_->capacity_ - budget_->taken()) : most_ - taken_;
}

bool SpareMemory::Share::take(Bytes size) {
  if (size > room()) return false;
  taken_ += size;
  return true;
}

void SpareMemory::Share::close() { drop_(), most_ = taken_ = 0; }

SpareMemory::SpareMemory(Bytes worker_memory) : capacity_(worker_memory / kMemoryPerSpare) {}

Bytes SpareMemory::taken() const {
  Bytes sum = 0;
  for (const Share* share : shares_) sum += share->taken_;
  return sum;
}

bool SpareMemory::reclaim() {
  if (taken() == 0) return false;
  probe("memory.reclaimed_spare");
  std::ranges::max(shares_, {}, &Share::taken_)->close();
  return true;
}

}  // namespace farsolve
