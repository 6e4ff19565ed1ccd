#include "lu/agenda.hpp"

namespace farsolve::lu {

void Agenda::add(Operation operation) {
  const Rank rank = operation.rank;
  started_.emplace(rank, std::make_shared<Started>(Started{std::move(operation)}));
}

std::optional<Rank> Agenda::first_rank() const {
  if (started_.empty()) return std::nullopt;
  return started_.begin()->first;
}

std::optional<Task> Agenda::take() {
  if (started_.empty()) return std::nullopt;
  const auto first = started_.begin()->second;
  const Index chunk = first->taken++;
  if (first->taken == first->operation.chunks) started_.erase(started_.begin());
  const auto work = [first, chunk] { first->operation.run(chunk); };
  const auto done = [first, chunk] {
    if (first->operation.after_chunk) first->operation.after_chunk(chunk);
    if (++first->done == first->operation.chunks) first->operation.finish();
  };
  return Task{first->operation.name, first->operation.step, work, done,
              first->operation.flops / first->operation.chunks};
}

}  // namespace farsolve::lu
