// The routes for jobs, from the upload to the result.

#include <ranges>

#include "core/api/compact.hpp"
#include "core/api/job_id.hpp"
#include "core/api/model.hpp"
#include "core/api/parts.hpp"
#include "core/api/run.hpp"
#include "core/api/whole.hpp"
#include "core/site_sizes.hpp"
#include "core/validation.hpp"
#include "job/protocol/stated_accuracy.hpp"
#include "job/protocol/timeline.hpp"
#include "node/api/api.hpp"
#include "node/api/documents/job_filter.hpp"
#include "node/api/documents/trace.hpp"
#include "node/api/meant_job.hpp"
#include "node/room/idle_load_cases.hpp"

namespace farsolve::node {
namespace {

constexpr Bytes kLeastPartCost = 256 * kKiB;  // of memory, however small the part
constexpr double kMaxWaitS = 30, kMaxSenderWaitS = 2;
constexpr Index kMostSendersWaiting = 16;   // at one worker, where each takes the place of another request
constexpr Index kMostWorkersInDetail = 32;  // unless a caller asks
constexpr Index kMostTimelineBins = 1000;
constexpr Index kUploadsMeasuredAtOnce = 8;
constexpr Seconds kTimeToMeasure{1};  // after which a list begins to measure no more
constexpr char kWithheldReason[] = "its state cannot be put on record, since the workers' disks are full";

// Null if the queue cannot be read.
Json queue_counts_at(Worker& worker) {
  const auto queue = worker.members().quorum().check() ? worker.table().queue() : Error{};
  return queue ? queue_counts(queue.value()) : Json();
}

// A model that computes its b is all of the input, and so its own origin.
bool is_anonymous(const Json& document) {
  return !document.contains("origin") && !computes_rhs(document) && is_chosen_run(document.value("run", ""));
}

// Of a body that is in the compact form.
std::optional<Bytes> expanded_size(const HttpRequest& request) {
  if (!request.query.contains("expands_to")) return {};
  return parse_number<Bytes>("expands_to", parameter(request, "expands_to"));
}

// Refuses a body that has, or expands to, more than `most` bytes.
Bytes memory_for_numbers(const HttpRequest& request, Bytes most) {
  limit_body(request, most);
  const Bytes expanded = expanded_size(request).value_or(0);
  if (expanded > most)
    throw Failure(error(Code::invalid, "the body expands to {} bytes, and may have {}", expanded, most));
  return std::max({request.content_length, expanded, kLeastPartCost});
}

RunOfJob upload_in(const HttpRequest& request, const std::string& id) {
  const std::string dtype =
      parameter(request, "matrix_dtype", parameter(request, "dtype", name_of(pb::FLOAT64)));
  return {id, shape_in_query(request, dtype).parts(), parameter(request, "run"), now(),
          parameter(request, "rereadable") == "0"};
}

Buffer numbers_in(const HttpRequest& request, Buffer body) {
  if (const auto size = expanded_size(request))
    offload(Lane::io, [&] { body = expand(body.view(), *size).value(); });
  return body;
}

// On a slow line, one part of b takes longer than a load case may be idle. Does nothing for other jobs.
void keep_holding_matrix(control::JobTable& table, const std::string& id) {
  constexpr Seconds kQuickPart{2};
  sleep_for(kQuickPart);
  LoadCaseHolds holds(table);
  Scope renewals;
  if (const auto job = table.peek(id)) holds.keep_renewing(job.value(), renewals);
  renewals.join();
}

}  // namespace

std::string Api::managed_job(const HttpRequest& request) {
  return job_to_manage(request.caller, request.path[2]);
}

std::string Api::readable_job(const HttpRequest& request) {
  return job_to_read(request.caller, request.path[2], worker_.jobs());
}

// What was acknowledged stays so, even if the matrix is no longer shared or stored.
std::string Api::matrix_to_reuse(const HttpRequest& request, const std::string& name) {
  if (name.empty()) return name;
  const auto id = capture([&] { return job_to_reuse(request.caller, name, worker_.jobs()); });
  if (id || id.error().code == Code::unavailable) return id.value();
  const auto own = worker_.jobs().confirmed(managed_job(request));
  if (!own && own.error().code != Code::not_found) own.value();
  const bool names_it = own && name_for(request.caller, own->matrix_of()) == name;
  if (!own || own->state() == pb::UPLOADING) {
    if (names_it || (own && own->matrix_of() == name))
      worker_.uploads().close_if_refused(own->id(), own->matrix_of(), id.error());
    return id.value();
  }
  if (names_it) return own->matrix_of();
  return id.error().code == Code::denied ? id.value() : job_to_read(request.caller, name, worker_.jobs());
}

// The job table does not know how much of an upload has arrived, and asking takes a call to every worker. The
// oldest come first, since their users have waited longest. The fraction of those that are left is unknown.
void Api::measure_uploads(std::span<JobView> views) {
  std::vector<pb::Job*> uploads;
  for (JobView& view : views) {
    if (view.job.state() == pb::UPLOADING) uploads.push_back(&view.job);
  }
  const Instant deadline = now() + kTimeToMeasure;
  for_each_index(std::ssize(uploads), kUploadsMeasuredAtOnce, [&](Index i) {
    pb::Progress& progress = *uploads[i]->mutable_progress();
    if (now() > deadline) return progress.set_fraction(std::numeric_limits<double>::quiet_NaN());
    progress.set_fraction(worker_.uploads().fraction_uploaded(*uploads[i]));
    progress.set_time_fraction(progress.fraction());
  }).value();
}

HttpReply Api::list(const HttpRequest& request) {
  const auto permit = cluster_scans_.acquire(request.caller.name);
  const auto limit =
      parse_number<Index>("limit", parameter(request, "limit", std::to_string(kLargestNumber)));
  if (limit == 0) throw Failure(error(Code::invalid, "limit must be above 0"));
  const auto is_wanted = job_filter_of(request, worker_.jobs());
  // A client that does not know of `withheld` would take those jobs for deleted.
  const bool may_withhold = parameter(request, "withhold") == "1";
  JobPage page = worker_.jobs().list(is_wanted, parameter(request, "after"), limit, may_withhold).value();
  measure_uploads(page.views);
  const Json queue = queue_counts_at(worker_);
  HttpReply reply;
  offload(Lane::io, [&] {
    Json jobs = Json::array();
    for (const JobView& view : page.views) jobs.push_back(job_document(view, request.caller));
    Json withheld = Json::array();
    for (const std::string& id : page.withheld)
      withheld.push_back({{"id", name_for(request.caller, id)}, {"reason", kWithheldReason}});
    reply = reply_with({{"jobs", jobs},
                        {"withheld", withheld},
                        {"queue", queue},
                        {"next", page.next.empty() ? Json() : Json(page.next)}});
  });
  reply.held_until_sent = permit;
  return reply;
}

void Api::open_job(const std::string& id, const std::function<void()>& open) {
  const auto open_if_it_may = [&] {
    // Files that were written by hand can found any layout. What has been committed may be sent again.
    if (const Status may_take = check_may_take_jobs(site_sizes(worker_.members().workers())); !may_take) {
      worker_.members().quorum().check().value();
      const auto earlier = worker_.table().get(id);
      if (!earlier || earlier->state() == pb::UPLOADING) may_take.value();
    }
    open();
  };
  // A call to the voters that began just before this worker gave them up would wait its full time again.
  const auto fail_without_quorum = [&] {
    for (;;) sleep_for(Seconds(0.1)), worker_.members().quorum().check().value();
  };
  race({open_if_it_may, fail_without_quorum}).value();
}

HttpReply Api::create(const HttpRequest& request) {
  const std::string id = managed_job(request);
  check_user_exists(owner_of(id));
  Document document = read_document(request);
  const Json& json = document.json;
  if (json.contains("stays") || json.contains("tentative"))
    throw Failure(error(Code::invalid, "this client is of an earlier release than the cluster; upgrade it"));
  const Shape shape = parse_shape(json);
  const std::string matrix_of = json.value("matrix_of", ""), user = json.value("user", ""),
                    label = json.value("label", "");
  const Sender sender{json.value("rereadable", false),
                      computes_rhs(json) ? "" : json.value("run", ""),
                      json.value("dense", false),
                      json.value("by_homes", false),
                      json.value("admit_only", false),
                      request.check_client_waits,
                      parse_rounding(json, "matrix_rounding").value_or(0),
                      parse_model(json),
                      json.value("group", ""),
                      false,
                      json.value("origin", ""),
                      json.value("admitted", false),
                      is_anonymous(json)};
  document = {};  // none of these is large, and the wait for the job's record can be long
  UploadPlan plan;
  open_job(id, [&] {
    plan = worker_.uploads()
               .create(id, shape, matrix_to_reuse(request, matrix_of), turn_for(request.caller, id, user),
                       label, sender)
               .value();
  });
  return reply_with(plan_document(plan, job_document({plan.job}, request.caller)));
}

HttpReply Api::stored_parts(const HttpRequest& request) {
  const auto permit = cluster_scans_.acquire(request.caller.name);
  std::optional<Index> if_begun;
  if (const std::string part = parameter(request, "if_begun"); !part.empty())
    if_begun = parse_number<Index>("if_begun", part);
  std::optional<std::string> run;
  if (request.query.contains("run")) run = parameter(request, "run");
  const Digest cut = request.query.contains("cut") ? parse_digest(parameter(request, "cut")) : Digest();
  const StoredParts parts = worker_.uploads().stored_parts(managed_job(request), run, if_begun, cut).value();
  HttpReply reply;
  offload(Lane::io, [&] { reply = reply_with(parts_document(parts)); });
  reply.held_until_sent = permit;
  return reply;
}

HttpReply Api::put_part(const HttpRequest& request) {
  const bool is_slab = request.path[3] == "slabs", of_matrix = is_slab || request.path[3] == "matrix";
  std::string dtype = parameter(request, "dtype", name_of(pb::FLOAT64));
  if (of_matrix) dtype = parameter(request, "matrix_dtype", dtype);
  Part part{.job_id = managed_job(request),
            .shape = shape_in_query(request, dtype),
            .index = parse_number<Index>("the part", request.path[4]),
            .digest = parse_digest(parameter(request, "sha256")),
            .run = parameter(request, "run"),
            .asked_at = now(),
            .home = parameter(request, "home"),
            .waypoints = from_hex(parameter(request, "waypoints")).value(),
            .may_leave = parameter(request, "rereadable") == "0"};
  const Bytes cost = memory_for_numbers(request, std::max(kMaxPartBytes, store::kBlobBlockSize));
  Scope while_it_arrives;
  if (request.path[3] == "rhs" && cost > kLeastPartCost)
    while_it_arrives.spawn([this, id = part.job_id] { keep_holding_matrix(worker_.table(), id); });
  const auto permit = of_matrix ? upload_queue_.acquire(request.caller.name, part.job_id, cost)
                                : part_memory_.acquire(request.caller.name, cost);
  worker_.uploads().expect_part(part.job_id, part.asked_at);
  part.bytes = numbers_in(request, part_memory_.receive(permit, request.read_body));
  if (of_matrix) {
    bool parity_deferred = false;
    const std::string home_site = parameter(request, "home_site");
    (is_slab ? worker_.uploads().put_slab(part, parse_digest(parameter(request, "cut")),
                                          parse_sum("sum", parameter(request, "sum")), home_site,
                                          &parity_deferred)
             : worker_.uploads().put_matrix_part(part, home_site, &parity_deferred))
        .value();
    // Such a job is most likely low-rank. If not, there is time while it waits for its parity.
    if (!parity_deferred) worker_.solver().expect(part.shape.matrix_size());
  } else if (request.path[3] == "patch") {
    worker_.uploads().put_patch_part(part).value();
  } else {
    worker_.uploads().put_rhs_part(part).value();
  }
  return reply_with();
}

HttpReply Api::put_cut(const HttpRequest& request) {
  const RunOfJob upload = upload_in(request, managed_job(request));
  const Digest digest = parse_digest(parameter(request, "sha256"));
  limit_body(request, kMaxPartBytes);
  const auto permit =
      part_memory_.acquire(request.caller.name, std::max(request.content_length, kLeastPartCost));
  const Buffer body = part_memory_.receive(permit, request.read_body);
  return reply_with(plan_document(worker_.uploads().put_cut(upload, digest, body).value()));
}

HttpReply Api::cut(const HttpRequest& request) {
  const std::string id = managed_job(request);
  const auto permit = result_memory_.acquire(request.caller.name, kMiB);
  return {200, "application/octet-stream", worker_.uploads().cut_of(id, parameter(request, "run")).value(),
          permit};
}

HttpReply Api::put_model_part(const HttpRequest& request) {
  const std::string id = managed_job(request);
  check_may_send_models(request.caller);
  const auto index = parse_number<Index>("the part", request.path[4]);
  const Digest digest = parse_digest(parameter(request, "sha256"));
  limit_body(request, kModelPartBytes);
  const auto permit =
      part_memory_.acquire(request.caller.name, std::max(request.content_length, kLeastPartCost));
  worker_.uploads()
      .put_model_part(id, index, digest, part_memory_.receive(permit, request.read_body))
      .value();
  return reply_with();
}

// Takes pieces, or only their headers to say which it lacks.
HttpReply Api::pieces(const HttpRequest& request) {
  const RunOfJob upload = upload_in(request, managed_job(request));
  const bool only_asks = request.path.back() == "missing";
  const auto permit = part_memory_.acquire(request.caller.name,
                                           memory_for_numbers(request, only_asks ? kMiB : kMaxPiecesBytes));
  worker_.uploads().expect_part(upload.job_id, upload.asked_at);
  const Buffer body = numbers_in(request, part_memory_.receive(permit, request.read_body));
  if (only_asks) return reply_with({{"missing", worker_.uploads().missing_pieces(upload, body).value()}});
  bool parity_deferred = false;
  worker_.uploads().put_pieces(upload, body, &parity_deferred).value();
  if (!parity_deferred) worker_.solver().expect(upload.parts.n * upload.parts.row_size());
  return reply_with();
}

// Nothing is stored, so a run outlives the expiry of its upload, and the voters.
HttpReply Api::begin_run(const HttpRequest& request) {
  const std::string id = managed_job(request);
  Runtime& runtime = this_runtime();
  const std::string entropy = fmt::format("{} {} {} {}", worker_.members().self().name,
                                          runtime.cluster_time_s(), runtime.random(), runtime.random());
  return reply_with({{"id", name_for(request.caller, id)}, {"run", issue_run(id, entropy)}});
}

HttpReply Api::compare(const HttpRequest& request) {
  const std::string id = managed_job(request);
  const auto [share, memory] = read_document(request);
  RunOfJob of{id, parse_shape(share).parts(), share.value("run", "")};
  if (const std::string cut = parameter(request, "cut"); !cut.empty()) of.cut = parse_digest(cut);
  const pb::Job job = worker_.uploads().compare(of, parse_share(share)).value();
  check_input(request, job);
  Json document = acknowledgement_document({job}, of.run);
  document.erase("acknowledged");  // it has not been put on record here
  document.erase("state");
  return reply_with(document);
}

HttpReply Api::abort(const HttpRequest& request) {
  if (const std::string run = parameter(request, "run"); !run.empty()) {
    worker_.uploads().end_run(managed_job(request), run).value();
    return reply_with();
  }
  const auto upload = parse_number<Index>("upload", parameter(request, "upload"));
  worker_.uploads().abort(managed_job(request), upload).value();
  return reply_with();
}

HttpReply Api::assemble(const HttpRequest& request) {
  const Completion completion =
      worker_.uploads().assemble(managed_job(request), parameter(request, "run")).value();
  HttpReply reply;
  offload(Lane::io, [&] {
    Json document = {{"parts_left", completion.parts_left}};
    for (const Digest& digest : completion.digests) document["matrix_parts"].push_back(to_hex(digest));
    reply = reply_with(document);
  });
  return reply;
}

HttpReply Api::commit(const HttpRequest& request) {
  const std::string id = managed_job(request);
  Document held = read_document(request);
  Submission submission = parse_submission(id, std::exchange(held.json, {}));
  submission.matrix_of = matrix_to_reuse(request, submission.matrix_of);
  submission.user = turn_for(request.caller, id, submission.user);
  return reply_with(
      job_document(worker_.jobs().view(worker_.uploads().commit(submission).value()), request.caller));
}

HttpReply Api::submit(const HttpRequest& request) {
  const std::string id = managed_job(request);
  check_user_exists(owner_of(id));
  limit_body(request, kMostWholeBytes + kMostWholeDocumentBytes);
  const auto document_size = parse_number<Bytes>("document_bytes", parameter(request, "document_bytes"));
  if (document_size > std::min(request.content_length, kMostWholeDocumentBytes))
    throw Failure(error(Code::invalid, "document_bytes is more than the body has, or than {}",
                        kMostWholeDocumentBytes));
  const auto permit =
      part_memory_.acquire(request.caller.name, std::max(request.content_length, kLeastPartCost));
  const Buffer body = part_memory_.receive(permit, request.read_body);
  const Bytes size = body.size() - document_size;
  Document document = document_in(request, body.slice(size, document_size));
  Submission submission = parse_submission(id, document.json);
  const Sender sender{.rereadable = submission.rereadable,
                      .run = submission.run,
                      .check_waits = request.check_client_waits,
                      .rounding = submission.matrix_rounding.value_or(0),
                      .group = submission.group.value_or(""),
                      .origin = submission.origin,
                      .is_anonymous = is_anonymous(document.json)};
  document = {};
  pb::Job job;
  open_job(id, [&] {
    // Opening a load case recalls these two.
    Scope look_ahead;
    if (!submission.matrix_of.empty()) {
      look_ahead.spawn([&] { std::ignore = worker_.table().peek(id); });
      look_ahead.spawn([&] { std::ignore = worker_.table().disk_demand(control::Freshness::hint); });
    }
    submission.matrix_of = matrix_to_reuse(request, submission.matrix_of);
    submission.user = turn_for(request.caller, id, submission.user);
    job = worker_.uploads().submit(submission, body.slice(0, size), sender).value();
  });
  return reply_with(job_document(worker_.jobs().view(std::move(job)), request.caller));
}

HttpReply Api::acknowledgement(const HttpRequest& request) {
  const JobView view{worker_.jobs().glance(managed_job(request)).value()};
  check_input(request, view.job);
  Json document = acknowledgement_document(view, parameter(request, "run"));
  if (view.job.input_digest().empty() || view.job.matrix().has_patched() ||
      (view.job.matrix().has_coding() && !view.job.matrix_of().empty()) || parameter(request, "parts") != "1")
    return reply_with(document);
  // The manifest of a job that has ended is only a cache.
  const auto manifest = worker_.store().get_blob(view.job.matrix().manifest());
  if (!manifest && manifest.error().code == Code::not_found) return reply_with(document);
  for (const Digest& digest : digests_in(manifest->view()))
    document["matrix_parts"].push_back(to_hex(digest));
  return reply_with(document);
}

HttpReply Api::hear_sender(const HttpRequest& request) {
  const std::string id = managed_job(request);
  Seconds wait(std::min(kMaxSenderWaitS, parse_number<double>("wait_s", parameter(request, "wait_s", "0"))));
  Document document = read_document(request);
  const RunOfJob of{id, parse_shape(document.json).parts(), document.json.value("run", "")};
  const pb::Share share = parse_share(document.json);
  document = {};
  const auto waits = waiting_senders_;
  if (waits.use_count() > kMostSendersWaiting) wait = {};
  pb::Job job = worker_.jobs().glance(id).value();
  worker_.uploads().hear_sender(job, of, share, wait).value();
  // The voters are not asked again without a reason: hundreds may stay for the whole solve.
  if (control::awaits_acknowledgement(job) && !takes_parts(job) && worker_.jobs().await_news(id, wait))
    job = worker_.jobs().glance(id).value();
  return reply_with(acknowledgement_document({job}, of.run));
}

HttpReply Api::status(const HttpRequest& request) {
  const Seconds wait(std::min(kMaxWaitS, parse_number<double>("wait_s", parameter(request, "wait_s", "0"))));
  const Instant deadline = now() + wait;
  const auto permit = (wait > Seconds(0) ? long_polls_ : requests_).acquire(request.caller.name);
  pace(request.caller);
  // It needs nothing to be put on record, so that a job can be deleted when the disks are full.
  if (parameter(request, "identify") == "1") {
    // Of another's job it tells nothing. The request that follows is refused, and audited.
    const auto id = capture([&] { return managed_job(request); });
    if (!id && id.error().code == Code::denied) return reply_with({{"created_at_s", 0}});
    return reply_with({{"created_at_s", worker_.jobs().confirmed(id.value())->timing().created_at_s()}});
  }
  JobView view = worker_.jobs().status(readable_job(request), deadline - now()).value();
  check_input(request, view.job);
  if (view.job.state() != pb::UPLOADING) return reply_with(job_document(view, request.caller));
  SenderWatch::Pace pace;
  side_by_side([&] { measure_uploads({&view, 1}); }, [&] { pace = sender_watch_.pace_of(view.job.id()); });
  // A live sender is heard at least so often, unless it takes that long to compute a part.
  const bool is_silent = pace.silence > touch_interval(worker_.config().settings);
  const std::optional<Seconds> left =
      is_silent ? std::nullopt : pace.time_left(view.job.progress().fraction());
  Json document = job_document(view, request.caller);
  document["senders"] = {{"remaining_s", left ? Json(left->count()) : Json()},
                         {"silent_s", pace.silence.count()},
                         {"silent", is_silent}};
  return reply_with(document);
}

HttpReply Api::cancel(const HttpRequest& request) {
  const std::string id = managed_job(request);
  pb::Job job;
  end_meant_job(worker_, request, id,
                [&](const Intent& intent) { job = worker_.jobs().cancel(id, intent).value(); });
  return reply_with(job_document(worker_.jobs().view(job), request.caller));
}

HttpReply Api::erase(const HttpRequest& request) {
  const std::string id = managed_job(request);
  end_meant_job(worker_, request, id,
                [&](const Intent& intent) { worker_.jobs().erase(id, intent).value(); });
  return reply_with();
}

HttpReply Api::result(const HttpRequest& request) {
  const std::string id = readable_job(request);
  Buffer small_x;
  const auto solved = worker_.jobs().solved_job(id, &small_x);
  if (!solved && solved.error().code == Code::failed) check_input(request, worker_.jobs().status(id)->job);
  const pb::Job job = solved.value();
  check_result_is_meant(worker_.etcd(), request, job);
  const Bytes size = job.result().size();
  const auto permit = result_memory_.acquire(request.caller.name, std::min(size, Jobs::kResultPieceSize));
  const bool is_partial = request.range_from && *request.range_from < size;
  const Bytes from = is_partial ? *request.range_from : 0, skipped = from % Jobs::kResultPieceSize;
  Index piece = from / Jobs::kResultPieceSize;
  const Buffer first = small_x.empty() ? worker_.jobs().result(job, piece).value() : small_x;
  HttpReply reply{200, "application/octet-stream", first.slice(skipped, first.size() - skipped), permit};
  if (is_partial)
    reply.status = 206,
    reply.headers = fmt::format("Content-Range: bytes {}-{}/{}\r\n", from, size - 1, size);
  reply.rest_size = size - from - reply.body.size();
  reply.next_piece = [this, job, piece]() mutable { return worker_.jobs().result(job, ++piece); };
  return reply;
}

HttpReply Api::scales(const HttpRequest& request) {
  const pb::Job job = worker_.jobs().status(readable_job(request))->job;
  if (!job.has_scales() || job.input_digest().empty() || job.state() == pb::FAILED ||
      job.state() == pb::CANCELLED)
    throw Failure(
        error(Code::invalid, "job {} keeps no scales to lend; state them with --scales", request.path[2]));
  const auto permit =
      result_memory_.acquire(request.caller.name, std::min(job.rhs().size(), Jobs::kResultPieceSize));
  const std::vector<double> scales = job::read_scales(worker_.store(), job);
  const Buffer body = Buffer::allocate(job.n() * kNumberBytes);
  std::ranges::copy(scales, body.as<double>().begin());
  return {200, "application/octet-stream", body, permit};
}

HttpReply Api::timeline(const HttpRequest& request) {
  const std::string id = readable_job(request);
  const Index bins =
      std::min(kMostTimelineBins, parse_number<Index>("bins", parameter(request, "bins", "0")));
  const Index workers =
      parse_number<Index>("workers", parameter(request, "workers", std::to_string(job::kSampledWorkers)));
  // The workers still remember a job that was deleted.
  if (const auto view = worker_.jobs().status(id); !view && view.error().code == Code::not_found)
    view.value();
  const auto permit = timelines_.acquire(request.caller.name);
  const auto timelines = job::collect_timelines(worker_.services(), id, std::max<Index>(workers, 1));
  if (timelines.empty()) {
    throw Failure(error(Code::not_found, "no worker has a timeline of job {}; they keep their last few",
                        request.path[2]));
  }
  HttpReply reply{200, "application/json", {}, permit};
  offload(Lane::io, [&] {
    reply.body = Buffer::copy_of(bins > 0 ? binned_document(timelines, bins) : trace_document(timelines));
  });
  return reply;
}

HttpReply Api::logs(const HttpRequest& request) {
  const pb::Job job = worker_.jobs().status(readable_job(request))->job;
  const char* const usually = job.progress().workers() <= kMostWorkersInDetail ? "true" : "false";
  const auto permit = cluster_scans_.acquire(request.caller.name);
  Json story = job_logs_.story_of(job, parameter(request, "details", usually) == "true");
  story["id"] = name_for(request.caller, job.id());
  HttpReply reply;
  offload(Lane::io, [&] { reply = reply_with(story); });
  reply.held_until_sent = permit;
  return reply;
}

}  // namespace farsolve::node
