#include "wire/net/tls.h"

#include <openssl/ssl.h>

#include <cerrno>

#include "wire/trust/x509.h"

namespace ahead::inline wire {
namespace {

// Refusing a revoked peer inside the handshake sends it an alert that says so.
int refuse_revoked(int valid, X509_STORE_CTX* check) {
  // OpenSSL checks the dates after the signature, so an expired certificate's name can be believed.
  const bool genuine = valid || X509_STORE_CTX_get_error(check) == X509_V_ERR_CERT_HAS_EXPIRED;
  if (!genuine || X509_STORE_CTX_get_error_depth(check) > 0) return valid;
  const auto* session =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(check, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const auto* tls = static_cast<Tls*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
  const auto peer = principal_of(X509_STORE_CTX_get0_chain(check));
  if (valid && peer && !tls->is_revoked(*peer)) return 1;
  if (peer) *static_cast<std::string*>(SSL_get_app_data(session)) = peer->name;
  if (!valid) return 0;
  X509_STORE_CTX_set_error(check, peer ? X509_V_ERR_CERT_REVOKED : X509_V_ERR_CERT_REJECTED);
  return 0;
}

}  // namespace

Result<std::shared_ptr<Tls>> Tls::create(const Credentials& credentials) {
  auto self = credentials.holder();
  AHEAD_TRY(self);
  auto certificate = parse_certificate(credentials.certificate);
  AHEAD_TRY(certificate);
  auto key = parse_key(credentials.key);
  AHEAD_TRY(key);
  auto issuers = parse_chain(credentials.issuer);
  AHEAD_TRY(issuers);
  auto store = trust_store(credentials);
  AHEAD_TRY(store);

  std::shared_ptr<Tls> tls(new Tls);
  tls->self_ = *self;
  SSL_CTX* context = tls->context_ = SSL_CTX_new(TLS_method());
  if (SSL_CTX_use_cert_and_key(context, certificate->get(), key->get(), issuers->get(), 1) != 1) {
    return openssl_error(EINVAL, "the key does not fit the certificate");
  }
  SSL_CTX_set_app_data(context, tls.get());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_cert_store(context, store->release());
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, refuse_revoked);
  SSL_CTX_set_verify_depth(context, 1);

  // A resumed session would skip the check for revocation, and saves no round trip in TLS 1.3.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);

  // Busy connections read in large pieces; idle ones hold no buffers.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, 64 * kKiB);
  return tls;
}

Result<std::shared_ptr<Tls>> Tls::load(const std::string& credentials_folder) {
  auto credentials = Credentials::load(credentials_folder);
  AHEAD_TRY(credentials);
  auto tls = create(*credentials);
  if (!tls) return Error{tls.error().code, credentials_folder + ": " + tls.error().message};
  return tls;
}

Tls::~Tls() { SSL_CTX_free(context_); }

void Tls::revoke(Serial serial) {
  const std::lock_guard lock(mutex_);
  revoked_.insert(serial);
}

void Tls::revoke(const std::string& name, Generation generation) {
  const std::lock_guard lock(mutex_);
  generations_[name] = std::max(generations_[name], generation);
}

bool Tls::is_revoked(const Principal& peer) const {
  const std::lock_guard lock(mutex_);
  if (revoked_.contains(peer.serial)) return true;
  const auto current = peer.is_server() ? generations_.end() : generations_.find(peer.name);
  return current != generations_.end() && peer.generation < current->second;
}

}  // namespace ahead::inline wire
