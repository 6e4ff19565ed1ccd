#include "clients/stand_in/memory_search.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <map>
#include <random>
#include <span>
#include <string>
#include <vector>

namespace farsolve::stand_in {
namespace {

// Only a tiny array takes more.
constexpr int64_t kMostSamples = 1 << 20;
constexpr int kSamplesAtOnce = 256;
// Samples that lie closer cost more than reading everything.
constexpr int64_t kLeastStride = 1024, kWord = sizeof(uint64_t);
// Twice, since another thread may move an array to where the first search has been.
constexpr int kRounds = 2;

struct Mapping {
  uintptr_t begin, end;
  bool is_writable, is_shared;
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
      mappings.push_back({begin, end, rights[1] == 'w', rights[3] == 's'});
    for (const std::string_view field : {"Rss:", "Swap:", "Private_Hugetlb:", "Shared_Hugetlb:"}) {
      if (!mappings.empty() && line.starts_with(field))
        mappings.back().used += std::atoll(&line[field.size()]) << 10;
    }
  }
  return file.eof() ? mappings : std::vector<Mapping>();
}

// One mapping has much of a copy, or the copy fills several.
std::vector<Mapping> mappings_that_may_have(int64_t bytes) {
  std::vector<Mapping> mappings = own_mappings();
  std::erase_if(mappings, [&](const Mapping& each) {
    return !each.is_writable || (each.used < bytes / 4 && each.used < each.size() / 2);
  });
  return mappings;
}

int64_t stride_for(const Footprint& array) { return std::max(kWord, array.line_bytes / 2 / kWord * kWord); }

// Less than a quarter is a remnant, as around a smaller matrix in the same workspace.
int64_t samples_that_suffice(const Footprint& array, int64_t stride) {
  return std::max<int64_t>(1, array.bytes / stride / 4);
}

// Returns whether to go on.
using Visit = std::function<bool(std::span<const uint64_t>)>;

// The kernel reads the samples, since the memory may be unmapped meanwhile. Each lies anywhere in its stride,
// or among interleaved arrays all could meet the same one. Returns false if the kernel refuses.
bool sample(uintptr_t begin, uintptr_t end, int64_t stride, const Visit& visit) {
  thread_local std::minstd_rand random;
  std::uniform_int_distribution<uintptr_t> place(0, stride / kWord - 1);
  uint64_t samples[kSamplesAtOnce];
  iovec places[kSamplesAtOnce];
  bool goes_on = true, is_refused = false;
  for (uintptr_t next = begin; next < end && goes_on && !is_refused;) {
    int asked = 0;
    for (uintptr_t at = next; at < end && asked < kSamplesAtOnce; at += stride)
      places[asked++] = {reinterpret_cast<void*>(at + place(random) * kWord), kWord};
    const iovec into{samples, sizeof samples};
    const ssize_t bytes = ::process_vm_readv(::gettid(), &into, 1, places, asked, 0);
    is_refused = bytes < 0 && errno != EFAULT;
    const int got = bytes < 0 ? 0 : int(bytes / kWord);
    goes_on = visit({samples, std::size_t(got)});
    next += (got + (got < asked)) * stride;
  }
  ::explicit_bzero(samples, sizeof samples);  // or the next search would find these
  return !is_refused;
}

// Every word, but for private pages that were never touched, of which there may be terabytes.
bool read_all(const Mapping& mapping, const Visit& visit) {
  constexpr int64_t kPagesAtOnce = 512;
  constexpr uint64_t kPresentOrSwapped = uint64_t{3} << 62;
  const int64_t page = ::sysconf(_SC_PAGESIZE);
  std::vector<uint64_t> words(page / kWord), states(kPagesAtOnce);
  const int map = mapping.is_shared ? -1 : ::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC);
  bool is_refused = false;
  for (uintptr_t first = mapping.begin; first < mapping.end && !is_refused; first += kPagesAtOnce * page) {
    const int64_t pages = std::min<int64_t>(kPagesAtOnce, (mapping.end - first) / page);
    if (::pread(map, states.data(), pages * kWord, first / page * kWord) != pages * kWord)
      std::ranges::fill(states, kPresentOrSwapped);
    for (int64_t i = 0; i < pages; ++i) {
      if ((states[i] & kPresentOrSwapped) == 0) continue;
      const iovec into{words.data(), std::size_t(page)},
          from{reinterpret_cast<void*>(first + i * page), std::size_t(page)};
      const ssize_t bytes = ::process_vm_readv(::gettid(), &into, 1, &from, 1, 0);
      is_refused |= bytes < 0 && errno != EFAULT;
      if (bytes == page) visit(words);
      ::explicit_bzero(words.data(), page);
    }
  }
  if (map >= 0) ::close(map);
  return !is_refused;
}

