#pragma once

#include <utility>

#include "clients/stand_in/conventions.hpp"

namespace farsolve::stand_in {

// A call of a routine such as ?gesvx in this thread. It calls ours, and drops their INFO.
class Driver {
 public:
  Driver() : outer_(std::exchange(running_, this)) {}
  Driver(const Driver&) = delete;
  ~Driver() { running_ = outer_; }

  static bool is_running() { return running_; }
  // Of an inner call that has failed. Returns whether any driver will report it.
  static bool hear(int64_t info) {
    for (Driver* driver = running_; driver; driver = driver->outer_) {
      if (driver->info_ == 0) driver->info_ = info == kInfoRefused ? kInfoRefused : kInfoFailed;
    }
    return is_running();
  }

  // What it must report; 0 leaves its own.
  int info() const { return info_; }

 private:
  static inline thread_local Driver* running_ = nullptr;

  Driver* const outer_;
  int info_ = 0;
};

}  // namespace farsolve::stand_in
