#include "node/api/versioned_change.hpp"

#include <fmt/ranges.h>

#include "control/etcd/keys.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::node {
namespace {

using control::KeyRange;

constexpr std::size_t kVersionLength = 16;

control::Outcome read_mark(control::KeyValue& etcd, const std::string& key) {
  return etcd.commit({.reads = {{KeyRange::only(key)}, {KeyRange::only(control::kLineageKey)}}}).value();
}

// Voters that were rebuilt or have gone back in time have lost marks, but they have another lineage.
std::string version_in(const control::Outcome& seen) {
  return to_hex(sha256(seen.single(0).value + '/' + seen.single(1).value)).substr(0, kVersionLength);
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

VersionedChange::VersionedChange(control::KeyValue& etcd, const HttpRequest& request, std::string key,
                                 const std::string& detail)
    : etcd_(etcd), request_(request), mark_{std::move(key), mark_of(request, detail)} {}

std::function<void()> VersionedChange::check() const {
  return [this] {
    request_.check_client_waits();
    const auto named = request_.query.find("version");
    if (named == request_.query.end()) return;
    const control::Outcome seen = read_mark(etcd_, mark_.key);
    if (seen.single(0).value == mark_.value || version_in(seen) == named->second) return;
    throw Failure(error(Code::conflict, "another change has come since that version; ask for it again"));
  };
}

}  // namespace farsolve::node
