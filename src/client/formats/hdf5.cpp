#include "client/formats/hdf5.hpp"

#include <sys/file.h>

#include <array>
#include <mutex>
#include <thread>

#include "client/formats/encoding.hpp"
#include "client/formats/flat_array.hpp"
#include "client/formats/hdf5_helper.hpp"
#include "client/formats/stored_array.hpp"
#include "core/api/parts.hpp"

namespace farsolve::client {
namespace {

constexpr std::string_view kSignature = "\x89HDF\r\n\x1a\n";
constexpr Index kHelpers = 8;
constexpr int kTriesToLock = 40;
constexpr Seconds kPauseForLock{0.05};

// The library decompresses on one thread, so a few helpers share the work. Each starts when it is first
// needed.
class Helpers {
 public:
  Helpers(std::shared_ptr<const InputFile> file, const ArrayName& name, const std::string& wanted)
      : file_(std::move(file)), arguments_{"read", Hdf5Helper::kOpenFile, name.dataset, wanted} {
    start(slots_[0]);
  }

  const hdf5::Description& description() const { return *description_; }

  void read(const hdf5::Selection& selection, Bytes size, void* out) {
    auto slot = std::ranges::find_if(slots_, [](Slot& each) { return each.mutex.try_lock(); });
    if (slot == slots_.end()) (slot = slots_.begin() + turn_++ % kHelpers)->mutex.lock();
    const std::lock_guard lock(slot->mutex, std::adopt_lock);
    if (!slot->helper) start(*slot);
    auto helper = std::move(slot->helper);  // which is of no use after a failure
    helper->send(&selection, sizeof selection);
    helper->receive(out, size);
    slot->helper = std::move(helper);
  }

 private:
  struct Slot {
    std::mutex mutex;
    std::unique_ptr<Hdf5Helper> helper;
  };

  void start(Slot& slot) {
    auto helper = std::make_unique<Hdf5Helper>(file_->name(), arguments_, file_->descriptor());
    hdf5::Description seen;
    helper->receive(&seen, sizeof seen);
    if (!description_) description_ = seen;
    if (seen != description_) refuse_as_changed(file_->name());
    slot.helper = std::move(helper);
  }

  const std::shared_ptr<const InputFile> file_;
  const std::vector<std::string> arguments_;
  std::array<Slot, kHelpers> slots_;
  std::optional<hdf5::Description> description_;
  std::atomic<Index> turn_ = 0;
};

Encoding encoding_of(const hdf5::Description& description) {
  constexpr std::array kNames{"float64", "complex128", "int64", "uint64"};
  return Encoding::named(kNames[std::size_t(description.element) % kNames.size()]).value();
}

ArrayLayout layout_of(const hdf5::Description& dataset, const ArrayName& name) {
  for (const Index length : {dataset.size[0], dataset.size[1], dataset.grain[0], dataset.grain[1]}) {
    if (length < 1 || length > kMaxOrder) {
      throw Failure(error(Code::invalid, "{} is {} x {}, and each must be from 1 to {}", name.path.string(),
                          dataset.size[0], dataset.size[1], kMaxOrder));
    }
  }
  const bool is_vector = dataset.rank == 1;
  const bool by_columns = !is_vector && name.by_columns.value_or(dataset.by_columns != 0);
  return {name.path,
          dataset.size[by_columns],
          dataset.size[!by_columns],
          is_vector,
          encoding_of(dataset).dtype,
          by_columns,
          by_columns ? round_up(kColumnGrain, dataset.grain[1]) : dataset.grain[0],
          dataset.grain[!by_columns],
          dataset.rounding,
          dataset.grain[0] == 1};
}

class Hdf5Array final : public StoredArray {
 public:
  Hdf5Array(std::unique_ptr<Helpers> helpers, const ArrayName& name)
      : StoredArray(layout_of(helpers->description(), name)), helpers_(std::move(helpers)) {}

  void read(const Window& window, std::span<double> out) const override {
    hdf5::Selection selection{{window.first_row, window.first_col}, {window.rows, window.cols}};
    if (layout.by_columns) std::ranges::reverse(selection.first), std::ranges::reverse(selection.count);
    helpers_->read(selection, out.size_bytes(), out.data());
    encoding_of(helpers_->description()).decode(out, layout.name);
  }

