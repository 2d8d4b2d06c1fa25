// The supervisor's part in the job's own channels (run/state/pipe.h).
//
// Turning real. A FIFO or a pidfd that has been frozen gets a real counterpart here,
// with the bytes that were unread. Each end's Description keeps its descriptor as `kernel_fd`, for
// its holders to fetch, until it is closed. If descriptors are short, only until they all have.
// A pipe's ends have been here from its start, and stay until every holder has fetched them. It
// only gets its bytes, as a terminal or a socket pair does.
//
// Outsiders at a FIFO. The job's opens of its own FIFO never reach the kernel, so an outsider who
// opened the other side would wait for ever. Therefore, once such an open is confirmed, the
// supervisor opens the real FIFO in the same way, and has inotify watch it. If anybody else opens
// it, the FIFO turns real. A FIFO that is closed again within a round trip, as most are, costs
// nothing.
//
// Everything but events() runs on the Releaser's thread. That is also the one that frees a Pipe, so
// one stays valid here without the job's lock.
#pragma once

#include <atomic>
#include <map>

#include "base/fd.h"
#include "run/state/job.h"

namespace ahead::run {

// An outsider may open a terminal of the job's by its name, as a user does the serial port of a
// simulator, and nothing tells that from the job's own opens. So a terminal turns real once its
// input has lain unread from one of these looks to the next, or the kernel has been given new
// modes.
void look_for_outsiders_at_terminals() REQUIRES_JOB_LOCK;

class Channels {
 public:
  // Readable when tend() should be called. -1 until something has been watched.
  int events() const { return events_; }
  // Brings the real side up to date with what the job did up to this position.
  void tend(Position through);
  // Whether it then found any FIFO that is still the job's own.
  bool has_fifos() const { return has_fifos_; }

 private:
  // What the supervisor holds of the real FIFO.
  struct Mirror {
    Fd path, reader, writer;
    int watch = -1;
    bool is_unreachable = false;
    bool has_news = false;  // from inotify
    bool is_wanted = false;
  };
  // Which ends the job has.
  struct Sides {
    bool reads = false, writes = false;
    bool writer_waits = false;  // in open(), for a reader
  };

  // A master gives EIO once its last slave has been closed, but not before the first is opened. So
  // one that we open first stays open until somebody else closes one, or the master goes.
  struct KeptSlave {
    Fd fd;
    bool has_lost_another = false;
  };

  void start_listening();
  void keep_slave(Fd slave) REQUIRES_JOB_LOCK;
  void close_spent_slaves();
  Mirror& mirror_of(const Pipe& fifo);
  bool start_watching(Mirror& mirror);
  void read_news(const Mirror* ignored);
  // True if an outsider has turned up.
  bool follow(Mirror& mirror, Sides sides);
  void tend_fifo(Pipe& fifo, Position through);
  void replace_fifo(Pipe& fifo);

  std::map<const Pipe*, Mirror> mirrors_;
  std::map<int, KeptSlave> kept_slaves_;  // by their watches
  Fd inotify_, timer_, epoll_;
  std::atomic<int> events_ = -1;
  Position through_ = 0;
  bool has_fifos_ = false;
  bool has_fronts_ = false;  // perhaps: see queued_connections.h
  bool must_look_again_ = false;
};

}  // namespace ahead::run
