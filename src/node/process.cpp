#include "node/process.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "control/etcd/etcd_client.hpp"
#include "control/voter/precedence.hpp"
#include "control/voter/voter.hpp"
#include "core/busy_cores.hpp"
#include "core/data_format.hpp"
#include "core/disk/capped_disk.hpp"
#include "core/disk/data_folder.hpp"
#include "core/disk/folder_disk.hpp"
#include "core/idle_buffers.hpp"
#include "core/memory_limit.hpp"
#include "core/memory_shortage.hpp"
#include "core/runtime/decoy.hpp"
#include "core/runtime/event_loop.hpp"
#include "core/runtime/log.hpp"
#include "core/runtime/memory_ledger.hpp"
#include "core/runtime/restart.hpp"
#include "core/runtime/watchdog.hpp"
#include "diagnostics/examiner.hpp"
#include "job/worker/session/held_factors.hpp"
#include "matrix/models/sandboxed.hpp"
#include "net/hello.hpp"
#include "net/paths/router.hpp"
#include "net/tcp_network.hpp"
#include "net/tls/authority.hpp"
#include "net/tls/expiry.hpp"
#include "node/api/api.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/kernels/split_product.hpp"

namespace farsolve::node {
namespace {

// After which a stop is as good as a crash, which the cluster survives too.
constexpr unsigned kStopTimeoutS = 5;
// So that a disk that passes its test and then fails again does not keep interrupting jobs.
constexpr Seconds kRestAfterDeadDisk{10};
// What uploads at full speed may take beside the parts that arrive: those on their way out, and those that
// wait for the disk.
constexpr Bytes kRoomForUploads = 368 * kMiB;
// What a worker takes beside its ledger while it runs no job.
constexpr Bytes kIdleMemory = 128 * kMiB;

void check_certificate(const NodeConfig& config) {
  constexpr std::chrono::days kNotice{60};
  if (!config.settings.encrypt)
    return spdlog::warn("encrypt is 0: whoever reaches this node's ports is trusted");
  if (config.tls.ca.empty()) {
    throw Failure(error(Code::invalid, "the node's file has no [tls] table; `farsolve init` writes one"));
  }
  const auto left = floor<std::chrono::days>(net::tls::expiry_of(config.tls.certificate) -
                                             std::chrono::system_clock::now());
  if (left < kNotice)
    spdlog::warn("the certificate has {} days left; see `farsolve init --renew`", left.count());
}

// Becomes readable on SIGTERM or SIGINT. A handler, unlike a mask, also covers libraries' earlier threads.
int stop_descriptor() {
  static int ends[2];
  require(::pipe2(ends, O_CLOEXEC) == 0, "a new process can make a pipe");
  const auto on_signal = [](int) {
    ::alarm(kStopTimeoutS);
    std::ignore = ::write(ends[1], "", 1);
  };
  std::signal(SIGTERM, on_signal);
  std::signal(SIGINT, on_signal);
  std::signal(SIGALRM, [](int) { std::_Exit(0); });
  return ends[0];
}

// The system, a voter and an uploading client need some of the machine too.
Bytes memory_of_host() {
  const Bytes machine = Bytes(::sysconf(_SC_PHYS_PAGES)) * ::sysconf(_SC_PAGESIZE);
  return std::min(memory_limit(), machine - std::min(machine / 6, 2 * kGiB));
}

Bytes spendable_memory(const Settings& settings) {
  return settings.memory_mb > 0 ? settings.memory_mb * kMiB : memory_of_host();
}

// Without the pages of files, such as its code and the tiles that it has spilled.
Bytes anonymous_memory() {
  Index size = 0, resident = 0, of_files = 0;
  std::ifstream("/proc/self/statm") >> size >> resident >> of_files;
  return (resident - of_files) * ::sysconf(_SC_PAGESIZE);
}

Bytes size_of_process(bool thorough) {
  if (thorough) release_idle_buffers(), ::malloc_trim(0);
  return anonymous_memory() + matrix::sandboxed_memory();
}

bool leaves_uploads_short(const MemoryLedger& ledger, const Member& self) {
  return ledger.planned() + kIdleMemory + intake_memory(self) + kRoomForUploads > self.memory;
}

// Returns the kernels' speed.
scheduler::Speed set_up_kernels(const Settings& settings) {
  const Index bits = settings.own_kernels == 0 ? 0 : settings.most_vector_bits;
  numeric::use_kernels(
      {.own = numeric::widest_kernels(bits), .split = bits >= 512 && numeric::split::available()});
  if (const Status kernels = numeric::test_kernels(); !kernels) {
    throw Failure(error(Code::failed, "this worker refuses to join: {}", kernels.error().message));
  }
  numeric::use_kernels(numeric::measure_kernels());
  spdlog::info("{}", numeric::describe(numeric::kernels_in_use()));
  const double fp32 = 1e9 * numeric::kernels_in_use().full_rate;
  return {.fp64 = fp32 / 2, .fp32 = fp32};  // a vector holds half as many FP64 numbers
}

// What this worker says of itself when it is examined, short of what changes.
diagnostics::wire::Facts facts_of(const NodeConfig& config) {
  diagnostics::wire::Facts facts;
  facts.set_version(release());
  if (!config.tls.certificate.empty())
    facts.set_certificate_expires_at_s(
        double(net::tls::expiry_of(config.tls.certificate).time_since_epoch().count()));
  return facts;
}

std::unique_ptr<Disk> capped_by_lab(Disk& disk, const NodeConfig& config) {
  const char* const folder = std::getenv(CappedDisk::kFolderVariable);
  return folder ? std::make_unique<CappedDisk>(disk, std::filesystem::path(folder) / config.name) : nullptr;
}

// A worker in the real world. Make and destroy it in a fiber.
class RealWorker {
 public:
  RealWorker(EventLoop& loop, const NodeConfig& config, scheduler::Speed speed)
      : disk_(config.data_dir, config.settings.disk_mb * kMiB),
        capped_disk_(capped_by_lab(disk_, config)),
        network_(net::listen_tcp(loop, config.address, net::tls::Context::between_nodes(config.tls),
                                 {.threads = config.settings.threads,
                                  .site_of = [this](const Address& peer) { return site_of(peer); }})
                     .value()),
        router_(loop, *network_),
        rpc_(loop, router_),
        etcd_(control::connect_to_etcd(loop, config)),
        launcher_(matrix::sandboxed_launcher(config.settings, spendable_memory(config.settings))),
        worker_({loop, capped_disk_ ? *capped_disk_ : disk_, rpc_, *etcd_, launcher_.get(), &router_}, config,
                spendable_memory(config.settings), speed),
        examiner_(worker_.services(), facts_of(config)),
        api_(loop, worker_) {
    disk_.set_cores(config.settings.threads);
    server_.emplace(
        loop, config.api_address, net::tls::Context::for_api(config.tls),
        [this](const HttpRequest& request) { return api_.handle(request); }, config.settings.threads,
        intake_memory(worker_.members().self()) / 2);
    memory_is_short = [this] {
      return leaves_uploads_short(worker_.services().memory, worker_.members().self());
    };
    worker_.services().memory.set_gauge(size_of_process);
    cores_are_busy = CoreMeter(config.settings.threads);
  }
  ~RealWorker() {
    memory_is_short = [] { return false; };
  }

