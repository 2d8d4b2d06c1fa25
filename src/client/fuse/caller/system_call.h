// FUSE hands over a path one name at a time, and never says which name is the last or what it is
// for. The caller's own system call says both, and /proc shows it to the same user.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <functional>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/fd.h"
#include "fs/inode.h"

namespace ahead::client::mount {

// What a path's last name must lead to for the kernel to go on and send another request.
enum class Goal : uint8_t {
  none,  // the call changes nothing, or may end at the look-up
  create,
  truncate,
  create_or_truncate,
  remove_file,
  remove_folder,
  set_attributes,
  link_source,
  rename_source,
  rename_target,
  rename_new_target,  // with RENAME_NOREPLACE
  pass_through,       // the path is the target of a symlink in the middle of another
};

struct CallPath {
  std::string text;
  Goal goal{};
  int start = AT_FDCWD;  // the descriptor of the folder that it is relative to

  bool operator==(const CallPath&) const = default;
};

struct SystemCall {
  std::string registers;  // as /proc shows them
  std::vector<CallPath> paths;
  bool on_descriptor = false;        // fstat and its like
  bool opens_folder = false;         // in order to list it, as far as can be told
  bool changes_folder = false;       // chdir
  bool locks_for_open_file = false;  // F_OFD_SETLK and its like
  // What the kernel does with the last name, and does not ask the mount about.
  bool runs = false;     // execve
  bool watches = false;  // inotify and fanotify
  int opens_for = 0;     // R_OK and W_OK
  int tests_for = 0;     // the rights that it needs, if it is access, chdir, connect or a watch
  bool shows_attributes = false;  // stat and its like
  bool shows_xattrs = false;      // getxattr and its like
  // It is known to leave its caller no watch, mount or descriptor that the mount has not allowed.
  bool keeps_nothing = false;

  // As stat does, by a path.
  bool only_looks() const {
    return keeps_nothing && !on_descriptor && !runs && !opens_for && paths[0].goal == Goal::none;
  }
  bool operator==(const SystemCall&) const = default;
};

// A write, pwrite, writev, pwritev or pwritev2; or, with no bytes, a call such as splice.
struct WriteCall {
  std::string registers;  // as /proc shows them
  uint64_t bytes = 0;     // in all
  // RWF_APPEND or RWF_NOAPPEND, which override the file's O_APPEND. FUSE passes on neither.
  std::optional<bool> appends;

  bool operator==(const WriteCall&) const = default;
};

// A thread that is waiting for the mount.
class Caller {
 public:
  explicit Caller(pid_t thread) : thread_(thread) {}

  pid_t thread() const { return thread_; }

  // Empty if the system does not let us look, as under Yama or for a setuid program, and for a
  // 32-bit call. Unless `is_patient`, also if a busy machine leaves the thread runnable for long.
  std::optional<SystemCall> system_call(bool is_patient = false);
  // Likewise empty, and also for io_uring and AIO. It may wait for the lock on the thread's
  // address space, which munmap holds while it has pages written. So hold nothing that writes need.
  std::optional<WriteCall> write_call();

 private:
  std::string read_registers(int attempts) const;
  std::optional<std::string> read_string(uint64_t address) const;

  pid_t thread_;
};

// What the kernel knows of a file without asking the mount.
struct KernelInode {
  dev_t device = 0;
  Ino ino{};
  bool is_mount_root = false;
  uint64_t size = 0;
  mode_t mode = 0;
};
std::optional<KernelInode> kernel_inode(const std::string& path, int flags = 0);  // of statx

// Whether anything is mounted on a folder of that name, anywhere that the thread can see.
bool has_mount_point_called(pid_t thread, std::string_view name);
// What a thread's table of mounts says of one device.
struct MountsSeen {
  std::vector<std::string> points;  // the last names of those on it, each as_in_mount_table()
  bool may_be_read_only = false;    // some mount of it, such as a bind mount
};
MountsSeen mounts_seen_by(pid_t thread, dev_t device);
// Whether one of those points has that name, for any process. It is slow.
bool anybody_has_mount_point_called(dev_t device, std::string_view name);
std::string as_in_mount_table(std::string_view name);

// Of the threads that we may look at, those that wait for a kernel's lock in a rename, on any
// mount.
std::vector<pid_t> blocked_renamers();
// Whether another thread than `holder` has been killed in a call that changes or syncs that file.
bool is_awaited_by_killed_writer(dev_t device, Ino file, pid_t holder);
// The /proc link to the folder in which a relative path of that thread's starts.
std::string link_to_start(pid_t thread, int start);

// Of the processes that we may look at, those on this device.
std::set<Ino> working_folders(dev_t device);

// What that user's processes watch on this device, with inotify or fanotify. It is slow, and asks
// `goes_on` at each descriptor.
std::set<Ino> watched_inodes(dev_t device, uid_t user, const std::function<bool()>& goes_on);

// The st_ino of kByInodeFolder.
inline constexpr Ino kByInodeIno{uint64_t{1} << 63};
// Whether its process has a shared, writable mapping of a file with this inode number.
bool maps_for_writing(pid_t thread, uint64_t inode);
// Likewise, but writable or not: mprotect leaves the earlier stores unsent.
bool maps_shared(pid_t thread, uint64_t inode);
// Likewise, but executable, shared or not.
bool maps_as_code(pid_t thread, uint64_t inode);
// The same for every process that can be seen. It is slow.
bool anybody_maps_as_code(uint64_t inode);
// Whether it is a thread of a job, other than a plain program's.
bool is_jobs_runtime(pid_t thread);
// False once the thread has ended, or if it cannot be seen.
bool shows_mappings(pid_t thread);
// For a thread in flock or fcntl: whether that call's descriptor has a write lease (F_SETLEASE) on
// a file with this inode number.
bool locks_under_write_lease(pid_t thread, uint64_t inode);

// The signals that wait for `thread` and that it does not block: signal N is bit N - 1.
// They include SIGKILL if any is sure to end it.
uint64_t pending_signals(pid_t thread);
// Whether one of them kills, or, with `may_stop`, is one by which people ask a program to stop.
bool ends_wait(uint64_t signals, bool may_stop);

// For a thread that has been woken. Returns once it has had time to act on that: it sleeps again,
// or has ended, or is back in its program. False if that cannot be seen, or after `gives_up`.
// `is_back` is set if it was seen to run in its program.
bool await_turn_of(pid_t thread, const std::function<bool()>& gives_up, bool* is_back = nullptr);

}  // namespace ahead::client::mount
