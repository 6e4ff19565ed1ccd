#include "node/api/documents/access.hpp"

#include <algorithm>
#include <set>

#include "control/accounts/account_edits.hpp"
#include "control/jobs/lineage.hpp"
#include "core/api/job_id.hpp"
#include "node/jobs/admission.hpp"

namespace farsolve::node {
namespace {

std::string resolve(const Caller& caller, const std::string& name) {
  const std::string owner = name.find('/') == name.npos ? caller.name : owner_of(name);
  control::check_user_name(owner).value();
  if (own_id(name).find('/') != name.npos)
    throw Failure(error(Code::invalid, "a job is named as ID, or as OWNER/ID"));
  const std::string id = scoped_id(owner, own_id(name));
  check_job_id(id).value();
  return id;
}

bool is_shared(const Caller& caller, const Result<pb::Job>& job) {
  return (job || job.error().code != Code::not_found) && may_read(caller, job.value());
}

bool is_readable(const Caller& caller, const std::string& id, Jobs& jobs) {
  return may_manage(caller, id) || is_shared(caller, jobs.confirmed(id));
}

Error not_shared(const Caller& caller, const std::string& name) {
  return error(Code::denied, "there is no job {} that is shared with {}", name, caller.name);
}

// By sharing a job of their own on it: this one, the one that it was lent through, or the first. A patched
// matrix may have several owners.
bool is_lent_by_owners(const Caller& caller, const pb::Job& job, Jobs& jobs) {
  std::map<std::string, std::vector<std::string>> by_owner;
  for (const std::string& lender : control::lenders_of(job)) by_owner[owner_of(lender)].push_back(lender);
  std::set<std::string> nearer(job.lent_through().begin(), job.lent_through().end());
  if (!job.matrix_of().empty()) nearer.insert(job.matrix_of());
  for (const std::string& lender : nearer) {
    if (by_owner.contains(owner_of(lender))) by_owner[owner_of(lender)].push_back(lender);
  }
  const auto is_lent = [&](const std::string& id) {
    if (may_manage(caller, id)) return true;
    const Result<pb::Job> lender = jobs.confirmed(id);
    return is_shared(caller, lender) && control::has_its_owners_part_of(lender.value(), job);
  };
  return std::ranges::all_of(by_owner, [&](const auto& entry) {
    return entry.first == owner_of(job.id()) ? may_read(caller, job)
                                             : std::ranges::any_of(entry.second, is_lent);
  });
}

}  // namespace

bool may_manage(const Caller& caller, const std::string& job_id) {
  return caller.admin || owner_of(job_id) == caller.name;
}

bool may_read(const Caller& caller, const pb::Job& job) {
  const auto names_caller = [&](const std::string& reader) {
    return reader == caller.name || reader == control::kEveryone;
  };
  return may_manage(caller, job.id()) || std::ranges::any_of(job.shared_with(), names_caller);
}

std::string job_to_manage(const Caller& caller, const std::string& name) {
  const std::string id = resolve(caller, name);
  if (may_manage(caller, id)) return id;
  throw Failure(
      error(Code::denied, "only {} or an admin may do that with the jobs of {}", owner_of(id), owner_of(id)));
}

std::string job_to_read(const Caller& caller, const std::string& name, Jobs& jobs) {
  const std::string id = resolve(caller, name);
  if (is_readable(caller, id, jobs)) return id;
  throw Failure(not_shared(caller, name));
}

std::string job_to_reuse(const Caller& caller, const std::string& name, Jobs& jobs) {
  return reusable_job(caller, name, jobs).id();
}

pb::Job reusable_job(const Caller& caller, const std::string& name, Jobs& jobs) {
  // Mostly the matrix is that job's own, and then one round serves for all.
  const std::string id = resolve(caller, name);
  Result<pb::Job> lender = pb::Job();
  Result<control::SeenMatrix> matrix = control::SeenMatrix();
  side_by_side([&] { lender = jobs.confirmed(id); }, [&] { matrix = jobs.confirmed_matrix(id); });
  if (!may_manage(caller, id) && !is_shared(caller, lender)) throw Failure(not_shared(caller, name));
  const pb::Job& job = lender.value();
  check_has_matrix(job, name).value();
  if (!is_lent_by_owners(caller, job, jobs)) {
    throw Failure(error(Code::denied, "the matrix of job {} is another user's, who does not share it with {}",
                        name, caller.name));
  }
  if (!control::has_ended(job.state())) return job;
  if (control::matrix_id_of(job) != id) matrix = jobs.confirmed_matrix(control::matrix_id_of(job));
  jobs.check_matrix_is_stored(job, matrix.value()).value();
  return job;
}

std::string turn_for(const Caller& caller, const std::string& job_id, const std::string& asked) {
  if (asked.empty()) return owner_of(job_id);
  if (asked == caller.name || caller.admin) return asked;
  throw Failure(error(Code::denied, "only an admin may give a job another user's turn in the queue"));
}

void check_may_send_models(const Caller& caller) {
  if (caller.admin || caller.sends_models) return;
  throw Failure(error(Code::denied,
                      "{0} may not send models; an admin can allow it with `farsolve user set {0} --models`",
                      caller.name));
}

std::string name_for(const Caller& caller, const std::string& job_id) {
  return owner_of(job_id) == caller.name ? own_id(job_id) : owner_of(job_id) + "/" + own_id(job_id);
}

Json job_document(const JobView& view, const Caller& caller) {
  const pb::Job& job = view.job;
  Json document = job_document(view);
  document["id"] = name_for(caller, job.id());
  document["owner"] = owner_of(job.id());
  if (may_manage(caller, job.id())) {
    document["shared_with"] = job.shared_with();
    if (!job.matrix_of().empty()) document["matrix_of"] = name_for(caller, job.matrix_of());
  } else {
    document["shared_with"] = Json::array({caller.name});
    document["matrix_of"] = nullptr;
    if (job.state() == pb::QUEUED && !view.is_paused()) document["reason"] = "Waiting in the queue.";
  }
  return document;
}

}  // namespace farsolve::node
