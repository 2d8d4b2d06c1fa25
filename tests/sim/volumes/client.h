#pragma once

#include <list>

#include "client/link/batch_router.h"
#include "sim/volumes/judge.h"

namespace ahead::sim {
using namespace client;

// A real BatchRouter over a real Session for each volume. Its streams pipeline batches that each
// change one volume and guess about any, from a stale view of the share.
class Client {
 public:
  // It uses the first `volumes` volumes.
  Client(SessionId id, uint32_t volumes, Network& network, Judge& judge);

  // Something goes wrong with one of its connections.
  void suffer();
  // No new streams; those that it has run to their end.
  void wind_down() { winding_down_ = true; }
  bool finished() const;

 private:
  struct Link {
    Link();

    Session session;
    std::deque<Wire> wires;  // the last is the current one
    bool connected = false;
    bool welcomed = false;
    Time heard = 0;
    Time away_until = 0;
  };
  struct Stream {
    StreamId id{};
    uint64_t batches_left = 0;
    uint64_t last_id = 0;
    uint64_t unanswered_id = 0;  // what the next batch follows
    size_t open = 0;
    Share view;
  };

  BatchRouter::Volumes sessions();
  void keep_alive(VolumeId volume);
  void hang_up(Link& link);
  void receive(Link& link, ToClient message);
  void work();
  void submit(Stream& stream);
  std::string invent_steps(Stream& stream);
  Mutation invent_mutation(VolumeId volume, const Model& view, std::string& data);

  const SessionId id_;
  Network& network_;
  Judge& judge_;
  const Time latency_ = one_of({kMillisecond / 4, 5 * kMillisecond, 30 * kMillisecond});
  std::deque<Link> links_;
  BatchRouter router_{sessions()};
  uint64_t next_number_ = uint64_t(id_) * kLeaseInos;
  bool winding_down_ = false;
  std::list<Stream> streams_;
};

}  // namespace ahead::sim
