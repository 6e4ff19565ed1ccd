#include "clients/stand_in/memory_search.hpp"

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <random>
#include <string>
#include <vector>

namespace farsolve::stand_in {
namespace {

// Only a tiny array takes more, and that is not worth looking for.
constexpr int64_t kMostSamples = 1 << 20;
constexpr int kSamplesAtOnce = 256;

struct Mapping {
  uintptr_t begin, end;
  bool is_writable;
  int64_t used = 0;  // in memory or swapped out

  int64_t size() const { return end - begin; }
};

// Empty if they cannot be read.
std::vector<Mapping> own_mappings() {
  std::vector<Mapping> mappings;
  std::ifstream file("/proc/self/smaps");
  for (std::string line; std::getline(file, line);) {
    uintptr_t begin, end;
    char rights[5];
    if (std::sscanf(line.c_str(), "%" SCNxPTR "-%" SCNxPTR " %4s", &begin, &end, rights) == 3)
      mappings.push_back({begin, end, rights[1] == 'w'});
    for (const std::string_view field : {"Rss:", "Swap:", "Private_Hugetlb:", "Shared_Hugetlb:"}) {
      if (!mappings.empty() && line.starts_with(field))
        mappings.back().used += std::atoll(&line[field.size()]) << 10;
    }
  }
  return file.eof() ? mappings : std::vector<Mapping>();
}

// Counts the samples that are parts off those that are `lacking`, until none is. The kernel reads them, since
// the memory may be unmapped meanwhile. Each lies anywhere in its stride, or among interleaved arrays all
// could meet the same one.
Finding search_within(uintptr_t begin, uintptr_t end, int64_t stride, int64_t& lacking,
                      const std::function<bool(uint64_t)>& is_part) {
  thread_local std::minstd_rand random;
  std::uniform_int_distribution<uintptr_t> place(0, stride / sizeof(uint64_t) - 1);
  uint64_t samples[kSamplesAtOnce];
  iovec places[kSamplesAtOnce];
  for (uintptr_t next = begin; next < end && lacking > 0;) {
    int asked = 0;
    for (uintptr_t at = next; at < end && asked < kSamplesAtOnce; at += stride)
      places[asked++] = {reinterpret_cast<void*>(at + place(random) * sizeof *samples), sizeof *samples};
    const iovec into{samples, sizeof samples};
    const ssize_t bytes = ::process_vm_readv(::gettid(), &into, 1, places, asked, 0);
    if (bytes < 0 && errno != EFAULT) return Finding::unknown;
    const int got = bytes < 0 ? 0 : int(bytes / sizeof *samples);
    lacking -= std::count_if(samples, samples + got, std::cref(is_part));
    next += (got + (got < asked)) * stride;
  }
  ::explicit_bzero(samples, sizeof samples);  // or the next search would find these
  return lacking <= 0 ? Finding::present : Finding::absent;
}

Finding search_everywhere(const Footprint& array, Effort effort, int64_t stride, int64_t lacking,
                          const std::function<bool(uint64_t)>& is_part) {
  std::vector<Mapping> mappings = own_mappings();
  // One mapping has much of a copy, or the copy fills several.
  std::erase_if(mappings, [&](const Mapping& each) {
    return !each.is_writable || (each.used < array.bytes / 4 && each.used < each.size() / 2);
  });
  int64_t samples = 0;
  for (const Mapping& each : mappings) samples += each.size() / stride;
  if (mappings.empty() || (effort == Effort::little && samples > kMostSamples)) return Finding::unknown;
  for (const Mapping& each : mappings) {
    const Finding found = search_within(each.begin, each.end, stride, lacking, is_part);
    if (found != Finding::absent) return found;
  }
  return Finding::absent;
}

}  // namespace

Finding search_memory(const Footprint& array, Effort effort, const std::function<bool(uint64_t)>& is_part) {
  const int64_t stride = array.line_bytes / 2 / sizeof(uint64_t) * sizeof(uint64_t);
  if (stride == 0 || array.bytes == 0) return Finding::unknown;
  const auto origin = reinterpret_cast<uintptr_t>(array.origin);
  // Less than a quarter is a remnant, as around a smaller matrix in the same workspace.
  const int64_t enough = std::max<int64_t>(1, array.bytes / stride / 4);
  int64_t lacking = enough;
  Finding found = search_within(origin, origin + array.bytes, stride, lacking, is_part);
  // Twice, since another thread may move it to where the first search has been.
  for (int round = 0; round < 2 && found == Finding::absent; ++round)
    found = search_everywhere(array, effort, stride, enough, is_part);
  return found;
}

}  // namespace farsolve::stand_in
