#include "net/tls/session.hpp"

#include <openssl/err.h>
#include <sys/socket.h>

#include <utility>
// Asio 1.74 uses <utility> without including it.
#include <boost/asio/error.hpp>

#include "core/fork_guard.hpp"
#include "net/tls/openssl.hpp"

namespace farsolve::net::tls {
namespace {

constexpr std::size_t kRecordSize = 16 * kKiB;
constexpr std::size_t kLargestWrite = 128 * kKiB;  // leaves the spool room for the records' headers and tags
constexpr Bytes kLargestWakeMark = 512 * kKiB;
constexpr int kWidestWindow = 32 * kMiB;
// Ours takes 1 KiB, and a browser's 2. OpenSSL alone would keep 128 KiB for a stranger.
constexpr Bytes kLargestHandshake = 16 * kKiB;
// RFC 8446, 5.5, allows an AES-GCM key some 380 GB. OpenSSL does not count.
constexpr Bytes kBytesPerKey = 64 * kGiB;

// A value is one of OpenSSL's reasons, or minus the reason why a certificate was refused.
struct Objections final : boost::system::error_category {
  const char* name() const noexcept override { return "tls"; }
  std::string message(int value) const override {
    const ForkGuard guard;
    if (value < 0)
      return fmt::format("its certificate is refused ({})", X509_verify_cert_error_string(-value));
    const char* reason = ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, value));
    return fmt::format("{} ({})", value > SSL_AD_REASON_OFFSET ? "it refused us" : "TLS failed",
                       reason ? reason : "for no known reason");
  }
};
const Objections kObjections;

ErrorCode take_objection(const SSL* ssl) {
  const int reason = ERR_GET_REASON(ERR_peek_last_error());
  ERR_clear_error();
  if (const long refusal = SSL_get_verify_result(ssl)) return {-int(refusal), kObjections};
  if (SSL_get_shutdown(ssl) == SSL_RECEIVED_SHUTDOWN && reason == 0) return boost::asio::error::eof;
  return {reason > 0 ? reason : ERR_GET_REASON(ERR_R_INTERNAL_ERROR), kObjections};
}

bool would_wait() { return errno == EAGAIN || errno == EINTR; }
ErrorCode socket_problem() { return {errno, boost::system::system_category()}; }

}  // namespace

bool is_objection(const ErrorCode& problem) { return problem.category() == kObjections; }

bool is_damage(const ErrorCode& problem) {
  return problem == ErrorCode(SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC, kObjections);
}

Session::Session(const Context& context, int socket, const std::string& dialled_host)
    : ssl_((ForkGuard(), SSL_new(context.handle()))), socket_(socket) {
  const ForkGuard guard;
  BIO* const bio = BIO_new(plumbing());
  if (!ssl_ || !bio) {
    BIO_free(bio), SSL_free(ssl_), ERR_clear_error();
    throw std::bad_alloc();
  }
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_max_cert_list(ssl_, kLargestHandshake);
  if (dialled_host.empty()) {
    SSL_set_accept_state(ssl_);
    return;
  }
  SSL_set_connect_state(ssl_);
  const std::string address = ip_address_in(dialled_host);
  if (!SSL_set1_host(ssl_, (address.empty() ? dialled_host : address).c_str()))
    problem_ = {-X509_V_ERR_HOSTNAME_MISMATCH, kObjections};
}

Session::~Session() {
  const ForkGuard guard;
  SSL_free(ssl_);
}

Session::Step Session::shake_hands() {
  const ForkGuard guard;
  while (!established_ && !problem_) {
    starved_ = false;
    established_ = SSL_do_handshake(ssl_) == 1;
    if (established_) break;
    if (!starved_) return hindrance();
    // OpenSSL has made room for whatever a hello says its size is. An honest one comes whole, in one record.
    if (SSL_get_state(ssl_) == TLS_ST_SR_CLNT_HELLO) {
      SSL_clear(ssl_);
      problem_ = {SSL_R_EXCESSIVE_MESSAGE_SIZE, kObjections};
      break;
    }
    if (const Step sent = flush(); sent.need != Need::nothing || sent.problem) return sent;
    if (received_ >= kLargestHandshake) return {.problem = {SSL_R_EXCESSIVE_MESSAGE_SIZE, kObjections}};
    receive(kLargestHandshake - received_);
    if (incoming_.empty()) return hindrance();
  }
  incoming_.keep_only_content();
  return flush();
}

