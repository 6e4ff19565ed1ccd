#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/accounts/accounts.hpp"
#include "core/buffer.hpp"
#include "core/error.hpp"
#include "core/runtime/runtime.hpp"
#include "net/tls/context.hpp"

namespace farsolve::node {

struct HttpRequest {
  std::string method;
  std::vector<std::string> path;  // its segments, unescaped
  std::map<std::string, std::string> query;
  std::string token;                // of "Authorization: Bearer"
  std::string peer;                 // the client's IP address
  Bytes content_length = 0;         // of the whole body, of which an earlier request may have brought a part
  std::optional<Bytes> range_from;  // of "Range: bytes=N-"
  // The body stays in the network until this is called, so a handler can first find room for it.
  std::function<Buffer()> read_body;
  // How much of the body of this name is here, from the same user's requests that were cut. See Transfers.
  std::function<Bytes(const std::string& name)> arrived_of = [](const std::string&) { return 0; };
  // Says whose the connection is, so that a flood of strangers or of another user cannot displace it.
  std::function<void(const std::string& user)> identify = [](const std::string&) {};
  // Throws Failure if the client has hung up, for it may have repeated the request elsewhere and gone on.
  // Call it between a read and the write that is conditional on it: what the client does later fails that.
  std::function<void()> check_client_waits = [] {};

  // The API fills these in.
  control::Caller caller;
  std::function<void(std::string)> remark;  // for the audit log
};

struct HttpReply {
  int status = 200;
  std::string content_type;
  Buffer body;
  std::shared_ptr<void> held_until_sent = {};
  std::string headers = {};  // more of them, each with its line's end
  // A long body goes on in pieces. If one cannot be had, the client sees the connection break.
  Bytes rest_size = 0;
  std::function<Result<Buffer>()> next_piece = {};
};

HttpReply error_reply(const Error& error);

// HTTP/1.1 with a fiber for each connection, and `threads` that move their bytes. It bounds the number
// of connections, the size of headers and the slowness of clients. HEAD is handled as GET. Make and destroy
// it in a fiber.
class HttpServer {
 public:
  // A Failure that it throws becomes the reply.
  using Handler = std::function<HttpReply(const HttpRequest&)>;

  // Throws Failure if it cannot listen.
  HttpServer(Runtime& runtime, const Address& address, net::tls::Context tls, Handler handler,
             Index threads = 1, Bytes room_for_cut_bodies = 32 * kMiB);
  ~HttpServer();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace farsolve::node
