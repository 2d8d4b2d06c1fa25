// What a job's processes share about local disk, beside the overlay that holds their changes to it.
// run/runtime/vfs/local.h explains the whole mechanism. Little here needs the job's lock.
#pragma once

#include <sys/stat.h>

#include <atomic>
#include <optional>
#include <string_view>

#include "run/state/keys.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

struct FileId {
  uint64_t device = 0;
  uint64_t inode = 0;

  static FileId of(const struct stat& status) { return {status.st_dev, status.st_ino}; }
  Key key() const { return mix(device, inode); }
  bool operator==(const FileId&) const = default;
};

// Who else may look at a local folder or change it, which decides who confirms what a job does
// there.
enum class Zone : uint8_t {
  // Anybody. The supervisor confirms a change by making it, and a look by repeating it.
  outside,
  // Installed software. It is like any other outside folder, but jobs hardly ever write there.
  system,
  // /proc and /sys, where they describe the machine or the job's own processes, or tell the time.
  kernel,
  // The few settings there that libraries read as nearly every program starts. A look is repeated
  // by reading the text again.
  setting,
  // The parts that tell what outsiders have done: their processes and devices, the load, the free
  // memory, and all other settings. A look there cannot be repeated.
  live,
  // The parts that would lack the job's own held steps, such as the tables of locks and sockets and
  // whatever an outsider's links lead to, and the tracing files, which a read can empty. A look
  // there
  // waits until its process is committed.
  awaited,
  // Nobody, since the file has no name and never will.
  own,
  // The job's $TMPDIR, for as long as it is guarded: see run/supervisor/output/temp_guard.h.
  temporary,
  // The user has declared it private. It counts as the job's own while no other job is using it.
  declared,
};

constexpr bool is_kernels(Zone zone) { return zone >= Zone::kernel && zone <= Zone::awaited; }

inline bool is_own_or_declared(Zone zone) { return zone >= Zone::own; }

// Of the job's $TMPDIR. It only ever goes from `guarded` by way of `opening` to `open`.
enum class TempState : uint8_t { open, guarded, opening };
// Has the supervisor open it, unless that is done or under way.
void ask_to_open_temp_folder() REQUIRES_JOB_LOCK;

// See run/supervisor/output/declared_folders.h.
struct DeclaredClaim {
  enum class State : uint8_t { idle, wanted, shared, exclusive };

  std::atomic<State> state;
  std::atomic<bool> was_used;  // since the supervisor last looked
};

// Gives local files inode numbers of the same type as the share's, so that one overlay and one set
// of rules serve both. No inode of the share has the top two bits (fs/volume.h), so those mark a
// local file, and the next six name its device.
class LocalInos {
 public:
  static bool is_local(Ino ino) { return static_cast<uint64_t>(ino) >> kShift >= kFirstVolume; }

  // None if nothing has ever been held on its device, and so the overlay cannot have it.
  Ino find(FileId id) const;
  // None if it cannot have a number. Changes to such a file wait.
  Ino assign(FileId id);
  FileId id_of(Ino ino) const;

 private:
  static constexpr uint64_t kShift = 56, kFirstVolume = 0xc0;

  static Ino number(size_t device, FileId id);

  std::atomic<uint64_t> devices_[0x100 - kFirstVolume];  // filled from the start
};

// Tells a reader whether the kernel's copy of a file may have changed since it looked. The kernel
// is asked without the job's lock, so its answer and the overlay's are not of the same moment. A
// reader notes now() before it asks the kernel, and tests has_changed() after it asks the overlay.
// Files share slots, so the answer may be yes without cause.
class ChangeClock {
 public:
  uint64_t now() const { return now_; }
  bool has_changed(Ino ino, uint64_t since) const { return last_[slot_of(ino)] > since; }
  // Callers must take turns.
  void note_change(Ino ino) { last_[slot_of(ino)] = ++now_; }

 private:
  static constexpr size_t kSlots = 64;
  static size_t slot_of(Ino ino) { return static_cast<uint64_t>(ino) % kSlots; }

  std::atomic<uint64_t> now_;
  std::atomic<uint64_t> last_[kSlots];
};

// Paths of local folders that the kernel resolves just as the job would: they lead through nothing
// that the overlay holds, and into neither the share nor /proc. With one of these a look-up is a
// single fstatat, as are the hundreds that a compiler makes in /usr/include.
class PlainFolders {
 public:
  struct Path {
    uint64_t generation;  // LocalDisk::folders_changed, from before the path was walked
    uint64_t period;      // outsiders move links too, so an entry lasts about a second
    FileId start;         // of a relative path
    std::string_view text;
  };

  std::optional<Zone> find(const Path& path) const;
  void add(const Path& path, Zone zone);

 private:
  // A sequence lock: `sequence` is odd while somebody writes the rest.
  template <size_t kTextBytes>
  struct Slot {
    std::optional<Zone> read(const Path& path) const;
    void write(const Path& path, Zone its_zone);

