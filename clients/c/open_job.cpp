#include "clients/c/open_job.hpp"

#include <charconv>
#include <cstring>

#include "client/formats/flat_array.hpp"
#include "client/formats/scratch.hpp"
#include "client/jobs.hpp"
#include "client/rows/rows_in_memory.hpp"
#include "client/rows/steady_rows.hpp"
#include "client/rows/viewed_rows.hpp"
#include "client/upload/scales.hpp"
#include "clients/c/leases.hpp"
#include "core/api/accuracy.hpp"
#include "core/api/group.hpp"
#include "core/api/keep.hpp"
#include "core/api/label.hpp"
#include "core/api/run.hpp"
#include "core/api/short_disks.hpp"

namespace farsolve::c_library {
namespace {

// A callback is asked for this much at a time, or for one row. All threads' blocks take at most kFillMemory.
constexpr Bytes kFillSize = kMiB, kFillMemory = 32 * kMiB;
constexpr Bytes kRhsMemory = 64 * kMiB;
// How often a commit asks the callbacks again, as long as that changes what is missing.
constexpr int kMostRefills = 5;
constexpr Seconds kPollInterval{2};

template <class... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> sentence, Args&&... args) {
  throw Failure(error(Code::invalid, sentence, std::forward<Args>(args)...));
}

const char* kind_of(Dtype dtype) { return dtype == pb::COMPLEX128 ? "complex" : "real"; }

Error with_advice(Error refusal, const client::Submission& submission) {
  if (refusal.code == Code::incomplete && is_private_run(submission.run)) {
    refusal.message +=
        ". Another handle's blocks count only if both have set the same run, with farsolve_set: " +
        how_to_get_a_run(submission.id);
  }
  return refusal;
}

// Even if it has a single entry.
struct Square final : client::ViewedRows {
  using ViewedRows::ViewedRows;
  bool is_vector() const override { return false; }
};

// Fortran passes a(indices, :) as a temporary, which is gone by the commit.
std::unique_ptr<client::RowSource> copy_of(const char* name, const ArrayView& entries) {
  if (entries.size() == 0) return nullptr;
  const auto copy = std::make_shared<client::Scratch>(name, entries.size());
  const auto keep = [&](Index first_row, std::span<const double> rows) {
    copy->write(first_row * entries.cols * entry_bytes(entries.dtype), client::bytes_of(rows));
  };
  client::scan_rows(client::ViewedRows(entries), {0, entries.rows}, keep);
  return client::open_flat(
      copy, {client::Encoding::named(name_of(entries.dtype)).value(), {entries.rows, entries.cols}});
}

// Whatever it throws: a want of memory is no Failure.
template <class Step>
void note_failure_in(std::atomic<bool>& failed, Step step) {
  try {
    step();
  } catch (...) {
    failed = true;
    throw;
  }
  failed = false;
}

}  // namespace

OpenJob::OpenJob(const std::string& id)
    : id_(id.empty() ? client::generate_job_id() : id),
      id_is_made_up_(id.empty()),
      lease_(client::generate_job_id()),
      cluster_(endpoints_.all, endpoints_.login, client::Failover::Reach::any_worker),
      submission_{.id = id_, .least_memory = kRhsMemory} {}

std::shared_ptr<OpenJob> OpenJob::for_upload(const std::string& id, MatrixParts matrix, Caller caller) {
  const auto job = std::make_shared<OpenJob>(id);
  if (caller == Caller::stand_in) {
    job->submission_.wants_sign = true;
    job->observer_.on_waiting = [&is_admitted = job->is_admitted_](const std::string& reason) {
      if (!is_admitted || reason.find(kFilledByPins) != reason.npos)
        throw Failure(error(Code::no_space, "{}: {}", kNoRoomYet, reason));
    };
  }
  job->blocks_.emplace(job->cluster_, job->id_,
                       Json{{"n", matrix.n}, {"dtype", name_of(matrix.dtype)}, {"rereadable", true}},
                       job->observer_);
  job->is_admitted_ = true;
  job->fill_buffers_.emplace(kFillMemory / std::max(kFillSize, matrix.row_size()));
  job->takes_blocks_ = true;
  return job;
}

std::shared_ptr<OpenJob> OpenJob::on_matrix_of(const std::string& id, const std::string& owner) {
  const auto job = std::make_shared<OpenJob>(id);
  job->lender_ = client::status(job->cluster_, owner)->at("id");
  job->submission_.matrix_of = owner;
  return job;
}

