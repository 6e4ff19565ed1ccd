#pragma once

#include <map>
#include <vector>

#include "core/api/parts.hpp"
#include "core/directory.hpp"

// Where the cluster wants the parts of an upload.
namespace farsolve::node {

// The live workers that are neither draining nor spared. Throws Failure if there is none.
std::vector<Member> takers(const Directory& directory);

// Part p belongs with takers[homes[p mod homes.size()]]. Neighbours are at different sites as far as the
// sites' sizes allow, so that every site has rows near every pivot. The takers stand in by turns for a worker
// that is down, and no other part moves: machines that make their own rows go on storing them themselves.
// A worker with more threads has more parts, as far as its page cache and its disk hold them.
std::vector<Index> deal_homes(std::vector<Member> workers, const MatrixParts& parts);

// Of many takers, the few that a matrix gains from: every pass over it waits for the slowest of its homes,
// and every strip calls them all. Each job draws its own, from all sites in proportion and on different
// hosts. Returns their places among `takers`, in order.
std::vector<Index> few_takers(const std::vector<Member>& takers, const MatrixParts& parts,
                              const std::string& job_id);

// As deal_homes(), among those few.
std::vector<Index> deal_homes_among(const std::vector<Index>& few, const std::vector<Member>& takers,
                                    const MatrixParts& parts);

// For each site, the most parts that a sender may keep there because its links to the others are slow.
std::map<std::string, Index> room_of_sites(const std::vector<Index>& few, const std::vector<Member>& takers,
                                           const MatrixParts& parts);

}  // namespace farsolve::node
