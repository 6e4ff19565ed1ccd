#include "client/formats/fortran_records.hpp"

#include <algorithm>
#include <vector>

namespace farsolve::client {
namespace {

constexpr Bytes kMarker = sizeof(std::int32_t);
constexpr std::size_t kMostSubrecords = 1 << 22;
constexpr Index kMostEmptyRecords = 1 << 16;        // bare zeros look like them
constexpr Bytes kLongestSubrecord = 2'147'483'639;  // as gfortran and ifort write them

// Its length stands before and after it. A record of over 2 GB has several: the first marker is negative if
// another follows, and the second if another went before.
struct Subrecord {
  Index record;  // from 1
  Bytes offset, size;
  Bytes before;  // the sizes of all earlier ones
};

// None unless the markers lead from the file's first byte exactly to its last.
std::vector<Subrecord> subrecords_of(const ByteSource& file, bool big_endian) {
  const auto marker_at = [&](Bytes offset) {
    std::uint32_t bits = 0;
    file.read(offset, kMarker, &bits);
    return Bytes(std::int32_t(big_endian ? __builtin_bswap32(bits) : bits));
  };
  std::vector<Subrecord> all;
  bool continues = false;
  for (Bytes at = 0, before = 0, record = 0, empty = 0; at < file.size();) {
    if (file.size() - at < 2 * kMarker) return {};
    const Bytes head = marker_at(at), size = std::abs(head);
    if (size > file.size() - at - 2 * kMarker) return {};
    if (marker_at(at + kMarker + size) != (continues ? -size : size)) return {};
    if (size == 0 && ++empty > kMostEmptyRecords) return {};
    if (all.size() == kMostSubrecords)
      refuse(file, "has more than {} Fortran records; write a whole column at a time", kMostSubrecords);
    all.push_back({record += !continues, at + kMarker, size, before});
    continues = head < 0, at += size + 2 * kMarker, before += size;
  }
  const bool has_only_zeros = all.empty() || all.back().before + all.back().size == 0;
  return continues || has_only_zeros ? std::vector<Subrecord>() : all;
}

void check_equally_long(const ByteSource& file, const std::vector<Subrecord>& subrecords) {
  std::vector<Subrecord> whole;
  for (const Subrecord& each : subrecords) {
    if (whole.empty() || whole.back().record != each.record) {
      whole.push_back(each);
    } else {
      whole.back().size += each.size;
    }
  }
  const auto last_alike = std::ranges::adjacent_find(whole, std::not_equal_to(), &Subrecord::size);
  if (last_alike == whole.end()) return;
  refuse(
      file,
      "has Fortran records of different lengths: record {} has {} bytes, and record {} has {}; say which of "
      "records {} to {} hold the array, as in records=K or records=K-L",
      last_alike[0].record, last_alike[0].size, last_alike[1].record, last_alike[1].size,
      whole.front().record, whole.back().record);
}

class Records final : public ByteSource {
 public:
  Records(std::shared_ptr<const ByteSource> file, std::vector<Subrecord> subrecords)
      : file_(std::move(file)), subrecords_(std::move(subrecords)) {}

  std::string name() const override { return file_->name(); }
  Bytes size() const override {
    return subrecords_.back().before + subrecords_.back().size - subrecords_.front().before;
  }
  void read(Bytes offset, Bytes count, void* out) const override {
    require(offset >= 0 && count <= size() - offset, "a read lies within the records");
    offset += subrecords_.front().before;
    auto next = std::ranges::upper_bound(subrecords_, offset, {}, &Subrecord::before) - 1;
    for (Bytes done = 0; done < count; ++next) {
      const Bytes skipped = offset + done - next->before, run = std::min(count - done, next->size - skipped);
      file_->read(next->offset + skipped, run, static_cast<char*>(out) + done);
      done += run;
    }
  }

 private:
  const std::shared_ptr<const ByteSource> file_;
  const std::vector<Subrecord> subrecords_;
};

}  // namespace

std::shared_ptr<const ByteSource> fortran_records(std::shared_ptr<const ByteSource> file, bool big_endian,
                                                  std::optional<Counted> chosen) {
  std::vector<Subrecord> subrecords = subrecords_of(*file, big_endian);
  if (subrecords.empty() && !subrecords_of(*file, !big_endian).empty()) {
    refuse(*file, "has {}-endian Fortran records; give its dtype in that byte order, as in '{}f8'",
           big_endian ? "little" : "big", big_endian ? '<' : '>');
  }
  const Index count = subrecords.empty() ? 0 : subrecords.back().record;
  if (chosen && chosen->last > count)
    refuse(*file, "has {} Fortran records, and so no record {}", count, chosen->last);
  if (count == 0) return nullptr;
  if (chosen) {
    std::erase_if(subrecords, [&](const Subrecord& each) {
      return each.record < chosen->first || each.record > chosen->last;
    });
  }
  std::erase_if(subrecords, [](const Subrecord& each) { return each.size == 0; });
  if (subrecords.empty())
    refuse(*file, "has nothing in Fortran record {}; choose another of its {}", chosen->first, count);
  check_equally_long(*file, subrecords);
  return std::make_shared<Records>(std::move(file), std::move(subrecords));
}

void write_fortran_record(const RowSource& rows, const OutputFile& file) {
  const Bytes row_size = rows.numbers_per_row() * kNumberBytes, total = rows.rows() * row_size;
  const auto place_of = [](Bytes offset) { return offset + (offset / kLongestSubrecord * 2 + 1) * kMarker; };
  const auto mark = [&](Bytes place, std::int32_t marker) {
    file.write(place, {reinterpret_cast<const char*>(&marker), sizeof marker});
  };
  for (Bytes first = 0; first < total; first += kLongestSubrecord) {
    const auto size = std::int32_t(std::min(kLongestSubrecord, total - first));
    mark(place_of(first) - kMarker, first + size < total ? -size : size);
    mark(place_of(first) + size, first > 0 ? -size : size);
  }
  scan_rows(rows, {0, rows.rows()}, [&](Index first_row, std::span<const double> numbers) {
    std::string_view bytes = bytes_of(numbers);
    for (Bytes offset = first_row * row_size; !bytes.empty();) {
      const std::string_view run = bytes.substr(0, kLongestSubrecord - offset % kLongestSubrecord);
      file.write(place_of(offset), run);
      offset += std::ssize(run), bytes.remove_prefix(run.size());
    }
  });
}

}  // namespace farsolve::client
