#include "clients/c/entry.hpp"

#include <openssl/crypto.h>

#include <boost/beast/http/field.hpp>

#include "core/fork_guard.hpp"
#include "core/headroom.hpp"

namespace farsolve::c_library {

void prepare_process() {
  const ForkGuard guard;
  [[maybe_unused]] static const bool prepared = [] {
    check_headroom(0);
    // A program may exit while blocks are being sent, and those threads use OpenSSL.
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
    // Beast would make its table of names on first use, under no guard.
    boost::beast::http::to_string(boost::beast::http::field::host);
    return true;
  }();
}

}  // namespace farsolve::c_library
