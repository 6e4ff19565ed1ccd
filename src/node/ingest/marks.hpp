#pragma once

#include <set>
#include <string>

#include "store/store.hpp"

// What has spoiled an upload is in the job's record, where it fences the commit. But a new generation may
// take an upload over from a voter's older database, while its parts are still there. So before a sender is
// answered, a mark on the workers' disks says it too. A commit that takes its digests from the disks looks
// for those. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

// The indices of their blocks.
enum class Mark { aborted, contradicted };

void put_mark(store::Store& store, const std::string& job_id, std::uint64_t upload, Mark mark);

struct Marks {
  bool aborted = false, contradicted = false;
};
Marks find_marks(store::Store& store, const std::string& job_id, std::uint64_t upload);

}  // namespace farsolve::node
