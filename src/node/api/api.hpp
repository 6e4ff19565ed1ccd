#pragma once

#include <string>

#include "node/api/current_shares.hpp"
#include "node/api/documents/access.hpp"
#include "node/api/documents/requests.hpp"
#include "node/api/documents/resource_meter.hpp"
#include "node/api/fair_pool.hpp"
#include "node/api/intake.hpp"
#include "node/api/line_board.hpp"
#include "node/api/logs/audit_log.hpp"
#include "node/api/logs/job_logs.hpp"
#include "node/api/sender_watch.hpp"
#include "node/api/upload_queue.hpp"
#include "node/worker/worker.hpp"

namespace farsolve::node {

// The routes of docs/openapi.yaml. It bounds what requests in flight may hold, and shares that among users.
class Api {
 public:
  Api(Runtime& runtime, Worker& worker);

  // Waits in a fiber, and throws Failure.
  HttpReply handle(HttpRequest request);
  // After the last request, before a clean stop.
  void settle_logs() { log_.settle(); }

 private:
  enum class Access { anyone, user, admin };
  struct Route {
    std::string_view method;
    std::string_view pattern;
    HttpReply (Api::*handle)(const HttpRequest&);
    Access access = Access::user;
  };
  static const std::vector<Route> kRoutes;
  // It is to be kept for as long as anything large is that was made of it.
  struct Document {
    Json json;
    Semaphore::Permit memory;
  };

  // What every request passes through.
  void authenticate(HttpRequest& request, Access access);
  void check_may_still_see(const Route& route, HttpRequest& request);
  void admit(HttpRequest& request, Access access);
  HttpReply serve(const Route& route, HttpRequest& request);
  void pace(const Caller& caller);
  Document read_document(const HttpRequest& request);
  Document document_in(const HttpRequest& request, const Buffer& body);

  // In cluster_routes.cpp.
  HttpReply health(const HttpRequest&);
  HttpReply cluster(const HttpRequest&);
  std::string objection_to_stop(const std::set<std::string>& names);
  HttpReply may_stop(const HttpRequest&);
  HttpReply begin_stop(const HttpRequest&);
  HttpReply end_stop(const HttpRequest&);
  HttpReply estimate(const HttpRequest&);
  HttpReply doctor(const HttpRequest&);
  HttpReply discard(const HttpRequest&);
  HttpReply upgrade(const HttpRequest&);
  HttpReply transfer(const HttpRequest&);
  HttpReply line(const HttpRequest&);
  HttpReply drain(const HttpRequest&);
  HttpReply remove_worker(const HttpRequest&);
  HttpReply recover(const HttpRequest&);
  std::map<std::string, ClusterLog::Handover> hand_over_logs(const std::set<std::string>& leaving,
                                                             Seconds timeout);

  // In job_routes.cpp.
  HttpReply list(const HttpRequest&);
  HttpReply create(const HttpRequest&);
  HttpReply stored_parts(const HttpRequest&);
  HttpReply put_part(const HttpRequest&);
  HttpReply put_cut(const HttpRequest&);
  HttpReply cut(const HttpRequest&);
  HttpReply put_model_part(const HttpRequest&);
  HttpReply pieces(const HttpRequest&);
  HttpReply assemble(const HttpRequest&);
  HttpReply commit(const HttpRequest&);
  HttpReply submit(const HttpRequest&);
  HttpReply acknowledgement(const HttpRequest&);
  HttpReply begin_run(const HttpRequest&);
  HttpReply compare(const HttpRequest&);
  HttpReply abort(const HttpRequest&);
  HttpReply hear_sender(const HttpRequest&);
  HttpReply status(const HttpRequest&);
  HttpReply cancel(const HttpRequest&);
  HttpReply erase(const HttpRequest&);
  HttpReply result(const HttpRequest&);
  HttpReply scales(const HttpRequest&);
  HttpReply timeline(const HttpRequest&);
  HttpReply logs(const HttpRequest&);
  void open_job(const std::string& id, const std::function<void()>& open);
  void measure_uploads(std::span<JobView> views);
  // These give ids as they are inside the service.
  std::string managed_job(const HttpRequest& request);
  std::string readable_job(const HttpRequest& request);
  std::string matrix_to_reuse(const HttpRequest& request, const std::string& name);

  // In held_route.cpp.
  HttpReply solve(const HttpRequest&);
  HttpReply pin(const HttpRequest&);

  // In user_routes.cpp.
  HttpReply me(const HttpRequest&);
  HttpReply user(const HttpRequest&);
  HttpReply users(const HttpRequest&);
  HttpReply put_user(const HttpRequest&);
  HttpReply remove_user(const HttpRequest&);
  HttpReply add_token(const HttpRequest&);
  HttpReply renew_token(const HttpRequest&);
  HttpReply revoke_token(const HttpRequest&);
  HttpReply share(const HttpRequest&);
  HttpReply version(const HttpRequest&);
  HttpReply audit(const HttpRequest&);
  HttpReply describe_user(const std::string& name);
  void check_user_exists(const std::string& name);

  // In backup_routes.cpp.
  HttpReply save_users(const HttpRequest&);
  HttpReply save_jobs(const HttpRequest&);
  HttpReply save_matrix_blocks(const HttpRequest&);
  HttpReply save_block(const HttpRequest&);
  HttpReply restore_users(const HttpRequest&);
  HttpReply restore_saved_job(const HttpRequest&);
  HttpReply restore_saved_block(const HttpRequest&);

  // In overview_routes.cpp.
  HttpReply dashboard(const HttpRequest&);
  HttpReply cluster_overview(const HttpRequest&);
  HttpReply resources_overview(const HttpRequest&);
  HttpReply jobs_overview(const HttpRequest&);
  HttpReply job_overview(const HttpRequest&);
  HttpReply metrics(const HttpRequest&);
  HttpReply scrape_targets(const HttpRequest&);

  Worker& worker_;
  ClusterLog log_;
  AuditLog audit_{log_};
  CurrentShares current_shares_{worker_};
  JobLogs job_logs_;
  ResourceMeter resources_;
  LineBoard line_board_;
  SenderWatch sender_watch_;
  FairPool requests_{128, 64};
  FairPool long_polls_{32, 64};
  const std::shared_ptr<void> waiting_senders_ = std::make_shared<char>();  // each has a copy
  FairPool cluster_scans_{4, 4};  // that read every job or ask every worker
  FairPool part_memory_{intake_memory(worker_.members().self()), 64 * kMiB, 16 * kMiB};
  UploadQueue upload_queue_{part_memory_, worker_.services().jobs, worker_.members(),
                            touch_leeway(worker_.services().settings)};
  // Apart, because a client can draw out only the time that a document takes to arrive.
  FairPool document_memory_{2 * kMaxDocumentBytes, 4 * kMaxDocumentBytes};
  FairPool parsed_memory_{32 * kMiB, 16 * kMiB};
  FairPool result_memory_{64 * kMiB, 64 * kMiB};
  FairPool held_memory_{64 * kMiB, 32 * kMiB};
  FairPool timelines_{1, 1};
  FairPool estimates_{2, 0};
  FairPool examinations_{1, 0};
  struct {
    Semaphore turn{1};
    HttpReply reply;
    Instant stale_at;
  } cluster_overview_;
  std::map<std::string, Instant> paced_until_;  // by user
  // By a user and their name for it, as their latest solve has found it. Only a hint.
  std::map<std::pair<std::string, std::string>, pb::Job> held_jobs_;
  Instant quorum_seen_;
  Scope scope_;
};

}  // namespace farsolve::node
