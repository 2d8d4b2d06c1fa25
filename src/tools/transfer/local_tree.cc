#include "tools/transfer/local_tree.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>

#include <algorithm>
#include <filesystem>

#include "fs/blocks.h"
#include "fs/content/chunk.h"
#include "wire/trust/identity.h"

namespace ahead::tools {
namespace {

Time to_time(const timespec& time) {
  return std::clamp<Time>(time.tv_sec, INT64_MIN / kSecond + 1, INT64_MAX / kSecond - 1) * kSecond +
         time.tv_nsec;
}

Status checked(int result, const std::string& path) {
  return result < 0 ? Status(system_error(path)) : Status();
}

// With an access list, the mode's group bits are the list's mask. And a list can deny: one that
// names bob with no rights keeps him from a file that all others may read. Without the list he
// counts as one of the group or of the others, so neither may keep more than any named entry gave.
uint32_t mode_safe_without_access_list(const std::string& path, uint32_t mode) {
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = lgetxattr(path.c_str(), "system.posix_acl_access", list.data(), list.size());
  const uint32_t mask = mode >> 3 & 7;
  uint32_t group = 7, others = 7;
  posix_acl_xattr_entry entry{};
  for (ssize_t at = sizeof(posix_acl_xattr_header); at < size; at += sizeof entry) {
    list.copy(reinterpret_cast<char*>(&entry), sizeof entry, at);
    if (entry.e_tag == ACL_GROUP_OBJ || entry.e_tag == ACL_USER) group &= entry.e_perm;
    if (entry.e_tag == ACL_GROUP || entry.e_tag == ACL_USER) others &= entry.e_perm & mask;
  }
  return 07700 | group << 3 | others;
}

void note_what_is_left_out(TreeEntry& entry) {
  std::string names(XATTR_LIST_MAX, '\0');
  const ssize_t length = llistxattr(entry.path.c_str(), names.data(), names.size());
  for (const char* at = names.data(); at < names.data() + length; at += strlen(at) + 1) {
    const std::string_view name = at;
    if (name == "system.posix_acl_access") {
      entry.left_out.push_back("access lists (ACLs)");
      entry.safe_mode = mode_safe_without_access_list(entry.path, entry.inode.mode);
    } else if (name == "system.posix_acl_default") {
      entry.left_out.push_back("default access lists (ACLs)");
    } else if (!name.starts_with(kXattrPrefix)) {
      entry.left_out.push_back("the attribute " + std::string(name));
    }
  }
}

Result<TreeEntry> entry_at(std::string path) {
  struct stat status;
  AHEAD_TRY(checked(lstat(path.c_str(), &status), path));
  const Inode inode = {.ino = Ino{status.st_ino},
                       .mode = status.st_mode,
                       .uid = status.st_uid,
                       .gid = status.st_gid,
                       .links = static_cast<uint32_t>(status.st_nlink),
                       .size = static_cast<uint64_t>(status.st_size),
                       .atime = to_time(status.st_atim),
                       .mtime = to_time(status.st_mtim),
                       .has_xattrs = llistxattr(path.c_str(), nullptr, 0) > 0};
  TreeEntry entry{std::move(path), inode, status.st_dev};
  if (inode.has_xattrs) note_what_is_left_out(entry);
  return entry;
}

Result<TreeEntries> list_one(const TreeEntry& folder) {
  TreeEntries entries;
  std::error_code error;
  for (std::filesystem::directory_iterator at(folder.path, error), end; !error && at != end;
       at.increment(error)) {
    Result<TreeEntry> entry = entry_at(at->path());
    AHEAD_TRY(entry);
    entries.push_back(std::move(*entry));
  }
  if (error) return system_error(folder.path, error);
  return entries;
}

// A file's first `size` bytes, block by block.
struct Blocks {
  const std::string& path;
  Fd file;
  uint64_t size = 0;

  // `size` if only holes follow.
  uint64_t next_data(uint64_t offset) const {
    const off_t found = lseek(file.get(), offset, SEEK_DATA);
    return std::min(size, found >= 0 ? found : errno == ENXIO ? size : offset);
  }

  // Up to the end of the block, less trailing zeros.
  Result<std::string> read(uint64_t offset) const {
    std::string bytes(std::min(kBlockBytes - offset % kBlockBytes, size - offset), '\0');
    const ssize_t length = pread(file.get(), bytes.data(), bytes.size(), offset);
    if (length < 0) return system_error(path);
    if (size_t(length) < bytes.size()) return Error{EIO, path + ": it shrank while it was read"};
    bytes.resize(without_trailing_zeros(bytes).size());
    return bytes;
  }

