// backup and restore.

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <set>

#include "cli/backup_folder.hpp"
#include "cli/session.hpp"
#include "client/jobs.hpp"
#include "client/rows/parallel.hpp"
#include "control/jobs/job_table.hpp"
#include "core/api/job_id.hpp"
#include "core/release.hpp"
#include "core/validation.hpp"

namespace farsolve::cli {
namespace {

using Restored = pb::RestoredJob;

constexpr Index kJobsAtOnce = 16, kBlocksAtOnce = 8;
// Of one job: a manifest comes before its parts, and a fault may take some of those again.
constexpr int kMostRounds = 8;
constexpr std::size_t kMostNamed = 20;

struct Options {
  std::filesystem::path folder;
  bool pinned = false;
  bool only_checks = false;
};

std::string fetch(client::Failover& cluster, client::Request request) {
  std::string body;
  request.sink = [&](Bytes offset, std::string_view piece) { body.resize(offset), body += piece; };
  cluster.call(request).value();
  return body;
}

template <class Message>
Message ask(client::Failover& cluster, const client::Request& request) {
  Message reply;
  if (!parse_bounded(fetch(cluster, request), reply)) throw Failure(client::unexpected_reply());
  return reply;
}

std::string path_of(const std::string& bucket, const pb::SavedBlock& block) {
  return fmt::format("/v1/backup/blocks/{}/{}?name={}", client::escape(bucket), block.index(),
                     to_hex(block.name()));
}

bool is_unfinished(const pb::SavedJob& saved) { return !control::has_ended(saved.job().state()); }

// Runs `body` for many jobs at once, and then for each of those with a matrix, which others may share.
void for_each_job(const std::string& verb, const std::vector<pb::SavedJob>& jobs,
                  const std::function<void(Index)>& body) {
  ProgressBar bar;
  std::mutex mutex;
  Index done = 0;
  std::vector<Index> light, heavy;
  for (Index i = 0; i < std::ssize(jobs); ++i) (jobs[i].with_matrix() ? heavy : light).push_back(i);
  // That is the order in which they queue again.
  std::ranges::stable_sort(heavy, {}, [&](Index i) { return jobs[i].job().timing().acknowledged_at_s(); });
  const auto one = [&](Index i) {
    if (const Status outcome = capture([&] { body(i); }); !outcome)
      throw Failure(error(outcome.error().code, "job {}: {}", jobs[i].job().id(), outcome.error().message));
    const std::scoped_lock lock(mutex);
    ++done;
    bar.show(verb, double(done) / double(jobs.size()), 0, fmt::format("{} of {} jobs", done, jobs.size()));
  };
  client::in_parallel(std::ssize(light), kJobsAtOnce, [&](Index i) { one(light[i]); });
  std::ranges::for_each(heavy, one);
}

Json contents_of(const pb::BackupHead& head, const std::vector<pb::SavedJob>& jobs, Bytes size) {
  const auto count = [&](auto test) { return std::ranges::count_if(jobs, test); };
  const auto in_state = [&](pb::JobState state) {
    return count([&](const pb::SavedJob& saved) { return saved.job().state() == state; });
  };
  return {{"began_at_s", head.began_at_s()},
          {"users", head.accounts().users_size()},
          {"jobs", std::ssize(jobs) - in_state(pb::DELETED)},
          {"results", in_state(pb::SOLVED)},
          {"unfinished", count(is_unfinished)},
          {"pinned",
           count([](const pb::SavedJob& saved) { return saved.with_matrix() && !is_unfinished(saved); })},
          {"deleted", in_state(pb::DELETED)},
          {"bytes", size}};
}

std::string time_of(const Json& contents) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(std::time_t(contents.at("began_at_s").get<double>())));
}

