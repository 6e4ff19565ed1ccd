// The routes of the dashboard and of Prometheus.

#include "node/api/api.hpp"
#include "node/api/documents/metrics.hpp"
#include "node/api/documents/overview_documents.hpp"
#include "node/api/documents/web_files.hpp"

namespace farsolve::node {

HttpReply Api::dashboard(const HttpRequest& request) {
  return web_file(request.path.size() == 2 ? request.path[1] : "index.html");
}

// It is the same for everybody, and long in a large cluster, so it is written once for all who ask at a time.
HttpReply Api::cluster_overview(const HttpRequest&) {
  const auto turn = cluster_overview_.turn.acquire();
  if (now() >= cluster_overview_.stale_at) {
    const ClusterView cluster = worker_.overview().cluster();
    offload(Lane::io, [&] { cluster_overview_.reply = reply_with(cluster_overview_document(cluster)); });
    cluster_overview_.stale_at = now() + Overview::kInterval / 2;
  }
  return cluster_overview_.reply;
}

HttpReply Api::resources_overview(const HttpRequest&) {
  HttpReply reply;
  offload(Lane::io, [&, resources = resources_.resources(), workers = worker_.members().workers()] {
    reply = reply_with(resources_document(resources, workers));
  });
  return reply;
}

HttpReply Api::jobs_overview(const HttpRequest& request) {
  const JobListing listing = current_shares_.confirm(*worker_.overview().jobs().value(), request.caller);
  HttpReply reply;
  offload(Lane::io, [&, age = now() - listing.read_at] {
    reply = reply_with(jobs_overview_document(listing, age, request.caller, parameter(request, "find")));
  });
  return reply;
}

HttpReply Api::job_overview(const HttpRequest& request) {
  const auto reply_about = [&](JobView view) {
    measure_uploads({&view, 1});
    return reply_with(with_plots(job_document(view, request.caller), view.job));
  };
  if (const auto listing = worker_.overview().jobs()) {
    for (const JobView& view : listing.value()->views()) {
      if (name_for(request.caller, view.job.id()) == request.path[2] && may_read(request.caller, view.job))
        return reply_about(view);
    }
  }
  return reply_about(worker_.jobs().status(readable_job(request)).value());
}

HttpReply Api::metrics(const HttpRequest& request) {
  std::string page = worker_metrics(worker_);
  if (parameter(request, "scope") != "worker") page += cluster_metrics(worker_.overview());
  return {200, "text/plain; version=0.0.4; charset=utf-8", Buffer::copy_of(page)};
}

HttpReply Api::scrape_targets(const HttpRequest&) {
  HttpReply reply;
  offload(Lane::io,
          [&, workers = worker_.members().workers()] { reply = reply_with(metrics_targets(workers)); });
  return reply;
}

}  // namespace farsolve::node
