#include "clients/c/entry.hpp"

#include <openssl/crypto.h>

#include <atomic>
#include <boost/beast/http/field.hpp>

#include "core/fork_guard.hpp"
#include "core/headroom.hpp"

namespace farsolve::c_library {
namespace {

std::atomic<bool> has_lost_openssl = false;

}  // namespace

void prepare_process() {
  check(!has_lost_openssl, "the program is exiting, and has closed OpenSSL; make this call before that");
  const ForkGuard guard;
  [[maybe_unused]] static const bool prepared = [] {
    check_headroom(0);
    // A program may exit while blocks are being sent, and those threads use OpenSSL. It hears only its
    // first user on whether to clean up then, who may be another.
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
    if (!OPENSSL_atexit([] { has_lost_openssl = true, halt_other_threads(); })) throw std::bad_alloc();
    // Beast would make its table of names on first use, under no guard.
    boost::beast::http::to_string(boost::beast::http::field::host);
    return true;
  }();
}

}  // namespace farsolve::c_library
