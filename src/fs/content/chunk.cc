#include "fs/content/chunk.h"

#include <openssl/evp.h>

#include <memory>

namespace ahead::inline fs {

std::string_view without_trailing_zeros(std::string_view bytes) {
  constexpr char kZeros[64] = {};
  while (bytes.ends_with(std::string_view(kZeros, sizeof kZeros))) {
    bytes.remove_suffix(sizeof kZeros);
  }
  while (bytes.ends_with('\0')) bytes.remove_suffix(1);
  return bytes;
}

Hash hash_chunk(std::string_view bytes) {
  // Looking the algorithm up takes longer than hashing a small chunk.
  static EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(
      EVP_MD_CTX_new(), EVP_MD_CTX_free);

  Hash hash;
  bytes = without_trailing_zeros(bytes);
  if (bytes.empty()) return hash;
  AHEAD_CHECK(EVP_DigestInit_ex2(context.get(), sha256, nullptr) &&
              EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) &&
              EVP_DigestFinal_ex(context.get(), hash.bytes.data(), nullptr));
  return hash;
}

Hash child_of(std::string_view index, uint64_t child) {
  Hash hash;
  if (child * sizeof hash < index.size()) {
    index.copy(reinterpret_cast<char*>(&hash), sizeof hash, child * sizeof hash);
  }
  return hash;
}

std::string to_hex(const Hash& hash) {
  std::string text;
  for (const uint8_t byte : hash.bytes) {
    text += "0123456789abcdef"[byte >> 4];
    text += "0123456789abcdef"[byte & 15];
  }
  return text;
}

}  // namespace ahead::inline fs
