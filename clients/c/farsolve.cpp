// The C interface: it checks arguments, and turns handles into jobs and failures into codes.

#pragma GCC visibility push(default)
#include "clients/c/farsolve.h"

#include "clients/c/calls/farsolve_calls.h"
#pragma GCC visibility pop

#include <pthread.h>

#include <cstring>
#include <thread>

#include "client/jobs.hpp"
#include "client/rows/viewed_rows.hpp"
#include "clients/c/entry.hpp"
#include "clients/c/open_job.hpp"
#include "clients/c/out_of_memory.hpp"
#include "core/fork_guard.hpp"
#include "core/headroom.hpp"

namespace farsolve::c_library {
namespace {

constexpr Index kLargestStride = Index(1) << 38;

// Each process counts from its own, so that one which was saved in a file, or sent to another process, names
// no job there. No small number, such as a variable that was never set, is a handle.
farsolve_job first_handle() {
  std::random_device random;
  return std::uniform_int_distribution(farsolve_job(1) << 60, farsolve_job(7) << 60)(random);
}

class Handles {
 public:
  explicit Handles(const Handles* of_parent) : of_parent_(of_parent) {}

  template <class Open>
  void add(farsolve_job* handle, Open open) {
    check(handle, "the place for the job's handle is NULL");
    *handle = 0;
    check_headroom(0);
    std::shared_ptr<OpenJob> job = open();
    const std::lock_guard lock(mutex_);
    if (first_ == 0) first_ = next_ = first_handle();
    jobs_[next_] = std::move(job);
    *handle = next_++;
  }

  std::shared_ptr<OpenJob> operator[](farsolve_job handle) {
    const std::lock_guard lock(mutex_);
    return find(handle)->second;
  }

  std::shared_ptr<OpenJob> remove(farsolve_job handle) {
    const std::lock_guard lock(mutex_);
    return jobs_.extract(find(handle)).mapped();
  }

 private:
  using Jobs = std::map<farsolve_job, std::shared_ptr<OpenJob>>;

  Jobs::iterator find(farsolve_job handle) {
    const auto found = jobs_.find(handle);
    if (found != jobs_.end()) return found;
    check(!has_issued(handle), "the job's handle has been closed");
    for (const Handles* earlier = of_parent_; earlier; earlier = earlier->of_parent_)
      check(!earlier->has_issued(handle),
            "the job's handle is from before a fork; open its id again in this process");
    throw Failure({Code::invalid,
                   "that is not the handle of a job in this process; a later run finds a job by its id"});
  }

  bool has_issued(farsolve_job handle) const { return handle >= first_ && handle < next_; }

