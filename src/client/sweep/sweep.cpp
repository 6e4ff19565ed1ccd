#include "client/sweep/sweep.hpp"

#include <condition_variable>
#include <shared_mutex>

#include "client/rows/parallel.hpp"
#include "client/rows/rows_digest.hpp"
#include "client/rows/steady_rows.hpp"
#include "client/sweep/result_folder.hpp"
#include "client/upload/job_options.hpp"
#include "client/upload/model_file.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

constexpr Index kSubmittedAtOnce = 12;
// More than run at once. They start in about the order of their submission.
constexpr Index kFollowedAtOnce = 24;
constexpr int kMostIdsOfOneKey = 1000;
// Another client may take the room between a look and the submission.
constexpr int kLooksForRoom = 3;

std::vector<double> read_parameters(const RowSource& source) {
  const Index count = source.rows() * source.cols();
  if (std::min(source.rows(), source.cols()) != 1 || source.dtype() != pb::FLOAT64 ||
      count > ResultFolder::kMostFiles) {
    throw Failure(error(Code::invalid,
                        "the parameters must be a list of 1 to {} real numbers, not {} x {} of {}",
                        ResultFolder::kMostFiles, source.rows(), source.cols(), name_of(source.dtype())));
  }
  std::vector<double> parameters(count);
  source.read(0, parameters);
  return parameters;
}

std::string digest_of(const RowSource* source) {
  if (!source) return "";
  return digest_of_rows(*source,
                        fmt::format("{} {} {} ", source->rows(), source->cols(), name_of(source->dtype())));
}

// Each names all that can change a job's outcome. A parameter that is listed twice has two.
std::vector<std::string> keys_of(const Submission& each, const std::vector<double>& parameters) {
  Json options = options_of(each);
  options.erase("keep");
  const std::string common =
      fmt::format("{} {} {}", encode(options), digest_of(each.rhs), digest_of(each.scales));
  std::map<double, Index> repeats;
  std::vector<std::string> keys;
  for (const double parameter : parameters) {
    const std::string model = encode(each.model->document(parameter));
    keys.push_back(to_hex(sha256(fmt::format("{} {} {}", common, model, repeats[parameter]++))));
  }
  return keys;
}

std::vector<std::filesystem::path> files_of(const Sweep& sweep) {
  std::vector<std::filesystem::path> files{sweep.each.model->data_path()};
  for (const RowSource* source : {sweep.parameters, sweep.each.rhs, sweep.each.scales}) {
    if (const auto* steady = dynamic_cast<const SteadyRows*>(source)) files.push_back(steady->path());
  }
  return files;
}

Json without_a_job(const char* state, const std::string& reason) {
  return {{"id", nullptr}, {"state", state}, {"reason", reason}};
}

class SweepRun {
 public:
  SweepRun(Failover& cluster, const Sweep& sweep, const SweepObserver& observer)
      : cluster_(cluster),
        each_(sweep.each),
        observer_(observer),
        parameters_(read_parameters(*sweep.parameters)),
        keys_(keys_of(each_, parameters_)),
        jobs_(parameters_.size()) {
    for (Index i = 0; i < std::ssize(keys_); ++i) by_first_id_[id_of(i, 0)] = i;
    if (!sweep.folder.empty()) folder_.emplace(sweep.folder, keys_, files_of(sweep));
  }

  Json run() {
    const std::vector<Index> wanted = take_stock();
    warn_of_other_jobs();
    // The first goes alone, so that the model is sent once, and a sweep that is refused changes no file.
    if (!wanted.empty()) submit_the_first(wanted[0], /*has_results=*/wanted.size() < jobs_.size());
    if (folder_) folder_->set_other_results_aside();
    in_parallel(2, 2, [&](Index side) { side == 0 ? submit_the_rest(wanted) : follow_all(wanted); });
    for (Index i = 0; i < std::ssize(jobs_); ++i) {
      jobs_[i]["parameter"] = parameters_[i];
      jobs_[i]["file"] = folder_ && jobs_[i].at("state") == "solved" ? Json(folder_->file(i)) : Json();
      if (!jobs_[i].at("file").is_null()) jobs_[i]["file_note"] = folder_->note(i);
    }
    return jobs_;
  }

