#pragma once

#include <string>

#include "checkup/examiner.hpp"
#include "node/documents.hpp"
#include "node/http_server.hpp"
#include "node/worker.hpp"

namespace farsolve::node {

// The routes of docs/openapi.yaml. It bounds the memory that requests and results in flight may hold.
class Api {
 public:
  Api(Runtime& runtime, Worker& worker);

  // Waits in a fiber, and throws Failure.
  HttpReply handle(const HttpRequest& request);

 private:
  struct Route {
    std::string_view method;
    std::string_view pattern;
    HttpReply (Api::*handle)(const HttpRequest&);
  };
  static const std::vector<Route> kRoutes;

  HttpReply health(const HttpRequest&);
  HttpReply cluster(const HttpRequest&);
  HttpReply may_stop(const HttpRequest&);
  HttpReply estimate(const HttpRequest&);
  HttpReply discard(const HttpRequest&);
  HttpReply drain(const HttpRequest&);
  HttpReply remove_worker(const HttpRequest&);
  HttpReply recover(const HttpRequest&);
  HttpReply list(const HttpRequest&);
  HttpReply create(const HttpRequest&);
  HttpReply stored_parts(const HttpRequest&);
  HttpReply put_part(const HttpRequest&);
  HttpReply commit(const HttpRequest&);
  HttpReply status(const HttpRequest&);
  HttpReply cancel(const HttpRequest&);
  HttpReply erase(const HttpRequest&);
  HttpReply result(const HttpRequest&);
  HttpReply timeline(const HttpRequest&);

  Json read_document(const HttpRequest& request);

  Worker& worker_;
  checkup::Examiner examiner_{worker_.services()};
  Semaphore estimates_{2};
  Semaphore part_memory_{64 * kMiB};
  Semaphore document_memory_{32 * kMiB};
  Semaphore result_memory_{64 * kMiB};
  Instant quorum_seen_;
  Scope scope_;
};

}  // namespace farsolve::node
