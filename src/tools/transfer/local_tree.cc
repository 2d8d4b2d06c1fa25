#include "tools/transfer/local_tree.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <algorithm>
#include <filesystem>

#include "base/durable.h"
#include "fs/blocks.h"
#include "fs/content/chunk.h"
#include "tools/transfer/nfs4_list.h"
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

Result<Fd> open_in(const Fd& folder, std::string_view name, int flags, const std::string& path,
                   mode_t mode = 0) {
  Fd file(openat(folder.get(), std::string(name).c_str(), flags | O_NOFOLLOW | O_NOCTTY | O_CLOEXEC,
                 mode));
  if (!file) return system_error(path);
  return file;
}

// For calls that take no descriptor that was opened with O_PATH. It leads to that very inode, even
// if it is a symlink.
std::string route_to(const Fd& file) { return "/proc/self/fd/" + std::to_string(file.get()); }

// Empty if it has none. Any other error must not pass for that, since a list can deny.
Result<std::string> read_list(const TreeEntry& entry, const std::string& route,
                              std::string_view name) {
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = getxattr(route.c_str(), std::string(name).c_str(), list.data(), list.size());
  if (size < 0 && errno != ENODATA && errno != EOPNOTSUPP)
    return system_error(entry.path + ": its access list");
  return list.substr(0, std::max<ssize_t>(size, 0));
}

Status read_nfs4_list(TreeEntry& entry, const std::string& route) {
  const Result<std::string> xdr = read_list(entry, route, kNfs4ListXattr);
  AHEAD_TRY(xdr);
  if (xdr->empty()) return {};
  static LocalNames names(nfs4_domain());
  Result<ConvertedLists> converted = convert_nfs4_list(*xdr, entry.inode, names);
  if (!converted)
    return Error{converted.error().code, entry.path + ": " + converted.error().message};
  entry.lists = std::move(converted->lists);
  entry.narrowed = std::move(converted->lost);
  return {};
}

Status note_xattrs(TreeEntry& entry, const std::string& route, bool is_source) {
  std::string names(XATTR_LIST_MAX, '\0');
  const ssize_t length = listxattr(route.c_str(), names.data(), names.size());
  AHEAD_TRY(checked(length, entry.path));
  bool has_nfs4_list = false;
  for (const char* at = names.data(); at < names.data() + length; at += strlen(at) + 1) {
    const std::string_view name = at;
    if (const std::optional<ListKind> kind = list_kind_of(name)) {
      AHEAD_TRY(assign(entry.lists[*kind], read_list(entry, route, name)));
    } else if (name == kNfs4ListXattr) {
      // A filer shows one for every file. In a copy it is left alone, as no POSIX list replaces it.
      has_nfs4_list = is_source && !entry.inode.is_symlink();
    } else if (!name.starts_with(kXattrPrefix) && name != "system.nfs4_dacl") {  // the same again
      entry.left_out.push_back("the attribute " + std::string(name));
    }
  }
  return has_nfs4_list ? read_nfs4_list(entry, route) : Status();
}

Result<TreeEntry> entry_of(const Result<Fd>& file, std::string path, bool is_source) {
  AHEAD_TRY(file);
  struct stat status;
  AHEAD_TRY(checked(fstat(file->get(), &status), path));
  const ssize_t names = listxattr(route_to(*file).c_str(), nullptr, 0);
  if (names < 0 && errno != EOPNOTSUPP) return system_error(path + ": its attributes");
  const Inode inode = {.ino = Ino{status.st_ino},
                       .mode = status.st_mode,
                       .uid = status.st_uid,
                       .gid = status.st_gid,
                       .links = static_cast<uint32_t>(status.st_nlink),
                       .size = static_cast<uint64_t>(status.st_size),
                       .atime = to_time(status.st_atim),
                       .mtime = to_time(status.st_mtim),
                       .ctime = to_time(status.st_ctim),
                       .has_xattrs = names > 0};
  TreeEntry entry{std::move(path), inode, status.st_dev};
  if ((inode.mtime - status.st_mtim.tv_nsec) / kSecond != status.st_mtim.tv_sec)
    entry.left_out.emplace_back("times before 1678 or after 2261");
  if (inode.has_xattrs) AHEAD_TRY(note_xattrs(entry, route_to(*file), is_source));
  return entry;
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

}  // namespace

