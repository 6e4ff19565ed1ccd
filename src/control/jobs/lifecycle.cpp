#include "control/jobs/lifecycle.hpp"

#include <algorithm>
#include <array>

#include "control/jobs/job_table.hpp"
#include "control/jobs/matrix_use.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::control {
namespace {

constexpr int kStages = int(Stage::deleted) + 1;
constexpr bool x = true, _ = false;

// clang-format off
constexpr std::array<std::array<bool, kStages>, kStages> kTransitions{{
  //           provisional      acknowledged     ended
  // uploading queued running   queued running   provisional acknowledged  cancelled deleted
  {  x,        x,     x,        x,     x,        x,          x,            x,        x},  // uploading
  {  x,        x,     x,        x,     x,        x,          x,            x,        x},  // queued_provisionally
  {  x,        x,     x,        x,     x,        x,          x,            x,        x},  // running_provisionally
  {  _,        _,     _,        x,     x,        _,          x,            x,        x},  // queued
  {  _,        _,     _,        x,     x,        _,          x,            x,        x},  // running
  {  _,        _,     _,        _,     _,        x,          x,            _,        x},  // ended_provisionally
  {  _,        _,     _,        _,     _,        _,          x,            _,        x},  // ended
  {  _,        _,     _,        _,     _,        _,          _,            x,        x},  // cancelled
  {  _,        _,     _,        _,     _,        _,          _,            _,        x},  // deleted
}};
// clang-format on

constexpr bool stays_among(std::initializer_list<Stage> stages) {
  for (const Stage from : stages) {
    for (int to = 0; to < kStages; ++to) {
      if (kTransitions[int(from)][to] && std::ranges::count(stages, Stage(to)) == 0) return false;
    }
  }
  return true;
}
using enum Stage;
static_assert(stays_among({queued, running, ended, cancelled, deleted}), "no acknowledgement is taken back");
static_assert(stays_among({ended_provisionally, ended, deleted}), "a job that has ended never runs again");
static_assert(stays_among({cancelled, deleted}) && stays_among({deleted}), "a spent id stays spent");

bool same_input(const pb::Job& a, const pb::Job& b) {
  return a.n() == b.n() && a.rhs_count() == b.rhs_count() && a.dtype() == b.dtype() &&
         a.input_digest() == b.input_digest() && same(a.matrix(), b.matrix()) && same(a.rhs(), b.rhs());
}

// Whoever pins a patched matrix keeps the numbers of all its lenders.
bool has_only_own_numbers(const pb::Job& job) {
  const auto is_own = [&](const std::string& id) { return owner_of(id) == owner_of(job.id()); };
  return is_own(matrix_id_of(job)) && std::ranges::all_of(lenders_of(job), is_own);
}

// Its outcome stays. Who may read it, how long its matrix stays, and its way to the acknowledgement can
// change.
bool keeps_its_ending(const pb::Job& before, const pb::Job& after) {
  pb::Job allowed = before;
  *allowed.mutable_shared_with() = after.shared_with();
  *allowed.mutable_suspended_readers() = after.suspended_readers();
  if (after.has_pin()) *allowed.mutable_pin() = after.pin();
  if (after.contested()) allowed.set_contested(true);
  if (after.sent_in_pieces()) allowed.set_sent_in_pieces(true);
  if (after.recorded_state() == before.state()) allowed.set_recorded_state(before.state());
  if (!after.acknowledgement_unrecorded()) allowed.clear_acknowledgement_unrecorded();
  if (awaits_acknowledgement(before)) {
    if (!after.has_provisional()) allowed.clear_provisional(), allowed.set_acknowledgement_unrecorded(true);
    *allowed.mutable_stored_at_sites() = after.stored_at_sites();
    allowed.mutable_timing()->set_acknowledged_at_s(after.timing().acknowledged_at_s());
    if (after.has_claim()) *allowed.mutable_claim() = after.claim();
    allowed.set_parity_wan_bytes(after.parity_wan_bytes());
  }
  allowed.set_takes_parts_again(after.takes_parts_again());
  allowed.set_parts_requested_at_s(after.parts_requested_at_s());
  *allowed.mutable_wanted_parts() = after.wanted_parts();
  return same(allowed, after);
}

}  // namespace

Stage stage_in_life(const pb::Job& job) {
  const bool is_provisional = job.has_provisional();
  switch (job.state()) {
    case pb::UPLOADING:
      return uploading;
    case pb::QUEUED:
      return is_provisional ? queued_provisionally : queued;
    case pb::RUNNING:
      return is_provisional ? running_provisionally : running;
    case pb::CANCELLED:
      return cancelled;
    case pb::DELETED:
      return deleted;
    default:
      return is_provisional ? ended_provisionally : ended;
  }
}

bool may_become(Stage from, Stage to) { return kTransitions[int(from)][int(to)]; }

Status check_change(const pb::Job& before, const pb::Job& after) {
  if (after.id() != before.id()) return error(Code::invalid, "A job's id cannot change.");
  const Stage from = stage_in_life(before), to = stage_in_life(after);
  if (to == deleted) return {};
  if (pins_matrix(after) && !pins_matrix(before) && !has_only_own_numbers(after))
    return error(Code::denied, "only the owner of a matrix may keep it; submit the job without that option");
  if (has_ended(before.state())) {
    if (may_become(from, to) && keeps_its_ending(before, after)) return {};
    return error(Code::conflict, "Job {} has ended and can only be deleted.", before.id());
  }
  const bool is_bound = from != uploading && to != uploading;
  if (may_become(from, to) && (!is_bound || same_input(before, after))) return {};
  return error(Code::conflict, "Job {} has been acknowledged, so its input cannot change. Use another id.",
               before.id());
}

}  // namespace farsolve::control
