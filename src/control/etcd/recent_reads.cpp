#include "control/etcd/recent_reads.hpp"

#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kRecent{1};

bool is_whole(const Read& read) { return read.limit == 0 && read.modified_after == 0; }

}  // namespace

Result<Outcome> RecentReads::recall(const std::vector<Read>& reads) {
  Outcome outcome;
  for (const Read& read : reads) {
    const auto known = readings_.find({read.range.begin, read.range.end});
    if (!is_whole(read) || known == readings_.end() || now() - known->second.at > kRecent) return peek(reads);
    outcome.reads.push_back(known->second.entries);
  }
  return outcome;
}

Result<Outcome> RecentReads::noted(const std::vector<Read>& reads, Result<Outcome> outcome) {
  if (!outcome) return readings_.clear(), outcome;
  if (now() - tidied_at_ > kRecent) {
    std::erase_if(readings_, [](const auto& entry) { return now() - entry.second.at > kRecent; });
    tidied_at_ = now();
  }
  for (std::size_t i = 0; i < reads.size(); ++i) {
    if (!is_whole(reads[i])) continue;
    Reading& known = readings_[{reads[i].range.begin, reads[i].range.end}];
    if (outcome->revision >= known.revision) known = {outcome->reads.at(i), outcome->revision, now()};
  }
  return outcome;
}

}  // namespace farsolve::control
