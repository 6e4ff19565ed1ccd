#include "lu/dense/tasks/ready_queue.hpp"

namespace farsolve::lu {

void ReadyQueue::add(Operation operation) {
  const TaskPriority priority = operation.priority;
  started_.emplace(priority, std::make_shared<Started>(Started{std::move(operation)}));
}

std::optional<TaskPriority> ReadyQueue::first_priority() const {
  if (started_.empty()) return std::nullopt;
  return started_.begin()->first;
}

std::optional<Task> ReadyQueue::take() {
  if (started_.empty()) return std::nullopt;
  const std::shared_ptr<Started> first = started_.begin()->second;
  const Operation& operation = first->operation;
  const Index chunk = first->taken++;
  if (first->taken == operation.chunks) started_.erase(started_.begin());
  const auto work = [first, chunk] { first->operation.run(chunk); };
  const auto done = [first, chunk] { first->end_chunk(chunk); };
  return Task{operation.name, operation.step, work, done, operation.flops / operation.chunks};
}

void ReadyQueue::Started::end_chunk(Index chunk) {
  if (operation.after_chunk) operation.after_chunk(chunk);
  if (++done == operation.chunks && operation.finish) operation.finish();
}

}  // namespace farsolve::lu
