// What an open description does for each call, by its kind: the counterpart of Linux's
// file_operations, and of gVisor's FileDescriptionImpl.
//
//   FileOps             sockets, terminals and inherited files: the kernel's alone
//     HarmlessOps       /dev/null and its like, which need never wait
//     OwnOps            descriptions that the job keeps itself, so that they can be undone
//       PipeOps         its pipes, eventfds and socket pairs
//       SeekableOps     files and folders, whose offset is the job's
//         ShareOps      over the overlay and the client's cache
//         LocalOps      over the overlay and the kernel
//
// Each class inherits what its kind has in common with the one above, so whatever a kind does not
// mention waits and is left to the kernel. A new kind of private object is a new subclass of
// OwnOps.
//
// The objects have no state. A Descriptor names one by its Kind rather than by a pointer, since it
// must last through execve. What is the same for every kind, such as checking arguments or walking
// an iovec, stays in the handlers of the calls.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

class FileOps {
 public:
  using Offset = std::optional<uint64_t>;

  // Each of these stands for a whole call, or a family of them.
  virtual long read(const SyscallArgs& call) const;
  virtual long write(const SyscallArgs& call) const;
  virtual long seek(int fd, int64_t offset, int whence) const;
  virtual long truncate(int fd, int64_t size) const;
  virtual long allocate(int fd, int mode, uint64_t offset, uint64_t length) const;
  virtual long sync(int fd) const;
  virtual long list(int fd, std::span<char> buffer) const;
  virtual long get_flags(int fd) const;
  virtual long set_flags(int fd, int flags) const;
  // An ioctl that does more than set a flag.
  virtual long control(int fd, unsigned request, long argument) const;
  virtual long lock_whole(int fd, int operation) const;
  virtual long lock_range(int fd, int command, struct flock* range) const;
  // F_SETLEASE and F_NOTIFY.
  virtual long watch(const SyscallArgs& call) const;

 protected:
  ~FileOps() = default;
};

class OwnOps : public FileOps {
 public:
  long read(const SyscallArgs& call) const final;
  long write(const SyscallArgs& call) const final;
  long get_flags(int fd) const override;
  long set_flags(int fd, int flags) const override;

  // One piece of a read or write, at `offset` or else where the description is.
  virtual long read_piece(int fd, std::span<char> bytes, Offset offset) const = 0;
  virtual long write_piece(int fd, std::span<const char> bytes, Offset offset) const = 0;

 protected:
  ~OwnOps() = default;
};

class SeekableOps : public OwnOps {
 public:
  long read_piece(int fd, std::span<char> bytes, Offset offset) const final;
  long write_piece(int fd, std::span<const char> bytes, Offset offset) const final;
  long seek(int fd, int64_t offset, int whence) const final;
  long truncate(int fd, int64_t size) const final;
  long list(int fd, std::span<char> buffer) const final;
  long get_flags(int fd) const final;
  long control(int fd, unsigned request, long argument) const override;

  // What the share and local disk each provide. The call's arguments have been checked.
  virtual long load(int fd, std::span<char> bytes, uint64_t offset) const = 0;
  virtual long store(int fd, std::span<const char> bytes, Offset offset) const = 0;
  virtual long resize(int fd, uint64_t size) const = 0;
  // Returns how many bytes it has filled, and moves `offset` on.
  virtual long read_names(int fd, std::span<char> buffer, uint64_t& offset) const = 0;
  // For SEEK_DATA or SEEK_HOLE: where the next of those begins. kUseMount if it is better to wait.
  virtual long find_edge(int fd, uint64_t offset, int whence) const = 0;
  // The file's size, if the last append through the description is sure to be its last change.
  virtual long size_after_append(const Descriptor& file, Offset& size) const REQUIRES_JOB_LOCK = 0;

 protected:
  ~SeekableOps() = default;
};

const FileOps& ops_of(int fd);
// For a descriptor that is_ours(), and for one that is_file().
const OwnOps& own_ops_of(int fd);
const SeekableOps& seekable_ops_of(const Descriptor& file);

}  // namespace ahead::run
