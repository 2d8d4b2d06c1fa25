#include "net/credentials.h"

#include <cerrno>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "net/x509.h"

namespace ahead {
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
    credentials.*part.pem = std::move(*pem);
  }
  return credentials;
}

Status Credentials::save(const std::string& folder) const {
  AHEAD_TRY(make_folder(folder));
  for (const Part& part : kParts)
    AHEAD_TRY(replace_file(folder + "/" + part.file, this->*part.pem));
  return {};
}

Result<Principal> Credentials::holder() const {
  auto store = trust_store(*this);
  AHEAD_TRY(store);
  auto own = parse_certificate(certificate);
  AHEAD_TRY(own);
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_CTX_init(check.get(), store->get(), own->get(), nullptr);
  if (X509_verify_cert(check.get()) != 1) {
    const char* reason = X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get()));
    return Error{EACCES, concat("these credentials are not valid: ", reason)};
  }
  return principal_of(own->get());
}

}  // namespace ahead
