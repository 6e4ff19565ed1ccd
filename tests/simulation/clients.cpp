#include "tests/simulation/clients.hpp"

#include <spdlog/spdlog.h>

#include <limits>

#include "core/api/run.hpp"
#include "scheduler/memory_model.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seconds kRetryPause{0.3};
constexpr Seconds kLongPoll{3};
constexpr Index kPartsAtOnce = 16;
constexpr Index kMostStrips = 24;
constexpr Index kLastLooks = 2;
constexpr Index kManyRhs = 30;
constexpr double kMostEntriesIfCompressible = 0.6;

node::Shape shape_of(const ClientTask& client_task) {
  if (client_task.model_computes_rhs()) return {1};
  return {client_task.system->n,
          client_task.system->rhs_count,
          client_task.system->dtype,
          client_task.system->matrix_dtype,
          false,
          0,
          std::ssize(client_task.patch.rows),
          std::ssize(client_task.patch.cols)};
}

// As a real client's, it follows from the matrix. At some sizes rivals have the same, as if they began alike.
std::string private_run_of(const ClientTask& client_task) {
  if (client_task.model_computes_rhs()) return "";
  const System& system = *client_task.system;
  const Digest sample = system.n % 4 == 0 ? "" : system.part_digests.front();
  const std::string matrix =
      fmt::format("{} {} {} {}", system.n, int(system.matrix_dtype), client_task.matrix_of, sample);
  return kPrivateRunMark + to_hex(sha256(matrix).substr(0, 8));
}

bool is_upload_gone(const Error& refusal) { return refusal.message.starts_with("There is no upload"); }

node::Submission submission_of(const ClientTask& client_task, const CodedMatrix* coded = nullptr) {
  node::Submission submission{.job_id = client_task.id,
                              .shape = shape_of(client_task),
                              .options = client_task.options,
                              .matrix_of = client_task.matrix_of,
                              .rhs_parts = {sha256(client_task.system->b.view())},
                              .user = client_task.user,
                              .rereadable = client_task.stays,
                              .run = private_run_of(client_task)};
  submission.patch = client_task.patch;
  for (const Buffer& part : client_task.system->parts_of(client_task.patch))
    submission.patch_parts.push_back(sha256(part.view()));
  if (client_task.as_model) {
    submission.model = client_task.model().model, submission.computes_rhs = client_task.model_computes_rhs();
  } else if (client_task.matrix_of.empty()) {
    submission.matrix_parts = client_task.system->part_digests;
  }
  if (coded) coded->name_in(submission);
  if (coded || client_task.has_fingerprint) submission.fingerprint = sha256(client_task.system->a.view());
  return submission;
}

Result<pb::Job> submit_whole(node::Worker& worker, const ClientTask& client_task) {
  const System& system = *client_task.system;
  const Buffer numbers =
      client_task.matrix_of.empty() ? concatenate(std::vector{system.a, system.b}) : system.b;
  return worker.uploads().submit(submission_of(client_task), numbers, {.run = private_run_of(client_task)});
}

bool same_data(const System& one, const System& other) {
  return one.a.view() == other.a.view() && one.b.view() == other.b.view() && one.dtype == other.dtype &&
         one.transpose == other.transpose && one.conjugate == other.conjugate;
}

bool advises_sending_matrix(const Error& refusal) { return refusal.message.ends_with("with A.npy"); }
bool advises_sending_root(const Error& refusal) { return refusal.message.ends_with("under a new id"); }

}  // namespace

Clients::Clients(Cluster& cluster, const Scenario& scenario, const Auditor& auditor)
    : cluster_(cluster), scenario_(scenario), auditor_(auditor), rng_(scenario.client_seed) {}

// Repeats the request, at any worker, for as long as the reply says that this is safe and may help.
template <class Request>
auto Clients::insist(const std::string& id, Request request) {
  for (;; sleep_for(kRetryPause)) {
    auto reply = cluster_.ask(*rng_.pick(cluster_.workers()), request);
    if (reply || (reply.error().code != Code::unavailable && reply.error().code != Code::no_space))
      return reply;
    if (scenario_.defers_parity && advises_sending_matrix(reply.error())) return reply;
    known_[id].last_heard = reply.error().message;
    if (scenario_.defers_parity && advises_sending_root(reply.error())) return reply;
    spdlog::debug("client of {}: {}", id, reply.error().message);
  }
}

