#include "node/jobs/restoration.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "control/etcd/keys.hpp"
#include "control/etcd/pins_key.hpp"
#include "control/jobs/awaiting_owner.hpp"
#include "control/jobs/job_record.hpp"
#include "control/jobs/matrix_findings.hpp"
#include "control/jobs/pins.hpp"
#include "control/jobs/readers.hpp"
#include "core/probe.hpp"
#include "core/unknown_fields.hpp"
#include "core/validation.hpp"
#include "node/jobs/ended_shares.hpp"
#include "node/jobs/import.hpp"
#include "node/jobs/lasting_keys.hpp"
#include "node/jobs/shape.hpp"
#include "node/jobs/table_check.hpp"

namespace farsolve::node {
namespace {

using control::continues;

constexpr Index kWidth = 16;
constexpr Index kBucketsPerRound = 64, kRoundsAtOnce = 8;

// What a record of the job in that state has told clients.
std::uint64_t item_of(const pb::Job& job, pb::JobState state) {
  const std::uint64_t input =
      checksum(job.input_digest(), checksum(fmt::format("{} {}", int(state), job.id())));
  return state == pb::SOLVED ? checksum(job.result_sha256(), input) : input;
}

const StoredRecord& latest_of(std::span<const StoredRecord> records) {
  return *std::ranges::max_element(records, {},
                                   [](const StoredRecord& record) { return record.stamp.revision(); });
}

// Whether the table says that this record, or a later one of the same job, was confirmed.
bool vouches_for(const pb::Job* listed, const pb::Job& record) {
  return listed && listed->recorded_state() != pb::UPLOADING && continues(*listed, record) &&
         stage_of(listed->recorded_state()) >= stage_of(record.state());
}

// Its owner's repeat writes a second record, without the mark. One from before the restore proves nothing.
bool has_stopped_awaiting_owner(std::span<const StoredRecord> records, const pb::Job& job) {
  const auto is_its_own = [&](const StoredRecord& record) {
    return record.job.state() == pb::QUEUED && is_same_job(record.job, job);
  };
  std::optional<control::Ballot> marked_in, unmarked_in;
  for (const StoredRecord& record : records | std::views::filter(is_its_own)) {
    auto& latest = record.job.awaits_owner() ? marked_in : unmarked_in;
    latest = std::max(latest.value_or(0), record.stamp.generation());
  }
  return marked_in && unmarked_in >= marked_in;
}

// A job of an impossible shape must neither reach the queue nor keep the others from being restored.
pb::Job job_of(pb::Job record) {
  record.clear_recorded_in_era();
  if (record.awaits_owner() && record.state() == pb::QUEUED) control::await_owner(record);
  const Status possible = check_shape(shape_of(record));
  if (possible || control::has_ended(record.state())) return record;
  probe("node.impossible_record");
  record.set_state(pb::FAILED);
  record.set_reason("its record is damaged: " + possible.error().message);
  return record;
}

class Restorer {
 public:
  Restorer(store::Store& store, const control::Inheritance& inheritance, const control::Names& reused_names)
      : store_(store),
        inheritance_(inheritance),
        table_(inheritance.etcd),
        import_(store, inheritance, reused_names, listed_, outcome_) {}

  Restoration run() {
    for (std::vector<pb::Job> all = table_.list().value(); pb::Job & job : all) {
      // Its record may be on none but absent workers.
      if (job.recorded_state() != pb::UPLOADING) items_[job.id()] = item_of(job, job.recorded_state());
      listed_[job.id()].Swap(&job);
    }
    check_table(table_, listed_);
    if (is_in_doubt(control::last_of(inheritance_.line))) end_listed_shares();
    side_by_side([&] { read_all_records(); }, [&] { restore_lasting_keys(store_, inheritance_); });
    if (!inheritance_.imports.empty()) import_.doubt_lost_matrices();
    for (StoredRecord& record : import_.set_rivals_aside()) enter(record, nullptr);
    std::ranges::sort(
        jobs_, {}, [](const pb::Job& job) { return std::pair(job.timing().acknowledged_at_s(), job.id()); });
    inheritance_.etcd.commit({.erasures = {control::KeyRange::only(control::kMatricesAgreeKey)}}).value();
    doubt_what_the_table_has_missed();
    restore_time_of_service();
    table_.begin_generation(control::number_of(inheritance_.generation)).value();
    // A job gets its readers with its first write, since the next founding may ask table_is_later_than().
    for (pb::Job& job : jobs_) {
      if (set_readers_.contains(job.id())) set_readers_.at(job.id())(job).value();
    }
    std::vector<std::string> imported;
    for (const pb::Job& job : jobs_) {
      const auto own = listed_.find(job.id());
      const bool is_new = own == listed_.end() ||
                          (control::has_ended(job.state()) && !control::has_ended(own->second.state()));
      if (!inheritance_.imports.empty() && is_new) imported.push_back(job.id());
    }
    table_.restore_all(std::move(jobs_)).value();
    amend({set_readers_.begin(), set_readers_.end()});
    amend(amendments_);
    make_up_for_absence(imported);
    for (const auto& [id, item] : items_) outcome_.items.push_back(item);
    return std::move(outcome_);
  }

