#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/api/dtype.hpp"
#include "sandbox/descriptor.hpp"

struct ModelWindow;

// A user's model, running where it can harm nothing. Every call blocks, so make it off the loop.
// blame.hpp says what the codes of its errors mean.
namespace farsolve::sandbox {

class ConfinedProcess;

// Whether this machine can set the sandbox up, and if not, why. It takes a millisecond.
Status availability();

// Times are the program's own CPU time, so neither a pause nor a busy machine counts.
struct Limits {
  Bytes memory = kGiB;  // of address space, beside its data
  Seconds to_open{120};
  Seconds for_request{30};
  // Called by the thread that waits for an answer: at once, and then five times a second.
  std::function<void()> while_waiting = [] {};
  // Of its own resident memory: beyond the first it shares the blame if it is killed, and beyond the second
  // it is killed.
  Bytes blameless_size = std::numeric_limits<Bytes>::max();
  std::optional<Bytes> most_own_size = {};
};

// A program and its data, sealed in memory. Any number of processes share them, whatever their parameters.
class ModelFiles {
 public:
  static Result<std::shared_ptr<const ModelFiles>> hold(std::string_view program, std::string_view data);

 private:
  friend class ModelProcess;

  Descriptor program_, data_;
  Bytes data_size_ = 0;
};

// What a model says of itself.
struct Description {
  static constexpr Index kLargestN = 100'000'000, kMostRhs = 100'000;

  Index n = 0;
  Dtype dtype = pb::FLOAT64;  // of A and b
  bool has_points = false;
  Index rhs_count = 0;  // 0 if it computes no b

  bool operator==(const Description&) const = default;
};

// One thread at a time may use it, and that may be any. After a failure the process is gone, and every call
// returns that failure.
class ModelProcess {
 public:
  using Indices = std::span<const Index>;  // each under n, in any order

  // A request of this many numbers stays in a core's cache, and is long beside the cost of asking.
  static constexpr Index kGoodNumbers = 1 << 16;
  static constexpr Index kMostNumbers = 1 << 19, kMostIndices = 1 << 16;

  // Returns when the model has opened.
  static Result<std::unique_ptr<ModelProcess>> start(const ModelFiles& files, double parameter,
                                                     const Limits& limits = {});
  ~ModelProcess();

  const Description& description() const { return description_; }

  // These three take any size, and give only finite numbers.
  // A[rows, cols], row after row. Rows lie `stride` numbers apart in `out`, or if that is 0, end to end.
  Status fill(Indices rows, Indices cols, std::span<double> out, Index stride = 0);
  // b[rows, :], row after row.
  Status rhs(Indices rows, std::span<double> out);
  // x, y and z of each unknown, or nothing.
  Result<std::vector<double>> points();

  // A[rows, cols] where the program wrote it, until the next call. That spares fill()'s copy. There may be
  // kMostIndices each way, and kMostNumbers. They are not checked, and a hostile program can still change
  // them: use them only for sums, and if one is not finite, let fill() say why.
  Result<std::span<const double>> peek(Indices rows, Indices cols);

  // From any thread. Ends the process, and with it the call that is under way.
  void stop();
  Seconds cpu_time() const;
  Bytes resident_size() const;
  // The most that it has been seen to have, without its program and data.
  Bytes peak_own_size() const;
  std::string output() const;

 private:
  struct Unmap {
    void operator()(ModelWindow* window) const;
  };

  ModelProcess(const ModelFiles& files, double parameter, const Limits& limits);
  void read_description();
  const double* ask(char request, Index numbers, Indices rows, Indices cols = {});
  void ask_by_rows(char request, std::string_view name, Indices rows, Index at_once, std::span<double> out);
  void send(char request);
  void await_answer();
  [[noreturn]] void explain_ending();
  [[noreturn]] void fail(Code code, std::string_view deed);

  const Limits limits_;
  Pipe requests_, answers_;
  std::unique_ptr<ModelWindow, Unmap> window_;
  std::unique_ptr<ConfinedProcess> process_;
  Description description_;
  Status health_;
};

}  // namespace farsolve::sandbox
