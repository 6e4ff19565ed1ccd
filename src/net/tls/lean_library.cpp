#include "net/tls/lean_library.hpp"

#include <openssl/core_dispatch.h>
#include <openssl/provider.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "net/tls/openssl.hpp"

namespace farsolve::net::tls {
namespace {

constexpr std::string_view kKeys[] = {"EC", "RSA", "ED25519", "X25519", "HMAC"};

// OpenSSL's own provider, in a library of its own, and what is passed on of it.
struct Whole {
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  OSSL_PROVIDER* provider = library ? OSSL_PROVIDER_load(library, "default") : nullptr;
  std::vector<OSSL_ALGORITHM> keys, decoders;
};
Whole* whole = nullptr;  // never freed: connections may outlive main()

std::vector<OSSL_ALGORITHM> selection(int operation, std::string_view property) {
  std::vector<OSSL_ALGORITHM> selected;
  int must_not_cache = 0;
  for (const OSSL_ALGORITHM* each =
           OSSL_PROVIDER_query_operation(whole->provider, operation, &must_not_cache);
       each && each->algorithm_names; ++each) {
    const std::string_view names = each->algorithm_names, properties = each->property_definition;
    if (std::ranges::count(kKeys, names.substr(0, names.find(':'))) > 0 &&
        properties.find(property) != properties.npos)
      selected.push_back(*each);
  }
  selected.push_back({});
  return selected;
}

const OSSL_ALGORITHM* offer(void*, int operation, int* must_not_cache) {
  *must_not_cache = false;
  if (operation == OSSL_OP_KEYMGMT) return whole->keys.data();
  if (operation == OSSL_OP_DECODER) return whole->decoders.data();
  return OSSL_PROVIDER_query_operation(whole->provider, operation, must_not_cache);
}

int tell_capabilities(void*, const char* capability, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(whole->provider, capability, callback, argument);
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** offered,
                   void** context) {
  static const OSSL_DISPATCH functions[] = {
      {OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(offer)},
      {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(tell_capabilities)},
      {}};
  *offered = functions;
  *context = OSSL_PROVIDER_get0_provider_ctx(whole->provider);
  return true;
}

OSSL_LIB_CTX* make_library() {
  whole = new Whole;
  check(whole->provider != nullptr, "load OpenSSL's algorithms");
  whole->keys = selection(OSSL_OP_KEYMGMT, "");
  whole->decoders = selection(OSSL_OP_DECODER, "structure=SubjectPublicKeyInfo");
  OSSL_LIB_CTX* const library = OSSL_LIB_CTX_new();
  check(library && OSSL_PROVIDER_add_builtin(library, "lean", start_provider) &&
            OSSL_PROVIDER_load(library, "lean"),
        "set up OpenSSL's algorithms");
  return library;
}

}  // namespace

OSSL_LIB_CTX* lean_library() {
  static OSSL_LIB_CTX* const library = make_library();
  return library;
}

}  // namespace farsolve::net::tls
