#include "control/voter/etcd_proxy.hpp"

#include <dirent.h>

#include <optional>

#include "core/disk/posix_file.hpp"
#include "net/tls_listener.hpp"
// After net/tls_listener.hpp, which supplies what Asio forgets to include.
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

namespace farsolve::control {
namespace {

namespace asio = boost::asio;
using Local = asio::local::stream_protocol;
using net::ErrorCode;

// A caller that has vanished is noticed after both have passed.
constexpr Seconds kProbeAfter{30}, kSilenceLimit{60};
// A joining etcd asks each member for its version, and would wait for ever for one that is frozen.
constexpr std::chrono::seconds kTimeToAnswerGet{5};
// In the head of every request that sends raft messages or asks for them.
constexpr std::string_view kCallerField = "\r\nX-Peerurls: ";
constexpr std::size_t kLongestField = kKiB;

// Copies both ways, until either end closes.
class Relay : public std::enable_shared_from_this<Relay> {
 public:
  Relay(net::Stream caller, EtcdProxy::Gate gate)
      : caller_(std::move(caller)),
        etcd_(caller_.get_executor()),
        unanswered_(caller_.get_executor()),
        gate_(std::move(gate)) {}

  void start(const Local::endpoint& socket) {
    net::probe_when_idle(caller_, kProbeAfter);
    net::watch_for_silence(caller_, kSilenceLimit);
    etcd_.async_connect(socket, [this, self = shared_from_this()](ErrorCode problem) {
      if (problem) return close();
      copy(caller_, etcd_, inward_);
      copy(etcd_, caller_, outward_);
    });
  }

  void close() {
    ErrorCode ignored;
    caller_.lowest_layer().close(ignored);
    etcd_.close(ignored);
    unanswered_.cancel();
    gate_ = nullptr;
  }

  bool is_from(const std::string& url) const { return caller_url_ == url; }

 private:
  using Tray = std::array<char, 16 * kKiB>;

  // Only a connection's first request is watched, since later bytes may be anything.
  void watch_for_answer(bool inward, std::string_view bytes) {
    const bool is_first = !std::exchange(has_begun_, true);
    if (!inward) return void(unanswered_.cancel());
    if (!is_first || !bytes.starts_with("GET ")) return;
    unanswered_.expires_after(kTimeToAnswerGet);
    unanswered_.async_wait([this, self = shared_from_this()](ErrorCode cancelled) {
      if (!cancelled) close();
    });
  }

  // A connection may begin with other requests, which name nobody, and a field may come in pieces.
  std::optional<std::string> find_caller(std::string_view bytes) {
    recent_ += bytes;
    if (const std::size_t field = recent_.find(kCallerField); field != std::string::npos) {
      const std::size_t begin = field + kCallerField.size(), end = recent_.find('\r', begin);
      if (end != std::string::npos) return recent_.substr(begin, end - begin);
    }
    if (recent_.size() > kLongestField) recent_.erase(0, recent_.size() - kLongestField);
    return std::nullopt;
  }

  template <class From, class To>
  void copy(From& from, To& to, Tray& tray) {
    from.async_read_some(
        asio::buffer(tray), [&, self = shared_from_this()](ErrorCode problem, std::size_t size) {
          if (problem) return close();
          watch_for_answer(&tray == &inward_, {tray.data(), size});
          const auto pass_on = [&, self, size](bool admitted) {
            if (!admitted) return close();
            asio::async_write(to, asio::buffer(tray, size), [&, self](ErrorCode unsent, std::size_t) {
              unsent ? close() : copy(from, to, tray);
            });
          };
          const auto url = gate_ && &tray == &inward_ ? find_caller({tray.data(), size}) : std::nullopt;
          if (url) caller_url_ = url;
          url ? std::exchange(gate_, nullptr)(*url, pass_on) : pass_on(true);
        });
  }

  net::Stream caller_;
  Local::socket etcd_;
  asio::steady_timer unanswered_;
  EtcdProxy::Gate gate_;  // until it has been asked
  std::string recent_;    // of what came in before that
  std::optional<std::string> caller_url_;
  bool has_begun_ = false;
  Tray inward_, outward_;
};

}  // namespace

class EtcdProxy::State {
 public:
  State(EventLoop& loop, const Address& address, net::tls::Context tls, const std::filesystem::path& socket,
        Gate gate)
      : folder_(opendir(socket.parent_path().c_str()), closedir),
        gate_(std::move(gate)),
        tls_listener_(loop, address, std::move(tls), {},
                      [this](net::Stream caller) { admit(std::move(caller)); }) {
    if (!folder_) throw_file_error(errno, "open", socket.parent_path());
    // A socket's whole path may be too long for its address.
    socket_.path(fmt::format("/proc/self/fd/{}/{}", dirfd(folder_.get()), socket.filename().string()));
  }

  ~State() {
    for (const auto& each : relays_) {
      if (const auto relay = each.lock()) relay->close();
    }
  }

  void hang_up_on(const std::string& url) {
    for (const auto& each : relays_) {
      if (const auto relay = each.lock(); relay && relay->is_from(url)) relay->close();
    }
  }

 private:
  void admit(net::Stream caller) {
    std::erase_if(relays_, [](const auto& relay) { return relay.expired(); });
    const auto relay = std::make_shared<Relay>(std::move(caller), gate_);
    relays_.push_back(relay);
    relay->start(socket_);
  }

  const std::unique_ptr<DIR, int (*)(DIR*)> folder_;
  const Gate gate_;
  Local::endpoint socket_;
  std::vector<std::weak_ptr<Relay>> relays_;
  net::TlsListener tls_listener_;
};

EtcdProxy::EtcdProxy(EventLoop& loop, const Address& address, net::tls::Context tls,
                     const std::filesystem::path& socket, Gate gate)
    : state_(std::make_unique<State>(loop, address, std::move(tls), socket, std::move(gate))) {}

EtcdProxy::~EtcdProxy() = default;

void EtcdProxy::hang_up_on(const std::string& url) { state_->hang_up_on(url); }

}  // namespace farsolve::control