  Result<Hash> hash(int height, uint64_t start) const {
    const uint64_t end = std::min(size, start + span_at(height));
    if (next_data(start) >= end) return Hash{};
    Result<std::string> chunk = height == 0 ? read(start) : std::string();
    AHEAD_TRY(chunk);
    for (; height > 0 && start < end; start += span_at(height - 1)) {
      const Result<Hash> child = hash(height - 1, start);
      AHEAD_TRY(child);
      *chunk += bytes_of(*child);
    }
    return hash_chunk(*chunk);
  }
};

Result<Blocks> blocks_of(const TreeEntry& entry, uint64_t size) {
  Result<Fd> file = open_file(entry.path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  AHEAD_TRY(file);
  return Blocks{entry.path, std::move(*file), size};
}

}  // namespace

Result<Xattrs> read_xattrs(const std::string& path) {
  std::string names(XATTR_LIST_MAX, '\0'), value(XATTR_SIZE_MAX, '\0');
  const ssize_t length = llistxattr(path.c_str(), names.data(), names.size());
  AHEAD_TRY(checked(length, path));
  Xattrs all;
  for (const char* name = names.data(); name < names.data() + length; name += strlen(name) + 1) {
    if (!std::string_view(name).starts_with(kXattrPrefix)) continue;
    const ssize_t size = lgetxattr(path.c_str(), name, value.data(), value.size());
    AHEAD_TRY(checked(size, path));
    all.push_back({name, value.substr(0, size)});
  }
  std::ranges::sort(all, {}, &Xattr::name);
  return all;
}

Identity LocalTree::user() const { return own_identity(); }

Result<TreeEntry> LocalTree::top() { return entry_at(path_); }

std::vector<Result<TreeEntries>> LocalTree::list(std::span<const TreeEntry> folders) {
  std::vector<Result<TreeEntries>> listings;
  for (const TreeEntry& folder : folders) listings.push_back(list_one(folder));
  return listings;
}

Result<Hash> LocalTree::root_of(const TreeEntry& file, uint64_t length) {
  if (file.inode.is_symlink()) {
    const Result<std::string> target = target_of(file);
    AHEAD_TRY(target);
    return hash_chunk(*target);
  }
  const Result<Blocks> blocks = blocks_of(file, length);
  AHEAD_TRY(blocks);
  return blocks->hash(height_for(length), 0);
}

Status LocalTree::read(const TreeEntry& file, uint64_t from, const ByteSink& sink) {
  const Result<Blocks> blocks = blocks_of(file, file.inode.size);
  AHEAD_TRY(blocks);
  while ((from = blocks->next_data(from)) < blocks->size) {
    const Result<std::string> bytes = blocks->read(from);
    AHEAD_TRY(bytes);
    if (!bytes->empty()) AHEAD_TRY(sink(from, *bytes));
    from += kBlockBytes - from % kBlockBytes;
  }
  return {};
}

Result<std::string> LocalTree::target_of(const TreeEntry& symlink) {
  char target[kMaxPath];
  const ssize_t length = readlink(symlink.path.c_str(), target, sizeof target);
  AHEAD_TRY(checked(length, symlink.path));
  return std::string(target, length);
}

Result<TreeEntry> LocalTree::create(const TreeEntry& folder, std::string_view name, uint32_t mode,
                                    std::string_view target) {
  const std::string path = folder.path_of(name);
  AHEAD_TRY(checked(S_ISDIR(mode)   ? mkdir(path.c_str(), mode)
                    : S_ISLNK(mode) ? symlink(std::string(target).c_str(), path.c_str())
                                    : mknod(path.c_str(), mode, 0),
                    path));
  return entry_at(path);
}

Status LocalTree::link(const TreeEntry& folder, std::string_view name, const TreeEntry& file) {
  const std::string path = folder.path_of(name);
  return checked(::link(file.path.c_str(), path.c_str()), path);
}

Status LocalTree::remove(const TreeEntry&, const TreeEntry& file) {
  return checked(unlink(file.path.c_str()), file.path);
}

Status LocalTree::open_for_writing(const TreeEntry& file) {
  if (file.path == writing_path_) return {};
  Result<Fd> opened = open_file(file.path, O_WRONLY | O_NOFOLLOW);
  AHEAD_TRY(opened);
  writing_ = std::move(*opened);
  writing_path_ = file.path;
  return {};
}

Status LocalTree::write(const TreeEntry& file, uint64_t offset, std::string_view bytes) {
  AHEAD_TRY(open_for_writing(file));
  lseek(writing_.get(), offset, SEEK_SET);
  const Status written = write_all(writing_.get(), bytes);
  if (written) return {};
  return Error{kTransferBroken, file.path + ": " + written.error().message};
}

Status LocalTree::resize(const TreeEntry& file, uint64_t size) {
  AHEAD_TRY(open_for_writing(file));
  return checked(ftruncate(writing_.get(), size), file.path);
}

Status LocalTree::set_xattrs(const TreeEntry& entry, const Xattrs& xattrs) {
  const char* path = entry.path.c_str();
  const Result<Xattrs> old = read_xattrs(entry.path);
  AHEAD_TRY(old);
  for (const Xattr& xattr : *old) AHEAD_TRY(checked(lremovexattr(path, xattr.name.c_str()), path));
  for (const auto& [name, value] : xattrs) {
    AHEAD_TRY(checked(lsetxattr(path, name.c_str(), value.data(), value.size(), 0), path));
  }
  return {};
}

Status LocalTree::set_attributes(const TreeEntry& entry, const Inode& like) {
  const char* path = entry.path.c_str();
  const struct stat wanted = to_stat(like, 0);
  const timespec times[] = {wanted.st_atim, wanted.st_mtim};
  AHEAD_TRY(checked(lchown(path, like.uid, like.gid), path));
  if (!like.is_symlink()) AHEAD_TRY(checked(chmod(path, like.mode & 07777), path));
  return checked(utimensat(AT_FDCWD, path, times, AT_SYMLINK_NOFOLLOW), path);
}

Status LocalTree::save() {
  const Result<Fd> folder = open_file(path_, O_RDONLY | O_DIRECTORY);
  AHEAD_TRY(folder);
  return checked(syncfs(folder->get()), path_);
}

}  // namespace ahead::tools
