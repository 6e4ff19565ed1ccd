#pragma once

#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

#include "clients/c/farsolve.h"
#include "clients/c/out_of_memory.hpp"
#include "clients/scalapack/distributed.hpp"

namespace farsolve::scalapack {

using farsolve::c_library::kOutOfMemory;

// How often the processes hand A over, if the cluster is out of reach or loses some of it.
inline constexpr int kRounds = 8;
inline constexpr int kLongestId = 128;

// Every process makes every call, and gets the same code from it.
class CollectiveSolve {
 public:
  CollectiveSolve(const Grid& grid, const Submatrix& a, const Submatrix& b, const char* name)
      : grid_(grid), a_(a), b_(b), name_(name) {}
  ~CollectiveSolve() { farsolve_close(job_); }

  // These two return INFO.
  int send_and_solve() {
    if (grid_.largest(!make_room_for_b())) return a_.rows + 1;
    exchange_b(Way::to_root);
    int code = FARSOLVE_UNAVAILABLE;
    for (int round = 0; round < kRounds && (code == FARSOLVE_UNAVAILABLE || code == FARSOLVE_INCOMPLETE);
         ++round) {
      if (round > 0 && grid_.is_root()) say("trying again, and sending whatever is missing");
      code = submit();
    }
    if (code != FARSOLVE_OK && grid_.is_root() && !commit_in_doubt_) farsolve_delete(job_);
    is_saved_ = code == FARSOLVE_OK;
    if (is_saved_) code = deliver_x();
    // A job that is too large has the same code.
    if (code == FARSOLVE_INVALID && suspect_ != 0 &&
        grid_.largest(!(suspect_ == 3 ? a_ : b_).is_finite(grid_)))
      return -suspect_;
    return info_for(code);
  }

  int solve_on_matrix_of(const std::string& id, const std::string& transpose) {
    if (grid_.largest(!make_room_for_b())) return a_.rows + 1;
    exchange_b(Way::to_root);
    int code = FARSOLVE_UNAVAILABLE;
    for (int round = 0; round < kRounds && code == FARSOLVE_UNAVAILABLE; ++round)
      code = agree(grid_.is_root() ? submit_load_case(id, transpose) : FARSOLVE_OK);
    return info_for(code == FARSOLVE_OK ? deliver_x() : code);
  }

  // Whether the cluster has acknowledged A, or is done with one that is not to be kept, and as which job.
  bool is_saved() const { return is_saved_; }
  const char* id() const { return id_.data(); }

 private:
  enum class Way { to_root, from_root };

  int info_for(int code) const {
    return code == FARSOLVE_OK ? 0 : code == FARSOLVE_SINGULAR ? a_.rows : a_.rows + 1;
  }

  void say(const char* sentence) const {
    std::fprintf(stderr, "farsolve: %s at (%d, %d): %s\n", name_, grid_.row, grid_.col, sentence);
  }

  // A code that is worth another round gives way to one that is not.
  int agree(int code) const {
    if (code != FARSOLVE_OK) say(farsolve_message());
    constexpr int kFinal = 100;
    const bool passing = code == FARSOLVE_OK || code == FARSOLVE_UNAVAILABLE || code == FARSOLVE_INCOMPLETE;
    return grid_.largest(passing ? code : kFinal + code) % kFinal;
  }

  // Without right-hand sides A is still to be saved, and a job needs one: it gets zeros.
  int sent_columns() const { return std::max(1, b_.cols); }

  bool make_room_for_b() try {
    whole_b_.resize(std::size_t(b_.rows) * b_.width() * (grid_.is_root() ? sent_columns() : 1));
    return true;
  } catch (const std::bad_alloc&) {
    say(kOutOfMemory);
    return false;
  }

  // A column at a time, so that only the root holds all of b.
  void exchange_b(Way way) {
    const int width = b_.width(), length = b_.rows * width;
    const Share rows = b_.row_share(grid_), cols = b_.col_share(grid_);
    int64_t local_col = cols.first_local();
    for (int64_t j = 0; j < b_.cols; ++j) {
      double* const column = &whole_b_[grid_.is_root() ? j * length : 0];
      way == Way::to_root ? void(std::fill_n(column, length, 0.0)) : grid_.broadcast(column, length);
      const bool held = local_col < cols.end_local() && cols.index_of(local_col) == j;
      for (int64_t i = rows.first_local(); held && i < rows.end_local(); ++i) {
        double *const own = b_.at(i, local_col), *const shared = column + rows.index_of(i) * width;
        way == Way::to_root ? std::copy_n(own, width, shared) : std::copy_n(shared, width, own);
      }
      local_col += held;
      if (way == Way::to_root) grid_.sum_at_root(column, length);
    }
  }

