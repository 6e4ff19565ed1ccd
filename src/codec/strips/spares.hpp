#pragma once

#include <memory>
#include <mutex>
#include <vector>

namespace farsolve::codec {

// Tools that cost something to make. There are never more than have been in use at once.
template <class Tool>
class Spares {
 public:
  void use_one(const auto& work) {
    std::unique_ptr<Tool> tool = take();
    work(*tool);
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(tool));
  }

 private:
  std::unique_ptr<Tool> take() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return std::make_unique<Tool>();
    std::unique_ptr<Tool> tool = std::move(idle_.back());
    idle_.pop_back();
    return tool;
  }

  std::mutex mutex_;
  std::vector<std::unique_ptr<Tool>> idle_;
};

}  // namespace farsolve::codec
