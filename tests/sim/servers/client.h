#pragma once

#include <list>

#include "client/link/session.h"
#include "sim/servers/lease_reader.h"
#include "sim/servers/server.h"

namespace ahead::sim {
using namespace client;

// A real Session, under a few streams that pipeline batches made up from a stale view of the share.
class Client {
 public:
  Client(SessionId id, std::deque<Server>& servers, History& history);

  // Something goes wrong with its connection.
  void suffer();
  // No new streams; those that it has run to their end.
  void wind_down() { winding_down_ = true; }
  bool finished() const { return streams_.empty() && welcomed_ && !session_.waiting(); }

 private:
  struct Stream {
    StreamId id{};
    uint64_t batches_left = 0;
    uint64_t last_id = 0;
    uint64_t unanswered_id = 0;  // what the next batch follows
    size_t open = 0;
    Model view;
  };

  void connect();
  void hang_up();
  void receive(ToClient message);
  void keep_alive();

  void work();
  void submit(Stream& stream);
  void stamp(Batch& batch) const;
  std::optional<ChunkOrigin> guess_origin(const Hash& hash);
  void hear(Stream& stream, const Batch& batch, const Result<Judgement>& answer);
  std::string invent_steps(Stream& stream);
  Mutation invent_mutation(const Model& view, std::string_view name, std::string& data);

  const SessionId id_;
  std::deque<Server>& servers_;
  History& history_;
  const Time latency_ = one_of({kMillisecond / 4, 5 * kMillisecond, 30 * kMillisecond});
  Session session_;
  std::optional<LeaseReader> reader_;

  std::deque<Wire> wires_;  // the last is the current one
  bool connected_ = false;
  bool welcomed_ = false;
  Time heard_ = 0;
  Time away_until_ = 0;

  uint64_t next_number_ = 0;  // of its lease
  bool asked_for_lease_ = false;
  bool winding_down_ = false;
  std::list<Stream> streams_;
};

}  // namespace ahead::sim