  void leave() {
    server_.reset();
    worker_.leave();
  }
  // Leaves with its disk in order.
  void stop() {
    leave();
    api_.settle_logs();
  }
  void wait_until_disk_is_dead() { worker_.wait_until_disk_is_dead(); }

 private:
  std::string site_of(const Address& peer) const {
    const std::string* site = router_.far_site_of(peer);
    return site ? *site : "";
  }

  FolderDisk disk_;
  std::unique_ptr<Disk> capped_disk_;
  std::unique_ptr<Network> network_;
  net::Router router_;
  Rpc rpc_;
  std::unique_ptr<control::KeyValue> etcd_;
  const std::unique_ptr<matrix::ModelLauncher> launcher_;
  Worker worker_;
  diagnostics::Examiner examiner_;
  Api api_;
  std::optional<HttpServer> server_;
};

// While its disk is dead, a worker is gone as after a crash, with its ports closed.
void keep_worker(std::unique_ptr<RealWorker>& worker, EventLoop& loop, const NodeConfig& config,
                 scheduler::Speed speed) {
  for (bool first = true;; first = false) {
    const Status started = capture([&] {
      FolderDisk disk(config.data_dir, config.settings.disk_mb * kMiB);
      wait_until_disk_works(disk);
      worker = std::make_unique<RealWorker>(loop, config, speed);
    });
    if (first) started.value();
    if (started) {
      spdlog::info("Worker of site {}: nodes reach it on {}, clients on {}", config.site, config.address,
                   config.api_address);
      worker->wait_until_disk_is_dead();
      const Shield shield;
      std::exchange(worker, nullptr)->leave();
    } else {
      spdlog::error("This worker cannot start again yet: {}", started.error().message);
    }
    sleep_for(kRestAfterDeadDisk);
  }
}

void run_worker(const NodeConfig& config) {
  // A worker that holds little, or whose models hold much, is not the kernel's next victim.
  keep_decoy([much = memory_of_host() / 2] {
    if (anonymous_memory() > much && matrix::sandboxed_memory() < much / 8) restart_for_memory();
  });
  const int stop = stop_descriptor();
  allow_restarts();
  const scheduler::Speed speed = set_up_kernels(config.settings);
  EventLoop loop(config.settings.threads, Seconds(config.settings.hang_timeout_s));
  feed_watchdog(loop);
  net::tls::stop_at_expiry(loop, config.tls.certificate);
  std::unique_ptr<RealWorker> worker;
  std::optional<Scope> keeper;
  Status outcome;
  block_on(loop, [&] {
    keeper.emplace().spawn([&] {
      outcome = capture([&] { keep_worker(worker, loop, config, speed); });
      ::raise(SIGTERM);
    });
  });

  for (char byte = 0; ::read(stop, &byte, 1) != 1;) continue;
  spdlog::info("Stopping");
  block_on(loop, [&] {
    forbid_restarts();
    keeper.reset();
    if (worker) worker->stop();
    worker.reset();
  });
  outcome.value();
}

}  // namespace

std::string release() {
  return fmt::format("{} (protocol {}, data format {})", kRelease, net::ProtocolVersion().current,
                     kDataFormat);
}

Status run(const NodeConfig& config) {
  start_node_log(config.name, config.site);
  if (config.role == Role::voter) control::take_precedence();
  const Status outcome = capture([&] {
    check_certificate(config);
    claim_data_folder(config.data_dir).value();
    config.role == Role::voter ? control::run_voter(config).value() : run_worker(config);
    spdlog::info("Stopped");
  });
  if (outcome) {
    // gRPC's threads may still be at work, and the libraries' exit handlers would free what they use.
    spdlog::default_logger()->flush();
    std::fflush(nullptr);
    ::_exit(0);
  }
  spdlog::critical("{}", outcome.error().message);
  return outcome;
}

}  // namespace farsolve::node
