#include "net/tls/key_proof.hpp"

#include <openssl/err.h>

#include "core/digest.hpp"
#include "net/tls/openssl.hpp"

namespace farsolve::net::tls {
namespace {

using Context = std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)>;

Context context_of(EVP_PKEY* key) { return {EVP_PKEY_CTX_new(key, nullptr), EVP_PKEY_CTX_free}; }
Digest claim_of(const std::string& token) { return sha256("farsolve recover " + token); }
const unsigned char* bytes_of(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::string prove_key(const std::string& key, const std::string& token) {
  const Owned<EVP_PKEY> parsed = parse_key(key);
  const Context context = context_of(parsed.get());
  const Digest claim = claim_of(token);
  std::size_t size = EVP_PKEY_get_size(parsed.get());
  std::string signature(size, '\0');
  check(context && EVP_PKEY_sign_init(context.get()) == 1 &&
            EVP_PKEY_sign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                          bytes_of(claim), claim.size()) == 1,
        "sign with this key");
  return to_hex(signature.substr(0, size));
}

bool proves_key(const std::string& proof, const std::string& certificate, const std::string& token) {
  const auto signature = from_hex(proof);
  if (!signature || signature->empty()) return false;
  const Owned<X509> parsed = parse_certificate(certificate);
  const Context context = context_of(X509_get0_pubkey(parsed.get()));
  check(context && EVP_PKEY_verify_init(context.get()) == 1, "check a signature");
  const Digest claim = claim_of(token);
  const int verdict = EVP_PKEY_verify(context.get(), bytes_of(signature.value()), signature->size(),
                                      bytes_of(claim), claim.size());
  ERR_clear_error();  // or this thread's connections would take it for theirs
  return verdict == 1;
}

}  // namespace farsolve::net::tls