 private:
  using Amendments = std::vector<std::pair<std::string, control::JobTable::Change>>;

  void amend(const Amendments& amendments) {
    for_each_index(std::ssize(amendments), kWidth, [&](Index i) {
      table_.update(amendments[i].first, amendments[i].second).value();
    }).value();
  }

  // Nobody could use or renew those jobs' pins since their workers last served.
  void make_up_for_absence(const std::vector<std::string>& ids) {
    if (ids.empty() || inheritance_.served_at_s == 0) return;
    for_each_index(std::ssize(ids), kWidth, [&](Index i) {
      const pb::Job job =
          control::rewrite_job(inheritance_.etcd, ids[i], {}, [&](control::Draft& draft) {
            control::make_up_for_outage_so_far(control::existing(draft, ids[i]), inheritance_.served_at_s);
          }).value();
      if (!job.has_pin()) return;
      const StoredRecord record =
          write_record(store_, inheritance_, control::record_of_shares(job), kSharesIndex);
      outcome_.items.push_back(item_of(record));
    }).value();
  }

  // Before those jobs are entered, since a later founding could not tell them any more.
  void doubt_what_the_table_has_missed() {
    std::vector<const pb::Job*> missed = pinned_since_;
    for (const pb::Job& job : jobs_) {
      const auto own = listed_.find(job.id());
      if (job.state() != pb::DELETED && (own == listed_.end() || !continues(own->second, job)))
        missed.push_back(&job);
    }
    if (missed.empty()) return;
    std::set<std::string> with_losses;
    for (const auto& [id, matrix] : table_.matrices().list()) {
      if (!matrix.evicted_patches.empty() || (matrix.record && matrix.record->state() != pb::Matrix::WHOLE))
        with_losses.insert(id);
    }
    std::set<std::pair<std::string, std::vector<std::uint64_t>>> done;
    for (const pb::Job* job : missed) {
      if (with_losses.contains(control::matrix_id_of(*job)) &&
          done.emplace(job->matrix().bucket(), control::patches_of(*job)).second)
        control::doubt_losses(inheritance_.etcd, *job);
    }
  }

  void restore_time_of_service() {
    if (std::ranges::any_of(jobs_, control::pins_matrix) ||
        std::ranges::any_of(std::views::values(listed_), control::pins_matrix))
      inheritance_.etcd.commit({.puts = {{control::kPinsKey, ""}}}).value();
    if (inheritance_.served_at_s == 0) return;
    // The age of an old database is no outage. Imported workers know only of their own service.
    const auto listed_s = table_.matrices().served_at();
    if (listed_s && (!inheritance_.imports.empty() || *listed_s >= inheritance_.served_at_s)) return;
    const std::string time = fmt::format("{:.3f}", inheritance_.served_at_s);
    inheritance_.etcd.commit({.puts = {{control::kServedAtKey, time}}}).value();
  }

  // Of the shares that this generation had.
  bool is_in_doubt(control::Ballot generation) const { return generation < inheritance_.doubt.since(); }

  void end_listed_shares() {
    Amendments endings;
    for (auto& [id, job] : listed_) {
      if (!control::has_any_reader(job)) continue;
      control::remove_all_readers(job);
      endings.emplace_back(id, [](pb::Job& stored) { return control::remove_all_readers(stored), Status(); });
    }
    amend(endings);
  }

