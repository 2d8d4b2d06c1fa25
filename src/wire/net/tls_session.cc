#include "wire/net/tls_session.h"

#include <openssl/err.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/log.h"
#include "wire/net/address.h"
#include "wire/net/own_revocation.h"
#include "wire/trust/renewal.h"

namespace ahead::inline wire {
namespace {

// What the peer's alert says about our credentials, if that is what it is about.
const char* refusal(unsigned long error) {
  switch (ERR_GET_REASON(error)) {
    case SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED:
      return "have been revoked";
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
      return "have expired";
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
      return "were not issued by this cluster";
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE:
      return "were refused";
    default:
      return nullptr;
  }
}

}  // namespace

BIO_METHOD* TlsSession::transport() {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ahead");
    BIO_meth_set_ctrl(made,
                      [](BIO*, int what, long, void*) { return long{what == BIO_CTRL_FLUSH}; });
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      static_cast<TlsSession*>(BIO_get_data(bio))->outgoing_.append(bytes, size);
      return size;
    });
    BIO_meth_set_read(made, [](BIO* bio, char* bytes, int size) {
      auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
      BIO_clear_retry_flags(bio);
      const ssize_t got = ::recv(session.socket_, bytes, size, MSG_DONTWAIT);
      session.has_emptied_socket_ = got < size;
      if (got > 0) {
        session.bytes_received += got;
      } else if (got == 0) {
        session.socket_error_ = Error{ECONNRESET, "the other side closed the connection"};
      } else if (errno == EAGAIN) {
        BIO_set_retry_read(bio);
      } else {
        session.socket_error_ = system_error("receive");
      }
      return static_cast<int>(got);
    });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(const Tls& tls, Side side) : ssl_(SSL_new(tls.context())) {
  BIO* bio = BIO_new(transport());
  BIO_set_data(bio, this);
  SSL_set_app_data(ssl_.get(), &refused_name);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == Side::dialing) {
    if (const auto renewed = tls.renewed()) {
      SSL_CTX* const from = renewed->context();
      STACK_OF(X509)* chain = nullptr;
      SSL_CTX_get0_chain_certs(from, &chain);
      SSL_use_cert_and_key(ssl_.get(), SSL_CTX_get0_certificate(from),
                           SSL_CTX_get0_privatekey(from), chain, 1);
    }
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

void TlsSession::ask_for_route(const std::string& route) {
  AHEAD_CHECK(outgoing_.empty() && route.size() <= UINT8_MAX);
  outgoing_ = std::string{kRouteMark, static_cast<char>(route.size())} + route;
  AHEAD_CHECK(SSL_set_tlsext_host_name(ssl_.get(), route.c_str()));
}

std::string_view TlsSession::route_asked_for() const {
  const char* const name = SSL_get_servername(ssl_.get(), TLSEXT_NAMETYPE_host_name);
  return name ? name : "";
}

Result<std::optional<Principal>> TlsSession::handshake() {
  ERR_clear_error();
  if (const int outcome = SSL_do_handshake(ssl_.get()); outcome != 1) {
    AHEAD_TRY(diagnose(outcome));
    return std::optional<Principal>();
  }
  const STACK_OF(X509)* const chain = SSL_get0_verified_chain(ssl_.get());
  auto peer = principal_of(chain);
  AHEAD_TRY(peer);
  peer->expires = expiry_of(chain, SSL_get_peer_cert_chain(ssl_.get()),
                            SSL_CTX_get_cert_store(SSL_get_SSL_CTX(ssl_.get())));
  if (!SSL_is_server(ssl_.get()) && !peer->is_server()) return Error{EACCES, "it is not a server"};
  return std::optional(std::move(*peer));
}

Result<size_t> TlsSession::read(std::span<char> bytes) {
  ERR_clear_error();
  size_t got = 0;
  if (!SSL_read_ex(ssl_.get(), bytes.data(), bytes.size(), &got)) AHEAD_TRY(diagnose(0));
  if (got > 0 && !SSL_is_server(ssl_.get()))
    OwnRevocation::note_accepted(SSL_get_SSL_CTX(ssl_.get()));
  return got;
}

void TlsSession::write(std::string_view bytes) {
  // OpenSSL never changes the key by itself. Each side sees to the direction in which it sends.
  const uint64_t records = (bytes.size() + SSL3_RT_MAX_PLAIN_LENGTH - 1) / SSL3_RT_MAX_PLAIN_LENGTH;
  records_under_key_ += records;
  if (records_under_key_ > kMaxRecordsUnderOneKey) {
    records_under_key_ = records;
    if (!SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED)) {
      socket_error_ = openssl_error(EPROTO, "TLS");
      return;
    }
  }
  if (size_t written = 0; !SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &written)) {
    socket_error_ = openssl_error(EPROTO, "TLS");
  }
}

Status TlsSession::flush(bool more) {
  if (socket_error_) return *socket_error_;
  if (outgoing_.empty()) return {};
  const ssize_t sent =
      ::send(socket_, outgoing_.data(), outgoing_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN ? Status() : system_error("send");
  bytes_sent += sent;
  outgoing_.erase(0, sent);
  if (outgoing_.empty() && !more) outgoing_.shrink_to_fit();
  return {};
}

Status TlsSession::diagnose(int outcome) {
  if (SSL_get_error(ssl_.get(), outcome) == SSL_ERROR_WANT_READ) return {};
  if (socket_error_) return *socket_error_;
  if (const char* why = refusal(ERR_peek_error())) {
    if (!SSL_is_server(ssl_.get()) &&
        ERR_GET_REASON(ERR_peek_error()) == SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED)
      OwnRevocation::note_revoked(SSL_get_SSL_CTX(ssl_.get()));
    return Error{EACCES, concat("our credentials ", why)};
  }
  if (const long verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    return Error{EACCES, concat("its credentials are not accepted by this cluster: ",
                                X509_verify_cert_error_string(verdict))};
  }
  return openssl_error(EPROTO, "TLS");
}

}  // namespace ahead::inline wire