std::string in_words(const Json& contents) {
  const auto count = [&](const char* key) { return contents.at(key).get<Index>(); };
  return fmt::format("as of {}: users {}, jobs {}, results {}, unfinished {}, pinned {}; {:.1f} MB\n",
                     time_of(contents), count("users"), count("jobs"), count("results"), count("unfinished"),
                     count("pinned"), double(count("bytes")) / 1e6);
}

class Backup {
 public:
  Backup(client::Failover& cluster, const Options& options)
      : cluster_(cluster), pinned_(options.pinned), writer_(options.folder) {}

  Json run() {
    pb::BackupHead head;
    head.set_format(kDataFormat);
    std::vector<pb::SavedJob> jobs;
    for (std::optional<std::string> after = ""; after;) {
      const pb::SavedJobs page = ask_for_jobs("after", *after);
      if (after->empty()) head.set_began_at_s(page.time_s());
      jobs.insert(jobs.end(), page.jobs().begin(), page.jobs().end());
      after = page.next().empty() ? std::nullopt : std::optional(page.next());
    }
    for_each_job("saving", jobs, [&](Index i) { save(jobs[i]); });
    // Last, so that it has every job's owner.
    *head.mutable_accounts() = ask<pb::Accounts>(cluster_, {"GET", "/v1/backup/users"});
    writer_.finish(head, jobs);
    return contents_of(head, jobs, writer_.size());
  }

 private:
  pb::SavedJobs ask_for_jobs(const char* key, const std::string& id) {
    return ask<pb::SavedJobs>(
        cluster_, {"GET", fmt::format("/v1/backup/jobs?pinned={}&{}={}", pinned_, key, client::escape(id))});
  }

  // A job that ends or is deleted meanwhile lets go of blocks. Then its later record is saved instead.
  void save(pb::SavedJob& saved) {
    for (;;) {
      const Status copied = capture([&] { copy_blocks(saved); });
      if (copied) return;
      const Code code = copied.error().code;
      if (code == Code::invalid || is_refusal(code)) copied.value();
      const pb::SavedJobs page = ask_for_jobs("id", saved.job().id());
      if (page.jobs().empty() || (page.jobs(0).job().state() == saved.job().state() &&
                                  page.jobs(0).with_matrix() >= saved.with_matrix())) {
        throw Failure(
            error(Code::unavailable,
                  "{}. Start the workers that are down; if its data is lost for good, delete the job",
                  copied.error().message));
      }
      saved = page.jobs(0);
    }
  }

  void copy_blocks(const pb::SavedJob& saved) {
    copy(saved.blocks());
    const std::string matrix = saved.job().matrix().SerializeAsString();
    if (!saved.with_matrix() || matrices_.contains(matrix)) return;
    copy(ask<pb::SavedBlocks>(cluster_, {"GET", "/v1/backup/matrix?id=" + client::escape(saved.job().id())})
             .blocks());
    matrices_.insert(matrix);
  }

  void copy(const google::protobuf::RepeatedPtrField<pb::SavedBlock>& blocks) {
    client::in_parallel(blocks.size(), kBlocksAtOnce, [&](Index i) {
      const pb::SavedBlock& block = blocks[int(i)];
      if (!writer_.has(block)) writer_.add(block, fetch(cluster_, {"GET", path_of(block.bucket(), block)}));
    });
  }

  client::Failover& cluster_;
  const bool pinned_;
  BackupWriter writer_;
  std::set<std::string> matrices_;  // only jobs that take turns have one
};

void back_up(Invocation& invocation, const Options& options) {
  const auto cluster = connect(invocation);
  const auto patience = cluster->ride_out_outages();
  const Json contents = Backup(*cluster, options).run();
  print_outcome(invocation, contents,
                fmt::format("{} has the cluster {}", options.folder.string(), in_words(contents)));
}

