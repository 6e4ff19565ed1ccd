#pragma once

#include <set>

#include "codec/slabs/cut.hpp"
#include "job/protocol/wire.hpp"
#include "tests/simulation/calls.hpp"

namespace farsolve::simulation {

// Those of a coded matrix are its strips, and then the rows that patches have appended.
Index count_parts_of_passes(const pb::Job& job, const codec::Cut* cut);

// Nobody may act on a product with A before every part has been sent back for it: neither by going on to the
// next product, nor by judging the attempt. So the probe, the stopping test and the gate see all rows.
class CompletenessAuditor {
 public:
  void on_record(const pb::Job& job, const codec::Cut* cut = nullptr);
  void on_event(const Event& event);
  void forget_job_table() { latest_.clear(), met_zero_pivot_.clear(); }

 private:
  // Its epoch, its number there, and its root.
  using Stream = std::tuple<Epoch, Index, Address>;
  struct Pass {
    Index number = 0;
    std::set<Index> unanswered;
  };

  std::map<Epoch, Index> parts_;  // of the job's matrix
  std::map<Stream, Pass> latest_;
  std::map<std::string, pb::Job> jobs_;
  std::set<Epoch> met_zero_pivot_;
  Calls<job::wire::ReadParts> readings_;
  Calls<job::wire::GatherSlab> gatherings_;
};

}  // namespace farsolve::simulation
