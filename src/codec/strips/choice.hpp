#pragma once

#include "codec/strips/strip.hpp"

// Which effort ends an upload soonest.
namespace farsolve::codec {

// Both figures are for one raw byte.
struct Trial {
  Effort effort;
  double coded_bytes;
  double cpu_s;
};

// Codes up to 12 of the strip's tiles with each effort, the least first. Strips differ, and so do lines from
// one minute to the next: try again now and then.
std::vector<Trial> try_efforts(const Strip& strip, const Threads& threads);

struct Sender {
  double cores;
  double line_bytes_per_s;      // or what the cluster takes in, if that is less
  double cpu_s_per_raw_byte;    // beside coding: reading or computing A, dealing it to tiles, its identity
  double cpu_s_per_coded_byte;  // digests and TLS
};

// Coding and sending overlap, so the slower of the two counts.
double seconds_per_raw_byte(const Trial& trial, const Sender& sender);

// Of efforts that end within 3% of each other, the least.
Effort soonest(std::span<const Trial> trials, const Sender& sender);

}  // namespace farsolve::codec