void Clients::run() {
  const auto& client_tasks = scenario_.client_tasks;
  for (const ClientTask& client_task : client_tasks) running_.insert(&client_task);
  const Status outcome = for_each_index(std::ssize(client_tasks), std::ssize(client_tasks), [&](Index i) {
    sleep_for(client_tasks[i].starts_after);
    side_by_side([&] { run_client_task(client_tasks[i]); }, [&] { withdraw(client_tasks[i]); });
    running_.erase(&client_tasks[i]);
  });
  expect(outcome.ok(), "a client was told: {}", outcome ? "" : outcome.error().message);
}

void Clients::look_again() {
  for (const auto& [id, known] : known_) {
    for (Index look = 0; known.acknowledged && look < kLastLooks; ++look) follow(id);
  }
}

std::string Clients::unfinished() const {
  std::string text;
  for (const auto& [id, known] : known_) text += fmt::format("\n  {}: {}", id, known.last_heard);
  return text;
}

void Clients::run_client_task(const ClientTask& client_task) {
  const auto owner_is_undecided = [&](const ClientTask* other) {
    return other->id == client_task.matrix_of && !known_[other->id].acknowledged;
  };
  while (std::ranges::any_of(running_, owner_is_undecided)) sleep_for(kRetryPause);

  for (;;) {
    const Index rebuilds = cluster_.etcd_rebuilds();
    Result<pb::Job> job = submit(client_task);
    if (job && job->has_provisional() && client_task.successor) return leave_to_itself(client_task);
    if (job && job->has_provisional()) job = await_acknowledgement(client_task, job.value());
    // Without parity, the loss of two workers is enough to take a finished job's matrix.
    if (!job && scenario_.defers_parity && scenario_.fault_level == FaultLevel::storm &&
        !client_task.matrix_of.empty() && advises_sending_matrix(job.error())) {
      probe("client.sent_shared_matrix_itself");
      later_client_tasks_.emplace_back(client_task).matrix_of.clear();
      later_client_tasks_.back().patch = {};
      return run_client_task(later_client_tasks_.back());
    }
    // The advice names the root of the chain. Once its id is spent, only a new id is left.
    if (!job && scenario_.defers_parity && scenario_.fault_level == FaultLevel::storm &&
        advises_sending_root(job.error())) {
      probe("client.sent_root_again");
      const auto is_named = [&](const auto& entry) {
        return job.error().message.find("submit job " + entry.first + " again") != std::string::npos;
      };
      const auto named = std::ranges::find_if(known_, is_named);
      expect(named != known_.end(), "no client can follow this: {}", job.error().message);
      if (!named->second.acknowledged) {
        expect(named->second.may_be_spent(), "no client can follow this: {}", job.error().message);
        return void(known_[client_task.id].was_refused = true);
      }
      const ClientTask& root = *named->second.acknowledged;
      const auto again = submit(root);
      if (!again && again.error().code == Code::conflict) {
        expect(named->second.may_be_spent(), "{} was asked for again, and refused: {}", root.id,
               again.error().message);
        return check_refusal(root, again.error());
      }
      sleep_for(kRetryPause);
      continue;
    }
    if (job) {
      note_acknowledgement(client_task, job.value());
      return follow(client_task.id);
    }
    // Parts must be sent again, or the unfinished upload went with the job table.
    const Code code = job.error().code;
    // Otherwise only another run, or an id that comes free, takes an upload away.
    const bool may_be_dropped =
        client_task.in_shares || client_task.stays ||
        std::ranges::count(scenario_.client_tasks, client_task.id, &ClientTask::id) > 1;
    if (code != Code::corrupt && !(may_be_dropped && is_upload_gone(job.error())) &&
        (code != Code::not_found || rebuilds == cluster_.etcd_rebuilds()))
      return check_refusal(client_task, job.error());
  }
}

node::UploadPlan Clients::open(const ClientTask& client_task, const std::string& run) {
  return insist(
             client_task.id,
             [&client_task, run](node::Worker& worker) {
               return worker.uploads().create(
                   client_task.id, shape_of(client_task), client_task.matrix_of, {}, {},
                   {.rereadable = client_task.stays, .run = run, .model = submission_of(client_task).model});
             })
      .value();
}

