#include "net/tls/vector_gcm.hpp"

#ifdef FARSOLVE_HAS_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // its old names clash with OpenSSL's
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "net/tls/openssl.hpp"

namespace farsolve::net::tls {
namespace {

using Byte = unsigned char;
constexpr std::size_t kKeySize = 16, kNonceSize = 12, kTagSize = 16;

// Only its table of functions is used, so threads may share it.
IMB_MGR* routines = nullptr;

// One direction of a connection. For each record OpenSSL gives a nonce, the header and the text, and then
// finishes. Calls in any other order fail, so no nonce serves twice and no tag goes unchecked.
class Cipher {
 public:
  ~Cipher() { OPENSSL_cleanse(this, sizeof *this); }

  void begin(bool seals, const Byte* key, const Byte* nonce) {
    seals_ = seals;
    if (key) IMB_AES128_GCM_PRE(routines, key, &key_);
    has_key_ = has_key_ || key;
    if (nonce) std::copy_n(nonce, kNonceSize, nonce_.begin());
    awaits_ = has_key_ && nonce ? Awaits::header : Awaits::nonce;
    tag_.reset();
  }

  bool take_header(const Byte* header, std::size_t size) {
    if (awaits_ != Awaits::header) return false;
    IMB_AES128_GCM_INIT(routines, &key_, &record_, nonce_.data(), header, size);
    awaits_ = Awaits::text;
    return true;
  }

  bool take_text(Byte* out, const Byte* in, std::size_t size) {
    if (awaits_ != Awaits::text) return false;
    seals_ ? IMB_AES128_GCM_ENC_UPDATE(routines, &key_, &record_, out, in, size)
           : IMB_AES128_GCM_DEC_UPDATE(routines, &key_, &record_, out, in, size);
    return true;
  }

  bool finish() {
    if (std::exchange(awaits_, Awaits::nonce) != Awaits::text) return false;
    if (seals_) {
      IMB_AES128_GCM_ENC_FINALIZE(routines, &key_, &record_, tag_.emplace().data(), kTagSize);
      return true;
    }
    Tag proper{};
    IMB_AES128_GCM_DEC_FINALIZE(routines, &key_, &record_, proper.data(), kTagSize);
    return tag_ && CRYPTO_memcmp(tag_->data(), proper.data(), kTagSize) == 0;
  }

  bool take(const OSSL_PARAM& setting) {
    const std::string_view name = setting.key;
    std::size_t size = 0;
    if (name == OSSL_CIPHER_PARAM_AEAD_IVLEN)
      return OSSL_PARAM_get_size_t(&setting, &size) && size == kNonceSize;
    if (name != OSSL_CIPHER_PARAM_AEAD_TAG || seals_ || !setting.data || setting.data_size != kTagSize)
      return false;
    std::copy_n(static_cast<const Byte*>(setting.data), kTagSize, tag_.emplace().begin());
    return true;
  }

  bool tell_tag(OSSL_PARAM& question) const {
    return seals_ && tag_ && OSSL_PARAM_set_octet_string(&question, tag_->data(), kTagSize);
  }

 private:
  enum class Awaits { nonce, header, text };
  using Tag = std::array<Byte, kTagSize>;

