#include "run/runtime/vfs/xattrs.h"

#include <linux/limits.h>
#include <linux/xattr.h>
#include <unistd.h>

#include "fs/cached_xattrs.h"
#include "fs/foreign_xattrs.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/mutate.h"

namespace ahead::run {
namespace {

// The share keeps no others, apart from access lists.
constexpr std::string_view kPrefix = XATTR_USER_PREFIX;

// The encoding is that of wire/protocol/xattrs.h: a count, and then each name and value after its
// length. Numbers have seven bits to a byte.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) { number(); }

  bool next() {
    if (rest_.empty()) return false;
    name = text(), value = text();
    return true;
  }

  std::string_view name, value;

 private:
  uint64_t number() {
    uint64_t bits = 0;
    for (int shift = 0; !rest_.empty() && shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      bits |= uint64_t{byte & 0x7fu} << shift;
      if (byte < 0x80) break;
    }
    return bits;
  }
  std::string_view text() {
    const uint64_t length = number();
    const std::string_view taken(rest_.data(), std::min<uint64_t>(length, rest_.size()));
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::string_view rest_;
};

struct Writer {
  void put(uint64_t number) {
    for (; number >= 0x80; number >>= 7) *end++ = static_cast<char>(number | 0x80);
    *end++ = static_cast<char>(number);
  }
  void put(std::string_view text) {
    put(text.size());
    end += text.copy(end, text.size());
  }

  char* end;
};

// Room for the attributes as they are, and then as they will be with the largest value added.
std::span<char> buffer() { return scratch<char>(4 * kMaxXattrBytes); }

// Guesses them, and brings `target.inode` up to date.
long load(Target& target, std::string_view& bytes) {
  const Ino ino = target.inode.ino;
  if (job().contended.has(key_of(ino, Aspect::access))) return kUseMount;
  bool has_asked = false;
  const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Inode inode;
    AHEAD_PASS(read_unguessed_locked(ino, inode));
    const Overlay::Node* node = job().overlay.find(ino);
    long size = 0;
    if (node && node->xattrs) {
      size = static_cast<long>(node->xattrs->data.copy(buffer().data(), kMaxXattrBytes));
    } else if (inode.has_xattrs) {
      const Version version = (node ? node->saved : inode).access_version;
      size = read_cached_chunk(name_of_xattrs(ino, version), buffer().first(kMaxXattrBytes));
      // The servers may have gone on from a version that the overlay is laid over.
      if (size < 0 && std::exchange(has_asked, true)) return kUseMount;
      if (size < 0) return need_cached({.kind = Miss::Kind::xattrs, .ino = ino});
    }
    bytes = {buffer().data(), static_cast<size_t>(size)};
    AHEAD_PASS(read_and_guess_locked(ino, Aspect::access, target.inode));
    return target.inode.access_version == inode.access_version ? 0 : need_nothing();
  });
  return result == -EACCES ? kUseMount : result;
}

long read_name(const char* given, std::string_view& name) {
  const std::optional<std::string_view> text = readable_text(given);
  if (!text) return -EFAULT;
  name = *text;
  return name.empty() || name.size() > XATTR_NAME_MAX ? -ERANGE : 0;
}

// With no room at all, the program asks only for the size.
long give_bytes(std::span<char> room, std::string_view bytes) {
  if (!room.empty() && room.size() < bytes.size()) return -ERANGE;
  if (!room.empty() && !bytes.empty()) {
    AHEAD_PASS(await_verdict());
    if (!writable(room.data(), bytes.size())) return -EFAULT;
    bytes.copy(room.data(), bytes.size());
  }
  return static_cast<long>(bytes.size());
}

// The kernel translates the ids in a list for a program in another user namespace.
bool has_other_ids() { return job().settings.users.count > 0 || job().settings.groups.count > 0; }

// Gives the size of a list of an inode whose access has been guessed. The cache has none that the
// job has made or changed until the servers have confirmed that.
long load_list(const Inode& inode, ListKind kind, std::span<char> room) {
  if (!inode.has_list(kind)) return 0;
  const long size = read_cached_chunk(name_of_list(inode, kind), room.first(kMaxListBytes));
  return size <= 0 || has_other_ids() ? kUseMount : size;
}

long get_list(Target& target, ListKind kind, std::span<char> room) {
  if (target.inode.is_symlink()) return -EOPNOTSUPP;
  AHEAD_PASS(read_and_guess(target.inode.ino, Aspect::access, target.inode));
  const long size = load_list(target.inode, kind, buffer());
  AHEAD_PASS(size);
  return size == 0 ? -ENODATA : give_bytes(room, {buffer().data(), static_cast<size_t>(size)});
}

// The mount knows what to do about servers that are too old for it.
long set_unguessed(Mutation change) {
  const long result = holds_local_locks() ? kUseMount : mutate_unguessed(change);
  return result == -EINVAL ? kUseMount : result;
}

