#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "client/http/failover.hpp"
#include "client/rows/row_source.hpp"
#include "client/upload/allowance.hpp"
#include "client/upload/coding.hpp"
#include "client/upload/patch.hpp"
#include "core/api/parts.hpp"

namespace farsolve::client {

// Its functions are called from several threads, one at a time.
struct UploadObserver {
  std::function<void(const Json& job)> on_created = [](const Json&) {};
  std::function<void(Bytes done, Bytes total)> on_progress = [](Bytes, Bytes) {};
  std::function<void(const std::string& reason)> on_waiting = [](const std::string&) {};
  // Again and again, from the commit until the acknowledgement.
  std::function<void(const Json& job)> on_provisional = [](const Json&) {};
  Seconds poll_interval{2};
  // Of input that is taken, and may not be what was meant. Without it, nobody looks for such.
  std::function<void(const std::string& warning)> on_warning = {};
};

using PartDigests = std::map<Index, std::string>;

class ModelFile;

struct Submission {
  std::string id;
  // Without `matrix` or `matrix_of`, the matrix is the one that upload_rows() and BlockUpload have put
  // together in `run`, or without one, that of the senders that stay.
  const RowSource* matrix = nullptr;
  std::string matrix_of;
  std::string run = {};
  // For a caller that has sent some of that matrix: its shape, the parts that the caller has sent whole, and
  // the fingerprint if it has sent all.
  std::optional<MatrixParts> own_shape = {};
  PartDigests own_parts = {};
  std::string own_fingerprint = {};
  Json own_slabs = {};                      // what a commit says of them, if it has sent all in slabs
  Bytes least_memory = kLeastUploadMemory;  // see upload_memory()
  const RowSource* rhs = nullptr;
  bool rhs_comes_with_rows = false;  // its entries are there only once those rows of `matrix` have been read
  bool fp64_only = false;
  Index panel_width = 0;
  std::string user = {};
  bool id_is_generated = false;
  bool only_factors = false;  // so a model that computes no b gets zeros
  bool transpose = false;
  bool conjugate = false;  // as well
  std::string label = {};
  std::string keep = {};           // see parse_keep(); if it is empty, the matrix ends as a cache
  bool only_needs_result = false;  // so once there is one, the acknowledgement is not awaited
  std::string method = "auto";
  Coding coding = Coding::automatic;  // of `matrix`
  bool looks_dense = false;           // a sample of the matrix does not compress
  // Each unknown's typical size, and the relative error of A's and b's entries. Without them, a load case has
  // those of `matrix_of`.
  const RowSource* scales = nullptr;
  std::optional<double> entry_error = {};
  std::string group = {};
  // In place of any other matrix. Without `rhs`, it computes b too.
  const ModelFile* model = nullptr;
  double parameter = 0;
  const Patch* patch = nullptr;  // for the matrix of `matrix_of`
  // Equal only for the same numbers, so that a repetition keeps the shares that were made during an earlier
  // try.
  std::string origin = {};
  bool was_admitted = false;      // a BlockUpload has made the job
  double rounding_of_blocks = 0;  // that A had, before its blocks were widened to float64
  bool wants_sign = false;        // of the determinant
};

// Sends whatever the cluster does not hold yet or loses, and returns the job once it is acknowledged, or
// has ended if it `only_needs_result` and pins no matrix. Fails with incomplete if a matrix that was put
// together has gaps, which no senders that stay have closed within a minute; or with unavailable, if a node
// was down meanwhile.
Result<Json> submit(Failover& cluster, const Submission& submission, const UploadObserver& observer);

// Any run of rows of an n x n matrix.
struct RowUpload {
  std::string id;
  const RowSource* rows = nullptr;  // has n columns
  Index first_row = 0;              // of the matrix, at which `rows` begins
  // Which of the parts within `rows` to send.
  std::function<bool(Index part, const Endpoint& home)> wanted = [](Index, const Endpoint&) { return true; };
  // Asks which parts are stored, even for a small share that has not been begun.
  bool only_missing = false;
  std::string user = {};
  // If set, it is called once all is sent. The upload then stays until the job is acknowledged, and sends
  // again what is lost.
  std::function<void()> stay = {};
  bool by_homes = false;    // `wanted` goes by the homes, which are then the same for all senders of the run
  std::string run = {};     // which must have been issued, unless the sender stays
  std::string origin = {};  // see Submission
  Coding coding = Coding::automatic;  // a sender that stays sends raw parts
  // The caller's word that the run holds only rows of this matrix, so that those need not be read.
  bool resumes = false;
};

// A new one at each call, for all senders of one matrix and their commit.
Result<std::string> begin_run(Failover& cluster, const std::string& id);
std::string unique_name();
Status check_run_of_share(const std::string& id, const std::string& run, bool stays);

struct UploadCounts {
  Index parts = 0;
  Index sent = 0;  // the others were there already
};

Result<UploadCounts> upload_rows(Failover& cluster, const RowUpload& upload, const UploadObserver& observer);

}  // namespace farsolve::client