  bool counts(const StoredRecord& record) const {
    return record.stamp.superseded_in() == 0 &&
           inheritance_.counts(record.stamp.generation(), item_of(record));
  }

  // Disks that have gone back to copies may have only an earlier record than the one that the root lists.
  bool is_of_job_in_root(const StoredRecord& record) const {
    const auto is_listed = [&](pb::JobState state) {
      return std::ranges::binary_search(inheritance_.earlier.items(), item_of(record.job, state));
    };
    if (is_of_shares(record)) return false;
    return is_listed(pb::DELETED) ||
           (record.job.state() == pb::QUEUED && (is_listed(pb::FAILED) || is_listed(pb::CANCELLED)));
  }

  // A record that is not whole was never finished, so no client has seen it.
  void read_all_records() {
    const auto& witnesses = inheritance_.witnesses;
    const std::vector<std::string> buckets = store_.buckets(bucket_name(kRecordKind, ""), witnesses).value();
    for_each_index(ceil_div(std::ssize(buckets), kBucketsPerRound), kRoundsAtOnce, [&](Index round) {
      const auto rest = std::span(buckets).subspan(round * kBucketsPerRound);
      const auto found =
          store_.quorum_inventories(rest.first(std::min(kBucketsPerRound, std::ssize(rest))), witnesses)
              .value();
      for_each_index(std::ssize(found), kWidth, [&](Index i) {
        if (!found[i].empty()) take(read_records(store_, found[i]));
      }).value();
    }).value();
  }

  // Nothing if the id is free or spent.
  std::optional<pb::Job> own_job(std::vector<StoredRecord> records, const pb::Job* listed) const {
    std::erase_if(records,
                  [&](const StoredRecord& record) { return is_of_shares(record) || !counts(record); });
    sort_by_precedence(records);
    if (records.empty() || is_spent(records.front().job) || (listed && listed->state() == pb::DELETED))
      return std::nullopt;
    const pb::Job* latest = &records.front().job;
    for (const StoredRecord& record : records) {
      if (!is_spent(record.job) && is_same_job(record.job, *latest) && continues(record.job, *latest))
        latest = &record.job;
    }
    return *latest;
  }

  // The records of one id.
  void take(std::vector<StoredRecord> records) {
    const auto entry = listed_.find(records.front().job.id());
    const pb::Job* listed = entry == listed_.end() ? nullptr : &entry->second;
    const bool has_record = std::ranges::any_of(
        records, [&](const auto& record) { return !is_of_shares(record) && counts(record); });
    const auto own = inheritance_.imports.empty() ? std::nullopt : own_job(records, listed);
    const auto unheard = std::ranges::stable_partition(records, [&](const StoredRecord& record) {
      // A root lists a record by its input and x, which another submission of the same numbers has too.
      if (own && !is_of_shares(record) && !is_spent(record.job) && !is_same_job(record.job, *own) &&
          continues(*own, record.job))
        return false;
      return counts(record) || (!has_record && !listed && is_of_job_in_root(record));
    });
    std::vector<StoredRecord> others(unheard.begin(), unheard.end());
    records.erase(unheard.begin(), unheard.end());
    if (!others.empty())
      inheritance_.imports.empty() ? probe("node.void_record_passed_over")
                                   : import_.admit(std::move(others), listed, records);
    const auto shares = std::ranges::stable_partition(records, std::not_fn(is_of_shares));
    const pb::Job* job =
        shares.begin() == records.begin() ? listed : settle({records.begin(), shares.begin()}, listed);
    if (!job && !shares.empty()) job = enter_lost_upload(latest_of(shares).job);
    if (job && !shares.empty()) settle_shares(shares, *job, listed);
  }

  const pb::Job* enter_lost_upload(const pb::Job& shares) {
    const auto job = control::stand_in_for_lost_upload(shares);
    return job ? &jobs_.emplace_back(*job) : nullptr;
  }

