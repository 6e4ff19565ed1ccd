#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/config.hpp"
#include "core/directory.hpp"
#include "scheduler/cost_model.hpp"

// Whether a cluster can keep what a covered fault costs a dense attempt within `max_lost_work_s`. That is
// judged from sizes and threads alone, so no passing slowness and no worker that is down can refuse a job.
namespace farsolve::scheduler {

// What one worker stores of so many bytes with parity, while all are live.
using StoredShare = std::function<Bytes(Bytes)>;

// Why it cannot, and what would help. A long attempt needs room for snapshots of its tiles beside the matrix
// and the multipliers. Those serve only workers that round alike, so enough of them must outlive any covered
// fault to hold all tiles. `rounding_otherwise` are the names of the others.
std::optional<std::string> objection_to(const Problem& attempt, std::vector<Member> workers,
                                        const StoredShare& stored_share, const Settings& settings,
                                        const std::set<std::string>& rounding_otherwise = {});

// In memory, or paged to half of what `disk` says of each.
bool can_hold_tiles(Bytes tiles, const std::vector<Member>& workers, Bytes Member::*disk);

}  // namespace farsolve::scheduler