std::shared_ptr<OpenJob> OpenJob::of_model(const std::string& id, client::ModelFile model, double parameter) {
  const auto job = std::make_shared<OpenJob>(id);
  job->submission_.model = &job->model_.emplace(std::move(model));
  job->submission_.parameter = parameter;
  return job;
}

std::shared_ptr<OpenJob> OpenJob::existing(const std::string& id) {
  const auto job = std::make_shared<OpenJob>(id);
  job->status();
  return job;
}

client::BlockUpload& OpenJob::blocks() {
  if (!blocks_) refuse("job {} takes no blocks, since it was not opened by farsolve_open", id_);
  if (!takes_blocks_) throw Failure(client::takes_no_more(id_));
  return *blocks_;
}

void OpenJob::check_place(const StridedRange& rows, const StridedRange& columns) {
  const Index n = blocks().cut().n;
  if (rows.fit(n) && columns.fit(n)) return;
  refuse("a block of {} x {} from row {}, column {} on (counting from 0) does not fit in A, which is {} x {}",
         rows.count, columns.count, rows.first, columns.first, n, n);
}

void OpenJob::put(const StridedRange& rows, const StridedRange& columns, const ArrayView& block) {
  if (const Dtype dtype = blocks().cut().dtype; block.dtype != dtype)
    refuse("the block is {}, and A is {}", kind_of(block.dtype), kind_of(dtype));
  if (block.rows > 0 && block.cols > 0) {
    check_place(rows, columns);
    if (!stays_) blocks().declare_not_rereadable();
    blocks().put(rows, columns, block);
    broken_off_ = false;
  }
}

void OpenJob::fill(const Fill& fill) {
  const Index n = blocks().cut().n;
  if (fill.rows == 0 || fill.cols == 0) return;
  check_place(StridedRange::consecutive(fill.first_row, fill.rows),
              StridedRange::consecutive(fill.first_col, fill.cols));
  // Only this handle's commit can ask the callback again, and that cannot ask other processes for the rest.
  const bool others_may_commit = (std::lock_guard(mutex_), is_issued_run(submission_.run));
  if (!stays_ && (others_may_commit || fill.rows < n || fill.cols < n)) blocks().declare_not_rereadable();
  note_failure_in(broken_off_, [&] {
    const Index end_row = fill.first_row + fill.rows;
    if (stays_ || fill.cols < n) return compute_and_put(fill, fill.first_row, end_row);
    client::RowRun run(blocks(), fill.first_row, end_row);
    compute_and_put(fill, fill.first_row, end_row, &run);
  });
  const std::lock_guard lock(mutex_);
  fills_.push_back(fill);
}

void OpenJob::compute_and_put(const Fill& fill, Index first_row, Index end_row, client::RowRun* run) {
  const MatrixParts& cut = blocks().cut();
  Index height = std::max<Index>(1, kFillSize / (fill.cols * entry_bytes(cut.dtype)));
  if (height > cut.rows_per_part()) height -= height % cut.rows_per_part();
  for (Index row = first_row, rows; row < end_row; row += rows) {
    rows = std::min(height - row % height, end_row - row);
    fill_buffers_->acquire();
    const std::shared_ptr<void> release(nullptr, [this](void*) { fill_buffers_->release(); });
    // What the callback leaves out is refused, and never taken for a number.
    const Buffer memory = Buffer::allocate(rows * fill.cols * entry_bytes(cut.dtype));
    const std::span numbers = memory.as<double>();
    std::ranges::fill(numbers, std::nan(""));
    const ArrayView block{numbers.data(),
                          cut.dtype,
                          rows,
                          fill.cols,
                          fill.by_columns ? 1 : fill.cols,
                          fill.by_columns ? rows : 1};
    fill.compute(row, block);
    run ? run->put(block)
        : blocks().put(StridedRange::consecutive(row, rows),
                       StridedRange::consecutive(fill.first_col, fill.cols), block);
  }
}

void OpenJob::fill_again() {
  const MatrixParts& cut = blocks().cut();
  const std::vector<bool> stored = blocks().stored_parts();
  const std::vector<Fill> fills = (std::lock_guard(mutex_), fills_);
  for (Index part = 0; part < cut.count(); ++part) {
    if (stored[part]) continue;
    for (const Fill& fill : fills) {
      compute_and_put(fill, std::max(fill.first_row, cut.first_row(part)),
                      std::min(fill.first_row + fill.rows, cut.first_row(part + 1)));
    }
  }
}

