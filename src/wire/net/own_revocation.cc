#include "wire/net/own_revocation.h"

#include <openssl/ssl.h>

#include "base/check.h"

namespace ahead::inline wire {
namespace {

int slot() {
  static const int index = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

OwnRevocation* of(SSL_CTX* context) {
  return static_cast<OwnRevocation*>(SSL_CTX_get_ex_data(context, slot()));
}

}  // namespace

OwnRevocation::OwnRevocation(SSL_CTX* context, std::function<void()> on_revoked)
    : on_revoked_(std::move(on_revoked)) {
  AHEAD_CHECK(SSL_CTX_set_ex_data(context, slot(), this));
}

void OwnRevocation::note_revoked(SSL_CTX* context) {
  if (OwnRevocation* own = of(context); own && !own->is_revoked_.exchange(true)) own->on_revoked_();
}

void OwnRevocation::note_accepted(SSL_CTX* context) {
  if (OwnRevocation* own = of(context)) own->is_revoked_ = false;
}

}  // namespace ahead::inline wire
