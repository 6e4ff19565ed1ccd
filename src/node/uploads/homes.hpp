#pragma once

#include <vector>

#include "core/directory.hpp"

// Where the cluster wants the parts of an upload.
namespace farsolve::node {

// The live workers that are not draining. Throws Failure if there is none.
std::vector<Member> takers(const Directory& directory);

// Part p belongs with takers[homes[p mod homes.size()]]. Neighbours are at different sites as far as the
// sites' sizes allow, so that every site has rows near every pivot. The takers stand in by turns for a worker
// that is down, and no other part moves: machines that make their own rows go on storing them themselves.
std::vector<Index> deal_homes(std::vector<Member> workers);

}  // namespace farsolve::node
