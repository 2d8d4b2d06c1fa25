#include "sim/packs/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <random>

#include "base/fd.h"
#include "sim/world.h"

namespace ahead::sim::disk {
namespace {

namespace stdfs = std::filesystem;

constexpr const char* kFolders[] = {"/store", "/parcels"};

struct File {
  Fd fd;  // keeps its bytes and its inode's number after it has been removed
  off_t synced = 0;
  std::optional<std::string> synced_bytes;  // of one that is also overwritten
  bool has_lost_pages = false;  // as Linux does when a sync fails, though the next one succeeds
};
using Names = std::map<std::string, ino_t>;

struct Machine {
  std::string data, survivor;
  std::map<ino_t, File> files;
  std::map<std::string, Names> synced_names;  // by folder
  std::mt19937_64 dice;
  uint64_t steps_left = UINT64_MAX, lives = 0, one_in = 1, free_bytes = uint64_t{1} << 40;
  bool loses_power = false, is_apart = false;
  std::function<void()> before_linking_a_mark;
  Fault fault{};
  uint64_t reads_left = UINT64_MAX;
};

std::recursive_mutex mutex;
Machine& machine = *new Machine;

struct stat status_of(int fd) {
  struct stat status {};
  ::fstat(fd, &status);
  return status;
}

std::string link_of(int fd) { return concat("/proc/self/fd/", fd); }

std::string path_of(int fd) {
  std::error_code ignored;
  return stdfs::read_symlink(link_of(fd), ignored);
}

bool is_ours(const std::string& path) {
  return !machine.data.empty() && path.starts_with(machine.data + "/");
}

bool is_the_logs(std::string_view path) { return path.find("/parcels/") != path.npos; }

bool is_overwritten(std::string_view path) { return path.find("/parcels/small-") != path.npos; }

void note_synced(File& file, bool keeps_bytes) {
  file.synced = status_of(file.fd.get()).st_size;
  if (keeps_bytes) file.synced_bytes = *read_file(link_of(file.fd.get()));
}

// Each sector that has changed since the last sync is either old or new, or else spoiled whole.
void tear(std::string& bytes, std::string synced) {
  constexpr size_t kSector = 512;
  if (machine.dice() % 2) bytes.resize(std::min(bytes.size(), synced.size()));
  synced.resize(bytes.size());
  for (size_t at = 0; at < bytes.size(); at += kSector) {
    const size_t size = std::min(kSector, bytes.size() - at);
    if (bytes.compare(at, size, synced, at, size) == 0) continue;
    const uint64_t fate = machine.dice() % 16;
    count("sectors torn", fate < 3);
    if (fate < 2) bytes.replace(at, size, synced, at, size);
    if (fate == 2) bytes.replace(at, size, size, '?');
  }
}

// 0 if it has just gone.
ino_t keep(const std::string& path) {
  Fd fd(::open(path.c_str(), O_RDONLY));
  if (!fd) return 0;
  const ino_t inode = status_of(fd.get()).st_ino;
  machine.files.try_emplace(inode, File{std::move(fd)});
  return inode;
}

Names names_in(const std::string& folder) {
  Names names;
  for (const auto& entry : stdfs::directory_iterator(folder)) {
    if (const ino_t inode = keep(entry.path())) names[entry.path().filename()] = inode;
  }
  return names;
}

// Each change to a folder since its last sync survives or not by itself. RocksDB's own go together,
// since it counts on their order.
Names surviving_names(const std::string& folder) {
  Names now = names_in(folder), all = now, left;
  const Names& synced = machine.synced_names[folder];
  all.insert(synced.begin(), synced.end());
  const bool keeps_rocksdbs = machine.dice() % 2;
  for (const auto& [name, inode] : all) {
    const bool is_rocksdbs = folder.ends_with("/store") && !name.ends_with(".pack");
    const bool keeps = !machine.loses_power || (is_rocksdbs ? keeps_rocksdbs : machine.dice() % 2);
    // A mark that was made before its pack's link is not lost while that survives.
    const Names& from =
        keeps || (name.ends_with(".unsettled") && now.contains(name)) ? now : synced;
    if (from.contains(name)) left[name] = from.at(name);
  }
  return left;
}

void copy_what_survives(const File& file, const std::string& path) {
  std::string bytes = *read_file(link_of(file.fd.get()));
  const size_t synced = std::min<size_t>(file.synced, bytes.size());
  if (machine.loses_power && is_overwritten(path)) {
    tear(bytes, file.synced_bytes.value_or(""));
  } else if (machine.loses_power) {
    count("bytes lost with the power", bytes.size() - synced);
    // Its length may have reached the disk without its bytes.
    const bool has_zeros =
        !path.ends_with(".dbtmp") && path.find("MANIFEST") == path.npos && machine.dice() % 2;
    bytes.replace(synced, bytes.npos, has_zeros ? bytes.size() - synced : 0, '\0');
  }
  AHEAD_CHECK(write_all(open_file(path, O_WRONLY | O_CREAT)->get(), bytes));
  File& copy = machine.files.at(keep(path));
  copy.synced = static_cast<off_t>(machine.loses_power ? bytes.size() : synced);
  if (is_overwritten(path)) copy.synced_bytes = machine.loses_power ? bytes : file.synced_bytes;
}

std::string make_data_folder() {
  std::string data = concat(scratch_folder(), "/", machine.lives++);
  for (const char* folder : kFolders) stdfs::create_directories(data + folder);
  return data;
}

// Before each change to the disk.
void step(const std::string& path) {
  if (is_ours(path) && machine.steps_left-- == 0) crash();
}

bool strikes(Fault fault, int fd) {
  if (machine.fault != fault || !is_ours(path_of(fd)) || machine.dice() % machine.one_in)
    return false;
  count("calls that met a fault");
  return true;
}

int sync_file(int fd) {
  const std::lock_guard lock(mutex);
  const std::string path = path_of(fd);
  if (!is_ours(path)) return 0;
  step(path);
  const bool fails = strikes(Fault::failed_sync, fd) ||
                     (is_the_logs(path) && strikes(Fault::failed_sync_of_log, fd));
  if (!S_ISDIR(status_of(fd).st_mode)) {
    File& file = machine.files.at(keep(link_of(fd)));
    file.has_lost_pages |= fails;
    if (!file.has_lost_pages) note_synced(file, is_overwritten(path));
  } else if (!fails) {
    machine.synced_names[path] = names_in(path);
  }
  errno = EIO;
  return fails ? -1 : 0;
}

}  // namespace

std::string begin(uint64_t seed) {
  machine.dice.seed(seed);
  return machine.data = make_data_folder();
}

void crash_after(uint64_t steps, bool loses_power) {
  const std::lock_guard lock(mutex);
  machine.steps_left = steps;
  machine.loses_power = loses_power;
}

bool has_crashed() {
  const std::lock_guard lock(mutex);
  return !machine.survivor.empty();
}

void crash() {
  const std::lock_guard lock(mutex);
  if (has_crashed()) return;
  count(machine.loses_power ? "losses of power" : "kills");
  machine.survivor = make_data_folder();
  std::map<ino_t, std::string> copied;
  for (const char* folder : kFolders) {
    for (const auto& [name, inode] : surviving_names(machine.data + folder)) {
      const std::string path = concat(machine.survivor, folder, "/", name);
      if (copied.try_emplace(inode, path).second) {
        copy_what_survives(machine.files.at(inode), path);
      } else {
        stdfs::create_hard_link(copied.at(inode), path);
      }
    }
  }
}

std::string reboot() {
  const std::lock_guard lock(mutex);
  AHEAD_CHECK(has_crashed());
  machine.steps_left = UINT64_MAX;
  stdfs::remove_all(std::exchange(machine.data, std::exchange(machine.survivor, {})));
  std::erase_if(machine.files,
                [](const auto& file) { return status_of(file.second.fd.get()).st_nlink == 0; });
  for (const char* folder : kFolders)
    machine.synced_names[machine.data + folder] = names_in(machine.data + folder);
  return machine.data;
}

void set_fault(Fault fault, uint64_t one_in) {
  const std::lock_guard lock(mutex);
  machine.fault = fault;
  machine.one_in = one_in;
}

void fail_one_read(uint64_t after) {
  const std::lock_guard lock(mutex);
  machine.reads_left = after;
}

void set_free_bytes(uint64_t bytes) {
  const std::lock_guard lock(mutex);
  machine.free_bytes = bytes;
}

void set_apart(bool is_apart) {
  const std::lock_guard lock(mutex);
  machine.is_apart = is_apart;
}

void before_linking_a_mark(std::function<void()> act) {
  const std::lock_guard lock(mutex);
  machine.before_linking_a_mark = std::move(act);
}

void sync_all() {
  const std::lock_guard lock(mutex);
  for (const char* folder : kFolders)
    machine.synced_names[machine.data + folder] = names_in(machine.data + folder);
  for (auto& [inode, file] : machine.files)
    note_synced(file, is_overwritten(path_of(file.fd.get())));
}

extern "C" int fsync(int fd) { return sync_file(fd); }
extern "C" int fdatasync(int fd) { return sync_file(fd); }
extern "C" int sync_file_range(int, off_t, off_t, unsigned) { return 0; }

extern "C" ssize_t write(int fd, const void* bytes, size_t size) {
  const std::lock_guard lock(mutex);
  const std::string path = path_of(fd);
  step(path);
  // A file that is written again from its start has all its pages dirty again.
  if (const auto file = machine.files.find(status_of(fd).st_ino);
      is_ours(path) && file != machine.files.end() && ::lseek(fd, 0, SEEK_CUR) == 0)
    file->second.has_lost_pages = false;
  if (!strikes(Fault::full, fd)) return ::syscall(SYS_write, fd, bytes, size);
  if (size > 1 && machine.dice() % 2) return ::syscall(SYS_write, fd, bytes, size / 2);
  errno = ENOSPC;
  return -1;
}

extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t at) {
  const std::lock_guard lock(mutex);
  const std::string path = path_of(fd);
  if (!is_overwritten(path)) return ::syscall(SYS_pwrite64, fd, bytes, size, at);
  step(path);
  count("files filled in advance");
  if (!strikes(Fault::full, fd)) return ::syscall(SYS_pwrite64, fd, bytes, size, at);
  if (machine.dice() % 2) return ::syscall(SYS_pwrite64, fd, bytes, size / 2, at);
  errno = ENOSPC;
  return -1;
}

