// The job table's lists of unfinished jobs, whose cost does not grow with the finished ones.
#include <algorithm>
#include <ranges>

#include "control/etcd/keys.hpp"
#include "control/jobs/fair_queue.hpp"
#include "control/jobs/job_table.hpp"
#include "control/jobs/quota.hpp"
#include "core/api/dtype.hpp"
#include "core/api/job_id.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

// Parity that has not come by then waits for an operator, and holds nobody up.
constexpr Seconds kLongestOwed{900};

Result<std::vector<std::string>> names_in(KeyValue& etcd, const Folder& folder) {
  return capture([&] {
    const Outcome seen = etcd.peek({{folder.all()}}).value();
    std::vector<std::string> names;
    for (const Entry& entry : seen.reads[0]) names.push_back(folder.name(entry));
    return names;
  });
}

Bytes stored_size_of_shared(const pb::Claim& claim) {
  return claim.shared_coded_size() > 0 ? std::min(claim.shared_coded_size(), claim.shared_size())
                                       : claim.shared_size();
}

}  // namespace

Outcome JobTable::read(const std::vector<Read>& reads, Freshness freshness) {
  if (freshness == Freshness::confirmed) return etcd_.commit({.reads = reads}).value();
  return (freshness == Freshness::hint ? etcd_.peek(reads) : etcd_.recall(reads)).value();
}

Result<std::vector<QueuePlace>> JobTable::queue(Freshness freshness,
                                                const std::set<std::string>& about_to_start) {
  return capture([&] {
    std::vector<Read> reads{{kQueue.all()}, {kUploads.all()}, {kEnded.all()}};
    for (const std::string& id : about_to_start | std::views::take(2 * kMostJobsInAWrite))
      reads.push_back({KeyRange::only(kJobs.key(id))});
    if (!about_to_start.empty())
      reads.insert(reads.end(), {{KeyRange::only(kCoordinatorKey)}, {KeyRange::only(kEpochKey)}});
    Outcome seen = read(reads, freshness);
    return fair_order(std::move(seen.reads[0]), seen.reads[1], std::move(seen.reads[2]));
  });
}

Result<std::vector<pb::Job>> JobTable::paused() {
  return capture([&] {
    std::vector<pb::Job> jobs;
    const Outcome seen = etcd_.peek({{kQueue.all()}}).value();
    for (const Entry& entry : seen.reads[0]) {
      if (decode<pb::JobSummary>(entry).paused()) jobs.push_back(peek(kQueue.name(entry)).value());
    }
    std::erase_if(jobs, std::not_fn(is_paused));
    return jobs;
  });
}

Result<std::vector<std::string>> JobTable::provisional() { return names_in(etcd_, kProvisional); }

Result<std::vector<std::string>> JobTable::unrecorded() { return names_in(etcd_, kUnrecorded); }

Status JobTable::touch(const std::string& id, Seconds leeway) {
  return capture([&] {
    const std::string key = kUploads.key(id);
    const std::vector<Read> reads{{KeyRange::only(key)}};
    const Instant began = now();
    std::erase_if(touches_, [&](const auto& touch) { return began - touch.second.seen_at >= leeway; });
    if (const auto known = touches_.find(id); known != touches_.end()) {
      const Revision earlier = known->second.revision;
      if (const Revision latest = etcd_.peek(reads).value().single(0).modified; latest > earlier)
        return void(touches_[id] = {latest, began});
    }
    const Entry listing = etcd_.commit({.reads = reads}).value().single(0);
    if (listing.modified == 0) return;
    // If the condition fails, somebody else has touched the upload or ended it, which is as good.
    const Transaction touch{
        .conditions = {{key, listing.modified}}, .puts = {{key, listing.value}}, .reads = reads};
    const Revision touched = etcd_.commit(touch).value().single(0).modified;
    touches_[id] = {touched, began};
  });
}

Result<std::vector<Upload>> JobTable::uploads(Freshness freshness) {
  return capture([&] {
    const Outcome seen = read({{kUploads.all()}}, freshness);
    std::vector<Upload> uploads;
    for (const Entry& entry : seen.reads[0])
      uploads.push_back({kUploads.name(entry), entry.modified, decode<pb::JobSummary>(entry).claim()});
    return uploads;
  });
}

Result<DiskDemand> JobTable::disk_demand(Freshness freshness) {
  return capture([&] {
    Outcome seen = read({{kUploads.all()}, {kQueue.all()}, {kServed.all()}, {kProvisional.all()}}, freshness);
    DiskDemand disk_demand{.uploads = fair_uploads(std::move(seen.reads[0]), seen.reads[2])};
    for (const Entry& entry : seen.reads[1]) {
      const auto summary = decode<pb::JobSummary>(entry);
      // A provisional job that the disks cannot hold asks nothing of them.
      if (summary.claim().state() == pb::Claim::LAPSED) continue;
      disk_demand.acknowledged.push_back(summary.claim());
      disk_demand.matrix_sizes.push_back(matrix_size_of(summary.outline()));
    }
    for (const Entry& entry : seen.reads[3]) {
      const auto summary = decode<pb::JobSummary>(entry);
      if (summary.has_claim() &&
          Seconds(this_runtime().confirmed_time_s() - summary.outline().timing().ended_at_s()) < kLongestOwed)
        disk_demand.owed_parity[summary.claim().shared_bucket()] = stored_size_of_shared(summary.claim());
    }
    return disk_demand;
  });
}

Result<pb::Charge> JobTable::usage(const std::string& user) {
  return capture([&] { return usage_of(etcd_, user); });
}

Status JobTable::expire(const Upload& upload) {
  require(upload.touched > 0, "only a listed upload expires");
  // The acknowledgement erases the listing, so it and the expiry cannot both happen.
  const std::string listing = kUploads.key(upload.id);
  Transaction expiry{.conditions = {{listing, upload.touched}},
                     .erasures = {KeyRange::only(listing), KeyRange::only(kJobs.key(upload.id)),
                                  KeyRange::only(charge_key(upload.id))}};
  if (const auto matrix = parse_bucket_name(upload.claim.shared_bucket()))
    expiry.erasures.push_back(KeyRange::only(use_key(matrix->job_id, upload.id)));
  return capture([&] { etcd_.commit(expiry).value(); });
}

}  // namespace farsolve::control
