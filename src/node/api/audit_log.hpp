#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/directory.hpp"
#include "core/disk.hpp"
#include "core/rpc.hpp"
#include "farsolve/users.pb.h"

namespace farsolve::node {

// Who did what. Each worker writes what it was asked to its own disk, and to that of one worker at another
// site. Entries lie in rings of a fixed size: two for each user, and one for all strangers. So nobody can
// push out another's entries, and refusals cannot push out changes. Make it in a fiber.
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
  struct Extract {
    std::vector<std::string> entries;  // JSON objects, the oldest first
    std::set<std::string> silent_workers;
  };

  AuditLog(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory);

  // Never waits. The event is on disk about half a second later.
  void note(Event event);
  // Of the whole cluster. Waits in a fiber.
  Extract read(const pb::ReadAudit& query);

 private:
  struct Tally {
    double first_s = 0;
    Index count = 0;
  };

  void flush();
  void append(const std::string& ring, const std::string& lines);
  void send_copy(const std::string& ring, const std::string& lines);
  std::string read_own(const pb::ReadAudit& query);

  Rpc& rpc_;
  Disk& disk_;
  const Directory& directory_;
  std::map<std::string, std::map<Event, Tally>> pending_;  // by ring
  std::map<std::string, Bytes> sizes_;                     // of the files
  Signal noted_;
  Semaphore flushing_{1};
  Semaphore files_{1};
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::node
