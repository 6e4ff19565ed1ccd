#pragma once

#include "core/config.hpp"

namespace farsolve::job {

// How long a job waits for a silent worker. Giving up a live one stops every other, so a job that has seen
// workers come back from long silences waits for longer ones, and so does a large worker group. A refused
// connection still ends the wait at once.
class AdaptiveTimeout {
 public:
  explicit AdaptiveTimeout(const Settings& settings, Seconds longest_silence = {})
      : settings_(settings), longest_silence_(longest_silence) {}

  void survived(Seconds silence);
  Seconds longest_silence() const { return longest_silence_; }

  // For a peer's first answer, when all of `workers` open connections at once.
  Seconds for_contact(Index workers) const;
  // For the next poll reply of one of `workers`.
  Seconds for_poll_reply(Index workers) const;

 private:
  Seconds grace_period(Index workers) const;

  const Settings& settings_;
  Seconds longest_silence_;
};

}  // namespace farsolve::job
