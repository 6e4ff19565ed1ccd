#include "clients/stand_in/marks.hpp"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <random>
#include <system_error>
#include <thread>
#include <vector>

namespace farsolve::stand_in {
namespace {

static_assert(std::endian::native == std::endian::little);

// The bits of a float or a double. Those of the tag leave out the sign, and the bit that makes a NaN quiet.
struct Format {
  int bytes;
  uint64_t exponent, quiet_nan, tag, tag_bits;
  int digit_bits, digits;  // of a key

  uint64_t digit_mask() const { return (uint64_t{1} << digit_bits) - 1; }
  uint64_t mark(uint64_t key, int64_t column) const {
    return tag | (key >> column % digits * digit_bits & digit_mask());
  }
  uint64_t load(const void* number) const {
    uint64_t bits = 0;
    bytes == 4 ? std::memcpy(&bits, number, 4) : std::memcpy(&bits, number, 8);
    return bits;
  }
};

constexpr Format kSingle{4, 0x7f80'0000, 0x7fc0'0000, 0x7fad'0000, 0x7fbf'8000, 15, 3};
constexpr Format kDouble{
    8, 0x7ff0ull << 48, 0x7ff8ull << 48, 0x7ff5'aull << 44, 0x7ff7'full << 44, Marks::kKeyBits, 1};

const Format& format_of(int type) {
  return type == FARSOLVE_REAL_SINGLE || type == FARSOLVE_COMPLEX_SINGLE ? kSingle : kDouble;
}

int64_t entry_bytes(int type) {
  return format_of(type).bytes * (type == FARSOLVE_COMPLEX || type == FARSOLVE_COMPLEX_SINGLE ? 2 : 1);
}

char* column_of(const farsolve_array& a, int64_t j) {
  return static_cast<char*>(a.data) + j * a.col_stride * entry_bytes(a.type);
}

// One core gets only a fraction of the memory's bandwidth.
int64_t threads_for(const farsolve_array& a) {
  constexpr int64_t kBytesPerThread = 16 << 20, kMostThreads = 16;
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) != 0) return 1;
  return std::min<int64_t>({CPU_COUNT(&cores), kMostThreads, column_bytes(a) * a.cols / kBytesPerThread});
}

// Whether visit(column, j) is true of all.
bool all_columns(const farsolve_array& a, const auto& visit) {
  if (a.rows == 0) return true;
  std::atomic<int64_t> next = 0;
  std::atomic<bool> all = true;
  const auto work = [&] {
    for (int64_t j; all && (j = next++) < a.cols;) {
      if (!visit(column_of(a, j), j)) all = false;
    }
  };
  std::vector<std::jthread> helpers;
  try {
    for (int64_t count = threads_for(a); count > 1; --count) helpers.emplace_back(work);
  } catch (const std::system_error&) {  // fewer will do
  }
  work();
  helpers.clear();
  return all;
}

void fill(const farsolve_array& a, const auto& bits_for_column) {
  const int64_t size = column_bytes(a);
  all_columns(a, [&](char* column, int64_t j) {
    const auto repeat = [column, size](auto bits) {
      for (int64_t at = 0; at < size; at += sizeof bits) std::memcpy(column + at, &bits, sizeof bits);
    };
    const uint64_t bits = bits_for_column(j);
    format_of(a.type).bytes == 4 ? repeat(uint32_t(bits)) : repeat(bits);
    return true;
  });
}

}  // namespace

MarkedArray::MarkedArray(const farsolve_array& share, int64_t n, void* second) : farsolve_array(share) {
  if (n > 1 && n % 2 == 1 && entry_bytes(type) == format_of(type).bytes)
    infinity = static_cast<char*>(second);
}

MarkedArray::MarkedArray(const farsolve_array& whole)
    : MarkedArray(whole, whole.rows,
                  whole.rows > 1 ? column_of(whole, 1) + entry_bytes(whole.type) : nullptr) {}

Marks Marks::fresh() {
  std::random_device random;
  return {std::uniform_int_distribution<uint64_t>(1, kDouble.digit_mask())(random)};
}

std::string Marks::job_id() const { return "lu-" + std::to_string(key); }

Marks Marks::read(const farsolve_array& a) {
  const Format& format = format_of(a.type);
  Marks marks;
  for (int j = 0; a.rows > 0 && j < format.digits && j < a.cols; ++j)
    marks.key |= (format.load(column_of(a, j)) & format.digit_mask()) << j * format.digit_bits;
  return marks;
}

bool Marks::begin(const farsolve_array& a) {
  const Format& format = format_of(a.type);
  return a.rows > 0 && a.cols > 0 && (format.load(a.data) & format.tag_bits) == format.tag;
}

bool Marks::border(const farsolve_array& a) {
  const Format& format = format_of(a.type);
  const auto has_any = [&](const char* column) {
    for (int64_t at = 0, size = column_bytes(a); at < size; at += format.bytes) {
      if ((format.load(column + at) & format.tag_bits) == format.tag) return true;
    }
    return false;
  };
  return a.cols > 0 && (has_any(column_of(a, 0)) || has_any(column_of(a, a.cols - 1)));
}

bool Marks::may_be_in(uint64_t bytes) {
  return (bytes & kDouble.tag_bits) == kDouble.tag || (bytes & kSingle.tag_bits) == kSingle.tag ||
         (bytes >> 32 & kSingle.tag_bits) == kSingle.tag;
}

int Marks::fewest_columns(int type) { return format_of(type).digits; }

void Marks::put_in(const MarkedArray& a) const {
  const Format& format = format_of(a.type);
  fill(a, [&](int64_t j) { return format.mark(key, j); });
  if (a.infinity) std::memcpy(a.infinity, &format.exponent, format.bytes);
}

bool Marks::are_all_of(const MarkedArray& a) const {
  const Format& format = format_of(a.type);
  return all_columns(a, [&](const char* column, int64_t j) {
    const auto are_marks = [&](const char* first, const char* end) {
      return first == end || (format.load(first) == format.mark(key, j) &&
                              std::memcmp(first, first + format.bytes, end - first - format.bytes) == 0);
    };
    const char* const end = column + column_bytes(a);
    if (!a.infinity || a.infinity < column || a.infinity >= end) return are_marks(column, end);
    return are_marks(column, a.infinity) && format.load(a.infinity) == format.exponent &&
           are_marks(a.infinity + format.bytes, end);
  });
}

bool Marks::include(int type, uint64_t bytes) const {
  const Format& format = format_of(type);
  for (int j = 0; j < format.digits; ++j) {
    if (format.load(&bytes) == format.mark(key, j) || bytes >> 32 == format.mark(key, j)) return true;
  }
  return false;
}

int64_t column_bytes(const farsolve_array& a) { return a.rows * entry_bytes(a.type); }

uint64_t checksum_of(const farsolve_array& a) {
  std::atomic<uint64_t> sum = 0;
  all_columns(a, [&](const char* column, int64_t j) {
    return sum += std::hash<std::string_view>()({column, std::size_t(column_bytes(a))}) * (2 * j + 1), true;
  });
  return sum;
}

bool is_finite(const farsolve_array& a) {
  const Format& format = format_of(a.type);
  return all_columns(a, [&](const char* column, int64_t) {
    for (int64_t at = 0, size = column_bytes(a); at < size; at += format.bytes) {
      if ((format.load(column + at) & format.exponent) == format.exponent) return false;
    }
    return true;
  });
}

void fill_with_nans(const farsolve_array& a) {
  fill(a, [&](int64_t) { return format_of(a.type).quiet_nan; });
}

}  // namespace farsolve::stand_in
