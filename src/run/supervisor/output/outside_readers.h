// The time on a local file must never let a `make` outside the job take a stale object for new.
//
// A held change has the time of its call, but is made up to a round trip later. If an outsider
// builds from the old content in between, the new content must not look older than the object. So
// the supervisor watches, with inotify, each outside file that has held changes. A change is *late*
// if an outsider has opened its file since its time, and a late change gets the time at which it is
// made. If the job has already seen the first time, the change fails instead, and its process makes
// it again. The sequencer does the same for the share: see journal/times.md.
//
// inotify does not say who has opened a file, so the job counts its own opens in the file's Sink.
#pragma once

#include <map>
#include <mutex>

#include "base/fd.h"
#include "run/state/job.h"

namespace ahead::run {

// Any thread may call these, with or without the job's lock.
class OutsideReaders {
 public:
  // False if the kernel refuses, as when the user has run out of watches.
  bool watch(Sink& file, int fd);
  // Sinks are freed under the job's lock, whose holder must never wait for a thread that is reading
  // events. So it takes one of these first.
  using Pause = std::unique_lock<std::mutex>;
  Pause pause() { return Pause(mutex_); }
  void forget(const Sink& file, const Pause&);
  // Readable when hear() has something to do. -1 until a file is watched.
  int fd() const { return events_fd_; }
  void hear();

  // Before a change is made: sets Sink::Readers::late_through if it is late. False if it must fail.
  bool judge(const LocalChange& change);

 private:
  struct Watched {
    Sink* file;
    uint32_t own_opens;  // whose events have come
    Time opened_at = 0;  // by an outsider; no earlier than it really was
    uint32_t new_events = 0;
  };

  void read_events();
  Watched* find(FileId id);

  std::mutex mutex_;
  Fd events_;
  std::atomic<int> events_fd_ = -1;
  std::map<int, Watched> by_watch_;
  // For `rm source; echo new > source`: by folder and name, when what was removed had been opened.
  std::map<std::tuple<uint64_t, uint64_t, std::string>, Time> removed_;
};

// Around an open of the supervisor's own.
class OwnOpen {
 public:
  explicit OwnOpen(Sink& file) : file_(file) { file_.readers.own_opens_begun++; }
  OwnOpen(const OwnOpen&) = delete;
  ~OwnOpen() { file_.readers.own_opens_done++; }

 private:
  Sink& file_;
};

}  // namespace ahead::run
