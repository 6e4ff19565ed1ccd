#pragma once

#include "control/etcd/key_value.hpp"
#include "control/etcd/pins_key.hpp"
#include "control/matrices/matrix.hpp"

// The matrices, in etcd:
//
//   matrix/<id in hex>/record       Matrix
//   matrix/<id in hex>/use/<job>    MatrixUse. Each job has its own key, so load cases never contend.
//   matrix/<id in hex>/used         empty; modified with any use, which voids an eviction that is under way
//   matrix/<id in hex>/evicted/<number of a patch or an upload>   empty
//   matrix/<id in hex>/unreadable/<the same>                      empty; as pb::Matrix.unreadable
namespace farsolve::control {

// It has this value once the records agree with the job table. Until then no matrix is collected. Whoever
// writes jobs by other means than job_record.hpp erases it.
inline constexpr char kMatricesAgreeKey[] = "matrices", kMatricesAgree[] = "agree";

KeyRange keys_of_matrix(const std::string& id);
// Its record and its first uses. The model of a sweep may have ten thousand.
Read some_of_matrix(const std::string& id);
std::string record_key(const std::string& id);
std::string eviction_key(const std::string& id, std::uint64_t patch);
std::string gap_key(const std::string& id, std::uint64_t patch);
std::string use_key(const std::string& id, const std::string& job_id);
void put_use(const std::string& id, const std::string& job_id, const pb::MatrixUse& use,
             Transaction& transaction);

// A matrix as it was read.
struct SeenMatrix : Matrix {
  Revision record_revision = 0, uses_revision = 0;
};

// From the entries of keys_of_matrix(), and that of kServedAtKey. Throws Failure.
SeenMatrix matrix_in(const std::vector<Entry>& entries, const Entry& served_at = {});

// Calls wait in a fiber, and throw Failure.
class MatrixTable {
 public:
  explicit MatrixTable(KeyValue& etcd) : etcd_(etcd) {}

  // Never stale. Fails with unavailable until the records agree with the jobs.
  SeenMatrix get(const std::string& id);
  // Only a hint.
  SeenMatrix peek(const std::string& id);
  // By id. The pages are read at different times.
  std::map<std::string, SeenMatrix> list();
  // The same, of these. It passes over long stretches of the others.
  std::map<std::string, SeenMatrix> list(const std::set<std::string>& ids);
  std::optional<double> served_at();  // see kServedAtKey

  // Records that `worker` is about to erase that portion of a cache, if the bucket is a matrix's or a
  // patch's. Returns whether it may.
  bool record_erasure(const std::string& bucket, Portion portion, const std::string& worker, Index minority,
                      const Settings& settings);
  // What a look at the parts of the upload on its record has found. A matrix that some use holds is never
  // given up as lost, since its parts can be sent again. Returns false if it has changed since get() gave it.
  enum class Gaps { none, on_live_workers, on_all_workers };
  bool record_look(const std::string& id, const SeenMatrix& seen, Gaps gaps, const Settings& settings);
  // Or at another upload.
  void record_look_at_patch(const std::string& id, std::uint64_t patch, bool has_gaps);
  // Every job of every sweep leaves one on its model.
  void forget_spent_uses(const std::string& id, const Settings& settings);
  void forget_if_unused(const std::string& id);

 private:
  bool record_erasure_of_patch(const BucketName& patch, Portion portion, const Settings& settings);
  bool lessen(const std::string& id, const SeenMatrix& seen, const pb::Matrix& less);

  KeyValue& etcd_;
};

}  // namespace farsolve::control
