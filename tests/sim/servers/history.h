// The judge. It hears what clients submit, what the log commits and what clients are told, and
// nothing from inside a sequencer. The log gives the order of the batches that change something;
// every other verdict must be true of a state that was committed between submission and answer.
#pragma once

#include <deque>
#include <set>

#include "sim/servers/memory_store.h"
#include "sim/servers/model.h"

namespace ahead::sim {

inline constexpr Time kLockLease = 700 * kMillisecond, kOrphanGrace = 500 * kMillisecond;

// What a judge hears of one volume's log and sequencers.
class LogWitness {
 public:
  virtual ~LogWitness() = default;
  virtual void committed(std::string_view entry) = 0;
  virtual void elected(Epoch) {}
  // That epoch's sequencer has had a message from this session.
  virtual void heard(Epoch, SessionId) {}
};

class History final : public LogWitness {
 public:
  void submitted(const Batch& batch);
  void committed(std::string_view entry) override;
  void answered(const Batch& batch, const Result<Judgement>& answer);
  void ending(StreamId stream) { streams_[stream].ending = true; }
  void leased(Ino first);
  void elected(Epoch epoch) override;
  void heard(Epoch epoch, SessionId session) override;

  void after_each_entry(Event check) { checks_.push_back(std::move(check)); }

  // The newest state, or one a little older.
  const Model& recent() const;
  const MemoryStore& store() const { return store_; }
  // The newest store, and perhaps some that are a little older. Only with_stamps().
  std::vector<const MemoryStore*> recent_stores() const;
  // Once every stream has ended.
  void check_the_end() const;

 private:
  enum class Fate : uint8_t { open, passed, refused, unknown };

  struct Submission {
    Batch batch;
    bool mutates = false;
    size_t earliest = 0;  // the newest state when it was submitted
    size_t made = 0;      // the state that it made, if the log has it
    Fate fate{};
  };
  struct Stream {
    std::map<uint64_t, Submission> batches;
    size_t reached = 0;  // the state at which its last passed batch stands
    bool fenced = false;
    bool ending = false;
  };
  struct Silence {
    Time since = 0;
    Time longest = 0;
  };

  Silence& silence_of(SessionId session);
  void replay(StreamId id, const std::optional<StreamRow>& row);
  void collect(Ino ino);
  void check_store() const;
  void check_verdict(Stream& stream, const Submission& submission, const Verdict& verdict);
  void check_facts(size_t from, const Judgement& judgement) const;
  // The first state from `from` on that `fits`.
  size_t find_state(size_t from, const std::function<bool(const Model&)>& fits,
                    std::string_view otherwise) const;

  std::vector<Model> states_{1};
  MemoryStore store_;
  std::deque<MemoryStore> earlier_stores_;
  Epoch epoch_{};
  Time elected_ = 0;
  std::map<StreamId, Stream> streams_;
  std::vector<Event> checks_;
  std::set<Ino> leases_;
  std::map<SessionId, Silence> silences_;
};

}  // namespace ahead::sim
