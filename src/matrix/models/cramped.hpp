#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "core/directory.hpp"

namespace farsolve::matrix {

// Its limit, then what it has for each thread, and then in all: each can end a model's process.
using MemoryRank = std::array<Bytes, 3>;
inline MemoryRank memory_rank(const Member& worker) {
  return {worker.model_memory, worker.memory / std::max<Index>(1, worker.threads), worker.memory};
}

// Whether half of the workers have more memory for each of a model's processes. That a model outgrows such a
// worker says nothing against the model.
inline bool is_cramped(const Member& worker, const std::vector<Member>& all) {
  const auto has_more = [&](const Member& other) { return memory_rank(other) > memory_rank(worker); };
  return 2 * std::ranges::count_if(all, has_more) >= std::ssize(all);
}

}  // namespace farsolve::matrix