Result<Xattrs> read_xattrs(const TreeEntry& entry, const std::string& route) {
  std::string names(XATTR_LIST_MAX, '\0'), value(XATTR_SIZE_MAX, '\0');
  const ssize_t length = listxattr(route.c_str(), names.data(), names.size());
  AHEAD_TRY(checked(length, entry.path));
  Xattrs all;
  for (const char* name = names.data(); name < names.data() + length; name += strlen(name) + 1) {
    if (!std::string_view(name).starts_with(kXattrPrefix)) continue;
    const ssize_t size = getxattr(route.c_str(), name, value.data(), value.size());
    AHEAD_TRY(checked(size, entry.path));
    all.push_back({name, value.substr(0, size)});
  }
  std::ranges::sort(all, {}, &Xattr::name);
  return all;
}

Status write_xattrs(const TreeEntry& entry, const std::string& route, const Xattrs& xattrs) {
  const Result<Xattrs> old = entry.inode.has_xattrs ? read_xattrs(entry, route) : Xattrs{};
  AHEAD_TRY(old);
  for (const Xattr& one : *old) {
    if (std::ranges::count(xattrs, one.name, &Xattr::name) == 0)
      AHEAD_TRY(checked(removexattr(route.c_str(), one.name.c_str()), entry.path));
  }
  for (const auto& [name, value] : xattrs) {
    AHEAD_TRY(
        checked(setxattr(route.c_str(), name.c_str(), value.data(), value.size(), 0), entry.path));
  }
  return {};
}

Status write_owner_and_mode(const TreeEntry& entry, const std::string& route, const Inode& like) {
  const Inode& has = entry.inode;
  const auto set_mode = [&](uint32_t mode) {
    return like.is_symlink() ? Status() : checked(chmod(route.c_str(), mode & 07777), entry.path);
  };
  // The new group must not have the old one's rights for a moment. Under an empty mask, Linux takes
  // those whom a list denies for others.
  if (has.gid != like.gid && (has.mode & ~like.mode & (S_IRWXG | S_IRWXO))) {
    const uint32_t both = has.mode & like.mode;
    AHEAD_TRY(set_mode(both & S_IRWXG ? both : both & ~S_IRWXO));
  }
  AHEAD_TRY(checked(chown(route.c_str(), like.uid, like.gid), entry.path));
  return set_mode(like.mode);
}

Status write_list(const TreeEntry& entry, const std::string& route, ListKind kind,
                  std::string_view list) {
  const std::string name(xattr_of(kind));
  return checked(setxattr(route.c_str(), name.c_str(), list.data(), list.size(), 0), entry.path);
}

Status restore_unfinished_mode(const Result<Fd>& made, const std::string& path) {
  AHEAD_TRY(made);
  struct stat status;
  AHEAD_TRY(checked(fstat(made->get(), &status), path));
  const bool is_folder = S_ISDIR(status.st_mode);
  const mode_t has = status.st_mode & 07777,
               needs = is_folder ? kUnfinishedFolder : kUnfinishedFile;
  // The folder's owner may have put something else in its place.
  const bool is_ours =
      status.st_uid == geteuid() && (has & 01077) == S_ISVTX && (is_folder || status.st_nlink == 1);
  if (!is_ours || (has & needs) == needs) return {};
  return checked(chmod(route_to(*made).c_str(), has | needs), path);
}

Status LocalTree::open_parent(const std::string& path) {
  const std::filesystem::path parent = std::filesystem::path(path).parent_path();
  if (parent_ && parent == parent_path_) return {};
  Result<Fd> folder = open_file("/", O_PATH | O_DIRECTORY);
  for (const std::filesystem::path& name : parent.relative_path()) {
    if (folder) folder = open_in(*folder, name.native(), O_PATH | O_DIRECTORY, path);
  }
  AHEAD_TRY(folder);
  parent_ = std::move(*folder);
  parent_path_ = parent;
  return {};
}

Result<Fd> LocalTree::open_path(const std::string& path, int flags) {
  AHEAD_TRY(open_parent(path));
  return open_in(parent_, path == "/" ? "." : path.substr(path.rfind('/') + 1), flags, path);
}

Result<Fd> LocalTree::open(const TreeEntry& entry, int flags) {
  Result<Fd> file = open_path(entry.path, flags);
  AHEAD_TRY(file);
  struct stat status;
  AHEAD_TRY(checked(fstat(file->get(), &status), entry.path));
  const bool is_same = status.st_dev == entry.device && Ino{status.st_ino} == entry.inode.ino &&
                       ((status.st_mode ^ entry.inode.mode) & S_IFMT) == 0;
  if (!is_same) return replaced(entry.path);
  return file;
}

