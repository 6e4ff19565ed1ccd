#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "control/job_table.hpp"
#include "core/directory.hpp"
#include "core/rpc.hpp"

// Asking many workers the same thing.
namespace farsolve::checkup {

// Whether no job is running, queued or storing its parts. Waits in a fiber, and throws Failure.
bool is_idle(control::JobTable& jobs);

// The live workers that are not draining, site by site, at most so many of each, evenly spaced.
std::vector<std::vector<Member>> sample_sites(const std::vector<Member>& workers, Index most_per_site);

// Each worker's reply to request(its number), or none. `width` are asked at a time.
template <class Reply>
std::vector<std::optional<Reply>> ask_each(Rpc& rpc, const std::vector<Member>& workers, Index width,
                                           Seconds patience, const auto& request) {
  std::vector<std::optional<Reply>> replies(workers.size());
  for_each_index(std::ssize(workers), width, [&](Index i) {
    const auto reply = rpc.call<Reply>(workers[i].address, request(i), patience);
    if (reply) replies[i] = reply->message;
  }).value();
  return replies;
}

// The value that this fraction of the others is below. Zero if there are none.
double quantile(std::vector<double> values, double fraction);

}  // namespace farsolve::checkup
