#pragma once

#include <set>

#include "core/disk/disk.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve {

// How fast a disk is. Calls that are quick show that it is fast. One that takes long may have other causes,
// so it only calls for a trial, which keeps the disk busy for a moment and counts all that it moves
// meanwhile.
class DiskGauge {
 public:
  static constexpr double kAmple = 25e6;  // a trial stops at this speed
  static constexpr Seconds kTrialLasts{0.6};

  enum class Call { read, write, sync };
  struct Reading {
    double bytes_per_s = 0;  // zero until it has been measured
    Instant at;
    bool has_held_up_work = false;
  };

  explicit DiskGauge(Disk& disk) : disk_(disk) {}

  // The call is under way while the result lives.
  [[nodiscard]] std::shared_ptr<void> note(Call call, Bytes size);
  bool is_on_trial() const { return on_trial_; }
  Reading reading() const { return reading_; }
  void want_trial();  // unless the reading is fresh
  [[noreturn]] void keep_measuring(const std::function<void()>& on_trial);

 private:
  void end(Call call, Bytes size);
  bool run_trial(bool has_held_up_work);  // false if it should be repeated soon

  Disk& disk_;
  Reading reading_;
  std::multiset<Instant> began_;  // the calls under way
  Bytes moved_ = 0;
  // Since the last reading.
  Bytes written_ = 0;
  Seconds writing_{};
  Index writers_ = 0;
  Instant writing_since_;
  bool is_wanted_ = false, on_trial_ = false;
  Signal stirred_;
};

}  // namespace farsolve