Result<pb::Job> Clients::submit(const ClientTask& client_task) {
  return capture([&] {
    if (const auto job = client_task.in_shares ? commit_shares(client_task) : std::nullopt) return *job;
    const CodedMatrix* coded = nullptr;
    if (!client_task.in_one_request)
      coded = send_cut(client_task, open(client_task, private_run_of(client_task))),
      send_parts(client_task, coded);
    const auto commit = [&client_task, coded, &cluster = cluster_](node::Worker& worker) {
      const auto job = client_task.in_one_request
                           ? submit_whole(worker, client_task)
                           : worker.uploads().commit(submission_of(client_task, coded));
      const std::string& name = worker.members().self().name;
      if (job && !job->has_provisional())
        cluster.announce({Event::kind_of(Event::kAcknowledgement), name, name});
      return job;
    };
    return insist(client_task.id, commit).value();
  });
}

// Returns nothing if it is refused. Its client then submits the whole matrix.
std::optional<pb::Job> Clients::commit_shares(const ClientTask& client_task) {
  const Index parts = std::ssize(client_task.system->part_digests);
  const Index left_over = client_task.abandoned ? ceil_div(parts, Index(2)) : 0;
  const std::string run = issue_run(client_task.id, client_task.system->a.view()),
                    earlier_run = issue_run(client_task.id, "abandoned");
  if (client_task.abandoned) open(client_task, earlier_run);
  open(client_task, run);
  const Status sent = for_each_index(parts + 1, kPartsAtOnce, [&](Index index) {
    const System& system = index < left_over ? *client_task.abandoned : *client_task.system;
    const bool is_rhs = index == parts;
    const Buffer bytes = is_rhs ? system.b : system.part(index);
    const node::Part part{client_task.id,
                          shape_of(client_task),
                          is_rhs ? 0 : index,
                          sha256(bytes.view()),
                          bytes,
                          index < left_over ? earlier_run : run};
    insist(client_task.id, [=](node::Worker& worker) {
      return is_rhs ? worker.uploads().put_rhs_part(part) : worker.uploads().put_matrix_part(part);
    }).value();
  });
  if (!sent) return std::nullopt;
  sleep_for(Seconds(rng_.across(0.001, 3)));
  const auto job = insist(client_task.id, [&client_task, run](node::Worker& worker) {
    node::Submission submission = submission_of(client_task);
    submission.matrix_parts.reset();
    submission.run = run;
    return worker.uploads().commit(submission);
  });
  const bool alone = std::ranges::count(scenario_.client_tasks, client_task.id, &ClientTask::id) == 1;
  const bool is_honest = alone && !client_task.abandoned && !client_task.successor &&
                         client_task.withdrawal == ClientTask::Withdrawal::none;
  expect(job || !is_honest || scenario_.fault_level == FaultLevel::storm, "the shares of {} were refused: {}",
         client_task.id, job ? "" : job.error().message);
  probe(job                     ? "client.committed_shares"
        : client_task.abandoned ? "client.told_of_gap"
                                : "client.shares_refused");
  if (!job) return std::nullopt;
  const Digest meant = node::input_digest(
      submission_of(client_task), node::manifest_of(client_task.id, client_task.system->part_digests));
  expect(job->input_digest() == meant, "the commit of {} took other numbers than its senders'",
         client_task.id);
  return job.value();
}

// Fails with corrupt if the submission must be repeated.
Result<pb::Job> Clients::await_acknowledgement(const ClientTask& client_task, pb::Job job) {
  const Digest input = job.input_digest();
  const Error repeat = error(Code::corrupt, "{} must be submitted again", client_task.id);
  for (;; sleep_for(kRetryPause)) {
    const auto view = insist(client_task.id, [id = client_task.id](node::Worker& worker) {
      return worker.jobs().status(id, kLongPoll);
    });
    // It may have gone with the job table, or have been withdrawn: the next commit tells.
    if (!view || view->job.input_digest() != input) return repeat;
    job = view->job;
    known_[client_task.id].last_heard = "provisional: " + job.reason();
    if (view->is_acknowledged()) break;
    if (client_task.needs_only_answer && (job.state() == pb::SOLVED || job.state() == pb::FAILED))
      return probe("client.left_with_answer"), job;
    if (job.state() == pb::CANCELLED || node::takes_parts(job))
      return probe("client.submitted_again"), repeat;
  }
  const std::string& anyone = cluster_.workers().front()->name();
  cluster_.announce({Event::kind_of(Event::kAcknowledgement), anyone, anyone});
  return job;
}

