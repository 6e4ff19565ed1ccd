#include "net/tls/vector_gcm.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <random>

namespace farsolve::net::tls {
namespace {

using Text = std::vector<unsigned char>;

struct Record {
  Text nonce, header, text, tag = Text(16);
  bool operator==(const Record&) const = default;
};

// Calls a cipher as OpenSSL's TLS 1.3 does.
class Direction {
 public:
  Direction(OSSL_LIB_CTX* library, const Text& key, bool seals) : seals_(seals) {
    EVP_CIPHER* const cipher = EVP_CIPHER_fetch(library, "AES-128-GCM", kPreferVectorGcm);
    EXPECT_TRUE(EVP_CipherInit_ex(context_.get(), cipher, nullptr, key.data(), nullptr, seals));
    EVP_CIPHER_free(cipher);
  }

  bool pass(Record& record) {
    return EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, record.nonce.data(), seals_) &&
           pass_without_nonce(record);
  }

  bool pass_without_nonce(Record& record) {
    EVP_CIPHER_CTX* const context = context_.get();
    int size = 0;
    return (seals_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, record.tag.data()) > 0) &&
           EVP_CipherUpdate(context, nullptr, &size, record.header.data(), record.header.size()) &&
           EVP_CipherUpdate(context, record.text.data(), &size, record.text.data(), record.text.size()) &&
           EVP_CipherFinal_ex(context, record.text.data() + size, &size) &&
           (!seals_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, record.tag.data()) > 0);
  }

 private:
  std::shared_ptr<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  bool seals_;
};

class VectorGcm : public testing::Test {
 protected:
  void SetUp() override {
    if (!library_) GTEST_SKIP() << "this machine uses OpenSSL's own cipher";
  }

  Text noise(std::size_t size) {
    Text text(size);
    std::ranges::generate(text, std::ref(random_));
    return text;
  }

  OSSL_LIB_CTX* const library_ = library_with_vector_gcm();
  std::mt19937 random_;
  const Text key_ = noise(16);
  Direction sealer_{library_, key_, true}, opener_{library_, key_, false};
};

TEST_F(VectorGcm, IsTheOneThatOpenSslChooses) {
  EVP_CIPHER* const cipher = EVP_CIPHER_fetch(library_, "id-aes128-GCM", kPreferVectorGcm);
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher)), "vector-gcm");
  EVP_CIPHER_free(cipher);
}

TEST_F(VectorGcm, AgreesWithOpenSslOnRecordsOfEverySize) {
  Direction reference(nullptr, key_, true);
  const Text text = noise(16384 + 256);
  for (auto end = text.begin() + 1; end != text.end(); ++end) {
    const Record plain{noise(12), noise(5), {text.begin(), end}};
    Record ours = plain, theirs = plain;
    ASSERT_TRUE(sealer_.pass(ours) && reference.pass(theirs));
    ASSERT_TRUE(ours == theirs) << plain.text.size();
    ASSERT_TRUE(opener_.pass(theirs) && theirs.text == plain.text) << plain.text.size();
  }
}

TEST_F(VectorGcm, RefusesARecordWithAnyBitFlipped) {
  Record sealed{noise(12), noise(5), noise(1000)};
  ASSERT_TRUE(sealer_.pass(sealed));
  for (const auto part : {&Record::nonce, &Record::header, &Record::text, &Record::tag}) {
    for (std::size_t bit = 0; bit < 8 * (sealed.*part).size(); ++bit) {
      Record damaged = sealed;
      (damaged.*part)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(opener_.pass(damaged)) << bit;
    }
  }
  EXPECT_TRUE(opener_.pass(sealed));
}

TEST_F(VectorGcm, SealsOnlyOneRecordWithANonce) {
  Record record{noise(12), noise(5), noise(100)};
  EXPECT_FALSE(sealer_.pass_without_nonce(record));
  EXPECT_TRUE(sealer_.pass(record));
  EXPECT_FALSE(sealer_.pass_without_nonce(record));
}

}  // namespace
}  // namespace farsolve::net::tls
