#pragma once

#include "node/jobs/records.hpp"

namespace farsolve::node {

// How long an untouched upload stays. A large one outlives its sender's night, unless its room is wanted: by
// others, who then take back its claim, or by an owner who has a quota.
Seconds longest_idleness(const pb::Claim& claim, const pb::User& owner, const Settings& settings);
Seconds longest_idleness_of_any(const Settings& settings);

// An upload that expires leaves no record but that of its shares, from which a founding would bring both
// back. So they are ended first. Best effort: an expiry may be what gives the disks room. Waits in a fiber.
void end_shares_of_upload(control::JobTable& table, Records& records, const std::string& id);

}  // namespace farsolve::node
