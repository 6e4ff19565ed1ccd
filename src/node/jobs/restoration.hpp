#pragma once

#include <vector>

#include "control/membership/founding.hpp"
#include "node/jobs/record_format.hpp"
#include "store/store.hpp"

// From the records in the store to a new generation's job table. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

struct StoredRecord {
  store::Holding block;
  pb::Job job;
  pb::RecordStamp stamp;
};

std::vector<StoredRecord> read_records(store::Store& store, const std::vector<store::Holding>& blocks);

// An id with records that cannot all be true, as on an imported disk.
struct Conflict {
  pb::Job kept;
  std::vector<pb::Job> overruled;
};

struct Restoration {
  std::vector<std::uint64_t> items;  // for the root
  std::vector<Conflict> conflicts;
};

// A job that the table already has stays as it is, with its log, if it continues its records.
Restoration restore_jobs(store::Store& store, const control::Inheritance& inheritance);

}  // namespace farsolve::node
