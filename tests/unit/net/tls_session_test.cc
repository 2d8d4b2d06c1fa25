#include "wire/net/tls_session.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/fd.h"
#include "wire/trust/authority.h"

namespace ahead {
namespace {

void count_key_updates(int is_sent, int, int type, const void* message, size_t, SSL*, void* count) {
  if (!is_sent && type == SSL3_RT_HANDSHAKE &&
      *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
    ++*static_cast<int*>(count);
  }
}

struct End {
  End(const Credentials& credentials, TlsSession::Side side, int fd)
      : tls(*Tls::create(credentials)), socket(fd) {
    SSL_CTX_set_msg_callback(tls->context(), count_key_updates);
    SSL_CTX_set_msg_callback_arg(tls->context(), &updates_heard);
    session.emplace(*tls, side).attach(fd);
  }

  bool has_shaken_hands() {
    const auto peer = session->handshake();
    EXPECT_TRUE(peer && session->flush());
    return !peer || peer->has_value();
  }

  std::shared_ptr<Tls> tls;
  Fd socket;
  std::optional<TlsSession> session;
  int updates_heard = 0;
};

void pass_byte(End& from, End& to, char byte) {
  from.session->write({&byte, 1});
  ASSERT_TRUE(from.session->flush());
  char got = 0;
  const auto count = to.session->read({&got, 1});
  ASSERT_TRUE(count && *count == 1 && got == byte);
}

TEST(TlsSession, EachDirectionChangesItsKeyAndLosesNothing) {
  const Authority authority = Authority::create();
  int pair[2];
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, pair), 0);
  End client(*authority.issue_server(1, {}), TlsSession::Side::dialing, pair[0]);
  End server(*authority.issue_server(2, {}), TlsSession::Side::accepting, pair[1]);
  for (bool done = false; !done;) {
    done = client.has_shaken_hands();
    done &= server.has_shaken_hands();
  }

  for (uint64_t record = 0; record <= 2 * kMaxRecordsUnderOneKey && !HasFailure(); record++) {
    pass_byte(client, server, static_cast<char>(record));
    if (record <= kMaxRecordsUnderOneKey) pass_byte(server, client, static_cast<char>(~record));
  }
  EXPECT_EQ(server.updates_heard, 2);
  EXPECT_EQ(client.updates_heard, 1);
}

}  // namespace
}  // namespace ahead
