#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

// A file's rows. A read fails if the file has changed since it was opened, or if a row is not what it was
// when it was first read.
class SteadyRows final : public RowSource {
 public:
  SteadyRows(std::shared_ptr<const InputFile> file, std::unique_ptr<RowSource> rows)
      : name_(file->name()), file_(std::move(file)), rows_(std::move(rows)) {}
  // For rows that lie in no file.
  SteadyRows(std::string name, std::unique_ptr<RowSource> rows)
      : name_(std::move(name)), rows_(std::move(rows)) {}

  Index rows() const override { return rows_->rows(); }
  Index cols() const override { return rows_->cols(); }
  bool is_vector() const override { return rows_->is_vector(); }
  Dtype dtype() const override { return rows_->dtype(); }
  Access access() const override { return rows_->access(); }
  double rounding() const override { return rows_->rounding(); }
  void read(Index first_row, std::span<double> out) const override;
  void drop_cache() const override { rows_->drop_cache(); }
  void check_unchanged() const override;

 private:
  void read_and_compare(Index first_row, std::span<double> out) const;

  const std::string name_;
  const std::shared_ptr<const InputFile> file_;
  const std::unique_ptr<RowSource> rows_;
  mutable Index next_row_ = 0;  // of rows that come in order
  mutable std::mutex mutex_;
  mutable std::vector<std::size_t> hashes_;  // of the rows; 0 for one that has not been read
};

// A file's times miss some writes, such as those through a memory map. After this first pass, any rows of the
// range that can be read at all were in the file together.
// `on_read` is called from several threads.
void read_through(const RowSource& file, RowRange range,
                  const std::function<void(Index first_row, std::span<const double> rows)>& on_read = {});

}  // namespace farsolve::client