  farsolve_array whole_b() const {
    return farsolve_col_major(b_.type, whole_b_.data(), b_.rows, sent_columns(), b_.rows);
  }

  int submit() {
    suspect_ = 0;
    if (const int code = open(); code != FARSOLVE_OK) return code;
    suspect_ = 3;
    if (const int code = commit_in_doubt_ ? FARSOLVE_OK : agree(put_a()); code != FARSOLVE_OK) return code;
    suspect_ = 8;
    const int code = agree(grid_.is_root() ? farsolve_commit(job_, whole_b()) : FARSOLVE_OK);
    commit_in_doubt_ = code == FARSOLVE_UNAVAILABLE;
    if (code == FARSOLVE_OK) suspect_ = 0;
    return code;
  }

  int submit_load_case(const std::string& id, const std::string& transpose) {
    if (!job_) {
      if (const int code = farsolve_open_on(nullptr, id.c_str(), &job_); code != FARSOLVE_OK) return code;
      farsolve_set(job_, "label", name_);
      if (farsolve_set(job_, "transpose", transpose.c_str()) != FARSOLVE_OK) return FARSOLVE_FAILED;
    }
    return farsolve_commit(job_, whole_b());
  }

  int deliver_x() {
    const int code = agree(grid_.is_root() ? download() : FARSOLVE_OK);
    if (code == FARSOLVE_OK) exchange_b(Way::from_root);
    return code;
  }

  // The root makes up the id.
  int open() {
    const auto open_once = [&](const char* id) {
      int code = job_ ? FARSOLVE_OK : farsolve_open(id, a_.rows, a_.type, &job_);
      // With a pin, p?getrs never finds A gone. It is off, since nothing tells when a program is done with a
      // matrix, so one that solves many would fill the disks. Turn it on for p?getrs (journal/1100).
      const char* const wanted = std::getenv("FARSOLVE_KEEP");
      const std::string_view keep = wanted ? wanted : "";
      if (code == FARSOLVE_OK && !keep.empty()) code = farsolve_set(job_, "keep", wanted);
      if (code == FARSOLVE_OK) code = farsolve_set(job_, "stays", "yes");
      // Otherwise a p?getrs may follow, so A may be overwritten only once the cluster has saved it.
      if (code == FARSOLVE_OK && keep == "none") code = farsolve_set(job_, "until", "ended");
      return code == FARSOLVE_OK ? farsolve_set(job_, "run", name_) : code;  // a new id has only this run
    };
    if (const int code = agree(grid_.is_root() ? open_once(nullptr) : FARSOLVE_OK); code != FARSOLVE_OK)
      return code;
    if (grid_.is_root()) farsolve_get(job_, "id", id_.data(), id_.size()), farsolve_set(job_, "label", name_);
    std::array<double, kLongestId> letters;
    std::ranges::copy(id_, letters.begin());
    grid_.broadcast(letters.data(), kLongestId);
    std::ranges::transform(letters, id_.begin(), [](double letter) { return char(letter); });
    return agree(open_once(id_.data()));
  }

  int put_a() const {
    for (const StepRange& rows : a_.row_share(grid_).stretches()) {
      for (const StepRange& cols : a_.col_share(grid_).stretches()) {
        const int code = farsolve_put_cyclic(job_, rows.first, cols.first, a_.layout.tile_rows,
                                             a_.layout.tile_cols, grid_.rows, grid_.cols,
                                             farsolve_col_major(a_.type, a_.at(rows.local, cols.local),
                                                                rows.count, cols.count, a_.layout.leading));
        if (code != FARSOLVE_OK) return code;
      }
    }
    return farsolve_flush(job_);
  }

  // Once the job is acknowledged, no outage is a reason to give up.
  int download() const {
    int code;
    while ((code = farsolve_result(job_, whole_b())) == FARSOLVE_UNAVAILABLE &&
           farsolve_message() != std::string_view(kOutOfMemory))
      say(farsolve_message());
    if (code == FARSOLVE_OK && *farsolve_message())
      say((std::string("warning: ") + farsolve_message()).c_str());
    return code;
  }

  const Grid& grid_;
  const Submatrix &a_, &b_;
  const char* const name_;
  farsolve_job job_ = 0;
  std::array<char, kLongestId> id_{};
  bool is_saved_ = false;
  std::vector<double> whole_b_;   // at the root, and later x; elsewhere one column
  int suspect_ = 0;               // the argument that the library is being given
  bool commit_in_doubt_ = false;  // the latest may have gone through, so it alone is repeated
};

}  // namespace farsolve::scalapack
