#pragma once

#include "client/rows/row_source.hpp"
#include "core/buffer.hpp"

namespace farsolve::client {

// Rows of which some may be read before their turn, even if they come only in order.
class LookAhead final : public RowSource {
 public:
  // They must outlive it.
  explicit LookAhead(const RowSource& rows) : rows_(rows) {}

  // These have just been read. They are held for the next reads, until one passes their end.
  void put_back(Index first_row, Buffer numbers) {
    if (access() != Access::any_order) first_held_ = first_row, held_ = std::move(numbers);
  }

  void read(Index first_row, std::span<double> out) const override {
    if (held_.empty()) return rows_.read(first_row, out);
    const Buffer held = held_;
    const Index place = (first_row - first_held_) * numbers_per_row(), size = held.size() / kNumberBytes;
    const Index count = place < 0 ? 0 : std::clamp<Index>(size - place, 0, std::ssize(out));
    if (place < 0 || place + count >= size) held_ = {};
    if (count > 0) std::copy_n(held.as<double>().data() + place, count, out.data());
    if (count < std::ssize(out)) rows_.read(first_row + count / numbers_per_row(), out.subspan(count));
  }

  Index rows() const override { return rows_.rows(); }
  Index cols() const override { return rows_.cols(); }
  Dtype dtype() const override { return rows_.dtype(); }
  double rounding() const override { return rows_.rounding(); }
  Access access() const override { return rows_.access(); }
  Index rows_at_once() const override { return rows_.rows_at_once(); }
  bool lies_by_columns() const override { return rows_.lies_by_columns(); }
  void show(RowRange range, const BlockVisitor& visit) const override { rows_.show(range, visit); }
  std::unique_ptr<Watch> watch(RowRange range, const BlockVisitor& inspect) const override {
    return rows_.watch(range, inspect);
  }
  void drop_cache() const override { rows_.drop_cache(); }
  void check_unchanged() const override { rows_.check_unchanged(); }

 private:
  const RowSource& rows_;
  Index first_held_ = 0;
  mutable Buffer held_;
};

}  // namespace farsolve::client