// Somebody else watches what becomes of the job: it is acknowledged, or ends, or loses its input.
void Clients::leave_to_itself(const ClientTask& client_task) {
  probe("client.died_before_acknowledgement");
  for (;; sleep_for(kRetryPause)) {
    const auto view = insist(client_task.id, [id = client_task.id](node::Worker& worker) {
      return worker.jobs().status(id, kLongPoll);
    });
    expect(view || cluster_.etcd_rebuilds() > 0, "the provisional {} has vanished", client_task.id);
    if (!view || view->job.state() == pb::UPLOADING) break;
    known_[client_task.id].last_heard = "left to itself: " + view->job.reason();
    if (!view->is_acknowledged() && !control::has_ended(view->job.state())) continue;
    note_acknowledgement(client_task, view->job);
    return follow(client_task.id);
  }
  ClientTask& successor = later_client_tasks_.emplace_back(client_task);
  successor.system = std::exchange(successor.successor, nullptr);
  successor.matrix_of.clear();
  for (;;) {
    const Index rebuilds = cluster_.etcd_rebuilds();
    const auto job = submit(successor);
    expect(!job, "the id {} went to other data after its commit", client_task.id);
    const Code code = job.error().code;
    if (code == Code::conflict) break;
    if (code != Code::corrupt && !is_upload_gone(job.error()) &&
        (code != Code::not_found || rebuilds == cluster_.etcd_rebuilds()))
      return check_refusal(successor, job.error());
  }
  probe("client.found_lost_id_bound");
  ClientTask& again = later_client_tasks_.emplace_back(client_task);
  again.successor = nullptr;
  run_client_task(again);
}

// Null if it sends raw parts. It follows a cut that is there, as a real client does.
const CodedMatrix* Clients::send_cut(const ClientTask& client_task, const node::UploadPlan& plan) {
  if (!plan.takes_slabs || (client_task.cut_seed == 0 && !plan.upload.has_coding())) return nullptr;
  const System& system = *client_task.system;
  const node::RunOfJob of{client_task.id, {system.n, system.matrix_dtype}, private_run_of(client_task)};
  const Error again = error(Code::corrupt, "{} must be opened again", client_task.id);
  codec::Cut cut = CodedMatrix::random_cut(client_task.id, system.n, system.matrix_dtype,
                                           1 + client_task.cut_seed / 2 % kMostStrips, client_task.cut_seed);
  if (plan.upload.has_coding() && plan.upload.coding().cut_sha256() != sha256(cut.encode())) {
    const auto bytes =
        insist(of.job_id, [of](node::Worker& worker) { return worker.uploads().cut_of(of.job_id, of.run); });
    // A job that has ended may have lost it. Its own cut has the same sum.
    if (!bytes && node::takes_parts(plan.job)) throw Failure(again);
    if (bytes)
      probe("client.followed_cut"),
          cut = codec::Cut::decode(bytes->view(), system.n, system.matrix_dtype).value();
  }
  const CodedMatrix& coded = scenario_.code(client_task.system, std::move(cut));
  const auto in_force = insist(of.job_id, [of, &coded](node::Worker& worker) {
    return worker.uploads().put_cut(of, coded.cut_sha256(), coded.cut_bytes());
  });
  if (!in_force && in_force.error().code == Code::conflict) return &coded;
  if (in_force->cut_sha256 != coded.cut_sha256()) throw Failure(again);
  return &coded;
}

