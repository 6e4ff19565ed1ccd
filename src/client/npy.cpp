#include "client/npy.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <condition_variable>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "client/npy_header.hpp"
#include "core/parts.hpp"

namespace farsolve::client {
namespace {

static_assert(std::endian::native == std::endian::little,
              "numbers are stored and sent as they lie in memory");

// Turns elements that lie at the front of `numbers` into the numbers. Returns whether all were exact.
template <class Element>
bool widen(std::span<double> numbers, bool big_endian) {
  if (std::is_same_v<Element, double> && !big_endian) return true;
  bool exact = true;
  for (Index i = std::ssize(numbers) - 1; i >= 0; --i) {  // backwards, since elements may be narrower
    std::array<char, sizeof(Element)> bytes;
    std::memcpy(bytes.data(), reinterpret_cast<const char*>(numbers.data()) + i * bytes.size(), bytes.size());
    if (big_endian) std::ranges::reverse(bytes);
    const auto element = std::bit_cast<Element>(bytes);
    numbers[i] = double(element);
    if constexpr (std::is_integral_v<Element>) exact &= __int128_t(numbers[i]) == __int128_t(element);
  }
  return exact;
}

struct Encoding {
  Bytes size;  // of a number
  bool (*widen)(std::span<double>, bool big_endian);
  Dtype dtype;
  bool big_endian = false;
};

template <class Element, Dtype dtype = pb::FLOAT64>
constexpr Encoding kDtype = {sizeof(Element), widen<Element>, dtype};

Result<Encoding> dtype_named(const std::string& name) {
  static const std::map<std::string, Encoding> known = {{"f8", kDtype<double>},
                                                        {"f4", kDtype<float>},
                                                        {"i8", kDtype<std::int64_t>},
                                                        {"i4", kDtype<std::int32_t>},
                                                        {"i2", kDtype<std::int16_t>},
                                                        {"i1", kDtype<std::int8_t>},
                                                        {"u8", kDtype<std::uint64_t>},
                                                        {"u4", kDtype<std::uint32_t>},
                                                        {"u2", kDtype<std::uint16_t>},
                                                        {"u1", kDtype<std::uint8_t>},
                                                        {"c16", kDtype<double, pb::COMPLEX128>},
                                                        {"c8", kDtype<float, pb::COMPLEX128>}};
  const auto found = name.find_first_of("<>|=") == 0 ? known.find(name.substr(1)) : known.end();
  if (found == known.end()) {
    return error(Code::invalid,
                 "has the unsupported dtype '{}'; use float64, float32, complex128, complex64 or integers",
                 name);
  }
  Encoding dtype = found->second;
  dtype.big_endian = name.front() == '>';
  return dtype;
}

// The numbers of a file, in the order in which they lie.
class NpyArray {
 public:
  explicit NpyArray(const std::filesystem::path& path) : file_(path) {
    std::string start(std::min(file_.size(), kMaxNpyHeaderBytes), '\0');
    file_.read(0, std::ssize(start), start.data());
    const Status described = capture([&] {
      header_ = parse_npy_header(start).value();
      dtype_ = dtype_named(header_.dtype).value();
      check_shape().value();
    });
    if (!described) throw Failure(error(Code::invalid, "{} {}", file_.name(), described.error().message));
  }

  Index rows() const { return header_.shape[0]; }
  Index cols() const { return is_vector() ? 1 : header_.shape[1]; }
  bool is_vector() const { return header_.shape.size() == 1; }
  Dtype dtype() const { return dtype_.dtype; }
  Index width() const { return numbers_per_entry(dtype()); }
  bool lies_by_columns() const { return header_.fortran_order && cols() > 1; }

  void read(Index first, std::span<double> out) const {
    file_.read(header_.data_offset + first * width() * dtype_.size, std::ssize(out) * dtype_.size,
               out.data());
    if (dtype_.widen(out, dtype_.big_endian)) return;
    throw Failure(error(Code::invalid, "{} has integers that float64 cannot hold exactly", file_.name()));
  }

 private:
  Status check_shape() const {
    const auto shape = fmt::format("({})", fmt::join(header_.shape, ", "));
    if (header_.shape.empty() || header_.shape.size() > 2) {
      return error(Code::invalid, "has the shape {}, which is neither a vector nor a matrix", shape);
    }
    if (rows() == 0 || cols() == 0) return error(Code::invalid, "is empty: its shape is {}", shape);
    const Bytes present = file_.size() - header_.data_offset;
    if (present / dtype_.size / width() / cols() < rows()) {
      return error(Code::invalid, "is truncated: its shape {} needs {:.0f} bytes of data, and it has {}",
                   shape, double(rows()) * double(cols()) * double(width() * dtype_.size), present);
    }
    return {};
  }

