#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/http/failover.hpp"
#include "client/rows/row_source.hpp"
#include "core/api/parts.hpp"

namespace farsolve::client {

// For the parts that are on their way.
inline constexpr Bytes kUploadMemory = 256 * kMiB;

// Its functions are called from several threads, one at a time.
struct UploadObserver {
  std::function<void(const Json& job)> on_created = [](const Json&) {};
  std::function<void(Bytes done, Bytes total)> on_progress = [](Bytes, Bytes) {};
  std::function<void(const std::string& reason)> on_waiting = [](const std::string&) {};
  // Again and again, from the commit until the acknowledgement.
  std::function<void(const Json& job)> on_provisional = [](const Json&) {};
  Seconds poll_interval{2};
};

using PartDigests = std::map<Index, std::string>;

// A matrix that the service has put together.
struct Assembly {
  std::vector<std::string> digests = {};
  Index number = 0;  // for the commit
};

struct Submission {
  std::string id;
  // Without `matrix` or `matrix_of`, the matrix is the one that upload_rows() and BlockUpload have put
  // together.
  const RowSource* matrix = nullptr;
  std::string matrix_of;
  PartDigests own_parts = {};   // of that matrix, which this caller has sent
  bool owns_all_parts = false;  // and nothing else, so that it makes no difference what others have sent
  // Its order and dtype, if this caller has opened the upload: a rival may have given that others since.
  std::optional<MatrixParts> own_shape = {};
  // The first that was seen. Every repetition means this one, whoever else has sent rows by then.
  std::shared_ptr<Assembly> seen = std::make_shared<Assembly>();
  Bytes memory = kUploadMemory;
  const RowSource* rhs = nullptr;
  bool fp64_only = false;
  Index panel_width = 0;
  std::string user = {};
  bool id_is_generated = false;
  bool transpose = false;
  bool conjugate = false;  // as well
  std::string label = {};
  std::string keep = {};           // see parse_keep(); if it is empty, the matrix ends as a cache
  bool only_needs_result = false;  // so once there is one, nothing is sent again for an acknowledgement
  std::string method = "auto";
  bool looks_dense = false;               // a sample of the matrix does not compress
  std::function<void()> first_pass = {};  // once the job is admitted, and before anything is sent
  // Each unknown's typical size, and the relative error of A's and b's entries. Without them, a load case has
  // those of `matrix_of`.
  const RowSource* scales = nullptr;
  std::optional<double> entry_error = {};
};

// Sends whatever the cluster does not hold yet or loses, and returns the job once it is acknowledged. Fails
// with incomplete if a matrix that was put together has gaps.
Result<Json> submit(Failover& cluster, const Submission& submission, const UploadObserver& observer);

// Any run of rows of an n x n matrix.
struct RowUpload {
  std::string id;
  const RowSource* rows = nullptr;  // has n columns
  Index first_row = 0;              // of the matrix, at which `rows` begins
  // Which of the parts within `rows` to send.
  std::function<bool(Index part, const Endpoint& home)> wanted = [](Index, const Endpoint&) { return true; };
  // Takes any part that a sender has declared for the right one, without reading the rows to compare.
  bool only_missing = false;
  std::string user = {};
  // If set, it is called once all is sent. The upload then stays until the job is acknowledged, and sends
  // again what is lost, through the workers that this returns.
  std::function<Failover&()> stay = {};
  std::function<void()> first_pass = {};  // as in Submission
  bool by_homes = false;  // `wanted` goes by the homes, and must not overlap with other senders' that do
};

struct UploadCounts {
  Index parts = 0;
  Index sent = 0;  // the others were there already
};

Result<UploadCounts> upload_rows(Failover& cluster, const RowUpload& upload, const UploadObserver& observer);

}  // namespace farsolve::client
