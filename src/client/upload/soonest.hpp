#pragma once

#include <algorithm>

#include "codec/strips/choice.hpp"

// Which form of a matrix gives the answer sooner (journal/4080).
namespace farsolve::client {

struct Circumstances {
  Bytes raw_size;
  Index strips;
  Index sender_cores;
  // Of all live workers together.
  Index worker_cores = 0;
  Bytes worker_memory = 0, free_disk = 0;

  // Otherwise every pass over A reads the disks, or other jobs wait for the room.
  bool has_room_for_raw() const {
    constexpr Bytes kCopies = 2, kWithParity = 4, kShareOfDisks = 4;
    return kCopies * raw_size <= worker_memory && kShareOfDisks * kWithParity * raw_size <= free_disk;
  }
};

// Nothing is coded better, or at less cost.
inline constexpr codec::Trial kBestTrial{0, 1, 0};

inline bool is_raw_sooner(const Circumstances& at, double line_bytes_per_s, const codec::Trial& trial) {
  // CPU-seconds for a raw byte: to read, hash and send it; to take it, raw or coded; to decode it in a solve.
  constexpr double kSending = 1.3e-9, kTakingRaw = 2.4e-9, kTakingCoded = 4.4e-9, kDecoding = 6e-9;
  if (!at.has_room_for_raw() || line_bytes_per_s <= 0) return false;
  const auto senders = double(at.sender_cores), takers = double(at.worker_cores);
  const double decoders = std::min(takers, double(at.strips));
  const double raw =
      std::max({trial.bytes_without / line_bytes_per_s, kSending / senders, kTakingRaw / takers});
  const double coded = std::max({trial.plain_bytes / line_bytes_per_s,
                                 (kSending + trial.extra_cpu_s) / senders, kTakingCoded / decoders});
  return raw < coded + kDecoding / decoders;
}

}  // namespace farsolve::client
