#include "node/api/documents/job_filter.hpp"

#include "core/api/group.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::node {
namespace {

using Condition = std::function<bool(const pb::Job&)>;

// NAME is the caller's own group, even for an admin.
Condition in_group(const Caller& caller, const std::string& name) {
  const std::string owner = name.find('/') == name.npos ? caller.name : owner_of(name), group = own_id(name);
  if (group.empty()) throw Failure(error(Code::invalid, "the group's name is empty"));
  check_group(group).value();
  return [=](const pb::Job& job) { return job.group() == group && owner_of(job.id()) == owner; };
}

// A reader is not told which of another's jobs have the same matrix.
Condition on_matrix_of(const Caller& caller, const std::string& name, Jobs& jobs) {
  const pb::Job named = jobs.status(job_to_read(caller, name, jobs))->job;
  return [=, matrix = named.matrix().bucket()](const pb::Job& job) {
    return job.id() == named.id() ||
           (!matrix.empty() && job.matrix().bucket() == matrix && may_manage(caller, job.id()) &&
            job.matrix().computed().parameter() == named.matrix().computed().parameter());
  };
}

}  // namespace

Condition job_filter_of(const HttpRequest& request, Jobs& jobs) {
  const auto since_s = parse_number<double>("since_s", parameter(request, "since_s", "0"));
  const auto until_s = parse_number<double>("until_s", parameter(request, "until_s", "inf"));
  std::vector<Condition> conditions;
  conditions.push_back([=, caller = request.caller, label = parameter(request, "label")](const pb::Job& job) {
    const double created_at_s = job.timing().created_at_s();
    return may_read(caller, job) && created_at_s >= since_s && created_at_s < until_s &&
           job.label().find(label) != std::string::npos;
  });
  if (request.query.contains("group"))
    conditions.push_back(in_group(request.caller, parameter(request, "group")));
  if (request.query.contains("matrix_of"))
    conditions.push_back(on_matrix_of(request.caller, parameter(request, "matrix_of"), jobs));
  return [conditions](const pb::Job& job) {
    return std::ranges::all_of(conditions, [&](const Condition& holds) { return holds(job); });
  };
}

}  // namespace farsolve::node
