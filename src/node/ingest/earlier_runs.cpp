#include "node/ingest/earlier_runs.hpp"

#include <cmath>

#include "control/jobs/flushed_rows.hpp"
#include "core/api/buckets.hpp"
#include "core/api/job_id.hpp"
#include "core/api/short_disks.hpp"
#include "core/probe.hpp"
#include "node/ingest/marks.hpp"
#include "node/ingest/upload.hpp"
#include "node/room/claims.hpp"

namespace farsolve::node {

void EarlierRuns::note_use(const pb::Job& job, const std::string& run) {
  const double now_s = this_runtime().cluster_time_s();
  const auto due_in = [&](const pb::Job& of) -> const pb::Upload* {
    const auto own = std::ranges::find(of.uploads(), run, &pb::Upload::run);
    if (own == of.uploads().end() || !control::keeps_flushed_rows(of, own->number())) return nullptr;
    const Seconds idle =
        std::min(Seconds(std::abs(now_s - own->used_at_s())), std::chrono::abs(age_of(*own)));
    return idle > touch_interval(settings_) ? &*own : nullptr;
  };
  if (job.uploads_size() < 2 || !due_in(job)) return;
  // The next request tries again.
  std::ignore = table_.update(job.id(), [&](pb::Job& latest) -> Status {
    if (const pb::Upload* own = due_in(latest))
      change_upload(latest, own->number(), [&](pb::Upload& upload) { upload.set_used_at_s(now_s); });
    return {};
  });
}

Error EarlierRuns::wait(const pb::Job& job, const std::string& run, Error shortage) {
  const std::vector<const pb::Upload*> others = flushed_beside(job, run);
  if (shortage.code != Code::no_space || others.empty()) return shortage;
  for (const pb::Upload* idle : others) {
    if (!has_expired(*idle)) continue;
    probe("node.run_expired");
    end_if(job.id(), [&](const pb::Upload& upload) {
      return upload.number() == idle->number() && upload.used_at_s() == idle->used_at_s();
    });
  }
  // Clients stop waiting at those words, and these rows will go.
  const std::string hopeless = fmt::format(" ({})", kFilledByPins);
  if (shortage.message.ends_with(hopeless))
    shortage.message.resize(shortage.message.size() - hopeless.size());
  shortage.message += fmt::format(
      ". Another run's rows stay until they have been idle for {:g} s. If you no longer need them, end that "
      "run: farsolve cancel {} --run {}",
      settings_.upload_expiry_s, own_id(job.id()), others.front()->run());
  return shortage;
}

bool EarlierRuns::has_expired(const pb::Upload& upload) {
  const Seconds longest_gap = 4 * lapse_after(settings_);
  std::erase_if(idleness_, [&](const auto& entry) { return now() - entry.second.seen_at > longest_gap; });
  const Idleness fresh{upload.used_at_s(), now(), now()};
  Idleness& known = idleness_.try_emplace({upload.run(), upload.number()}, fresh).first->second;
  if (known.used_at_s != upload.used_at_s()) known = fresh;
  known.seen_at = now();
  return now() - known.since > Seconds(settings_.upload_expiry_s) + touch_interval(settings_);
}

void EarlierRuns::end(const std::string& id, const std::string& run) {
  end_if(id, [&](const pb::Upload& upload) { return upload.run() == run; });
  if (table_.get(id)->state() != pb::UPLOADING)
    throw Failure(error(Code::conflict, "job {} is no longer uploading, so it has no run to end", id));
}

void EarlierRuns::end_if(const std::string& id, const std::function<bool(const pb::Upload&)>& goes) {
  std::optional<std::uint64_t> ended;
  const auto end_one = [&](pb::Job& job) -> Status {
    const auto found = std::ranges::find_if(job.uploads(), goes);
    if (job.state() != pb::UPLOADING || found == job.uploads().end()) return {};
    ended = found->number();
    return capture([&] { end_upload(job, *ended); });
  };
  table_.update(id, end_one).value();
  if (!ended) return;
  for (const auto kind : {"matrix", "rhs"}) store_.reconsider(bucket_name(kind, id, *ended));
  Mark::aborted(id, *ended).put(store_);
}

}  // namespace farsolve::node
