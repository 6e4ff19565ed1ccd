#include "net/listening.hpp"

#include <boost/asio/ip/v6_only.hpp>

#include "core/address.hpp"

namespace farsolve::net {
namespace {

Acceptor listen_at(asio::io_context& context, const Tcp::endpoint& where) {
  Acceptor acceptor(context, where.protocol());
  acceptor.set_option(Acceptor::reuse_address(true));
  if (where.address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
  acceptor.bind(where);
  acceptor.listen();
  return acceptor;
}

}  // namespace

Acceptor listen_at(asio::io_context& context, const Address& address) {
  const auto [host, port] = split_address(address).value();
  if (host == "localhost") return listen_at(context, {asio::ip::address_v4::loopback(), port});
  ErrorCode is_name;
  std::vector<asio::ip::address> choices = {asio::ip::make_address(host, is_name),
                                            asio::ip::address_v6::any()};
  for (const asio::ip::address& choice : std::span(choices).subspan(is_name ? 1 : 0)) {
    try {
      return listen_at(context, {choice, port});
    } catch (const boost::system::system_error& problem) {  // an address in front of a NAT, or no IPv6
      if (problem.code().value() != EADDRNOTAVAIL && problem.code().value() != EAFNOSUPPORT) throw;
    }
  }
  return listen_at(context, {asio::ip::address_v4::any(), port});
}

asio::ip::address caller_of(const Socket& socket, ErrorCode& problem) {
  const asio::ip::address host = socket.remote_endpoint(problem).address();
  if (host.is_v4() || !host.to_v6().is_v4_mapped()) return host;
  return asio::ip::make_address_v4(asio::ip::v4_mapped, host.to_v6());
}

}  // namespace farsolve::net
