#pragma once

#include "node/jobs/records.hpp"

namespace farsolve::node {

// An upload that expires leaves no record but that of its shares, from which a founding would bring both
// back. So they are ended first. Best effort: an expiry may be what gives the disks room. Waits in a fiber.
void end_shares_of_upload(control::JobTable& table, Records& records, const std::string& id);

}  // namespace farsolve::node
