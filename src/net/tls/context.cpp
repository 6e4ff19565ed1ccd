#include "net/tls/context.hpp"

#include "core/fork_guard.hpp"
#include "net/tls/openssl.hpp"
#include "net/tls/vector_gcm.hpp"

namespace farsolve::net::tls {
namespace {

// Peers would refuse it too, but this node's log is where the operator looks.
void refuse_unless_valid(X509* certificate, X509_STORE* trusted) {
  const Owned<X509_STORE_CTX> verdict(X509_STORE_CTX_new());
  check(verdict && X509_STORE_CTX_init(verdict.get(), trusted, certificate, nullptr), "check a certificate");
  if (X509_verify_cert(verdict.get()) == 1) return;
  throw Failure(error(Code::invalid, "this node's certificate is not valid: {}; see `farsolve init --renew`",
                      X509_verify_cert_error_string(X509_STORE_CTX_get_error(verdict.get()))));
}

// gRPC insists on being told HTTP/2. Everyone else is told nothing, and speaks HTTP/1.1.
int agree_to_http2(SSL*, const unsigned char** chosen, unsigned char* size, const unsigned char* offers,
                   unsigned offers_size, void*) {
  static constexpr unsigned char kHttp2[] = {2, 'h', '2'};
  const int outcome = SSL_select_next_proto(const_cast<unsigned char**>(chosen), size, kHttp2, sizeof kHttp2,
                                            offers, offers_size);
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

void free_context(SSL_CTX* handle) {
  const ForkGuard guard;
  SSL_CTX_free(handle);
}

}  // namespace

Context Context::trusting(const std::string& ca, OSSL_LIB_CTX* library) {
  Context context;
  if (ca.empty()) return context;
  context.handle_.reset(SSL_CTX_new_ex(library, kPreferVectorGcm, TLS_method()), free_context);
  SSL_CTX* const handle = context.handle();
  check(handle && SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION) &&
            SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256") &&
            SSL_CTX_set1_groups_list(handle, "X25519:P-256") &&
            X509_STORE_add_cert(SSL_CTX_get_cert_store(handle), parse_certificate(ca).get()),
        "set up TLS");
  SSL_CTX_set_verify(handle, SSL_VERIFY_PEER, nullptr);
  // An idle connection holds no buffers. The peer has the authority's certificate, and would only parse it.
  SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // Sessions are never resumed, so every connection meets the certificates' dates.
  SSL_CTX_set_options(handle, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(handle, 0);
  return context;
}

Context Context::mutual(const Credentials& own, OSSL_LIB_CTX* library) {
  const Context context = trusting(own.ca, library);
  if (!context) return context;
  const Owned<X509> certificate = parse_certificate(own.certificate);
  refuse_unless_valid(certificate.get(), SSL_CTX_get_cert_store(context.handle()));
  check(SSL_CTX_use_cert_and_key(context.handle(), certificate.get(), parse_key(own.key).get(), nullptr, 1),
        "use this node's key with its certificate");
  SSL_CTX_set_verify(context.handle(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return context;
}

Context Context::for_client(const std::string& ca) {
  const ForkGuard guard;
  return trusting(ca, library_with_vector_gcm());
}

Context Context::between_nodes(const Credentials& own) { return mutual(own, library_with_vector_gcm()); }

Context Context::for_etcd(const Credentials& own) {
  const Context context = mutual(own, nullptr);
  if (!context) return context;
  // etcd 3.4 dials with nothing later than TLS 1.2, which only OpenSSL's own cipher serves.
  check(SSL_CTX_set_min_proto_version(context.handle(), TLS1_2_VERSION) &&
            SSL_CTX_set_cipher_list(context.handle(), "ECDHE-ECDSA-AES128-GCM-SHA256"),
        "set up TLS");
  SSL_CTX_set_alpn_select_cb(context.handle(), agree_to_http2, nullptr);
  return context;
}

Context Context::for_api(const Credentials& own) {
  const Context context = between_nodes(own);
  if (context) SSL_CTX_set_verify(context.handle(), SSL_VERIFY_NONE, nullptr);
  return context;
}

}  // namespace farsolve::net::tls
