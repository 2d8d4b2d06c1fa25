// Gathers what a batch needs from other volumes before it can be judged here: that the batch before
// it has passed, if that went to another volume, and that its guesses about other volumes are
// right.
//
// Invariants:
//  - Guesses are checked only once the predecessor has been judged, since they may be about what it
//    wrote.
//  - When admit() says that a batch is ready, and its foreign guesses were all right, it holds read
//    locks on all of them. They are released once whatever its verdict depends on has been saved.
//  - Nothing of a batch is written before that. So a wrong guess in one volume keeps the writes
//    that follow from it off every disk.
//  - A batch waits for a silent volume for kNeighbourPatienceNanoseconds at most, and holds no lock
//    meanwhile. It is then skipped, and its client sends it again once that volume answers.
//  - Nor does it hold any while its content is hashed. If it has held some for long, as behind its
//    user's other batches, it gives them up, and its seniority too.
#pragma once

#include <list>

#include "server/sequencer/spanning/read_locks.h"
#include "server/sequencer/spanning/territory.h"

namespace ahead::server {

class Coordinator {
 public:
  struct Admission {
    const void* obstacle = nullptr;  // if it has to wait
    bool makes_way = false;  // and that is for an older writer, which may itself be waiting for us
    bool is_skipped = false;
    bool is_too_large = false;            // to be sent to other volumes
    std::optional<VolumeId> unreachable;  // why, unless its predecessor did not pass
    std::optional<uint32_t> checked;      // how many foreign guesses have been judged
    std::optional<Time> date;             // by our clock, if the batch's own is by another volume's
    std::optional<Time> alive_at;         // likewise
    std::optional<TimeFloor> floor;       // of its predecessor
  };

  Coordinator(Neighbours& neighbours, Territory& territory, Wake wake)
      : neighbours_(neighbours), territory_(territory), wake_(std::move(wake)) {}

  // Each time that a batch is about to be tried. It costs nothing for one that stays in this
  // volume.
  Admission admit(const Caller& caller, const Batch& batch, Time time_of_day);
  // The batch has turned out to have foreign guesses. It must be admitted again.
  void split(const Caller& caller, const Batch& batch, Time time_of_day);

  // These two are for a batch that is checked.
  bool were_all_right(WaiterId batch) const;
  // Adds what was wrong elsewhere to a verdict that has what was wrong here.
  void add_findings(WaiterId batch, Judgement& judgement);

  Seniority seniority_of(WaiterId batch, Time time_of_day) const;
  // For a batch that has to wait here, and will be checked afresh.
  void release_locks(WaiterId batch);
  // The same, until the next tick. Returns the obstacle to wait for.
  const void* rest(WaiterId batch);
  // Its verdict leaves once that entry has been saved.
  void finish(WaiterId batch, Position position);
  void disconnect(const Caller& caller);
  // Before each piece of news from another volume, and once the log has confirmed the epoch after
  // it.
  void note_news() { heard_++; }
  void note_confirmation();
  void tick();

 private:
  // A batch's guesses about one other volume.
  struct Part {
    VolumeId volume{};
    Batch batch;
    std::vector<uint32_t> steps;  // the index of each in the whole batch
    uint64_t question = 0;
    size_t bytes = 0;  // of its question, until that is answered or forgotten
    std::optional<Judgement> answer;
  };
  struct Waiter;
  // A check carries its connection's handles, and so may be 30,000 times the size of its batch.
  struct User {
    size_t bytes = 0;  // of all his parts
    std::list<Waiter*> waiting_for_room;
  };
  // Of another volume's date to our clock.
  struct Conversion {
    bool was_tried = false;
    std::optional<Time> time;
  };
  struct Waiter {
    uint64_t batch = 0;
    Time since = 0;         // by the time of day
    Time locked_since = 0;  // by the steady clock, once some part has been answered
    Time asked = 0;         // when it began to wait for other volumes, by the steady clock
    uint64_t question = 0;  // about its predecessor, or a probe
    std::optional<Judgement> predecessor;
    Conversion date, alive_at;
    bool mutates = false;
    size_t step_bytes = 0;  // of all its parts
    uint64_t heard = 0;     // the number of its latest answer among all the news
    User* user = nullptr;
    std::optional<std::list<Waiter*>::iterator> place;  // among those that wait for room
    std::vector<Part> parts;
    uint32_t refusals = 0;  // for the sake of older writers, since the last tick
  };

  Waiter& waiter_for(const Caller& caller, const Batch& batch, Time time_of_day);
  // False if that volume's clock has to be read first.
  bool convert(Waiter& waiter, Date date, Conversion& conversion);
  Admission await_predecessor(Waiter& waiter, const Caller& caller, const Batch& batch,
                              std::optional<Time> date);
  Admission check_parts(Waiter& waiter, const Caller& caller, std::optional<Time> date);
  // False if that volume's clock has to be read first.
  bool add_date(Part& part, std::optional<Time> date);
  void ask_to_check(Waiter& waiter, Part& part, const Caller& caller);
  Admission probe(Waiter& waiter, VolumeId volume);
  Admission wait_or_give_up(Waiter& waiter, VolumeId volume);
  void release(Waiter& waiter);
  Admission wait_for_room(Waiter& waiter);
  void free_room(Waiter& waiter, Part& part);
  void wake_for_room(User& user);

  Neighbours& neighbours_;
  Territory& territory_;
  const Wake wake_;
  std::map<uint32_t, User> users_;  // by uid
  std::map<WaiterId, Waiter> waiters_;
  uint64_t heard_ = 0, confirmed_ = 0;
  std::vector<const void*> unconfirmed_;
};

}  // namespace ahead::server
