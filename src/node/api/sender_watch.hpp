#pragma once

#include <map>
#include <string>

#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/senders.pb.h"

namespace farsolve::node {

// Whether an upload's senders are still there, and how fast they are. Every worker remembers the requests
// that it has served, and one that is asked for a status adds up what all remember. A job that waits for
// lost parts asks too: see job/coordinator/record/part_request.hpp.
class SenderWatch {
 public:
  struct Pace {
    // If the rest takes as many bytes as what has arrived, and comes as fast as the last half minute's.
    std::optional<Seconds> time_left(double fraction) const;

    Seconds silence;
    double bytes = 0, bytes_per_s = 0;
  };

  // A job that has been silent for `memory` is forgotten.
  SenderWatch(Runtime& runtime, Rpc& rpc, const Directory& directory, Seconds memory);

  // The job's sender counts as heard while the result lives. Never waits.
  [[nodiscard]] std::shared_ptr<void> hear(const std::string& id, bool is_part);
  // Meanwhile, once the request has succeeded.
  void count(const std::string& id, Bytes body, bool is_part);
  // By the workers that answer at once. Waits in a fiber.
  Pace pace_of(const std::string& id);

 private:
  struct Heard {
    Instant first, last;
    Index under_way = 0, parts_under_way = 0;
    std::optional<Instant> last_part = {};
    bool has_succeeded = false;
    double bytes = 0, recent_bytes = 0;  // the second as of `last`

    void advance(Instant now);
  };

  pb::HeardOfSenders recall(const std::string& id) const;

  Runtime& runtime_;
  Rpc& rpc_;
  const Directory& directory_;
  const Seconds memory_;
  const Instant started_at_ = runtime_.now();
  std::map<std::string, Heard> heard_;
  std::map<std::string, std::pair<Instant, Pace>> paces_;  // that were asked for of late
  Rpc::Registration service_;
};

}  // namespace farsolve::node
