#include "core/disk/disk_gauge.hpp"

#include <utility>

namespace farsolve {
namespace {

constexpr char kFile[] = "health/trial";
constexpr Bytes kPiece = kMiB;
constexpr Bytes kRoomForTrial = 512 * kMiB;
constexpr Bytes kShowsASpeed = 16 * kMiB;
constexpr Seconds kLongCall{0.25};
constexpr Seconds kBetweenTrials{2};
// A process that is paused or short of its core fails a trial on any disk, and its timers ring late.
constexpr Seconds kPulse{0.02};
constexpr double kMostLateShare = 0.2;

}  // namespace

std::shared_ptr<void> DiskGauge::note(Call call, Bytes size) {
  if (call != Call::read && writers_++ == 0) writing_since_ = now();
  const auto place = began_.insert(now());
  if (began_.size() == 1) stirred_.notify();
  return {nullptr, [=, this](void*) { began_.erase(place), end(call, size); }};
}

void DiskGauge::end(Call call, Bytes size) {
  moved_ += size;  // or a disk that is busy reading would fail its trial
  if (call == Call::read) return;
  --writers_;
  written_ += size;
  writing_ += now() - std::exchange(writing_since_, now());
  if (call != Call::sync || written_ < kShowsASpeed) return;
  const double speed = double(std::exchange(written_, 0)) / std::exchange(writing_, {}).count();
  if (speed >= kAmple) reading_ = {speed, now()};
}

void DiskGauge::want_trial() {
  if (now() - reading_.at < kBetweenTrials || on_trial_) return;
  is_wanted_ = true;
  stirred_.notify();
}

void DiskGauge::keep_measuring(const std::function<void()>& on_trial) {
  for (;;) {
    stirred_.wait([this] { return is_wanted_ || !began_.empty(); });
    if (!is_wanted_ && now() - *began_.begin() < kLongCall) {
      stirred_.wait_for(kLongCall / 2, [this] { return is_wanted_; });
      continue;
    }
    const bool was_wanted = std::exchange(is_wanted_, false);
    on_trial_ = true, on_trial();
    const bool is_settled = disk_.space().free < kRoomForTrial || run_trial(!was_wanted);
    on_trial_ = false;
    sleep_for(is_settled ? kBetweenTrials : kTrialLasts);
  }
}

bool DiskGauge::run_trial(bool has_held_up_work) {
  const Instant began = now();
  const Bytes before = moved_;
  const auto speed = [&](Bytes under_way) {
    return double(moved_ - before + under_way) / (now() - began).count();
  };
  Seconds late{};  // by how much this process has overslept
  const auto is_held_up = [&] { return late > kMostLateShare * (now() - began); };
  const auto tell = [&](double found) {
    if (found >= kAmple || !is_held_up()) reading_ = {found, now(), has_held_up_work};
  };
  Instant due = now();
  const auto note_lateness = [&] {
    if (now() > due) late += now() - std::exchange(due, now());
  };
  const auto keep_busy = [&] {
    const Buffer piece = Buffer::copy_of(std::string(kPiece, 't'));
    do {
      disk_.write(kFile, 0, {piece}, Reuse::rarely).value();
      moved_ += kPiece;
      disk_.sync(kFile).value();
      disk_.read(kFile, 0, kPiece).value();
      moved_ += kPiece;
    } while (speed(0) < kAmple && now() - began < kTrialLasts);
    note_lateness(), tell(speed(0));
  };
  // The trial may wait behind much else.
  const auto tell_meanwhile = [&] {
    for (;;) {
      due = now() + kPulse, sleep_for(kPulse), note_lateness();
      if (now() - began >= kTrialLasts) tell(speed(kPiece));
    }
  };
  std::ignore = race({keep_busy, tell_meanwhile});  // a disk that fails is the DiskMonitor's business
  std::ignore = disk_.remove(kFile);
  return reading_.at > began || !is_held_up();
}

}  // namespace farsolve