  // The records that count form one chain, of which the last is kept. Only data formats 1 and 2 bring rivals.
  // Of those, the one that is being served wins.
  const pb::Job* settle(std::span<StoredRecord> records, const pb::Job* listed) {
    sort_by_precedence(records);
    std::ranges::stable_partition(
        records, [&](const StoredRecord& record) { return vouches_for(listed, record.job); });
    const StoredRecord* kept = &records.front();
    std::vector<pb::Job> overruled;
    bool is_contested = false;
    for (const StoredRecord& record : records) {
      if (!continues(kept->job, record.job))
        continues(record.job, kept->job) ? void(kept = &record) : overruled.push_back(record.job);
      is_contested |= record.job.contested() && record.job.input_digest() == kept->job.input_digest();
    }
    // If its writer stopped halfway, a covered fault can take it. Then the earlier ones must still count.
    const Index tolerance = kept->block.tolerance;
    for (const StoredRecord& record : records) {
      if (tolerance < std::min(inheritance_.most_lost, record.block.tolerance) &&
          continues(kept->job, record.job))
        outcome_.items.push_back(item_of(record));
    }
    // Its acknowledgement does not tell its x, and so could not be found by is_of_job_in_root().
    if (kept->job.state() == pb::SOLVED) outcome_.items.push_back(item_of(kept->job, pb::QUEUED));
    const std::string& id = kept->job.id();
    if (is_contested)
      amendments_.emplace_back(id, [](pb::Job& job) { return job.set_contested(true), Status(); });
    if (has_stopped_awaiting_owner(records, kept->job))
      amendments_.emplace_back(id, control::stop_awaiting_owner);
    if (!overruled.empty()) {
      probe("node.records_conflict");
      spdlog::error("Job {} has conflicting records, and one is kept", id);
      outcome_.conflicts.push_back({kept->job, std::move(overruled)});
    }
    if (listed && continues(*listed, kept->job))
      check_against_records(*listed, records, kept->block.id.index);
    return enter(*kept, listed);
  }

  // Returns the job that the table will have.
  const pb::Job* enter(const StoredRecord& record, const pb::Job* listed) {
    if (vouches_for(listed, record.job)) return listed;
    items_[record.job.id()] = item_of(record);
    pb::Job& job = jobs_.emplace_back(job_of(record.job));
    // Its writer may have stopped halfway. Then it is written again before a client sees it.
    if (record.block.tolerance < inheritance_.most_lost) {
      probe("node.record_to_be_finished");
      job.clear_recorded_state();
    } else if (listed && continues(*listed, job) && stage_of(listed->state()) == stage_of(job.state())) {
      amendments_.emplace_back(job.id(), [state = job.recorded_state()](pb::Job& stored) {
        return stored.set_recorded_state(state), Status();
      });
    }
    return listed && continues(*listed, job) ? listed : &record.job;
  }

  // The latest record decides, but a share that the table has ended since stays ended: on full disks that may
  // not be on record for long.
  void settle_shares(std::span<const StoredRecord> records, const pb::Job& job, const pb::Job* listed) {
    const StoredRecord& latest = latest_of(records);
    if (job.state() == pb::DELETED || latest.job.timing().created_at_s() != job.timing().created_at_s())
      return;
    outcome_.items.push_back(item_of(latest));
    if (latest.job.has_pin()) amendments_.emplace_back(job.id(), control::restoring(latest.job.pin()));
    if (listed && latest.job.pin().changed_at_s() > listed->pin().changed_at_s())
      pinned_since_.push_back(listed);
    pb::Job wanted = control::turned_to(latest.job, job);
    if (is_in_doubt(latest.stamp.generation())) control::remove_all_readers(wanted);
    if (inheritance_.doubt.since() == 0) control::resume_readers(wanted);
    if (drop_former_readers(wanted, latest, listed)) {
      // The record that says so may have gone with workers that are given up, and the table may go next.
      const auto written = capture([&] { return write_record(store_, inheritance_, wanted, kSharesIndex); });
      if (written) outcome_.items.push_back(item_of(written.value()));
    }
    const auto set_readers = [wanted](pb::Job& stored) {
      *stored.mutable_shared_with() = wanted.shared_with();
      *stored.mutable_suspended_readers() = wanted.suspended_readers();
      if (wanted.other_readers().empty()) stored.clear_other_readers();
      return Status();
    };
    pb::Job changed = job;
    set_readers(changed).value();
    if (changed.SerializeAsString() != job.SerializeAsString()) set_readers_[job.id()] = set_readers;
  }

