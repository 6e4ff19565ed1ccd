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
inline bool is_of_shares(const StoredRecord& record) { return record.block.id.index == kSharesIndex; }
// Stores a copy of a record of shares that never counts. See RecordStamp.superseded_in.
Status keep_as_superseded(store::Store& store, StoredRecord record, control::Ballot generation);
// By which a root lists it.
std::uint64_t item_of(const StoredRecord& record);
// Of records that contradict each other, that of the later history comes first, and then the earlier one.
void sort_by_precedence(std::span<StoredRecord> records);

// An id with records that cannot all be true, as on an imported disk.
struct Conflict {
  pb::Job kept;
  std::vector<pb::Job> overruled;
  std::vector<std::string> kept_as = {};  // the ids that those have now
};

struct Restoration {
  std::vector<std::uint64_t> items;  // for the root
  std::vector<Conflict> conflicts;
};

// A job that the table already has stays as it is, with its log, if it continues its records.
// `reused_names` are those of Accounts::restore().
Restoration restore_jobs(store::Store& store, const control::Inheritance& inheritance,
                         const control::Names& reused_names);

}  // namespace farsolve::node