  const Handles* const of_parent_;
  std::mutex mutex_;
  Jobs jobs_;
  farsolve_job first_ = 0, next_ = 0;
};

// Never destroyed: threads may outlive main(). A forked child has none of its parent's jobs' threads, and
// would wait for them for ever.
Handles* own_handles = nullptr;
[[maybe_unused]] const int registered = pthread_atfork(nullptr, nullptr, [] {
  if (own_handles) own_handles = new Handles(own_handles);
});

Handles& handles() {
  prepare_process();
  const ForkGuard guard;
  [[maybe_unused]] static const bool made = (own_handles = new Handles(nullptr));
  return *own_handles;
}

std::string text_or_empty(const char* text) { return text ? text : ""; }

Dtype dtype_of(int type) {
  check(type == FARSOLVE_REAL || type == FARSOLVE_COMPLEX, "a type is FARSOLVE_REAL or FARSOLVE_COMPLEX");
  return type == FARSOLVE_REAL ? pb::FLOAT64 : pb::COMPLEX128;
}

bool is_size(Index size, Index most = kLargestStride) { return size >= 0 && size <= most; }

ArrayView view_of(const farsolve_array& array) {
  constexpr int kMiscompiled = -1;  // as farsolve.f90 has it
  check(array.type != kMiscompiled,
        "a type is FARSOLVE_REAL or FARSOLVE_COMPLEX. If this is Fortran's pointer to a component, as after "
        "p => nodes%load, or the transpose of a component, such as transpose(grid%u) or transpose(z%im), "
        "assign it to an array and pass that: gfortran passes it wrongly");
  const ArrayView view{static_cast<double*>(array.data),
                       dtype_of(array.type),
                       array.rows,
                       array.cols,
                       array.row_stride,
                       array.col_stride};
  if (!is_size(view.rows, kMaxOrder) || !is_size(view.cols, Index(1) << 26))
    throw Failure(error(Code::invalid, "an array cannot be {} x {}", view.rows, view.cols));
  if (view.rows == 0 || view.cols == 0) return view;
  check(view.data, "the array's data is NULL");
  const auto length = [](Index count, Index stride) {  // of a step; none is taken along a single line
    check(count == 1 || (stride >= -kLargestStride && stride <= kLargestStride),
          "the array's stride is absurd");
    return count == 1 ? 0 : std::abs(stride);
  };
  const Index down = length(view.rows, view.row_stride), across = length(view.cols, view.col_stride);
  const bool columns_apart =
      (view.rows == 1 || down > 0) && (view.cols == 1 || across > (view.rows - 1) * down);
  const bool rows_apart =
      (view.cols == 1 || across > 0) && (view.rows == 1 || down / std::max<Index>(1, across) >= view.cols);
  if (columns_apart || rows_apart) return view;
  throw Failure(
      error(Code::invalid,
            "the leading dimension is too small: an array of {} x {} cannot have its rows {} and its "
            "columns {} entries apart",
            view.rows, view.cols, view.row_stride, view.col_stride));
}

int patch(farsolve_job job, OpenJob::Lines lines, const int64_t* indices, int64_t count,
          const farsolve_array& entries) {
  return as_code([&] {
    handles()[job]->patch(lines, [&] {
      check_patch_counts(count, 0, kMaxOrder, kMaxOrder).value();
      check(indices || count == 0, "the indices are NULL");
      return PatchLines{{indices, indices + count}, view_of(entries)};
    });
  });
}

Numbers numbers_of(farsolve_array array) {
  if (array.type != FARSOLVE_REAL_SINGLE && array.type != FARSOLVE_COMPLEX_SINGLE) return {view_of(array)};
  array.type = array.type == FARSOLVE_REAL_SINGLE ? int(FARSOLVE_REAL) : int(FARSOLVE_COMPLEX);
  return {view_of(array), client::ViewedRows::Numbers::float32};
}

template <class Number>
void copy_entries(const ArrayView& from, const ArrayView& to) {
  constexpr Index kRun = 16;  // of columns, so that each cache line is used whole in either order
  const Index width = numbers_per_entry(to.dtype);
  for (Index first = 0; first < to.cols; first += kRun) {
    for (Index i = 0; i < to.rows; ++i) {
      for (Index j = first; j < std::min(first + kRun, to.cols); ++j) {
        Number* const entry =
            reinterpret_cast<Number*>(to.data) + (i * to.row_stride + j * to.col_stride) * width;
        for (Index part = 0; part < width; ++part) entry[part] = Number(from.at(i, j)[part]);
      }
    }
  }
}

void deliver(const client::HeldAnswer& answer, const Numbers& x) {
  check(answer.dtype == x.view.dtype, "x must be complex just if A or b is");
  if (x.kind == client::ViewedRows::Numbers::float64) return copy_entries<double>(answer.view(), x.view);
  const auto overflows = [](double number) { return std::abs(number) > std::numeric_limits<float>::max(); };
  if (std::ranges::any_of(answer.x.as<const double>(), overflows))
    throw Failure({Code::failed, "x is too large for single precision"});
  for (Index j = 0; j < answer.cols; ++j) {
    double largest = 0;
    for (Index i = 0; i < answer.rows; ++i) {
      for (Index part = 0; part < numbers_per_entry(answer.dtype); ++part)
        largest = std::max(largest, std::abs(answer.view().at(i, j)[part]));
    }
    if (largest > 0 && largest < std::numeric_limits<float>::min())
      throw Failure({Code::failed, "x is too small for single precision"});
  }
  copy_entries<float>(answer.view(), x.view);
}

[[noreturn]] void throw_ending(const OpenJob& job, const Json& ended) {
  const std::string why =
      fmt::format("job {} {}: {}", job.id(), ended.at("state") == "failed" ? "failed" : "was cancelled",
                  ended.at("reason").get<std::string>());
  const Json& attempts = ended.at("attempts");
  const Json outcome = attempts.empty() ? Json() : attempts.back().at("outcome");
  if (ended.at("state") == "failed" && (outcome == "singular" || outcome == "undetermined"))
    throw Singular{why};
  throw Failure({Code::failed, why});
}

Json solved(OpenJob& job, std::optional<Seconds> timeout) {
  const Json ended = job.wait(timeout);
  if (ended.at("state") != "solved") throw_ending(job, ended);
  return ended;
}

int factor(farsolve_job job, const farsolve_array* a) {
  return as_code([&] {
    const std::shared_ptr<OpenJob> open = handles()[job];
    const Json ended = open->factor(a ? std::function([a] { return numbers_of(*a); }) : nullptr);
    if (ended.at("state") != "solved") throw_ending(*open, ended);
  });
}

// Returns the job's warning.
std::string fetch_result(OpenJob& job, const ArrayView& x) {
  const Json status = solved(job, {});
  job.download(status, x);
  return status.at("warning");
}

std::string field_of(OpenJob& job, const std::string& field) {
  if (field == "id") return job.id();
  const Json status = job.status();
  if (field.empty()) return client::encode(status);
  if (!status.contains(field)) throw Failure(error(Code::invalid, "a job's status has no field '{}'", field));
  return status[field].is_string() ? status[field].get<std::string>() : client::encode(status[field]);
}

}  // namespace
}  // namespace farsolve::c_library

