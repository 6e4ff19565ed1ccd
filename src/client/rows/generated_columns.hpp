#pragma once

#include <numeric>

#include "client/rows/array_view.hpp"
#include "client/rows/generated_rows.hpp"

namespace farsolve::client {

// A matrix that lies by columns, and needs no memory: its columns are an example's rows. Its own rows are
// dear, so it is meant to be coded.
class GeneratedColumns final : public RowSource {
 public:
  using Maker = std::function<std::unique_ptr<examples::Example>()>;

  explicit GeneratedColumns(Maker make) : make_(std::move(make)), example_(make_()), all_(example_->n()) {
    std::iota(all_.begin(), all_.end(), 0);
  }

  Index rows() const override { return example_->n(); }
  Index cols() const override { return example_->n(); }
  Dtype dtype() const override { return example_->dtype(); }
  void read(Index first_row, std::span<double> out) const override {
    sample(std::span(all_).subspan(first_row, out.size() / numbers_per_row()), all_, out);
  }
  std::unique_ptr<RowSource> transposed() const override { return std::make_unique<GeneratedRows>(make_()); }
  void sample(std::span<const Index> rows, std::span<const Index> cols,
              std::span<double> out) const override {
    std::vector<double> turned(out.size());
    example_->fill_block(cols, rows, turned);
    const Index height = std::ssize(rows);
    ArrayView{turned.data(), dtype(), height, std::ssize(cols), 1, height}.pack(out.data());
  }

 private:
  const Maker make_;
  const std::unique_ptr<examples::Example> example_;
  std::vector<Index> all_;
};

}  // namespace farsolve::client
