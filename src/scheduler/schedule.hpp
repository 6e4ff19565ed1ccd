#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "control/jobs/dispatcher.hpp"
#include "core/directory.hpp"
#include "scheduler/background.hpp"
#include "scheduler/cost_model.hpp"

// Which job starts when, and on which workers; docs/sizing.md has the rules. It is a function of the queue,
// the workers and the hardware alone, so a new coordinator needs no hand-over and any worker can explain a
// wait.
namespace farsolve::scheduler {

// `queue` is in the order of JobTable::queue().
std::optional<control::Admission> admit(std::span<const control::QueuePlace> queue,
                                        std::vector<Member> workers, const Settings& settings,
                                        const Hardware& hardware, const Background& background = {});

struct JobForecast {
  std::string reason;
  Seconds start{};  // from now
  Seconds finish{};
  double slowdown = 1;  // by pauses, uploads and other jobs
};

// For each job and each upload of the background, by its id.
std::map<std::string, JobForecast> forecast(std::span<const control::QueuePlace> queue,
                                            std::vector<Member> workers, const Settings& settings,
                                            const Hardware& hardware, const Background& background = {});

}  // namespace farsolve::scheduler
