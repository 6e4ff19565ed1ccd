#include "matrix/models/sandboxed.hpp"

#include <spdlog/spdlog.h>

#include <atomic>
#include <fstream>
#include <map>
#include <mutex>

#include "core/digest.hpp"
#include "core/runtime/compute_lane.hpp"
#include "core/runtime/hang_detector.hpp"
#include "matrix/models/model_files.hpp"
#include "sandbox/model_process.hpp"

namespace farsolve::matrix {
namespace {

constexpr Index kMemoryPerModel = 4;
constexpr Bytes kLeastModelMemory = 256 * kMiB, kMostModelMemory = 4 * kGiB;
constexpr Bytes kUsualGrowth = 32 * kMiB;  // of a process, beyond what its trial has taken

constexpr Index kRequestsPerMeasurement = 1024;
// For so long a model may keep other jobs from a compute thread. Then it shares the cores with them.
constexpr Seconds kLongestTurn{0.3};

std::atomic<Bytes> memory_of_all = 0;

template <class Call>
auto in_sandbox(const Call& call) {
  const HangDetector::Excuse since_the_sandbox_has_limits;
  auto outcome = call();
  if (outcome) return std::move(outcome).value();
  const Code code = outcome.error().code;
  throw ModelFailure(code == sandbox::kProgramsFault    ? pb::ModelFault::PROGRAM
                     : code == sandbox::kWrongProcessor ? pb::ModelFault::PROCESSOR
                     : code == sandbox::kOutgrown       ? pb::ModelFault::MEMORY
                                                        : pb::ModelFault::MACHINE,
                     outcome.error().message);
}

// Its maker, whose approximate reciprocals differ from another's, and its instructions.
std::uint64_t this_processor() {
  std::ifstream cpus("/proc/cpuinfo");
  std::string traits;
  for (std::string line; std::getline(cpus, line) && !line.empty();) {
    for (const char* name : {"vendor_id", "flags", "CPU implementer", "Features"}) {
      if (line.starts_with(name)) traits += line;
    }
  }
  return checksum(traits) | 1;
}

struct SealedFile {
  Buffer original;  // so that no other file gets its address
  std::shared_ptr<const sandbox::ModelFiles> sealed;
};

class SandboxedProcess final : public ModelProcess {
 public:
  SandboxedProcess(std::shared_ptr<SealedFile> file, double parameter, const sandbox::Limits& limits)
      : file_(std::move(file)),
        process_(
            in_sandbox([&] { return sandbox::ModelProcess::start(*file_->sealed, parameter, limits); })) {}
  ~SandboxedProcess() override { memory_of_all -= counted_; }

  Description description() const override {
    const auto [n, dtype, has_points, rhs_count] = process_->description();
    return {n, dtype, has_points, rhs_count};
  }
  std::vector<double> points() override {
    return in_sandbox([&] { return process_->points(); });
  }
  void rhs(Indices rows, std::span<double> out) override {
    count_memory();
    in_sandbox([&] { return process_->rhs(rows, out); });
  }
  void fill(Indices rows, Indices cols, std::span<double> out) override {
    count_memory();
    in_sandbox([&] { return process_->fill(rows, cols, out); });
  }
  std::span<const double> peek(Indices rows, Indices cols) override {
    count_memory();
    return in_sandbox([&] { return process_->peek(rows, cols); });
  }
  void stop() override { process_->stop(); }
  Seconds cpu_time() const override { return process_->cpu_time(); }
  Bytes memory() const override { return process_->peak_own_size(); }
  std::string output() const override { return process_->output(); }

 private:
  void count_memory() {
    if (requests_++ % kRequestsPerMeasurement != 0) return;
    const Bytes before = std::exchange(counted_, process_->resident_size());
    memory_of_all += counted_ - before;
  }

  const std::shared_ptr<SealedFile> file_;
  const std::unique_ptr<sandbox::ModelProcess> process_;
  Index requests_ = 0;
  Bytes counted_ = 0;
};

class SandboxedLauncher final : public ModelLauncher {
 public:
  SandboxedLauncher(sandbox::Limits limits, Bytes workers_memory)
      : limits_(limits), workers_memory_(workers_memory) {}

  std::uint64_t processor() const override { return processor_; }
  Bytes memory_limit() const override { return limits_.memory; }
  std::unique_ptr<ModelProcess> start(const Buffer& program, const Buffer& data, double parameter,
                                      Allowance allowance,
                                      const std::atomic<bool>& is_stopped) const override {
    sandbox::Limits limits = limits_;
    const Bytes room = memory_for_processes(workers_memory_, program.size() + data.size());
    limits.memory = std::min(limits.memory, std::max(kLeastModelMemory, room));
    limits.blameless_size =
        allowance.is_enforced ? std::min(allowance.bytes, kUsualGrowth) : allowance.bytes + kUsualGrowth;
    if (allowance.is_enforced) limits.most_own_size = allowance.bytes;
    limits.while_waiting = [&is_stopped] {
      if (is_stopped) throw Failure(error(sandbox::kMachinesFault, "the model was stopped"));
      ComputeLane::end_turn_after(kLongestTurn);
    };
    return std::make_unique<SandboxedProcess>(seal(program, data), parameter, limits);
  }

 private:
  // Once for all threads and parameters.
  std::shared_ptr<SealedFile> seal(const Buffer& program, const Buffer& data) const {
    const std::lock_guard lock(mutex_);
    std::erase_if(files_, [](const auto& file) { return file.second.expired(); });
    std::weak_ptr<SealedFile>& listed = files_[{program.data(), program.size()}];
    if (const auto file = listed.lock()) return file;
    const auto file = std::make_shared<SealedFile>(SealedFile{
        program, in_sandbox([&] { return sandbox::ModelFiles::hold(program.view(), data.view()); })});
    return listed = file, file;
  }

  const sandbox::Limits limits_;
  const Bytes workers_memory_;
  const std::uint64_t processor_ = this_processor();
  mutable std::mutex mutex_;
  mutable std::map<std::pair<const std::byte*, Bytes>, std::weak_ptr<SealedFile>> files_;
};

}  // namespace

Bytes sandboxed_memory() { return memory_of_all; }

std::unique_ptr<ModelLauncher> sandboxed_launcher(const Settings& settings, Bytes memory) {
  if (settings.run_models == 0) return nullptr;
  if (const Status available = sandbox::availability(); !available) {
    spdlog::warn("This worker runs no models: {}", available.error().message);
    return nullptr;
  }
  const Bytes usual =
      std::clamp(memory / kMemoryPerModel / settings.threads, kLeastModelMemory, kMostModelMemory);
  return std::make_unique<SandboxedLauncher>(
      sandbox::Limits{settings.model_memory_mb > 0 ? settings.model_memory_mb * kMiB : usual,
                      Seconds(settings.model_open_cpu_s), Seconds(settings.model_request_cpu_s)},
      memory);
}

}  // namespace farsolve::matrix
