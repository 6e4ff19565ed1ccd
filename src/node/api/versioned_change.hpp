#pragma once

#include <functional>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "node/http/server.hpp"

namespace farsolve::node {

// What a request does to somebody's rights.
struct AccessChange {
  bool gives = false, ends = false;
  bool adds_user = false;
};

// Keeps a request that comes late from undoing a later one, even if its worker never hears of the hang-up.
//
// A job's shares, a user and a worker each have a mark in etcd, which every request replaces, also one that
// finds nothing to change. A request that names a version is refused unless the mark is still that one,
// or its own.
// One that names none cannot be told from a late copy, so it gives no access where some has been ended.
//
// A mark is written only together with its subject's own key. So a write that is conditional on that key, as
// it was read before check(), cannot follow another request's. The exception is spend_if_refused().
//
// Calls wait in a fiber, and throw Failure.
class VersionedChange {
 public:
  // The keys of the marks.
  static std::string of_shares(const std::string& job_id) { return "version/shares/" + job_id; }
  static std::string of_user(const std::string& name) { return "version/user/" + name; }
  static std::string of_worker(const std::string& name) { return "version/worker/" + name; }

  static std::string current_version(control::KeyValue& etcd, const std::string& key);

  // Runs `handle`. If that refuses the request, its version is used up first: a late copy must not be carried
  // out once the reason for the refusal has passed.
  static void spend_if_refused(control::KeyValue& etcd, const HttpRequest& request, const std::string& key,
                               const std::function<void()>& handle);

  // Copies of one request leave the same mark, and may follow each other: the first may have failed halfway.
  // `detail` is whatever tells requests apart besides their method, path and version.
  VersionedChange(control::KeyValue& etcd, const HttpRequest& request, std::string key,
                  const std::string& detail = {}, AccessChange access = {});

  // To be called between each read of the subject and the write, for as long as this object lives.
  std::function<void()> check() const;
  // To be part of that write.
  std::vector<control::Transaction::Put> puts() const;

 private:
  control::KeyValue& etcd_;
  const HttpRequest& request_;
  const control::Transaction::Put mark_;
  const AccessChange access_;
};

}  // namespace farsolve::node
