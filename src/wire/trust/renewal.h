// A renewal makes a user's or a host's certificate last longer. No server has the users' authority,
// so none can issue a new one. Instead a server signs, with its own key, a certificate that names
// the holder's serial number and a later end. The holder presents that, and the server's
// certificate, behind its own. Its name, rights, key and serial number stay as they were, so every
// revocation still covers it. See journal/renewals.md.
#pragma once

#include <chrono>

#include "wire/trust/x509.h"

namespace ahead::inline wire {

// A shorter certificate was issued for a fixed term, as to a visitor, and is never renewed.
inline constexpr std::chrono::days kRenewalLifetime(730);

// Whether half of that lifetime has passed.
bool is_due_for_renewal(const Principal& holder);
std::string name_of_renewal(Serial serial);

// When the holder of a verified `chain` can no longer connect. `others` are all the certificates
// that it has presented, and may be null.
Time expiry_of(const STACK_OF(X509) * chain, const STACK_OF(X509) * others, X509_STORE* trusted);
// A callback for X509_verify_cert(). It lets an expired certificate pass if it has been renewed.
int accept_renewed(int is_valid, X509_STORE_CTX* check);

}  // namespace ahead::inline wire
