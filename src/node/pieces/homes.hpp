#pragma once

#include <map>
#include <vector>

#include "core/api/parts.hpp"
#include "core/config.hpp"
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

// What a matrix asks of the workers that hold it.
struct TeamMatrix {
  std::string bucket;
  Index units;                         // parts or strips, each of which has one home
  Bytes size;                          // of one copy, as far as can be told before it has arrived
  Seconds work;                        // of one core, for all the passes over it that a solve makes
  std::vector<std::string> team = {};  // by name, if it was chosen; see emptiest_team()
};
TeamMatrix in_raw_parts(std::string bucket, const MatrixParts& parts);
TeamMatrix in_strips(std::string bucket, Index strips, Bytes raw_size);

// How many of `takers` the matrix gains from. More share the work, and meet more pauses.
Index team_size(const std::vector<Member>& takers, const TeamMatrix& matrix, const Settings& settings);

// As deal_homes(), for the matrix's units, and only to its *team*: so many workers, in pairs, chosen or else
// drawn for its bucket. See store::Pairs. The twin stands in for a worker that is down, and no other unit
// moves.
std::vector<Index> deal_to_team(const std::vector<Member>& workers, const TeamMatrix& matrix,
                                const Settings& settings);

// The pairs that are on the fewest of the other `teams`, by name. None if those are nearly all of the
// workers.
std::vector<std::string> emptiest_team(const std::vector<Member>& workers, const TeamMatrix& matrix,
                                       const std::map<std::string, Index>& teams, const Settings& settings);

// The names of a bucket's holders and of their twins, sorted. None if those are nearly all of the workers.
std::vector<std::string> team_holding(const std::string& bucket, const std::map<std::string, Index>& holders,
                                      const std::vector<Member>& workers);

// For each site, the most parts that a sender may keep there because its links to the others are slow.
std::map<std::string, Index> room_of_sites(const std::vector<Index>& homes, const std::vector<Member>& takers,
                                           const MatrixParts& parts);

}  // namespace farsolve::node