 private:
  struct Abandoned {};

  // An id is spent once its job is cancelled or deleted.
  std::string id_of(Index i, int spent) const {
    return fmt::format("{}-{}{}", each_.group, keys_[i].substr(0, 16),
                       spent ? fmt::format("-{}", spent + 1) : "");
  }

  // Returns the parameters whose results are not in the folder yet.
  std::vector<Index> take_stock() {
    const Json listing = list_jobs(cluster_, {.group = each_.group});
    for (const Json& job : listing.at("jobs")) earlier_[job.at("id")] = job;
    std::vector<Index> wanted;
    for (Index i = 0; i < std::ssize(jobs_); ++i) {
      if (!folder_ || !folder_->has(i)) {
        wanted.push_back(i);
        continue;
      }
      jobs_[i] = without_a_job("solved", "");
      const std::string stem = id_of(i, 0);
      for (auto job = earlier_.lower_bound(stem); job != earlier_.end() && job->first.starts_with(stem);
           ++job) {
        if (job->second.at("state") == "solved") jobs_[i] = job->second;
      }
    }
    return wanted;
  }

  // As after a sweep was interrupted to correct its mesh.
  void warn_of_other_jobs() const {
    const Index others = std::ranges::count_if(
        earlier_, [this](const auto& job) { return !has_ended(job.second) && !index_of(job.first); });
    if (others == 0 || !observer_.of_model.on_warning) return;
    observer_.of_model.on_warning(fmt::format(
        "group {0} has unfinished jobs with other input ({1}), which come first. If you no longer "
        "want them, interrupt this, run `farsolve cancel --group {0}`, and repeat it",
        each_.group, others));
  }

  Result<Json> submit_under_a_free_id(Index i, const UploadObserver& observer) {
    Submission submission = each_;
    submission.parameter = parameters_[i], submission.id_is_generated = true;
    if (submission.label.empty()) submission.label = fmt::format("parameter {:.10g}", parameters_[i]);
    for (int spent = 0;; ++spent) {
      submission.id = id_of(i, spent);
      if (earlier_.contains(submission.id) && earlier_.at(submission.id).at("state") == "cancelled") continue;
      const auto job = submit(cluster_, submission, observer);
      if (job || job.error().code != Code::conflict || spent >= kMostIdsOfOneKey) return job;
    }
  }

  std::optional<Index> index_of(const std::string& id) const {
    const auto found = by_first_id_.find(id.substr(0, by_first_id_.begin()->first.size()));
    return found == by_first_id_.end() ? std::nullopt : std::optional(found->second);
  }

  // Returns false if the user has no job whose end would make room.
  bool wait_for_room(const Error& refusal) {
    for (const JobFilter& filter : {JobFilter{.group = each_.group}, JobFilter{}}) {
      const Json listing = list_jobs(cluster_, filter);
      for (const Json& job : listing.at("jobs")) {
        const std::string id = job.at("id");
        if (has_ended(job) || id.find('/') != id.npos) continue;
        const std::optional<Index> own = index_of(id);
        if (own && job.at("state") == "uploading") {
          // Its submission was interrupted, and nobody else will complete it.
          const auto completed = submit_under_a_free_id(*own, {});
          if (!completed && completed.error().code != Code::unavailable) continue;
        } else if (!own) {
          const std::lock_guard lock(mutex_);
          observer_.of_model.on_waiting(refusal.message);
        }
        std::ignore = status(cluster_, id, Seconds(2));
        return true;
      }
    }
    return false;
  }

  Json submit_within_quota(Index i, const UploadObserver& observer) {
    auto job = (std::shared_lock(submitting_), submit_under_a_free_id(i, observer));
    const auto is_over_quota = [&] { return !job && job.error().code == Code::over_quota; };
    if (!is_over_quota()) return job.value();
    const std::lock_guard alone(submitting_);
    for (int in_vain = 0; is_over_quota() && in_vain < kLooksForRoom && !abandoned_;) {
      in_vain = wait_for_room(job.error()) ? 0 : in_vain + 1;
      job = submit_under_a_free_id(i, observer);
    }
    return job.value();
  }

