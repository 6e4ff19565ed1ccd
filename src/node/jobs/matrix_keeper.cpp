#include "node/jobs/matrix_keeper.hpp"

#include <algorithm>
#include <set>

#include "control/jobs/outlasted_uses.hpp"
#include "control/jobs/pins.hpp"
#include "core/api/parts.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "store/coding/cluster_map.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kLookInterval{2}, kRestAfterSweep{10}, kExpiryInterval{120}, kRoutineSweep{3600};
constexpr Index kInventoriesAtOnce = 4;

bool has_gaps(const std::string& bucket, Index parts, store::Store& store,
              const std::vector<std::string>& witnesses) {
  const auto holdings = store.quorum_inventory(bucket, witnesses, store::Pin::no).value();
  std::set<Index> readable;
  for (const store::Holding& holding : holdings) {
    if (is_below(holding.id.index, parts)) readable.insert(holding.id.index);
  }
  return std::ssize(readable) < parts;
}

bool has_gaps(const pb::Matrix& record, store::Store& store, const std::vector<std::string>& witnesses) {
  const Index parts = record.stored().has_computed()
                          ? record.stored().computed().file().digests_size()
                          : matrix::StoredLayout(record.stored(), record.n()).count();
  return has_gaps(record.stored().bucket(), parts, store, witnesses);
}

std::vector<std::string> names_of_the_live(const std::vector<Member>& workers) {
  std::vector<std::string> live;
  for (const Member& worker : workers) {
    if (worker.live) live.push_back(worker.name);
  }
  return live;
}

// While workers are down, only at caches, which may have lost their parity. Only their jobs know their sizes.
void look_at_patches(control::JobTable& table, store::Store& store, const std::vector<Member>& workers,
                     const std::string& id, const control::Matrix& root, const Settings& settings) {
  std::map<std::uint64_t, std::string> jobs;  // one for each patch
  for (const auto& [job, use] : root.uses) {
    for (const std::uint64_t patch : use.patches()) jobs[patch] = job;
  }
  for (const auto& [number, job_id] : jobs) {
    const control::Tenure tenure =
        tenure_of(with_patches(root, {&number, 1}), settings, control::time_for_expiry_s());
    const bool had_gaps = root.unreadable_patches.contains(number);
    if (!tenure.stored || (tenure.is_held() && !had_gaps && !std::ranges::all_of(workers, &Member::live)))
      continue;
    const pb::StoredMatrix matrix = table.peek(job_id)->matrix();
    for (const pb::MatrixPatch& patch : matrix.patched().patches()) {
      if (patch.number() != number || patch.n() == 0) continue;  // a tombstone has only the numbers
      const Index blocks = parts_of(patch, matrix.dtype()).count() + 1;
      if (has_gaps(patch_bucket(matrix, number), blocks, store, names_of_the_live(workers)) != had_gaps)
        table.matrices().record_look_at_patch(id, number, !had_gaps);
    }
  }
}

// Of the same id as the one on record. Only their jobs know their sizes.
void look_at_other_uploads(control::JobTable& table, store::Store& store, const std::vector<Member>& workers,
                           const std::string& id, const control::Matrix& all, const Settings& settings) {
  for (const std::uint64_t upload : uploads_of(all)) {
    if (!all.record || upload == control::upload_of(all.record->stored())) continue;
    const control::Matrix matrix = in_upload(all, upload);
    if (!tenure_of(matrix, settings, control::time_for_expiry_s()).stored) continue;
    for (const auto& [job_id, use] : matrix.uses) {
      const auto job = table.peek(job_id);
      const auto record =
          !job && job.error().code == Code::not_found ? std::nullopt : control::record_by(job.value());
      if (!record) continue;
      const bool has_them = has_gaps(*record, store, names_of_the_live(workers));
      if (has_them != matrix.record->unreadable())
        table.matrices().record_look_at_patch(id, upload, has_them);
      break;
    }
  }
}

struct Look {
  control::SeenMatrix matrix;
  bool has_gaps = false;
};

// By id, those of the `wanted` stored matrices that have gaps, or whose records say so.
std::map<std::string, Look> look_at(control::MatrixTable& matrices, store::Store& store,
                                    const std::vector<Member>& workers, const Settings& settings,
                                    const std::function<bool(const pb::Matrix&)>& wanted) {
  const std::vector<std::string> live = names_of_the_live(workers);
  const auto look = [&](const control::SeenMatrix& matrix) -> std::optional<Look> {
    if (!tenure_of(in_recorded_upload(matrix), settings, control::time_for_expiry_s()).stored ||
        !wanted(*matrix.record))
      return {};
    const bool gapped = has_gaps(*matrix.record, store, live);
    return gapped || matrix.record->unreadable() ? std::optional(Look{matrix, gapped}) : std::nullopt;
  };
  const auto listed = matrices.list();
  const std::vector all(listed.begin(), listed.end());
  std::map<std::string, Look> looks;
  for_each_index(std::ssize(all), kInventoriesAtOnce, [&](Index i) {
    if (!look(all[i].second)) return;
    // It may have been evicted since the listing.
    if (const auto latest = look(matrices.get(all[i].first))) looks[all[i].first] = *latest;
  }).value();
  return looks;
}

