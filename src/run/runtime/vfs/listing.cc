#include "run/runtime/vfs/listing.h"

#include <dirent.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>

#include "fs/snapshot.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/local_view.h"

namespace ahead::run {
namespace {

// The buffer holds the ListedNames from its start, and their FolderEntries at its end.
class Builder {
 public:
  // kAgain if the buffer had to grow.
  long reserve(size_t name_bytes) {
    auto& listing = program().listing;
    const size_t wanted = 2 * (name_bytes + 64);  // no ListedName is smaller than its FolderEntry
    if (wanted <= listing.capacity) return 0;
    const size_t capacity = std::max<size_t>(std::bit_ceil(wanted), 256 * kKiB);
    const long memory =
        sys(SYS_mmap, 0, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    AHEAD_PASS(memory);
    if (listing.bytes) sys(SYS_munmap, listing.bytes, listing.capacity);
    listing = {.bytes = reinterpret_cast<char*>(memory), .capacity = capacity};
    return need_nothing();
  }

  void keep_cached(size_t bytes, auto wanted) REQUIRES_JOB_LOCK {
    while (used_ < bytes) {
      const auto& listed = *reinterpret_cast<const ListedName*>(program().listing.bytes + used_);
      used_ += listed.bytes();
      if (wanted(listed.name()) && !is_snapshots_folder(listed.ino)) index(listed);
    }
  }

  // Lays the folder's held names over the `bytes` of saved ones that the buffer starts with.
  long merge(size_t bytes, Ino folder, const Overlay::Node* node, Ino parent) REQUIRES_JOB_LOCK {
    size_t all = bytes;
    for (const Overlay::Name& name : names_of(node)) all += sizeof(ListedName) + name.length + 8;
    AHEAD_PASS(reserve(all));
    keep_cached(bytes, [&](std::string_view name) REQUIRES_JOB_LOCK {
      return !node || !job().overlay.find(folder, name);
    });
    add(".", folder, DT_DIR);
    add("..", parent, DT_DIR);
    for (const Overlay::Name& name : names_of(node)) {
      if (name.leads_to == Ino::none) continue;
      add(name.text(), name.leads_to, IFTODT(job().overlay.find(name.leads_to)->now.mode));
    }
    return 0;
  }

  static size_t write(size_t offset, std::string_view name, Ino ino, uint8_t type) {
    auto* listed = new (program().listing.bytes + offset)
        ListedName{ino, type, static_cast<uint8_t>(name.size())};
    name.copy(reinterpret_cast<char*>(listed + 1), name.size());
    return listed->bytes();
  }

  void add(std::string_view name, Ino ino, uint8_t type) {
    if (LocalInos::is_local(ino)) ino = Ino{job().local.inos.id_of(ino).inode};
    const auto& listed = *reinterpret_cast<const ListedName*>(program().listing.bytes + used_);
    used_ += write(used_, name, ino, type);
    index(listed);
  }

  static std::span<FolderEntry> entries() {
    const auto& listing = program().listing;
    return {reinterpret_cast<FolderEntry*>(listing.bytes + listing.capacity) - listing.count,
            listing.count};
  }

 private:
  static List<Overlay::Name> names_of(const Overlay::Node* node) {
    return node ? node->names : List<Overlay::Name>{};
  }

  static void index(const ListedName& listed) {
    program().listing.count++;
    entries().front() = {cookie_of(listed.name(), kCookieSeed), &listed};
  }

  size_t used_ = 0;
};

long try_to_list(Ino folder, Ino parent, bool confirmed) {
  auto& buffer = program().listing;
  Builder builder;
  AHEAD_PASS(builder.reserve(0));
  buffer.folder = Ino::none;
  buffer.count = 0;
  std::optional<Listing> cached = program().cache.list(folder, {buffer.bytes, buffer.capacity / 2});
  size_t bytes = cached ? cached->bytes : 0;
  AHEAD_PASS(builder.reserve(bytes));

  const JobLock lock;
  AHEAD_PASS(admit_attempt());
  Inode inode;
  AHEAD_PASS(read_unguessed_locked(folder, inode));
  const Overlay::Node* node = job().overlay.find(folder);
  const Version least = node ? node->saved.content_version : inode.content_version;
  if (node && node->saved.ino == Ino::none) {
    cached = Listing{};
    bytes = 0;
  } else if (!cached || cached->version < least) {
    return need_cached({.kind = Miss::Kind::listing, .ino = folder, .version = least});
  }
  if (node || !confirmed) {
    const Version version = node ? inode.content_version : cached->version;
    AHEAD_PASS(guess_locked({.aspect = Aspect::content, .ino = folder, .value = version},
                            node ? &node->stamp : nullptr));
  }
  return builder.merge(bytes, folder, node, parent);
}

// Where outsiders make names too, a listing with held names in it is a guess, which the supervisor
// checks once it has made them.
long check_listing(FileId folder) REQUIRES_JOB_LOCK {
  const std::span<char> names = scratch<char>(kMaxRecordData);
  size_t size = 0;
  for (const FolderEntry& entry : Builder::entries()) {
    if (entry.cookie <= 2) continue;
    const std::string_view name = entry.listed->name();
    if (size + name.size() >= names.size()) return kMustWait;
    size += name.copy(&names[size], name.size());
    names[size++] = '\0';
  }
  AHEAD_PASS(admit_effect(Risk::check));
  LocalChange& check = append_local_change(actor(), Output::Action::check_names,
                                           {.data = {names.data(), size}}, Risk::check);
  check.sink = job().sinks.find(folder);
  check.sink->last_use = check.at;
  return 0;
}

long try_to_list_local(int fd, Ino folder) {
  const bool is_public = !is_private(descriptor(fd));
  const bool is_noted = is_public && !has_held_changes(descriptor(fd).id);
  if (is_noted) AHEAD_PASS(note_listing(fd));
  Builder builder;
  AHEAD_PASS(builder.reserve(0));
  program().listing.folder = Ino::none;
  program().listing.count = 0;
  const uint64_t asked_at = job().overlay.retired().now();
  // Other processes may share the descriptor's offset.
  const OwnedFd own(open_own(fd, ".", O_RDONLY | O_DIRECTORY));
  if (own.get() < 0) AHEAD_PASS(sys(SYS_lseek, fd, 0, SEEK_SET));
  const std::span<char> buffer = scratch<char>(32 * kKiB);
  size_t bytes = 0;
  Ino parent{};
  for (long got = 1; got > 0;) {
    got = sys(SYS_getdents64, own.get() < 0 ? fd : own.get(), buffer.data(), buffer.size());
    AHEAD_PASS(got);
    AHEAD_PASS(builder.reserve(bytes + 2 * got));
    for (long at = 0; at < got;) {
      const auto& entry = reinterpret_cast<const dirent64&>(buffer[at]);
      at += entry.d_reclen;
      const std::string_view name = entry.d_name;
      if (name == "..") parent = Ino{entry.d_ino};
      if (name != "." && name != "..")
        bytes += Builder::write(bytes, name, Ino{entry.d_ino}, entry.d_type);
    }
  }

  const JobLock lock;
  AHEAD_PASS(admit_attempt());
  if (job().overlay.retired().has_changed(folder, asked_at)) return need_nothing();
  Overlay::Node* node = job().overlay.find(folder);
  if (node) AHEAD_PASS(observe_names(*node));
  if (node && node->now.links == 0) return -ENOENT;
  AHEAD_PASS(builder.merge(bytes, folder, node, node && node->home ? node->home->folder : parent));
  if (!is_public) return 0;
  return node ? check_listing(descriptor(fd).id) : is_noted || is_committed() ? 0 : kMustWait;
}

long finish_listing(Ino folder) {
  AHEAD_PASS(await_verdict());
  const std::span<FolderEntry> entries = Builder::entries();
  std::ranges::sort(entries, {}, [](const FolderEntry& one) {
    return std::pair(one.cookie, one.listed->name());
  });
  // Names can be made to collide, and all that share a cookie must fit into one buffer.
  constexpr size_t kMostAlike = 8;
  for (size_t i = kMostAlike; i < entries.size(); i++)
    entries[i].cookie = std::max(entries[i].cookie, entries[i - kMostAlike].cookie + 1);
  program().listing.folder = folder;
  return 0;
}

constexpr size_t kNameAt = offsetof(dirent64, d_name);

size_t size_of(const FolderEntry& entry) {
  return (kNameAt + entry.listed->name().size() + 8) & ~size_t{7};
}

long append_name_of(SharedFile file, Path& path) {
  std::span<const FolderEntry> entries;
  AHEAD_PASS(list_folder(file.folder, true, entries));
  for (const FolderEntry& entry : entries) {
    if (entry.listed->ino != file.ino || entry.cookie <= 2) continue;
    return path.append("/") && path.append(entry.listed->name()) ? 0 : -ENAMETOOLONG;
  }
  return -ENOENT;
}

// The servers confirm no name in a folder that the user may not search.
Ino last_known(Ino folder, std::string_view name) {
  if (const JobLock lock; const Overlay::Name* changed = job().overlay.find(folder, name))
    return changed->leads_to;
  return program().cache.find_name(folder, name).value_or(Ino::none);
}

// For a folder that no listing shows. It tries the names by which the job may have come there.
[[gnu::noinline]] long append_unlisted_name_of(Ino folder, Ino parent, Path& path, long error) {
  Inode above;
  AHEAD_PASS(read_unguessed(parent, above));
  const auto try_names = [&](std::string_view names) -> long {
    for (std::string_view name; !(name = next_name(names)).empty();) {
      Ino found = Ino::none;
      if (plain_last_name(name).empty()) continue;
      if (job().settings.user.may(X_OK, above)) {
        AHEAD_PASS(look_up_and_guess(parent, name, name, found));
      } else {
        found = last_known(parent, name);
      }
      if (found == folder) return path.append("/") && path.append(name) ? 0 : -ENAMETOOLONG;
    }
    return error;
  };
  if (is_snapshots_folder(folder)) return try_names(kSnapshotsFolder);
  for (size_t which = 0;; which++) {
    std::string_view name;
    if (const JobLock lock; (name = job().unlisted_names.recall(folder, which)).empty()) break;
    if (const long found = try_names(name); found != error) return found;
  }
  return try_names(program().cwd_path.text());
}

long append_path_of_folder(Ino folder, ShareMount::Id mount, Path& path, size_t depth) {
  constexpr size_t kMaxDepth = 512;  // for the stack's sake
  if (folder == root_of(mount)) return path.append(point_of(mount)) ? 0 : -ENAMETOOLONG;
  if (folder == Ino::root) return -ENOENT;  // it has been moved out of a bind mount
  if (depth == kMaxDepth) return -ENAMETOOLONG;
  Ino parent;
  AHEAD_PASS(guess_parent(folder, parent));
  AHEAD_PASS(append_path_of_folder(parent, mount, path, depth + 1));
  const long listed = append_name_of({folder, parent}, path);
  const bool is_unlisted = listed == -EACCES || (listed == -ENOENT && is_snapshots_folder(folder));
  return is_unlisted ? append_unlisted_name_of(folder, parent, path, listed) : listed;
}

}  // namespace

long list_folder(Ino folder, bool afresh, std::span<const FolderEntry>& entries) {
  if (afresh || program().listing.folder != folder) {
    const bool contended = must_ask(key_of(folder, Aspect::content));
    if (contended) AHEAD_PASS(fetch_fresh({.kind = Miss::Kind::listing, .ino = folder}));
    Inode inode;
    AHEAD_PASS(read_and_guess(folder, Aspect::access, inode));
    if (inode.links == 0) return -ENOENT;
    if (!is_volume_root(folder)) AHEAD_PASS(guess_parent(folder, inode.parent));
    AHEAD_PASS(retry_until_ready([&] { return try_to_list(folder, inode.parent, contended); }));
    AHEAD_PASS(finish_listing(folder));
  }
  entries = Builder::entries();
  return 0;
}

long list_local_folder(int fd, bool afresh, std::span<const FolderEntry>& entries) {
  const Ino folder = job().local.inos.assign(descriptor(fd).id);
  AHEAD_CHECK(folder != Ino::none);
  if (afresh || program().listing.folder != folder) {
    const long listed = retry_until_ready([&] { return try_to_list_local(fd, folder); });
    if (listed == kMustWait) {
      return wait_until_committed("listing a local folder with held names")
                 ?: await_held_names(descriptor(fd).id) ?: kRestart;
    }
    AHEAD_PASS(listed);
    AHEAD_PASS(finish_listing(folder));
  }
  entries = Builder::entries();
  return 0;
}

// An offset cannot tell apart names that have the same cookie, so they are returned together or
// not at all, and only the last of them moves the offset on.
long copy_entries(std::span<const FolderEntry> entries, std::span<char> theirs, uint64_t& offset) {
  UserBuffer room(theirs);
  const std::span<char> buffer = scratch<char>(std::min(theirs.size(), Thread::kScratchBytes));
  const uint64_t first = offset;
  size_t used = 0, good = 0;
  auto next = std::ranges::upper_bound(entries, offset, {}, &FolderEntry::cookie);
  while (next != entries.end()) {
    size_t needed = used;
    auto end = next;
    for (; end != entries.end() && end->cookie == next->cookie; ++end) needed += size_of(*end);
    if (needed > buffer.size() && used == 0) return -EINVAL;
    // The program's memory is tried a page at a time.
    if (needed > good) good = std::max(room.fit(needed + kPage), 0L);
    if (needed > good && used == 0) return -EFAULT;
    if (needed > std::min(good, buffer.size())) break;
    for (; next != end; used += size_of(*next++)) {
      if (next + 1 == end) offset = end == entries.end() ? kLastCookie : next->cookie;
      const std::string_view name = next->listed->name();
      auto* entry = reinterpret_cast<dirent64*>(buffer.data() + used);
      memset(entry, 0, size_of(*next));
      entry->d_ino = static_cast<uint64_t>(next->listed->ino);
      entry->d_off = static_cast<off_t>(offset);
      entry->d_reclen = size_of(*next);
      entry->d_type = next->listed->type;
      buffer[used + kNameAt + name.copy(&buffer[used + kNameAt], name.size())] = '\0';
    }
  }
  if (give_bytes(theirs.data(), buffer.data(), used) < 0) return offset = first, -EFAULT;
  return static_cast<long>(used);
}

void note_unlisted_name(Ino folder, std::string_view name) {
  if (job().unlisted_names.has(folder, name)) return;
  const JobLock lock;
  job().unlisted_names.note(folder, name);
}

long append_path_of(SharedFile file, Path& path) {
  Inode inode;
  AHEAD_PASS(read_unguessed(file.ino, inode));
  if (inode.is_folder() || file.ino == root_of(file.mount))
    return append_path_of_folder(file.ino, file.mount, path, 0);
  return -ENOENT;
}

}  // namespace ahead::run
