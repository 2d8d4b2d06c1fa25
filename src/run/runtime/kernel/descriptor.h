// What the runtime knows of each of the program's descriptors. Every one is also a real descriptor
// of the same number, so the kernel picks the numbers and closes them at execve.
#pragma once

#include <fcntl.h>

#include <optional>
#include <utility>

#include "run/runtime/kernel/proc_name.h"
#include "run/state/job.h"

namespace ahead::run {

// A version of a file's content that can be read without a further guess. The overlay counts on
// from what may be stale, so its version N need not be the server's N.
struct ValidatedVersion {
  std::optional<Version> version;
  bool in_overlay = false;
  Time asked_at = 0;  // if the file keeps changing: when the server was last asked about it

  bool operator==(const ValidatedVersion&) const = default;
};

inline constexpr int kLargeFile = 0100000;  // the kernel reports it; libc's is 0

struct Descriptor {
  enum class Kind : uint8_t {
    outside,    // a socket, a terminal, or anything else that is the kernel's alone; or closed
    inherited,  // the same, from whoever started the job
    harmless,   // /dev/null and its like
    local,      // a file or folder on local disk; the offset is ours, not the kernel's
    share,      // a file or folder of the share; the real descriptor is a placeholder
    pipe,       // an end of any of the job's own channels: see run/state/pipe.h
  };

  bool operator==(const Descriptor&) const = default;
  bool is_ours() const { return kind >= Kind::local; }
  int flags() const { return shared && kind != Kind::inherited ? shared->state.flags : own.flags; }
  // Linux has a fourth access mode, which allows neither.
  bool allows(int access) const {
    const int mode = flags() & (O_ACCMODE | O_PATH);
    return mode == access || mode == O_RDWR;
  }
  bool may_read() const { return allows(O_RDONLY); }
  bool may_write() const { return allows(O_WRONLY); }

  Kind kind{};
  bool cloexec = false;
  bool is_folder = false;
  bool is_gconv_cache = false;  // by the name that it was opened under: see sys_mmap()
  bool was_reopened = false;    // through /dev/fd, and given a duplicate for that
  bool was_created = false;     // by the open() that it came from
  bool awaits_name = false;    // of the share: made by O_TMPFILE without O_EXCL, and not yet linked
  bool holds_output = false;   // inherited, and output may be held for it
  bool is_standard = false;    // the same, as the job's standard output or error
  uint16_t stream_type = 0;    // S_IFMT, if it holds output
  bool reads_signals = false;  // a signalfd, whose mask is in `own.offset`
  Zone zone = Zone::outside;   // of a local file
  uint32_t found_at = 0;       // when `zone` was true: see Exposures
  ShareMount::Id mount{};      // through which a file of the share was opened
  bool is_stand_in = false;    // for a local file that the supervisor opens: see vfs/local.h
  bool in_epoll = false;       // its Interests still stand
  uint32_t epoll_set = 0;      // it is one that may have Interests
  uint32_t locked_below = 0;   // its fcntl locks on local disk end by here; the largest is endless
  bool was_mapped = false;     // of a local file, whose flock a mapping keeps
  bool is_listed_by_us = false;     // a local folder whose offsets are vfs/listing.h's cookies
  bool has_kernels_offset = false;  // a folder that an outsider shares, so the kernel lists it
  bool has_kernels_flock = false;   // such a folder that the job has inherited
  bool has_unsaved_writes = false;  // of a local file: see saves_at_close()

  uint8_t opener = 0;             // of a local file, until its first fstat: see vfs/early_waits.h
  bool met_end = false;           // the last read was at the end of the file
  uint32_t earlier_losses = 0;    // Job::lost_stores, when a file of the share was opened
  Description* shared = nullptr;  // once it has been inherited, locked or appended to
  Description::State own;         // until then; using this takes no lock and is no effect
  uint64_t dup_group = 0;         // duplicates have the same, and keep `own` the same
  uint64_t description =
      0;  // of an inherited regular file: the same for all its duplicates in the job
  ProcName proc;
  FileId id;               // local or inherited
  Position logged_at = 0;  // the anchor of the last look at a local file: see run/state/looks.h
  Ino ino{};
  Ino folder{};  // where it was found
  UsedName name;
  uint32_t snapshot_id = 0;  // see vfs/snapshots.h
  ValidatedVersion validated;
  Time validated_until = 0;  // for reads, from the first on
};

// For one that the runtime has opened: see spare_descriptors.h.
long close_own(long fd);

// Closes a real descriptor unless it is kept.
class OwnedFd {
 public:
  explicit OwnedFd(long number_or_error) : number_(number_or_error) {}
  OwnedFd(const OwnedFd&) = delete;
  ~OwnedFd() { reset(-1); }