using namespace farsolve;
using namespace farsolve::c_library;

const char* farsolve_message() {
  return lacked_memory() ? kOutOfMemory : message.find() ? message.find()->c_str() : "";
}

farsolve_array farsolve_row_major(int type, const void* data, int64_t rows, int64_t cols, int64_t ld) {
  return {const_cast<void*>(data), rows, cols, std::max<int64_t>(ld, 0), 1, type};
}

farsolve_array farsolve_col_major(int type, const void* data, int64_t rows, int64_t cols, int64_t ld) {
  return {const_cast<void*>(data), rows, cols, 1, std::max<int64_t>(ld, 0), type};
}

farsolve_array farsolve_vector(int type, const void* data, int64_t rows) {
  return farsolve_col_major(type, data, rows, 1, rows);
}

int farsolve_open(const char* id, int64_t n, int type, farsolve_job* job) {
  return as_code([&] {
    handles().add(job, [&] {
      check(n >= 1, "n must be at least 1");
      return OpenJob::for_upload(text_or_empty(id), {n, dtype_of(type)});
    });
  });
}

int farsolve_open_on(const char* id, const char* matrix_of, farsolve_job* job) {
  return as_code([&] {
    handles().add(job, [&] {
      check(matrix_of && *matrix_of, "give the id of the job that has the matrix");
      return OpenJob::on_matrix_of(text_or_empty(id), matrix_of);
    });
  });
}

int farsolve_patch_rows(farsolve_job job, const int64_t* indices, int64_t count, farsolve_array rows) {
  return patch(job, OpenJob::Lines::rows, indices, count, rows);
}

int farsolve_patch_cols(farsolve_job job, const int64_t* indices, int64_t count, farsolve_array cols) {
  return patch(job, OpenJob::Lines::cols, indices, count, cols);
}

