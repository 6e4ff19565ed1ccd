#include "node/jobs/jobs.hpp"

#include <algorithm>

#include "control/jobs/readers.hpp"
#include "control/jobs/retention.hpp"
#include "core/probe.hpp"

namespace farsolve::node {
namespace {

using control::has_ended;

constexpr Index kRecordsAtOnce = 16;
// Of a disk. With fewer, deletions that run side by side could take the last.
constexpr Index kAmplePages = 1024;
// By all workers together, if a client waits at each, until there is news of the job.
constexpr double kPollsPerSecond = 512;
constexpr Bytes kSmallResult = 2 * kMiB;
constexpr Seconds kLeastPoll{0.02};
constexpr double kUsesReadPerSecond = 5000;

// An ending is announced, so these find only what is not, and make up for lost news.
Seconds poll_interval(const pb::Job& job) {
  return Seconds(job.state() == pb::RUNNING && job.progress().estimated_remaining_s() > 10 ? 1 : 0.25);
}

void check_is_meant(const pb::Job& job, const Intent& intent) {
  intent.check_client_waits();
  if (intent.created_at_s && *intent.created_at_s != job.timing().created_at_s())
    throw Failure(
        error(Code::conflict, "job {} is not the one that was meant: it began at another time", job.id()));
}

}  // namespace

JobView paused(pb::Job job, const Error& outage) {
  job.set_reason(outage.message);
  return {std::move(job), true};
}

void explain(JobView& view, const scheduler::JobForecast& job_forecast) {
  if (view.paused || control::is_paused(view.job)) return;
  if (view.job.state() == pb::QUEUED) {
    view.job.set_reason(job_forecast.reason.empty() ? "Next to start." : job_forecast.reason);
    view.estimated_start = job_forecast.start;
  }
  // A job that has an estimate of its own knows better.
  const bool has_own = view.job.state() == pb::RUNNING && view.job.progress().time_left_s() > 0;
  if (!has_own && job_forecast.finish > Seconds(0)) view.estimated_finish = job_forecast.finish;
}

Jobs::Jobs(control::JobTable& table, control::Membership& members, store::Store& store, Records& records,
           UnfinishedJobs& unfinished, scheduler::ClusterProfiler& cluster_profiler, const Settings& settings)
    : table_(table),
      members_(members),
      store_(store),
      records_(records),
      unfinished_(unfinished),
      cluster_profiler_(cluster_profiler),
      settings_(settings) {}

Result<JobView> Jobs::status(const std::string& id, Seconds wait) {
  auto job = confirmed(id);
  if (job && !has_ended(job->state()) && wait > Seconds(0)) job = await_ending(job.value(), wait);
  if (!job && job.error().code == Code::unavailable) {
    // Only an unfinished job can be shown: an ended one may have been deleted since.
    probe("node.status_without_quorum");
    const auto known = unfinished_.last_known(id);
    if (known) return paused(*known, job.error());
  }
  return capture([&] {
    JobView view;
    side_by_side([&] { shown(job.value()); }, [&] { view = this->view(job.value()); });
    if (view.job.state() == pb::QUEUED) explain_waits({&view, 1});
    return view;
  });
}

control::Tenure Jobs::tenure(const pb::Job& job, const control::Matrix& matrix) const {
  control::Matrix used = as_used_by(job, matrix);
  control::Tenure tenure = tenure_of(used, settings_, control::time_for_expiry_s());
  if (!tenure.pinned) return tenure;
  // A cache that outlasts the pin must not pass for it.
  std::erase_if(used.uses, [](const auto& use) { return use.second.caches(); });
  tenure.kept_until_s = tenure_of(used, settings_, control::time_for_expiry_s()).kept_until_s;
  return tenure;
}

JobView Jobs::view(pb::Job job) {
  JobView view{std::move(job)};
  const std::string id = control::matrix_id_of(view.job);
  const auto matrix =
      capture([&] { return id.empty() ? control::SeenMatrix() : table_.matrices().peek(id); });
  if (matrix) view.matrix = tenure(view.job, matrix.value());
  // Only the first uses of a model have been read, and a later one may keep it for longer.
  if (matrix && control::is_model_id(id) && matrix->uses_revision == 0 && !matrix->uses.empty())
    std::ignore = capture([&] { view.matrix = tenure_of_busy_model(view.job); });
  return view;
}

// Each of a sweep's jobs is asked about, so a reading of all their uses serves for a time that grows with it.
control::Tenure Jobs::tenure_of_busy_model(const pb::Job& job) {
  const std::string id = control::matrix_id_of(job);
  std::erase_if(busy_models_, [](const auto& entry) { return now() > entry.second.recent_until; });
  if (busy_models_.contains(id)) {
    if (const control::Tenure recent = tenure(job, busy_models_.at(id).matrix); recent.stored) return recent;
  }
  const control::Matrix matrix = table_.matrices().get(id);
  busy_models_[id] = {matrix, now() + Seconds(double(matrix.uses.size()) / kUsesReadPerSecond)};
  return tenure(job, matrix);
}

Result<control::SeenMatrix> Jobs::confirmed_matrix(const std::string& id) {
  return capture([&] { return members_.quorum().check().value(), table_.matrices().get(id); });
}

Status Jobs::check_matrix_is_stored(const pb::Job& job, const control::Matrix& matrix) const {
  if (tenure(job, matrix).stored) return {};
  const auto record = in_upload(matrix, control::upload_of(job.matrix())).record;
  const pb::Matrix::State state = record ? record->state() : pb::Matrix::WHOLE;
  return error(Code::not_found,
               "the matrix of job {} has been evicted from the store, since {}; submit it again with A.npy",
               job.id(),
               state == pb::Matrix::WHOLE  ? "no job kept it any longer"
               : state == pb::Matrix::LOST ? "parts of it were lost"
                                           : "the disks were short");
}

Result<pb::Job> Jobs::glance(const std::string& id) {
  const auto hint = table_.peek(id);
  if (hint && !control::is_acknowledged(hint.value()) && !has_ended(hint->state())) return hint;
  return capture([&] { return shown(confirmed(id).value()); });
}

bool Jobs::await_news(const std::string& id, Seconds wait) {
  constexpr Seconds kUntilVoterKnows{0.1};
  if (wait <= Seconds(0) || !unfinished_.wait_for_news(id, wait)) return false;
  return sleep_for(kUntilVoterKnows), true;
}

Result<pb::Job> Jobs::confirmed(const std::string& id) {
  return with_quorum([&] { return table_.get(id); });
}

Result<pb::Job> Jobs::with_quorum(const std::function<Result<pb::Job>()>& ask) {
  const Status quorum = members_.quorum().check();
  return quorum ? ask() : quorum.error();
}

Result<pb::Job> Jobs::await_ending(pb::Job job, Seconds wait) {
  for (const Instant deadline = now() + wait; now() < deadline && members_.quorum().check();) {
    const Seconds interval =
        std::max(poll_interval(job), Seconds(std::ssize(members_.workers()) / kPollsPerSecond));
    if (job.has_provisional() || !unfinished_.all().contains(job.id())) {
      sleep_for(kLeastPoll);  // news lasts for a while
      unfinished_.wait_for_news(job.id(), interval);
    } else {
      unfinished_.wait_for_ending(job.id(), interval);
    }
    const auto hint = table_.peek(job.id());
    if (!hint) continue;
    // An ending is final, and this one came after the call began, so it needs no confirmation.
    if (has_ended(hint->state())) return hint;
    if (job.has_provisional() &&
        (!hint->has_provisional() || hint->takes_parts_again() > job.takes_parts_again()))
      break;
    job = hint.value();
  }
  return confirmed(job.id());
}

pb::Job Jobs::shown(pb::Job job) {
  unfinished_.note(job);
  records_.have_secured(job).value();
  if (job.state() == pb::DELETED) throw Failure(error(Code::not_found, "job {} was deleted", job.id()));
  return job;
}

void Jobs::explain_waits(std::span<JobView> views) {
  if (std::ranges::none_of(views, [](const JobView& view) { return view.job.state() == pb::QUEUED; })) return;
  const auto queue = table_.queue();
  if (!queue) return;
  const scheduler::Hardware hardware = cluster_profiler_.informed_hardware();
  const scheduler::Background background = cluster_profiler_.background(table_);
  const auto job_forecasts =
      scheduler::forecast(queue.value(), members_.workers(), settings_, hardware, background);
  for (JobView& view : views) {
    if (view.job.state() != pb::QUEUED) continue;
    // If the queue no longer has it waiting, it has only just started.
    const auto found = job_forecasts.find(view.job.id());
    explain(view, found == job_forecasts.end() ? scheduler::JobForecast() : found->second);
  }
}

Result<JobPage> Jobs::list(const std::function<bool(const pb::Job&)>& wanted, const std::string& after,
                           Index limit, bool may_withhold) {
  return capture([&] {
    JobPage page;
    members_.quorum().check().value();  // what this worker remembers would pass for all the jobs
    const auto matters = [&](const pb::Job& job) {
      return job.recorded_state() != pb::DELETED && wanted(job);
    };
    std::vector<pb::Job> jobs = table_.list_after(after, limit, matters).value();
    if (std::ssize(jobs) == limit) page.next = jobs.back().id();
    std::set<std::string> withheld;
    for_each_index(std::ssize(jobs), kRecordsAtOnce, [&](Index i) {
      if (!may_withhold) return records_.secure(jobs[i]).value();
      if (!records_.secure_if_room(jobs[i]).value()) withheld.insert(jobs[i].id());
    }).value();
    std::erase_if(jobs, [&](const pb::Job& job) { return withheld.contains(job.id()); });
    page.withheld.assign(withheld.begin(), withheld.end());
    std::ranges::stable_sort(jobs, {}, [](const pb::Job& job) { return job.timing().created_at_s(); });
    std::set<std::string> matrix_ids;
    for (const pb::Job& job : jobs) matrix_ids.insert(control::matrix_id_of(job));
    auto matrices = table_.matrices().list(matrix_ids);
    for (pb::Job& job : jobs) {
      const control::Tenure matrix = tenure(job, matrices[control::matrix_id_of(job)]);
      if (job.state() != pb::DELETED) page.views.push_back({.job = std::move(job), .matrix = matrix});
    }
    explain_waits(page.views);
    return page;
  });
}

Result<pb::Job> Jobs::cancel(const std::string& id, const Intent& intent) {
  const auto stop = [&](pb::Job& job) -> Status {
    if (has_ended(job.state())) return {};
    check_is_meant(job, intent);
    job.set_state(pb::CANCELLED);
    job.set_reason("a client cancelled it");
    return {};
  };
  return capture([&] {
    const Semaphore::Permit turn = check_room_for_tombstone(id, pb::CANCELLED);
    return shown(with_quorum([&] { return table_.update(id, stop); }).value());
  });
}

// The last spare pages of full disks are for the deletions that give room back. Another is refused before the
// job changes, since nobody could list the jobs while its tombstone waited. So is a cancellation.
Semaphore::Permit Jobs::check_room_for_tombstone(const std::string& id, pb::JobState next) {
  if (store_.has_piece_of(bucket_name("result", id), 0) || !members_.quorum().check()) return {};
  const auto hint = table_.peek(id);
  std::vector<std::string> buckets = hint ? control::input_buckets(hint.value()) : std::vector<std::string>();
  buckets.push_back(bucket_name("result", id));
  const store::Room room = store_.room(buckets);
  if (room.stored > 0 || std::ranges::all_of(room.pages, [](Index pages) { return pages >= kAmplePages; }))
    return {};
  Semaphore::Permit turn = deleting_on_full_disks_.acquire();
  const std::vector<Index> pages = store_.room({}).pages;
  const Index full = std::ranges::count(pages, 0);
  if (full == 0 || std::ssize(pages) - full > store_.wanted_tolerance() + 1) return turn;
  const pb::JobState state = confirmed(id)->state();
  if (next == pb::DELETED ? state == pb::DELETED : has_ended(state)) return turn;
  probe("node.deletion_would_free_nothing");
  throw Failure(error(Code::unavailable,
                      "the workers' disks are full, and {} job {} would free nothing; first delete a "
                      "job that has a result",
                      next == pb::DELETED ? "deleting" : "cancelling", id));
}

Status Jobs::erase(const std::string& id, const Intent& intent) {
  const auto leave_tombstone = [&](pb::Job& job) -> Status {
    if (job.state() == pb::DELETED) return {};
    check_is_meant(job, intent);
    pb::Job tombstone;
    tombstone.set_id(job.id());
    tombstone.set_user(job.user());
    tombstone.set_state(pb::DELETED);
    tombstone.set_epoch(job.epoch());
    tombstone.set_input_digest(job.input_digest());
    if (job.has_entries()) *tombstone.mutable_entries() = job.entries();
    for (const pb::Upload& upload : job.uploads()) tombstone.add_uploads()->set_number(upload.number());
    // It holds the matrix until it is on record.
    if (!job.input_digest().empty()) tombstone.mutable_matrix()->set_bucket(job.matrix().bucket());
    for (const std::uint64_t patch : control::patches_of(job))
      tombstone.mutable_matrix()->mutable_patched()->add_patches()->set_number(patch);
    job = tombstone;
    return {};
  };
  return capture([&] {
    const Semaphore::Permit turn = check_room_for_tombstone(id, pb::DELETED);
    const pb::Job tombstone = with_quorum([&] { return table_.update(id, leave_tombstone); }).value();
    records_.secure(tombstone).value();
  });
}

Result<pb::Job> Jobs::share(const std::string& id, const std::string& reader, bool shared,
                            const Intent& intent) {
  const auto edit = [&](pb::Job& job) -> Status {
    if (job.state() == pb::DELETED) return {};
    check_is_meant(job, intent);
    shared ? control::add_reader(job, reader) : control::remove_reader(job, reader);
    return {};
  };
  const auto is_decided = [&](const pb::Job& job) {
    if (job.state() == pb::DELETED) return true;
    return shared ? std::ranges::count(job.shared_with(), reader) > 0 : !control::has_reader(job, reader);
  };
  return capture([&] {
    const pb::Job job =
        with_quorum([&] { return table_.update_after_a_lull(id, edit, intent.also); }).value();
    records_.secure_shares(id, is_decided, shared ? "" : reader).value();
    return shown(job);
  });
}

Result<pb::Job> Jobs::solved_job(const std::string& id, Buffer* small_x) {
  return capture([&] {
    const auto hint = small_x ? table_.recall(id) : pb::Job();
    Result<Buffer> x = Buffer();
    Scope reading;
    if (hint && hint->state() == pb::SOLVED && hint->result().size() <= kSmallResult)
      reading.spawn([&] { x = result(hint.value()); });
    const pb::Job job = shown(confirmed(id).value());
    if (job.state() == pb::SOLVED && small_x && hint && hint->result_sha256() == job.result_sha256()) {
      reading.join();
      if (x) *small_x = x.value();
    }
    if (job.state() == pb::SOLVED) return job;
    if (!has_ended(job.state())) throw Failure(error(Code::unavailable, "job {} has not finished yet", id));
    throw Failure(error(Code::failed, "job {} has no result: {}", id, job.reason()));
  });
}

Result<Buffer> Jobs::result(const pb::Job& solved, Index piece) {
  const pb::Blob& blob = solved.result();
  const Bytes offset = piece * kResultPieceSize;
  const Index first = offset / store::kBlobBlockSize;
  const Buffer x = Buffer::allocate(std::clamp<Bytes>(blob.size() - offset, 0, kResultPieceSize));
  if (const Status read = store_.read_blob(blob, first, x); !read) {
    return error(Code::unavailable, "the result of job {} cannot be read now: {}", solved.id(),
                 read.error().message);
  }
  bool intact = !x.empty();
  offload(Lane::io, [&] {
    for (Index i = 0; i * store::kBlobBlockSize < x.size(); ++i) {
      const std::string_view block = x.view().substr(i * store::kBlobBlockSize, store::kBlobBlockSize);
      intact &= sha256(block) == blob.digests(int(first + i));
    }
  });
  if (intact) return x;
  probe("node.result_damaged");
  return error(Code::unavailable, "the result of job {} was damaged as it was read; try again", solved.id());
}

}  // namespace farsolve::node