void Clients::send_parts(const ClientTask& client_task, const CodedMatrix* coded) {
  const System& system = *client_task.system;
  if (client_task.as_model) {
    const Status sent =
        insist(client_task.id, [id = client_task.id, file = client_task.model().file](node::Worker& worker) {
          return worker.uploads().put_model_part(id, 0, sha256(file.view()), file);
        });
    if (!sent && sent.error().code != Code::conflict) sent.value();
    if (client_task.model_computes_rhs()) return;
  }
  for (Index index = 0; const Buffer& bytes : system.parts_of(client_task.patch)) {
    node::Part part{client_task.id, shape_of(client_task),      index++, sha256(bytes.view()),
                    bytes,          private_run_of(client_task)};
    const Status sent = insist(
        client_task.id, [part](node::Worker& worker) { return worker.uploads().put_patch_part(part); });
    if (!sent && sent.error().code != Code::conflict) sent.value();
  }
  const Index matrix_parts = coded ? coded->cut().slabs()
                             : client_task.matrix_of.empty() && !client_task.as_model
                                 ? std::ssize(system.part_digests)
                                 : 0;
  std::vector<std::string> near;
  for (const Machine& machine : scenario_.machines) {
    if (machine.site == client_task.site) near.push_back(machine.name);
  }
  const Status sent = for_each_index(matrix_parts + 1, kPartsAtOnce, [&](Index index) {
    const bool is_rhs = index == matrix_parts;
    const Buffer bytes = is_rhs  ? system.b
                         : coded ? coded->slab(index, int(rng_.below(2)))
                                 : system.part(index);
    node::Part part{client_task.id, shape_of(client_task),      is_rhs ? 0 : index, sha256(bytes.view()),
                    bytes,          private_run_of(client_task)};
    if (!near.empty()) part.home = near[index % near.size()];
    insist(client_task.id, [=](node::Worker& worker) {
      if (coded && !is_rhs) return worker.uploads().put_slab(part, coded->cut_sha256(), coded->sum(index));
      return is_rhs ? worker.uploads().put_rhs_part(part) : worker.uploads().put_matrix_part(part);
    }).value();
  });
  // If somebody else has committed, our commit will tell whether with the same data.
  if (!sent && sent.error().code != Code::conflict) sent.value();
}

void Clients::note_acknowledgement(const ClientTask& client_task, const pb::Job& job) {
  spdlog::info("client: {} is acknowledged", client_task.id);
  probe("client.acknowledged");
  Known& known = known_[client_task.id];
  if (!known.acknowledged) known.acknowledged = &client_task;
  expect(same_data(*known.acknowledged->system, *client_task.system), "{} was acknowledged for two systems",
         client_task.id);
  known.is_saved |= !job.has_provisional();
  expect(job.has_provisional() || job.stored_at_sites_size() >= 2, "{} was acknowledged at one site",
         client_task.id);
}

void Clients::check_refusal(const ClientTask& client_task, const Error& refusal) {
  spdlog::info("client: {} is refused: {}", client_task.id, refusal.message);
  probe("client.refused");
  const auto withdrawn = [&](const std::string& id) {
    return known_[id].may_be_cancelled || known_[id].may_be_deleted;
  };
  const bool has_rival = std::ranges::any_of(scenario_.client_tasks, [&](const ClientTask& other) {
    return other.id == client_task.id && !same_data(*other.system, *client_task.system);
  });
  if (refusal.code == Code::conflict && (has_rival || withdrawn(client_task.id))) return;
  const auto says = [&](Code code, std::string_view words) {
    return refusal.code == code && refusal.message.find(words) != std::string::npos;
  };
  if (says(Code::invalid, "too large for this cluster") && !fits_what_is_left(*client_task.system)) {
    probe("client.refused_as_too_large");
    known_[client_task.id].was_refused = true;
    return;
  }
  // An ended job's matrix is only a cache.
  const bool evictable = refusal.code == Code::not_found && scenario_.fault_level == FaultLevel::storm;
  const Known& owner = known_[client_task.matrix_of];
  const bool never_stored = owner.was_refused && !owner.acknowledged && refusal.code == Code::not_found;
  const bool has_no_owner = owner.may_be_spent() || never_stored;
  expect(!client_task.matrix_of.empty() && (has_no_owner || evictable), "{} was refused: {}", client_task.id,
         refusal.message);
  known_[client_task.id].was_refused = true;
}

// By the machines, not by the service's list of them: that may be short for no good reason. One that is
// down still counts.
bool Clients::fits_what_is_left(const System& system) const {
  Index workers = 0;
  Bytes memory = 0;
  for (const Machine& machine : scenario_.machines) {
    if (!cluster_.drained().contains(machine.name)) ++workers, memory += machine.memory;
  }
  return scheduler::memory_needed(system.a.size(), workers) <= memory;
}

