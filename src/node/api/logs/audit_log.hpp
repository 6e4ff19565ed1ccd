#pragma once

#include <map>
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

 private:
  struct Tally {
    double first_s = 0;
    Index count = 0;
  };

  ClusterLog::Batch drain();

  ClusterLog& log_;
  std::map<std::string, std::map<Event, Tally>> pending_;  // by ring
  std::shared_ptr<void> source_;
};

}  // namespace farsolve::node
