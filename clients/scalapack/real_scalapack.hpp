#pragma once

#include <dlfcn.h>

#include <memory>
#include <string>

#include "clients/scalapack/distributed.hpp"
#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/local_verdict.hpp"
#include "clients/stand_in/memory_pools.hpp"

namespace farsolve::scalapack {

// ScaLAPACK's routine of that name, which ours may hide.
inline void* hidden(const char* name) { return ::dlsym(RTLD_NEXT, (std::string(name) + '_').c_str()); }

template <class... Arguments>
void pass_on(const char* name, Arguments... arguments) {
  void* const theirs = hidden(name);
  if (!theirs)
    stand_in::end_program(name, "ScaLAPACK's own routine is needed; link ScaLAPACK as a shared library");
  reinterpret_cast<void (*)(Arguments...)>(theirs)(arguments...);
}

// All of an IPIV that goes with the rows of `a`, counting from 0, in every process.
inline std::vector<int64_t> read_swaps(const Grid& grid, const Submatrix& a, const int* pivots) {
  std::vector<double> swaps(a.rows);
  const Share rows = a.row_share(grid);
  for (int64_t i = rows.first_local(); grid.col == 0 && i < rows.end_local(); ++i)
    swaps[rows.index_of(i)] = double(pivots[i]) - a.first_row;
  grid.sum_at_root(swaps.data(), a.rows), grid.broadcast(swaps.data(), a.rows);
  return {swaps.begin(), swaps.end()};
}

inline void write_swaps(const std::vector<int64_t>& swaps, const Grid& grid, const Submatrix& a,
                        int* pivots) {
  const Share rows = a.row_share(grid);
  for (int64_t i = rows.first_local(); i < rows.end_local(); ++i)
    pivots[i] = int(swaps[rows.index_of(i)]) + a.first_row;
}

// ScaLAPACK's own routines, at work on a copy of the program's array. So they serve any layout, though they
// take only square blocks that begin with the matrix. The calls return farsolve.h's codes.
class RealScalapack {
 public:
  RealScalapack(const char* name, const Grid& grid, const Submatrix& a) : name_(name), grid_(grid), a_(a) {}

  int factor_and_solve(int* pivots, const Submatrix& b) {
    if (!copy_in(b.cols)) return FARSOLVE_FAILED;
    int info = 0;
    call("getrf", &a_.rows, &a_.rows, copy_.local, &kOne, &kOne, &layout_, pivots_.data(), &info);
    const stand_in::RealLu lu = real_lu(read_swaps(grid_, copy_, pivots_.data()));
    return judge_and_solve(lu, info != 0, b.piece(grid_), b.cols,
                           [&] { copy(copy_, a_), write_swaps(lu.swaps, grid_, a_, pivots); });
  }

  int solve(char trans, const std::vector<int64_t>& swaps, const Submatrix& b) {
    if (!copy_in(b.cols)) return FARSOLVE_FAILED;
    write_swaps(swaps, grid_, copy_, pivots_.data());
    return solve_and_judge(real_lu(swaps), trans, b.piece(grid_), b.cols);
  }

 private:
  static constexpr int kOne = 1, kTile = 64, kStrip = 256, kStrips = 2;
  static constexpr double kSlack = 128 << 20, kBytesPerUnknown = 96;

  // PBLAS ends the program if it finds no memory for its buffers, so nothing else may take theirs. It keeps
  // some of them.
  void call(const char* routine, auto... arguments) {
    reserve_.reset();
    pass_on((std::string(name_, 2) + routine).c_str(), arguments...);
    for (int64_t count = reserve_size(); count > 0 && !reserve_; count = count * 7 / 8)
      reserve_.reset(new (std::nothrow) double[count]);
  }

  int64_t reserve_size() const { return int64_t{kStrips} * kStrip * a_.rows * a_.width(); }

  Descriptor layout_for(int cols) const {
    const int held = int(Share{0, a_.rows, kTile, grid_.rows, grid_.row}.end_local());
    return {1, a_.layout.context, a_.rows, cols, kTile, kTile, 0, 0, std::max(1, held)};
  }