Restored restore_job(client::Failover& cluster, const BackupReader& backup, const pb::SavedJob& saved,
                     bool has_new_owner) {
  const std::string body = saved.SerializeAsString();
  for (int round = 0; round < kMostRounds; ++round) {
    const auto reply = ask<Restored>(
        cluster,
        {"POST", fmt::format("/v1/backup/jobs?new_owner={}", has_new_owner), body, "application/x-protobuf"});
    if (reply.outcome() != Restored::WANTS_BLOCKS) return reply;
    client::in_parallel(reply.wanted_size(), kBlocksAtOnce, [&](Index i) {
      const Restored::Wanted& wanted = reply.wanted(int(i));
      const pb::SavedBlock& block = backup.find(wanted.block());
      const std::string bytes = backup.read(block);
      cluster.call({"PUT", path_of(wanted.into_bucket(), block), bytes, "application/octet-stream"}).value();
    });
  }
  throw Failure(error(Code::unavailable, "the workers keep losing its blocks; see `farsolve doctor`"));
}

std::set<std::string> users_without_tokens(client::Failover& cluster) {
  std::set<std::string> names;
  for (const Json reply = cluster.call({"GET", "/v1/users"}).value(); const Json& user : reply.at("users")) {
    if (user.at("tokens").empty()) names.insert(user.at("name").get<std::string>());
  }
  return names;
}

// Whether the cluster's user of that name is the one whom the backup knows as removed, as after the restore
// of an earlier backup. Jobs outlast their owner, so the two have one in common, or that user has nothing at
// all.
bool is_same_user(client::Failover& cluster, const BackupReader& backup, const std::string& name) {
  const auto page =
      ask<pb::SavedJobs>(cluster, {"GET", "/v1/backup/jobs?after=" + client::escape(name + "/")});
  std::set<std::pair<std::string, std::uint64_t>> uploads;
  bool has_jobs = false;
  for (const pb::SavedJob& own : page.jobs()) {
    if (owner_of(own.job().id()) != name) continue;
    has_jobs = true;
    for (const pb::Upload& upload : own.job().uploads()) uploads.emplace(own.job().id(), upload.number());
  }
  if (!has_jobs) return users_without_tokens(cluster).contains(name);
  return std::ranges::any_of(backup.jobs(), [&](const pb::SavedJob& saved) {
    return !saved.job().uploads().empty() &&
           uploads.contains({saved.job().id(), saved.job().uploads(0).number()});
  });
}

std::string some_of(const Json& names) {
  auto some = names.get<std::vector<std::string>>();
  if (some.size() > kMostNamed) some.resize(kMostNamed), some.push_back("and more (see --json)");
  return fmt::to_string(fmt::join(some, ", "));
}

std::string restore_report(const Json& outcome) {
  const auto count = [&](const char* key) { return outcome.at(key).get<Index>(); };
  std::string report = fmt::format("jobs: added {}, known already {}, known as deleted {}\n", count("added"),
                                   count("known"), count("deleted"));
  const auto tell = [&](const char* key, std::string_view words) {
    if (!outcome.at(key).empty()) report += fmt::format("{}: {}\n", words, some_of(outcome.at(key)));
  };
  tell("users_without_tokens",
       "these users have no token, and a restore gives back no rights; run `farsolve token add NAME`");
  tell("removed_users", "these users are removed now, as they were in the backup");
  tell("deleted_now", "these jobs are deleted now, as they were in the backup");
  tell("awaiting_owners",
       "these had not ended, and may have been solved since in a cluster that is gone. Each is paused until "
       "its owner repeats its command, or cancels it");
  for (const Json& conflict : outcome.at("conflicts")) {
    report += fmt::format("the id {} names something else here, so the backup's job is the admin's job {}\n",
                          conflict.at("id").get<std::string>(), conflict.at("kept_as").get<std::string>());
  }
  tell("left_out", "NOT RESTORED, since other uploads have their ids; repeat this when those have ended");
  return report +
         fmt::format(
             "The backup is of {}. Unless this cluster has seen them itself, ids from after that are "
             "unknown and free again, and later deletions are undone.\n",
             time_of(outcome.at("backup")));
}

