#include "wire/trust/x509.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <cerrno>

#include "base/log.h"
#include "wire/trust/identity.h"
#include "wire/trust/renewal.h"

namespace ahead::inline wire {
namespace {

using Bio = Owned<BIO, BIO_free>;

Bio reading(const std::string& text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string written(auto write) {
  const Bio out(BIO_new(BIO_s_mem()));
  AHEAD_CHECK(write(out.get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(out.get(), &text);
  return {text, size};
}

std::string field_at(const X509_NAME* name, int index) {
  if (index < 0) return "";
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, index));
  return {reinterpret_cast<const char*>(text->data), static_cast<size_t>(text->length)};
}

std::string field(const X509_NAME* name, int id) {
  return field_at(name, X509_NAME_get_index_by_NID(name, id, -1));
}

}  // namespace

Result<Certificate> parse_certificate(const std::string& pem) {
  Certificate certificate(PEM_read_bio_X509(reading(pem).get(), nullptr, nullptr, nullptr));
  if (!certificate) return openssl_error(EINVAL, "not a certificate");
  return certificate;
}

void free_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }

Chain parse_chain(const std::string& pem) {
  Chain chain(sk_X509_new_null());
  const Bio text = reading(pem);
  while (X509* const next = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr))
    sk_X509_push(chain.get(), next);
  ERR_clear_error();
  return chain;
}

std::string common_name_of(const X509* certificate) {
  return field(X509_get_subject_name(certificate), NID_commonName);
}

Time time_of(const ASN1_TIME* time) {
  tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return ::timegm(&parts) * kSecond;
}

Result<PrivateKey> parse_key(const std::string& pem) {
  char no_passphrase[] = "";
  PrivateKey key(PEM_read_bio_PrivateKey(reading(pem).get(), nullptr, nullptr, no_passphrase));
  if (!key) return openssl_error(EINVAL, "not a private key");
  return key;
}

std::string to_pem(const Certificate& certificate) {
  return written([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

std::string to_pem(const PrivateKey& key) {
  return written([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string to_der(const RevocationList& list) {
  return written([&](BIO* out) { return i2d_X509_CRL_bio(out, list.get()); });
}

Result<TrustStore> trust_store(const Credentials& credentials) {
  TrustStore store(X509_STORE_new());
  for (const std::string* pem : {&credentials.servers_authority, &credentials.users_authority}) {
    auto authority = parse_certificate(*pem);
    AHEAD_TRY(authority);
    X509_STORE_add_cert(store.get(), authority->get());
  }
  X509_STORE_set_flags(store.get(), X509_V_FLAG_ALLOW_PROXY_CERTS);
  X509_STORE_set_depth(store.get(), 1);
  return store;
}

// An authority has signed it, so the issuer's name gives the role.
static Result<Principal> subject_of(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const std::string issuer = field(X509_get_issuer_name(certificate), NID_commonName);
  uint64_t serial = 0;
  ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(certificate));
  Principal principal{.name = field(subject, NID_commonName),
                      .serial = Serial{serial},
                      .expires = time_of(X509_get0_notAfter(certificate))};

  if (issuer == kServersAuthorityName) {
    principal.role = Principal::Role::server;
    return principal;
  }
  const std::string description = field(subject, NID_description);
  if (const auto host = HostPolicy::parse(description)) principal.host = *host;
  principal.follows = description == kStandbyDescription;
  principal.backs_up = description == kBackupDescription || principal.follows;
  const auto user = principal.host || principal.backs_up ? kNobody : parse_identity(description);
  if (issuer != kUsersAuthorityName || !user) return Error{EACCES, "the certificate names no user"};
  principal.role = Principal::Role::user;
  principal.user = *user;
  // Each begins a day early, for slow clocks.
  principal.is_renewable =
      std::chrono::nanoseconds(principal.expires - time_of(X509_get0_notBefore(certificate))) >
      kRenewalLifetime + std::chrono::hours(1);
  principal.is_in_directory = field(subject, NID_organizationalUnitName) == kDirectoryUnit;
  std::istringstream(field(subject, NID_generationQualifier)) >> principal.generation;
  return principal;
}

Result<Principal> principal_of(const STACK_OF(X509) * chain) {
  const int length = sk_X509_num(chain);
  if (length != 2 && length != 3) return Error{EACCES, "no authority signed the certificate"};
  Result<Principal> principal = subject_of(sk_X509_value(chain, length - 2));
  if (length == 2 || !principal) return principal;

  // OpenSSL lets any holder sign a proxy, but only a host's means anything.
  X509* const proxy = sk_X509_value(chain, 0);
  const X509_NAME* subject = X509_get_subject_name(proxy);
  const auto user = parse_identity(field_at(subject, X509_NAME_entry_count(subject) - 1));
  if (!(X509_get_extension_flags(proxy) & EXFLAG_PROXY) || !principal->host || !user ||
      !principal->host->may_act_as(user->uid)) {
    return Error{EACCES, principal->name + " may not act for this user"};
  }
  // Neither root nor nobody is anybody whom the directory could vouch for.
  principal->is_in_directory = user->uid != 0 && user->uid != kNobody.uid;
  principal->user = principal->is_in_directory ? *user : Identity{user->uid, user->uid};
  return principal;
}

Error openssl_error(int code, std::string_view what) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return {code, concat(what, ": ", reason ? reason : "unknown reason")};
}

}  // namespace ahead::inline wire
