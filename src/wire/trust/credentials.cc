#include "wire/trust/credentials.h"

#include <cerrno>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "wire/trust/renewal.h"

namespace ahead::inline wire {
namespace {

struct Part {
  const char* file;
  std::string Credentials::*pem;
};

constexpr Part kParts[] = {
    {Credentials::kServersAuthorityFile, &Credentials::servers_authority},
    {Credentials::kUsersAuthorityFile, &Credentials::users_authority},
    {Credentials::kCertificateFile, &Credentials::certificate},
    {Credentials::kKeyFile, &Credentials::key},
};

}  // namespace

Result<Credentials> Credentials::load(const std::string& folder) {
  Credentials credentials;
  for (const Part& part : kParts) {
    auto pem = read_file(folder + "/" + part.file);
    AHEAD_TRY(pem);
    std::erase(*pem, '\r');  // these texts are compared, and may have been through Windows
    credentials.*part.pem = std::move(*pem);
  }
  auto renewal = read_file(folder + "/" + kRenewalFile);
  if (!renewal && renewal.error().code != ENOENT) return renewal.error();
  if (renewal) credentials.renewal = std::move(*renewal);
  return credentials;
}

Status Credentials::save(const std::string& folder) const {
  AHEAD_TRY(make_folder(folder));
  for (const Part& part : kParts)
    AHEAD_TRY(replace_file(folder + "/" + part.file, this->*part.pem));
  return renewal.empty() ? Status() : replace_file(folder + "/" + kRenewalFile, renewal);
}

Result<Principal> Credentials::holder() const {
  auto store = trust_store(*this);
  AHEAD_TRY(store);
  auto own = parse_certificate(certificate);
  AHEAD_TRY(own);
  const Chain others = parse_chain(issuer + renewal);
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_CTX_init(check.get(), store->get(), own->get(), others.get());
  X509_STORE_CTX_set_verify_cb(check.get(), accept_renewed);
  if (X509_verify_cert(check.get()) != 1) {
    const char* reason = X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get()));
    return Error{EACCES, concat("these credentials are not valid: ", reason)};
  }
  const STACK_OF(X509)* const chain = X509_STORE_CTX_get0_chain(check.get());
  auto principal = principal_of(chain);
  if (principal) principal->expires = expiry_of(chain, others.get(), store->get());
  return principal;
}

Result<std::string> Credentials::revocation_list(const std::vector<Serial>& revoked) const {
  auto own = parse_certificate(certificate);
  AHEAD_TRY(own);
  auto own_key = parse_key(key);
  AHEAD_TRY(own_key);
  const RevocationList list(X509_CRL_new());
  const Owned<ASN1_TIME, ASN1_TIME_free> now(X509_gmtime_adj(nullptr, 0));
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_issuer_name(own->get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  for (const Serial serial : revoked) {
    const Owned<ASN1_INTEGER, ASN1_INTEGER_free> number(ASN1_INTEGER_new());
    ASN1_INTEGER_set_uint64(number.get(), static_cast<uint64_t>(serial));
    X509_REVOKED* const entry = X509_REVOKED_new();
    X509_REVOKED_set_serialNumber(entry, number.get());
    X509_REVOKED_set_revocationDate(entry, now.get());
    X509_CRL_add0_revoked(list.get(), entry);
  }
  AHEAD_CHECK(X509_CRL_sign(list.get(), own_key->get(), EVP_sha256()) > 0);
  return to_der(list);
}

}  // namespace ahead::inline wire
