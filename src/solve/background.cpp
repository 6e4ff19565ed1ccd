#include "solve/background.hpp"

#include <algorithm>
#include <cmath>

namespace farsolve::solve {
namespace {

// Fitted in journal/0530. So often a job waits for all of its workers, and a dense one also once in so many
// columns.
constexpr double kBarriers = 10, kColumnsPerBarrier = 1280;
// Of a worker's bandwidth, the rate of parts that keeps one of its threads busy.
constexpr double kSaturatingShare = 0.1;

constexpr Seconds kTick{0.5}, kShortestPause{1};
constexpr Seconds kPauseWindow{90}, kPartWindow{8}, kShortestWindow{1}, kUploadsRemembered{600};
constexpr Index kMostUploads = 16;

control::QueuePlace place_of(const control::Upload& upload) {
  control::QueuePlace place{.id = upload.id, .user = {}, .reason = {}};
  const Dtype dtype = upload.claim.matrix_dtype();
  place.outline.set_n(std::llround(std::sqrt(upload.claim.matrix_size() / entry_bytes(dtype))));
  place.outline.set_rhs_count(1);
  place.outline.mutable_matrix()->set_bucket(upload.id);
  place.outline.mutable_matrix()->set_dtype(dtype);
  return place;
}

}  // namespace

// A short job passes several barriers within one pause, but each wait is another chance to meet one.
double Pauses::slowdown(pb::Method method, Index n, Index workers, Seconds healthy) const {
  if (share == 0) return 1;
  const double barriers = kBarriers + (method == pb::DENSE ? double(n) / kColumnsPerBarrier : 0);
  const double none_pauses = std::pow(1 - share, workers);
  const double chances = std::min(barriers, (1 + healthy / length) / none_pauses);
  return 1 + share + (1 - none_pauses) * chances * length / healthy;
}

BackgroundMeter::BackgroundMeter(Runtime& runtime, const Settings& settings)
    : settings_(settings), began_(runtime.now()), scope_(runtime) {
  scope_.spawn([this] { watch_for_pauses(); });
}

// A pause begins half a tick before the timer is due, on average. After a longer silence than the failure
// timeout, the others have gone on without this worker.
void BackgroundMeter::watch_for_pauses() {
  for (;;) {
    const Instant before = now();
    sleep_for(kTick);
    const Seconds pause = now() - before - kTick / 2;
    if (pause >= kShortestPause && pause < Seconds(settings_.failure_timeout_s))
      pauses_.emplace_back(now(), pause);
    while (!pauses_.empty() && now() - pauses_.front().first > kPauseWindow) pauses_.pop_front();
  }
}

Pauses BackgroundMeter::pauses() const {
  if (pauses_.empty()) return {};
  Seconds sum{};
  for (const auto& [end, length] : pauses_) sum += length;
  return {sum / pauses_.size(), sum / std::min<Seconds>(now() - began_, kPauseWindow + sum)};
}

void BackgroundMeter::note_part(const std::string& job_id, Bytes size) {
  ++parts_noted_;
  parts_.push_back({size, now()});
  while (now() - parts_.front().at > kPartWindow) parts_.pop_front();
  if (!uploads_.contains(job_id))
    std::erase_if(uploads_, [](const auto& entry) { return now() - entry.second.at > kUploadsRemembered; });
  Received& upload = uploads_[job_id];
  upload = {upload.size + size, now()};
}

double BackgroundMeter::upload_bytes_per_s() const {
  Bytes sum = 0;
  for (const Received& part : parts_) sum += now() - part.at > kPartWindow ? 0 : part.size;
  if (sum == 0) return 0;
  return double(sum) / std::clamp<Seconds>(now() - parts_.front().at, kShortestWindow, kPartWindow).count();
}

// Uploads go one after another, and those that are furthest on end first.
Background BackgroundMeter::read(control::JobTable& table, const Hardware& hardware, Index workers) {
  Background background{.pauses = pauses()};
  const double rate = upload_bytes_per_s();
  if (rate == 0) return background;
  const auto listed = table.uploads();
  if (!listed) return background;
  std::multimap<double, const control::Upload*> by_part_left;
  for (const control::Upload& upload : listed.value()) {
    if (upload.claim.matrix_size() == 0 || upload.claim.state() == pb::Claim::LAPSED) continue;
    const Bytes received = uploads_.contains(upload.id) ? uploads_.at(upload.id).size : 0;
    by_part_left.emplace(std::max(0.0, 1 - double(received * workers) / upload.claim.matrix_size()), &upload);
  }
  Seconds clock{};
  for (const auto& [part_left, upload] : by_part_left) {
    clock += Seconds(part_left * upload->claim.matrix_size() / workers / rate);
    background.uploads.push_back({place_of(*upload), clock});
    if (std::ssize(background.uploads) == kMostUploads) break;
  }
  const double threads = double(std::max<Index>(1, settings_.threads));
  background.upload_utilisation =
      std::min(1.0, rate / (kSaturatingShare * hardware.worker_bytes_per_s * threads));
  return background;
}

}  // namespace farsolve::solve
