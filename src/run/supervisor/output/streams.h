// Writes held output to terminals, pipes, sockets and inherited files, without ever waiting long
// for a reader. A guessed write that finds no room fails, and its process makes it again by itself.
// Output that can no longer be taken back, and finds that another writer has used up its room,
// becomes that stream's backlog, which a thread of its own writes while the job goes on.
// Only what follows from a backlog waits for it: see TroubledStreams::holds_up().
//
// Lock order: mutex_, then the job's lock.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <span>

#include "run/state/job.h"
#include "run/supervisor/output/copier_feed.h"
#include "run/supervisor/output/reserves.h"
#include "run/supervisor/output/share_output.h"
#include "run/supervisor/output/worker.h"

namespace ahead::run {

// See Outside for what each call must do.
class Streams {
 public:
  explicit Streams(Reserves& reserves) : reserves_(reserves) {}

  int test(std::span<Output* const> group);
  int make(Output& output);
  void flush();
  bool has_unsaved() const { return !unsaved_.empty(); }
  // Waits until the servers have what has been written to inherited files of the share, or of
  // another network file system.
  void save_to_share();
  bool is_saving() const { return is_saving_; }
  void when_drained(std::function<void()> done);

 private:
  // A thread for writes that may block. It serves one stream at a time.
  struct Writer {
    FileId stream;
    int unfinished = 0;
    Worker thread{Worker::Start::later};
  };

  struct Unsaved {
    Fd file;
    std::optional<ShareOutput> on_share;
  };

  // Each is given to the kernel in one write.
  using Pieces = std::deque<std::string>;

  void gather(Sink& sink, std::string_view bytes, bool goes_on);
  bool joins(const Sink& sink, uint64_t bytes) const;
  int await_room(const Sink& sink, uint64_t bytes);
  int write_gathered(bool may_refuse);
  void write_to_file(const Sink& sink, std::string_view bytes);
  void write_in_background(const Sink& sink, Pieces pieces);
  Writer* busy_writer_of(FileId stream);

  Reserves& reserves_;
  CopierFeed copier_;
  Sink* gathered_for_ = nullptr;
  Position first_gathered_ = 0;
  Pieces gathered_;
  std::map<Key, Unsaved> unsaved_;     // files of the share, or of NFS and its like
  std::set<const Sink*> appended_to_;  // by changes to the share, since the last flush()
  bool is_awaited_by_share_ = false;
  std::atomic<bool> is_saving_ = false;
  // Of files: bytes for which test() has found room, and which have not been made yet.
  std::map<const Sink*, uint64_t> promised_;
  Time waited_ = 0;  // for readers, in this batch

  std::mutex mutex_;
  std::condition_variable finished_;
  std::list<Writer> writers_;
};

}  // namespace ahead::run
