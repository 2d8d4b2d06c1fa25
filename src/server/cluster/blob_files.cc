#include "server/cluster/blob_files.h"

#include <fcntl.h>
#include <xxh_x86dispatch.h>

#include <charconv>

#include "base/durable.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

// What an empty file's name says.
struct Note {
  PackId pack{};
  uint64_t offset = 0, size = 0;
};

std::optional<Note> note_in(std::string_view name) {
  std::array<uint64_t, 3> numbers{};
  for (uint64_t& number : numbers) {
    if (name.find('.') == name.npos) return std::nullopt;
    name.remove_prefix(name.find('.') + 1);
    std::from_chars(name.data(), name.data() + name.size(), number);
  }
  return Note{PackId{numbers[0]}, numbers[1], std::min(numbers[2], kBlobBytes)};
}

}  // namespace

BlobName name_for(Position last, std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {.last = last, .hash = {hash.high64, hash.low64}};
}

void BlobFiles::use_packs() {
  const std::lock_guard lock(mutex_);
  uses_packs_ = true;
}

std::shared_ptr<const BlobFiles::Slot> BlobFiles::find(const BlobName& name) const {
  for (auto [at, end] = packed_.equal_range({name.last, name.hash}); at != end; ++at) {
    if (!at->second.is_bad) return at->second.slot;
  }
  return nullptr;
}

void BlobFiles::note_bad(const BlobName& name, const std::shared_ptr<const Slot>& slot) {
  const std::lock_guard lock(mutex_);
  for (auto [at, end] = packed_.equal_range({name.last, name.hash}); at != end; ++at)
    at->second.is_bad |= at->second.slot == slot;
}

std::shared_ptr<const BlobFiles::Slot> BlobFiles::reserve(const BlobName& name,
                                                          std::string_view bytes,
                                                          std::shared_ptr<const void> owner) {
  const std::lock_guard lock(mutex_);
  if (!uses_packs_ || bytes.size() < kLeastPackedPieceBytes) return nullptr;
  if (auto known = find(name)) return known;
  // One that comes after its trimming would never commit, and the store would copy its whole pack.
  if (name.last <= trimmed_) return nullptr;
  std::optional<uint64_t> offset;
  while (!open_ || !(offset = open_->append(bytes, owner, false)))
    open_ = std::make_shared<Pack>(folder_);
  auto slot = std::make_shared<const Slot>(Slot{open_, *offset, bytes.size()});
  packed_.emplace(Key{name.last, name.hash}, Packed{slot});
  return slot;
}

Status BlobFiles::put(const BlobName& name, std::string_view bytes,
                      const std::shared_ptr<const Slot>& slot) {
  if (!slot) return put_in_file(name, bytes);
  // The note comes first, so that on most file systems one commit of the journal serves both.
  const std::string path = concat(path_of(name), ".", static_cast<uint64_t>(slot->pack->id()), ".",
                                  slot->offset, ".", slot->size);
  const auto note = open_file(path, O_WRONLY | O_CREAT);
  if (Status synced = slot->pack->sync(slot->offset + slot->size); !synced) {
    note_bad(name, slot);
    return synced;
  }
  AHEAD_TRY(note);
  add_link(path);
  add_link(folder_ + "/" + pack_name(slot->pack->id()));
  return sync_path(folder_);
}

void BlobFiles::add_link(const std::string& path) const {
  if (!links_.empty())
    std::ignore = ::link(path.c_str(), (links_ + path.substr(folder_.size())).c_str());
}

// Two threads may write one blob at once, but only ever the same bytes.
Status BlobFiles::put_in_file(const BlobName& name, std::string_view bytes) const {
  const std::string path = path_of(name);
  const auto file = open_file(path, O_WRONLY | O_CREAT);
  AHEAD_TRY(file);
  add_link(path);
  if (const Status written = write_all(file->get(), bytes); !written) {
    return Error{written.error().code, path + ": " + written.error().message};
  }
  if (::ftruncate(file->get(), std::ssize(bytes)) != 0 || ::fdatasync(file->get()) != 0) {
    return system_error(path);
  }
  return sync_path(folder_);
}

Result<std::string> BlobFiles::get(const BlobName& name) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Slot> slot = find(name);
  lock.unlock();
  if (slot) {
    if (auto bytes = slot->pack->read_unwritten(slot->offset, slot->size)) return std::move(*bytes);
    auto bytes = read_pack(slot->pack->path(), slot->offset, slot->size);
    if (bytes && name_for(name.last, *bytes) == name) return bytes;
    note_bad(name, slot);
    const std::lock_guard listing(listing_);
    earlier_.reset();  // the read may work next time, and this may be the last copy
  }
  if (auto bytes = get_from_file(name); bytes || bytes.error().code != ENOENT) return bytes;
  return get_from_earlier_pack(name);
}

