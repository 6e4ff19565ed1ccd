// The bytes of a connection to the real HTTP server: request lines, targets, headers, credentials and bodies.
#include "core/api/token.hpp"
#include "core/runtime/event_loop.hpp"
#include "core/runtime/fiber.hpp"
#include "node/http/server.hpp"
#include "tests/fuzz/support/input.hpp"
#include "tests/fuzz/support/loopback.hpp"

namespace farsolve::fuzz {
namespace {

// Like the API, it refuses some requests without reading their bodies.
node::HttpReply echo(const node::HttpRequest& request) {
  if (is_token(request.token)) request.identify(request.token);
  if (request.content_length > kMiB || request.method == "DELETE")
    throw Failure(error(Code::invalid, "no {} /{}", request.method, fmt::join(request.path, "/")));
  return {200, "text/plain", request.read_body()};
}

struct Server {
  Server() {
    block_on(loop, [this] { server.emplace(loop, address, net::tls::Context(), echo); });
  }

  const Address address = Listener().address();
  EventLoop loop;
  std::optional<node::HttpServer> server;
};

}  // namespace

void try_input(std::string_view input) {
  static const auto* const server = new Server;
  const std::string replies = converse(server->address, input);
  require(replies.empty() || replies.starts_with("HTTP/1.1 "), "a reply is HTTP");
}

}  // namespace farsolve::fuzz
