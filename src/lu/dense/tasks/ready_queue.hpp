#pragma once

#include <compare>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "core/units.hpp"

namespace farsolve::lu {

// What goes first. Look-ahead is nothing more than this order.
struct TaskPriority {
  enum Tier { tournament, next_panels, feed_others, trailing };

  Tier tier;
  Index first = 0;
  Index second = 0;

  auto operator<=>(const TaskPriority&) const = default;
};

// Arithmetic, cut into chunks short enough that something more urgent never waits long.
struct Operation {
  const char* name;
  Index step;
  TaskPriority priority;
  Index chunks = 1;
  std::function<void(Index chunk)> run;               // on any thread, perhaps several at once
  std::function<void(Index chunk)> after_chunk = {};  // on the engine's thread
  std::function<void()> finish = {};                  // likewise, after the last chunk
  double flops = 0;  // only of products, which are alike enough to compare workers by
};

// One chunk: call `work` on any thread, then `done` on the engine's.
struct Task {
  const char* name;
  Index step;
  std::function<void()> work;
  std::function<void()> done;
  double flops;
};

// The operations that have been started and have chunks left.
class ReadyQueue {
 public:
  void add(Operation operation);
  std::optional<TaskPriority> first_priority() const;
  std::optional<Task> take();

 private:
  struct Started {
    Operation operation;
    Index taken = 0;
    Index done = 0;

    void end_chunk(Index chunk);
  };

  std::multimap<TaskPriority, std::shared_ptr<Started>> started_;
};

}  // namespace farsolve::lu