// Sends an XattrChange, which the servers apply to whatever attributes the file has by then.
long change_one_unguessed(Ino ino, std::string_view name,
                          std::optional<std::span<const char>> value, int flags) {
  Writer change{buffer().data()};
  change.put(0), change.put(name), change.put(value.has_value());
  if (value) change.put({value->data(), value->size()});
  change.put((flags & XATTR_CREATE) != 0), change.put(!value || flags & XATTR_REPLACE);
  return set_unguessed(
      {.verb = Verb::set_xattrs, .ino = ino, .data = {buffer().data(), change.end}});
}

long change_list(Target& target, ListKind kind, std::span<const char> given) {
  AHEAD_PASS(read_and_guess(target.inode.ino, Aspect::access, target.inode));
  // Another thread could change the program's own bytes after they have been checked.
  std::ranges::copy(given, buffer().data());
  const std::string_view list =
      given.empty() ? kListHeader : std::string_view(buffer().data(), given.size());
  AHEAD_PASS(-check_list_for(target.inode, kind, list));
  if (kind == ListKind::defaults && !target.inode.is_folder()) return 0;  // it removes nothing
  if (is_extended(list) && has_other_ids()) return kUseMount;
  Mutation change = change_of_list(target.inode, kind, list);
  long result = mutate(change, false, target.inode.access_version);
  if (result == kIsContended) result = set_unguessed(setting_of_list(target.inode.ino, kind, list));
  return result < 0 ? -error_for_refused_list(static_cast<int>(-result)) : result;
}

}  // namespace

long get_share_xattr(Target& target, const char* given, std::span<char> room) {
  std::string_view name, all;
  AHEAD_PASS(read_name(given, name));
  if (const auto kind = list_kind_of(name)) return get_list(target, *kind, room);
  if (!name.starts_with(kPrefix)) return -error_for_foreign_xattr(name);
  AHEAD_PASS(require(R_OK, target));
  if (name == kPrefix) return -EINVAL;
  AHEAD_PASS(load(target, all));
  for (Reader one(all); one.next();) {
    if (one.name == name) return give_bytes(room, one.value);
  }
  return -ENODATA;
}

long list_share_xattrs(Target& target, std::span<char> room) {
  std::string_view all;
  AHEAD_PASS(load(target, all));
  char* const names = buffer().data() + kMaxXattrBytes;
  size_t size = 0;
  for (Reader one(all); one.next(); names[size++] = '\0')
    size += one.name.copy(names + size, one.name.size());
  for (const ListKind kind : kListKinds) {
    const long list_size = load_list(target.inode, kind, buffer());
    AHEAD_PASS(list_size);
    if (list_size == 0) continue;
    size += xattr_of(kind).copy(names + size, xattr_of(kind).size());
    names[size++] = '\0';
  }
  return give_bytes(room, {names, size});
}

long change_share_xattr(Target& target, const char* given,
                        std::optional<std::span<const char>> value, int flags) {
  std::string_view name, all;
  if (flags & ~(XATTR_CREATE | XATTR_REPLACE)) return -EINVAL;
  AHEAD_PASS(read_name(given, name));
  if (value && value->size() > XATTR_SIZE_MAX) return -E2BIG;
  if (value && !value->empty() && !readable(value->data(), value->size())) return -EFAULT;
  if (const auto kind = list_kind_of(name))
    return change_list(target, *kind, value.value_or(std::span<const char>()));
  if (name.starts_with(XATTR_SYSTEM_PREFIX)) return -EOPNOTSUPP;
  if (!name.starts_with(kPrefix)) return kUseMount;
  if (!target.inode.is_file() && !target.inode.is_folder()) return -EPERM;
  AHEAD_PASS(require(W_OK, target));
  if (name == kPrefix) return -EINVAL;
  const long loaded = load(target, all);
  if (loaded == kUseMount) return change_one_unguessed(target.inode.ino, name, value, flags);
  AHEAD_PASS(loaded);

  uint64_t others = 0;
  bool exists = false;
  for (Reader one(all); one.next();) one.name == name ? exists = true : others++;
  if (exists && flags & XATTR_CREATE) return -EEXIST;
  if (!exists && (!value || flags & XATTR_REPLACE)) return -ENODATA;
  char* const start = buffer().data() + kMaxXattrBytes;
  Writer changed{start};
  if (others > 0 || value) changed.put(others + value.has_value());
  for (Reader one(all); one.next();) {
    if (one.name != name) changed.put(one.name), changed.put(one.value);
  }
  if (value) changed.put(name), changed.put({value->data(), value->size()});
  Mutation mutation{.verb = Verb::set_xattrs,
                    .ino = target.inode.ino,
                    .data = {start, static_cast<size_t>(changed.end - start)}};
  const long result = mutate(mutation, false, target.inode.access_version);
  return result == kIsContended ? change_one_unguessed(target.inode.ino, name, value, flags)
                                : result;
}

}  // namespace ahead::run
