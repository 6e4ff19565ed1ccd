#pragma once

#include <map>

#include "node/jobs/restoration.hpp"

// A new generation's table may be a copy of one voter's database, which has no checksums. These throw Failure
// with corrupt if it is damaged, and the next founding then goes by the records alone.
namespace farsolve::node {

// Its jobs could have been written so, and what is kept in step with them can be read and lists them.
void check_table(control::JobTable& table, const std::map<std::string, pb::Job>& jobs);

// For a job that continues a record with this index: it has all that one of those has fixed.
void check_against_records(const pb::Job& listed, std::span<const StoredRecord> records, Index index);

}  // namespace farsolve::node