Result<Fd> LocalTree::open_to_read(const TreeEntry& entry, int flags) {
  Result<Fd> file = open(entry, flags);
  AHEAD_TRY(file);
  struct stat status;
  AHEAD_TRY(checked(fstat(file->get(), &status), entry.path));
  const Inode& listed = entry.inode;
  if (status.st_uid != listed.uid || status.st_gid != listed.gid || status.st_mode != listed.mode)
    return replaced(entry.path);
  return file;
}

Identity LocalTree::user() const { return own_identity(); }

Result<TreeEntry> LocalTree::top() { return entry_of(open_path(path_, O_PATH), path_, is_source_); }

Result<TreeEntries> LocalTree::list_one(const TreeEntry& folder) {
  Result<Fd> opened = open_to_read(folder, O_RDONLY | O_DIRECTORY);
  AHEAD_TRY(opened);
  const auto names = list_folder(route_to(*opened));
  if (!names) return Error{names.error().code, folder.path + ": " + strerror(names.error().code)};
  TreeEntries entries;
  for (const std::string& name : *names) {
    const std::string path = folder.path_of(name);
    AHEAD_TRY(assign(entries.emplace_back(),
                     entry_of(open_in(*opened, name, O_PATH, path), path, is_source_)));
  }
  if (!is_source_) file_systems_.try_emplace(folder.device, std::move(*opened));
  return entries;
}

std::vector<Result<TreeEntries>> LocalTree::list(std::span<const TreeEntry> folders) {
  std::vector<Result<TreeEntries>> listings;
  for (const TreeEntry& folder : folders) listings.push_back(list_one(folder));
  return listings;
}

std::vector<Result<TreeEntry>> LocalTree::look_again(std::span<const TreeEntry> entries) {
  std::vector<Result<TreeEntry>> looks;
  for (const TreeEntry& entry : entries)
    looks.push_back(entry_of(open(entry, O_PATH), entry.path, is_source_));
  return looks;
}

Result<Hash> LocalTree::root_of(const TreeEntry& file, uint64_t length) {
  if (file.inode.is_symlink()) {
    const Result<std::string> target = target_of(file);
    AHEAD_TRY(target);
    return hash_chunk(*target);
  }
  Result<Fd> opened = open_to_read(file, O_RDONLY | O_NONBLOCK);
  AHEAD_TRY(opened);
  // Linux keeps the pages of a write that the disk has failed, as if they were on it.
  if (!is_source_) posix_fadvise(opened->get(), 0, 0, POSIX_FADV_DONTNEED);
  return Blocks{file.path, std::move(*opened), length}.hash(height_for(length), 0);
}

Status LocalTree::read(const TreeEntry& file, uint64_t from, const ByteSink& sink) {
  Result<Fd> opened = open_to_read(file, O_RDONLY | O_NONBLOCK);
  AHEAD_TRY(opened);
  const Blocks blocks{file.path, std::move(*opened), file.inode.size};
  while ((from = blocks.next_data(from)) < blocks.size) {
    const Result<std::string> bytes = blocks.read(from);
    AHEAD_TRY(bytes);
    if (!bytes->empty()) AHEAD_TRY(sink(from, *bytes));
    from += kBlockBytes - from % kBlockBytes;
  }
  return {};
}

Result<std::string> LocalTree::target_of(const TreeEntry& symlink) {
  const Result<Fd> opened = open_to_read(symlink, O_PATH);
  AHEAD_TRY(opened);
  char target[kMaxPath];
  const ssize_t length = readlinkat(opened->get(), "", target, sizeof target);
  AHEAD_TRY(checked(length, symlink.path));
  return std::string(target, length);
}

Result<Xattrs> LocalTree::xattrs_of(const TreeEntry& entry) {
  const Result<Fd> opened = open_to_read(entry, O_PATH);
  AHEAD_TRY(opened);
  return read_xattrs(entry, route_to(*opened));
}

Result<TreeEntry> LocalTree::create(const TreeEntry& folder, std::string_view name, uint32_t mode,
                                    std::string_view target) {
  const std::string path = folder.path_of(name), last(name);
  const Result<Fd> parent = open(folder, O_PATH);
  AHEAD_TRY(parent);
  if (S_ISREG(mode)) {
    const Result<Fd> file = open_in(*parent, name, O_WRONLY | O_CREAT | O_EXCL, path, mode & 07777);
    AHEAD_TRY(restore_unfinished_mode(file, path));
    return entry_of(file, path, false);
  }
  const int at = parent->get();
  AHEAD_TRY(checked(S_ISDIR(mode)   ? mkdirat(at, last.c_str(), mode)
                    : S_ISLNK(mode) ? symlinkat(std::string(target).c_str(), at, last.c_str())
                                    : mknodat(at, last.c_str(), mode, 0),
                    path));
  const Result<Fd> opened = open_in(*parent, name, O_PATH, path);
  AHEAD_TRY(restore_unfinished_mode(opened, path));
  Result<TreeEntry> made = entry_of(opened, path, false);
  AHEAD_TRY(made);
  // The folder's owner may have put something else there, which root would then give away. Some
  // file systems keep no modes, but an empty folder is one that she could have replaced anyway.
  const auto is_empty_folder = [&] {
    const auto names = list_folder(route_to(*opened));
    return names && names->empty();
  };
  const Inode& inode = made->inode;
  const bool is_new = ((inode.mode ^ mode) & S_IFMT) == 0 &&
                      (inode.is_folder() || inode.links == 1) &&
                      (inode.is_symlink() || is_unfinished(inode) || is_empty_folder());
  if (!is_new && user().is_root()) return replaced(path);
  return made;
}

