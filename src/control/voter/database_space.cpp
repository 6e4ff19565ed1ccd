#include "control/voter/database_space.hpp"

#include <spdlog/spdlog.h>

#include "core/runtime/fiber.hpp"
#include "farsolve/etcd_upkeep.pb.h"

namespace farsolve::control {
namespace {

using pb::etcd::Alarm;

constexpr Seconds kLookEvery{3}, kRestWhenFull{600};
// A voter answers nothing while it shrinks its file. All files grow alike, so each picks a random moment.
constexpr Seconds kMeanTimeToLeisure{600};
constexpr Seconds kTimeout{4.5}, kTimeToRewrite{600};
constexpr double kNearlyFull = 0.9, kWorthFreeing = 1.0 / 128;  // of the quota
constexpr Bytes kLeastGrowth = 16 * kMiB;                       // of a large file

pb::etcd::SpaceReply space_of(const OwnEtcd& etcd) {
  return etcd.call<pb::etcd::SpaceReply>(kStatusMethod, pb::etcd::Nothing(), kTimeout);
}

// It fails if another voter has just done the same.
void forget_history(const OwnEtcd& etcd, Revision before) {
  pb::etcd::Compact request;
  request.set_revision(before);
  request.set_physical(true);
  std::ignore = capture([&] { etcd.call("/etcdserverpb.KV/Compact", request, kTimeToRewrite); });
}

}  // namespace

void clear_alarms(const OwnEtcd& etcd) {
  constexpr char kMethod[] = "/etcdserverpb.Maintenance/Alarm";
  Alarm request;
  request.set_kind(Alarm::NO_SPACE);
  const auto raised = etcd.call<pb::etcd::AlarmReply>(kMethod, request, kTimeout);
  request.set_action(Alarm::CLEAR);
  for (const auto& alarm : raised.alarms()) {
    request.set_member_id(alarm.member_id());
    etcd.call(kMethod, request, kTimeout);
  }
}

bool make_room(const OwnEtcd& etcd, Bytes quota, bool at_leisure, std::optional<Bytes> free_on_disk) {
  auto space = space_of(etcd);
  const auto is_full = [&] { return double(space.file_bytes()) > kNearlyFull * double(quota); };
  const Bytes before = space.file_bytes(), free = before - space.used_bytes();
  const bool is_wasteful = free > space.used_bytes() && double(free) > kWorthFreeing * double(quota);
  if (is_full()) forget_history(etcd, space.header().revision());
  // etcd writes a second file, and ends if that fails.
  const auto fits_disk = [&] {
    return !free_on_disk || *free_on_disk > 2 * space_of(etcd).used_bytes() + kLeastGrowth;
  };
  if ((is_full() || (at_leisure && is_wasteful)) && fits_disk()) {
    etcd.call("/etcdserverpb.Maintenance/Defragment", pb::etcd::Nothing(), kTimeToRewrite);
    space = space_of(etcd);
    spdlog::info("etcd's database has been shrunk from {} to {} bytes", before, space.file_bytes());
  }
  if (is_full()) return false;
  if (!space.errors().empty()) clear_alarms(etcd);
  return true;
}

void keep_making_room(const OwnEtcd& etcd, Bytes quota,
                      const std::function<std::optional<Bytes>()>& free_on_disk) {
  for (;;) {
    sleep_for(kLookEvery);
    const bool at_leisure = this_runtime().random_fraction() < kLookEvery / kMeanTimeToLeisure;
    const auto has_room = capture([&] { return make_room(etcd, quota, at_leisure, free_on_disk()); });
    if (!has_room || has_room.value()) continue;
    spdlog::error(
        "etcd's database has nearly reached its limit of {} bytes. Delete old jobs, and leave room on this "
        "disk for two copies of it",
        quota);
    sleep_for(kRestWhenFull);
  }
}

}  // namespace farsolve::control