std::string OpenJob::run() {
  std::string run = (std::lock_guard(mutex_), submission_.run);
  if (!is_issued_run(run)) set("run", run = client::begin_run(cluster_, id_).value());
  return run;
}

void OpenJob::flush() {
  if (!takes_blocks_) return;
  // Its caller takes it that another process can now commit the blocks.
  if (const std::string run = (std::lock_guard(mutex_), submission_.run); !run.empty())
    client::check_run_of_share(id_, run, false).value();
  blocks_->flush();
}

void OpenJob::close() {
  if (end_lease(lease_)) return;
  if (!takes_blocks_) return;
  blocks_->flush();
  if (!blocks_->has_blocks() || broken_off_ || commit_failed_) return;
  if ((std::lock_guard(mutex_), is_issued_run(submission_.run)) || status().at("state") != "uploading")
    return;
  refuse(
      "no commit can take the blocks of this handle, since it has no run that the service has issued; if "
      "several processes hand over one matrix, one calls farsolve_get(job, \"run\", RUN, ...), and each of "
      "the others farsolve_set(job, \"run\", RUN), before its first block");
}

void OpenJob::set(std::string_view option, const std::string& value) {
  const std::lock_guard lock(mutex_);
  if (option == "method") {
    if (value != "auto" && value != "low-rank" && value != "dense")
      refuse("method is auto, low-rank or dense, and not '{}'", value);
    submission_.method = value;
  } else if (option == "keep") {
    parse_keep(value).value();
    submission_.keep = value;
  } else if (option == "precision") {
    if (value != "auto" && value != "fp64") refuse("precision is auto or fp64, and not '{}'", value);
    submission_.fp64_only = value == "fp64";
  } else if (option == "coding") {
    submission_.coding = client::parse_coding(value).value();
    if (blocks_) blocks_->set_coding(submission_.coding);
  } else if (option == "panel_width") {
    Index width = 0;
    const char* const end = value.data() + value.size();
    if (std::from_chars(value.data(), end, width).ptr != end || width < 1)
      refuse("panel_width is a whole number from 1 on, and not '{}'", value);
    submission_.panel_width = width;
  } else if (option == "entry_error") {
    double entry_error = -1;
    const char* const end = value.data() + value.size();
    if (std::from_chars(value.data(), end, entry_error).ptr != end || !check_entry_error(entry_error))
      refuse("entry_error is a number from 0 to under 1, such as 1e-6, and not '{}'", value);
    if (std::exchange(submission_.entry_error, entry_error) != entry_error) awaits_commit_ = true;
  } else if (option == "was_single") {  // for farsolve.m
    submission_.rounding_of_blocks = kFloat32Rounding;
  } else if (option == "transpose") {
    parse_trans(value).value();
    submission_.transpose = value != "N";
    submission_.conjugate = value == "C";
    has_set_transpose_ = true;
  } else if (option == "label") {
    check_label(value).value();
    submission_.label = value;
  } else if (option == "group") {
    check_group(value).value();
    submission_.group = value;
  } else if (option == "stays") {
    if (value != "yes" && value != "no") refuse("stays is yes or no, and not '{}'", value);
    stays_ = value == "yes";
  } else if (option == "until") {
    if (value != "acknowledged" && value != "ended")
      refuse("until is acknowledged or ended, and not '{}'", value);
    submission_.only_needs_result = value == "ended";
  } else if (option == "run") {
    check_run_of(id_, value).value();
    if (blocks_ && value != submission_.run) blocks_->name_run(value);
    submission_.run = value;
  } else {
    refuse(
        "there is no option '{}'; there are run, method, precision, coding, panel_width, entry_error, "
        "transpose, "
        "keep, label, group, stays and until",
        option);
  }
}

void OpenJob::set_scales(const client::RowSource& scales) {
  const std::vector<double> numbers = client::read_scales(scales);
  const auto copy = std::make_shared<client::RowsInMemory>(std::ssize(numbers), 1, true);
  std::ranges::copy(numbers, copy->numbers().begin());
  const std::lock_guard lock(mutex_);
  scales_ = copy, awaits_commit_ = true;
}

