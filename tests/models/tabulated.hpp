#pragma once

#include <cstring>
#include <functional>

#include "core/digest.hpp"
#include "farsolve/job.pb.h"
#include "matrix/models/process.hpp"

// A model that runs inside the test's process. Its data is n, the dtype, the columns of b, whether
// it has points, all of A, and b. The points lie on a line, whatever A is.
namespace farsolve::matrix {

struct TabulatedModel {
  TabulatedModel(Index n, Dtype dtype, const Buffer& a, const Buffer& b = {}, bool has_points = false) {
    const Buffer head = Buffer::allocate(4 * sizeof(Index)), program = Buffer::copy_of("tabulate");
    std::ranges::copy(std::array<Index, 4>{n, dtype, b.size() / (n * entry_bytes(dtype)), has_points},
                      head.as<Index>().begin());
    file = concatenate(std::array{program, head, a, b});
    model.set_program_size(program.size());
    model.mutable_file()->set_size(file.size());
    model.mutable_file()->add_digests(sha256(file.view()));
  }

  static std::vector<double> points(Index n) {
    std::vector<double> all(3 * n);
    for (Index i = 0; i < n; ++i) all[3 * i] = double(i);
    return all;
  }

  Buffer file;
  pb::ComputedMatrix model;
};

class TabulatedLauncher final : public ModelLauncher {
 public:
  std::uint64_t processor() const override { return kind; }
  Bytes memory_limit() const override { return limit; }
  std::unique_ptr<ModelProcess> start(const Buffer&, const Buffer& data, double, Allowance,
                                      const std::atomic<bool>&) const override {
    return std::make_unique<Process>(*this, data);
  }

  std::uint64_t kind = 1;
  Bytes limit = kGiB;
  double ns_per_entry = 1;
  // Is shown every block of A, and may change it or throw ModelFailure.
  std::function<void(Indices rows, std::span<double> entries)> meddle = [](Indices, std::span<double>) {};

 private:
  class Process final : public ModelProcess {
   public:
    Process(const TabulatedLauncher& launcher, const Buffer& data)
        : launcher_(launcher), data_(data), head_(data.as<const Index>().first(4)) {}

    Description description() const override { return {head_[0], Dtype(head_[1]), head_[3] != 0, head_[2]}; }
    std::vector<double> points() override { return TabulatedModel::points(head_[0] * head_[3]); }
    void rhs(Indices rows, std::span<double> out) override {
      for (double* to = out.data(); const Index row : rows)
        to = std::copy_n(entry(head_[0] * head_[0] + row * head_[2]), head_[2] * width(), to);
    }
    void fill(Indices rows, Indices cols, std::span<double> out) override {
      for (double* to = out.data(); const Index row : rows) {
        for (const Index col : cols) to = std::copy_n(entry(row * head_[0] + col), width(), to);
      }
      spent_ += Seconds(1e-9 * launcher_.ns_per_entry * double(rows.size() * cols.size()));
      launcher_.meddle(rows, out);
    }
    std::span<const double> peek(Indices rows, Indices cols) override {
      window_.resize(rows.size() * cols.size() * width());
      return fill(rows, cols, window_), window_;
    }
    void stop() override {}
    Seconds cpu_time() const override { return spent_; }
    Bytes memory() const override { return 0; }
    std::string output() const override { return {}; }

   private:
    Index width() const { return numbers_per_entry(Dtype(head_[1])); }
    const double* entry(Index number) const {
      return &data_.as<const double>()[head_.size() + number * width()];
    }

    const TabulatedLauncher& launcher_;
    const Buffer data_;
    const std::span<const Index> head_;
    std::vector<double> window_;
    Seconds spent_{};
  };
};

}  // namespace farsolve::matrix
