#include "control/jobs/pins.hpp"

#include "control/jobs/job_record.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Index kWritesAtOnce = 16;

// A repetition adds only the time since. A pin that was over when the matrices' time stood still stays so.
void make_up_for_outage(pb::Job& job, double from_s, double to_s) {
  if (!has_ended(job.state()) || !pins_matrix(job) || pinned_until_s(job) <= from_s + kLeastOutageS) return;
  const double lost_s = to_s - std::max({from_s, job.timing().ended_at_s(), job.pin().changed_at_s()});
  if (lost_s <= 0) return;
  const double asked_s = asked_at_s(job.pin());
  pb::Pin& pin = pin_to_change(job);
  pin.set_until_s(pin.until_s() + lost_s);
  set_times(pin, pin.changed_at_s(), asked_s);
}

std::vector<std::string> jobs_with_pins(MatrixTable& matrices, double at_s) {
  std::vector<std::string> ids;
  for (const auto& [matrix_id, matrix] : matrices.list()) {
    for (const auto& [id, use] : matrix.uses) {
      if (use.pinned_for_s() > 0 && use.since_s() + use.pinned_for_s() > at_s &&
          use.phase() != pb::MatrixUse::ACTIVE)
        ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace

void make_up_for_outage_so_far(pb::Job& job, std::optional<double> served_at_s) {
  const double now_s = this_runtime().cluster_time_s();
  if (now_s - served_at_s.value_or(now_s) > kLeastOutageS) make_up_for_outage(job, *served_at_s, now_s);
}

pb::Pin& pin_to_change(pb::Job& job) {
  constexpr double kLeastStepS = 1e-3;
  const double until_s = pins_matrix(job) ? pinned_until_s(job) : 0;
  pb::Pin& pin = *job.mutable_pin();
  pin.set_until_s(until_s);
  pin.set_changed_at_s(std::max(this_runtime().cluster_time_s(), pin.changed_at_s() + kLeastStepS));
  return pin;
}

double asked_at_s(const pb::Pin& pin) {
  return pin.made_up_at_s() == pin.changed_at_s() ? pin.asked_at_s() : pin.changed_at_s();
}

void set_times(pb::Pin& pin, double changed_at_s, double asked_at_s) {
  const bool is_made_up = asked_at_s < changed_at_s;
  pin.set_changed_at_s(changed_at_s);
  pin.set_made_up_at_s(is_made_up ? changed_at_s : 0);
  pin.set_asked_at_s(is_made_up ? asked_at_s : 0);
}

JobTable::Change restoring(const pb::Pin& recorded) {
  return [recorded](pb::Job& job) -> Status {
    if (has_ended(job.state()) && job.state() != pb::DELETED &&
        job.pin().changed_at_s() <= recorded.changed_at_s())
      *job.mutable_pin() = recorded;
    return {};
  };
}

std::vector<std::string> note_service(JobTable& table) {
  KeyValue& etcd = table.etcd();
  const Outcome seen = etcd.peek({{KeyRange::only(kServedAtKey)}}).value();
  Entry last = seen.single(0);
  const double now_s = this_runtime().cluster_time_s();
  if (this_runtime().confirmed_time_s() < now_s) return {};  // or one fast clock would pass for an outage
  const auto was_out = [&] { return now_s - served_at_in(last).value_or(now_s) > kLeastOutageS; };
  if (was_out()) {
    const Outcome confirmed =
        etcd.commit({.reads = {{KeyRange::only(kServedAtKey)}, {KeyRange::only(kMatricesAgreeKey)}}}).value();
    if (confirmed.single(1).value != kMatricesAgree) return {};
    last = confirmed.single(0);
  }
  std::vector<std::string> ids;
  if (was_out()) ids = jobs_with_pins(table.matrices(), *served_at_in(last));
  for_each_index(std::ssize(ids), kWritesAtOnce, [&](Index i) {
    // Past the quota too: it is no new pin.
    rewrite_job(etcd, ids[i], {}, [&](Draft& draft) {
      make_up_for_outage(existing(draft, ids[i]), *served_at_in(last), this_runtime().cluster_time_s());
    }).value();
  }).value();
  // Making up for many pins takes a while, which must not count as the next outage.
  etcd.commit({.conditions = {{kServedAtKey, last.modified}},
               .puts = {{kServedAtKey, fmt::format("{:.3f}", this_runtime().cluster_time_s())}}})
      .value();
  return ids;
}

}  // namespace farsolve::control
