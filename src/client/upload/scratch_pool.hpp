#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "core/units.hpp"

namespace farsolve::client {

// A fixed number of arrays, which threads borrow in the order in which they ask.
class ScratchPool {
 public:
  using Loan = std::shared_ptr<std::vector<double>>;

  explicit ScratchPool(Index count) : free_(count) {}

  // Waits for one. It comes back when the last copy of the loan is gone, which the pool must outlive.
  Loan borrow() {
    auto numbers = std::make_unique<std::vector<double>>();  // a ticket that is drawn must be served
    std::unique_lock lock(mutex_);
    const Index ticket = asked_++;
    changed_.wait(lock, [&] { return ticket == served_ && !free_.empty(); });
    *numbers = std::move(free_.back());
    free_.pop_back();
    ++served_;
    changed_.notify_all();
    lock.unlock();  // a loan that cannot be made comes back at once
    return {numbers.release(), [this](std::vector<double>* lent) { give_back(lent); }};
  }

 private:
  void give_back(std::vector<double>* lent) {
    const std::unique_ptr<std::vector<double>> numbers(lent);
    const std::lock_guard lock(mutex_);
    free_.push_back(std::move(*numbers));
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::vector<double>> free_;
  Index asked_ = 0, served_ = 0;
};

}  // namespace farsolve::client