Finding search_within(const std::vector<Mapping>& mappings, const Sought& array) {
  const int64_t stride = stride_for(array);
  int64_t lacking = samples_that_suffice(array, stride);
  const auto count = [&](std::span<const uint64_t> samples) {
    return (lacking -= std::ranges::count_if(samples, std::cref(array.is_part))) > 0;
  };
  for (const Mapping& each : mappings) {
    if (!sample(each.begin, each.end, stride, count)) return Finding::unknown;
    if (lacking <= 0) return Finding::present;
  }
  return Finding::absent;
}

Finding search_everywhere(const Sought& array) {
  const std::vector<Mapping> mappings = mappings_that_may_have(array.bytes);
  int64_t samples = 0;
  for (const Mapping& each : mappings) samples += each.size() / stride_for(array);
  return mappings.empty() || samples > kMostSamples ? Finding::unknown : search_within(mappings, array);
}

}  // namespace

Finding search_memory(const Sought& array) {
  if (array.bytes == 0) return Finding::unknown;
  const auto origin = reinterpret_cast<uintptr_t>(array.origin);
  Finding found = search_within({{origin, origin + array.bytes, true, false}}, array);
  for (int round = 0; round < kRounds && found == Finding::absent; ++round) found = search_everywhere(array);
  return found;
}

std::vector<Finding> search_thoroughly(const std::vector<Sought>& arrays, bool (*may_be_part)(uint64_t)) {
  std::vector<Finding> found(arrays.size(), Finding::unknown);
  for (int round = 0; round < kRounds; ++round) {
    std::vector<std::size_t> open;
    int64_t stride = INT64_MAX, least_bytes = INT64_MAX;
    for (std::size_t i = 0; i < arrays.size(); ++i) {
      if (arrays[i].bytes == 0 || found[i] == Finding::present) continue;
      open.push_back(i);
      stride = std::min(stride, stride_for(arrays[i])), least_bytes = std::min(least_bytes, arrays[i].bytes);
    }
    if (open.empty()) break;
    if (stride < kLeastStride) stride = kWord;

    std::map<uint64_t, int64_t> counts;  // by the complement, so that no search finds these
    const auto count = [&](std::span<const uint64_t> words) {
      for (const uint64_t word : words) {
        if (may_be_part(word)) ++counts[~word];
      }
      return true;
    };
    const std::vector<Mapping> mappings = mappings_that_may_have(least_bytes);
    const bool has_seen_all = !mappings.empty() && std::ranges::all_of(mappings, [&](const Mapping& each) {
      return stride == kWord ? read_all(each, count) : sample(each.begin, each.end, stride, count);
    });
    for (const std::size_t i : open) {
      int64_t parts = 0;
      for (const auto& [complement, times] : counts) parts += arrays[i].is_part(~complement) ? times : 0;
      found[i] = parts >= samples_that_suffice(arrays[i], stride) ? Finding::present
                 : has_seen_all                                   ? Finding::absent
                                                                  : Finding::unknown;
    }
    if (!has_seen_all) break;
  }
  return found;
}

}  // namespace farsolve::stand_in
