#include "client/rows/steady_rows.hpp"

namespace farsolve::client {

void SteadyRows::read(Index first_row, std::span<double> out) const {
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
    if (first_seen != seen[i]) refuse_as_changed(file_->name());
  }
}

void SteadyRows::check_unchanged() const {
  if (file_->has_changed()) refuse_as_changed(file_->name());
}

void read_through(const RowSource& file, RowRange range,
                  const std::function<void(Index first_row, std::span<const double> rows)>& on_read) {
  scan_rows(
      file, range, on_read ? on_read : [](Index, std::span<const double>) {});
  file.drop_cache();
}

}  // namespace farsolve::client
