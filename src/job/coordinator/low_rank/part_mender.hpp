#pragma once

#include "farsolve/parts.pb.h"
#include "job/coordinator/record/part_request.hpp"
#include "job/passes/distributed_matrix.hpp"

namespace farsolve::job::low_rank {

// Has the only copies that a lost worker took along sent again, while the epoch goes on. Only work that needs
// those very parts waits: its readers turn to stand-ins, which ask the coordinator's PartBoard where they
// are.
class PartMender {
 public:
  // All must outlive it.
  PartMender(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group,
             DistributedMatrix& matrix, Exclusions& exclusions)
      : services_(services),
        job_(job_journal.job()),
        worker_group_(worker_group),
        matrix_(matrix),
        exclusions_(exclusions) {}

  // After a loss of workers. Returns false if they took so much that the parts had better be dealt anew.
  // Never waits.
  bool take_on_loss();
  bool awaits_parts() const { return !missing_.empty(); }
  // Throws once the epoch has to end: the parts do not come, or many have turned up on a worker that it
  // lacks.
  [[noreturn]] void run();

 private:
  void find_missing();
  void await_missing();
  [[noreturn]] void watch(const Member& worker);
  // With no holder, unless it has turned up.
  std::vector<matrix::Part> blocks_of(Index part) const;
  std::vector<matrix::Part> lacking(std::size_t most_of_part = SIZE_MAX) const;
  wire::AwaitParts request_for(std::span<const matrix::Part> blocks) const;
  void take_found();
  void post(std::span<const wire::StoredBlock> parts);

  const Services& services_;
  pb::Job& job_;
  WorkerGroup& worker_group_;
  DistributedMatrix& matrix_;
  Exclusions& exclusions_;
  PartRequest request_{services_, job_, worker_group_};
  std::set<Index> missing_;
  std::set<Index> posted_;                // as being on their way
  std::map<Index, std::string> outside_;  // parts on workers that the epoch lacks
  std::optional<std::string> outsider_;   // one of those that has too many
  // The blocks that have turned up, by index and content, until their parts are whole.
  std::map<std::pair<Index, Digest>, matrix::Part> found_;
  std::optional<wire::AwaitParts> first_lacking_;  // for the first block that each part lacks
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
