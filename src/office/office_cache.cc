#include "office/office_cache.h"

#include <set>

#include "net/address.h"

namespace ahead::office {
namespace {

using namespace std::chrono_literals;

constexpr auto kHeartbeat = 250ms;
constexpr auto kClaimLasts = 5s;
constexpr size_t kMaxOpenLabels = 200'000;  // claimed or awaited by one client

}  // namespace

Result<uint16_t> OfficeCache::listen(const std::string& address) {
  const auto parsed = Address::parse(address);
  AHEAD_TRY(parsed);
  std::error_code error;
  const auto found = asio::ip::tcp::resolver(acceptor_.get_executor())
                         .resolve(parsed->host, std::to_string(parsed->port), error);
  if (!error) acceptor_.open(found.begin()->endpoint().protocol(), error);
  if (!error) acceptor_.set_option(asio::socket_base::reuse_address(true), error);
  if (!error) acceptor_.bind(found.begin()->endpoint(), error);
  if (!error) acceptor_.listen(SOMAXCONN, error);
  if (error) return Error{error.value(), address + ": " + error.message()};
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
    const auto peer = std::make_shared<Peer>(std::make_shared<PlainSocket>(std::move(socket)));
    const auto on_message = [this, peer](std::string_view bytes) {
      const auto message = decode<ToOffice>(bytes);
      const bool sound =
          message && std::visit([&](const auto& body) { return handle(peer, body); }, *message);
      flush();
      return sound;
    };
    peer->socket->start({on_message, [peer] { peer->closed = true; }, true});
    accept();
  });
}

bool OfficeCache::handle(const PeerPtr& peer, const Get& get) {
  if (get.version != kVersion || get.labels.size() > kMaxLabels) return false;
  for (uint32_t index = 0; index < get.labels.size(); index++) {
    const Asker asker{peer, get.id, index};
    if (auto sealed = cache_.read_chunk(get.labels[index])) {
      answer(asker, std::move(*sealed));
      continue;
    }
    peer->open_labels++;
    const auto [claim, first] = claims_.try_emplace(get.labels[index], Claim{peer, Clock::now()});
    first ? answer(asker, "") : claim->second.waiting.push_back(asker);
  }
  if (!reviewing_) review_claims();
  return peer->open_labels <= kMaxOpenLabels;
}

// A blob replaces the one that is there, since its sender may have found that one spoiled.
bool OfficeCache::handle(const PeerPtr&, const std::vector<Put>& puts) {
  std::vector<ChunkBytes> blobs;
  for (const Put& put : puts) {
    if (put.sealed.size() > kMaxBlobBytes) return false;
    if (auto claim = claims_.extract(put.label)) settle(claim.mapped(), put.sealed);
    if (put.sealed.empty()) continue;
    cache_.index().forget_chunk(put.label);
    blobs.push_back({put.label, put.sealed});
  }
  (void)cache_.segments().store(blobs);  // what has no room is fetched again
  return true;
}

void OfficeCache::settle(Claim& claim, const std::string& sealed) {
  claim.holder->open_labels--;
  for (const Asker& asker : claim.waiting) {
    asker.peer->open_labels--;
    answer(asker, sealed);
  }
}

void OfficeCache::answer(const Asker& asker, std::string sealed) {
  Peer& peer = *asker.peer;
  if (peer.answers.empty()) answered_.push_back(asker.peer);
  peer.answers[asker.id].found.push_back({asker.index, std::move(sealed)});
}

void OfficeCache::flush() {
  for (const PeerPtr& peer : std::exchange(answered_, {})) {
    for (auto& [id, got] : std::exchange(peer->answers, {})) {
      got.id = id;
      peer->socket->send(encode(got));
    }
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
        claim.holder = claim.waiting.back().peer;
        claim.since = now;
        answer(claim.waiting.back(), "");
        claim.waiting.pop_back();
      }
      for (const Asker& asker : claim.waiting) waiting.insert(asker.peer);
      ++at;
    }
    for (const PeerPtr& peer : waiting) peer->socket->send(encode(Got{}));
    flush();
    review_claims();
  });
}

}  // namespace ahead::office