void Clients::withdraw(const ClientTask& client_task) {
  if (client_task.withdrawal == ClientTask::Withdrawal::none) return;
  sleep_for(client_task.withdraws_after);
  Known& known = known_[client_task.id];
  const bool erases = client_task.withdrawal == ClientTask::Withdrawal::erase;
  (erases ? known.may_be_deleted : known.may_be_cancelled) = true;
  const bool existed = known.acknowledged;
  spdlog::info("client: {} {}", erases ? "deletes" : "cancels", client_task.id);
  const Status done = insist(client_task.id, [&client_task, erases](node::Worker& worker) {
    if (erases) return worker.jobs().erase(client_task.id);
    return capture([&] { worker.jobs().cancel(client_task.id).value(); });
  });
  const bool may_be_gone = !existed || (!erases && known.may_be_deleted);
  if (!done && may_be_gone && done.error().code == Code::not_found) return;
  done.value();
  probe(erases ? "client.deleted" : "client.cancelled");
  known.deleted |= erases;
}

void Clients::follow(const std::string& id) {
  Known& known = known_[id];
  for (;; sleep_for(kRetryPause)) {
    const Known before = known;
    const auto view = insist(id, [id](node::Worker& worker) { return worker.jobs().status(id, kLongPoll); });
    if (!view) {
      expect(view.error().code == Code::not_found && known.may_be_deleted, "the acknowledged {} is lost: {}",
             id, view.error().message);
      known.deleted = true;
      return;
    }
    const pb::Job& job = view->job;
    known.last_heard = fmt::format("{} {} {}", pb::JobState_Name(job.state()), job.reason(),
                                   job.progress().ShortDebugString());
    expect(job.state() != pb::UPLOADING, "the acknowledged {} is uploading again", id);
    if (view->paused) {
      probe("client.saw_paused");
      continue;
    }
    expect(!before.deleted, "the deleted {} is back", id);
    expect(!before.is_saved || view->is_acknowledged(), "the acknowledged {} is unacknowledged again", id);
    known.is_saved |= view->is_acknowledged();
    expect(!view->is_acknowledged() || job.stored_at_sites_size() >= 2, "{} is acknowledged at one site", id);
    if (scenario_.directed_fault == DirectedFault::lost_input && job.has_pause())
      std::ignore = submit(*known.acknowledged);
    expect(before.ending.value_or(job.state()) == job.state(), "{} had ended, and is now otherwise", id);
    if (control::has_ended(job.state())) return check_ending(job);
  }
}

void Clients::check_ending(const pb::Job& job) {
  Known& known = known_[job.id()];
  const System& system = *known.acknowledged->system;
  const std::string& id = job.id();
  if (!known.ending && job.state() == pb::SOLVED)
    cluster_.announce({Event::kind_of(Event::kPublication), job.coordinator(), job.coordinator()});
  if (!known.ending) probe("client.saw_" + pb::JobState_Name(job.state()));
  expect(std::exchange(known.ending, job.state()).value_or(job.state()) == job.state(), "{} ended twice", id);
  expect(job.state() != pb::CANCELLED || known.may_be_cancelled, "nobody cancelled {}", id);
  const bool may_be_too_rough = job.options().method() == pb::LOW_RANK && !system.is_well_behaved(false);
  const bool is_held_by_noise =
      system.family.name == "unsupported-noisy" && job.reason().starts_with("x is not determined");
  expect(job.state() != pb::FAILED || system.may_be_refused() || is_held_by_noise || may_be_too_rough,
         "{} failed: {}", id, job.reason());
  check_attempts(job, system);
  if (!job.recoveries().empty()) {
    expect(scenario_.fault_level == FaultLevel::storm, "{} recovered from no fault: {}", id,
           job.recoveries(0).cause());
  }
  if (scenario_.hides_fault_in_move) {
    const auto lost = std::ranges::find(cluster_.workers(), false, &world::Node::up);
    const bool reported =
        lost == cluster_.workers().end()
            ? job.recoveries().empty()
            : job.recoveries_size() == 1 && job.recoveries(0).cause().starts_with((*lost)->name() + " ");
    expect(reported, "{} has {} recoveries, which do not match the fault", id, job.recoveries_size());
  }
  if (job.state() == pb::SOLVED) fetch_result(id);
}