Status LocalTree::link(const TreeEntry& folder, std::string_view name, const TreeEntry& file) {
  const Result<Fd> parent = open(folder, O_PATH), linked = open(file, O_PATH);
  AHEAD_TRY(parent);
  AHEAD_TRY(linked);
  return checked(linkat(AT_FDCWD, route_to(*linked).c_str(), parent->get(),
                        std::string(name).c_str(), AT_SYMLINK_FOLLOW),
                 folder.path_of(name));
}

Status LocalTree::remove(const TreeEntry& folder, const TreeEntry& file) {
  const Result<Fd> parent = open(folder, O_PATH);
  AHEAD_TRY(parent);
  const int flags = file.inode.is_folder() ? AT_REMOVEDIR : 0;
  return checked(unlinkat(parent->get(), std::string(file.name()).c_str(), flags), file.path);
}

Status LocalTree::rename(const TreeEntry& folder, const TreeEntry& file, const TreeEntry& old) {
  const Result<Fd> parent = open(folder, O_PATH);
  AHEAD_TRY(parent);
  if (replaces_an_attempt(file, old)) AHEAD_TRY(open_to_read(old, O_PATH));
  const std::string from(file.name()), to(old.name());
  return checked(renameat(parent->get(), from.c_str(), parent->get(), to.c_str()), old.path);
}

Status LocalTree::open_for_writing(const TreeEntry& file) {
  if (!writing_ || writing_id_ != std::pair(file.device, file.inode.ino))
    AHEAD_TRY(assign(writing_, open(file, O_WRONLY | O_NONBLOCK)));
  writing_id_ = {file.device, file.inode.ino};
  // Another run may have taken it for its own start, and finished it.
  struct stat status;
  AHEAD_TRY(checked(fstat(writing_.get(), &status), file.path));
  return status.st_mode == file.inode.mode ? Status() : replaced(file.path);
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
  const Result<Fd> opened = open(entry, O_PATH);
  AHEAD_TRY(opened);
  return write_xattrs(entry, route_to(*opened), xattrs);
}

bool LocalTree::keeps_lists(const TreeEntry& entry) {
  if (const auto known = keeps_lists_.find(entry.device); known != keeps_lists_.end())
    return known->second;
  const Result<Fd> opened = open(entry, O_PATH);
  if (!opened) return true;  // set_list() will say why
  const std::string name(xattr_of(ListKind::access));
  return keeps_lists_[entry.device] =
             getxattr(route_to(*opened).c_str(), name.c_str(), nullptr, 0) >= 0 ||
             errno != EOPNOTSUPP;
}

Status LocalTree::set_list(const TreeEntry& entry, ListKind kind, std::string_view list) {
  const Result<Fd> opened = open(entry, O_PATH);
  AHEAD_TRY(opened);
  Status written = write_list(entry, route_to(*opened), kind, list);
  if (!written && written.error().code == EOPNOTSUPP) keeps_lists_[entry.device] = false;
  return written;
}

Status LocalTree::set_attributes(const TreeEntry& entry, const Inode& like) {
  const Result<Fd> opened = open(entry, O_PATH);
  AHEAD_TRY(opened);
  const struct stat wanted = to_stat(like, 0);
  const timespec times[] = {wanted.st_atim, wanted.st_mtim};
  if (!have_same_owner_and_mode(entry.inode, like))
    AHEAD_TRY(write_owner_and_mode(entry, route_to(*opened), like));
  return checked(utimensat(opened->get(), "", times, AT_EMPTY_PATH), entry.path);
}

Status LocalTree::save() {
  for (const auto& [device, folder] : file_systems_)
    AHEAD_TRY(checked(syncfs(folder.get()), path_));
  return {};
}

}  // namespace ahead::tools
