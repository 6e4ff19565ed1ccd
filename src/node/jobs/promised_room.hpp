#pragma once

#include <functional>
#include <vector>

#include "control/jobs/job_table.hpp"
#include "core/directory.hpp"
#include "node/jobs/shape.hpp"
#include "store/space/disks.hpp"
#include "store/store.hpp"

// The disk room that jobs need to end, even after a minority of the workers is lost. The survivors then take
// over its tiles, and each may have to store a whole x, since any minority of all may be lost again.
namespace farsolve::node {

// What each survivor's memory cannot hold of the jobs that run side by side. Any may turn out to be dense,
// if all the workers could hold it so. `unevenness` is the most that a survivor gets, over the mean.
Bytes spill_after_minority(std::vector<Bytes> matrix_sizes, std::vector<Member> workers,
                           double unevenness = 1);

store::Disks disks_of(std::vector<Member> workers);

// For Store::keep_room(): what all the jobs that hold room need of each disk. It may be a few seconds old.
std::function<Bytes()> promised_room(control::JobTable& table, const Directory& directory,
                                     const Settings& settings);

// For a job whose input is stored, before it is acknowledged: that may have taken more than was claimed.
// Fails with no_space, and has caches evicted. Waits in a fiber.
Status check_room_to_end(const Shape& shape, const Directory& directory, store::Store& store);

}  // namespace farsolve::node
