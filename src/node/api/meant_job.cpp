#include "node/api/meant_job.hpp"

#include "control/jobs/job_record.hpp"
#include "core/api/job_id.hpp"
#include "node/api/documents/requests.hpp"
#include "node/jobs/lasting_keys.hpp"

namespace farsolve::node {
namespace {

using control::KeyRange;

// The ids for which a request without `created_at_s` has found no job. A copy of it may still be on its way.
// Each user has so many lists of the latest few, or anybody could fill etcd.
class Misses {
 public:
  Misses(control::KeyValue& etcd, const std::string& id)
      : etcd_(etcd),
        key_(fmt::format("{}{}/{}", kMissedIdsPrefix, owner_of(id), checksum(sha256(id)) % kLists)),
        item_(to_hex(sha256(id).substr(0, 8)) + " ") {}

  bool has_it() const { return is_in(read()); }

  void add_it(control::Membership& members, store::Store& store) const {
    for (control::Entry list = read(); !is_in(list); list = read()) {
      const std::string latest = (item_ + list.value).substr(0, kIdsInAList * item_.size());
      etcd_.commit({.conditions = {{key_, list.modified}}, .puts = {{key_, latest}}}).value();
    }
    make_key_last(members, store, key_, [&](const control::Entry& list) { return is_in(list); }).value();
    erase_earlier_copies(store, key_);
  }

 private:
  static constexpr std::size_t kLists = 512, kIdsInAList = 32;

  bool is_in(const control::Entry& list) const { return list.value.find(item_) != std::string::npos; }
  control::Entry read() const { return etcd_.commit({.reads = {{KeyRange::only(key_)}}})->single(0); }

  control::KeyValue& etcd_;
  const std::string key_, item_;
};

}  // namespace

void end_meant_job(Worker& worker, const HttpRequest& request, const std::string& id,
                   const std::function<void(const Intent&)>& end) {
  control::JobTable& table = worker.table();
  const bool is_named = request.query.contains("created_at_s");
  const Misses misses(table.etcd(), id);
  Intent intent{[&] {
    request.check_client_waits();
    // The write holds only if the job has not changed since a reading before this one.
    if (request.query.contains("group") && table.get(id)->group() != parameter(request, "group"))
      throw Failure(error(Code::not_found, "job {} is not in that group", request.path[2]));
    if (is_named || !misses.has_it()) return;
    throw Failure(error(Code::conflict,
                        "a request like this one was made before job {} began, and this may be a late copy; "
                        "give it the job's created_at_s",
                        request.path[2]));
  }};
  if (is_named)
    intent.created_at_s = parse_number<double>("created_at_s", parameter(request, "created_at_s"));
  const Status ended = capture([&] { end(intent); });
  if (!is_named && !ended && ended.error().code == Code::not_found)
    misses.add_it(worker.members(), worker.store());
  ended.value();
}

void check_input(const HttpRequest& request, const pb::Job& job) {
  if (!request.query.contains("input")) return;
  const Digest meant = parse_digest(parameter(request, "input"));
  if (job.input_digest().empty() || job.input_digest() == meant) return;
  throw Failure(error(Code::conflict, "the id {} is taken by a job with other data than the request means",
                      request.path[2]));
}

void check_result_is_meant(control::KeyValue& etcd, const HttpRequest& request, const pb::Job& job) {
  if (request.query.contains("input")) return check_input(request, job);
  const std::string former = control::former_inputs_prefix(job.id());
  const control::Outcome seen = etcd.commit({.reads = {{KeyRange::under(former), 2}}}).value();
  for (const control::Entry& entry : seen.reads[0]) {
    if (entry.key == former + to_hex(job.input_digest())) continue;
    throw Failure(error(Code::conflict,
                        "other data was once committed under the id {}, and lost before its acknowledgement; "
                        "give your commit's input_sha256 as input",
                        request.path[2]));
  }
}

}  // namespace farsolve::node