extern "C" ssize_t pread(int fd, void* bytes, size_t size, off_t at) {
  const std::lock_guard lock(mutex);
  if (machine.reads_left-- == 0 || strikes(Fault::failed_read, fd)) return errno = EIO, -1;
  const ssize_t got = ::syscall(SYS_pread64, fd, bytes, size, at);
  if (got > 0 && strikes(Fault::corrupt_read, fd))
    static_cast<uint8_t*>(bytes)[machine.dice() % got] ^= 1 << machine.dice() % 8;
  return got;
}
extern "C" ssize_t pread64(int fd, void* bytes, size_t size, off_t at) {
  return pread(fd, bytes, size, at);
}

extern "C" int link(const char* from, const char* to) noexcept {
  std::unique_lock lock(mutex);
  if (machine.before_linking_a_mark && std::string_view(to).ends_with(".unsettled")) {
    const auto act = std::exchange(machine.before_linking_a_mark, {});
    lock.unlock();
    act();
    lock.lock();
  }
  if (machine.is_apart && is_ours(to) && is_the_logs(from) != is_the_logs(to))
    return errno = EXDEV, -1;
  step(to);
  return ::linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}

extern "C" int rename(const char* from, const char* to) noexcept {
  const std::lock_guard lock(mutex);
  step(to);
  return ::renameat(AT_FDCWD, from, AT_FDCWD, to);
}

extern "C" int unlink(const char* path) noexcept {
  const std::lock_guard lock(mutex);
  step(path);
  return ::unlinkat(AT_FDCWD, path, 0);
}

extern "C" int statvfs(const char*, struct ::statvfs* disk) noexcept {
  const std::lock_guard lock(mutex);
  *disk = {.f_frsize = 1, .f_blocks = 2 * machine.free_bytes, .f_bavail = machine.free_bytes};
  return 0;
}

}  // namespace ahead::sim::disk