  // Over the processes that have this key.
  double sum_with(double key, double own) const {
    const int count = 2 * grid_.rows * grid_.cols, place = 2 * (grid_.row * grid_.cols + grid_.col);
    std::vector<double> all(count);
    all[place] = key, all[place + 1] = own;
    grid_.sum_at_root(all.data(), count), grid_.broadcast(all.data(), count);
    double sum = 0;
    for (int k = 0; k < count; k += 2) sum += all[k] == key ? all[k + 1] : 0;
    return sum;
  }

  // Whether each process may fill so many more bytes of its own.
  bool fit_together(double bytes) const {
    bool is_short = false;
    for (const stand_in::MemoryPool& pool : stand_in::memory_pools()) {
      const double wanted = sum_with(pool.key, bytes), used = sum_with(pool.key, pool.used);
      is_short |= wanted > std::max(pool.size - used - kSlack, kSlack / 2);
    }
    return !grid_.largest(is_short);
  }

  bool copy_in(int loads) {
    using stand_in::RealLu;
    const int64_t length = int64_t{layout_.leading} * a_.width(),
                  cols = std::max<int64_t>(1, copy_.col_share(grid_).end_local());
    const double for_verdict =
        kBytesPerUnknown * a_.rows * std::clamp(loads, RealLu::kFewestColumns, RealLu::kColumns);
    const bool has_room = fit_together(double(length * cols * sizeof(double)) + for_verdict) &&
                          grid_.all_have_memory(a_.rows, [&] {
                            numbers_.resize(length * cols);
                            columns_.resize(length * work_.cols), pivots_.resize(layout_.leading + kTile);
                            reserve_.reset(new double[reserve_size()]);
                          });
    copy_.local = numbers_.data(), work_.local = columns_.data();
    if (has_room) return copy(a_, copy_), true;
    if (grid_.is_root()) stand_in::say(name_, c_library::kOutOfMemory);
    return false;
  }

  // In strips, since p?geadd buffers what it moves.
  void copy(const Submatrix& from, const Submatrix& to) {
    // It would end the program over a process that holds nothing of the submatrix.
    const auto clipped = [](const Submatrix& each) {
      Descriptor layout = each.layout;
      layout.cols = each.first_col + each.cols - 1, layout.leading = std::max(1, layout.leading);
      return layout;
    };
    const Descriptor source = clipped(from), target = clipped(to);
    const double one[2] = {1}, zero[2] = {};
    for (int done = 0; done < from.cols; done += kStrip) {
      const int count = std::min(kStrip, from.cols - done), from_col = from.first_col + done,
                to_col = to.first_col + done;
      call("geadd", "N", &from.rows, &count, one, from.local, &from.first_row, &from_col, &source, zero,
           to.local, &to.first_row, &to_col, &target, sizeof(char));
    }
  }

  stand_in::RealLu real_lu(const std::vector<int64_t>& swaps) {
    return {name_, grid_, a_.piece(grid_), swaps, work_.piece(grid_), [this](char trans, int columns) {
              int info = 0;
              call("getrs", &trans, &a_.rows, &columns, copy_.local, &kOne, &kOne, &layout_, pivots_.data(),
                   work_.local, &kOne, &kOne, &work_layout_, &info, sizeof trans);
            }};
  }

  const char* const name_;
  const Grid& grid_;
  const Submatrix& a_;
  const Descriptor layout_ = layout_for(a_.rows), work_layout_ = layout_for(stand_in::RealLu::kColumns);
  Submatrix copy_{nullptr, a_.type, 1, 1, a_.rows, a_.rows, layout_};
  Submatrix work_{nullptr, a_.type, 1, 1, a_.rows, work_layout_.cols, work_layout_};
  std::vector<double> numbers_, columns_;
  std::vector<int> pivots_;
  std::unique_ptr<double[]> reserve_;  // never touched
};

}  // namespace farsolve::scalapack
