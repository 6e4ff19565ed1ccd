#include "lu/dense/tasks/ready_queue.hpp"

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
  const std::shared_ptr<Started> first = started_.begin()->second;
  const Operation& operation = first->operation;
  const Index chunk = first->taken++;
  if (first->taken == operation.chunks) started_.erase(started_.begin());
  const auto work = [first, chunk] { first->operation.run(chunk); };
  const auto done = [first, chunk] { first->end_chunk(chunk); };
  return Task{operation.name, operation.step, work, done, operation.flops / operation.chunks};
}

void Agenda::Started::end_chunk(Index chunk) {
  if (operation.after_chunk) operation.after_chunk(chunk);
  if (++done == operation.chunks && operation.finish) operation.finish();
}

}  // namespace farsolve::lu