    std::atomic<uint32_t> sequence;
    uint16_t length;
    Zone zone;
    uint64_t generation, period;
    FileId start;
    char text[kTextBytes];
  };
  static constexpr size_t kShort = 88, kLong = 472;

  // Every process pays for the pages that it touches, and most paths are short.
  Slot<kShort> short_[512];
  Slot<kLong> long_[64];
};

// Files of the job's own folders that outsiders can reach after all, as after `mv $TMPDIR/log /var`
// with the log still open. A path gives a moved file its new zone, so a move concerns only those
// who found the file before it. Each of them notes now() before it looks. Files share slots, so
// is_exposed() may say yes without cause, which costs only time.
class Exposures {
 public:
  uint32_t now() const { return now_; }
  bool is_exposed(FileId id, uint32_t found_at) const { return last_[slot_of(id)] > found_at; }

  // Callers must take turns. A file that has a name on each side is exposed however it is found.
  void note_file(FileId id, bool keeps_both_names) {
    raise(last_[slot_of(id)], keeps_both_names ? UINT32_MAX : ++now_);
  }
  // Any open file may lie below a folder that has been moved.
  void note_folder() {
    const uint32_t moved_at = ++now_;
    for (std::atomic<uint32_t>& last : last_) raise(last, moved_at);
  }

 private:
  static constexpr size_t kSlots = 1000;
  static size_t slot_of(FileId id) { return id.inode % kSlots; }
  static void raise(std::atomic<uint32_t>& last, uint32_t to) {
    last = last > to ? last.load() : to;
  }

  std::atomic<uint32_t> now_;
  std::atomic<uint32_t> last_[kSlots];
};

// A folder in which files, folders and links wait, without their names, until their creation is
// confirmed. They can only be moved within a mount, so there is one for each of a few likely ones.
struct StagingFolder {
  // Makes it, unless it would lie on another mount than the one `wanted`, or would pass on a group
  // or an access list to what is made in it.
  bool make(std::optional<uint64_t> wanted = std::nullopt);
  // SELinux labels a new file by its folder.
  bool has_label_of(const char* folder) const;

  std::atomic<uint64_t> mount_id;  // 0 until it has been made
  char path[256];                  // empty if there is no such place
};

// Whether new files in this folder get what their creator asks for, and no more. `path` is absolute
// or in /proc. Returns the id of its mount.
std::optional<uint64_t> mount_of_ordinary_folder(const char* path);

// Whether the file lies on NFS or its like, which may take a write and refuse it only at close.
bool saves_at_close(int fd, FileId id);

constexpr uint64_t device_number(uint64_t major, uint64_t minor) {
  return (minor & 0xff) | major << 8 | (minor & ~0xff) << 12;
}

struct LocalDisk {
  static constexpr size_t kStagingFolders = 4;

  std::atomic<uint32_t>& direct_writes_to(FileId id) {
    return direct_writes[id.inode % std::size(direct_writes)];
  }
  std::atomic<uint32_t>& direct_writers_of(FileId id) {
    return direct_writers[id.inode % std::size(direct_writers)];
  }

  bool keeps_outsiders_from_temp() const { return temp_state == TempState::guarded; }

  // What saves_at_close() has found: twice a device's number, and one more for yes.
  std::atomic<uint64_t> known_devices[61];
  LocalInos inos;
  DeclaredClaim declared;
  std::atomic<TempState> temp_state;
  // The job's own folders count as any other from now on. It watches one, and must hear of each
  // file by its name; or it has moved a folder in or out, through which outsiders can reach files.
  std::atomic<bool> has_lost_privacy;
  std::atomic<bool> has_second_names;  // it has made a hard link in its own folders
  std::atomic<bool> has_kernel_locks;  // it has asked the kernel for a lock on a local file
  // Rises whenever the job adds, moves or removes a local folder or symbolic link.
  alignas(64) std::atomic<uint64_t> folders_changed;
  alignas(64) std::atomic<uint64_t> last_staged;  // names what is put in a staging folder
  StagingFolder staging[kStagingFolders];
  // The real process for which the kernel is changing a name in the job's own folders just now.
  // Guarded by the job's lock.
  pid_t name_changer;
  // Counts the writes that committed processes have left to the kernel. See
  // Overlay::Node::outdated.
  alignas(64) std::atomic<uint32_t> direct_writes[256];
  // How many of those are under way. A writer that is killed is never taken off, which makes the
  // files of its slot wait more often.
  alignas(64) std::atomic<uint32_t> direct_writers[256];
  // By a hash of a program's name: see run/runtime/vfs/early_waits.h.
  alignas(64) std::atomic<int8_t> fstat_scores[128];
  alignas(64) Exposures exposures;
  alignas(64) PlainFolders plain_folders;
};

}  // namespace ahead::run
