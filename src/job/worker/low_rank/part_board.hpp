#pragma once

#include <map>

#include "farsolve/parts.pb.h"
#include "job/protocol/wire.hpp"

// A worker's side of parts that are lost and sent again: see coordinator/low_rank/part_mender.hpp.
namespace farsolve::job::low_rank {

// On the coordinator's worker: where the parts are that have moved in this epoch.
class PartBoard {
 public:
  void post(const wire::PostParts& request);
  wire::StoredBlock find(Index part);

 private:
  std::map<Index, wire::StoredBlock> parts_;
  Signal posted_;
};

wire::AwaitParts await_parts(const store::Store& store, const wire::AwaitParts& request);

}  // namespace farsolve::job::low_rank
