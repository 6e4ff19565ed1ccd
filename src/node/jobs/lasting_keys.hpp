#pragma once

#include "control/membership/membership.hpp"
#include "store/store.hpp"

// Keys in etcd that must outlive the voters, though no job's record has them. Each has a copy in the store.
// They only ever refuse requests, so the latest copy counts even if no client has heard of it. Calls wait in
// a fiber.
namespace farsolve::node {

// These keys hold lists, the latest item first, in which each item ends in a space.
inline constexpr std::string_view kMissedIdsPrefix = "version/missed/";

// Returns once every later generation will have the key, if its value passes the test. On full disks it
// fails with no_space.
Status make_key_last(control::Membership& members, store::Store& store, const std::string& key,
                     const std::function<bool(const control::Entry&)>& is_decided);

// For a key that keeps changing. It does what it can.
void erase_earlier_copies(store::Store& store, const std::string& key);

// For a founding. Throws Failure.
void restore_lasting_keys(store::Store& store, const control::Inheritance& inheritance);

}  // namespace farsolve::node
