#include "scheduler/background.hpp"

#include <algorithm>
#include <cmath>

namespace farsolve::scheduler {
namespace {

// Of a worker's bandwidth, the rate of parts that keeps one of its threads busy.
constexpr double kSaturatingShare = 0.1;

constexpr Seconds kPartWindow{8}, kShortestWindow{1}, kUploadsRemembered{600};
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

BackgroundMeter::BackgroundMeter(Runtime& runtime, const Settings& settings)
    : settings_(settings), pause_meter_(runtime, settings) {}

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
  const auto listed = table.uploads(control::Freshness::recalled);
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

}  // namespace farsolve::scheduler
