#pragma once

#include "control/membership/electorate.hpp"
#include "control/membership/standing.hpp"
#include "control/voter/forebears.hpp"

// Whether a generation can be founded, on what, and with whom. No I/O. The invariants:
//
// 1. The witnesses must prove that they are the latest. A worker is removed while it is down, so its own disk
//    cannot. A majority is proof only beside the keys of half of the voters. Otherwise it takes every
//    member's disk.
// 2. Only an operator does without that proof. No token is then known to be valid, so the order needs the key
//    of the cluster's authority.
namespace farsolve::control {

// What the operator allows with `farsolve recover`.
struct Orders {
  Names without = {};      // are given up, unless they answer
  bool force = false;      // so are all that do not answer, and all that nobody remembers
  Names imports = {};      // were given up, and are taken in with their records
  std::string token = {};  // the digest of the one that gives the orders
  bool lacks_key = false;  // the cluster has an authority, and its key has not signed for that token

  bool empty() const { return without.empty() && !force && imports.empty(); }
};

using Answers = std::map<std::string, pb::StandingShown>;

// What a founder has heard before it changes anything.
struct Survey {
  ClusterId cluster = 0;
  pb::Generation generation;  // in etcd
  WorkerRows listed;
  bool lists_jobs = false;
  Answers answers;
  pb::Standing latest;  // of the answers, but not of an import; whole
  // etcd's keys are a part of the history of `latest`'s generation, or of a later one.
  bool hints_are_current = false;
  Forebears forebears = {kUnnamedForebears};  // of `cluster`
  std::map<Ballot, Roster> rosters;           // by root, if disks of several histories answer
};

// Whether the voters would know of any worker that the latest answer's history has removed. See invariant 1.
bool voters_vouch_for_roster(const Survey& survey);
// For the root of a generation that is founded on that cluster.
std::uint64_t item_of_etcd(ClusterId cluster);

// By its root, and then by its roster.
bool is_later(const pb::Standing& one, const pb::Standing& other);

// The name of the latest answer, or none if no answer has a past. Disks of several histories may answer, as
// after a return to copies. Then it is of the history that the voters have, or else that most belong to.
std::string best_informed(const Survey& survey, const Names& except);

struct FoundingPlan {
  bool can_promise(const Names& some) const;
  bool awaits_absent() const { return needs_all_intact && !absent.empty(); }

  bool cluster_is_new = false;
  Names witnesses;           // are asked for their promises and their records
  Names intact;              // those of them that can have forgotten nothing, for all that is known
  Names absent;              // or there with a stranger's disk, and not given up by an operator
  Names emptied;             // witnesses with empty disks, if their former ones may know what no other does
  bool is_in_doubt = false;  // the disks that it does without may know what no witness does
  Names unread;              // whose disks those are, as far as they are known
  Roster electors;           // whose promises and acceptances count
  bool needs_all_intact = false;
  Roster roster;  // of the new generation
};

// Fails with unavailable, and says who is missing, or with denied if the orders lack the key.
Result<FoundingPlan> plan_founding(const Survey& survey, const Orders& orders, Index founding_workers);

}  // namespace farsolve::control
