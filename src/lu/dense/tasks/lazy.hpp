#pragma once

#include <functional>
#include <mutex>

namespace farsolve::lu {

// A value that the first chunk to need it computes for all.
template <class T>
class Lazy {
 public:
  explicit Lazy(std::function<T()> compute) : compute_(std::move(compute)) {}
  const T& get() {
    std::call_once(once_, [this] { value_ = compute_(); });
    return value_;
  }

 private:
  std::function<T()> compute_;
  std::once_flag once_;
  T value_;
};

}  // namespace farsolve::lu
