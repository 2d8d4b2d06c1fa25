// OpenSSL's certificates and keys, owned; and how a certificate describes its holder.
#pragma once

#include <openssl/x509.h>

#include <memory>
#include <string>

#include "wire/trust/credentials.h"

namespace ahead::inline wire {

template <class T, auto release>
struct Freer {
  void operator()(T* object) const { release(object); }
};
template <class T, auto release>
using Owned = std::unique_ptr<T, Freer<T, release>>;

using Certificate = Owned<X509, X509_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;
using RevocationList = Owned<X509_CRL, X509_CRL_free>;
using TrustStore = Owned<X509_STORE, X509_STORE_free>;
void free_chain(STACK_OF(X509) * chain);
using Chain = Owned<STACK_OF(X509), free_chain>;

Result<Certificate> parse_certificate(const std::string& pem);
Chain parse_chain(const std::string& pem);  // of any number of certificates, or none
Result<PrivateKey> parse_key(const std::string& pem);
std::string to_pem(const Certificate& certificate);
std::string to_pem(const PrivateKey& key);
std::string to_der(const RevocationList& list);

std::string common_name_of(const X509* certificate);
Time time_of(const ASN1_TIME* time);

// Trusts the two authorities and nobody else.
Result<TrustStore> trust_store(const Credentials& credentials);

// The common names of the authorities. Each certificate is signed directly by one of them, but for
// the proxy certificates (RFC 3820) with which a shared host vouches for its users.
inline constexpr char kServersAuthorityName[] = "AheadFS servers";
inline constexpr char kUsersAuthorityName[] = "AheadFS users";

// The organizational unit of a user whose groups are the directory's.
inline constexpr char kDirectoryUnit[] = "directory";
// In place of a uid, so that a server of an older release refuses the certificate.
inline constexpr char kBackupDescription[] = "backup", kStandbyDescription[] = "standby";

// `chain` has been verified, and goes from the holder up to an authority. The subject's description
// is a user's identity, or a host's policy. A proxy's last common name is its user's identity.
Result<Principal> principal_of(const STACK_OF(X509) * chain);

// The oldest of this thread's OpenSSL errors, as "`what`: reason". Clears them all.
Error openssl_error(int code, std::string_view what);

}  // namespace ahead::inline wire
