#include <dirent.h>

#include "client/fuse/ops/operations.h"
#include "wire/local/folder_claims.h"
#include "wire/local/listing_order.h"

namespace ahead::client::mount {
namespace {

// A place in a listing: 0 and 1 are "." and "..", and then come the snapshot's entries.
constexpr off_t kFirstName = 2;

class EntryBuffer {
 public:
  EntryBuffer(Request& request, size_t size) : request_(request), bytes_(size, '\0') {}

  // False if it does not fit.
  bool add(std::string_view name, Ino ino, uint8_t type, off_t next) {
    const struct stat status = {.st_ino = number_to_show(ino), .st_mode = mode_t(DTTOIF(type))};
    const size_t room = bytes_.size() - used_;
    const size_t needed = fuse_add_direntry(nullptr, bytes_.data() + used_, room,
                                            std::string(name).c_str(), &status, next);
    if (needed <= room) used_ += needed;
    return needed <= room;
  }
  std::string_view bytes() const { return {bytes_.data(), used_}; }

 private:
  ino_t number_to_show(Ino ino) {
    const auto number = static_cast<ino_t>(ino);
    if (number > INT32_MAX && !is_narrow_) is_narrow_ = request_.is_from_32_bit_program();
    return is_narrow_.value_or(false) ? request_.mount.narrow_numbers.of(ino) : number;
  }

  Request& request_;
  std::optional<bool> is_narrow_;
  std::string bytes_;
  size_t used_ = 0;
};

// A seekdir to the start cannot be told from a rewind, and the places that telldir gave must
// outlast it. So names keep theirs, unless a folder is gone through for so long that most are
// vacant.
void renew(std::vector<Snapshot::Entry>& entries, const std::vector<char>& listing) {
  constexpr size_t kVacanciesKept = 10'000;
  std::vector<const ListedName*> names;
  for (size_t at = 0; at < listing.size(); at += names.back()->bytes())
    names.push_back(reinterpret_cast<const ListedName*>(&listing[at]));
  std::ranges::sort(names, {}, [](const ListedName* one) {
    return std::pair(cookie_of(one->name(), kCookieSeed), one->name());
  });
  if (entries.size() > 2 * names.size() + kVacanciesKept) entries.clear();
  std::unordered_map<std::string, size_t> places;
  for (size_t place = 0; place < entries.size(); place++) {
    entries[place].ino = Ino::none;
    places[entries[place].name] = place;
  }
  for (const ListedName* name : names) {
    if (is_snapshots_folder(name->ino)) continue;
    Snapshot::Entry entry{std::string(name->name()), name->ino, name->type};
    const auto old = places.find(entry.name);
    (old == places.end() ? entries.emplace_back() : entries[old->second]) = std::move(entry);
  }
}

FolderLocks& folder_locks(Request& request) { return request.mount.first.folder_locks; }

Status close_folder(Request& request, fuse_ino_t, fuse_file_info* file) {
  Handles& handles = request.mount.handles;
  if (const auto handle = handles.find(file->fh)) folder_locks(request).note_close(**handle);
  handles.close(HandleId{file->fh});
  return {};
}

Status open_folder(Request& request, fuse_ino_t node, fuse_file_info* file) {
  if (node == kByInodeNode) return Error{EACCES};
  AHEAD_TRY(presume_access(request, ino_of(node), R_OK));
  const auto handle = request.mount.handles.open(ino_of(node), node, O_RDONLY);
  handle->listed_by_open = request.walk().has_listed(ino_of(node));
  file->fh = static_cast<uint64_t>(handle->id);
  Status opened = folder_locks(request).note_open(request, handle, file->flags);
  if (!opened || !request.reply(fuse_reply_open, file))
    AHEAD_TRY(close_folder(request, node, file));
  return opened;
}

auto cookies_by(uint64_t seed) {
  return [seed](const Snapshot::Entry& entry) {
    return static_cast<off_t>(cookie_of(entry.name, seed));
  };
}

// The first pass shows the folder as of its open or later; a rewind asks again.
Status take_snapshot(Request& request, Handle& handle) {
  Share& share = request.mount.share;
  const Ino ino = handle.inode->ino();
  if (!std::exchange(handle.listed_by_open, false)) AHEAD_TRY(request.walk().list(ino));
  const Result<Inode> folder = share.inode(ino);
  AHEAD_TRY(folder);
  if (folder->links == 0) return Error{ENOENT};
  const Result<std::vector<char>> names = share.listing(*folder);
  AHEAD_TRY(names);
  if (!handle.snapshot) handle.snapshot.emplace();
  handle.snapshot->parent = folder->parent;
  renew(handle.snapshot->entries, *names);
  if (handle.cookie_seed)
    std::ranges::sort(handle.snapshot->entries, {}, cookies_by(*handle.cookie_seed));
  return {};
}

Status read_folder(Request& request, fuse_ino_t node, size_t size, off_t place,
                   fuse_file_info* file) {
  const auto found = request.mount.handles.find(file->fh);
  AHEAD_TRY(found);
  Handle& handle = **found;
  const std::lock_guard lock(handle.mutex);
  if (place == 0 || !handle.snapshot) AHEAD_TRY(take_snapshot(request, handle));

  EntryBuffer entries(request, size);
  if (place == 0 && entries.add(".", ino_of(node), DT_DIR, 1)) place++;
  if (place == 1 && entries.add("..", handle.snapshot->parent, DT_DIR, kFirstName)) place++;
  const std::vector<Snapshot::Entry>& all = handle.snapshot->entries;
  const auto cookie = cookies_by(handle.cookie_seed.value_or(0));
  off_t at = handle.cookie_seed ? std::ranges::upper_bound(all, place, {}, cookie) - all.begin()
                                : place - kFirstName;
  for (; place >= kFirstName && at < std::ssize(all); at++) {
    const auto& [name, ino, type] = all[at];
    const off_t next = handle.cookie_seed ? cookie(all[at]) : kFirstName + at + 1;
    if (ino != Ino::none && !entries.add(name, ino, type, next)) break;
  }
  request.reply(fuse_reply_buf, entries.bytes().data(), entries.bytes().size());
  return {};
}

Status list_by_cookies(Request& request, fuse_file_info* file, const void* seed) {
  const auto found = request.mount.handles.find(file->fh);
  AHEAD_TRY(found);
  Handle& handle = **found;
  const std::lock_guard lock(handle.mutex);
  std::memcpy(&handle.cookie_seed.emplace(), seed, sizeof(uint64_t));
  handle.snapshot.reset();
  request.reply(fuse_reply_ioctl, 0, nullptr, size_t{0});
  return {};
}

}  // namespace

Status control_folder(Request& request, unsigned command, fuse_file_info* file, const void* bytes) {
  if (command == kListByCookies) return list_by_cookies(request, file, bytes);
  if (command == kGetMachineOfLocks) {
    const uint64_t machine = folder_locks(request).machine();
    return request.reply(fuse_reply_ioctl, 0, &machine, sizeof machine), Status();
  }
  if (command != kClaimFolder) return Error{ENOTTY};
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  // The folder could otherwise be closed before the claim is noted, which would then last for ever.
  AHEAD_TRY(request.set_interruptible(Interruptible::no));
  AHEAD_TRY(folder_locks(request).make_lockable(request, *handle));
  return request.reply(fuse_reply_ioctl, 0, nullptr, size_t{0}), Status();
}

void add_folder_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = serve<open_folder>;
  operations.readdir = serve<read_folder>;
  operations.releasedir = serve<close_folder, Interruptible::no>;
}

}  // namespace ahead::client::mount
