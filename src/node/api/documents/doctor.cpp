#include "node/api/documents/doctor.hpp"

#include "diagnostics/calibration.hpp"
#include "diagnostics/diagnosis.hpp"
#include "node/jobs/import.hpp"

namespace farsolve::node {
namespace {

Json measured(double figure) { return figure > 0 ? Json(figure) : Json(); }

Json rates_of(double flops_per_s, double disk_bytes_per_s, double sync_s, double network_bytes_per_s) {
  return {{"fp64_flops_per_s", measured(flops_per_s)},
          {"disk_bytes_per_s", measured(disk_bytes_per_s)},
          {"disk_sync_s", measured(sync_s)},
          {"network_bytes_per_s", measured(network_bytes_per_s)}};
}

Json worker_document(const diagnostics::WorkerReadings& worker, const diagnostics::Norms& norms) {
  Json document = {
      {"name", worker.member.name}, {"site", worker.member.site}, {"answers", bool(worker.facts)}};
  if (!worker.facts) return document;
  document.update({{"version", worker.facts->version()},
                   {"clock_offset_s", worker.clock_offset_s - norms.clock_offset_s},
                   {"certificate_expires_at_s", measured(worker.facts->certificate_expires_at_s())},
                   {"disk_available_bytes", worker.facts->disk_available()},
                   {"rates", rates_of(worker.kernels.fp64(), worker.disk.bytes_per_s(), worker.disk.sync_s(),
                                      worker.network_bytes_per_s)}});
  return document;
}

Json document_of(const diagnostics::Examination& found) {
  const diagnostics::Norms norms(found);
  Json findings = Json::array(), links = Json::array(), workers = Json::array();
  bool healthy = true;
  for (const diagnostics::Finding& finding : diagnostics::diagnose(found)) {
    const bool is_problem = finding.severity == diagnostics::Severity::problem;
    healthy &= !is_problem;
    findings.push_back({{"severity", is_problem ? "problem" : "warning"},
                        {"check", finding.check},
                        {"subjects", finding.subjects},
                        {"what", finding.what},
                        {"advice", finding.advice}});
  }
  for (const diagnostics::LinkReadings& link : found.links) {
    links.push_back({{"from", link.from},
                     {"to", link.to},
                     {"round_trip_s", measured(link.round_trip_s)},
                     {"bytes_per_s", measured(link.bytes_per_s)}});
  }
  for (const diagnostics::WorkerReadings& worker : found.workers)
    workers.push_back(worker_document(worker, norms));
  Json releases = Json::object();
  for (const diagnostics::NodeRelease& node : found.releases) {
    if (!node.release.empty()) releases[node.release].push_back(node.name);
  }
  return {{"healthy", healthy},
          {"releases", releases},
          {"active_format", found.active_format > 0 ? Json(found.active_format) : Json()},
          {"thorough", found.thorough},
          {"findings", findings},
          {"links", links},
          {"median",
           rates_of(norms.fp64_flops_per_s, norms.disk_bytes_per_s, norms.sync_s, norms.network_bytes_per_s)},
          {"workers", workers}};
}

}  // namespace

Json doctor_document(Worker& worker, bool forced) {
  const control::Quorum quorum = worker.members().quorum();
  const job::Services services = worker.services();
  // Without a quorum, jobs may be running on the other side of a cut, and the caller's token may be revoked.
  const auto idle =
      quorum.check() ? capture([&] { return forced || diagnostics::is_idle(services); }) : false;
  std::vector<Member> workers = worker.members().workers();
  if (!quorum.etcd_answers && workers.size() <= 1)
    workers = worker.members().history().with_remembered(workers);
  diagnostics::Examination found = diagnostics::examine(
      services, workers, quorum, worker.required_data().protection(), idle && idle.value());
  if (quorum.check()) found.voter_expiries = control::voter_expiries(worker.etcd(), worker.config().voters);
  found.releases = diagnostics::releases_in(worker.members());
  found.active_format = worker.members().active_format();
  found.renamed_jobs = worker.required_data().jobs(is_id_of_imported_rival);
  Json document;
  offload(Lane::io, [&] { document = document_of(found); });
  return document;
}

}  // namespace farsolve::node