int farsolve_open_model(const char* id, const char* program, const char* data, double parameter,
                        farsolve_job* job) {
  return as_code([&] {
    handles().add(job, [&] {
      check(program && *program, "give the name of the model's program");
      return OpenJob::of_model(text_or_empty(id), {program, text_or_empty(data)}, parameter);
    });
  });
}

int farsolve_attach(const char* id, farsolve_job* job) {
  return as_code([&] {
    handles().add(job, [&] {
      check(id && *id, "give the id of the job to attach to");
      return OpenJob::existing(id);
    });
  });
}

int farsolve_close(farsolve_job job) {
  return as_code([&] { handles().remove(job)->close(); });
}

int farsolve_put(farsolve_job job, int64_t first_row, int64_t first_col, farsolve_array block) {
  return as_code([&] {
    if (block.rows != 0 && block.cols != 0) handles()[job]->expect_block();
    handles()[job]->put(StridedRange::consecutive(first_row, block.rows),
                        StridedRange::consecutive(first_col, block.cols), view_of(block));
  });
}

int farsolve_put_cyclic(farsolve_job job, int64_t first_row, int64_t first_col, int64_t tile_rows,
                        int64_t tile_cols, int64_t grid_rows, int64_t grid_cols, farsolve_array local) {
  return as_code([&] {
    if (local.rows != 0 && local.cols != 0) handles()[job]->expect_block();
    const auto dealt = [](Index first, Index count, Index tile, Index grid) {
      check(tile >= 1 && grid >= 1, "a tile and a grid have at least one row and one column");
      tile = std::min(tile, kMaxOrder);  // a larger one is the whole matrix too
      return StridedRange{first, count, tile, std::min(tile * std::min(grid, kMaxOrder), kMaxOrder)};
    };
    handles()[job]->put(dealt(first_row, local.rows, tile_rows, grid_rows),
                        dealt(first_col, local.cols, tile_cols, grid_cols), view_of(local));
  });
}

int farsolve_fill(farsolve_job job, int64_t first_row, int64_t first_col, int64_t rows, int64_t cols,
                  int order, farsolve_callback callback, void* context) {
  const auto compute = [=](Index row, const ArrayView& block) {
    const int type = block.dtype == pb::FLOAT64 ? FARSOLVE_REAL : FARSOLVE_COMPLEX;
    const CallersArithmetic arithmetic;
    const int outcome =
        callback(context, row, first_col,
                 {block.data, block.rows, block.cols, block.row_stride, block.col_stride, type});
    if (outcome == 0) return;
    throw Failure(error(Code::invalid, "the callback returned {} for rows {}-{} (counting from 0)", outcome,
                        row, row + block.rows - 1));
  };
  return as_code([&] {
    if (rows != 0 && cols != 0) handles()[job]->expect_block();
    check(callback, "the callback is NULL");
    check(order == FARSOLVE_ROW_MAJOR || order == FARSOLVE_COL_MAJOR,
          "an order is FARSOLVE_ROW_MAJOR or FARSOLVE_COL_MAJOR");
    handles()[job]->fill({first_row, first_col, rows, cols, order == FARSOLVE_COL_MAJOR, compute});
  });
}

int farsolve_flush(farsolve_job job) {
  return as_code([&] { handles()[job]->flush(); });
}

int farsolve_set(farsolve_job job, const char* option, const char* value) {
  return as_code([&] { handles()[job]->set(text_or_empty(option), text_or_empty(value)); });
}

int farsolve_set_scales(farsolve_job job, farsolve_array scales) {
  return as_code([&] {
    const ArrayView view = view_of(scales);
    check(view.size() > 0, "the array of scales is empty");
    handles()[job]->set_scales(client::ViewedRows(view));
  });
}

int farsolve_commit(farsolve_job job, farsolve_array b) {
  return as_code([&] { handles()[job]->commit([&] { return numbers_of(b); }); });
}

