#pragma once

#include <map>
#include <string>

#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/node.pb.h"

namespace farsolve::node {

// The /24 or /64 of an IP address. Senders within one may share a line.
std::string network_of(const std::string& address);

// Where the senders of one network learn how each other's uploads stand, so that they can take turns on their
// line: see client/http/giving_way.hpp. It decides nothing, and is only in the memory of one worker for each
// network. If that worker changes, the next reports fill the new board. A report names no user and no job.
class LineBoard {
 public:
  LineBoard(Runtime& runtime, Rpc& rpc, const Directory& directory);

  // Returns the latest reports of the network's other senders. Waits in a fiber.
  Result<pb::OtherLineReports> post(const std::string& address, const std::string& user,
                                    const pb::LineReport& report);

 private:
  struct Entry {
    std::string user;
    pb::LineReport report;
    Instant heard_at;
  };

  pb::OtherLineReports take(const pb::PostLineReport& post);

  Runtime& runtime_;
  Rpc& rpc_;
  const Directory& directory_;
  std::map<std::string, std::map<std::string, Entry>> boards_;  // by network and sender
  Rpc::Registration service_;
};

}  // namespace farsolve::node