Result<std::string> BlobFiles::get_from_file(const BlobName& name) const {
  const auto file = open_file(path_of(name), O_RDONLY);
  AHEAD_TRY(file);
  std::string bytes(std::clamp<off_t>(::lseek(file->get(), 0, SEEK_END), 0, kBlobBytes), '\0');
  if (::pread(file->get(), bytes.data(), bytes.size(), 0) < 0 ||
      name_for(name.last, bytes) != name) {
    return Error{ENOENT, path_of(name) + " is damaged or half written"};
  }
  return bytes;
}

Result<std::string> BlobFiles::get_from_earlier_pack(const BlobName& name) {
  const std::lock_guard listing(listing_);
  if (!earlier_) {
    const auto names = list_folder(folder_);
    AHEAD_TRY(names);
    earlier_.emplace(names->begin(), names->end());
  }
  const std::string stem = path_of(name).substr(folder_.size() + 1) + ".";
  for (auto at = earlier_->lower_bound(stem); at != earlier_->end() && at->starts_with(stem);
       ++at) {
    const Note note = note_in(*at).value_or(Note{});
    auto bytes = read_pack(folder_ + "/" + pack_name(note.pack), note.offset, note.size);
    if (bytes && name_for(name.last, *bytes) == name) return bytes;
  }
  return Error{ENOENT, path_of(name) + " is missing, damaged or half written"};
}

std::vector<Stretch> BlobFiles::note_committed(std::span<const BlobName> names, Position first,
                                               std::span<const std::string> entries) {
  std::vector<std::shared_ptr<const Slot>> slots;
  for (const std::lock_guard lock(mutex_); const BlobName& name : names) {
    if (const auto& slot = slots.emplace_back(find(name))) slot->pack->note_committed(slot->offset);
  }
  std::vector<Stretch> stretches;
  if (slots.empty()) return stretches;
  size_t at = encode(entries.size()).size();
  for (const std::string& entry : entries) {
    at += encode(entry.size()).size();
    for (size_t from = 0, size = 0; from < entry.size(); from += size, at += size) {
      size = std::min(entry.size() - from, kBlobBytes - at % kBlobBytes);
      const auto& slot = slots.at(at / kBlobBytes);
      if (!slot) continue;
      AHEAD_CHECK(at % kBlobBytes + size <= slot->size);
      stretches.push_back({first, from, size, slot->pack, slot->offset + at % kBlobBytes});
    }
    first++;
  }
  // A mistake in these offsets would be the same on every server, so no peer could mend it.
  AHEAD_CHECK(!slots.back() || at == (slots.size() - 1) * kBlobBytes + slots.back()->size);
  return stretches;
}

void BlobFiles::sweep(Position trimmed) {
  const auto names = list_folder(folder_);
  if (!names) return;
  std::set<PackId> needed;
  std::set<std::shared_ptr<Pack>> left;
  {
    const std::lock_guard lock(mutex_);
    trimmed_ = trimmed;
    std::erase_if(packed_, [&](const auto& entry) {
      const std::shared_ptr<const Slot>& slot = entry.second.slot;
      if (entry.first.first > trimmed || slot.use_count() > 1) {
        needed.insert(slot->pack->id());
        return false;
      }
      // Its commit was cut short. The store gets rid of those bytes once the pack is finished.
      if (!slot->pack->is_committed(slot->offset)) slot->pack->seal();
      left.insert(slot->pack);
      return true;
    });
    for (const std::shared_ptr<Pack>& pack : left) {
      if (!needed.contains(pack->id())) pack->release();
    }
  }
  for (const std::string& name : *names) {
    if (pack_named(name)) continue;
    if (std::strtoull(name.c_str(), nullptr, 10) <= trimmed) {
      ::unlink((folder_ + "/" + name).c_str());
    } else if (const auto note = note_in(name)) {
      needed.insert(note->pack);
    }
  }
  for (const std::string& name : *names) {
    if (const auto pack = pack_named(name); pack && !needed.contains(*pack))
      ::unlink((folder_ + "/" + name).c_str());
  }
}

std::string BlobFiles::path_of(const BlobName& name) const {
  return concat(folder_, "/", name.last, "-", std::hex, name.hash[0], name.hash[1]);
}

}  // namespace ahead::server::cluster