void restore(Invocation& invocation, const Options& options) {
  const BackupReader backup(options.folder);
  const std::vector<pb::SavedJob>& jobs = backup.jobs();
  const Json contents = contents_of(backup.head(), jobs, backup.size());
  const auto cluster = options.only_checks ? nullptr : connect(invocation);
  if (cluster) cluster->call({"GET", "/v1/users"}).value();  // a refusal should not wait for the check
  backup.check_blocks();
  if (!cluster)
    return print_outcome(invocation, contents,
                         fmt::format("{} is whole, {}", options.folder.string(), in_words(contents)));

  const auto patience = cluster->ride_out_outages();
  const std::string accounts = backup.head().accounts().SerializeAsString();
  const auto send_users = [&](const std::string& query) {
    return cluster->call({"POST", "/v1/backup/users" + query, accounts, "application/x-protobuf"}).value();
  };
  const Json users = send_users("");
  std::set<std::string> reused;
  Json removed = users.value("removed", Json::array());
  for (const std::string& name : users.at("reused_names").get<std::set<std::string>>()) {
    if (is_same_user(*cluster, backup, name)) {
      send_users("?removed=" + client::escape(name)), removed.push_back(name);
    } else {
      reused.insert(name);
    }
  }
  std::vector<Restored> replies(jobs.size());
  for_each_job("restoring", jobs, [&](Index i) {
    replies[i] = restore_job(*cluster, backup, jobs[i], reused.contains(owner_of(jobs[i].job().id())));
  });

  std::map<Restored::Outcome, Index> counts;
  Json awaiting_owners = Json::array(), deleted_now = Json::array(), conflicts = Json::array(),
       left_out = Json::array();
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    const pb::Job& job = jobs[i].job();
    const Restored::Outcome outcome = replies[i].outcome();
    counts[outcome] += job.state() != pb::DELETED;
    if (replies[i].awaits_owner()) awaiting_owners.push_back(job.id());
    if (replies[i].has_deleted()) deleted_now.push_back(job.id());
    if (outcome == Restored::SET_ASIDE) conflicts.push_back({{"id", job.id()}, {"kept_as", replies[i].id()}});
    if (outcome == Restored::ID_IN_USE) left_out.push_back(job.id());
  }
  Json without_tokens = Json::array();
  for (const auto names = users_without_tokens(*cluster);
       const pb::User& user : backup.head().accounts().users()) {
    if (names.contains(user.name())) without_tokens.push_back(user.name());
  }
  const Json outcome{{"backup", contents},
                     {"added", counts[Restored::ADDED]},
                     {"known", counts[Restored::KNOWN]},
                     {"deleted", counts[Restored::DELETED]},
                     {"added_users", users.at("added")},
                     {"users_without_tokens", without_tokens},
                     {"removed_users", removed},
                     {"deleted_now", deleted_now},
                     {"awaiting_owners", awaiting_owners},
                     {"conflicts", conflicts},
                     {"left_out", left_out}};
  print_outcome(invocation, outcome, restore_report(outcome));
  if (!left_out.empty()) invocation.exit_code = exit_code_of(Code::conflict);
}

}  // namespace

void add_backup_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, void (*run)(Invocation&, const Options&),
                       const char* folder) {
    CLI::App* command =
        app.add_subcommand(name, help)->callback([=, &invocation] { run(invocation, *options); });
    command->add_option("FOLDER", options->folder, folder)->required();
    return command;
  };
  add("backup", "Save the users, the jobs, their results and the input of unfinished ones", back_up,
      "A new folder, which appears once the backup is whole")
      ->add_flag("--pinned", options->pinned, "Save the pinned matrices too");
  add("restore", "Add what the cluster lacks from a backup", restore, "As `backup` wrote it")
      ->add_flag("--check", options->only_checks, "Only read and check the backup. It needs no cluster");
}

}  // namespace farsolve::cli