// Until it is committed, the job, if there is one, may have other numbers.
void OpenJob::patch(Lines lines, const std::function<PatchLines()>& checked) {
  if (lender_.empty()) refuse("job {} takes no patch, since it was not opened by farsolve_open_on", id_);
  const std::lock_guard lock(mutex_);
  commit_failed_ = true;
  patch_[int(lines)].reset();
  const PatchLines given = checked();
  patch_[int(lines)] = {given.indices, copy_of(lines == Lines::rows ? "R" : "C", given.entries)};
}

void OpenJob::commit(const std::function<Numbers()>& checked_b) {
  note_failure_in(commit_failed_, [&] {
    try_to_commit(checked_b());
    committed_ = true;
  });
}

void OpenJob::commit_whole(const std::function<std::pair<Numbers, ArrayView>()>& checked_a_and_b) {
  note_failure_in(commit_failed_, [&] {
    const auto [numbers, b] = checked_a_and_b();
    const ArrayView& a = numbers.view;
    if (!blocks_) refuse("job {} takes no matrix, since it was not opened by farsolve_open", id_);
    if (blocks_->has_blocks()) refuse("this handle has handed over blocks; commit those, or open another");
    if (const MatrixParts& cut = blocks_->cut(); a.rows != cut.n || a.cols != cut.n || a.dtype != cut.dtype) {
      refuse("A is {0} and {1} x {1}, and the array is {2} and {3} x {4}", kind_of(cut.dtype), cut.n,
             kind_of(a.dtype), a.rows, a.cols);
    }
    const client::SteadyRows rows("A", std::make_unique<Square>(a, numbers.kind),
                                  client::SteadyRows::Origin::memory);
    try_to_commit(Numbers{b}, &rows);
    committed_ = true;
  });
}

void OpenJob::commit_model() {
  note_failure_in(commit_failed_, [&] {
    if (!model_) refuse("job {} needs a b, since it was not opened by farsolve_open_model", id_);
    try_to_commit(std::nullopt);
    committed_ = true;
  });
}

void OpenJob::try_to_commit(const std::optional<Numbers>& b, const client::RowSource* a) {
  if (b && (b->view.rows == 0 || b->view.cols == 0))
    refuse("b is empty: it is {} x {}", b->view.rows, b->view.cols);
  const auto rhs = b ? std::make_unique<client::ViewedRows>(b->view, b->kind) : nullptr;
  client::Submission submission = (std::lock_guard(mutex_), submission_);
  if (is_factoring_) {
    submission.keep = keep_for_factors(), submission.only_factors = true;
  } else if (!committed_) {
    has_offered_loads_ = true, end_lease(lease_, Parting::nothing);
  }
  const auto scales = (std::lock_guard(mutex_), scales_);
  submission.rhs = rhs.get(), submission.scales = scales.get();
  submission.was_admitted = blocks_.has_value();
  const auto [rows, cols] = (std::lock_guard(mutex_), patch_);
  if (!rows || !cols) refuse("the latest patch of this handle was refused, and must be given again");
  const auto r = rows->entries, c = cols->entries;
  const client::Patch patch({rows->indices, cols->indices}, r.get(), c.get());
  if (r || c || !rows->indices.empty() || !cols->indices.empty()) submission.patch = &patch;
  if (a) {
    submission.matrix = a, submission.only_needs_result = true;
    submission.least_memory = client::kLeastUploadMemory;
  } else if (blocks_) {
    submission.own_shape = blocks_->cut();
  }
  // The caller means a block that came too late.
  if (blocks_ && committed_ && broken_off_) throw Failure(client::takes_no_more(id_));
  // It has cancelled the job, and its blocks would go uncompared.
  if (blocks_ && !takes_blocks_ && !committed_) throw Failure(client::takes_no_more(id_));
  broken_off_ = false;
  std::string missing;
  for (int refills = 0;; ++refills, fill_again()) {
    const auto job = capture([&] {
      if (blocks_ && !a) blocks_->prepare(submission);
      return client::submit(cluster_, submission,
                            is_factoring_ ? client::getting_ready(cluster_, observer_) : observer_)
          .value();
    });
    if (job) {
      const std::lock_guard lock(mutex_);
      input_ = job->at("input_sha256"), awaits_commit_ = false;
      break;
    }
    if (takes_blocks_ && job.error().code == Code::incomplete) blocks_->send_again_what_is_put();
    const bool worth_asking = job.error().code == Code::incomplete && refills < kMostRefills &&
                              std::exchange(missing, job.error().message) != job.error().message &&
                              (std::lock_guard(mutex_), !fills_.empty());
    if (!worth_asking) throw Failure(with_advice(job.error(), submission));
  }
  takes_blocks_ = false;
}

