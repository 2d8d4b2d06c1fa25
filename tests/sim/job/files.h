// The simulated kernel's descriptors and paths. Behind them stand real pipes, sockets and files, in
// a scratch folder that plays the root of the file system. So local disk behaves as Linux does,
// whichever calls the runtime and the supervisor choose to make on it. What is modelled is only
// what one real process cannot provide, or what would differ between two runs of a seed: a table of
// descriptors for each process, blocking, inode numbers, times, /proc, a full disk, and the mount.
#pragma once

#include <sys/stat.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/fd.h"
#include "sim/job/share.h"
#include "sim/world.h"

struct msghdr;
struct pollfd;

namespace ahead::sim {

inline constexpr char kMount[] = "/share";
inline constexpr char kClientFolder[] = "/client";

using Arguments = std::array<long, 6>;

template <class T>
T* pointer(long word) {
  return reinterpret_cast<T*>(word);
}

// A system call of the real kernel. Returns its result, or minus an errno.
long call_host(long number, const Arguments& arguments);
// Where a simulated absolute path really is.
std::string host_path(std::string_view path);
// Makes or replaces a file, by its simulated path.
bool is_on_mount(const char* path);
void put_file(std::string_view path, std::string_view bytes);

struct DescriptorTable {
  struct Entry {
    std::shared_ptr<Fd> host;
    bool closes_on_exec = false;
  };

  // Takes the lowest free number that is at least `lowest`.
  int add(Entry entry, int lowest = 0);
  // -1 if it is not open, which makes the real kernel say so.
  int host_fd(long fd) const;
  void close_on_exec();

  std::map<int, Entry> entries;
  std::string current_folder = "/";
};

class Files {
 public:
  // What lies beyond the kernel.
  struct Outside {
    // A call on the plain mount, which waits for the server.
    std::function<void(const Mutation&, std::function<void(int error)> done)> change_on_mount;
    // A file or folder of local disk may have changed.
    std::function<void()> disk_changed;
  };

  explicit Files(Outside outside);

  // For the running thread.
  long call(long number, Arguments arguments);
  // Calls `ready` whenever this real descriptor can be read, at once, until it returns false.
  void watch(int host_fd, std::function<bool()> ready);
  void unwatch(int host_fd) { watchers_.erase(host_fd); }
  // A pipe or socket may have become ready.
  void announce_change();
  // From now on this file has no room beyond its first bytes.
  void limit_size(std::string_view path, uint64_t bytes);
  // FIONREAD gives this much for that pipe, whatever it holds.
  void set_unread(int host_fd, int bytes);

 private:
  // What the simulation says of a real inode, since the real values differ from run to run.
  struct InodeFacts {
    uint64_t number = 0;
    Time modified = 0;
    std::optional<uint64_t> size_limit;
    std::optional<int> unread;
  };

  DescriptorTable& table();
  InodeFacts& facts_of(dev_t device, ino_t inode);
  void disguise(struct stat& status);
  long statx(const Arguments& arguments);
  long list(const Arguments& arguments);

  // Each is given the simulated folder and path.
  std::string absolute(long folder, const char* path);
  std::string translate(long folder, const char* path);
  long call_with_paths(long number, Arguments arguments, std::string_view roles);
  long open(long folder, const char* path, long flags, long mode);
  std::optional<std::string> generated_file(std::string_view path);
  long read_link(long folder, const char* path, std::span<char> buffer);
  // Empty if the call is not one on the mount.
  std::optional<long> change_on_mount(long number, const Arguments& arguments);

  long adopt(long host_fd, bool closes_on_exec);
  long adopt_pair(long number, Arguments arguments, int which, bool closes_on_exec);
  long control(const Arguments& arguments);
  long duplicate(long fd, long as, bool closes_on_exec);
  long close_range(unsigned first, unsigned last, bool only_on_exec);

  long poll(pollfd* sources, size_t count, std::optional<Time> timeout);
  void await(long fd, short events, long message_flags);
  long write(long number, const Arguments& arguments);
  long send_message(long fd, msghdr message, long flags);
  long receive_message(long fd, msghdr& message, long flags);

  Outside outside_;
  const uint64_t most_pages_ = one_of({10, 300});
  std::map<std::pair<dev_t, ino_t>, InodeFacts> inodes_;
  std::map<int, std::function<bool()>> watchers_;
};

}  // namespace ahead::sim
