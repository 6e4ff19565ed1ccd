#include "client/rows/steady_rows.hpp"

namespace farsolve::client {

void SteadyRows::read(Index first_row, std::span<double> out) const {
  if (access() == Access::any_order) return read_and_compare(first_row, out);
  // The rows in between are computed anyway, and show whether this is still the same matrix.
  if (first_row < next_row_) next_row_ = 0;
  for (; next_row_ < first_row; ++next_row_) read_and_compare(next_row_, out.first(numbers_per_row()));
  read_and_compare(first_row, out);
  next_row_ += std::ssize(out) / numbers_per_row();
}

void SteadyRows::read_and_compare(Index first_row, std::span<double> out) const {
  const Status outcome = capture([&] { rows_->read(first_row, out); });
  check_unchanged();  // first, since a change explains any other failure
  outcome.value();

  const Index width = numbers_per_row(), count = std::ssize(out) / width;
  std::vector<std::size_t> seen(count);
  for (Index i = 0; i < count; ++i)
    seen[i] = std::hash<std::string_view>()(bytes_of(out.subspan(i * width, width))) | 1;
  const std::lock_guard lock(mutex_);
  hashes_.resize(std::max<std::size_t>(hashes_.size(), first_row + count));
  for (Index i = 0; i < count; ++i) {
    std::size_t& first_seen = hashes_[first_row + i];
    if (first_seen == 0) first_seen = seen[i];
    if (first_seen != seen[i]) refuse_as_changed(name_);
  }
}

void SteadyRows::check_unchanged() const {
  if (file_ && file_->has_changed()) refuse_as_changed(name_);
}

void read_through(const RowSource& file, RowRange range,
                  const std::function<void(Index first_row, std::span<const double> rows)>& on_read) {
  scan_rows(
      file, range, on_read ? on_read : [](Index, std::span<const double>) {});
  file.drop_cache();
}

}  // namespace farsolve::client
