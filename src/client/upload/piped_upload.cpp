#include "client/upload/piped_upload.hpp"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "client/formats/encoding.hpp"
#include "client/formats/npy_header.hpp"
#include "client/formats/raw.hpp"
#include "client/formats/scratch.hpp"
#include "client/rows/files.hpp"
#include "client/upload/row_run.hpp"

namespace farsolve::client {
namespace {

// Rows then stay in the cache until they are copied. Columns are cut into pieces, which should not be small.
constexpr Bytes kRowsAtOnce = 512 * kKiB, kColumnsAtOnce = 4 * kMiB;
constexpr int kPipeSize = kMiB;

// Consecutive rows in the pipe.
struct StepRange {
  Encoding encoding;
  std::optional<Index> rows;  // if it is not known, they go on until the pipe ends
  bool by_columns = false;
};

class PipeReader {
 public:
  PipeReader(Failover& cluster, const PipedUpload& upload, const UploadObserver& observer)
      : cluster_(cluster),
        upload_(upload),
        observer_(observer),
        name_(upload.pipe.path == "-" ? "standard input" : upload.pipe.path.string()),
        next_row_(upload.first_row) {
    if (upload.pipe.path != "-") opened_.reset(std::fopen(upload.pipe.path.c_str(), "rbe"));
    if (upload.pipe.path != "-" && !opened_) refuse("cannot be read: {}", std::strerror(errno));
    // What was inherited lacks this flag: a library has taken the free number before main().
    if (!opened_ && (::fcntl(STDIN_FILENO, F_GETFD) & FD_CLOEXEC)) refuse("is closed");
    stamp_ = stamp_of(::fileno(file()));
    ::fcntl(::fileno(file()), F_SETPIPE_SZ, kPipeSize);  // if it is a pipe, and we may
  }

  UploadCounts run() {
    const ArrayName& pipe = upload_.pipe;
    if (pipe.is_table() || pipe.records || !pipe.dataset.empty() || (pipe.by_columns && !pipe.is_raw()))
      refuse("takes no options for .npy arrays, and only dtype=, order= and shape= for raw numbers");
    if (pipe.is_raw()) {
      send(raw_stretch());
      if (!at_end()) withdraw_rows(), refuse("has more than its shape says");
    }
    while (!at_end()) send(npy_stretch());
    if (!blocks_) refuse("is empty");
    if (run_) run_->end();
    blocks_->flush();
    check_unchanged();
    blocks_->check_taken();
    return blocks_->counts();
  }

 private:
  template <class... Args>
  [[noreturn]] void refuse(fmt::format_string<Args...> sentence, Args&&... args) const {
    throw Failure({Code::invalid, name_ + " " + fmt::format(sentence, std::forward<Args>(args)...)});
  }
  template <class T>
  T checked(Result<T> result) const {
    if (!result) refuse("{}", result.error().message);
    return result.value();
  }

  std::FILE* file() const { return opened_ ? opened_.get() : stdin; }
  // Those that were sent may be misread or outdated, and leave no gap to keep a commit from taking them.
  void withdraw_rows() {
    if (blocks_) std::ignore = capture([&] { blocks_->abort(); });
  }
  // Standard input may be a file.
  void check_unchanged() {
    if (stamp_of(::fileno(file())) != stamp_) withdraw_rows(), refuse_as_changed(name_);
  }

  // Less than `size` only at the end. Whoever made the pipe may have set it not to block.
  Bytes read(void* out, Bytes size) const {
    for (Bytes got = 0;; std::clearerr(file())) {
      got += Bytes(std::fread(static_cast<char*>(out) + got, 1, size - got, file()));
      if (got == size || !std::ferror(file())) return got;
      if (errno != EAGAIN && errno != EINTR) refuse("cannot be read: {}", std::strerror(errno));
      pollfd readable{::fileno(file()), POLLIN, 0};
      ::poll(&readable, 1, -1);
    }
  }

  bool at_end() const {
    unsigned char next = 0;
    return read(&next, 1) == 0 || std::ungetc(next, file()) == EOF;
  }

  std::string read_text(Bytes size) const {
    std::string text(size, '\0');
    text.resize(read(text.data(), size));
    return text;
  }

  Index rows_in(const std::vector<Index>& shape) const {
    if (shape.empty() || shape.size() > 2 || shape.back() != upload_.n)
      refuse("has an array of the shape ({}), and n is {}", fmt::join(shape, ", "), upload_.n);
    return shape.size() == 2 ? shape[0] : 1;
  }

  StepRange raw_stretch() const {
    const ArrayName& pipe = upload_.pipe;
    if (pipe.dtype.empty() || !pipe.by_columns || (*pipe.by_columns && pipe.shape.empty()) || pipe.offset)
      refuse("needs dtype= and order=C, or order=F with shape=ROWSxCOLUMNS, and takes no offset=");
    return {checked(Encoding::named(pipe.dtype)),
            pipe.shape.empty() ? std::nullopt : std::optional(rows_in(pipe.shape)), *pipe.by_columns};
  }

