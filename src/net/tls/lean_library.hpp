#pragma once

#include <openssl/types.h>

namespace farsolve::net::tls {

// OpenSSL 3.0 reads the key in each certificate by matching all its decoders against all its kinds of keys,
// which takes longer than a handshake's arithmetic. This library has its usual algorithms, but only the
// decoders and keys that TLS 1.3 meets. Throws Failure.
OSSL_LIB_CTX* lean_library();

}  // namespace farsolve::net::tls
