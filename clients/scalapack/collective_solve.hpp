#pragma once

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <utility>
#include <vector>

#include "clients/c/calls/farsolve_calls.h"
#include "clients/scalapack/distributed.hpp"
#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/factors.hpp"
#include "clients/stand_in/room.hpp"

namespace farsolve::scalapack {

using c_library::kOutOfMemory;
using stand_in::Factors, stand_in::is_finite, stand_in::kRounds, stand_in::Marks, stand_in::RoomWait;

// Every process makes every call, and gets the same code from it.
class CollectiveSolve {
 public:
  CollectiveSolve(const Grid& grid, const Submatrix& a, const Submatrix& b, const char* name)
      : grid_(grid), a_(a), b_(b), name_(name) {}

  // These two return INFO. The first is p?gesv, or for a b without columns p?getrf.
  int factor_and_solve() {
    if (b_.cols > 0) keep_ = read_keep();
    int code = grid_.largest(make_room_for_b() ? FARSOLVE_OK : FARSOLVE_FAILED);
    if (code == FARSOLVE_OK) exchange_b(Way::to_root), code = send();
    if (code == FARSOLVE_OK && b_.cols > 0) code = agree(grid_.is_root() ? download() : FARSOLVE_OK);
    code = grid_.largest(grid_.is_root() ? Factors::read_sign(name_, job_, code, is_negative_) : FARSOLVE_OK);
    is_negative_ = grid_.largest(is_negative_);
    const bool wants_only_x = keep_ == "none";
    if (!wants_only_x)
      code =
          grid_.largest(grid_.is_root() ? Factors::secure(name_, job_, code, !keep_.empty()) : FARSOLVE_OK);
    if (code == FARSOLVE_OK) exchange_b(Way::from_root);
    const int info = info_for(code);
    if (!grid_.is_root() || (wants_only_x && code == FARSOLVE_OK)) farsolve_close(std::exchange(job_, 0));
    Factors::conclude(code, marks_, a_.marked_share(grid_), a_.rows, job_);
    return info;
  }

  // Only the root has the factors.
  int solve_on(Factors* factors, char trans) {
    if (grid_.largest(!make_room_for_b())) return info_for(FARSOLVE_FAILED);
    exchange_b(Way::to_root);
    const int code = grid_.largest(grid_.is_root() ? factors->solve(name_, trans, whole_b()) : FARSOLVE_OK);
    if (code == FARSOLVE_OK) exchange_b(Way::from_root);
    return info_for(code);
  }

  // A's determinant, once it is factored.
  bool is_negative() const { return is_negative_; }

 private:
  static constexpr int kLongestRun = 128;
  enum class Way { to_root, from_root };
  enum class Trouble { none, room, outage, passing, lasting };

  // The root's, since a launcher may not pass the variable on to every process.
  std::string read_keep() const {
    std::array<char, kLongestRun> keep{};
    if (const char* const stated = std::getenv("FARSOLVE_KEEP"))
      std::strncpy(keep.data(), stated, keep.size() - 1);
    return broadcast(keep), keep.data();
  }

  int send() {
    Factors::release_superseded();
    double key = grid_.is_root() ? double(Marks::fresh().key) : 0;
    grid_.broadcast(&key, 1);
    marks_ = {uint64_t(key)};
    for (int rounds = 0;;) {
      trouble_ = Trouble::none;
      const int code = submit();
      const auto trouble = Trouble(grid_.largest(int(trouble_)));
      // An outage that is waited out uses up no round, since what it has lost must then be sent again.
      const bool waits = trouble == Trouble::room || (trouble == Trouble::outage && b_.cols == 0 &&
                                                      grid_.largest(Factors::were_ever_held()));
      if (code == FARSOLVE_OK || trouble == Trouble::lasting || (!waits && ++rounds == kRounds)) return code;
      if (grid_.is_root() && trouble != Trouble::room) say("trying again, and sending whatever is missing");
      if (code != FARSOLVE_INCOMPLETE) ::sleep(1);
    }
  }

  int info_for(int code) const {
    // A job that is too large has the same code.
    if (code == FARSOLVE_INVALID && suspect_ != 0 &&
        grid_.largest(!is_finite((suspect_ == 3 ? a_ : b_).share(grid_))))
      return -suspect_;
    return stand_in::info_for(code);
  }

  void say(const char* sentence) const {
    std::fprintf(stderr, "farsolve: %s at (%d, %d): %s\n", name_, grid_.row, grid_.col, sentence);
  }

  // A code that is worth another round gives way to one that is not.
  int agree(int code) {
    constexpr int kFinal = 100;
    if (code == FARSOLVE_OK) return grid_.largest(code) % kFinal;
    if (const RoomWait::Advice advice = room_.after(code, marks_); advice != RoomWait::Advice::none) {
      const bool gives_up = advice == RoomWait::Advice::give_up;
      trouble_ = gives_up ? Trouble::lasting : Trouble::room;
      return grid_.largest(gives_up ? kFinal + FARSOLVE_FAILED : code) % kFinal;
    }
    say(farsolve_message());
    const bool passing =
        code == FARSOLVE_UNAVAILABLE || code == FARSOLVE_INCOMPLETE || stand_in::is_over_quota(code);
    trouble_ = stand_in::is_outage(code) ? Trouble::outage : passing ? Trouble::passing : Trouble::lasting;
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

  void broadcast(std::array<char, kLongestRun>& text) const {
    std::array<double, kLongestRun> letters;
    std::ranges::copy(text, letters.begin());
    grid_.broadcast(letters.data(), kLongestRun);
    std::ranges::transform(letters, text.begin(), [](double letter) { return char(letter); });
  }

  // The root opens it first, and gets the run.
  int open() {
    std::array<char, kLongestRun> run{};
    const auto open_once = [&] {
      int code =
          job_ ? FARSOLVE_OK : farsolve_open_only_copy(marks_.job_id().c_str(), a_.rows, a_.type, &job_);
      if (code == FARSOLVE_OK)
        code = farsolve_set(job_, "keep", keep_.empty() ? Factors::kKeep : keep_.c_str());
      if (code == FARSOLVE_OK) code = farsolve_set(job_, "label", name_);
      if (code == FARSOLVE_OK && grid_.is_root()) code = stand_in::set_stated_options(job_);
      if (code == FARSOLVE_OK) code = farsolve_set(job_, "stays", "yes");
      // Otherwise a p?getrs may follow, so A may be overwritten only once the cluster has saved it.
      if (code == FARSOLVE_OK && keep_ == "none") code = farsolve_set(job_, "until", "ended");
      if (code != FARSOLVE_OK) return code;
      return !grid_.is_root() ? farsolve_set(job_, "run", run.data())
                              : farsolve_get(job_, "run", run.data(), run.size());
    };
    if (const int code = agree(grid_.is_root() ? open_once() : FARSOLVE_OK); code != FARSOLVE_OK) return code;
    broadcast(run);
    return agree(grid_.is_root() ? FARSOLVE_OK : open_once());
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
  std::string keep_;  // for p?gesv only. Without it, A is pinned for as long as the program may need it
  Marks marks_;
  RoomWait room_{name_, a_.rows};
  bool is_negative_ = false;
  Trouble trouble_ = Trouble::none;  // that this process has met in this round
  std::vector<double> whole_b_;      // at the root, and later x; elsewhere one column
  int suspect_ = 0;                  // the argument that the library is being given
  bool commit_in_doubt_ = false;     // the latest may have gone through, so it alone is repeated
};

}  // namespace farsolve::scalapack