  // Returns whether the record names any.
  bool drop_former_readers(pb::Job& shares, const StoredRecord& record, const pb::Job* listed) {
    const control::Users readers = control::readers_on_record(shares, shares);
    const auto has_ended = [&](const std::string& reader) {
      const pb::EndedShare own = ended_share(shares.id(), reader, 0);
      return std::ranges::any_of(inheritance_.ended_shares, [&](const pb::EndedShare& ended) {
        return ended.job() == own.job() && ended.reader() == own.reader() &&
               ended.revision() > record.stamp.revision();
      });
    };
    if (control::has_any_reader(shares) && has_ended(kEveryReader))
      return control::remove_all_readers(shares), true;
    const control::Users in_table = listed ? control::readers_on_record(*listed, *listed) : readers;
    const auto is_unlisted = [&](const std::string& reader) {
      return std::ranges::count(in_table, reader) == 0;
    };
    const bool goes_by_table = std::ranges::any_of(readers, is_unlisted) && table_is_later_than(record);
    bool any = false;
    for (const std::string& reader : readers) {
      if ((goes_by_table && is_unlisted(reader)) || has_ended(reader))
        control::remove_reader(shares, reader), any = true;
    }
    return any;
  }

  // A record of an earlier generation was entered when the table's own was founded.
  bool table_is_later_than(const StoredRecord& shares) {
    const control::Fence then{.ballot = shares.stamp.generation()}, own{.ballot = inheritance_.generation};
    if (then.ballot != control::last_of(inheritance_.line)) return true;
    const control::Read job{control::KeyRange::only(control::kJobs.key(shares.job.id()))};
    return own.raw(inheritance_.etcd.commit({.reads = {job}})->single(0).modified) >
           then.raw(control::Revision(shares.stamp.revision()));
  }

  store::Store& store_;
  const control::Inheritance& inheritance_;
  control::JobTable table_;
  std::map<std::string, pb::Job> listed_;
  std::map<std::string, std::uint64_t> items_;  // by id
  std::vector<pb::Job> jobs_;                   // to be entered
  std::vector<const pb::Job*> pinned_since_;    // of the listed
  std::map<std::string, control::JobTable::Change> set_readers_;
  Amendments amendments_;
  Restoration outcome_;
  Import import_;
};

}  // namespace

std::vector<StoredRecord> read_records(store::Store& store, const std::vector<store::Holding>& blocks) {
  std::vector<StoredRecord> records(blocks.size());
  for_each_index(std::ssize(blocks), kWidth, [&](Index i) {
    auto& [block, job, stamp] = records[i];
    block = blocks[i];
    const auto bytes = store.get(block.id, block.holders);
    const std::string_view fields = bytes ? unstamped(bytes->view(), block.id.bucket).value() : "";
    if (!bytes || !parse_bounded(fields, job) || !parse_bounded(fields, stamp))
      throw Failure(error(Code::unavailable, "the record in {} cannot be read now", block.id.bucket));
    drop_stamps(job), stamp.DiscardUnknownFields();
  }).value();
  return records;
}

Status keep_as_superseded(store::Store& store, StoredRecord record, control::Ballot generation) {
  record.stamp.set_superseded_in(generation);
  const std::string bytes = record_bytes(record.job, record.stamp);
  const store::BlockId block{record.block.id.bucket, kSharesIndex, sha256(bytes)};
  return capture([&] { store.put(block, Buffer::copy_of(bytes)).value(); });
}

std::uint64_t item_of(const StoredRecord& record) {
  return is_of_shares(record) ? checksum(record.block.id.digest) : item_of(record.job, record.job.state());
}

void sort_by_precedence(std::span<StoredRecord> records) {
  std::ranges::stable_sort(records, std::greater(), [](const StoredRecord& record) {
    const pb::Job& job = record.job;
    const double time_s =
        control::has_ended(job.state()) ? job.timing().ended_at_s() : job.timing().acknowledged_at_s();
    return std::tuple(record.stamp.generation(), job.recorded_in_era(), job.state() != pb::DELETED, -time_s);
  });
}

Restoration restore_jobs(store::Store& store, const control::Inheritance& inheritance,
                         const control::Names& reused_names) {
  return Restorer(store, inheritance, reused_names).run();
}

}  // namespace farsolve::node
