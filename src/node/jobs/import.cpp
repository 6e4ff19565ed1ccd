#include "node/jobs/import.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "control/etcd/keys.hpp"
#include "control/jobs/pins.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/readers.hpp"
#include "core/api/job_id.hpp"
#include "core/probe.hpp"

namespace farsolve::node {
namespace {

using control::continues;

constexpr Index kBlocksAtOnce = 4;
constexpr auto kEver = std::numeric_limits<std::uint64_t>::max();

// The last record of each job that these tell of.
std::vector<pb::Job> ends_of_chains(std::span<StoredRecord> records) {
  sort_by_precedence(records);
  std::vector<pb::Job> ends;
  for (const StoredRecord& record : records) {
    const auto is_later = [&](const StoredRecord& other) {
      return !is_of_shares(other) && continues(other.job, record.job) && !continues(record.job, other.job);
    };
    const auto is_alike = [&](const pb::Job& end) { return continues(end, record.job); };
    if (!is_of_shares(record) && std::ranges::none_of(records, is_later) &&
        std::ranges::none_of(ends, is_alike))
      ends.push_back(record.job);
  }
  return ends;
}

// Of the job's shares.
const StoredRecord* latest_before(std::uint64_t revision, std::span<const StoredRecord> records,
                                  const pb::Job& job) {
  const StoredRecord* latest = nullptr;
  for (const StoredRecord& record : records) {
    if (is_of_shares(record) && is_same_job(record.job, job) && record.stamp.revision() < revision &&
        (!latest || record.stamp.revision() > latest->stamp.revision()))
      latest = &record;
  }
  return latest;
}

// The record of its shares has the job's pin.
pb::Job with_its_pin(pb::Job job, std::span<const StoredRecord> records) {
  const StoredRecord* shares = latest_before(kEver, records, job);
  if (shares && shares->job.has_pin() && control::has_ended(job.state()))
    *job.mutable_pin() = shares->job.pin();
  return job;
}

void merge_pin_into(pb::Job& shares, pb::Job job, const pb::Pin& imported) {
  shares.has_pin() ? void(*job.mutable_pin() = shares.pin()) : job.clear_pin();
  if (merge_pin(job, imported)) *shares.mutable_pin() = job.pin();
}

// Nobody could use or renew an imported pin since its workers last served.
double end_without_absence_s(pb::Job job, const pb::Pin& pin, double served_at_s) {
  *job.mutable_pin() = pin;
  if (served_at_s > 0) control::make_up_for_outage_so_far(job, served_at_s);
  return job.pin().until_s();
}

}  // namespace

std::vector<store::BlockId> blocks_of(const pb::Blob& blob) {
  std::vector<store::BlockId> blocks;
  for (const Digest& digest : blob.digests())
    blocks.push_back({blob.bucket(), blob.first_index() + std::ssize(blocks), digest});
  return blocks;
}

void Import::admit(std::vector<StoredRecord> unheard, const pb::Job* listed,
                   std::vector<StoredRecord>& counted) {
  auto job = admit_jobs(unheard, listed, counted);
  if (!job && listed) job = *listed;  // an open upload has readers too
  if (!job || job->state() == pb::DELETED) return;
  admit_shares(unheard, *job, counted);
  admit_kept_matrix(unheard, *job, counted);
}

// The cluster may have the job from a backup without its matrix, and so without the pin of its options.
void Import::admit_kept_matrix(std::span<StoredRecord> unheard, const pb::Job& job,
                               std::vector<StoredRecord>& counted) {
  if (!control::is_done(job) || !has_no_own_pin(job) || job.options().keep_s() > 0) return;
  const StoredRecord* ours = latest_before(kEver, counted, job);
  if (ours && !has_no_own_pin(ours->job)) return;
  for (const pb::Job& imported : ends_of_chains(unheard)) {
    if (!is_same_job(imported, job) || !control::is_done(imported) || imported.options().keep_s() <= 0 ||
        with_its_pin(imported, unheard).has_pin())
      continue;
    // The new record overrules all that has ended a share, so it keeps only those that are not in doubt.
    pb::Job shares = control::turned_to(ours ? ours->job : control::record_of_shares(job), job);
    const auto listed = table_.find(job.id());
    if (!ours || listed == table_.end() || ours->stamp.generation() < inheritance_.doubt.since())
      control::remove_all_readers(shares);
    for (const std::string& reader : control::readers_on_record(shares, job)) {
      if (!control::has_reader(listed->second, reader)) control::remove_reader(shares, reader);
    }
    pb::Pin pin;
    pin.set_until_s(end_without_absence_s(job, pin_of(imported), inheritance_.served_at_s));
    pin.set_changed_at_s(imported.timing().ended_at_s());
    merge_pin_into(shares, job, pin);
    std::erase_if(counted, is_of_shares);
    return counted.push_back(write_record(store_, inheritance_, shares, kSharesIndex));
  }
}

// Returns the job that has the id from now on. An open upload has not taken it.
std::optional<pb::Job> Import::admit_jobs(std::span<StoredRecord> unheard, const pb::Job* listed,
                                          std::vector<StoredRecord>& counted) {
  std::optional<pb::Job> own;
  if (const auto ends = ends_of_chains(counted); !ends.empty()) own = ends.front();
  if (listed && listed->state() != pb::UPLOADING && (!own || continues(*listed, *own))) own = *listed;

  const std::string id = unheard.front().job.id();
  const bool has_new_owner = reused_names_.contains(owner_of(id));
  std::vector<pb::Job> rivals;
  for (const pb::Job& imported : ends_of_chains(unheard)) {
    pb::Job as_of_now = with_its_pin(imported, unheard);
    if (inheritance_.served_at_s > 0) control::make_up_for_outage_so_far(as_of_now, inheritance_.served_at_s);
    const Fate fate = fate_of(as_of_now, own ? &*own : nullptr, has_new_owner);
    if (fate == Fate::known || is_void(imported, unheard, own)) continue;
    if (fate == Fate::added) {
      std::ranges::copy_if(unheard, std::back_inserter(counted), [&](const StoredRecord& record) {
        return !is_of_shares(record) && continues(imported, record.job);
      });
      own = imported;
    } else if (own || imported.state() != pb::DELETED) {
      rivals.push_back(with_its_pin(imported, unheard));
    }
  }
  if (!rivals.empty())
    conflicts_.push_back({own.value_or(pb::Job()), std::move(rivals)}), conflicts_.back().kept.set_id(id);
  return own;
}

// The records that no root lists include those that were written too late, of which no client has heard, and
// whose data the cluster has collected since. One whose data is gone counts only on an imported disk, and
// never takes the place of a job that can still be solved.
bool Import::is_void(const pb::Job& job, std::span<const StoredRecord> unheard,
                     const std::optional<pb::Job>& own) {
  const auto is_brought = [&](const StoredRecord& record) {
    const auto& holders = record.block.holders;  // none if it is only in pieces
    const auto is_imported = [&](const std::string& name) { return inheritance_.imports.contains(name); };
    return !is_of_shares(record) && continues(job, record.job) &&
           (holders.empty() || std::ranges::any_of(holders, is_imported));
  };
  const bool is_solved = job.state() == pb::SOLVED;
  if (std::ranges::any_of(unheard, is_brought) &&
      !(is_solved && own && !control::has_ended(own->state()) && fate_of(job, &*own, false) == Fate::added))
    return false;
  if (!is_solved && control::has_ended(job.state())) return true;
  const pb::Blob& data = is_solved ? job.result() : job.rhs();
  return !is_readable(data);
}

bool Import::is_readable(const pb::Blob& blob) {
  if (!parse_bucket_name(blob.bucket())) return false;
  const auto found = store_.quorum_inventory(blob.bucket(), inheritance_.witnesses).value();
  return std::ranges::all_of(blocks_of(blob), [&](const store::BlockId& block) {
    return std::ranges::count(found, block, &store::Holding::id) > 0;
  });
}

// The coordinator's next look finds out whether the imported disks have their parts.
void Import::doubt_lost_matrices() {
  for (const auto& [id, matrix] : control::MatrixTable(inheritance_.etcd).list()) {
    if (!matrix.record || matrix.record->state() != pb::Matrix::LOST) continue;
    const std::string record = control::encode(control::with_loss_in_doubt(*matrix.record));
    const std::string mark = control::eviction_key(id, control::upload_of(matrix.record->stored()));
    inheritance_.etcd
        .commit({.puts = {{control::record_key(id), record}}, .erasures = {control::KeyRange::only(mark)}})
        .value();
  }
}

// The two sides have parted at the last record before theirs that the cluster knows. Whoever was a reader
// then, and is none in theirs, has lost that share. The cluster's own later ones stay.
void Import::admit_shares(std::span<const StoredRecord> unheard, const pb::Job& job,
                          std::vector<StoredRecord>& counted) {
  std::vector<StoredRecord> known, theirs;
  std::ranges::copy_if(counted, std::back_inserter(known), is_of_shares);
  std::ranges::copy_if(unheard, std::back_inserter(known), [&](const StoredRecord& record) {
    return record.stamp.superseded_in() != 0 &&
           control::descends_from(inheritance_.line, record.stamp.superseded_in());
  });
  std::ranges::copy_if(unheard, std::back_inserter(theirs), [&](const StoredRecord& record) {
    const auto covers_it = [&](const StoredRecord& own) {
      return own.stamp.generation() == record.stamp.generation() &&
             own.stamp.revision() >= record.stamp.revision();
    };
    return is_of_shares(record) && is_same_job(record.job, job) && std::ranges::none_of(known, covers_it);
  });
  if (theirs.empty()) return;

  const auto names = [&](const StoredRecord* shares, const std::string& reader) {
    return shares && std::ranges::count(control::readers_on_record(shares->job, job), reader) > 0;
  };
  const StoredRecord* ours = latest_before(kEver, counted, job);
  const StoredRecord* their_last = latest_before(kEver, theirs, job);
  const StoredRecord* basis = ours ? ours : their_last;
  pb::Job merged = control::turned_to(basis->job, job);
  const control::Ballot doubt = inheritance_.doubt.since();
  if (basis->stamp.generation() < doubt) control::remove_all_readers(merged);
  if (const auto own = table_.find(job.id());
      own != table_.end() && is_same_job(own->second, job) &&
      (!ours || own->second.pin().changed_at_s() > merged.pin().changed_at_s())) {
    own->second.has_pin() ? void(*merged.mutable_pin() = own->second.pin()) : merged.clear_pin();
  }
  pb::Pin pin = their_last->job.pin();
  // The Restorer does the same for the jobs whose endings are new to the cluster.
  const auto listed = table_.find(job.id());
  const StoredRecord* parted_at = latest_before(their_last->stamp.revision(), known, job);
  if (listed != table_.end() && control::has_ended(listed->second.state()) &&
      pin.changed_at_s() > (parted_at ? parted_at->job.pin().changed_at_s() : 0))
    pin.set_until_s(end_without_absence_s(job, pin, inheritance_.served_at_s));
  merge_pin_into(merged, job, pin);
  for (const StoredRecord& record : theirs) {
    const StoredRecord* common = latest_before(record.stamp.revision(), known, job);
    for (const std::string& reader : control::readers_on_record(merged, job)) {
      // The job's subject may have changed since, and have taken its readers along.
      const bool has_ended =
          common && (names(common, reader) ? !names(&record, reader)
                                           : control::has_reader(common->job, reader) &&
                                                 !control::has_reader(record.job, reader) &&
                                                 std::ranges::count(job.shared_with(), reader) == 0);
      const bool was_given_again = common && common->stamp.generation() < doubt;
      if (ours ? has_ended && !was_given_again : !control::has_reader(job, reader))
        control::remove_reader(merged, reader);
    }
    keep_as_superseded(store_, record, inheritance_.generation).value();
  }
  if (ours) keep_as_superseded(store_, *ours, inheritance_.generation).value();
  counted.push_back(write_record(store_, inheritance_, merged, kSharesIndex));
}

std::vector<StoredRecord> Import::set_rivals_aside() {
  std::vector<StoredRecord> records;
  for (Conflict& conflict : conflicts_) {
    probe("node.records_conflict");
    for (const pb::Job& rival : conflict.overruled) {
      if (is_spent(rival)) continue;
      const std::string id = as_kept_aside(rival).id();
      if (!is_taken(id)) {
        const auto copy = copy_of(rival);
        if (!copy) continue;
        records.push_back(write_record(store_, inheritance_, *copy, stage_of(copy->state())));
      }
      conflict.kept_as.push_back(id);
    }
    spdlog::warn("The imported job {} cannot have its id. It is kept as: {}", conflict.kept.id(),
                 fmt::join(conflict.kept_as, ", "));
    outcome_.conflicts.push_back(std::move(conflict));
  }
  return records;
}

bool Import::is_taken(const std::string& id) {
  if (table_.contains(id)) return true;
  const auto blocks = store_.quorum_inventory(bucket_name(kRecordKind, id), inheritance_.witnesses).value();
  // Even a void one has just been admitted.
  return !blocks.empty();
}

// Nothing if its x is on workers that have yet to be imported.
std::optional<pb::Job> Import::copy_of(const pb::Job& rival) {
  const pb::Job copy = as_kept_aside(rival);
  if (rival.has_result() && !copy_to(copy.result().bucket(), rival.result())) return std::nullopt;
  if (control::has_ended(rival.state()) && !rival.has_scales()) return copy;
  return copy_to(copy.rhs().bucket(), rival.rhs()) || control::has_ended(rival.state()) ? std::optional(copy)
                                                                                        : std::nullopt;
}

bool Import::copy_to(const std::string& bucket, const pb::Blob& blob) {
  if (!is_readable(blob)) return false;
  const std::vector<store::BlockId> blocks = blocks_of(blob);
  for_each_index(std::ssize(blocks), kBlocksAtOnce, [&](Index i) {
    store_.put({bucket, blocks[i].index, blocks[i].digest}, store_.get(blocks[i]).value()).value();
  }).value();
  return true;
}

StoredRecord write_record(store::Store& store, const control::Inheritance& inheritance, const pb::Job& job,
                          Index index) {
  pb::RecordStamp stamp;
  stamp.set_generation(inheritance.generation);
  if (index == kSharesIndex) stamp.set_revision(inheritance.etcd.commit({})->revision);
  const std::string bytes = record_bytes(job, stamp);
  const store::BlockId block{bucket_name(kRecordKind, job.id()), index, sha256(bytes)};
  const auto receipt = store.put(block, Buffer::copy_of(bytes), {}, {}, store::Redundancy::full,
                                 store::Precedence::may_free_nothing);
  return {{.id = block, .holders = {}, .tolerance = receipt->tolerance}, job, stamp};
}

}  // namespace farsolve::node
