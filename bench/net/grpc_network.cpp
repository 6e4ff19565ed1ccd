#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <cstring>
#include <deque>
#include <map>
#include <mutex>

#include "bench/net/rivals.hpp"
#include "core/address.hpp"

namespace farsolve::rivals {
namespace {

constexpr int kMaxMessageBytes = 256 * kMiB;

// Lends the payload to gRPC without a copy.
grpc::ByteBuffer message_of(const Address& from, const Packet& packet) {
  std::vector<grpc::Slice> slices{grpc::Slice(head_of(from, packet))};
  if (!packet.payload.empty()) {
    const auto release = [](void* owner) { delete static_cast<Buffer*>(owner); };
    slices.emplace_back(packet.payload.data(), packet.payload.size(), +release, new Buffer(packet.payload));
  }
  return {slices.data(), slices.size()};
}

class Outbound final : public grpc::ClientBidiReactor<grpc::ByteBuffer, grpc::ByteBuffer> {
 public:
  Outbound(const Address& to, bool tls) : stub_(dial(to, tls)) {
    context_.set_wait_for_ready(true);
    stub_.PrepareBidiStreamingCall(&context_, "/farsolve.Network/Packets", {}, this);
    AddHold();
    StartCall();
  }

  void send(grpc::ByteBuffer message) {
    std::unique_lock lock(mutex_);
    queue_.push_back(std::move(message));
    if (queue_.size() == 1) write_next(lock);
  }

  // It deletes itself once gRPC has let go.
  void close() { context_.TryCancel(), RemoveHold(); }

 private:
  static std::shared_ptr<grpc::Channel> dial(const Address& to, bool tls) {
    grpc::ChannelArguments arguments;
    arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);  // a connection of its own
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
    if (tls) arguments.SetSslTargetNameOverride("localhost");
    return grpc::CreateCustomChannel(
        "ipv4:" + to,
        tls ? grpc::SslCredentials(
                  {.pem_root_certs = identity().certificate, .pem_private_key = {}, .pem_cert_chain = {}})
            : grpc::InsecureChannelCredentials(),
        arguments);
  }

  void write_next(std::unique_lock<std::mutex>& lock) {
    grpc::WriteOptions options;
    if (queue_.size() > 1) options.set_buffer_hint();
    const grpc::ByteBuffer* message = &queue_.front();
    lock.unlock();
    StartWrite(message, options);
  }

  void OnWriteDone(bool ok) override {
    std::unique_lock lock(mutex_);
    queue_.pop_front();
    if (ok && !queue_.empty()) write_next(lock);
  }

  void OnDone(const grpc::Status&) override { delete this; }

  grpc::GenericStub stub_;
  grpc::ClientContext context_;
  std::mutex mutex_;
  std::deque<grpc::ByteBuffer> queue_;
};

class Inbound final : public grpc::ServerGenericBidiReactor {
 public:
  Inbound(EventLoop& loop, std::shared_ptr<Network::Receiver> receiver)
      : loop_(loop), receiver_(std::move(receiver)) {
    StartRead(&message_);
  }

 private:
  // The kernels need a payload in one aligned piece, so it is copied out of gRPC's slices.
  void OnReadDone(bool ok) override {
    if (!ok) return Finish(grpc::Status::OK);
    std::vector<grpc::Slice> slices;
    (void)message_.Dump(&slices);
    std::size_t slice = 0, offset = 0;
    const auto take = [&](void* into, std::size_t size) {
      for (std::size_t done = 0; done < size;) {
        const std::size_t count = std::min(size - done, slices[slice].size() - offset);
        std::memcpy(static_cast<char*>(into) + done, slices[slice].begin() + offset, count);
        done += count, offset += count;
        if (offset == slices[slice].size()) ++slice, offset = 0;
      }
    };
    Prefix prefix{};
    take(&prefix, sizeof prefix);
    std::string names(prefix.from_size + prefix.header_size, '\0');
    take(names.data(), names.size());
    const Buffer payload = Buffer::allocate(prefix.payload_size);
    take(payload.data(), payload.size());
    loop_.post([receiver = receiver_, prefix, names = std::move(names), payload] {
      deliver(*receiver, prefix, names, payload);
    });
    StartRead(&message_);
  }

  void OnDone() override { delete this; }

  EventLoop& loop_;
  std::shared_ptr<Network::Receiver> receiver_;
  grpc::ByteBuffer message_;
};

class GrpcNetwork final : public Network, grpc::CallbackGenericService {
 public:
  GrpcNetwork(EventLoop& loop, const Address& address, bool tls) : loop_(loop), tls_(tls) {
    grpc::SslServerCredentialsOptions secrets;
    secrets.pem_key_cert_pairs.push_back({identity().key, identity().certificate});
    int port = 0;
    grpc::ServerBuilder builder;
    builder.AddListeningPort(
        address, tls ? grpc::SslServerCredentials(secrets) : grpc::InsecureServerCredentials(), &port);
    builder.SetMaxReceiveMessageSize(kMaxMessageBytes);
    builder.RegisterCallbackGenericService(this);
    server_ = builder.BuildAndStart();
    address_ = fmt::format("{}:{}", split_address(address)->host, port);
  }

  ~GrpcNetwork() override {
    *receiver_ = {};
    for (const auto& [route, outbound] : outbound_) outbound->close();
    server_->Shutdown(std::chrono::system_clock::now());
  }

  const Address& address() const override { return address_; }
  void attach(Receiver receiver) override { *receiver_ = std::move(receiver); }
  void send(const Address& to, Packet packet, Priority priority) override {
    Outbound*& outbound = outbound_[{to, priority}];
    if (!outbound) outbound = new Outbound(to, tls_);
    outbound->send(message_of(address_, packet));
  }

 private:
  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext*) override {
    return new Inbound(loop_, receiver_);
  }

  EventLoop& loop_;
  const bool tls_;
  Address address_;
  const std::shared_ptr<Receiver> receiver_ = std::make_shared<Receiver>();
  std::map<std::pair<Address, Priority>, Outbound*> outbound_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace

std::unique_ptr<Network> listen_grpc(EventLoop& loop, const Address& address, bool tls) {
  return std::make_unique<GrpcNetwork>(loop, address, tls);
}

}  // namespace farsolve::rivals
