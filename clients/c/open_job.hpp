#pragma once

#include <semaphore>

#include "client/held/held_solve.hpp"
#include "client/rows/viewed_rows.hpp"
#include "client/upload/model_file.hpp"
#include "client/upload/row_run.hpp"
#include "clients/c/leases.hpp"

namespace farsolve::c_library {

using client::ArrayView;
using client::Json;

// Entries of A that the caller computes on demand.
struct Fill {
  Index first_row, first_col, rows, cols;
  bool by_columns;
  std::function<void(Index first_row, const ArrayView& block)> compute;
};

// The rows or the columns of a patch, which lie in the caller's memory.
struct PatchLines {
  std::vector<Index> indices;
  ArrayView entries;
};

// An array of the caller's that may have floats.
struct Numbers {
  ArrayView view;
  client::ViewedRows::Numbers kind = client::ViewedRows::Numbers::float64;
};

// What a handle of the C library stands for. Any number of threads may call it. Calls throw Failure.
class OpenJob {
 public:
  enum class Lines { rows, cols };
  enum class Caller { program, stand_in };  // see farsolve_calls.h

  // An empty id is made up.
  static std::shared_ptr<OpenJob> for_upload(const std::string& id, MatrixParts matrix,
                                             Caller caller = Caller::program);
  static std::shared_ptr<OpenJob> on_matrix_of(const std::string& id, const std::string& owner);
  static std::shared_ptr<OpenJob> of_model(const std::string& id, client::ModelFile model, double parameter);
  static std::shared_ptr<OpenJob> existing(const std::string& id);
  explicit OpenJob(const std::string& id);

  const std::string& id() const { return id_; }

  // Until the next block is taken whole, the handle may mean other numbers than it has sent.
  void expect_block() { broken_off_ = true; }
  void put(const StridedRange& rows, const StridedRange& columns, const ArrayView& block);
  void fill(const Fill& fill);
  // Does nothing if the job takes no blocks.
  // Has one issued, unless it has one.
  std::string run();
  void flush();
  // Flushes, and fails if that leaves blocks which no commit can take.
  void close();
  void set(std::string_view option, const std::string& value);
  void set_scales(const client::RowSource& scales);  // copies them
  void patch(Lines lines, const std::function<PatchLines()>& checked);
  void commit(const std::function<Numbers()>& checked_b);
  // In place of the blocks and the commit. It returns once the job is acknowledged or has ended.
  void commit_whole(const std::function<std::pair<Numbers, ArrayView>()>& checked_a_and_b);
  void commit_model();  // with its own b

  // These three are in open_factors.cpp. The first is in place of a commit, and `checked_a` may be empty. It
  // returns the job once that has ended.
  Json factor(const std::function<Numbers()>& checked_a);
  void hold_only_copy(bool pin_outlasts_handle, bool parent_holds);  // see farsolve_calls.h
  client::HeldAnswer solve(const client::RowSource& b, Trans trans);

  Json status();
  // Returns the job once it has ended. Fails with conflict if it may have other numbers than this handle
  // means.
  Json wait(std::optional<Seconds> timeout);
  void download(const Json& solved, const ArrayView& x);
  // With client::cancel, say.
  void end(Result<Json> (*how)(client::Failover&, const std::string& id));

 private:
  struct CopiedLines {
    std::vector<Index> indices;
    std::shared_ptr<const client::RowSource> entries;
  };

  struct Endpoints {
    std::vector<client::Endpoint> all = client::read_endpoints(client::config_file()).value();
    client::Login login = client::read_login(client::config_file()).value();
  };

  client::BlockUpload& blocks();
  Index order();
  void commit_without_loads(const std::function<Numbers()>& checked_a);
  std::string keep_for_factors();
  void lease(const LeaseTerms& terms);
  client::HeldMatrix held_matrix();
  void check_place(const StridedRange& rows, const StridedRange& columns);
  void compute_and_put(const Fill& fill, Index first_row, Index end_row, client::RowRun* run = nullptr);
  void fill_again();
  void try_to_commit(const std::optional<Numbers>& b, const client::RowSource* a = nullptr);
  void check_meant(const Json& ended);

  const std::string id_;
  const bool id_is_made_up_;
  const std::string lease_;  // the name of the one that it may take
  const Endpoints endpoints_;
  std::string lender_;  // of the matrix, as the service spells its id
  client::Failover cluster_;
  std::atomic<bool> is_admitted_ = false;
  client::UploadObserver observer_;
  std::optional<client::ModelFile> model_;
  std::optional<client::BlockUpload> blocks_;
  std::optional<std::counting_semaphore<>> fill_buffers_;
  std::atomic<bool> takes_blocks_ = false;
  std::atomic<bool> broken_off_ = false;  // the latest block has failed
  std::atomic<bool> stays_ = false;
  std::atomic<bool> is_factoring_ = false;
  std::atomic<bool> has_offered_loads_ = false;  // in a commit, whose job must outlive the handle
  std::atomic<bool> awaits_commit_ = false;      // an entry error or scales, which only a commit heeds
  std::atomic<bool> committed_ = false;
  std::atomic<bool> commit_failed_ = false;  // so the job, if there is one, may have other numbers

  std::mutex mutex_;
  client::Submission submission_;
  std::string input_;  // the digest of what it has committed
  std::shared_ptr<const client::RowSource> scales_;
  // By Lines. There is none if the latest call was refused, and then no commit is possible.
  std::array<std::optional<CopiedLines>, 2> patch_{CopiedLines(), CopiedLines()};
  bool has_set_transpose_ = false;
  std::vector<Fill> fills_;
  std::optional<client::HeldMatrix> held_;
};

}  // namespace farsolve::c_library