// Returns whether all that it has found is on record.
bool sweep(control::JobTable& table, store::Store& store, control::Membership& members,
           const Settings& settings) {
  using Gaps = control::MatrixTable::Gaps;
  control::MatrixTable& matrices = table.matrices();
  const std::vector<Member> workers = members.workers();
  const bool all_are_live = std::ranges::all_of(workers, &Member::live);
  // A cluster that lacks workers has enough to do, and parity makes up for them.
  const auto is_in_doubt = [&](const pb::Matrix& record) {
    return all_are_live || record.durability() < pb::PARITY || record.unreadable();
  };
  const auto looks = look_at(matrices, store, workers, settings, is_in_doubt);
  // A newcomer may have been given the part in between.
  if (members.workers().size() != workers.size()) return false;
  bool recorded = true;
  for (const auto& [id, look] : looks) {
    const Gaps gaps = !look.has_gaps ? Gaps::none
                      : all_are_live ? Gaps::on_all_workers
                                     : Gaps::on_live_workers;
    recorded &= matrices.record_look(id, look.matrix, gaps, settings);
  }
  for (const auto& [id, matrix] : matrices.list()) {
    if (control::is_model_id(id)) matrices.forget_spent_uses(id, settings);
    if (matrix.uses.empty()) matrices.forget_if_unused(id);
    look_at_patches(table, store, workers, id, matrix, settings);
    look_at_other_uploads(table, store, workers, id, matrix, settings);
  }
  return recorded;
}

// No write marks the end of a matrix's time, and the workers' routine questions come at random.
void announce_expiries(control::JobTable& table, store::Store& store, const Settings& settings) {
  const double now_s = control::time_for_expiry_s();
  // The looks overlap, so that a missed one or a new coordinator leaves no gap.
  const double earlier_s = now_s - 3 * kExpiryInterval.count();
  const auto has_changed = [&](const control::Matrix& matrix) {
    return tenure_of(matrix, settings, earlier_s).retention != tenure_of(matrix, settings, now_s).retention;
  };
  for (const auto& [id, matrix] : table.matrices().list()) {
    if (!matrix.record) continue;
    const bool is_unfolded =
        !control::is_model_id(id) && control::fold_outlasted_uses(table.etcd(), id, matrix);
    for (const std::uint64_t upload : uploads_of(matrix)) {
      const control::Matrix one = in_upload(matrix, upload);
      if (is_unfolded || has_changed(one)) store.reconsider(one.record->stored().bucket());
    }
    std::set<std::uint64_t> patches;
    for (const auto& [job, use] : matrix.uses) patches.insert(use.patches().begin(), use.patches().end());
    for (const std::uint64_t patch : patches) {
      if (is_unfolded || has_changed(with_patches(matrix, {&patch, 1})))
        store.reconsider(patch_bucket(matrix.record->stored(), patch));
    }
  }
}

}  // namespace

std::map<std::string, control::SeenMatrix> matrices_with_gaps(control::MatrixTable& matrices,
                                                              store::Store& store,
                                                              const std::vector<Member>& workers,
                                                              const Settings& settings) {
  std::map<std::string, control::SeenMatrix> gapped;
  for (const auto& [id, look] :
       look_at(matrices, store, workers, settings, [](const auto&) { return true; })) {
    if (look.has_gaps) gapped[id] = look.matrix;
  }
  return gapped;
}

void keep_matrices(control::Membership& members, control::JobTable& table, store::Store& store,
                   const Settings& settings) {
  std::uint64_t swept = 0;  // the hash of the membership at the time
  for (Instant swept_at = now(), announced_at = now();; sleep_for(kLookInterval)) {
    if (!members.is_coordinator()) continue;
    const auto restored = capture([&] { return table.make_matrices_agree(); });
    if (now() - announced_at >= kExpiryInterval) {
      announced_at = now();
      std::ignore = capture([&] { announce_expiries(table, store, settings); });
      std::ignore = capture([&] {
        for (const auto& [id, matrix] : table.matrices().list()) {  // they may have been sent again
          if (matrix.unreadable_patches.empty()) continue;
          look_at_patches(table, store, members.workers(), id, matrix, settings);
          look_at_other_uploads(table, store, members.workers(), id, matrix, settings);
        }
      });
    }
    if (!restored || restored.value() || now() - swept_at > kRoutineSweep) swept = 0;
    const std::uint64_t latest = store::ClusterMap(members.workers()).membership_hash();
    if (!restored || swept == latest) continue;
    const auto recorded = capture([&] { return sweep(table, store, members, settings); });
    if (recorded && recorded.value()) swept = latest, swept_at = now();
    sleep_for(kRestAfterSweep);
  }
}

void keep_pins_through_outages(const control::Membership& members, control::JobTable& table,
                               Records& records) {
  constexpr Seconds kInterval{control::kLeastOutageS / 3};
  for (Scope recording;; sleep_for(kInterval)) {
    if (!members.is_coordinator() || !members.quorum().check()) continue;
    const std::vector<Member> workers = members.workers();
    if (2 * std::ranges::count(workers, true, &Member::live) < std::ssize(workers)) continue;
    const auto ids = capture([&] { return control::note_service(table); });
    if (!ids || ids->empty()) continue;
    recording.spawn([&records, ids] {
      for (const std::string& id : ids.value())
        std::ignore = records.secure_shares(id, [](const pb::Job&) { return true; });
    });
  }
}

}  // namespace farsolve::node
