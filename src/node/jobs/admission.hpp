#pragma once

#include <string>
#include <vector>

#include "core/directory.hpp"
#include "core/error.hpp"
#include "core/parts.hpp"
#include "farsolve/job.pb.h"
#include "store/store.hpp"

// What the cluster takes on, and where it wants the rows.
namespace farsolve::node {

struct Shape {
  Index n = 0;
  Index rhs_count = 1;
  Dtype dtype = pb::FLOAT64;  // of b and x
  Dtype matrix_dtype = dtype;

  bool operator==(const Shape&) const = default;
  MatrixParts parts() const { return {n, matrix_dtype}; }
  // For load cases on a stored matrix.
  Shape with_matrix(Dtype stored) const { return {n, rhs_count, common_dtype(dtype, stored), stored}; }
  Bytes matrix_size() const;
  Bytes rhs_size() const;
};

Shape shape_of(const pb::Job& job);

Status check_job_id(const std::string& id);
Status check_user(const std::string& user);
Status check_shape(const Shape& shape);

// For A, b and x in the store, and for the multipliers, which are half of the factors.
Bytes disk_per_worker(const Shape& shape, Index workers, const store::Store& store);

// Fails with invalid if the workers could never hold the job, counting those that are down for now.
Status check_capacity(const Shape& shape, const std::vector<Member>& workers, const store::Store& store);

// The live workers that are not draining. Throws Failure if there is none.
std::vector<Member> takers(const Directory& directory);

// Part p belongs with takers[homes[p mod homes.size()]]. Neighbours are at different sites as far as the
// sites' sizes allow, so that every site has rows near every pivot. The takers stand in by turns for a worker
// that is down, and no other part moves: machines that make their own rows go on storing them themselves.
std::vector<Index> deal_homes(std::vector<Member> workers);

}  // namespace farsolve::node
