#include "net/tls/expiry.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "net/tls/authority.hpp"

namespace farsolve::net::tls {
namespace {

// Often, since the clock may be set.
constexpr Seconds kLookEvery{1};

void stop_at(Runtime& loop, double expires_at_s) {
  loop.after(kLookEvery, [&loop, expires_at_s] {
    if (loop.unix_time_s() < expires_at_s) return stop_at(loop, expires_at_s);
    spdlog::critical("this node's certificate has expired, so it stops; see `farsolve init --renew`");
    ::kill(::getpid(), SIGTERM);
  });
}

}  // namespace

void stop_at_expiry(Runtime& loop, const std::string& certificate) {
  if (certificate.empty()) return;
  const auto expires_at_s = double(expiry_of(certificate).time_since_epoch().count());
  loop.post([&loop, expires_at_s] { stop_at(loop, expires_at_s); });
}

}  // namespace farsolve::net::tls