  void check_start_is_raw(std::string_view start) const {
    const Scratch copy(name_, std::ssize(start));
    copy.write(0, start);
    check_is_raw(copy);
  }

  StepRange npy_stretch() const {
    std::string start = read_text(kShortestNpyStart);
    if (!start.starts_with(kNpyMagic)) {
      refuse(
          "has no .npy array at row {}; only if it holds nothing but binary numbers, look up how its "
          "program writes them, and name it as /dev/stdin:dtype=TYPE,order=ORDER",
          next_row_);
    }
    start += read_text(std::max<Bytes>(0, checked(npy_data_offset(start)) - kShortestNpyStart));
    const NpyHeader header = checked(parse_npy_header(start));
    return {checked(Encoding::named(header.dtype)), rows_in(header.shape), header.fortran_order};
  }

  // A line is a row or a column, as the stretch has them.
  void send(const StepRange& stretch) {
    const Index n = upload_.n, most_rows = std::max<Index>(0, n - next_row_),
                rows = stretch.rows.value_or(most_rows);
    if (rows > most_rows) refuse("has rows up to {}, past n = {}", next_row_ + rows, n);
    if (rows == 0) return;
    const Dtype dtype = stretch.encoding.dtype;
    if (blocks_ && stretch.encoding.rounding > rounding_) refuse("goes on in single precision after double");
    rounding_ = std::max(rounding_, stretch.encoding.rounding);
    expected_ = (next_row_ + rows - upload_.first_row) * n * entry_bytes(dtype);
    const Index lines = stretch.by_columns ? n : rows, length = stretch.by_columns ? rows : n;
    const Bytes line_size = length * stretch.encoding.entry_size();
    std::vector<double> numbers;
    Index done = 0;
    for (Index count; done < lines && (stretch.rows || !at_end()); done += count) {
      count =
          std::clamp<Index>((stretch.by_columns ? kColumnsAtOnce : kRowsAtOnce) / line_size, 1, lines - done);
      numbers.resize(count * length * numbers_per_entry(dtype));
      const Bytes got = read(numbers.data(), count * line_size);
      check_unchanged();
      if (done == 0 && upload_.pipe.is_raw()) check_start_is_raw(bytes_of(numbers).substr(0, got));
      if (got % line_size != 0 || (stretch.rows && got < count * line_size))
        refuse("ends too early, inside {} {}", stretch.by_columns ? "column" : "row",
               (stretch.by_columns ? 0 : next_row_) + done + got / line_size);
      count = got / line_size;
      stretch.encoding.decode(std::span(numbers).first(count * length * numbers_per_entry(dtype)), name_);
      const ArrayView view{numbers.data(), dtype, count, length, length, 1};
      stretch.by_columns ? put(next_row_, done, view.transposed()) : put(next_row_ + done, 0, view);
    }
    next_row_ += stretch.by_columns ? rows : done;
    if (!stretch.rows && !at_end()) withdraw_rows(), refuse("has rows past n = {}", n);
  }

  void put(Index first_row, Index first_column, const ArrayView& block) {
    if (!blocks_) {
      const Json shape = {{"n", upload_.n},
                          {"dtype", name_of(block.dtype)},
                          {"user", upload_.user},
                          {"matrix_rounding", rounding_}};
      UploadObserver observer = observer_;
      observer.on_progress = [this](Bytes done, Bytes) {
        observer_.on_progress(done, std::max(done, expected_.load()));
      };
      blocks_.emplace(cluster_, upload_.id, shape, observer);
      blocks_->name_run(upload_.run);
      blocks_->set_coding(upload_.coding);
    }
    if (block.dtype != blocks_->cut().dtype) refuse("has both real and complex arrays");
    if (block.cols == upload_.n) {
      if (!run_) run_.emplace(*blocks_, first_row, upload_.n);
      return run_->put(block);
    }
    if (run_) run_->end(), run_.reset();
    blocks_->put(StridedRange::consecutive(first_row, block.rows),
                 StridedRange::consecutive(first_column, block.cols), block);
  }

  Failover& cluster_;
  const PipedUpload& upload_;
  const UploadObserver& observer_;
  const std::string name_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> opened_{nullptr, std::fclose};
  FileStamp stamp_ = {};
  Index next_row_;
  double rounding_ = 0;
  std::atomic<Bytes> expected_ = 0;    // as far as the pipe has told
  std::optional<BlockUpload> blocks_;  // from the first rows on, which tell the dtype
  std::optional<RowRun> run_;
};

}  // namespace

Result<UploadCounts> upload_piped_rows(Failover& cluster, const PipedUpload& upload,
                                       const UploadObserver& observer) {
  if (const Status run = check_run_of_share(upload.id, upload.run, false); !run) return run.error();
  const auto since_other_senders_rows_are_at_stake = cluster.ride_out_outages();
  return capture([&] { return PipeReader(cluster, upload, observer).run(); });
}

}  // namespace farsolve::client
