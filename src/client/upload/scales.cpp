#include "client/upload/scales.hpp"

#include <cstring>

#include "client/jobs.hpp"
#include "core/api/accuracy.hpp"

namespace farsolve::client {

std::vector<double> read_scales(const RowSource& source) {
  if (std::min(source.rows(), source.cols()) != 1 || source.dtype() != pb::FLOAT64) {
    throw Failure(error(Code::invalid,
                        "the scales must be one real number for each unknown, not {} x {} of {}",
                        source.rows(), source.cols(), name_of(source.dtype())));
  }
  std::vector<double> scales(source.rows() * source.cols());
  source.read(0, scales);
  check_scales(scales, 0, pb::FLOAT64).value();
  return scales;
}

std::vector<double> scales_of_job(Failover& cluster, const std::string& id, bool transpose) {
  const Json job = status(cluster, id).value();
  if (job.at("scales") != true || job.at("transpose") != transpose) return {};
  const std::size_t size = result_shape(job).front() * kNumberBytes;
  std::string bytes;
  Request request{"GET", job_path(id) + "/scales"};
  request.sink = [&](Bytes offset, std::string_view piece) {
    if (offset == 0) bytes.clear();
    if (bytes.size() <= size) bytes += piece;
  };
  cluster.call(request).value();
  if (bytes.size() != size) throw Failure(unexpected_reply());
  std::vector<double> scales(size / kNumberBytes);
  std::memcpy(scales.data(), bytes.data(), size);
  return scales;
}

void RhsAndScales::read(Index first_row, std::span<double> out) const {
  const Index width = numbers_per_entry(dtype()), of_b = b_.rows() * b_.cols();
  const Index end = first_row + std::ssize(out) / width, count = std::clamp(of_b, first_row, end) - first_row;
  std::ranges::fill(out.subspan(count * width), 0);
  for (Index i = first_row + count; i < end; ++i) out[(i - first_row) * width] = scales_[i - of_b];
  if (count == 0) return;
  const Index skipped = first_row % b_.cols();
  std::vector<double> whole_rows(ceil_div(skipped + count, b_.cols()) * b_.numbers_per_row());
  b_.read(first_row / b_.cols(), whole_rows);
  std::copy_n(whole_rows.begin() + skipped * width, count * width, out.begin());
}

}  // namespace farsolve::client