Session::Step Session::read_some(std::span<char> into) {
  const ForkGuard guard;
  std::size_t total = 0;
  bool is_drained = false;
  while (total < into.size() && !problem_) {
    starved_ = false;
    std::size_t count = 0;
    if (SSL_read_ex(ssl_, into.data() + total, into.size() - total, &count) == 1) {
      total += count;
    } else if (!starved_) {
      hindrance();
    } else if (is_drained) {
      break;
    } else {
      is_drained = !receive(std::max(into.size() - total, kRecordSize));  // so about one record is left over
    }
  }
  incoming_.keep_only_content();
  expected_ = std::max<Bytes>(0, expected_ - Bytes(total));
  if (total == 0) set_wake_mark();
  return total > 0 || into.empty() ? Step{.bytes = total} : hindrance();
}

Session::Step Session::write_some(std::span<const std::string_view> pieces) {
  const ForkGuard guard;
  if (sealed_ == 0 && !problem_) {
    if (sealed_under_key_ > kBytesPerKey && SSL_version(ssl_) == TLS1_3_VERSION &&
        SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED)) {
      sealed_under_key_ = 0;
    }
    starved_ = false;
    for (std::string_view piece : pieces) {
      piece = piece.substr(0, kLargestWrite - sealed_);
      if (!piece.empty() && SSL_write(ssl_, piece.data(), piece.size()) <= 0) return hindrance();
      sealed_ += piece.size();
    }
    sealed_under_key_ += sealed_;
  }
  Step sent = flush();
  if (sent.need == Need::nothing && !sent.problem) sent.bytes = std::exchange(sealed_, 0);
  return sent;
}

// OpenSSL may hold most of a record, which counts as expected but will not come again.
void Session::set_wake_mark() {
  const int mark = int(std::clamp<Bytes>(expected_ - 2 * Bytes(kRecordSize), 1, kLargestWakeMark));
  if (std::exchange(wake_mark_, mark) == mark) return;
  // A mark keeps the kernel from tuning the window, but makes it as large as itself, up to net.ipv4.tcp_rmem.
  if (!std::exchange(has_widened_window_, true))
    setsockopt(socket_, SOL_SOCKET, SO_RCVLOWAT, &kWidestWindow, sizeof kWidestWindow);
  setsockopt(socket_, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
}

// Returns whether the socket may have more.
bool Session::receive(std::size_t most) {
  const std::span<char> room = incoming_.room();
  most = std::min(most, room.size());
  const ssize_t count = recv(socket_, room.data(), most, MSG_DONTWAIT);
  input_has_ended_ |= count == 0;
  if (count < 0 && !would_wait()) problem_ = socket_problem();
  incoming_.fill(std::max<ssize_t>(count, 0));
  received_ += std::max<ssize_t>(count, 0);
  return count == ssize_t(most);
}

Session::Step Session::flush() {
  if (problem_ || outgoing_.empty()) return {.problem = problem_};
  const std::string_view bytes = outgoing_.content();
  const ssize_t count = send(socket_, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count < 0 && !would_wait()) return {.problem = socket_problem()};
  outgoing_.drain(std::max<ssize_t>(count, 0));
  return {outgoing_.empty() ? Need::nothing : Need::room};
}

// Why OpenSSL's latest call did not succeed.
Session::Step Session::hindrance() {
  if (!problem_ && !starved_) {
    flush();  // its alert tells the peer why
    problem_ = take_objection(ssl_);
  }
  if (problem_) return {.problem = problem_};
  return input_has_ended_ ? Step{.problem = boost::asio::error::eof} : Step{Need::input};
}

const BIO_METHOD* Session::plumbing() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "spools");
    if (!made) throw std::bad_alloc();
    BIO_meth_set_read(made, give_to_openssl);
    BIO_meth_set_write(made, take_from_openssl);
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) { return long(command == BIO_CTRL_FLUSH); });
    return made;
  }();
  return method;
}

int Session::give_to_openssl(BIO* bio, char* into, int size) {
  Session& session = *static_cast<Session*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  if (session.incoming_.empty()) {
    session.starved_ = true;
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t count = session.incoming_.content().copy(into, size);
  session.incoming_.drain(count);
  return int(count);
}

int Session::take_from_openssl(BIO* bio, const char* bytes, int size) {
  Spool& outgoing = static_cast<Session*>(BIO_get_data(bio))->outgoing_;
  BIO_clear_retry_flags(bio);
  const std::span<char> room = outgoing.room();
  if (size > std::ssize(room)) return -1;
  outgoing.fill(std::string_view(bytes, size).copy(room.data(), size));
  return size;
}

}  // namespace farsolve::net::tls
