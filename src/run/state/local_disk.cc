#include "run/state/local_disk.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include "run/state/job.h"

#include "base/check.h"
#include "run/state/sys.h"

namespace ahead::run {
namespace {

size_t hash_of(const PlainFolders::Path& path) { return hash_text(path.text, path.start.inode); }

// Whether the folder may pass on what chattr has set, such as synchronous writes. Opening it can be
// heard, so that is left for kernels before 6.17, and for btrfs, which tells in no other way that
// it does not copy on write.
bool has_flags_to_pass_on(const char* path) {
  constexpr long kFileGetAttr = 468;
  struct {
    uint64_t flags;
    uint32_t others[4];
  } attributes;
  struct statfs system;
  if (sys(SYS_statfs, path, &system) == 0 && system.f_type != BTRFS_SUPER_MAGIC &&
      sys(kFileGetAttr, AT_FDCWD, path, &attributes, sizeof attributes, 0) == 0)
    return (attributes.flags & ~uint64_t{FS_XFLAG_HASATTR}) != 0;
  const long folder = sys(SYS_open, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) return true;
  int flags = 0;
  sys(SYS_ioctl, folder, FS_IOC_GETFLAGS, &flags);
  sys(SYS_close, folder);
  return (flags &
          ~(FS_INDEX_FL | FS_EXTENT_FL | FS_INLINE_DATA_FL | FS_HUGE_FILE_FL | FS_TOPDIR_FL)) != 0;
}

}  // namespace

void ask_to_open_temp_folder() {
  if (job().local.temp_state != TempState::guarded) return;
  job().local.temp_state = TempState::opening;
  job().local.folders_changed++;  // a change of names that was planned as a private one starts over
  job().wakeups.supervisor = true;
}

Ino LocalInos::number(size_t device, FileId id) {
  return id.inode >> kShift ? Ino::none : Ino{(kFirstVolume + device) << kShift | id.inode};
}

Ino LocalInos::find(FileId id) const {
  for (size_t i = 0; i < std::size(devices_) && devices_[i] != 0; i++) {
    if (devices_[i] == id.device) return number(i, id);
  }
  return Ino::none;
}

Ino LocalInos::assign(FileId id) {
  for (size_t i = 0; i < std::size(devices_) && id.device != 0; i++) {
    uint64_t there = devices_[i];
    if (there == 0 && devices_[i].compare_exchange_strong(there, id.device)) there = id.device;
    if (there == id.device) return number(i, id);
  }
  return Ino::none;
}

FileId LocalInos::id_of(Ino ino) const {
  AHEAD_CHECK(is_local(ino));
  const auto bits = static_cast<uint64_t>(ino);
  return {devices_[(bits >> kShift) - kFirstVolume], bits & ((uint64_t{1} << kShift) - 1)};
}

bool saves_at_close(int fd, FileId id) {
  std::atomic<uint64_t>& slot =
      job().local.known_devices[id.device % std::size(job().local.known_devices)];
  if (const uint64_t known = slot; known / 2 == id.device) return known % 2;
  struct statfs system;
  if (sys(SYS_fstatfs, fd, &system) < 0) return true;
  constexpr long kLustre = 0x0bd00bd0, kGpfs = 0x47504653, kBeeGfs = 0x19830326;
  constexpr long kRemote[] = {
      NFS_SUPER_MAGIC,  FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, V9FS_MAGIC,
      CEPH_SUPER_MAGIC, AFS_SUPER_MAGIC,  AFS_FS_MAGIC,     kLustre,          kGpfs,
      kBeeGfs};
  const bool is_remote = std::ranges::count(kRemote, system.f_type) > 0;
  slot = 2 * id.device + is_remote;
  return is_remote;
}

std::optional<uint64_t> mount_of_ordinary_folder(const char* path) {
  struct statx status;
  if (sys(SYS_statx, AT_FDCWD, path, 0, STATX_MODE | STATX_MNT_ID, &status) < 0 ||
      !(status.stx_mask & STATX_MNT_ID) || status.stx_mode & S_ISGID ||
      status.stx_attributes & (STATX_ATTR_ENCRYPTED | STATX_ATTR_COMPRESSED) ||
      has_flags_to_pass_on(path) ||
      sys(SYS_getxattr, path, "system.posix_acl_default", nullptr, 0) > 0)
    return std::nullopt;
  return status.stx_mnt_id;
}

bool StagingFolder::has_label_of(const char* folder) const {
  char ours[256], theirs[sizeof ours];
  const long size = sys(SYS_getxattr, path, "security.selinux", ours, sizeof ours);
  if (size < 0) return size != -ERANGE;
  return sys(SYS_getxattr, folder, "security.selinux", theirs, sizeof theirs) == size &&
         std::equal(ours, ours + size, theirs);
}

bool StagingFolder::make(std::optional<uint64_t> wanted) {
  const std::string_view whole = path;
  char parent[sizeof path] = {};
  whole.copy(parent, whole.rfind('/') + 1);
  const std::optional<uint64_t> mount = mount_of_ordinary_folder(parent);
  if (!mount || wanted.value_or(*mount) != *mount || sys(SYS_mkdir, path, S_IRWXU) < 0)
    return false;
  mount_id = *mount;
  return true;
}

template <size_t kTextBytes>
std::optional<Zone> PlainFolders::Slot<kTextBytes>::read(const Path& path) const {
  const uint32_t before = sequence.load(std::memory_order_acquire);
  const bool matches = generation == path.generation && period == path.period &&
                       start == path.start && length == path.text.size() &&
                       std::string_view(text, path.text.size()) == path.text;
  const Zone found = zone;
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!matches || before % 2 != 0 || sequence.load(std::memory_order_relaxed) != before)
    return std::nullopt;
  return found;
}

template <size_t kTextBytes>
void PlainFolders::Slot<kTextBytes>::write(const Path& path, Zone its_zone) {
  uint32_t before = sequence;
  if (before % 2 != 0 || !sequence.compare_exchange_strong(before, before + 1)) return;
  length = path.text.copy(text, kTextBytes);
  zone = its_zone;
  generation = path.generation, period = path.period, start = path.start;
  sequence = before + 2;
}

// A short path may lie in either of two neighbouring slots, so that two that are both in constant
// use do not keep driving each other out.
std::optional<Zone> PlainFolders::find(const Path& path) const {
  if (path.text.size() > kLong) return std::nullopt;
  if (path.text.size() > kShort) return long_[hash_of(path) % std::size(long_)].read(path);
  const size_t slot = hash_of(path) % std::size(short_);
  const std::optional<Zone> found = short_[slot].read(path);
  return found ? found : short_[slot ^ 1].read(path);
}

void PlainFolders::add(const Path& path, Zone zone) {
  if (path.text.size() > kLong) return;
  if (path.text.size() > kShort) return long_[hash_of(path) % std::size(long_)].write(path, zone);
  const size_t slot = hash_of(path) % std::size(short_);
  const bool is_taken =
      short_[slot].generation == path.generation && short_[slot].period == path.period;
  short_[slot ^ is_taken].write(path, zone);
}

}  // namespace ahead::run
