#include "wire/net/tls.h"

#include <openssl/ssl.h>

#include <cerrno>
#include <iterator>
#include <sstream>

#include "base/clock.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "wire/trust/authority.h"
#include "wire/trust/renewal.h"

namespace ahead::inline wire {
namespace {

// Refusing a revoked peer inside the handshake sends it an alert that says so.
int refuse_revoked(int valid, X509_STORE_CTX* check) {
  valid = accept_renewed(valid, check);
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
  const Chain others = parse_chain(credentials.issuer + credentials.renewal);
  auto store = trust_store(credentials);
  AHEAD_TRY(store);

  std::shared_ptr<Tls> tls(new Tls);
  tls->self_ = *self;
  tls->newest_certificate_ =
      (credentials.issuer.empty() ? credentials.certificate : credentials.issuer) +
      credentials.renewal;
  tls->credentials_ = credentials;
  const auto authority = parse_certificate(credentials.servers_authority);
  AHEAD_TRY(authority);
  tls->authority_ = concat(std::hex, X509_subject_name_hash(authority->get()));
  SSL_CTX* context = tls->context_ = SSL_CTX_new(TLS_method());
  if (SSL_CTX_use_cert_and_key(context, certificate->get(), key->get(), others.get(), 1) != 1) {
    return openssl_error(EINVAL, "the key does not fit the certificate");
  }
  SSL_CTX_set_app_data(context, tls.get());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  // Some systems put P-384 first, which makes a handshake three times as dear and no stronger than
  // the certificates' P-256. It is listed for older clients there, who would lose a round trip.
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384");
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

void Tls::follow_renewals_in(std::string credentials_folder) {
  const std::lock_guard lock(renewal_mutex_);
  credentials_folder_ = std::move(credentials_folder);
}

std::shared_ptr<const Tls> Tls::renewed() const {
  const std::lock_guard lock(renewal_mutex_);
  if (credentials_folder_.empty()) return nullptr;
  const auto found = Credentials::load(credentials_folder_);
  if (!found || found->certificate + found->renewal == newest_certificate_) return renewed_;
  const auto own =
      self_.host ? issue_proxy(*found, (renewed_ ? renewed_->self_ : self_).user) : found;
  const auto tls = own ? create(*own) : own.error();
  if (!tls || (*tls)->authority_ != authority_ || (*tls)->self_.user.uid != self_.user.uid ||
      (*tls)->self_.role != self_.role) {
    return renewed_;
  }
  newest_certificate_ = found->certificate + found->renewal;
  return renewed_ = *tls;
}

Status Tls::replace_proxy(const Credentials& proxy) {
  const auto tls = create(proxy);
  AHEAD_TRY(tls);
  const std::lock_guard lock(renewal_mutex_);
  newest_certificate_ = proxy.issuer + proxy.renewal;
  renewed_ = *tls;
  proxies_++;
  return {};
}

Result<std::string> Tls::renew(const Principal& peer) const {
  return issue_renewal(credentials_, peer);
}

void Tls::revoke(Serial serial) {
  const std::lock_guard lock(mutex_);
  revoked_.insert(serial);
}

void Tls::revoke(const std::string& name, Generation generation) {
  const std::lock_guard lock(mutex_);
  generations_[name] = std::max(generations_[name], generation);
}

void Tls::retire_servers(const std::vector<uint32_t>& numbers) {
  const std::lock_guard lock(mutex_);
  const size_t before = retired_.size();
  for (const uint32_t number : numbers) {
    retired_.insert(number);
    revoked_.insert(Serial{number});
  }
  if (retired_.size() == before || retired_file_.empty()) return;
  std::string text;
  for (const uint32_t number : retired_) text += concat(number, "\n");
  if (const Status saved = replace_file(retired_file_, text); !saved)
    log_warning(saved.error().message);
}

std::vector<uint32_t> Tls::retired_servers() const {
  const std::lock_guard lock(mutex_);
  return {retired_.begin(), retired_.end()};
}

Status Tls::keep_retired_servers_in(const std::string& folder) {
  const std::string path = folder + "/retired-servers-" + authority_;
  const auto text = read_file(path);
  if (!text && text.error().code != ENOENT) return text.error();
  std::istringstream lines(text ? *text : "");
  retire_servers({std::istream_iterator<uint32_t>(lines), {}});
  const std::lock_guard lock(mutex_);
  retired_file_ = path;
  return {};
}

bool Tls::is_revoked(const Principal& peer) const {
  const std::lock_guard lock(mutex_);
  if (revoked_.contains(peer.serial)) return true;
  const auto user = peer.host ? generations_.find(name_of_uid(peer.user.uid)) : generations_.end();
  if (user != generations_.end() && bars_hosts(user->second)) return true;
  const auto current = peer.is_server() ? generations_.end() : generations_.find(peer.name);
  return current != generations_.end() && peer.generation < current->second;
}

Status Tls::check_connection(const Principal& peer, uint64_t proxies) const {
  if (is_revoked(peer)) return Error{EACCES, "its credentials have been revoked"};
  // An administrator's are made for one command, which may be a restore that takes days.
  if (!peer.is_server() && peer.expires != 0 && wall_time().count() > peer.expires)
    return Error{EACCES, "its credentials have expired"};
  if (proxies != proxies_) return Error{ECONNRESET, "the user is now in other groups"};
  return {};
}

}  // namespace ahead::inline wire
