#include "wire/trust/renewal.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "base/clock.h"
#include "base/log.h"

namespace ahead::inline wire {
namespace {

// The signer may have been removed or have expired since. To refuse its renewals then would lock
// out whoever had been away, and a thief of its key could only prolong certificates that nobody has
// revoked. A standby's server, which may only listen, has no say.
bool is_signed_by_a_server(X509* renewal, X509* signer, X509_STORE* trusted) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_CTX_init(check.get(), trusted, signer, nullptr);
  X509_STORE_CTX_set_purpose(check.get(), X509_PURPOSE_SSL_CLIENT);
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_NO_CHECK_TIME);
  ERR_set_mark();
  const auto server = X509_verify_cert(check.get()) == 1
                          ? principal_of(X509_STORE_CTX_get0_chain(check.get()))
                          : Error{EACCES, ""};
  const bool is_signed =
      server && server->is_server() && X509_verify(renewal, X509_get0_pubkey(signer)) == 1;
  ERR_pop_to_mark();
  return is_signed;
}

}  // namespace

bool is_due_for_renewal(const Principal& holder) {
  return holder.is_renewable &&
         std::chrono::nanoseconds(holder.expires) - wall_time() < kRenewalLifetime / 2;
}

std::string name_of_renewal(Serial serial) {
  return concat("renewal of ", static_cast<uint64_t>(serial));
}

Time expiry_of(const STACK_OF(X509) * chain, const STACK_OF(X509) * others, X509_STORE* trusted) {
  const auto holder = principal_of(chain);
  if (!holder) return 0;
  const int count = sk_X509_num(others);
  if (!holder->is_renewable || count < 2) return holder->expires;
  X509* const renewal = sk_X509_value(others, count - 2);
  if (common_name_of(renewal) != name_of_renewal(holder->serial) ||
      !is_signed_by_a_server(renewal, sk_X509_value(others, count - 1), trusted))
    return holder->expires;
  return std::max(holder->expires, time_of(X509_get0_notAfter(renewal)));
}

int accept_renewed(int is_valid, X509_STORE_CTX* check) {
  const STACK_OF(X509)* const chain = X509_STORE_CTX_get0_chain(check);
  if (is_valid || X509_STORE_CTX_get_error(check) != X509_V_ERR_CERT_HAS_EXPIRED ||
      X509_STORE_CTX_get_error_depth(check) != sk_X509_num(chain) - 2)
    return is_valid;
  if (expiry_of(chain, X509_STORE_CTX_get0_untrusted(check), X509_STORE_CTX_get0_store(check)) <
      wall_time().count())
    return 0;
  X509_STORE_CTX_set_error(check, X509_V_OK);
  return 1;
}

}  // namespace ahead::inline wire
