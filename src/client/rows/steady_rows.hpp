#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

// Rows that somebody might write while they are read. A read fails if their file has changed since it was
// opened, or if a row is not what it was when it was first read.
//
// A file's times miss some writes, such as those through a memory map, and memory has no times. But if each
// row has been read before some moment, the *turn*, and alike after it, all were there together. So a watch
// reads from the last row backwards until it meets the reader, which is the turn. It then reads again what
// the reader had read. Either way each row is read twice, and the reader never waits (journal/1202).
class SteadyRows final : public RowSource {
 public:
  SteadyRows(std::shared_ptr<const InputFile> file, std::unique_ptr<RowSource> rows, bool times_tell_all)
      : name_(file->name()),
        file_(std::move(file)),
        rows_(std::move(rows)),
        times_tell_all_(times_tell_all) {}
  // For rows that lie in no file. Those that are computed lie nowhere, and so get no watch.
  enum class Origin { memory, computed };
  SteadyRows(std::string name, std::unique_ptr<RowSource> rows, Origin origin)
      : name_(std::move(name)), rows_(std::move(rows)), is_computed_(origin == Origin::computed) {}

  Index rows() const override { return rows_->rows(); }
  Index cols() const override { return rows_->cols(); }
  bool is_vector() const override { return rows_->is_vector(); }
  Dtype dtype() const override { return rows_->dtype(); }
  Access access() const override { return rows_->access(); }
  double rounding() const override { return rows_->rounding(); }
  Index rows_at_once() const override { return rows_->rows_at_once(); }
  bool lies_by_columns() const override { return rows_->lies_by_columns(); }
  void read(Index first_row, std::span<double> out) const override;
  void read_each(std::span<const Index> rows, std::span<double> out) const override;
  bool likes_many_rows() const override { return rows_->likes_many_rows(); }
  bool has_cheap_rows() const override { return rows_->has_cheap_rows(); }
  // It has checksums and watches of its own, so its reader asks it whether it is unchanged.
  std::unique_ptr<RowSource> transposed() const override;
  void sample(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const override;
  bool has_cheap_samples() const override { return rows_->has_cheap_samples(); }
  void expect(Index row) const override { rows_->expect(row); }
  void show(RowRange range, const BlockVisitor& visit) const override;
  // One at a time, and nobody may be reading when it begins.
  std::unique_ptr<Watch> watch(RowRange range, const BlockVisitor& inspect) const override;
  void drop_cache() const override { rows_->drop_cache(); }
  // It also fails if any read has found a change, or a watch has failed.
  void check_unchanged() const override;
  std::filesystem::path path() const { return file_ ? name_ : ""; }

 private:
  class SecondLook;
  enum class Reader { through_cache, fresh, watch };
  using Checksums = std::vector<std::uint64_t>;

  struct Row {
    std::uint64_t checksum = 0;
    bool seen = false;
    bool early = false;      // it was read before the turn, or may have gone into a cache
    bool confirmed = false;  // by a read after the turn
  };

  void read_and_compare(Index first_row, std::span<double> out) const;
  void show_and_compare(RowRange range, Reader reader, const BlockVisitor& visit) const;
  void compare(RowRange range, Reader reader, const std::function<void(Checksums&)>& read) const;
  bool begin_reading(RowRange range, Reader reader) const;

  const std::string name_;
  const std::shared_ptr<const InputFile> file_;
  const std::unique_ptr<RowSource> rows_;
  const bool times_tell_all_ = false, is_computed_ = false;
  mutable Index next_row_ = 0;  // of rows that come in order

  mutable std::mutex mutex_;
  mutable std::vector<Row> known_;  // as far as any has been read
  mutable bool is_past_turn_ = false;
  mutable std::exception_ptr finding_;  // the watch's
  mutable bool has_changed_ = false;
};

// For a b, which is small: after this first pass, any rows that can be read at all were there together.
// `on_read` is called from several threads.
void read_through(const RowSource& source,
                  const std::function<void(Index first_row, std::span<const double> rows)>& on_read = {});

}  // namespace farsolve::client
