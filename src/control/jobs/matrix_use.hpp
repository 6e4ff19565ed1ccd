#pragma once

#include "control/matrices/matrix_table.hpp"

// What a job asks of its matrix, and what it has found of it.
namespace farsolve::control {

// Empty until the commit, unless the job is a load case or names a model. That of a patched matrix is its
// root's.
std::string matrix_id_of(const pb::Job& job);
// As a load case has not.
bool has_brought_matrix(const pb::Job& job);
// It is done, and takes the parts of the matrix that it brought again, for a pin or for other jobs.
bool restores_matrix(const pb::Job& job);
// The numbers of those that its matrix is made of.
std::vector<std::uint64_t> patches_of(const pb::Job& job);
// See pb::PatchedMatrix. Any other matrix has only the job that brought it.
std::vector<std::string> lenders_of(const pb::Job& job);
// Whether the matrix may not be evicted for some time after the job's end.
bool pins_matrix(const pb::Job& job);
// Of a job that pins its matrix, and has ended.
double pinned_until_s(const pb::Job& job);

// Promise 1: the job is saved once its matrix has this much. The outcome of a job that has ended has parity
// in place of the matrix, unless the job pins or patches that.
pb::Durability durability_to_be_saved(const pb::Job& job);

std::optional<pb::MatrixUse> use_of(const pb::Job& job);
// The record of its root, once the job has found that whole.
std::optional<pb::Matrix> record_by(const pb::Job& job);
// The job's matrix, with its patches, from a reading that may be older than the job.
Matrix as_used_by(const pb::Job& job, Matrix matrix);

// Adds the writes that go with this change of the job.
void keep_matrix_in_step(const std::optional<pb::Job>& before, const pb::Job& after, Transaction& transaction,
                         bool has_seen_matrix = true);

// Gives the jobs of an earlier data format, or of a restored table, their matrices and uses, and erases the
// uses of jobs that are gone. Returns at once, with false, if they are known to agree. Waits in a fiber, and
// throws Failure.
bool make_matrices_agree(KeyValue& etcd);

}  // namespace farsolve::control
