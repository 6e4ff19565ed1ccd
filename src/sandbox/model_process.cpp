#include "sandbox/model_process.hpp"

#include <poll.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <csignal>
#include <numeric>

#include "core/api/model_program.hpp"
#include "core/vectorize.hpp"
#include "sandbox/confined_process.hpp"
#include "sandbox/memory_file.hpp"
#include "sandbox/out_of_time.hpp"

namespace farsolve::sandbox {
namespace {

static_assert(ModelProcess::kMostNumbers == kModelMostNumbers &&
              ModelProcess::kMostIndices == kModelMostIndices);
static_assert(offsetof(ModelWindow, out) % kPageSize == 0);

// Requests are cut at multiples of this, which parts neither a node's unknowns nor a vector of nodes.
constexpr Index kGrain = 48;
// A row of b may cost as much as a row of A.
constexpr Index kRhsRowsAtOnce = kGrain;
constexpr int kNudgeAfterMs = 200;

// The program may be writing it, so it is read exactly once.
Index read_once(const std::int64_t& field) { return *static_cast<const volatile std::int64_t*>(&field); }

bool is_readable(const Descriptor& pipe, int within_ms = 0) {
  pollfd waiting{pipe.get(), POLLIN, 0};
  int ready = 0;
  while ((ready = ::poll(&waiting, 1, within_ms)) < 0 && errno == EINTR) continue;
  return checked(ready, "wait") > 0;
}

// Returns whether all that arrived in `to` is finite.
FARSOLVE_VECTORIZED bool copy_rows(const double* __restrict from, Index height, Index width,
                                   double* __restrict to, Index stride) {
  constexpr std::uint64_t kLowestOfExponent = 1ULL << 52, kExponent = 0x7ff * kLowestOfExponent;
  std::uint64_t carries = 0;
  for (Index i = 0; i < height; ++i) {
    for (Index j = 0; j < width; ++j) {
      const double number = from[i * width + j];
      to[i * stride + j] = number;
      carries |= (std::bit_cast<std::uint64_t>(number) & kExponent) + kLowestOfExponent;
    }
  }
  return carries >> 63 == 0;
}

std::pair<Index, Index> find_not_finite(const double* rows, Index width, Index stride) {
  Index k = 0;
  while (std::isfinite(rows[k / width * stride + k % width])) ++k;
  return {k / width, k % width};
}

const char* name_of_not_finite(double number) { return std::isnan(number) ? "NaN" : "infinity"; }

Index whole_grains(Index count) { return count < kGrain ? count : count - count % kGrain; }

std::string describe_crash(Index signal) {
  switch (signal) {
    case SIGSEGV:
    case SIGBUS:
      return "crashed with a segmentation fault";
    case SIGABRT:
      return "crashed: it aborted";
    case SIGFPE:
      return "crashed with an arithmetic exception";
    default:
      return fmt::format("crashed with signal {}", signal);
  }
}

std::string_view or_unwritten(double number) { return std::isnan(number) ? ", or left it unwritten" : ""; }

}  // namespace

Status availability() {
  const Status launched = capture([] {
    const Descriptor empty = sealed_file({});
    Launch trial{.program = empty.get(), .address_space = kGiB};
    trial.descriptors.fill(empty.get());
    launch(trial).value();
  });
  // Only the very last step finds that an empty file is no program.
  return !launched && launched.error().code == kWrongProcessor ? Status() : launched;
}

Result<std::shared_ptr<const ModelFiles>> ModelFiles::hold(std::string_view program, std::string_view data) {
  if (const Status sound = check_model_program(program); !sound)
    return Error{kProgramsFault, sound.error().message};
  return capture([&] {
    const auto files = std::make_shared<ModelFiles>();
    files->program_ = sealed_file(program), files->data_ = sealed_file(data);
    files->data_size_ = std::ssize(data);
    return std::shared_ptr<const ModelFiles>(files);
  });
}

Result<std::unique_ptr<ModelProcess>> ModelProcess::start(const ModelFiles& files, double parameter,
                                                          const Limits& limits) {
  return capture([&] { return std::unique_ptr<ModelProcess>(new ModelProcess(files, parameter, limits)); });
}

ModelProcess::ModelProcess(const ModelFiles& files, double parameter, const Limits& limits)
    : limits_(limits) {
  const Descriptor window = writable_file(sizeof(ModelWindow));
  void* mapped = ::mmap(nullptr, sizeof(ModelWindow), PROT_READ | PROT_WRITE, MAP_SHARED, window.get(), 0);
  if (mapped == MAP_FAILED) throw Failure(machine_failure("map memory", errno));
  window_.reset(static_cast<ModelWindow*>(mapped));
  window_->data_size = files.data_size_, window_->parameter = parameter;
  checked(::fcntl(requests_.writer.get(), F_SETFL, O_NONBLOCK), "make a pipe");

  Launch what{.program = files.program_.get(),
              .address_space = limits.memory + files.data_size_ + Bytes{sizeof(ModelWindow)}};
  what.descriptors[kModelRequests] = requests_.reader.get();
  what.descriptors[kModelAnswers] = answers_.writer.get();
  what.descriptors[kModelWindow] = window.get();
  what.descriptors[kModelData] = files.data_.get();
  process_ = std::make_unique<ConfinedProcess>(what, limits.to_open, limits.most_own_size);
  answers_.writer = Descriptor();
  await_answer();
  read_description();
}

ModelProcess::~ModelProcess() = default;
void ModelProcess::Unmap::operator()(ModelWindow* window) const { ::munmap(window, sizeof *window); }

void ModelProcess::stop() { process_->stop(); }
Seconds ModelProcess::cpu_time() const { return process_->cpu_time(); }
Bytes ModelProcess::resident_size() const { return process_->resident_size(); }
Bytes ModelProcess::peak_own_size() const { return process_->peak_own_size(); }
std::string ModelProcess::output() const { return process_->output(); }

void ModelProcess::read_description() {
  const Index status = read_once(window_->status), n = read_once(window_->n),
              is_complex = read_once(window_->is_complex), rhs_count = read_once(window_->rhs_count);
  if (read_once(window_->protocol) != kModelProtocol)
    fail(kProgramsFault, "is not linked with this release's farsolve-model, or an earlier one");
  if (status != 0) fail(kProgramsFault, fmt::format("did not open: farsolve_model_open returned {}", status));
  if (n < 1 || n > Description::kLargestN)
    fail(kProgramsFault, fmt::format("set n to {}, which must be from 1 to {}", n, Description::kLargestN));
  if (is_complex != 0 && is_complex != 1)
    fail(kProgramsFault, "set a type that is neither FARSOLVE_REAL nor FARSOLVE_COMPLEX");
  if (rhs_count < 0 || rhs_count > Description::kMostRhs) {
    fail(kProgramsFault,
         fmt::format("set rhs_count to {}, which must be from 1 to {}", rhs_count, Description::kMostRhs));
  }
  description_ = {n, is_complex ? pb::COMPLEX128 : pb::FLOAT64, read_once(window_->has_points) != 0,
                  rhs_count};
}

Status ModelProcess::fill(Indices rows, Indices cols, std::span<double> out, Index stride) {
  if (rows.empty() || cols.empty()) return health_;
  const Index numbers = numbers_per_entry(description_.dtype), entries = kGoodNumbers / numbers;
  const Index row_count = std::ssize(rows), col_count = std::ssize(cols);
  if (stride == 0) stride = col_count * numbers;
  require(stride >= col_count * numbers && std::ssize(out) >= (row_count - 1) * stride + col_count * numbers,
          "there is room for the entries");
  // Near to square, since a model has work to do for each row and for each column.
  const Index height = std::min(row_count, std::max(4 * kGrain, whole_grains(entries / col_count)));
  const Index width = height * col_count <= entries ? col_count : whole_grains(entries / height);
  return capture([&] {
    for (Index top = 0; top < row_count; top += height) {
      for (Index left = 0; left < col_count; left += width) {
        const Index h = std::min(height, row_count - top), w = std::min(width, col_count - left);
        double* to = &out[top * stride + left * numbers];
        if (copy_rows(ask(kModelFill, h * w * numbers, rows.subspan(top, h), cols.subspan(left, w)), h,
                      w * numbers, to, stride))
          continue;
        const auto [i, j] = find_not_finite(to, w * numbers, stride);
        fail(kProgramsFault,
             fmt::format("gave {} for row {}, column {}{}", name_of_not_finite(to[i * stride + j]),
                         rows[top + i], cols[left + j / numbers], or_unwritten(to[i * stride + j])));
      }
    }
  });
}

Status ModelProcess::rhs(Indices rows, std::span<double> out) {
  const Index width = description_.rhs_count * numbers_per_entry(description_.dtype);
  require(width > 0 && std::ssize(out) == std::ssize(rows) * width,
          "the model has a b, and there is room for it");
  return capture(
      [&] { ask_by_rows(kModelRhs, "b", rows, std::min(kRhsRowsAtOnce, kMostNumbers / width), out); });
}

Result<std::vector<double>> ModelProcess::points() {
  return capture([&] {
    std::vector<Index> unknowns(description_.has_points ? description_.n : 0);
    std::iota(unknowns.begin(), unknowns.end(), 0);
    std::vector<double> points(3 * unknowns.size());
    ask_by_rows(kModelPoints, "its points", unknowns, kGoodNumbers / 3, points);
    return points;
  });
}

Result<std::span<const double>> ModelProcess::peek(Indices rows, Indices cols) {
  const std::size_t count = rows.size() * cols.size() * numbers_per_entry(description_.dtype);
  require(count > 0 && count <= kMostNumbers, "the entries fit in the window");
  return capture([&] { return std::span(ask(kModelFill, count, rows, cols), count); });
}

void ModelProcess::ask_by_rows(char request, std::string_view name, Indices rows, Index at_once,
                               std::span<double> out) {
  for (Index top = 0; top < std::ssize(rows); top += at_once) {
    const Index height = std::min(at_once, std::ssize(rows) - top), width = out.size() / rows.size();
    double* to = &out[top * width];
    if (copy_rows(ask(request, height * width, rows.subspan(top, height)), 1, height * width, to, 0))
      continue;
    const auto [i, j] = find_not_finite(to, width, width);
    fail(kProgramsFault, fmt::format("gave {} for row {} of {}{}", name_of_not_finite(to[i * width + j]),
                                     rows[top + i], name, or_unwritten(to[i * width + j])));
  }
}

const double* ModelProcess::ask(char request, Index numbers, Indices rows, Indices cols) {
  health_.value();
  require(rows.size() <= kMostIndices && cols.size() <= kMostIndices, "the indices fit in the window");
  window_->row_count = std::ssize(rows), window_->col_count = std::ssize(cols);
  std::ranges::copy(rows, window_->rows), std::ranges::copy(cols, window_->cols);
  // Or what it leaves unwritten would be taken from its last answer.
  std::fill_n(window_->out, numbers, std::numeric_limits<double>::quiet_NaN());
  process_->allow(limits_.for_request);
  const auto core = process_->share_core();
  send(request);
  await_answer();
  return window_->out;
}

void ModelProcess::send(char request) {
  if (::write(requests_.writer.get(), &request, 1) != 1) fail(kProgramsFault, "does not read its requests");
}

// The one place where a program can wait without using CPU time is its pipe of requests, which a sound one
// reads only after it has answered. So a nudge that is gone before the answer has come convicts it, by no
// clock.
void ModelProcess::await_answer() {
  limits_.while_waiting();
  for (bool nudged = false; !is_readable(answers_.reader, kNudgeAfterMs); nudged = true) {
    limits_.while_waiting();
    if (!nudged) send(kModelNudge);
    if (!is_readable(requests_.reader) && !is_readable(answers_.reader))
      fail(kProgramsFault, "hung: it waits for input instead of answering");
  }
  if (char answer; ::read(answers_.reader.get(), &answer, 1) != 1) explain_ending();
}

void ModelProcess::explain_ending() {
  using Ending = ConfinedProcess::Ending;
  const Ending ending = process_->ending();
  if (ending.cause == Ending::stopped) fail(kMachinesFault, "was stopped");
  if (ending.cause == Ending::out_of_time) {
    fail(kProgramsFault,
         fmt::format("{}: it used up its limit of {:g} s of CPU time {}", kOutOfTime,
                     process_->allowance().count(), description_.n ? "for one request" : "to open"));
  }
  // It cannot send this signal to itself.
  if (ending.cause == Ending::signalled && ending.number == SIGKILL) {
    if (const Bytes taken = peak_own_size(); taken > limits_.blameless_size)
      fail(kOutgrown,
           fmt::format("took {} MiB of memory or more, and was killed for lack of it", taken / kMiB));
    fail(kMachinesFault, "was killed from outside, perhaps because the machine ran out of memory");
  }
  const Index signal = ending.cause == Ending::signalled ? ending.number : read_once(window_->signal);
  if (signal == SIGILL)
    fail(kWrongProcessor, "crashed on an illegal instruction: it may be built for another processor");
  fail(kProgramsFault, signal ? describe_crash(signal)
                              : fmt::format("exited with status {} instead of answering", ending.number));
}

void ModelProcess::fail(Code code, std::string_view deed) {
  process_->stop();
  process_->ending();
  Error failure = error(code, "the model {}", deed);
  if (read_once(window_->out_of_memory)) {
    if (code == kProgramsFault) failure.code = kOutgrown;  // another worker may have a higher limit
    failure.message +=
        fmt::format(", after it was refused memory beyond its limit of {} MiB", limits_.memory / kMiB);
  }
  if (const std::string last = output(); !last.empty()) failure.message += ". Its last output: " + last;
  health_ = failure;
  throw Failure(failure);
}

}  // namespace farsolve::sandbox
