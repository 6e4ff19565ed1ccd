#include "diagnostics/examiner.hpp"

#include <random>

#include "core/api/parts.hpp"
#include "diagnostics/quantile.hpp"
#include "diagnostics/tcp_settings.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/kernels/kernels.hpp"

namespace farsolve::diagnostics {
namespace {

constexpr double kLongestS = 3;
constexpr Index kMostAddresses = 32, kMostBlocks = 8;
constexpr Seconds kTimeout{5};
constexpr Index kPings = 4;
// Messages grow for as long as they arrive within this time.
constexpr Seconds kPrompt{0.3};
constexpr Bytes kFirstMessage = 64 * kKiB, kLargestMessage = 2 * kMiB;
constexpr Index kMessagesInFlight = 12, kPutsInFlight = 2;
constexpr char kTestFile[] = "checkup";
constexpr Index kSyncs = 3;
constexpr Bytes kShareOfFreeDisk = 16;

Seconds length_of(double seconds) { return Seconds(seconds > 0 ? std::min(seconds, kLongestS) : 0); }

void limit(Index count, Index most) {
  if (count < 1 || count > most) throw Failure(error(Code::invalid, "that is too much to measure"));
}

// Which no link or disk can compress.
Buffer noise(Bytes size) {
  const Buffer bytes = Buffer::allocate(size);
  offload(Lane::io, [&] { std::ranges::generate(bytes.as<std::uint64_t>(), std::mt19937_64()); });
  return bytes;
}

template <class T>
numeric::Matrix<T> filled(Index rows, Index cols) {
  const numeric::Matrix<T> a(rows, cols);
  offload(Lane::compute, [&] {
    for (Index i = 0; i < rows * cols; ++i) a.data[i] = T(1) / T(3 + i % 251);
  });
  return a;
}

// Of one thread, on the update of a tile.
template <class T>
double flops_per_s(numeric::Multiplication how, Index threads, Seconds length) {
  constexpr Index kRows = 2048, kWidth = 512;
  const auto multipliers = filled<T>(kRows, kWidth), winners = filled<T>(kWidth, kWidth);
  double sum = 0;
  for_each_index(threads, threads, [&](Index) {
    const auto tile = filled<T>(kRows, kWidth);
    const Instant began = now();
    double flops = 0;
    do {
      offload(Lane::compute, [&] { numeric::subtract_product<T>(tile, how, multipliers, winners); });
      flops += 2 * kRows * kWidth * kWidth;
    } while (now() - began < length);
    sum += flops / (now() - began).count();
  }).value();
  return sum / double(threads);
}

wire::Moved moved(Bytes bytes, Instant began) {
  wire::Moved reply;
  reply.set_bytes(bytes);
  reply.set_seconds((now() - began).count());
  return reply;
}

}  // namespace

Examiner::Examiner(job::Services services, wire::Facts facts)
    : services_(services), facts_(std::move(facts)) {
  registrations_.push_back(
      services.rpc.serve<wire::Ping, wire::Pong>([](const auto&, Buffer) { return With<wire::Pong>(); }));
  registrations_.push_back(services.rpc.serve<wire::GetFacts, wire::Facts>(
      [this](const auto&, Buffer) { return With<wire::Facts>{present_facts()}; }));
  // Pings disturb nothing, and must not wait for those that go to a dead link.
  registrations_.push_back(services.rpc.serve<wire::TimeRoundTrips, wire::RoundTrips>(
      [this](const auto& request, Buffer) { return With{time_round_trips(request)}; }));
  serve(&Examiner::time_kernels);
  serve(&Examiner::time_transfers);
  serve(&Examiner::time_puts);
  serve(&Examiner::time_disk);
}

template <class Request, class Reply>
void Examiner::serve(Reply (Examiner::*measure)(const Request&)) {
  registrations_.push_back(services_.rpc.serve<Request, Reply>([=, this](const Request& request, Buffer) {
    const auto permit = turn_.acquire();
    return With<Reply>{(this->*measure)(request)};
  }));
}

wire::KernelRates Examiner::time_kernels(const wire::TimeKernels& request) {
  using enum numeric::Multiplication;
  const Index threads = services_.settings.threads;
  const Seconds length = length_of(request.seconds());
  wire::KernelRates rates;
  if (length > Seconds(0)) {
    rates.set_fp64(flops_per_s<double>(full, threads, length));
    rates.set_fp32(flops_per_s<float>(full, threads, length));
    rates.set_split(numeric::kernels_in_use().gains_from_splitting()
                        ? flops_per_s<float>(split, threads, length)
                        : rates.fp32());
  }
  if (!request.self_test()) return rates;
  offload(Lane::compute, [&] {
    const Status tested = numeric::test_kernels();
    if (!tested) rates.set_self_test_failure(tested.error().message);
  });
  return rates;
}

wire::RoundTrips Examiner::time_round_trips(const wire::TimeRoundTrips& request) {
  limit(request.addresses_size(), kMostAddresses);
  wire::RoundTrips reply;
  reply.mutable_seconds()->Resize(request.addresses_size(), 0);
  for_each_index(request.addresses_size(), kMostAddresses, [&](Index i) {
    for (Index ping = 0; ping < kPings; ++ping) {
      const Instant began = now();
      if (!services_.rpc.call<wire::Pong>(request.addresses(i), wire::Ping(), kTimeout)) return;
      const double took_s = (now() - began).count();
      reply.set_seconds(i, ping == 0 ? took_s : std::min(reply.seconds(i), took_s));
    }
  }).value();
  return reply;
}

// The first third is not counted: connections start slowly.
wire::Moved Examiner::time_transfers(const wire::TimeTransfers& request) {
  limit(request.addresses_size(), kMostAddresses);
  const Buffer payload = noise(kLargestMessage);
  const Seconds length = length_of(request.seconds());
  const Instant began = now();
  Instant counted_from = began;
  Bytes sent = 0, uncounted = 0;
  const Index streams = round_up(kMessagesInFlight, request.addresses_size());
  for_each_index(streams, streams, [&](Index stream) {
    const Address& to = request.addresses(stream % request.addresses_size());
    Bytes size = kFirstMessage;
    do {
      const Instant start = now();
      services_.rpc.call<wire::Pong>(to, wire::Ping(), kTimeout, payload.slice(0, size)).value();
      sent += size;
      if (now() - began < length / 3 && sent < request.most_bytes() / 3)
        counted_from = now(), uncounted = sent;
      if (now() - start < kPrompt) size = std::min(4 * size, kLargestMessage);
    } while (now() - began < length && sent < request.most_bytes());
  }).value();
  return moved(sent - uncounted, counted_from);
}

wire::Moved Examiner::time_puts(const wire::TimePuts& request) {
  limit(request.blocks(), kMostBlocks);
  limit(request.block_bytes(), kMaxPartBytes);
  const Buffer block = noise(round_up(request.block_bytes(), kPageSize));
  const Instant began = now();
  Bytes stored = 0;
  for_each_index(request.blocks(), kPutsInFlight, [&](Index i) {
    if (now() - began > Seconds(kLongestS)) return;
    store::BlockId id{bucket_name("rehearsal", request.bucket()), request.first_index() + i, {}};
    offload(Lane::io, [&] { id.digest = sha256(block.view()); });
    services_.store.put(id, block, {}, services_.directory.self().name).value();
    stored += block.size();
  }).value();
  return moved(stored, began);
}

wire::DiskRates Examiner::time_disk(const wire::TimeDisk& request) {
  Disk& disk = services_.disk;
  const auto seconds_to_store = [&](Bytes size) {
    const Buffer bytes = noise(size);
    const Instant began = now();
    disk.write(kTestFile, 0, {bytes}, Reuse::rarely).value();
    disk.sync(kTestFile).value();
    return (now() - began).count();
  };
  wire::DiskRates rates;
  const Status tested = capture([&] {
    std::vector<double> syncs;
    while (std::ssize(syncs) < kSyncs) syncs.push_back(seconds_to_store(kPageSize));
    rates.set_sync_s(quantile(syncs, 0.5));
    const Bytes mebibytes =
        std::min({request.bytes(), kMaxPartBytes, disk.space().free / kShareOfFreeDisk}) / kMiB;
    if (mebibytes > 0) rates.set_bytes_per_s(double(mebibytes * kMiB) / seconds_to_store(mebibytes * kMiB));
  });
  std::ignore = disk.remove(kTestFile);  // or else the next test does
  if (!tested) rates.set_failure(tested.error().message);
  return rates;
}

wire::Facts Examiner::present_facts() const {
  wire::Facts facts = facts_;
  offload(Lane::io, [&] {
    for (const std::string& setting : poor_tcp_settings()) facts.add_poor_tcp_settings(setting);
  });
  for (const std::string& assignment : assignments_of(services_.settings)) facts.add_settings(assignment);
  const Disk::Space space = services_.disk.space();
  facts.set_disk_total(space.total);
  facts.set_disk_available(space.free + services_.store.usage().evictable);
  facts.set_rounding(numeric::kernels_in_use().rounding);
  facts.set_unix_time_s(services_.runtime.unix_time_s());
  return facts;
}

}  // namespace farsolve::diagnostics
