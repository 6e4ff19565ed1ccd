// The store's costs on real threads, sockets and disks, with all workers in one process.
//   store_bench FOLDER [WORKERS=16] [BLOCKS=256] [BLOCK_KIB=8192]
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>
#include <thread>

#include "bench/stopwatch.hpp"
#include "core/disk/folder_disk.hpp"
#include "core/probe.hpp"
#include "net/tcp_network.hpp"
#include "store/coding/erasure.hpp"
#include "store/store.hpp"

namespace farsolve::store {
namespace {

using bench::seconds_of;

constexpr Index kSites = 4;

Buffer random_bytes(Bytes size) {
  const Buffer bytes = Buffer::allocate(size);
  std::ranges::generate(bytes.as<std::uint64_t>(), std::mt19937_64(1));
  return bytes;
}

void time_the_code() {
  const Buffer block = random_bytes(16 * kMiB);
  for (const auto& [needed, count] : {std::pair(8, 14), {31, 62}, {121, 254}, {469, 998}}) {
    std::vector<int> numbers(count);
    std::iota(numbers.begin(), numbers.end(), 0);
    std::vector<Buffer> fragments = encode(block, needed, numbers);
    std::map<int, Buffer> last;
    for (int i = count - needed; i < count; ++i) last[i] = fragments[i];
    const double encode_s = seconds_of([&, k = needed] { encode(block, k, numbers); }, 5);
    const double decode_s = seconds_of([&] { decode(last, block.size()); }, 5);
    fmt::print("{} of {}: encode {:.2f} GB/s, worst decode {:.2f} GB/s\n", needed, count,
               double(block.size()) / encode_s / 1e9, double(block.size()) / decode_s / 1e9);
  }
}

class Worker final : public Directory {
 public:
  Worker(const std::filesystem::path& folder, std::vector<Member>& members, Index index)
      : members_(members), index_(index), disk_(folder / members[index].name) {
    run([&] {
      network_ = net::listen_tcp(loop_, "127.0.0.1:0", {}).value();
      members[index].address = network_->address();
      rpc_.emplace(loop_, *network_);
    });
  }
  ~Worker() override {
    run([&] {
      store.reset();
      rpc_.reset();
      network_.reset();
    });
  }

  const Member& self() const override { return members_[index_]; }
  std::vector<Member> workers() const override { return members_; }
  const std::vector<std::string>& sites() const override { return sites_; }

  void run(const std::function<void()>& body) { block_on(loop_, body); }
  void reopen() { store.emplace(loop_, *rpc_, disk_, *this, Settings{}).open().value(); }

  std::optional<Store> store;

 private:
  const std::vector<Member>& members_;
  const Index index_;
  const std::vector<std::string> sites_;
  EventLoop loop_;
  FolderDisk disk_;
  std::unique_ptr<Network> network_;
  std::optional<Rpc> rpc_;
};

struct Bench {
  // Times `body` on all live workers at once.
  double on_each(const std::function<void(Worker&, Index)>& body) {
    return seconds_of([&] {
      std::vector<std::jthread> threads;
      for (Index i = 0; i < std::ssize(workers); ++i) {
        if (members[i].live) threads.emplace_back([&, i] { workers[i].run([&] { body(workers[i], i); }); });
      }
    });
  }

  // Every block has the same bytes, which the store does not notice.
  void for_blocks(const char* what, Index takers, const std::function<void(Store&, const BlockId&)>& body) {
    const double seconds = on_each([&](Worker& worker, Index first) {
      for_each_index(ceil_div(blocks - first, takers), 8, [&](Index i) {
        body(*worker.store, {"matrix", first + i * takers, digest});
      }).value();
    });
    fmt::print("{}: {:.2f} s, {:.0f} MB/s\n", what, seconds, double(blocks * bytes.size()) / seconds / 1e6);
  }

  void inventory() {
    std::vector<Holding> held;
    const double seconds =
        seconds_of([&] { workers[0].run([&] { held = workers[0].store->inventory("matrix").value(); }); });
    double wan_bytes = 0;
    for (const Holding& holding : held) wan_bytes += double(holding.wan_bytes);
    fmt::print("inventory: {:.3f} s, {} blocks, {} protected, WAN {:.2f} x\n", seconds, held.size(),
               std::ranges::count(held, true, &Holding::protected_fully),
               wan_bytes / double(blocks * bytes.size()));
  }

  void run(const std::filesystem::path& folder, Index count) {
    for (Index i = 0; i < count; ++i) {
      members.push_back({.name = fmt::format("w{:04}", i), .site = fmt::format("site{}", i % kSites)});
    }
    for (Index i = 0; i < count; ++i) workers.emplace_back(folder, members, i);
    on_each([](Worker& worker, Index) { worker.reopen(); });
    for_blocks("put", count, [&](Store& store, const BlockId& id) { store.put(id, bytes).value(); });
    on_each([](Worker&, Index) { sleep_for(Seconds(3)); });
    for (const auto& [name, passes] : probe_counts()) fmt::print("{}: {} times\n", name, passes);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("peak memory: {} MB a worker\n", usage.ru_maxrss / 1000 / count);
    const double open_s = on_each([](Worker& worker, Index) { worker.reopen(); });
    const Usage held = workers[0].store->usage();
    fmt::print("open: {:.2f} s with {} pieces a worker, stored {:.2f} x\n", open_s, held.pieces,
               double(held.stored * count) / double(blocks * bytes.size()));
    inventory();
    const auto get = [](Store& store, const BlockId& id) { store.get(id).value(); };
    for_blocks("get from anywhere", count, get);

    const Index majority = count / 2 + 1;
    for (Index i = majority; i < count; ++i) {
      workers[i].run([&] { workers[i].store.reset(); });
      members[i].live = false;
    }
    inventory();
    for_blocks("get with a minority gone", majority, get);
    const std::vector<Digest> digests(blocks, digest);
    const auto protect = [&] { workers[0].store->protect("matrix", digests).value(); };
    fmt::print("protect again: {:.2f} s\n", seconds_of([&] { workers[0].run(protect); }));
  }

  Index blocks;
  Buffer bytes;
  Digest digest = sha256(bytes.view());
  std::vector<Member> members;
  std::deque<Worker> workers;
};

}  // namespace
}  // namespace farsolve::store

int main(int argc, char** argv) {
  using namespace farsolve;
  if (argc < 2 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: store_bench NEW_FOLDER [WORKERS] [BLOCKS] [BLOCK_KIB]\n");
    return 2;
  }
  const auto argument = [&](int i, Index usual) { return i < argc ? std::stol(argv[i]) : usual; };
  spdlog::set_level(spdlog::level::warn);
  store::time_the_code();
  store::Bench{argument(3, 256), store::random_bytes(argument(4, 8192) * kKiB)}.run(argv[1], argument(2, 16));
  std::filesystem::remove_all(argv[1]);
}
