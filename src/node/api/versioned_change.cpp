#include "node/api/versioned_change.hpp"

#include <fmt/ranges.h>

#include "control/etcd/keys.hpp"
#include "core/api/overtaken.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/history.pb.h"

namespace farsolve::node {
namespace {

using control::KeyRange;

constexpr std::size_t kVersionLength = 16;

control::Outcome read_mark(control::KeyValue& etcd, const std::string& key) {
  std::vector<control::Read> reads{{KeyRange::only(key)}, {KeyRange::only(control::kGenerationKey)}};
  if (const std::string shares = VersionedChange::of_shares(""); key.starts_with(shares))
    reads.push_back({KeyRange::only(control::kJobs.key(key.substr(shares.size())))});
  return etcd.commit({.reads = reads}).value();
}

std::string key_of_ending(const std::string& key) { return "version/ended/" + key; }
std::string key_of_adding(const std::string& key) { return "version/added/" + key; }

bool is_of_shares(const control::Outcome& seen) { return seen.reads.size() > 2; }

// A version of shares is for one job, and not for a later one under its id.
std::string job_suffix(const control::Outcome& seen) {
  return is_of_shares(seen) ? fmt::format(".{}", seen.single(2).created) : "";
}

// A new generation may have lost marks, so it changes every version.
std::string version_in(const control::Outcome& seen) {
  return to_hex(sha256(seen.single(0).value + '/' + seen.single(1).value)).substr(0, kVersionLength) +
         job_suffix(seen);
}

// A new generation may have lost the note of an ending, for any job or user that is older than it.
bool may_have_ended_access(control::KeyValue& etcd, const std::string& key) {
  const control::Outcome notes =
      etcd.commit({.reads = {{KeyRange::only(key_of_ending(key))}, {KeyRange::only(key_of_adding(key))}}})
          .value();
  if (notes.single(0).created != 0) return true;
  const control::Outcome seen = read_mark(etcd, key);
  const control::Revision began = is_of_shares(seen) ? seen.single(2).created : notes.single(1).created;
  return control::decode<pb::Generation>(seen.single(1)).line_size() > 1 && began < seen.single(1).modified;
}

std::string mark_of(const HttpRequest& request, const std::string& detail) {
  const auto named = request.query.find("version");
  if (named == request.query.end()) return std::to_string(this_runtime().random());
  return to_hex(sha256(
      fmt::format("{} {} {} {}", named->second, request.method, fmt::join(request.path, "/"), detail)));
}

}  // namespace

std::string VersionedChange::current_version(control::KeyValue& etcd, const std::string& key) {
  return version_in(read_mark(etcd, key));
}

void VersionedChange::spend_if_refused(control::KeyValue& etcd, const HttpRequest& request,
                                       const std::string& key, const std::function<void()>& handle) {
  const Status outcome = capture(handle);
  if (!outcome && request.query.contains("version") &&
      exit_code_of(outcome.error().code) != int(Code::unavailable) && !is_overtaken(outcome.error())) {
    // An id without a job gets no mark, or any user could fill etcd. Creating the job changes the version.
    if (const control::Outcome seen = read_mark(etcd, key);
        !is_of_shares(seen) || seen.single(2).created != 0) {
      etcd.commit({.conditions = {{key, seen.single(0).modified}},
                   .puts = {{key, std::to_string(this_runtime().random())}}})
          .value();
    }
  }
  outcome.value();
}

VersionedChange::VersionedChange(control::KeyValue& etcd, const HttpRequest& request, std::string key,
                                 const std::string& detail, AccessChange access)
    : etcd_(etcd), request_(request), mark_{std::move(key), mark_of(request, detail)}, access_(access) {}

std::vector<control::Transaction::Put> VersionedChange::puts() const {
  std::vector puts{mark_};
  if (access_.ends) puts.push_back({key_of_ending(mark_.key), ""});
  if (access_.adds_user) puts.push_back({key_of_adding(mark_.key), ""});
  return puts;
}

std::function<void()> VersionedChange::check() const {
  return [this] {
    request_.check_client_waits();
    const auto named = request_.query.find("version");
    if (named == request_.query.end()) {
      if (!access_.gives || access_.adds_user || !may_have_ended_access(etcd_, mark_.key)) return;
      throw Failure(error(Code::conflict,
                          "some of this access may have been ended, and this request may be older than that; "
                          "give it the version from GET /v1/version"));
    }
    const control::Outcome seen = read_mark(etcd_, mark_.key);
    if (version_in(seen) == named->second) return;
    if (seen.single(0).value == mark_.value && named->second.ends_with(job_suffix(seen))) return;
    throw Failure(overtaken());
  };
}

}  // namespace farsolve::node
