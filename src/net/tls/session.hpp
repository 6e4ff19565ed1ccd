#pragma once

#include <boost/system/error_code.hpp>
#include <span>

#include "net/tls/context.hpp"
#include "net/tls/spool.hpp"

struct bio_st;
struct bio_method_st;
struct ssl_st;

namespace farsolve::net::tls {

using ErrorCode = boost::system::error_code;

// Whether TLS found fault with the peer or its bytes, or the peer with ours, rather than the network failing.
bool is_objection(const ErrorCode& problem);
// Whether a record was changed on its way.
bool is_damage(const ErrorCode& problem);

// TLS on a connected socket, without ever waiting. Left to itself, OpenSSL would make a system call or two
// for each record of 16 KiB; this makes one for eight records.
class Session {
 public:
  enum class Need { nothing, input, room };
  // If it needs anything of the socket, wait for that and repeat the same call.
  struct Step {
    Need need = Need::nothing;
    ErrorCode problem = {};
    std::size_t bytes = 0;
  };

  // The end that dialled names the host that the certificate must be for. The other end names none.
  Session(const Context& context, int socket, const std::string& dialled_host);
  Session(const Session&) = delete;
  ~Session();

  Step shake_hands();
  // The peer is bound to send so many more bytes. The socket then counts as readable only once a good many of
  // them have come, since to wake a thread costs as much as to read 100 KB.
  void expect(Bytes count) { expected_ = count; }
  Step read_some(std::span<char> into);
  // What it counts as written is with the kernel.
  Step write_some(std::span<const std::string_view> pieces);

 private:
  static const bio_method_st* plumbing();
  static int give_to_openssl(bio_st* bio, char* into, int size);
  static int take_from_openssl(bio_st* bio, const char* bytes, int size);

  bool receive(std::size_t most);
  void set_wake_mark();
  Step flush();
  Step hindrance();

  ssl_st* const ssl_;
  const int socket_;
  Spool incoming_, outgoing_;
  ErrorCode problem_;  // the first, which ends the session
  Bytes received_ = 0;
  Bytes expected_ = 0;
  int wake_mark_ = 1;  // the socket's SO_RCVLOWAT
  Bytes sealed_under_key_ = 0;
  std::size_t sealed_ = 0;        // of the write under way
  bool starved_ = false;          // OpenSSL asked for more than had come
  bool input_has_ended_ = false;  // the peer has closed its half, and may still read
  bool has_widened_window_ = false;
  bool established_ = false;
};

}  // namespace farsolve::net::tls
