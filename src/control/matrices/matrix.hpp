#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "core/api/buckets.hpp"
#include "core/api/portion.hpp"
#include "core/config.hpp"
#include "farsolve/matrix.pb.h"

// A matrix: its record, and what its users ask of it. These are the rules, without I/O.
//
// Invariants:
//  1. A use is a function of its job, and is written in the job's transaction. A model's go once their time
//  is over, and a load case's cache once many later ones outlast it.
//  2. A record becomes whole, or more durable, only with a job that has just checked every part.
//  3. It becomes less only while no use holds the matrix.
//  4. A worker erases pieces only after the record says so, or once the time of every use is over.
//  5. A record is whole only if what it lets workers erase leaves every part readable.
//  6. Time ends a use only while the cluster serves, and never frees a matrix that a program holds.
//  7. A use only adds to what the others ask.
// So if a stored matrix lacks a part, that part is on a silent disk or was lost. It was not evicted.
//
// A patched matrix has no record. Its jobs use the root, and their uses list the patches. So a patch stays as
// long as a use that lists it keeps the root, whichever job brought it.
namespace farsolve::control {

// What the store holds of a computed matrix is its model's file. All the owner's jobs on that file use one
// record, whatever their parameters. No job can have its id.
std::string model_id(const std::string& owner, const pb::Blob& file);
bool is_model_id(const std::string& id);
// Equal for the jobs that have the same entries but for their patches, and so may share factors.
std::string name_of_entries(const pb::StoredMatrix& matrix);

// A longer time without a sign that the cluster serves is an outage.
inline constexpr double kLeastOutageS = 5;

struct Matrix {
  std::optional<pb::Matrix> record;
  std::map<std::string, pb::MatrixUse> uses = {};  // by job
  std::set<std::uint64_t> evicted_patches = {}, unreadable_patches = {};
  std::optional<double> served_at_s = {};  // see kServedAtKey
};

// What a matrix's record and uses come to at one time.
struct Tenure {
  bool is_held() const { return retention < Retention::cache; }
  bool is_usable() const { return stored && !unreadable; }

  Retention retention = Retention::drop;  // of its parts
  bool stored = false;                    // so a new job may ask for it
  bool pinned = false;
  std::optional<double> kept_until_s = {};  // none if only a job's need keeps it
  bool unreadable = false;                  // see pb::Matrix
};

Tenure tenure_of(const Matrix& matrix, const Settings& settings, double time_s);

// What they say of one upload. A restore or an import can bring jobs on another upload of the same id, and
// the record is then that of whichever was checked last. The other has only the marks that a patch has. So
// every judgement begins with this.
Matrix in_upload(Matrix matrix, std::uint64_t upload);
Matrix in_recorded_upload(const Matrix& matrix);
// Nearly always only one.
std::set<std::uint64_t> uploads_of(const Matrix& matrix);
std::uint64_t upload_of(const pb::StoredMatrix& matrix);

// What the root's record and uses say of the matrix with all of these patches. A later job does not keep
// those that it has overwritten.
Matrix with_patches(Matrix root, std::span<const std::uint64_t> patches);

// The time by which a matrix's time is over. The cluster's clock may have come from one machine that started
// with a wrong one, so this machine's must agree.
double time_for_expiry_s();
// Whether a pin or a cache that lasts `until_s` still holds. Its time stands still during an outage.
bool still_holds(double until_s, std::optional<double> served_at_s, double time_s);

// Only a look at its parts can tell whether it is whole.
pb::Matrix with_loss_in_doubt(pb::Matrix record);

// The record that lets `worker` erase that portion of its pieces. None if the spares are not worth the loss
// of the matrix. `minority` is how many workers parity can spare.
std::optional<pb::Matrix> after_erasure(pb::Matrix record, const std::string& worker, Portion portion,
                                        Index minority);

}  // namespace farsolve::control
