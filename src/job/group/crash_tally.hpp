#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/directory.hpp"
#include "job/protocol/wire.hpp"

namespace farsolve::job {

// Whether a job is what crashes its workers, judged by what they say once they have started again. A worker
// that was killed, cut off or without power says nothing, and a minority or a site is not believed, since the
// fault may be in their machines. So no covered fault makes a job look guilty.
class CrashTally {
 public:
  struct Blame {
    bool is_certain;  // or else another job on those workers may be to blame
    std::string cause;
  };

  // Each worker's latest answer counts, until the job gets further.
  void note(const wire::Fence& fence, const std::string& worker, const wire::SurvivingState& answer);
  // The job was last taken from the queue in `first_epoch`.
  std::optional<Blame> blame(const std::vector<Member>& workers, std::int64_t first_epoch) const;

 private:
  std::uint64_t place_ = 0;
  std::map<std::string, std::vector<wire::Crash>> crashes_;  // by worker
};

}  // namespace farsolve::job