Json OpenJob::status() { return client::status(cluster_, id_).value(); }

Json OpenJob::wait(std::optional<Seconds> timeout) {
  const Instant deadline = timeout ? Instant(std::chrono::steady_clock::now()) + *timeout : Instant::max();
  const auto refuse_own_upload = [&](const Json& job) {
    if (takes_blocks_ && job.at("state") == "uploading" && !timeout)
      refuse("job {} has not been committed; to wait for another process's commit, use farsolve_attach", id_);
  };
  const std::string input = (std::lock_guard(mutex_), input_);
  const Json ended =
      client::wait_until_ended(cluster_, id_, kPollInterval, refuse_own_upload, deadline, input).value();
  if (!ended.at("input_sha256").is_null()) check_meant(ended);  // or it was cancelled before any commit
  return ended;
}

// Only a commit that succeeds compares the whole system with the job's.
void OpenJob::check_meant(const Json& ended) {
  const auto doubt = [&](const char* why) {
    throw Failure(
        error(Code::conflict,
              "the outcome of job {} may be that of other numbers: {}; farsolve_attach gets it all the same",
              id_, why));
  };
  if (commit_failed_) doubt("the latest commit of this handle has failed, and must be repeated");
  if (model_ && !committed_) doubt("this handle has not committed its model");
  if (blocks_ && broken_off_) doubt("the latest block of this handle was refused");
  if (!committed_ && !lender_.empty() &&
      (ended.at("matrix_of") != lender_ || !ended.value("patch", Json()).is_null()) &&
      ended.at("id") != lender_)
    doubt("it was not committed on the matrix that this handle was opened on");
  if (const std::lock_guard lock(mutex_); has_set_transpose_) {
    const bool is_complex = client::matrix_dtype_in(ended) == pb::COMPLEX128;
    if (ended.value("transpose", false) != submission_.transpose ||
        (is_complex && ended.value("conjugate", false) != submission_.conjugate))
      doubt("it was committed with another transpose than this handle has set");
  }
  if (committed_) return;
  if (blocks_ && blocks_->has_blocks()) return blocks_->confirm();
  const std::string run = (std::lock_guard(mutex_), submission_.run);
  if (!run.empty() && ended.value("/uploads/0/run"_json_pointer, "") != run)
    doubt("it was committed by another run than this handle has set");
}

void OpenJob::download(const Json& solved, const ArrayView& x) {
  const std::vector<Index> shape = client::result_shape(solved);
  const Index cols = shape.size() == 2 ? shape[1] : 1;
  if (const Dtype dtype = client::result_dtype(solved);
      x.rows != shape[0] || x.cols != cols || x.dtype != dtype) {
    refuse("x is {} and {} x {}, and the array for it is {} and {} x {}", kind_of(dtype), shape[0], cols,
           kind_of(x.dtype), x.rows, x.cols);
  }
  const Bytes each = entry_bytes(x.dtype);
  client::stream_result(cluster_, solved, [&](Bytes offset, std::string_view bytes) {
    if (offset + std::ssize(bytes) > x.size()) throw Failure(client::unexpected_reply());
    for (Bytes size; !bytes.empty(); offset += size, bytes.remove_prefix(size)) {
      size = std::min<Bytes>(each - offset % each, std::ssize(bytes));
      char* const entry = reinterpret_cast<char*>(x.at(offset / each / cols, offset / each % cols));
      std::memcpy(entry + offset % each, bytes.data(), size);
    }
  }).value();
}

void OpenJob::end(Result<Json> (*how)(client::Failover&, const std::string& id)) {
  const Json job = how(cluster_, id_).value();
  if (how == client::erase) end_lease(lease_, Parting::nothing);
  // A job that had ended stays as it is, so the handle's blocks must still be compared with it.
  const std::string state = job.is_object() ? job.value("state", "") : "";
  if (state != "solved" && state != "failed") takes_blocks_ = false;
}

}  // namespace farsolve::c_library
