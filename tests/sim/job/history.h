// What the simulated programs asked and were told. The record lies outside their memory, and each
// call names the one before it, so a rollback leaves behind a branch that nothing leads to.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "sim/world.h"

namespace ahead::sim {

struct Call {
  enum class Kind : uint8_t {
    open,            // name, argument: its flags
    dup,             // fd
    close,           // fd
    read,            // fd, argument: how much; bytes
    write,           // fd, bytes
    seek,            // fd, argument: where to, or -1 to ask
    truncate,        // fd
    size,            // fd
    lock,            // fd
    look_up,         // name
    list,            // name: the folder; bytes: the names in order, each with a space after it
    unlink,          // name
    rename,          // name, to_name
    pipe,            // fd, argument: the end for writing
    fork,            // argument: the child's Life
    wait,            // argument: the status; with WNOHANG it may give 0
    exit,            // argument: the status
    print,           // bytes
    make_folder,     // name
    remove_folder,   // name
    signal,          // argument: the Life that it is for
    take_signal,     // without waiting
    send,            // bytes, into the pipe that breaks
    walk,            // name: the subfolder of the next call's name, or with `argument`, its to_name
    folder_time,     // of kIncludeFolder; argument: the result of then looking up that time's flag
    look_at_beacon,  // argument: its number
    // By a colleague, each at one moment.
    replace,  // name, bytes
    append,   // name, bytes
    take_lock,
    drop_lock,
    stamp_folder,  // argument: the new time of kIncludeFolder
  };

  Kind kind{};
  int fd = -1;
  std::string name, to_name;
  long argument = 0;
  std::string bytes;
  long result = 0;
  Ino ino{};                // on the share, that was opened or that the colleague wrote
  Time start = 0, end = 0;  // in History::tick()s
  // When the last line before it, of its process or an ancestor, was shown. survivors() sets it.
  Time not_before = 0;
  uint64_t likely_place = 0;  // twice a position in the journal; it only guides the search
  size_t lands_at = std::string::npos;  // where a write's bytes are, if anybody saw that
  int previous = -1;
};

// Only a read from the start of a file asks for so much.
inline constexpr long kWholeFile = 4096;

std::string describe(const Call& call);

// Names one program's run, from its fork to its exit. The first is 0.
using Life = long;

struct History {
  Time tick() { return ++ticks; }
  // The calls that stand, of every process that stands.
  std::map<Life, std::vector<Call>> survivors() const;
  // The programs' writes that a mutation with these bytes stands for.
  std::vector<std::string> writes_in(const std::string& bytes) const {
    return merged.contains(bytes) ? merged.at(bytes) : std::vector{bytes};
  }

  Time ticks = 0;
  std::vector<Call> calls;
  std::map<Life, int> last_calls;
  std::vector<Call> colleague;
  std::vector<std::string> lines;  // of the job's output
  std::map<std::string, Time> shown_at;
  std::vector<Time> beacons;  // when each was made
  std::map<std::string, std::vector<std::string>> merged;
  // The writes that were encoded without their bytes, until the daemon gets their batch.
  std::deque<std::pair<Ino, std::string>> left_out;
  std::map<uint64_t, uint64_t> batch_ends;  // by id: positions in the journal
  std::map<void*, size_t> blocks;           // of the job's heap, that are in use
  bool has_bystanders = false;
};

inline History& history() {
  static History one;
  return one;
}

}  // namespace ahead::sim