int farsolve_commit_model(farsolve_job job) {
  return as_code([&] { handles()[job]->commit_model(); });
}

int farsolve_solve(farsolve_job job, farsolve_array a, farsolve_array b, farsolve_array x) {
  return as_code([&] {
    const std::shared_ptr<OpenJob> open = handles()[job];
    open->commit_whole([&] {
      const ArrayView matrix = view_of(a), rhs = view_of(b), answer = view_of(x);
      check(answer.rows == rhs.rows && answer.cols == rhs.cols &&
                answer.dtype == common_dtype(matrix.dtype, rhs.dtype),
            "x must have b's shape, and be complex just if A or b is");
      return std::pair(Numbers{matrix}, rhs);
    });
    // b may be overwritten by now, so no outage is a reason to give up.
    for (;; std::this_thread::sleep_for(Seconds(0.3))) {
      const auto warning = capture([&] { return fetch_result(*open, view_of(x)); });
      if (warning || warning.error().code != Code::unavailable) return warning.value();
    }
  });
}

int farsolve_lu_factor(farsolve_job job, farsolve_array a) { return factor(job, &a); }

int farsolve_factor(farsolve_job job) { return factor(job, nullptr); }

int farsolve_open_only_copy(const char* id, int64_t n, int type, int64_t* job) {
  return as_code([&] {
    handles().add(job, [&] {
      return OpenJob::for_upload(id, {n, dtype_of(type)}, OpenJob::Caller::stand_in);
    });
  });
}

int farsolve_hold_only_copy(int64_t job, int pin_outlasts_handle, int parent_holds) {
  return as_code([&] { handles()[job]->hold_only_copy(pin_outlasts_handle, parent_holds); });
}

int farsolve_lu_solve(farsolve_job job, int trans, farsolve_array b, farsolve_array x) {
  return as_code([&] {
    const std::shared_ptr<OpenJob> open = handles()[job];
    const Numbers rhs = numbers_of(b), out = numbers_of(x);
    check(out.view.rows == rhs.view.rows && out.view.cols == rhs.view.cols, "x must have b's shape");
    const int letter = trans >= 'a' ? trans - 'a' + 'A' : trans;
    check(letter == 'N' || letter == 'T' || letter == 'C', "trans is 'N', 'T' or 'C'");
    const client::HeldAnswer answer = open->solve(client::ViewedRows(rhs.view, rhs.kind), Trans(letter));
    if (!answer.failed_job.is_null()) throw_ending(*open, answer.failed_job);
    deliver(answer, out);
    return answer.warning;
  });
}

int farsolve_wait(farsolve_job job, double seconds) {
  return as_code(
      [&] { solved(*handles()[job], seconds >= 0 ? std::optional(Seconds(seconds)) : std::nullopt); });
}

int farsolve_result(farsolve_job job, farsolve_array x) {
  return as_code([&] {
    const std::shared_ptr<OpenJob> open = handles()[job];
    return fetch_result(*open, view_of(x));
  });
}

int farsolve_get(farsolve_job job, const char* field, char* text, size_t capacity) {
  return as_code([&] {
    check(text && capacity > 0, "there is no place for the text");
    text[0] = '\0';
    const std::string name = text_or_empty(field);
    const std::string value = name == "run" ? handles()[job]->run() : field_of(*handles()[job], name);
    if (value.size() >= capacity)
      throw Failure(
          error(Code::invalid, "the text needs {} bytes, and has room for {}", value.size() + 1, capacity));
    std::memcpy(text, value.c_str(), value.size() + 1);
  });
}

int farsolve_cancel(farsolve_job job) {
  return as_code([&] { handles()[job]->end(farsolve::client::cancel); });
}

int farsolve_delete(farsolve_job job) {
  return as_code([&] { handles()[job]->end(farsolve::client::erase); });
}
