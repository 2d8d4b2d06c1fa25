// This sequencer's questions to those of other volumes, and what it knows of their health.
//
// The driver keeps one connection to each volume that it is given a message for. It may drop a
// message, but then says so with reset(), as it does whenever a connection is made or lost.
#pragma once

#include <functional>
#include <map>

#include "server/log/log.h"
#include "wire/protocol/messages.h"

namespace ahead::server {

class Neighbours {
 public:
  using Send = std::function<void(VolumeId, FromVolume)>;
  // Called with the answer. Called with nothing, before or after that, if the question has become
  // void; it has then been forgotten.
  using OnAnswer = std::function<void(std::optional<Judgement>)>;

  Neighbours(VolumeId own, Send send) : own_(own), send_(std::move(send)) {}

  void set_clock(Time now) { now_ = now; }
  Time now() const { return now_; }

  // About what it takes in memory, which is more than in a message.
  static size_t bytes_of(const CheckGuesses& check);

  uint64_t ask(VolumeId volume, VolumeQuestion::Body body, OnAnswer on_answer);
  // Sets `question` to 0, and releases its read locks if it has any.
  void forget(uint64_t& question);
  // The same once the log has saved that entry. Nothing more is heard of the question. If the log
  // stalls, the locks go sooner, as they would if this server had died.
  void forget_after(uint64_t& question, Position position);
  void saved(Position position);

  // False while it has yet to answer on this connection, or has let a heartbeat wait.
  bool is_responsive(VolumeId volume) const;
  // Whether the read locks that it has granted are sure to last for a good while yet.
  bool keeps_our_locks(VolumeId volume) const;
  // A batch's date is by one sequencer's clock, and each that judges a part of it needs it by its
  // own. These give a moment that is no later, which errs on the safe side. The first gives nothing
  // for a date from an earlier sequencer of that volume.
  bool knows_clock_of(VolumeId volume) const;
  std::optional<Time> to_own_clock(Date date) const;
  Date to_clock_of(VolumeId volume, Time own) const;
  Time last_heard(VolumeId volume) const;
  // Whether it has had all that was sent to it on this connection up to then.
  bool has_received(VolumeId volume, Time then) const {
    return neighbours_.at(volume).acknowledged > then;
  }

  void hear(VolumeId volume, ToVolume answer);
  void reset(VolumeId volume);
  // Voids the checks at that volume whose batches have yet to be judged.
  void give_up_locks(VolumeId volume);
  // About ten times a second.
  void tick();
  void flush();

 private:
  struct Question {
    VolumeId volume{};
    bool locks = false;
    OnAnswer on_answer;  // empty once it only waits for the log
  };
  struct Neighbour {
    size_t questions = 0;
    Time acknowledged = 0;  // when we sent the latest message that it has had on this connection
    Time heard = 0;
    Time silent_since = 0;  // a heartbeat, until anything arrives
    // Its clock showed `reading` at some moment between these two.
    Date reading;
    Time read_after = 0, read_before = 0;
    FromVolume unsent;
    size_t unsent_bytes = 0;
  };

  Neighbour& writing_to(VolumeId volume);
  bool has_log_stalled() const;
  void make_void(VolumeId volume, bool only_locks);

  const VolumeId own_;
  const Send send_;
  Time now_ = 0;
  uint64_t last_question_ = 0;
  Position saved_ = 0;
  Time log_awaited_since_ = 0;  // 0 if no question has waited for it since it last saved anything
  bool has_unsent_ = false;
  std::map<VolumeId, Neighbour> neighbours_;
  std::map<uint64_t, Question> questions_;
  std::multimap<Position, uint64_t> until_saved_;
};

}  // namespace ahead::server