 private:
  const std::unique_ptr<Helpers> helpers_;
};

// 116 bytes of text, 8 unused, then the version 0x0200 and a mark of the byte order.
std::string matlab_header() {
  return fmt::format("{:<116}",
                     "MATLAB 7.3 MAT-file, Platform: GLNXA64, Created by: farsolve HDF5 schema 1.00 .") +
         std::string(8, '\0') + std::string{0, 2, 'I', 'M'};
}

// As the library does it. Readers share the lock, so they are in the way only of an empty file, which two
// commands could otherwise both find free. A file system may have no locks.
void lock_out_writers(const InputFile& file) {
  const int kind = file.size() == 0 ? LOCK_EX : LOCK_SH;
  for (int tries = 1; ::flock(file.descriptor(), kind | LOCK_NB) != 0 && errno == EWOULDBLOCK; ++tries) {
    if (tries == kTriesToLock)
      refuse(file, "is being written by another program; write to a file of its own");
    std::this_thread::sleep_for(kPauseForLock);
  }
}

bool starts_with(const ByteSource& file, std::string_view mark) {
  std::string start(std::min(file.size(), std::ssize(mark)), '\0');
  file.read(0, std::ssize(start), start.data());
  return start == mark;
}

}  // namespace

// The signature may follow a user block of 512 bytes, or twice that, and so on.
bool is_hdf5(const ByteSource& file) {
  std::string seen(kSignature);
  for (Bytes at = 0; at + std::ssize(seen) <= file.size(); at = std::max<Bytes>(512, 2 * at)) {
    file.read(at, std::ssize(seen), seen.data());
    if (seen == kSignature) return true;
  }
  return false;
}

std::unique_ptr<RowSource> open_hdf5(std::shared_ptr<const InputFile> file, const ArrayName& name,
                                     Wanted wanted, Index columns) {
  std::string word(name.sought(columns));
  if (word.empty()) word = fmt::format("{}{}", columns, !name.by_columns ? "" : *name.by_columns ? "F" : "C");
  auto helpers = std::make_unique<Helpers>(file, name, word);
  const hdf5::Description& dataset = helpers->description();
  if (!dataset.by_columns) {
    name.check_order(file->name(), wanted, dataset.size[0], dataset.size[1],
                     "it was written from Python, C or C++", "from Fortran, Julia, R or MATLAB's h5write");
  } else if (name.by_columns == false) {
    refuse(*file, "is MATLAB's or Octave's, and states its own order; leave out order=");
  }
  ArrayName upright = name;
  if (dataset.by_columns && wanted == Wanted::rhs && dataset.size[1] == 1) upright.by_columns = false;
  if (dataset.flat_offset <= 0) return rows_of(std::make_unique<Hdf5Array>(std::move(helpers), upright));
  // Through a helper, each byte would be copied twice more.
  const ArrayLayout layout = layout_of(dataset, upright);
  return open_flat(file, {layout.rounding > 0 ? Encoding::named("float32").value() : encoding_of(dataset),
                          layout.is_vector ? std::vector{layout.rows} : std::vector{layout.rows, layout.cols},
                          layout.by_columns, dataset.flat_offset});
}

void check_helper(const std::string& file) { Hdf5Helper(file, {"check", "", ""}).receive(nullptr, 0); }

void check_holds_only(const InputFile& file, const std::string& dataset) {
  lock_out_writers(file);
  if (file.size() == 0) return;
  // What precedes the signature is the user's, unless it is MATLAB's header.
  if (!starts_with(file, kSignature) && !(starts_with(file, "MATLAB 7.3") && is_hdf5(file)))
    refuse(file,
           "would be replaced whole, and it is not plain HDF5 or MATLAB v7.3; write x to a file of its own");
  Hdf5Helper(file.name(), {"check", Hdf5Helper::kOpenFile, dataset}, file.descriptor()).receive(nullptr, 0);
}

void write_hdf5(const RowSource& rows, const std::string& dataset, bool for_matlab, OutputFile& file) {
  const hdf5::Description description{
      .rank = rows.is_vector() ? 1 : 2,
      .size = {rows.rows(), rows.cols()},
      .element = rows.dtype() == pb::FLOAT64 ? hdf5::Element::float64 : hdf5::Element::complex128,
      .by_columns = for_matlab};
  // Given the name, a helper that outlives this process would create the draft again.
  const InputFile draft(file.named_draft());
  Hdf5Helper helper(file.name(), {"write", Hdf5Helper::kOpenFile, dataset}, draft.descriptor());
  helper.send(&description, sizeof description);
  helper.receive(nullptr, 0);
  const Index height = std::max<Index>(1, 4 * kMiB / kNumberBytes / rows.numbers_per_row());
  std::vector<double> numbers;
  for (Index row = 0; row < rows.rows(); row += height) {
    const hdf5::Selection selection{{row, 0}, {std::min(height, rows.rows() - row), rows.cols()}};
    numbers.resize(selection.count[0] * rows.numbers_per_row());
    rows.read(row, numbers);
    helper.send(&selection, sizeof selection);
    helper.send(numbers.data(), std::ssize(numbers) * kNumberBytes);
    helper.receive(nullptr, 0);
  }
  helper.receive(nullptr, 0);  // once the file is closed
  if (for_matlab) file.write(0, matlab_header());
}

}  // namespace farsolve::client
