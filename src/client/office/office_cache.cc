#include "client/office/office_cache.h"

#include "wire/net/acceptor.h"

namespace ahead::client::office {
namespace {

using namespace std::chrono_literals;

constexpr auto kHeartbeat = 250ms;
constexpr auto kClaimLasts = 5s;
constexpr size_t kMaxOpenLabels = 300'000;  // claimed or awaited by one client
constexpr size_t kUnsentBytes = 1 * kMiB;

}  // namespace

Result<uint16_t> OfficeCache::listen(const std::string& address) {
  auto acceptor = listen_on(acceptor_.get_executor(), address);
  AHEAD_TRY(acceptor);
  acceptor_ = std::move(*acceptor);
  accept();
  return acceptor_.local_endpoint().port();
}

void OfficeCache::accept() {
  acceptor_.async_accept([this](std::error_code error, asio::ip::tcp::socket socket) {
    if (error) {
      const auto pause = std::make_shared<asio::steady_timer>(acceptor_.get_executor(), 1s);
      return pause->async_wait([this, pause](std::error_code) { accept(); });
    }
    socket.set_option(asio::ip::tcp::no_delay(true), error);
    socket.set_option(asio::socket_base::keep_alive(true), error);
    serve(std::move(socket));
    accept();
  });
}

void OfficeCache::serve(PlainSocket::Socket socket) {
  const auto connection = std::make_shared<PlainSocket>(std::move(socket));
  const auto peer = std::make_shared<Peer>(connection);
  const auto on_message = [this, peer](std::string_view bytes) {
    const auto message = decode<ToOffice>(bytes);
    const bool sound =
        message && std::visit([&](const auto& body) { return handle(peer, body); }, *message);
    flush();
    return sound;
  };
  connection->start(
      {on_message, [peer] { peer->closed = true; }, [this, peer] { send_ready(*peer); }});
}

bool OfficeCache::handle(const PeerPtr& peer, const Get& get) {
  if (get.version != kVersion || get.labels.size() > kMaxLabels) return false;
  for (uint32_t index = 0; index < get.labels.size(); index++) {
    const Hash& label = get.labels[index];
    const Asker asker{peer, {get.id, index, label}};
    peer->open_labels++;
    if (cache_.view().find_chunk(label)) {
      answer(asker);
    } else if (const auto [claim, first] = claims_.try_emplace(label); first) {
      assign(claim->second, asker);
    } else {
      claim->second.waiting.push_back(asker);
    }
  }
  if (!reviewing_) review_claims();
  return peer->open_labels <= kMaxOpenLabels;
}

// A blob replaces the one that is there, since its sender may have found that one spoiled.
bool OfficeCache::handle(const PeerPtr&, const std::vector<Put>& puts) {
  std::vector<ChunkBytes> blobs;
  for (const Put& put : puts) {
    if (put.encrypted.size() > kMaxBlobBytes) return false;
    if (const auto claim = claims_.extract(put.label)) {
      claim.mapped().holder->open_labels--;
      for (const Asker& asker : claim.mapped().waiting) answer(asker);
    }
    if (put.encrypted.empty()) continue;
    cache_.index().forget_chunk(put.label);
    blobs.push_back({put.label, put.encrypted});
  }
  std::ignore = cache_.segments().store(blobs);  // what has no room is fetched again
  return true;
}

void OfficeCache::answer(const Asker& asker) {
  asker.peer->ready.push_back(asker.question);
  answered_.insert(asker.peer);
}

void OfficeCache::assign(Claim& claim, const Asker& asker) {
  claim.holder = asker.peer;
  claim.since = Clock::now();
  asker.peer->open_labels++;
  asker.peer->ready.push_front({asker.question.id, asker.question.index});
  answered_.insert(asker.peer);
}

void OfficeCache::flush() {
  for (const PeerPtr& peer : std::exchange(answered_, {})) send_ready(*peer);
}

void OfficeCache::send_ready(Peer& peer) {
  const auto socket = peer.socket.lock();
  if (!socket || peer.closed) return;
  while (!peer.ready.empty() && socket->unsent_bytes() < kUnsentBytes) {
    Got got{peer.ready.front().id};
    size_t bytes = 0;
    for (; !peer.ready.empty() && peer.ready.front().id == got.id && bytes < kUnsentBytes;
         peer.ready.pop_front()) {
      auto encrypted = cache_.read_chunk(peer.ready.front().label);
      got.found.push_back({peer.ready.front().index, encrypted ? std::move(*encrypted) : ""});
      bytes += got.found.back().encrypted.size();
      peer.open_labels--;
    }
    socket->send(encode(got));
  }
}

// A claim whose holder has gone or is slow passes to one of those who wait. If they all fetched it,
// a link or a server that is slow would get slower.
void OfficeCache::review_claims() {
  reviewing_ = !claims_.empty();
  if (!reviewing_) return;
  timer_.expires_after(kHeartbeat);
  timer_.async_wait([this](std::error_code) {
    const Clock::time_point now = Clock::now();
    std::set<PeerPtr> waiting;
    for (auto at = claims_.begin(); at != claims_.end();) {
      Claim& claim = at->second;
      const bool lapsed = claim.holder->closed || now - claim.since > kClaimLasts;
      if (lapsed) claim.holder->open_labels--;
      if (lapsed && claim.waiting.empty()) {
        at = claims_.erase(at);
        continue;
      }
      if (lapsed) {
        assign(claim, claim.waiting.back());
        claim.waiting.pop_back();
      }
      for (const Asker& asker : claim.waiting) waiting.insert(asker.peer);
      ++at;
    }
    for (const PeerPtr& peer : waiting) {
      if (const auto socket = peer->socket.lock()) socket->send(encode(Got{}));
    }
    flush();
    review_claims();
  });
}

}  // namespace ahead::client::office
