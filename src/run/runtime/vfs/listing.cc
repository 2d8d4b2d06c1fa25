#include "run/runtime/vfs/listing.h"

#include <dirent.h>
#include <sys/mman.h>

#include <bit>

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
      if (wanted(listed.name())) index(listed);
    }
  }

  void add(std::string_view name, Ino ino, uint8_t type) {
    auto* listed = new (program().listing.bytes + used_)
        ListedName{ino, type, static_cast<uint8_t>(name.size())};
    name.copy(reinterpret_cast<char*>(listed + 1), name.size());
    used_ += listed->bytes();
    index(*listed);
  }

  static std::span<FolderEntry> entries() {
    const auto& listing = program().listing;
    return {reinterpret_cast<FolderEntry*>(listing.bytes + listing.capacity) - listing.count,
            listing.count};
  }

 private:
  static void index(const ListedName& listed) {
    const std::string_view name = listed.name();
    const bool dots = name == "." || name == "..";
    program().listing.count++;
    entries().front() = {
        dots ? name.size()
             : std::clamp<uint64_t>(hash_text(name, job().settings.cookie_seed) >> 1, 3,
                                    kLastCookie - 1),
        &listed};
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
  if (node) {
    for (const Overlay::Name& name : node->names) bytes += sizeof(ListedName) + name.length + 8;
    AHEAD_PASS(builder.reserve(bytes));
  }

  builder.keep_cached(cached->bytes, [&](std::string_view name) REQUIRES_JOB_LOCK {
    return !node || !job().overlay.find(folder, name);
  });
  builder.add(".", folder, DT_DIR);
  builder.add("..", parent, DT_DIR);
  if (!node) return 0;
  for (const Overlay::Name& name : node->names) {
    if (name.leads_to == Ino::none) continue;
    builder.add(name.text(), name.leads_to, IFTODT(job().overlay.find(name.leads_to)->now.mode));
  }
  return 0;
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

long append_path_of_folder(Ino folder, Path& path, size_t depth) {
  constexpr size_t kMaxDepth = 512;  // for the stack's sake
  if (folder == Ino::root) return path.append(job().settings.mount.text()) ? 0 : -ENAMETOOLONG;
  if (depth == kMaxDepth) return -ENAMETOOLONG;
  Ino parent;
  AHEAD_PASS(look_up_and_guess(folder, "..", {}, parent));
  AHEAD_PASS(append_path_of_folder(parent, path, depth + 1));
  return append_name_of({folder, parent}, path);
}

}  // namespace

long list_folder(Ino folder, bool afresh, std::span<const FolderEntry>& entries) {
  if (afresh || program().listing.folder != folder) {
    const bool contended = must_ask(key_of(folder, Aspect::content));
    if (contended) AHEAD_PASS(fetch_fresh({.kind = Miss::Kind::listing, .ino = folder}));
    Inode inode;
    AHEAD_PASS(read_unguessed(folder, inode));
    AHEAD_PASS(retry_until_ready([&] { return try_to_list(folder, inode.parent, contended); }));
    AHEAD_PASS(await_verdict());
    std::ranges::sort(Builder::entries(), {}, &FolderEntry::cookie);
    program().listing.folder = folder;
  }
  entries = Builder::entries();
  return 0;
}

long append_path_of(SharedFile file, Path& path) {
  Inode inode;
  AHEAD_PASS(read_unguessed(file.ino, inode));
  if (inode.is_folder()) return append_path_of_folder(file.ino, path, 0);
  if (file.folder == Ino::none) return -ENOENT;
  AHEAD_PASS(append_path_of_folder(file.folder, path, 0));
  return append_name_of(file, path);
}

}  // namespace ahead::run
