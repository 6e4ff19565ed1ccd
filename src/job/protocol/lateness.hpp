#pragma once

#include <algorithm>
#include <span>

#include "core/runtime/fiber.hpp"

namespace farsolve::job {

// When the last of many like calls, which set out together, are late. A busy machine answers pings, and only
// the other calls show how long the work should take. Where all are slow none is late, so a second call for
// each late one adds at most the share that the first rule names.
class Lateness {
 public:
  // After so many times as long as it took until only one call in so many was open, and a little more.
  struct Rule {
    Index calls_per_open;
    double factor;
    Seconds margin;
  };
  using Rules = std::span<const Rule>;
  static constexpr Rule kAlone[]{{2, 1.5, Seconds(0.1)}, {8, 1.1, Seconds(0.06)}};
  // For many callers of the same workers. If all turned to many other copies, that would make yet more late.
  static constexpr Rule kInCompany[]{{2, 2, Seconds(0.5)}, {8, 1.25, Seconds(0.2)}, {20, 1.05, Seconds(0.2)}};

  Lateness(Index calls, Rules rules) : calls_(calls), open_(calls), rules_(rules) {}

  void note_open(Index open) {
    open_ = open;
    for (const Rule& rule : rules_) {
      const Instant due = began_ + rule.factor * (now() - began_) + rule.margin;
      if (open * rule.calls_per_open <= calls_ && due < due_) due_ = due, hastened_->notify();
    }
  }
  void note_answer() { note_open(open_ - 1); }
  void await_due() const {
    hastened_->wait([this] { return due_ < Instant::max(); });
    for (bool moved = true; moved && !is_due();)
      moved = hastened_->wait_for(until_due(), [this, before = due_] { return due_ != before; });
  }
  // That is never, while most calls are open.
  Seconds until_due() const { return due_ - now(); }
  bool is_due() const { return now() >= due_; }

 private:
  const Index calls_;
  Index open_;
  const Rules rules_;
  const Instant began_ = now();
  Instant due_ = Instant::max();
  std::shared_ptr<Signal> hastened_ = std::make_shared<Signal>();
};

}  // namespace farsolve::job