void Clients::check_attempts(const pb::Job& job, const System& system) const {
  if (!job.attempts().empty() && job.attempts(0).method() == pb::LOW_RANK) {
    const pb::Attempt& last = *job.attempts().rbegin();
    probe(fmt::format("client.saw_low_rank_end_{}_as_{}", last.outcome(), pb::Method_Name(last.method())));
  }
  for (const pb::Attempt& attempt : job.attempts()) {
    const std::string& outcome = attempt.outcome();
    // The points say nothing of most matrices, so it never has the last word.
    if (attempt.cross()) {
      expect(job.state() != pb::FAILED || &attempt != &*job.attempts().rbegin(),
             "{} failed on a part of its entries", job.id());
      if (outcome == "incompressible" || outcome == "scattered") continue;
    }
    if (outcome == "out_of_memory") {
      expect(scenario_.has_tiny_worker, "{} had memory to spare, and yet {}", job.id(), attempt.detail());
      probe("client.saw_out_of_memory");
      continue;
    }
    if (outcome == "incompressible" || outcome == "scattered") {
      const double share = LowRankReplay(system, attempt).share_of_entries();
      expect(
          !job.options().has_method() && (outcome == "scattered" ? LowRankReplay(system, attempt).has_strays()
                                                                 : share > kMostEntriesIfCompressible),
          "{} gave up low rank, though its tiles keep {:.0f}% of the entries", job.id(), 100 * share);
      probe("client.saw_incompressible");
      continue;
    }
    // LossAuditor has judged a lost checkpoint when it happened.
    if (outcome == "checkpoint_lost" || &attempt == &*job.attempts().rbegin()) continue;
    if (attempt.detail().starts_with("a skeleton task gave other numbers")) {
      expect(auditor_.low_rank().rounds_were_altered(attempt), "{} had the right numbers, and yet {}",
             job.id(), attempt.detail());
      continue;
    }
    if ((attempt.skeleton_levels() > 0 || attempt.cross()) && attempt.passes() > 0 &&
        factors_are_too_rough(system, attempt))
      continue;
    // The first factors are in A's scales, and the condition of A says nothing of their use for Aᵀ.
    if (attempt.precision() == pb::FP32 && !attempt.scaled_for_transpose() &&
        attempt.detail().starts_with("The factors of A do not serve its transpose") &&
        system.transpose_outgrows_fp32()) {
      probe("client.saw_transpose_factored_again");
      continue;
    }
    expect(!system.is_well_behaved(attempt.precision() == pb::FP64), "{} needed a second attempt: {}",
           job.id(), attempt.detail());
    return;
  }
}

void Clients::fetch_result(const std::string& id) {
  const auto x = insist(id, [id](node::Worker& worker) {
    return capture([&] { return worker.jobs().result(worker.jobs().solved_job(id).value()).value(); });
  });
  Known& known = known_[id];
  if (!x && x.error().code == Code::not_found && known.may_be_deleted) return;
  expect(x.ok(), "the result of {} is lost: {}", id, x ? "" : x.error().message);

  probe("client.checked_result");
  const System& system = *known.acknowledged->system;
  if (system.dtype != system.matrix_dtype) probe("client.checked_complex_load_on_real_matrix");
  if (system.rhs_count > kManyRhs) probe("client.checked_many_rhs");
  if (system.transpose) probe("client.checked_transposed_result");
  expect(system.family.nature != examples::Nature::singular, "the singular {} has a result", id);
  const auto [error, componentwise, residual] = system.errors_of(x.value());
  const double bound = 100 * system.n * std::numeric_limits<double>::epsilon();
  expect(error <= bound, "{} has a backward error of {}", id, error);
  expect(componentwise <= bound, "{} has a componentwise error of {}", id, componentwise);
  expect(residual <= 0.01, "{} leaves a residual of {} times b", id, residual);
  const Digest digest = sha256(x->view());
  const Digest earlier = std::exchange(known.result, digest);
  expect(earlier.empty() || earlier == digest, "{} has two results", id);
  if (earlier.empty()) auditor_.check_result(id, system, x.value());
}

}  // namespace farsolve::simulation
