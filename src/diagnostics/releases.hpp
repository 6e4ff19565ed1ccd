#pragma once

#include <string>
#include <vector>

#include "control/membership/membership.hpp"

namespace farsolve::diagnostics {

// What a node last said of its program. Empty and zero if it has said nothing, as none did before 0.5.
struct NodeRelease {
  std::string name;
  bool is_voter = false;
  bool live = false;
  std::string release;
  Index newest_format = 0;
  Index folder_format = 0;  // of a voter
};

// Of every worker and voter. Without a quorum, the voters have said nothing. Waits in a fiber.
std::vector<NodeRelease> releases_in(control::Membership& members);

// The newest data format that a live one knows, or this program.
Index newest_format_among(const std::vector<NodeRelease>& nodes);

}  // namespace farsolve::diagnostics
