// A model of the five rules of run/state/claimed_files.h, for one file. It shares no code with the
// runtime, whose faults and page protection the job simulator's kernel does not have.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "sim/world.h"

namespace ahead::sim {

// Each store or write adds a token of its own to one word. So a lost one is missing for good.
using Token = uint64_t;
using Word = std::set<Token>;
inline constexpr size_t kPages = 3, kWordsInPage = 2, kWords = kPages * kWordsInPage;

struct File {
  std::array<Word, kWords> words;
  Version version = 0;
};

// SIMULATE names a rule to break.
bool breaks(std::string_view rule);

// The judge: see simulate.cc.
Token begin_change(size_t word);
void note_saved(Token token);
void note_undone(Token token);
// A change that all on the job's machine must see from now on, unless it is undone.
void note_made_on_machine(Token token);
void check_seen_on_machine(size_t word, const Word& seen, const char* by);
// What the servers have, or what a process has seen whose guesses have all been confirmed.
void check_has_nothing_undone(const Word& seen);

// The client's cache hears of the machine's own changes at once, and of colleagues' later.
inline File server, cache;
// How many programs on the mount have the file open, or are waiting to.
inline int readers_on_mount = 0, writers_on_mount = 0;

class Job {
 public:
  enum class Claim : uint8_t { none, shared, sole };

  // Each is one try, and does nothing if the process would have to wait.
  void load(int process, size_t word);
  void store(int process, size_t word);
  void read(size_t word);
  void write(int process, size_t word);
  // For a recall, a checkpoint, a stall or its death.
  void give_up(int process);
  // All its mappings end, and it maps the file anew.
  void map_again();

  void close_batch();
  // Sends the oldest closed batch if it is sealed. `is_refused` stands for any other wrong guess.
  void send_batch(bool is_refused);
  void move_to_mount() { is_on_mount_ = true; }
  void look_after_claim();

  Claim claim() const { return claim_; }
  bool is_idle() const { return batches_.size() == 1 && batches_[0].is_empty(); }

 private:
  struct Write {
    std::optional<Version> guess;
    std::vector<std::pair<size_t, Word>> words;  // a whole page, for stores
    std::vector<Token> tokens;
    std::optional<size_t> open_page;
  };
  struct Batch {
    bool is_empty() const { return writes.empty() && seen.empty(); }

    std::deque<Write> writes;
    std::vector<Word> seen;
  };
  using Page = std::array<Word, kWordsInPage>;

  File view() const;
  bool has_writes() const;
  Write* find_open(size_t page);
  bool take(Claim wanted);
  bool has_others(int process, bool only_owner) const;
  // Null if the process must wait.
  Word* reach(int process, size_t word, bool to_store);
  void change_on_mount(size_t word);
  void roll_back();

  std::deque<Batch> batches_{1};  // the last is open
  File base_;                     // under the journal's writes, while there are any
  std::array<std::optional<Page>, kPages> pages_;
  std::optional<Version> version_;
  std::set<int> grants_;
  std::optional<int> owner_;
  Claim claim_ = Claim::none;
  bool is_on_mount_ = false;
};

}  // namespace ahead::sim
