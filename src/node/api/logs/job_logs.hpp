#pragma once

#include "core/runtime/log.hpp"
#include "node/api/documents/documents.hpp"
#include "node/api/logs/cluster_log.hpp"

namespace farsolve::node {

// Keeps what this worker writes to any JobLog, and tells a job's story from all workers' entries.
class JobLogs {
 public:
  JobLogs(Runtime& runtime, ClusterLog& log);
  JobLogs(const JobLogs&) = delete;
  ~JobLogs();

  // The schema JobLog of docs/openapi.yaml, but for the id. Waits in a fiber.
  Json story_of(const pb::Job& job, bool with_details);

 private:
  void note(const JobLog& subject, spdlog::level::level_enum level, const std::string& message);

  Runtime& runtime_;
  ClusterLog& log_;
  ClusterLog::Batch pending_;
  std::shared_ptr<void> source_;
};

}  // namespace farsolve::node