  InputFile file_;
  NpyHeader header_;
  Encoding dtype_;
};

// In Fortran order a few rows are a few bytes from every column. So rows are fetched a slab at a time,
// which makes the reads long, and the two latest slabs are kept.
class Slabs {
 public:
  explicit Slabs(const NpyArray& array)
      : array_(array),
        height_(std::clamp<Index>(48 * kMiB / entry_bytes(array.dtype()) / array.cols(), 1, array.rows())) {}

  void read(Index first_row, std::span<double> out) {
    const Index cols = array_.cols() * array_.width();
    const Index end_row = first_row + std::ssize(out) / cols;
    for (Index row = first_row; row < end_row;) {
      const auto slab = slab_with(row);
      const Index count = std::min(end_row, slab->first_row + slab->rows) - row;
      double* const to = &out[(row - first_row) * cols];
      array_.width() == 1 ? transpose<1>(*slab, row - slab->first_row, count, to)
                          : transpose<2>(*slab, row - slab->first_row, count, to);
      row += count;
    }
  }

 private:
  struct Slab {
    Index first_row;
    Index rows;
    std::unique_ptr<double[]> by_columns;
  };

  // The lowest slab that anyone waits for is loaded first. In any other order, a slab would be dropped
  // and loaded again for a thread that was late.
  std::shared_ptr<const Slab> slab_with(Index row) {
    const Index first_row = row - row % height_;
    std::unique_lock lock(mutex_);
    const auto ticket = awaited_.insert(first_row);
    const auto kept = [&] { return std::ranges::find(latest_, first_row, &Slab::first_row); };
    changed_.wait(lock,
                  [&] { return kept() != latest_.end() || (!loading_ && *awaited_.begin() == first_row); });
    awaited_.erase(ticket);
    changed_.notify_all();
    if (kept() != latest_.end()) return *kept();

    if (latest_.size() == 2) latest_.pop_front();
    loading_ = true;
    lock.unlock();
    const auto slab = capture([&] { return load(first_row); });
    lock.lock();
    loading_ = false;
    changed_.notify_all();
    return latest_.emplace_back(slab.value());
  }

  std::shared_ptr<const Slab> load(Index first_row) const {
    const Index rows = std::min(height_, array_.rows() - first_row);
    const Index column = rows * array_.width();
    auto numbers = std::make_unique_for_overwrite<double[]>(column * array_.cols());
    for (Index j = 0; j < array_.cols(); ++j) {
      array_.read(j * array_.rows() + first_row, {&numbers[j * column], std::size_t(column)});
    }
    return std::make_shared<Slab>(Slab{first_row, rows, std::move(numbers)});
  }

  template <Index kWidth>
  void transpose(const Slab& slab, Index first, Index count, double* out) const {
    constexpr Index kStrip = 32;  // columns whose cache lines stay at hand from one row to the next
    const Index cols = array_.cols();
    for (Index strip = 0; strip < cols; strip += kStrip) {
      for (Index i = 0; i < count; ++i) {
        for (Index j = strip; j < std::min(cols, strip + kStrip); ++j) {
          std::memcpy(&out[(i * cols + j) * kWidth], &slab.by_columns[(j * slab.rows + first + i) * kWidth],
                      kWidth * kNumberBytes);
        }
      }
    }
  }

  const NpyArray& array_;
  const Index height_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multiset<Index> awaited_;  // first rows
  bool loading_ = false;
  std::deque<std::shared_ptr<const Slab>> latest_;
};

class NpyRows final : public RowSource {
 public:
  explicit NpyRows(const std::filesystem::path& path) : array_(path), slabs_(array_) {}

  Index rows() const override { return array_.rows(); }
  Index cols() const override { return array_.cols(); }
  bool is_vector() const override { return array_.is_vector(); }
  Dtype dtype() const override { return array_.dtype(); }
  void read(Index first_row, std::span<double> out) const override {
    array_.lies_by_columns() ? slabs_.read(first_row, out) : array_.read(first_row * cols(), out);
  }

 private:
  NpyArray array_;
  mutable Slabs slabs_;
};

}  // namespace

Result<std::unique_ptr<RowSource>> open_npy(const std::filesystem::path& path) {
  return capture([&]() -> std::unique_ptr<RowSource> { return std::make_unique<NpyRows>(path); });
}

void NpyWriter::set_shape(const std::vector<Index>& shape, Dtype dtype) {
  const std::string header = npy_header_for(shape, dtype);
  file_.write(0, header);
  data_offset_ = std::ssize(header);
}

}  // namespace farsolve::client
