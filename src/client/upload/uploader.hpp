#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "client/upload/scratch_pool.hpp"
#include "client/upload/upload.hpp"
#include "core/api/declaration.hpp"

namespace farsolve::client {

// Consecutive entries of A or b.
struct Part {
  std::string kind;  // matrix or rhs, as in the API's paths
  Index index;
  Dtype dtype;
  const RowSource* source = nullptr;
  Index first_row = 0;  // of the whole array, at which `source` begins
  Index first = 0;      // entry of the whole array
  Index count = 0;
  bool is_piece = false;    // it is only some of that part's rows
  std::string sha256 = {};  // once it has been read

  Bytes size() const { return count * entry_bytes(dtype); }
};

Dtype matrix_dtype_in(const Json& document);
Error takes_no_more(const std::string& id);

// One job's upload. Its calls throw Failure. Any number of threads may send at once.
class Uploader {
 public:
  Uploader(Failover& cluster, const std::string& id, const UploadObserver& observer);

  // Creates the job if need be.
  void open(const Json& shape);
  // The same, with a pass over the input that is worth its time only if the job is admitted.
  void open(const Json& shape, const std::function<void()>& first_pass);
  // From now on, the cluster is asked before it is sent what it may have.
  void resume() { resumed_ = true; }
  // It tries to send again, until it next finds the job closed.
  void reopen() { closed_ = false; }
  // With `if_begun`, it learns nothing unless that part of A was sent before. Nobody may be sending.
  void learn_what_is_stored(std::optional<Index> if_begun = {});
  // The same, and which parts of A have been declared too.
  void learn_what_is_declared();

  MatrixParts cut() const { return {plan_.at("n"), matrix_dtype()}; }
  Dtype matrix_dtype() const { return matrix_dtype_in(plan_); }
  // Whether somebody has committed the job. Our commit will tell whether with the same data.
  const Json& job() const { return plan_.at("job"); }  // as open() found it
  bool closed() const { return closed_; }
  Index sent() const { return sent_; }
  bool holds(const Part& part) const;
  // Whether a version of that part of A is stored that some sender has declared.
  bool holds_declared(Index part) const { return declared_.contains(part); }
  // Equal for the parts of A that have the same home.
  Index home_number(Index part) const;
  Endpoint home_of(Index part) const;

  std::vector<Part> matrix_parts(const RowSource& rows, Index first_row) const;
  std::vector<Part> rhs_parts(const RowSource& rhs) const;

  // Fills in every part's digest, and sends those that are needed.
  void send(std::vector<Part>& parts, Bytes memory);
  // The same for one part, whose entries are at hand.
  void send(Part& part, std::string_view bytes);
  // Sends those that are needed of piece records that have the same home.
  void send_pieces(const Buffer& records);

  // Says that all of this sender's share has been sent. Until then, no commit takes it without naming it.
  // It names these whole parts, and the pieces that have been sent since the last time. Nobody may be
  // sending.
  void declare(const PartDigests& digests);
  // Fails with conflict unless the job, which has been committed, has these parts and all pieces that were
  // declared.
  void confirm(Failover& cluster, const PartDigests& digests) const;
  // The next time, it names all pieces that it has ever sent.
  void forget_what_is_declared() { declared_size_ = 0; }

  // Returns the matrix that was uploaded, or none if the job has been committed. Fails with incomplete if it
  // has gaps.
  Assembly await_assembly();
  // Has the parts made that are not among `whole`, of just this sender's pieces, and returns their digests.
  // Returns none unless those cover just these parts. Nobody may be sending.
  PartDigests assemble_own_pieces(const PartDigests& whole);
  // Returns the digests of the committed job's parts, if `whole` and this sender's pieces cover the matrix
  // and are shown to have its numbers. Otherwise it returns none, or fails with conflict. Nobody may be
  // sending.
  PartDigests compare_with_job(const PartDigests& whole);
  Result<Json> commit(const Json& submission);

 private:
  std::vector<std::string> acknowledged_matrix();
  std::vector<Json> declarations(const PartDigests& digests, std::string_view pieces) const;
  void list_parts(const std::string& query, const Endpoint& preferred);
  bool needed(const Part& part) const { return !closed_ && !holds(part); }
  void read_and_send(Part& part, ScratchPool& pool, const Buffer& held);
  void put(const Part& part, Request request);
  // Returns nothing if the job takes no more.
  std::optional<Json> call_while_open(const Request& request, const Endpoint& home);
  Result<Json> call_with_room(const Request& request, const Endpoint& preferred = {});

  Failover& cluster_;
  const std::string path_;
  const UploadObserver& observer_;
  std::mutex observer_mutex_;
  Json plan_;
  Index rhs_count_ = 1;
  bool has_scales_ = false;
  std::map<std::pair<std::string, Index>, std::set<std::string>> stored_;
  std::set<Index> declared_;
  std::mutex pieces_mutex_;
  Declaration pieces_;
  std::size_t declared_size_ = 0;  // of their headers
  bool was_refused_ = false;       // one of its declarations, so no commit has answered for that
  std::atomic<bool> resumed_ = false, closed_ = false;
  std::atomic<Index> sent_ = 0;  // parts and pieces
};

}  // namespace farsolve::client