  alignas(64) gcm_key_data key_;
  gcm_context_data record_;
  std::array<Byte, kNonceSize> nonce_;
  std::optional<Tag> tag_;  // the one that was made, or the one that came
  Awaits awaits_ = Awaits::nonce;
  bool seals_ = false, has_key_ = false;
};

// What follows is the shape in which OpenSSL calls a cipher; see provider-cipher(7).

void* create(void*) { return new (std::nothrow) Cipher; }
void destroy(void* cipher) { delete static_cast<Cipher*>(cipher); }

int set_parameters(void* cipher, const OSSL_PARAM* settings) {
  for (; settings && settings->key; ++settings) {
    if (!static_cast<Cipher*>(cipher)->take(*settings)) return false;
  }
  return true;
}

template <bool seals>
int begin(void* cipher, const Byte* key, std::size_t key_size, const Byte* nonce, std::size_t nonce_size,
          const OSSL_PARAM* settings) {
  if ((key && key_size != kKeySize) || (nonce && nonce_size != kNonceSize)) return false;
  static_cast<Cipher*>(cipher)->begin(seals, key, nonce);
  return set_parameters(cipher, settings);
}

int update(void* opaque, Byte* out, std::size_t* written, std::size_t room, const Byte* in,
           std::size_t size) {
  Cipher& cipher = *static_cast<Cipher*>(opaque);
  *written = size;
  return out ? size <= room && cipher.take_text(out, in, size) : cipher.take_header(in, size);
}

int finish(void* cipher, Byte*, std::size_t* written, std::size_t) {
  *written = 0;
  return static_cast<Cipher*>(cipher)->finish();
}

int get_constants(OSSL_PARAM* questions) {
  static constexpr std::pair<const char*, std::size_t> kAnswers[] = {
      {OSSL_CIPHER_PARAM_IVLEN, kNonceSize}, {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize},
      {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},  {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},     {OSSL_CIPHER_PARAM_AEAD, true},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, true}};
  return std::ranges::all_of(kAnswers, [&](const auto& answer) {
    OSSL_PARAM* const question = OSSL_PARAM_locate(questions, answer.first);
    return !question || OSSL_PARAM_set_size_t(question, answer.second);
  });
}

int get_parameters(void* cipher, OSSL_PARAM* questions) {
  OSSL_PARAM* const tag = OSSL_PARAM_locate(questions, OSSL_CIPHER_PARAM_AEAD_TAG);
  return get_constants(questions) && (!tag || static_cast<Cipher*>(cipher)->tell_tag(*tag));
}

// `Signature` is OpenSSL's, which the compiler thus checks before the cast.
template <class Signature>
OSSL_DISPATCH entry(int id, Signature* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* offer(void*, int operation, int* must_not_cache) {
  static const OSSL_DISPATCH functions[] = {
      entry<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX, create),
      entry<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, destroy),
      entry<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT, begin<true>),
      entry<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT, begin<false>),
      entry<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE, update),
      entry<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, finish),
      entry<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS, get_constants),
      entry<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
      entry<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
      {}};
  static const OSSL_ALGORITHM ciphers[] = {
      {"AES-128-GCM:id-aes128-GCM", "provider=vector-gcm", functions, "AES-128-GCM by ipsec-mb"}, {}};
  *must_not_cache = false;
  return operation == OSSL_OP_CIPHER ? ciphers : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** offered, void**) {
  static const OSSL_DISPATCH functions[] = {
      entry<OSSL_FUNC_provider_query_operation_fn>(OSSL_FUNC_PROVIDER_QUERY_OPERATION, offer), {}};
  *offered = functions;
  return true;
}

OSSL_LIB_CTX* make_library() {
  // ipsec-mb asks only the processor. This also asks whether the kernel keeps the registers.
  if (!__builtin_cpu_supports("avx512f")) return nullptr;
  routines = alloc_mb_mgr(0);
  constexpr std::uint64_t kNeeded = IMB_CPUFLAGS_AVX512 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
  if (!routines || (routines->features & kNeeded) != kNeeded) return nullptr;
  init_mb_mgr_avx512(routines);
  if (imb_get_errno(routines) != 0) return nullptr;
  OSSL_LIB_CTX* const library = OSSL_LIB_CTX_new();
  check(library && OSSL_PROVIDER_load(library, "default") &&
            OSSL_PROVIDER_add_builtin(library, "vector-gcm", start_provider) &&
            OSSL_PROVIDER_load(library, "vector-gcm"),
        "set up the cipher");
  return library;
}

}  // namespace

OSSL_LIB_CTX* library_with_vector_gcm() {
  static OSSL_LIB_CTX* const library = make_library();  // never freed: connections may outlive main()
  return library;
}

}  // namespace farsolve::net::tls
#else
OSSL_LIB_CTX* farsolve::net::tls::library_with_vector_gcm() { return nullptr; }
#endif
