#include "job/group/crash_tally.hpp"

#include <algorithm>

namespace farsolve::job {
namespace {

// Crashes of one worker at one place in the job.
constexpr Index kRepeated = 2;
// A job that shares the blame is set aside after each further crash, and tried again at a time of its own. So
// these take hours, and a neighbour does not explain them.
constexpr Index kBeyondDoubt = 12;

bool exceeds_a_covered_fault(const std::vector<Member>& victims, Index workers) {
  return !victims.empty() && 2 * std::ssize(victims) >= workers &&
         (std::ssize(victims) == workers ||
          std::ranges::count(victims, victims[0].site, &Member::site) < std::ssize(victims));
}

}  // namespace

void CrashTally::note(const wire::Fence& fence, const std::string& worker,
                      const wire::SurvivingState& answer) {
  if (std::exchange(place_, fence.place()) != fence.place()) crashes_.clear();
  if (!answer.crashes().empty()) crashes_[worker] = {answer.crashes().begin(), answer.crashes().end()};
}

std::optional<CrashTally::Blame> CrashTally::blame(const std::vector<Member>& workers,
                                                   std::int64_t first_epoch) const {
  std::vector<Member> victims, sure_victims;
  bool is_recent = false;
  for (const Member& worker : workers) {
    if (!crashes_.contains(worker.name)) continue;
    const std::vector<wire::Crash>& crashes = crashes_.at(worker.name);
    if (std::ssize(crashes) < kRepeated) continue;
    victims.push_back(worker);
    is_recent |= std::ranges::max(crashes, {}, &wire::Crash::epoch).epoch() >= first_epoch;
    if (std::ranges::count_if(crashes, &wire::Crash::was_alone) >= kRepeated ||
        std::ssize(crashes) >= kBeyondDoubt)
      sure_victims.push_back(worker);
  }
  const bool is_certain = exceeds_a_covered_fault(sure_victims, std::ssize(workers));
  if (!is_certain && !(is_recent && exceeds_a_covered_fault(victims, std::ssize(workers))))
    return std::nullopt;
  return Blame{
      is_certain,
      fmt::format("{} workers have crashed or run out of memory again and again at one place in this "
                  "job; their logs say why, such as that of {}",
                  victims.size(), victims[0].name)};
}

}  // namespace farsolve::job
