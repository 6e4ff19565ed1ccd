#pragma once

#include <map>
#include <set>
#include <string>

#include "node/api/logs/cluster_log.hpp"

namespace farsolve::node {

// Who did what. Each user has two rings, and all strangers have one, so refusals cannot push out changes.
class AuditLog {
 public:
  struct Event {
    std::string user;  // empty for a stranger
    std::string token_id;
    std::string address;
    std::string request;
    std::string detail;
    std::string outcome;
    bool changes = false;  // something, or may have

    auto operator<=>(const Event&) const = default;
  };

  explicit AuditLog(ClusterLog& log);

  // Never waits. The event is on disk about half a second later.
  void note(Event event);
  // For the blocks of one array, which may be so many that they would push all else out of the ring.
  void note_now_and_then(const Event& event);

 private:
  struct Tally {
    double first_s = 0;
    Index count = 0;
  };

  ClusterLog::Batch drain();

  ClusterLog& log_;
  std::map<std::string, std::map<Event, Tally>> pending_;  // by ring
  std::set<Event> recent_;
  Instant recent_until_;
  std::shared_ptr<void> source_;
};

}  // namespace farsolve::node
