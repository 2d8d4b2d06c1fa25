// Where held output goes: terminals, sockets and local files. The supervisor keeps a descriptor for
// each until its output has left. What is held for a local file is in the overlay.
#pragma once

#include "run/state/local_disk.h"
#include "run/state/writer_stamp.h"

namespace ahead::run {

struct Output;

// As fstat, but for a file on the mount it gives what the kernel remembers, and so never waits.
long stat_without_asking(int fd, struct stat& status);

struct Sink {
  enum class Kind : uint8_t {
    stream,  // written where the kernel's offset is, and not read back
    file,    // a local file, folder or symbolic link that a LocalChange names
  };
  // Where a new folder or link waits for its name.
  struct Staged {
    const StagingFolder* folder = nullptr;
    uint64_t number = 0;  // 0 if it is not staged
  };

  Entry<Sink> entry;
  Link<Sink> link;
  FileId id;
  Kind kind{};
  int fd = -1;  // the supervisor's, once it has arrived
  Position last_use = 0;
  struct stat status {};  // when it was opened, or a file last came into the overlay

  // Of a stream.
  bool is_standard = false;  // the job's standard output or error
  uint64_t bit = 0;          // unless it is a file: see TroubledStreams::bit_of()
  uint64_t description = 0;  // that `fd` is of: see Descriptor::description
  uint64_t read_ahead = 0;   // of a socket: what the job has read, and the kernel still has
  uint64_t held_bytes = 0;
  uint64_t open_bytes = 0;       // of those, about how many are in flight in the open batch
  uint64_t saved_size = 0;       // the kernel's offset
  Position last_long_write = 0;  // see StreamBuffer::kShortWrite
  Position append_mode_at = 0;   // the last Output::Action::append_from_now
  WriterStamp stamp;

  // Of a file. If `fd` cannot be written through, the first writer sends another.
  bool has_writer = false;
  bool awaits_writer = false;
  int writer_fd = -1;
  Staged staged;
  Time real_change_time = 0;  // of a private file, once the batch that is being released is made

  // Of an inherited file, given where the kernel says that it ends.
  bool has_other_writer(uint64_t end) const REQUIRES_JOB_LOCK;
};

class Sinks {
 public:
  bool might_have(FileId id) const { return sinks_.might_have(id.key()); }
  Sink* find(FileId id) const REQUIRES_JOB_LOCK;

  uint64_t held_bytes() const;
  bool empty() const { return count_ == 0; }

  // These send `fd` to the supervisor. They give null or false if there is no room just now.
  Sink* open_stream(int fd, FileId id) REQUIRES_JOB_LOCK;
  Sink* open_file(int fd, const struct stat& status, bool is_writable) REQUIRES_JOB_LOCK;
  bool add_writer(Sink& file, int fd) REQUIRES_JOB_LOCK;

  // For output to a stream.
  void apply(Output& output);
  void take_back(Output& output) REQUIRES_JOB_LOCK;
  void retire(Output& output) REQUIRES_JOB_LOCK;

  // Frees what nothing is held for up to `released`, and calls `close` with each sink.
  void sweep(Position released, auto close) REQUIRES_JOB_LOCK {
    for (Sink& sink : all_) {
      if (sink.last_use > released || sink.fd < 0 || (sink.awaits_writer && sink.writer_fd < 0))
        continue;
      close(sink);
      drop(sink);
    }
  }

  EventCount arrivals;
  // Rises just before a stream that is a regular file is forgotten, after which only the kernel
  // knows what was held for it.
  std::atomic<uint64_t> streams_dropped;

 private:
  bool has_room() const REQUIRES_JOB_LOCK;
  Sink* add(int fd, FileId id, Sink::Kind kind) REQUIRES_JOB_LOCK;
  void drop(Sink& sink) REQUIRES_JOB_LOCK;

  List<Sink> all_;
  uint32_t count_;
  Table<Sink> sinks_;
};

}  // namespace ahead::run