  // A sweep that has results is sound, so the refusal is then this parameter's alone.
  void submit_the_first(Index i, bool has_results) {
    const auto job = capture([&] { return submit_within_quota(i, observer_.of_model); });
    const bool fails_alone = !job && job.error().code == Code::invalid && has_results;
    note(i, fails_alone ? without_a_job("failed", job.error().message) : job.value());
  }

  // No outage is a reason to give up, and a refusal of one parameter is none to give up the others.
  void submit_one_of_the_rest(Index i) {
    while (!abandoned_) {
      const auto job = capture([&] { return submit_within_quota(i, {}); });
      if (!job && job.error().code == Code::invalid)
        return note(i, without_a_job("failed", job.error().message));
      if (job || job.error().code != Code::unavailable) return note(i, job.value());
      std::this_thread::sleep_for(Seconds(1));
      const std::lock_guard lock(mutex_);
      observer_.of_model.on_waiting(job.error().message);
    }
  }

  void submit_the_rest(const std::vector<Index>& wanted) {
    const std::shared_ptr<void> on_exit(nullptr, [this](void*) {
      const std::lock_guard lock(mutex_);
      no_more_come_ = true;
      news_.notify_all();
    });
    in_parallel(std::ssize(wanted) - 1, kSubmittedAtOnce,
                [&](Index k) { submit_one_of_the_rest(wanted[k + 1]); });
  }

  void follow_all(const std::vector<Index>& wanted) {
    in_parallel(std::ssize(wanted), kFollowedAtOnce, [&](Index k) {
      try {
        follow(wanted[k]);
      } catch (const Abandoned&) {
      } catch (...) {
        abandoned_ = true;
        throw;
      }
    });
  }

  void follow(Index i) {
    std::unique_lock lock(mutex_);
    news_.wait(lock, [&] { return !jobs_[i].is_null() || no_more_come_; });
    const Json accepted = jobs_[i];
    lock.unlock();
    if (accepted.is_null() || accepted.at("id").is_null()) return;
    const auto show = [&](const Json& job) { abandoned_ ? throw Abandoned() : note(i, job); };
    Status fetched;
    do {
      fetched = capture([&] {
        const Json job = wait_until_ended(cluster_, accepted.at("id"), Seconds(2), show, Instant::max(),
                                          accepted.at("input_sha256"))
                             .value();
        if (folder_ && job.at("state") == "solved") folder_->download(i, cluster_, job).value();
      });
    } while (!fetched && fetched.error().code == Code::unavailable);
    if (!fetched && fetched.error().code == Code::not_found)
      return note(i, without_a_job("cancelled", fetched.error().message));
    fetched.value();
  }

  void note(Index i, const Json& job) {
    const auto has_failed = [](const Json& one) {
      return !one.is_null() && has_ended(one) && one.at("state") != "solved";
    };
    const std::lock_guard lock(mutex_);
    if (has_failed(job) && !has_failed(jobs_[i])) observer_.on_failure(parameters_[i], job);
    jobs_[i] = job;
    news_.notify_all();
    GroupProgress progress;
    for (const Json& one : jobs_) progress.count(one);
    observer_.on_progress(progress);
  }

  Failover& cluster_;
  const Submission& each_;
  const SweepObserver& observer_;
  const std::vector<double> parameters_;
  const std::vector<std::string> keys_;
  std::map<std::string, Index> by_first_id_;
  std::optional<ResultFolder> folder_;
  std::map<std::string, Json> earlier_;  // the group's jobs at the start

  std::shared_mutex submitting_;
  std::atomic<bool> abandoned_ = false;  // results cannot be taken, so no more are asked for
  std::mutex mutex_;
  std::condition_variable news_;
  std::vector<Json> jobs_;  // null until submitted
  bool no_more_come_ = false;
};

}  // namespace

Json run_sweep(Failover& cluster, const Sweep& sweep, const SweepObserver& observer) {
  if (sweep.each.group.empty()) throw Failure(error(Code::invalid, "a sweep needs the name of its group"));
  check_options(sweep.each);
  return SweepRun(cluster, sweep, observer).run();
}

}  // namespace farsolve::client
