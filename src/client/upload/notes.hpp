#pragma once

#include "client/http/failover.hpp"
#include "client/rows/row_source.hpp"
#include "core/api/parts.hpp"

// What a sender says of itself, so that no commit takes the rows that an earlier use of its run's name has
// left. See node/ingest/notes.hpp.
namespace farsolve::client {

// Of this process. See core/api/run.hpp.
std::string own_launch();

// Its calls throw Failure, and do nothing unless a user has named the run.
struct Notes {
  void begin(RowRange rows, const std::vector<Index>& parts = {}) const;
  void give_receipt(RowRange rows) const;
  void give_receipt(std::string share_document) const;

  Failover& cluster;
  std::string id, run;
  MatrixParts cut;
};

}  // namespace farsolve::client
