#pragma once

#include <openssl/types.h>

// OpenSSL 3.0 encrypts one AES block to an instruction, where processors with AVX-512 can do four. Intel's
// ipsec-mb does, so we hand OpenSSL its AES-128-GCM, as a provider. The bytes on the wire are the same.
namespace farsolve::net::tls {

// Among a library's ciphers, this query takes that one if it is there.
inline constexpr char kPreferVectorGcm[] = "?provider=vector-gcm";

// OpenSSL's algorithms and that cipher, which serves TLS 1.3 and nothing earlier. If this machine cannot run
// it, null, which to OpenSSL means its usual library. Throws Failure.
OSSL_LIB_CTX* library_with_vector_gcm();

}  // namespace farsolve::net::tls