  long get() const { return number_; }
  void reset(long number_or_error) {
    if (number_ >= 0) close_own(number_);
    number_ = number_or_error;
  }
  long keep() { return std::exchange(number_, -1); }

 private:
  long number_;
};

// An outside one for any number that is out of range. That one must not be changed.
Descriptor& descriptor(int fd);
// Another process may turn a pipe real at any moment. Our descriptors for it become outside ones
// only here, at the start of a call or when the call itself turns it, so none changes unawares.
void notice_real_pipes();
// What was read before a lock says nothing about what is there under it, in any file of the share.
// The lock may be on local disk, or a child may have taken it, as `flock 9` does for a shell. So
// after any lock in the job, each call begins by forgetting which versions have been validated.
void notice_locks();
inline bool is_file(int fd) {
  const Descriptor::Kind kind = descriptor(fd).kind;
  return kind == Descriptor::Kind::local || kind == Descriptor::Kind::share;
}
// Whether the kernel has something else under this number than the file's description.
inline bool is_placeholder(int fd) {
  return descriptor(fd).kind == Descriptor::Kind::share || descriptor(fd).is_stand_in;
}
// Null unless the descriptor is an end of one of the job's own channels.
inline Pipe* own_pipe(int fd) {
  const Descriptor& end = descriptor(fd);
  return end.kind == Descriptor::Kind::pipe ? end.shared->pipe : nullptr;
}
// None unless it is a file or folder of the share, whoever keeps its offset.
inline Ino ino_on_share(const Descriptor& file) {
  if (file.kind == Descriptor::Kind::share) return file.ino;
  const bool is_on_mount = file.kind == Descriptor::Kind::inherited &&
                           job().settings.is_on_share(file.id) && S_ISREG(file.stream_type);
  return is_on_mount ? Ino{file.id.inode} : Ino::none;
}
inline bool owns_locks(const Descriptor& file) {
  return file.shared && file.shared->locked != Ino::none;
}
inline bool is_hidden(int fd) { return fd >= kFirstHiddenFd && fd < kHiddenFdEnd; }

// Takes over `fd`, and returns its number.
long install(OwnedFd& fd, const Descriptor& what);
// Before it is inherited.
void share_description(Descriptor& what) REQUIRES_JOB_LOCK;
// Starts to count the holders of a socket or FIFO that the kernel has just given us, so that its
// last close is known. Returns `fd`, which may be an error.
long count_holders(long fd, bool cloexec, bool has_peer);
// Needs it not to be shared.
void set_own_offset(Descriptor& what, uint64_t offset);
// By any of the program's descriptors but that one, or by a mapping.
bool is_held(const Description& description, int except = -1);
// The owner of the process's fcntl locks on a file, if it has any.
Description* find_process_locks(Ino ino);
// The same, made if need be.
Description& process_locks_on(Ino ino) REQUIRES_JOB_LOCK;
// Null for a test, and if another thread has closed it.
Description* find_lock_owner(const Mutation& lock) REQUIRES_JOB_LOCK;
// The real descriptor is being closed.
void forget(int fd, Descriptor becomes = {});

// Comes before every use of a shared offset, which may be on its way to the kernel or there already
// (syscalls/hand_over.h). In the second case the call starts over, and finds an inherited
// descriptor.
long require_offset(Description& description) REQUIRES_JOB_LOCK;
inline constexpr uint64_t kCouldNotAdopt = UINT64_MAX;
// Before the supervisor is given a descriptor that the call cannot do without. It waits for those
// that are about to be closed, and gives -ENFILE if the job's processes are keeping all the room.
long admit_supervisor_file() REQUIRES_JOB_LOCK;
// Sends the supervisor a descriptor, and wakes it.
long deliver_to_supervisor(const Delivery& delivery, int fd);
// Returns a new descriptor for the supervisor's Description::kernel_fd, as open_own() does.
long fetch_description(Description& description);
// The same in steps, for one who asks in the same attempt in which it finds the description.
class DescriptorFetch {
 public:
  long prepare();
  // It may need something, and so must come before the attempt changes anything.
  long ask(Description& description) REQUIRES_JOB_LOCK;
  long take();

 private:
  OwnedFd ours_{-1}, theirs_{-1};
};
// Before using its offset.
long observe_state(Description& description) REQUIRES_JOB_LOCK;
// The offset; an append leaves Description::kAtEnd.
long get_offset(Descriptor& what, uint64_t& offset);
// -EBUSY if the offset is no longer `expected`, or the count of seeks no longer `seeks`.
long set_offset(Descriptor& what, uint64_t offset, std::optional<uint64_t> expected = {},
                std::optional<uint32_t> seeks = {});
long set_flags(Descriptor& what, int flags);

}  // namespace ahead::run
