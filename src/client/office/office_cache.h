// `ahead office-cache`: keeps encrypted blobs for the clients of one office, and sees to it that
// only one of them at a time fetches each. It holds no credentials and never talks to a server.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <set>
#include <unordered_map>

#include "base/clock.h"
#include "client/cache/cache.h"
#include "client/office/messages.h"
#include "fs/content/chunk.h"
#include "wire/net/plain_socket.h"

namespace ahead::client::office {

class OfficeCache {
 public:
  OfficeCache(asio::io_context& io, Cache& cache) : cache_(cache), acceptor_(io), timer_(io) {}

  // Returns the port.
  Result<uint16_t> listen(const std::string& address);
  void serve(PlainSocket::Socket socket);

 private:
  struct Question {
    uint64_t id = 0;
    uint32_t index = 0;
    Hash label;  // empty: the answer is to fetch it
  };

  struct Peer {
    // The socket's handlers own the peer, so owning the socket in turn would leak both if the
    // cache stopped while the client was connected.
    std::weak_ptr<PlainSocket> socket;
    bool closed = false;
    size_t open_labels = 0;
    std::deque<Question> ready;  // their blobs are read only when the socket has room
  };
  using PeerPtr = std::shared_ptr<Peer>;

  struct Asker {
    PeerPtr peer;
    Question question;
  };

  // One client is fetching the blob, and the others wait for it.
  struct Claim {
    PeerPtr holder;
    Clock::time_point since;
    std::vector<Asker> waiting;
  };

  void accept();
  bool handle(const PeerPtr& peer, const Get& get);
  bool handle(const PeerPtr& peer, const std::vector<Put>& puts);
  void answer(const Asker& asker);
  void assign(Claim& claim, const Asker& asker);
  void flush();
  void send_ready(Peer& peer);
  void review_claims();

  Cache& cache_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer timer_;
  bool reviewing_ = false;
  std::unordered_map<Hash, Claim> claims_;
  std::set<PeerPtr> answered_;
};

}  // namespace ahead::client::office
