#include "client/office/encryption.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>

#include "fs/content/chunk.h"

namespace ahead::client::office {
namespace {

// An encrypted blob is the nonce, the tag, and the blob under AES-256-GCM.
constexpr size_t kNonceBytes = 12, kTagBytes = 16, kHeadBytes = kNonceBytes + kTagBytes;

Hash derive(const Hash& secret, std::string_view purpose) {
  return hash_chunk(std::string(bytes_of(secret)).append(purpose));
}

// Runs the cipher over `text` in place. Encrypting writes the tag in `head`, and decrypting checks
// it.
bool run_cipher(bool encrypting, const Hash& key, char* head, char* text, int size) {
  static EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const context = owner.get();
  auto* const nonce = reinterpret_cast<uint8_t*>(head);
  auto* const bytes = reinterpret_cast<uint8_t*>(text);
  const auto tag = [&](int action) {
    return EVP_CIPHER_CTX_ctrl(context, action, kTagBytes, nonce + kNonceBytes) > 0;
  };
  return EVP_CipherInit_ex2(context, cipher, key.bytes.data(), nonce, encrypting, nullptr) &&
         EVP_CipherUpdate(context, bytes, &size, bytes, size) &&
         (encrypting || tag(EVP_CTRL_AEAD_SET_TAG)) && EVP_CipherFinal_ex(context, bytes, &size) &&
         (!encrypting || tag(EVP_CTRL_AEAD_GET_TAG));
}

}  // namespace

Hash secret_of(const OfficeKey& key, const Hash& hash) {
  return derive(key.key, std::string(bytes_of(hash)).append("secret"));
}

Hash label_of(const Hash& secret) { return derive(secret, "label"); }

std::string encrypt(const Hash& secret, std::string_view blob) {
  std::string encrypted = std::string(kHeadBytes, '\0').append(blob);
  AHEAD_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(encrypted.data()), kNonceBytes) == 1);
  AHEAD_CHECK(run_cipher(true, derive(secret, "key"), encrypted.data(),
                         encrypted.data() + kHeadBytes, blob.size()));
  return encrypted;
}

std::optional<std::string> decrypt(const Hash& secret, std::string_view encrypted) {
  if (encrypted.size() < kHeadBytes) return std::nullopt;
  std::string head(encrypted.substr(0, kHeadBytes)), blob(encrypted.substr(kHeadBytes));
  if (!run_cipher(false, derive(secret, "key"), head.data(), blob.data(), blob.size())) {
    return std::nullopt;
  }
  return blob;
}

}  // namespace ahead::client::office
