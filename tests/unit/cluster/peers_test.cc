// What servers tell each other when they poll.
#include "server/cluster/peers.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/log.h"
#include "wire/trust/authority.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

// A server with an empty disk, at a loopback address that is this process's alone.
struct Founder {
  Founder(const Authority& authority, ServerId id)
      : config{.id = id, .servers = {address(1), address(2)}},
        peers(config, *Tls::create(*authority.issue_server(id, {host()})),
              {.id = id, .membership = config.membership(), .has_no_past = true}) {
    EXPECT_TRUE(peers.start([](const PeerRequest&) { return Result(std::string()); }));
  }

  static std::string host() {
    const int pid = ::getpid();
    return concat("127.", 1 + (pid >> 16), ".", pid >> 8 & 255, ".", pid & 255);
  }
  static std::string address(ServerId id) { return concat(host(), ":", 27440 + id); }

  const ClusterConfig config;
  Peers peers;
};

// A founder may read the membership from etcd a moment before it reads the founding's id.
TEST(Peers, AServerThatKnowsNoFoundingDrawsNoOtherIntoOne) {
  const Authority authority = Authority::create();
  Founder first(authority, 1), second(authority, 2);
  while (!first.peers.view().find(2) || !second.peers.view().find(1))
    std::this_thread::sleep_for(5ms);
  Membership founded = first.config.membership();
  founded.version = 1;
  // Otherwise the second might hear of it in an answer first.
  for (; founded.version < 20; founded.version++) {
    first.peers.learn(founded);
    std::this_thread::sleep_for(25ms);
  }

  for (Founder* founder : {&first, &second}) {
    founder->peers.join(FoundingId{7});
    EXPECT_FALSE(founder->peers.take_left_behind());
  }
}

}  // namespace
}  // namespace ahead::server::cluster
