#include <grpc/support/cpu.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <chrono>
#include <cstdlib>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "control/etcd/etcd_transport.hpp"

// gRPC starts a thread for each core that it counts, up to 32, and has no setting for it. These two take the
// place of the library's own, since we make only a few calls a second.
unsigned gpr_cpu_num_cores() { return 1; }
unsigned gpr_cpu_current_cpu() { return 0; }

namespace farsolve::control {
namespace {

// Names are looked up as by the rest of the node. gRPC's own resolver asks DNS even for a name in /etc/hosts,
// and when DNS refuses, it can spin for ever on a socket that it has closed. Set before any thread starts.
[[maybe_unused]] const int kUsesSystemResolver = setenv("GRPC_DNS_RESOLVER", "native", 1);

using Clock = std::chrono::steady_clock;
constexpr std::chrono::milliseconds kTendEvery{1000};

gpr_timespec in(std::chrono::milliseconds delay) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_millis(delay.count(), GPR_TIMESPAN));
}

std::shared_ptr<grpc::ChannelCredentials> for_grpc(const Credentials& own) {
  if (own.ca.empty()) return grpc::InsecureChannelCredentials();
  return grpc::SslCredentials(
      {.pem_root_certs = own.ca, .pem_private_key = own.key, .pem_cert_chain = own.certificate});
}

std::shared_ptr<grpc::Channel> dial(const Address& address, const Credentials& own) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(256 * kMiB);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  // A fixed window, since measuring one wakes the voter again after every reply.
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 4 * kMiB);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);  // so that dialling again really does
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1000);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 4000);  // despite its name, the time to connect
  return grpc::CreateCustomChannel("dns:///" + address, for_grpc(own), arguments);
}

Result<std::string> reply_of(const grpc::Status& status, const grpc::ByteBuffer& bytes) {
  if (!status.ok()) {
    const bool hopeless = status.error_code() == grpc::StatusCode::INVALID_ARGUMENT;
    return Error{hopeless ? Code::invalid : Code::unavailable, status.error_message()};
  }
  std::vector<grpc::Slice> slices;
  (void)bytes.Dump(&slices);  // fails only if there are none
  std::string reply;
  for (const auto& slice : slices) reply.append(reinterpret_cast<const char*>(slice.begin()), slice.size());
  return reply;
}

class GrpcTransport final : public EtcdTransport {
 public:
  GrpcTransport(Runtime& runtime, Credentials own) : runtime_(runtime), own_(std::move(own)) {}

  ~GrpcTransport() override {
    {
      const std::lock_guard lock(mutex_);
      for (PendingCall* pending : pending_calls_) pending->context.TryCancel();
    }
    completions_.Shutdown();
    thread_.join();
  }

  void start(const EtcdCall& call, Done done) override {
    const std::lock_guard lock(mutex_);
    auto& channel = channels_[call.to];
    if (!channel) channel = dial(call.to, own_);

    const auto timeout = std::chrono::duration_cast<std::chrono::milliseconds>(call.timeout);
    auto* pending = new PendingCall{
        .to = call.to, .channel = channel, .deadline = Clock::now() + timeout, .done = std::move(done)};
    pending_calls_.insert(pending);
    pending->context.set_deadline(in(timeout));
    if (call.needs_leader) pending->context.AddMetadata("hasleader", "true");
    const grpc::Slice request(call.request);
    pending->reader = grpc::GenericStub(channel).PrepareUnaryCall(
        &pending->context, call.method, grpc::ByteBuffer(&request, 1), &completions_);
    pending->reader->StartCall();
    pending->reader->Finish(&pending->reply, &pending->status, pending);
  }

 private:
  struct PendingCall {
    Address to;
    std::shared_ptr<grpc::Channel> channel;
    Clock::time_point deadline;
    Done done;
    grpc::ClientContext context{};
    std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader{};
    grpc::ByteBuffer reply{};
    grpc::Status status{};
  };

  void complete_calls() {
    void* tag = nullptr;
    bool ok = false;
    for (Clock::time_point tend_at = Clock::now() + kTendEvery;;) {
      const auto event = completions_.AsyncNext(
          &tag, &ok, in(std::chrono::ceil<std::chrono::milliseconds>(tend_at - Clock::now())));
      if (event == grpc::CompletionQueue::SHUTDOWN) return;
      if (Clock::now() >= tend_at) tend(), tend_at = Clock::now() + kTendEvery;
      if (event == grpc::CompletionQueue::TIMEOUT) continue;
      const std::unique_ptr<PendingCall> pending(static_cast<PendingCall*>(tag));
      retire(*pending);
      runtime_.post([done = std::move(pending->done), reply = reply_of(pending->status, pending->reply)] {
        done(reply);
      });
    }
  }

  // gRPC's timers sleep by the wall clock, and are late by as much as that is set back. This does their work.
  void tend() {
    const std::lock_guard lock(mutex_);
    for (PendingCall* pending : pending_calls_) {
      if (Clock::now() > pending->deadline) pending->context.TryCancel();
    }
    for (const auto& [address, channel] : channels_) {
      if (channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE)
        grpc::experimental::ChannelResetConnectionBackoff(channel.get());
    }
  }

  // After a partition, TCP's back-off can keep a connection silent for minutes. So a silent one is dropped.
  void retire(PendingCall& pending) {
    const std::lock_guard lock(mutex_);
    pending_calls_.erase(&pending);
    const bool silent =
        pending.status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED ||
        (pending.status.error_code() == grpc::StatusCode::CANCELLED && Clock::now() > pending.deadline);
    const auto current = channels_.find(pending.to);
    if (silent && current != channels_.end() && current->second == pending.channel) channels_.erase(current);
  }

  Runtime& runtime_;
  const Credentials own_;
  std::mutex mutex_;
  std::map<Address, std::shared_ptr<grpc::Channel>> channels_;
  std::set<PendingCall*> pending_calls_;
  grpc::CompletionQueue completions_;
  std::thread thread_{[this] { complete_calls(); }};
};

}  // namespace

std::unique_ptr<EtcdTransport> make_grpc_transport(Runtime& runtime, const Credentials& own) {
  return std::make_unique<GrpcTransport>(runtime, own);
}

}  // namespace farsolve::control
