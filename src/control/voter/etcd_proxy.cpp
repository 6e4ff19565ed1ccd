#include "control/voter/etcd_proxy.hpp"

#include <dirent.h>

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

// Copies both ways, until either end closes.
class Relay : public std::enable_shared_from_this<Relay> {
 public:
  Relay(net::Stream caller, bool knows_members)
      : caller_(std::move(caller)),
        etcd_(caller_.get_executor()),
        unanswered_(caller_.get_executor()),
        knows_members_(knows_members) {}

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
  }

 private:
  using Tray = std::array<char, 16 * kKiB>;

  // Only a connection's first request is watched, since later bytes may be anything.
  void watch_for_answer(bool inward, std::string_view bytes) {
    const bool is_first = !std::exchange(has_begun_, true);
    if (!inward) return void(unanswered_.cancel());
    if (!is_first || !bytes.starts_with("GET ")) return;
    if (!knows_members_ && bytes.starts_with("GET /members ")) return close();
    unanswered_.expires_after(kTimeToAnswerGet);
    unanswered_.async_wait([this, self = shared_from_this()](ErrorCode cancelled) {
      if (!cancelled) close();
    });
  }

  template <class From, class To>
  void copy(From& from, To& to, Tray& tray) {
    from.async_read_some(
        asio::buffer(tray), [&, self = shared_from_this()](ErrorCode problem, std::size_t size) {
          if (problem) return close();
          watch_for_answer(&tray == &inward_, {tray.data(), size});
          asio::async_write(to, asio::buffer(tray, size), [&, self](ErrorCode unsent, std::size_t) {
            unsent ? close() : copy(from, to, tray);
          });
        });
  }

  net::Stream caller_;
  Local::socket etcd_;
  asio::steady_timer unanswered_;
  const bool knows_members_;  // when the connection was made
  bool has_begun_ = false;
  Tray inward_, outward_;
};

}  // namespace

class EtcdProxy::State {
 public:
  State(EventLoop& loop, const Address& address, net::tls::Context tls, const std::filesystem::path& socket,
        KnowsMembers knows_members)
      : folder_(opendir(socket.parent_path().c_str()), closedir),
        knows_members_(std::move(knows_members)),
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

 private:
  void admit(net::Stream caller) {
    std::erase_if(relays_, [](const auto& relay) { return relay.expired(); });
    const auto relay = std::make_shared<Relay>(std::move(caller), !knows_members_ || knows_members_());
    relays_.push_back(relay);
    relay->start(socket_);
  }

  const std::unique_ptr<DIR, int (*)(DIR*)> folder_;
  const KnowsMembers knows_members_;
  Local::endpoint socket_;
  std::vector<std::weak_ptr<Relay>> relays_;
  net::TlsListener tls_listener_;
};

EtcdProxy::EtcdProxy(EventLoop& loop, const Address& address, net::tls::Context tls,
                     const std::filesystem::path& socket, KnowsMembers knows_members)
    : state_(std::make_unique<State>(loop, address, std::move(tls), socket, std::move(knows_members))) {}

EtcdProxy::~EtcdProxy() = default;

}  // namespace farsolve::control
