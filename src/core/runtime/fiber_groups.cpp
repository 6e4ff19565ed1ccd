// The parts of fiber.hpp that run several fibers towards one outcome.
#include <algorithm>

#include "core/runtime/fiber.hpp"

namespace farsolve {
namespace {

// Fibers of which the first to throw, or to call settle(), decides the outcome and cancels the others.
class Group {
 public:
  void spawn(std::function<void()> body) {
    scope_.spawn([this, body = std::move(body)] {
      try {
        body();
      } catch (...) {
        settle(std::current_exception());
      }
    });
  }

  void settle(std::exception_ptr thrown) {
    if (std::exchange(settled_, true)) return;
    thrown_ = std::move(thrown);
    scope_.cancel();
  }

  Status outcome() {
    scope_.join();
    return capture([this] {
      if (thrown_) std::rethrow_exception(thrown_);
    });
  }

 private:
  bool settled_ = false;
  std::exception_ptr thrown_;
  Scope scope_;
};

}  // namespace

Status for_each_index(Index count, Index width, const std::function<void(Index)>& body) {
  Index next = 0;
  Group group;
  for (Index fiber = 0; fiber < std::min(count, std::max<Index>(width, 1)); ++fiber) {
    group.spawn([&] {
      for (; next < count; throw_if_cancelled()) body(next++);
    });
  }
  return group.outcome();
}

Status race(std::vector<std::function<void()>> bodies) {
  Group group;
  for (std::function<void()>& body : bodies) {
    group.spawn([&group, body = std::move(body)] {
      body();
      group.settle(nullptr);
    });
  }
  return group.outcome();
}

}  // namespace farsolve
