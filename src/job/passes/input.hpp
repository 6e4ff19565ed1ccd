#pragma once

#include <set>
#include <string>
#include <vector>

#include "job/group/worker_group.hpp"
#include "lu/dense/layout/placement.hpp"
#include "matrix/sources/source.hpp"

namespace farsolve::job {

// The blocks of a job's matrix, with those of their holders that a new epoch would ask. In haste, a silent
// worker is not waited for if its twin answers. Throws Failure.
std::vector<wire::StoredBlock> locate_blocks(const Services& services, const pb::Job& job,
                                             const Exclusions& exclusions, bool in_haste = false);
// The parts that those make up, and those that patches have appended, each with its tally.
std::vector<wire::StoredBlock> parts_in(const Services& services, const pb::Job& job,
                                        const matrix::Shape& shape, std::vector<wire::StoredBlock> blocks,
                                        const pb::PatchHolders& patch_holders);

// Where the parts of a job's matrix are, among a worker group.
class Input {
 public:
  // Waits in a fiber, and throws Failure.
  Input(const Services& services, const pb::Job& job, std::vector<wire::StoredBlock> blocks,
        const WorkerGroup& worker_group, pb::PatchHolders patch_holders);

  const matrix::Shape& shape() const { return shape_; }
  const pb::PatchHolders& patch_holders() const { return patch_holders_; }
  // Workers that have a copy of every part between them, as near to the tiles as can be.
  std::set<WorkerId> keepers() const;
  // All that have a copy of some part.
  std::set<WorkerId> holders() const;
  Index parts_with_one_holder() const;  // or none
  // Gives the rows, by their positions, to row groups in the sites that store them.
  lu::Layout deal_rows(lu::Grid& grid, Index panel_width, Index rows_per_part, bool expects_pauses) const;
  // For each worker, the parts that it is to read: those on its own disk, for tiles in its own site, if it
  // can be.
  std::vector<std::vector<wire::StoredBlock>> readers(const lu::Layout& layout,
                                                      const lu::Placement& placement) const;
  // The same for a method whose tiles are not near their rows: the home copies, if it can be.
  std::vector<std::vector<wire::StoredBlock>> readers() const;
  // So many consecutive parts from a place between 0 and 1, beginning with one of this worker's if it can.
  // Each further `turn` gives those that follow.
  std::vector<matrix::Part> sample(Index count, double place, Index turn = 0) const;

 private:
  // Evenly over so many workers. `is_near` says which holders of a part are best.
  std::vector<std::vector<wire::StoredBlock>> deal(
      Index workers, const std::function<bool(const wire::StoredBlock&, WorkerId)>& is_near) const;
  // By their threads, each part to the site that `site_of` names, if it names one.
  std::vector<std::vector<wire::StoredBlock>> deal_computed(
      const std::function<std::optional<lu::SiteId>(Index part)>& site_of) const;
  std::vector<WorkerId> holders_of(const wire::StoredBlock& part) const;

  const WorkerGroup& worker_group_;
  const matrix::Shape shape_;
  std::vector<wire::StoredBlock> parts_;
  const bool is_computed_;  // then every worker that may hold tiles has every part
  const pb::PatchHolders patch_holders_;
};

// The digest that names a job's matrix, whichever job stored it.
std::string matrix_key(const pb::Job& job);
// That of the matrix with the same root, and patches of this identity.
std::string matrix_key(const pb::Job& job, const Digest& patches);
// That of the matrix which its latest attempt has the factors of.
std::string key_of_factored(const pb::Job& job);

}  // namespace farsolve::job
