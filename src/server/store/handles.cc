#include "server/store/handles.h"

#include <openssl/evp.h>

#include <memory>

namespace ahead::server {
namespace {

// A number and a version make up one AES block, and AES on one block is a pseudo-random function.
// That takes a few nanoseconds, where an HMAC would double the cost of listing a folder.
class Signer {
 public:
  // Setting up a key costs as much as twenty signatures, so each thread keeps its last.
  static Signer& with(const Hash& secret) {
    thread_local Signer signer;
    if (signer.secret_ != secret) signer.set_key(secret);
    return signer;
  }

  uint32_t signature_of(Ino ino, Version version) {
    const uint64_t plain[2] = {static_cast<uint64_t>(ino), version};
    uint32_t cipher[4];
    int size = 0;
    AHEAD_CHECK(EVP_EncryptUpdate(context_.get(), reinterpret_cast<uint8_t*>(cipher), &size,
                                  reinterpret_cast<const uint8_t*>(plain), sizeof plain));
    AHEAD_CHECK(size == sizeof cipher);
    return std::max(cipher[0], 1u);  // 0 means that an inode is unsigned
  }

 private:
  void set_key(const Hash& secret) {
    const Hash key = hash_chunk(std::string(bytes_of(secret)) + "file handles");
    AHEAD_CHECK(
        EVP_EncryptInit_ex2(context_.get(), EVP_aes_256_ecb(), key.bytes.data(), nullptr, nullptr));
    secret_ = secret;
  }

  Hash secret_;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

}  // namespace

void Handles::set_secret(const Hash& secret) {
  const std::lock_guard lock(mutex_);
  secret_ = secret;
}

void Handles::load_secret(const State& state) {
  if (!secret().empty()) return;
  const std::optional<ShareRow> share = state.get(share_key());
  if (share && !share->secret.empty()) set_secret(share->secret);
}

Hash Handles::secret() const {
  const std::lock_guard lock(mutex_);
  return secret_;
}

void Handles::sign(std::span<Inode> inodes) const {
  const Hash key = inodes.empty() ? Hash{} : secret();
  if (key.empty()) return;
  Signer& signer = Signer::with(key);
  for (Inode& inode : inodes) inode.signature = signer.signature_of(inode.ino, inode.version);
}

bool Handles::present(std::span<const SignedHandle> handles) {
  const Hash key = secret();
  if (const std::lock_guard lock(mutex_); key.empty() || saw_forgery_) return !saw_forgery_;
  Signer& signer = Signer::with(key);
  for (const SignedHandle& handle : handles) {
    if (handle.signature != signer.signature_of(handle.ino, handle.version)) {
      const std::lock_guard lock(mutex_);
      saw_forgery_ = true;
      return false;
    }
    add(handle.ino, handle.version);
  }
  return true;
}

void Handles::add(Ino ino, Version version) {
  const std::lock_guard lock(mutex_);
  if (newer_.size() >= kMaxHandles) older_ = std::exchange(newer_, {});
  Version& latest = newer_[ino];
  latest = std::max(latest, version);
}

std::vector<SignedHandle> Handles::in_volume(VolumeId volume) const {
  const std::lock_guard lock(mutex_);
  std::vector<SignedHandle> handles;
  for (const Versions* const versions : {&older_, &newer_}) {
    for (const auto& [ino, version] : *versions) {
      if (volume_of(ino) == volume) handles.push_back({ino, version});
    }
  }
  return handles;
}

bool Handles::holds(Ino ino, Version since) const {
  const std::lock_guard lock(mutex_);
  const auto is_in = [&](const Versions& versions) {
    const auto found = versions.find(ino);
    return found != versions.end() && found->second >= since;
  };
  return are_a_gateways_ || is_in(newer_) || is_in(older_);
}

}  // namespace ahead::server
