#include "node/api/documents/documents.hpp"

#include "control/jobs/matrix_use.hpp"
#include "core/api/job_id.hpp"
#include "core/api/method.hpp"
#include "core/api/parts.hpp"
#include "core/api/patched_matrix.hpp"
#include "diagnostics/releases.hpp"
#include "job/protocol/stated_accuracy.hpp"
#include "node/api/documents/speeds.hpp"
#include "node/api/documents/stopping.hpp"
#include "scheduler/outcome.hpp"

namespace farsolve::node {
namespace {

std::string lower_case(std::string name) {
  for (char& c : name) c = char(std::tolower(c));
  return name;
}

// Null if it is not known. The library writes null for a number that is not finite, too.
Json measure(bool known, double value) { return known ? Json(value) : Json(); }

// The commit is the last use of an upload. Earlier releases did not note it.
double last_byte_at_s(const pb::Job& job) {
  const bool is_noted =
      job.state() != pb::UPLOADING && !job.uploads().empty() && job.uploads(0).used_at_s() > 0;
  return is_noted ? job.uploads(0).used_at_s() : control::upload_ended_at_s(job.timing());
}

Json seconds_of(const pb::Job& job) {
  const pb::Timing& timing = job.timing();
  // The two times may come from different clocks.
  const auto between = [](double from, double to) { return from > 0 && to > from ? to - from : 0.0; };
  const auto from_first_byte = [&](double to) { return measure(to > 0, between(timing.created_at_s(), to)); };
  return {{"answered", from_first_byte(timing.ended_at_s())},
          {"acknowledged", from_first_byte(timing.acknowledged_at_s())},
          {"after_last_byte",
           measure(timing.ended_at_s() > 0, between(last_byte_at_s(job), timing.ended_at_s()))},
          {"upload", between(timing.created_at_s(), control::upload_ended_at_s(timing))},
          {"queued", between(timing.acknowledged_at_s(), timing.started_at_s())},
          {"solve", timing.solve_s()},
          {"load", timing.load_s()},
          {"order", job.progress().early().ordering_s()},
          {"compress", job.progress().early().compressing_s()},
          {"skeleton", job.progress().early().rounds_s()},
          {"factor", timing.factor_s()},
          {"refine", timing.refine_s()}};
}

Json attempts_of(const pb::Job& job) {
  Json attempts = Json::array();
  for (const pb::Attempt& attempt : job.attempts()) {
    const std::string stored = lower_case(pb::Precision_Name(attempt.precision()));
    attempts.push_back({{"method", name_of(attempt.method())},
                        {"factor_bytes", attempt.factor_bytes()},
                        {"precision", attempt.split_products() ? "bf16x3" : stored},
                        {"tolerance", measure(attempt.method() == pb::LOW_RANK, attempt.tolerance())},
                        {"twins", attempt.twins()},
                        {"panel_width", attempt.panel_width()},
                        {"outcome", attempt.outcome()},
                        {"detail", attempt.detail()},
                        {"shuffled_columns", attempt.shuffled_columns()},
                        {"reused_factors", attempt.reused_factors()},
                        {"passes", attempt.passes()},
                        {"skeleton_rounds", attempt.skeleton_rounds()},
                        {"growth", attempt.growth()}});
  }
  return attempts;
}

std::string activity_of(const pb::Job& job) {
  const pb::Progress& progress = job.progress();
  if (progress.phase().empty() || job.attempts().empty()) return "";
  if (!progress.activity().empty()) return progress.activity();
  const Index passes = job.attempts().rbegin()->passes();
  if (progress.phase() != "refining") return fmt::format("step {} of {}", progress.step(), progress.steps());
  const std::string pass = fmt::format("pass {} over A", std::max<Index>(passes, 1));
  if (progress.solved_rhs_count() == 0) return pass;
  return fmt::format("{}, {} of {} right-hand sides solved", pass, progress.solved_rhs_count(),
                     job.rhs_count());
}

Json recoveries_of(const pb::Job& job) {
  Json recoveries = Json::array();
  for (const pb::Recovery& recovery : job.recoveries()) {
    recoveries.push_back({{"cause", recovery.cause()},
                          {"resumed_from_step", recovery.resumed_from_step()},
                          {"lost_work_s", recovery.lost_work_s()},
                          {"recovery_s", recovery.recovery_s()},
                          {"replayed_tiles", recovery.replayed_tiles()},
                          {"restored_tiles", recovery.restored_tiles()}});
  }
  return recoveries;
}

Json pause_of(const JobView& view) {
  if (!view.is_paused()) return {};
  const pb::Pause& pause = view.job.pause();
  return {{"cause", view.paused ? "no_quorum" : lower_case(pb::Pause::Cause_Name(pause.cause()))},
          {"retry_at_s", measure(!view.paused && pause.retry_at_s() > 0, pause.retry_at_s())}};
}

// Without its record, only the matrix of an unfinished job is known to be kept.
Json matrix_of(const JobView& view) {
  if (!view.matrix && control::has_ended(view.job.state())) return {};
  const control::Tenure tenure = view.matrix.value_or(control::Tenure{
      .stored = view.job.matrix().rows_per_part() > 0, .pinned = control::pins_matrix(view.job)});
  const pb::StoredMatrix& matrix = view.job.matrix();
  const bool has_numbers = matrix.rows_per_part() > 0 && !matrix.has_computed();
  const Bytes raw =
      has_numbers ? root_order(view.job) * MatrixParts{root_order(view.job), matrix.dtype()}.row_size() : 0;
  const auto bytes = [&](Bytes if_coded) {
    return has_numbers ? Json(matrix.has_coding() ? if_coded : raw) : Json();
  };
  return {{"stored", tenure.is_usable()},
          {"coded", matrix.has_coding()},
          {"raw_bytes", bytes(raw)},
          {"sent_bytes", view.job.matrix_of().empty() ? bytes(matrix.coding().sent_bytes()) : Json()},
          {"stored_bytes", bytes(matrix.coding().stored_bytes())},
          {"kept_until_s", tenure.kept_until_s ? Json(*tenure.kept_until_s) : Json()},
          {"pinned", tenure.pinned}};
}

Json patch_of(const pb::Job& job) {
  return job.has_patch() ? Json{{"rows", job.patch().rows()}, {"cols", job.patch().cols()}} : Json();
}

Json model_of(const pb::Job& job) {
  if (!job.matrix().has_computed()) return {};
  const pb::ComputedMatrix& model = job.matrix().computed();
  return {{"sha256", to_hex(sha256(fmt::to_string(fmt::join(model.file().digests(), ""))))},
          {"parameter", model.parameter()},
          {"ns_per_entry", measure(model.ns_per_entry() > 0, model.ns_per_entry())},
          {"has_points", model.has_points()}};
}

Json worker_document(const Member& worker, bool joining, bool drained) {
  const char* const working = !worker.draining ? (joining ? "joining" : "live")
                              : drained        ? "drained"
                                               : "draining";
  return {{"name", worker.name},
          {"site", worker.site},
          {"role", "worker"},
          {"live", worker.live && !joining},
          {"draining", worker.draining},
          {"state", worker.live ? working : "down"},
          {"address", worker.api_address},
          {"threads", worker.threads},
          {"runs_models", worker.processor != 0},
          {"memory_bytes", worker.memory},
          {"disk_total_bytes", worker.disk_total},
          {"disk_free_bytes", worker.disk_free}};
}

Json site_document(const std::string& site, const Json& nodes) {
  Json document = {{"name", site}};
  for (const std::string role : {"worker", "voter"}) {
    Index all = 0, live = 0;
    for (const Json& node : nodes) {
      if (node["site"] == site && node["role"] == role) ++all, live += node["live"].get<bool>();
    }
    document[role + "s"] = all;
    document["live_" + role + "s"] = live;
  }
  return document;
}

Json endpoints_of(const std::vector<Member>& workers) {
  Json endpoints = Json::array();
  for (const Member& worker : workers)
    endpoints.push_back({{"name", worker.name}, {"site", worker.site}, {"address", worker.api_address}});
  return endpoints;
}

Json uploads_of(const pb::Job& job) {
  Json uploads = Json::array();
  for (const pb::Upload& upload : job.uploads()) {
    uploads.push_back({{"run", upload.run()},
                       {"n", upload.n()},
                       {"matrix_dtype", name_of(upload.dtype())},
                       {"rereadable", upload.rereadable()}});
  }
  return uploads;
}

}  // namespace

std::string state_of(const JobView& view) {
  return view.is_paused() ? "paused" : lower_case(pb::JobState_Name(view.job.state()));
}

Json estimated_finish_of(const JobView& view) {
  if (view.estimated_finish) return view.estimated_finish->count();
  return measure(view.job.state() == pb::RUNNING && !view.paused, view.job.progress().time_left_s());
}

// A suspicion stands until the job has its verdict, which in FP64 may be an hour later.
std::string warning_of(const pb::Job& job) {
  if (job.state() == pb::SOLVED || job.state() == pb::FAILED) return job.accuracy().warning();
  for (const pb::Attempt& attempt : job.attempts()) {
    if (attempt.method() == pb::LOW_RANK &&
        scheduler::outcome_of(attempt) == scheduler::Outcome::ill_conditioned)
      return attempt.detail();
  }
  return "";
}

Json job_document(const JobView& view) {
  const pb::Job& job = view.job;
  const pb::Progress& progress = job.progress();
  const pb::Accuracy& accuracy = job.accuracy();
  const bool solved = job.state() == pb::SOLVED;
  const bool running = job.state() == pb::RUNNING;
  const auto measured = [&](double value) {
    return measure(solved || (job.state() == pb::FAILED && value != 0), value);
  };
  return {{"id", job.id()},
          {"user", job.user()},
          {"label", job.label()},
          {"group", job.group()},
          {"n", job.n()},
          {"rhs_count", job.rhs_count()},
          {"rhs_is_vector", job.rhs_is_vector()},
          {"rhs_start_sha256", job.rhs().digests().empty() ? Json() : Json(to_hex(job.rhs().digests(0)))},
          {"dtype", name_of(job.dtype())},
          {"matrix_dtype", name_of(job.matrix().dtype())},
          {"matrix_of", job.matrix_of().empty() ? Json() : Json(job.matrix_of())},
          {"matrix", matrix_of(view)},
          {"patch", patch_of(job)},
          {"model", model_of(job)},
          {"transpose", job.options().transpose()},
          {"conjugate", job.options().conjugate()},
          {"scales", job.has_scales() || job.matrix().with_scales()},
          {"entry_error", job::reported_entry_error(job)},
          {"state", state_of(view)},
          {"reason", job.reason()},
          {"acknowledged", view.is_acknowledged()},
          {"input_sha256", job.input_digest().empty() ? Json() : Json(to_hex(job.input_digest()))},
          {"takes_parts", takes_parts(job)},
          {"wanted_parts", job.wanted_parts()},
          {"parts_requested_at_s", job.parts_requested_at_s()},
          {"rereadable", job.rereadable()},
          {"uploads", uploads_of(job)},
          {"pause", pause_of(view)},
          {"stalls", job.stalls()},
          {"phase", running ? progress.phase() : ""},
          {"activity", running ? activity_of(job) : ""},
          {"step", progress.step()},
          {"steps", progress.steps()},
          {"checkpoint_step", progress.checkpoint_step()},
          {"fraction", solved ? 1 : progress.fraction()},
          {"time_fraction", solved ? 1 : progress.time_fraction()},
          {"estimated_remaining_s", measure(running && !view.paused, progress.time_left_s())},
          {"moved_tiles", progress.moved_tiles()},
          {"estimated_start_s", view.estimated_start ? Json(view.estimated_start->count()) : Json()},
          {"estimated_finish_s", estimated_finish_of(view)},
          {"workers", progress.workers()},
          {"berth", job.allocation()},
          {"row_groups", job.row_groups()},
          {"coordinator", job.coordinator()},
          {"epoch", job.epoch()},
          {"stored_at_sites", job.stored_at_sites()},
          {"backward_error", measured(accuracy.backward_error())},
          {"componentwise_error", measured(accuracy.componentwise_error())},
          {"forward_error_estimate", measured(accuracy.forward_error_estimate())},
          {"digits_needed", solved && accuracy.digits_needed() > 0 ? Json(accuracy.digits_needed()) : Json()},
          {"condition_estimate", measured(accuracy.condition_estimate())},
          {"determinant_sign",
           solved && accuracy.determinant_sign() ? Json(accuracy.determinant_sign()) : Json()},
          {"growth", measured(accuracy.growth())},
          {"max_multiplier", measured(accuracy.max_multiplier())},
          {"refinement_steps", accuracy.refinement_steps()},
          {"warning", warning_of(job)},
          {"result_sha256", solved ? Json(to_hex(job.result_sha256())) : Json()},
          {"created_at_s", job.timing().created_at_s()},
          {"seconds", seconds_of(job)},
          {"wan_rounds", job.traffic().wan_rounds()},
          {"wan_bytes",
           {{"upload", job.traffic().upload_wan_bytes() + job.parity_wan_bytes()},
            {"solve", job.traffic().solve_wan_bytes()}}},
          {"attempts", attempts_of(job)},
          {"recoveries", recoveries_of(job)}};
}

Json acknowledgement_document(const JobView& view, const std::string& run) {
  const auto found = upload_for(view.job, run);
  const pb::Upload upload = found ? found.value() : pb::Upload();
  return {{"state", state_of(view)},
          {"acknowledged", view.is_acknowledged()},
          {"takes_parts", takes_parts(view.job)},
          {"wanted_parts", view.job.wanted_parts()},
          {"upload", std::to_string(upload.number())},
          {"input_sha256", to_hex(view.job.input_digest())},
          {"assembled", view.job.assembled()},
          {"fingerprint", to_hex(view.job.matrix().fingerprint())},
          {"parts_requested_at_s", view.job.parts_requested_at_s()}};
}

Json plan_document(const UploadPlan& plan, const Json& job) {
  Json share_homes = Json::array();
  for (const auto home : plan.upload.homes()) share_homes.push_back(plan.upload.workers(int(home)));
  Json document = {{"job", job},
                   {"resumed", plan.resumed},
                   {"upload", std::to_string(plan.upload.number())},
                   {"takes_parts", takes_parts(plan.job)},
                   {"rereadable", plan.job.rereadable()},
                   {"n", plan.job.n()},
                   {"dtype", name_of(plan.job.dtype())},
                   {"matrix_dtype", name_of(plan.job.matrix().dtype())},
                   {"rows_per_part", shape_of(plan.job).parts().rows_per_part()},
                   {"rhs_part_bytes", store::kBlobBlockSize},
                   {"model_parts_missing", plan.missing_model_parts},
                   {"endpoints", endpoints_of(plan.endpoints)},
                   {"homes", plan.homes},
                   {"whole_part_homes", plan.whole_part_homes},
                   {"room_of_sites", plan.room_of_sites},
                   {"share_homes", share_homes},
                   {"takes_slabs", plan.takes_slabs}};
  if (plan.takes_slabs && plan.upload.has_coding())
    document["cut_sha256"] = to_hex(plan.upload.coding().cut_sha256());
  if (plan.takes_slabs && plan.job.state() != pb::UPLOADING) {
    document["cut_key"] = own_id(control::matrix_id_of(plan.job));
    document["told_by_sum"] = plan.job.matrix_of().empty() && plan.job.matrix().fingerprint().empty();
  }
  return document;
}

Json plan_document(const CutPlan& plan) {
  return {{"cut_sha256", to_hex(plan.cut_sha256)},
          {"endpoints", endpoints_of(plan.endpoints)},
          {"homes", plan.homes},
          {"room_of_sites", plan.room_of_sites}};
}

Json parts_document(const StoredParts& parts) {
  const auto listed = [&](const std::vector<store::BlockId>& blocks) {
    Json list = Json::array();
    for (const store::BlockId& block : blocks) {
      list.push_back({{"part", block.index}, {"sha256", to_hex(block.digest)}});
    }
    return list;
  };
  Json document = {{"matrix", listed(parts.matrix)}, {"rhs", listed(parts.rhs)}};
  if (!parts.patch.empty()) document["patch"] = listed(parts.patch);
  return document;
}

Json queue_counts(const std::vector<control::QueuePlace>& queue) {
  const Index running = std::ranges::count(queue, true, &control::QueuePlace::running);
  return {{"running", running}, {"queued", std::ssize(queue) - running}};
}

Json protection_document(const store::Protection& protection) {
  const std::string margin = protection.unreadable > 0 ? "some data is lost or out of reach"
                             : !protection.complete
                                 ? "still counting"
                                 : fmt::format("any {} workers may be lost (the aim is {})",
                                               protection.tolerance, protection.wanted_tolerance);
  auto summary = fmt::format("{} blocks, {} in repair, {} unreadable; {}", protection.blocks,
                             protection.under_protected, protection.unreadable, margin);
  if (const Index jobs = protection.unacknowledged_jobs; jobs > 0)
    summary += fmt::format("; that leaves out {} unacknowledged job{}, with no parity so far", jobs,
                           jobs == 1 ? "" : "s");
  if (const Index caches = protection.weak_caches; caches > 0)
    summary += fmt::format(
        "; that leaves out {} cached {} whose parity has no room, and which fewer losses can take", caches,
        caches == 1 ? "matrix" : "matrices");
  return {{"summary", summary},
          {"blocks", protection.blocks},
          {"under_protected", protection.under_protected},
          {"unreadable", protection.unreadable},
          {"tolerance", protection.tolerance},
          {"wanted_tolerance", protection.wanted_tolerance},
          {"unacknowledged_jobs", protection.unacknowledged_jobs},
          {"weak_caches", protection.weak_caches},
          {"complete", protection.complete}};
}

Json cluster_document(Worker& worker) {
  const std::vector<diagnostics::NodeRelease> releases = diagnostics::releases_in(worker.members());
  const control::Quorum quorum = worker.members().quorum();
  const Status working = quorum.check();
  Json nodes = Json::array(), sites = Json::array();
  Bytes disk_total = 0, disk_free = 0;
  const store::Protection protection = worker.required_data().protection();
  const Drains drains = state_of_drains(worker, protection);
  const std::vector<std::string> joining = worker.members().joining();
  for (const Member& member : worker.members().workers()) {
    nodes.push_back(worker_document(member, std::ranges::binary_search(joining, member.name),
                                    std::ranges::binary_search(drains.drained, member.name)));
    if (nodes.back()["state"] == "draining") nodes.back()["drain_waits_for"] = drains.obstacle;
    if (member.live) disk_total += member.disk_total, disk_free += member.disk_free;
  }
  for (const control::VoterStatus& voter : quorum.voters) {
    nodes.push_back({{"name", voter.name},
                     {"site", voter.site},
                     {"role", "voter"},
                     {"live", voter.live},
                     {"state", voter.live ? "live" : "down"}});
  }
  for (Json& node : nodes) {
    const auto said =
        std::ranges::find(releases, node["name"].get<std::string>(), &diagnostics::NodeRelease::name);
    if (said != releases.end() && !said->release.empty())
      node["release"] = said->release, node["newest_format"] = said->newest_format;
  }
  for (const std::string& site : worker.members().sites()) sites.push_back(site_document(site, nodes));
  Json document = {{"seen_by", worker.members().self().name},
                   {"quorum", quorum.held()},
                   {"recovering", quorum.recovering},
                   {"reason", working ? "" : working.error().message},
                   {"coordinator", quorum.coordinator},
                   {"sites", sites},
                   {"nodes", nodes},
                   {"protection", protection_document(protection)},
                   {"disk", {{"total_bytes", disk_total}, {"free_bytes", disk_free}}}};
  if (const Index active = worker.members().active_format()) document["active_format"] = active;
  document.update(speeds_document(worker.speeds()));
  return document;
}

}  // namespace farsolve::node
