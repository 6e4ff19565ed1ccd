#pragma once

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <utility>
#include <vector>

#include "clients/scalapack/distributed.hpp"
#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/factors.hpp"

namespace farsolve::scalapack {

using c_library::kOutOfMemory;
using stand_in::Factors, stand_in::is_finite, stand_in::kLongestId, stand_in::kRounds;

// Every process makes every call, and gets the same code from it.
class CollectiveSolve {
 public:
  CollectiveSolve(const Grid& grid, const Submatrix& a, const Submatrix& b, const char* name)
      : grid_(grid), a_(a), b_(b), name_(name) {}
  ~CollectiveSolve() { farsolve_close(job_); }

  // These three return INFO. The first two overwrite A with marks once the cluster has saved it, or is done
  // with one that is not to be kept.
  int send_and_solve() {
    if (grid_.largest(!make_room_for_b())) return info_for(FARSOLVE_FAILED);
    exchange_b(Way::to_root);
    if (const int code = send(); code != FARSOLVE_OK) return info_for(code);
    const int code = agree(grid_.is_root() ? download() : FARSOLVE_OK);
    if (code == FARSOLVE_OK) exchange_b(Way::from_root);
    Factors::hold(a_.share(grid_), a_.rows, id_.data(), 0);
    return info_for(code);
  }

  // For a b without columns.
  int send_and_factor() {
    const int code = send();
    if (code == FARSOLVE_OK)
      Factors::hold(a_.share(grid_), a_.rows, id_.data(), grid_.is_root() ? std::exchange(job_, 0) : 0);
    return info_for(code);
  }

  int solve_on(Factors& factors, char trans) {
    if (grid_.largest(!make_room_for_b())) return info_for(FARSOLVE_FAILED);
    exchange_b(Way::to_root);
    const int code = grid_.largest(grid_.is_root() ? factors.solve(name_, trans, whole_b()) : FARSOLVE_OK);
    if (code == FARSOLVE_OK) exchange_b(Way::from_root);
    return info_for(code);
  }

  bool is_saved() const { return is_saved_; }

 private:
  enum class Way { to_root, from_root };

  int send() {
    Factors::release_superseded();
    int code = submit();
    for (int round = 1; is_worth_repeating(code, round); ++round) {
      if (grid_.is_root()) say("trying again, and sending whatever is missing");
      if (code == FARSOLVE_UNAVAILABLE) ::sleep(1);
      code = submit();
    }
    if (code != FARSOLVE_OK && grid_.is_root() && !commit_in_doubt_) farsolve_delete(job_);
    is_saved_ = code == FARSOLVE_OK;
    return code;
  }

  // A p?gesv that gives up leaves A to the program. A p?getrf does not.
  bool is_worth_repeating(int code, int round) const {
    if (round < kRounds) return code == FARSOLVE_UNAVAILABLE || code == FARSOLVE_INCOMPLETE;
    return b_.cols == 0 && !grid_.largest(!stand_in::is_outage(code) || !Factors::were_ever_held());
  }

  int info_for(int code) const {
    // A job that is too large has the same code.
    if (code == FARSOLVE_INVALID && suspect_ != 0 &&
        grid_.largest(!is_finite((suspect_ == 3 ? a_ : b_).share(grid_))))
      return -suspect_;
    return int(stand_in::info_for(code, a_.rows));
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

  bool make_room_for_b() try {
    whole_b_.resize(std::size_t(b_.rows) * b_.width() * (grid_.is_root() ? b_.cols : 1));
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
    return farsolve_col_major(b_.type, whole_b_.data(), b_.rows, b_.cols, b_.rows);
  }

  int submit() {
    suspect_ = 0;
    if (const int code = open(); code != FARSOLVE_OK) return code;
    suspect_ = 3;
    if (const int code = commit_in_doubt_ ? FARSOLVE_OK : agree(put_a()); code != FARSOLVE_OK) return code;
    suspect_ = 8;
    const int code = agree(grid_.is_root() ? commit() : FARSOLVE_OK);
    commit_in_doubt_ = code == FARSOLVE_UNAVAILABLE;
    if (code == FARSOLVE_OK) suspect_ = 0;
    return code;
  }

  int commit() const { return b_.cols == 0 ? farsolve_factor(job_) : farsolve_commit(job_, whole_b()); }

  void broadcast(std::array<char, kLongestId>& text) const {
    std::array<double, kLongestId> letters;
    std::ranges::copy(text, letters.begin());
    grid_.broadcast(letters.data(), kLongestId);
    std::ranges::transform(letters, text.begin(), [](double letter) { return char(letter); });
  }

  // The root makes up the id, and gets the run.
  int open() {
    std::array<char, kLongestId> run{};
    const auto open_once = [&](const char* id) {
      int code = job_ ? FARSOLVE_OK : farsolve_open(id, a_.rows, a_.type, &job_);
      // With a pin, a p?getrs after p?gesv never finds A gone. It is off, since the job outlives the program,
      // and most want only x. Turn it on for p?getrs (journal/1100). p?getrf's handle pins A by itself.
      const char* const wanted = b_.cols == 0 ? nullptr : std::getenv("FARSOLVE_KEEP");
      const std::string_view keep = wanted ? wanted : "";
      if (code == FARSOLVE_OK && !keep.empty()) code = farsolve_set(job_, "keep", wanted);
      if (code == FARSOLVE_OK) code = farsolve_set(job_, "stays", "yes");
      // Otherwise a p?getrs may follow, so A may be overwritten only once the cluster has saved it.
      if (code == FARSOLVE_OK && keep == "none") code = farsolve_set(job_, "until", "ended");
      if (code != FARSOLVE_OK) return code;
      return id ? farsolve_set(job_, "run", run.data()) : farsolve_get(job_, "run", run.data(), run.size());
    };
    if (const int code = agree(grid_.is_root() ? open_once(nullptr) : FARSOLVE_OK); code != FARSOLVE_OK)
      return code;
    if (grid_.is_root()) farsolve_get(job_, "id", id_.data(), id_.size()), farsolve_set(job_, "label", name_);
    broadcast(id_), broadcast(run);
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
