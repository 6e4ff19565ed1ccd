#include "job/coordinator/remembered_blocks.hpp"

#include "core/api/patched_matrix.hpp"
#include "core/probe.hpp"
#include "job/passes/input.hpp"
#include "matrix/manifest/manifest.hpp"

namespace farsolve::job {
namespace {

// Repair and eviction move copies without a sign. One that has gone costs its reader a fetch in each pass.
constexpr Seconds kFresh{300}, kOldest{3600};

using Marks = std::map<std::string, std::uint64_t>;  // see Member::disk_mark

struct Memory {
  std::string matrix;
  Instant since;
  Marks marks;
  std::shared_ptr<const matrix::Manifest> manifest;
  Semaphore looking{1};
};

std::string name_of_blocks(const pb::Job& job) { return job.matrix().bucket() + matrix_key(job, {}); }

Marks marks_of(const std::vector<Member>& workers) {
  Marks marks;
  for (const Member& worker : workers) {
    if (worker.live && !worker.draining) marks[worker.name] = worker.disk_mark;
  }
  return marks;
}

}  // namespace

void remember_blocks(const Services& services, const pb::Job& job) {
  Memory& memory = services.store.companion<Memory>();
  const auto turn = memory.looking.acquire();
  const Marks marks = marks_of(services.directory.workers());
  const Instant began = now();
  if (memory.matrix == name_of_blocks(job) && memory.marks == marks && began - memory.since < kFresh) return;
  matrix::Manifest manifest = matrix::Manifest::read(services.store, job.matrix(), root_order(job));
  // It pins nothing, since the matrix may be about to go.
  auto holdings =
      services.store.inventory(job.matrix().bucket(), store::Redundancy::two_copies, store::Pin::no).value();
  offload(Lane::io, [&] { manifest.locate(std::move(holdings)); });
  memory.matrix = name_of_blocks(job), memory.since = began, memory.marks = marks;
  memory.manifest = std::make_shared<const matrix::Manifest>(std::move(manifest));
}

std::optional<std::vector<wire::StoredBlock>> recall_blocks(const Services& services, const pb::Job& job,
                                                            const Exclusions& exclusions) {
  const Memory& memory = services.store.companion<Memory>();
  if (memory.matrix != name_of_blocks(job) || now() - memory.since > kOldest) return std::nullopt;
  Marks unchanged = marks_of(workers_to_ask(services.directory, exclusions));
  std::erase_if(unchanged, [&](const auto& worker) {
    const auto earlier = memory.marks.find(worker.first);
    return earlier == memory.marks.end() || earlier->second != worker.second;
  });
  std::vector<wire::StoredBlock> blocks;
  bool has_all = true;
  offload(Lane::io, [&, manifest = memory.manifest] {
    for (const matrix::Manifest::Entry& entry : manifest->parts) {
      wire::StoredBlock& block = blocks.emplace_back();
      block.set_index(std::ssize(blocks) - 1);
      block.set_digest(entry.stored.block);
      for (const std::string& holder : entry.holders) {
        if (unchanged.contains(holder)) block.add_holders(holder);
      }
      has_all &= !block.holders().empty();
    }
  });
  if (!has_all) return std::nullopt;
  probe("solve.recalled_blocks");
  return blocks;
}

}  // namespace farsolve::job
