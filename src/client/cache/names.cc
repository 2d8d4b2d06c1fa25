// The part of the index that holds folders' names.
#include <algorithm>
#include <ranges>

#include "client/cache/index.h"

namespace ahead::client {

using namespace layout;

namespace {

constexpr size_t kBytesPerName = 64;  // a typical entry with its share of the table

}  // namespace

Ref Index::names_of(Ino folder) const {
  const Node* found = node(folder);
  return found && found->inode.is_folder() ? found->below.load() : 0;
}

Ref Index::new_names(size_t count, const NameTable* like) {
  const Ref ref = new_table(offsetof(NameTable, table), count);
  if (!like) return ref;
  NameTable& names = at<NameTable>(ref);
  names.exact = like->exact.load();
  names.whole = like->whole.load();
  names.listed = like->listed;
  names.floor = like->floor;
  return ref;
}

Ref Index::new_entry(const NameFact& name, Version seen_at) {
  AHEAD_CHECK(name.name.size() <= kMaxName);
  const ListedName entry{name.ino, name.type, static_cast<uint8_t>(name.name.size()), seen_at};
  const Ref ref = allocate(entry.bytes());
  at<ListedName>(ref) = entry;
  name.name.copy(&at<char>(ref) + sizeof entry, entry.length);
  return ref;
}

void Index::set_home(Ino ino, Ino folder) {
  if (Node* found = node(ino)) found->home = folder;
}

Ino Index::home_of(Ino ino) const {
  const Node* found = node(ino);
  return !found ? Ino::none : found->inode.is_folder() ? found->inode.parent : found->home;
}

std::vector<SignedHandle> Index::handles_for(Ino ino) const {
  std::vector<SignedHandle> handles;
  // A stale cache can hold a cycle.
  for (size_t depth = 0; depth < kMaxPath && ino != Ino::root; depth++) {
    const Node* found = node(ino);
    if (const auto kept = kept_handles_.find(ino);
        kept != kept_handles_.end() &&
        (!found || found->inode.version < kept->second.first.version)) {
      handles.push_back(kept->second.first);
      ino = kept->second.second;
    } else if (found) {
      const Inode& inode = found->inode;
      if (inode.signature != 0) handles.push_back({ino, inode.version, inode.signature});
      const Ino home = home_of(ino);  // which a fetch by number does not tell
      ino = home == Ino::none && kept != kept_handles_.end() ? kept->second.second : home;
    } else {
      break;
    }
  }
  return handles;
}

void Index::keep_handle(const SignedHandle& handle, Ino home) {
  // No more than an index has inodes.
  if (kept_handles_.size() < live_limit_ / sizeof(Node)) kept_handles_[handle.ino] = {handle, home};
}

// What the name leads to, and the latest version at which that is known to have been so.
ListedName Index::known(Ref names, std::string_view name) const {
  const NameTable& table = at<NameTable>(names);
  const Ref ref = probe_name(base_, names, name).record;
  ListedName entry = ref ? at<ListedName>(ref) : ListedName{table.whole ? Ino::none : kUnknown};
  entry.seen_at = std::max<Version>(entry.seen_at, table.floor);
  return entry;
}

// If that changes the listing, the caller has made it inexact.
void Index::set_name(Node& folder, const NameFact& name, Version seen_at) {
  set_home(name.ino, folder.inode.ino);
  const Ref names = folder.below;
  const Probe found = probe_name(base_, names, name.name);
  const uint64_t held = uint64_t{tag_of(name.name)} << 32 | new_entry(name, seen_at);
  at<Slot>(found.slot).store(held, std::memory_order_release);
  Table& table = at<NameTable>(names).table;
  if (found.record || ++table.count < table.capacity - table.capacity / 4 - 1) return;

  std::vector<Ref> kept;
  for_each(base_, names + kNamesTable, [&](Ref ref) {
    if (matters(at<NameTable>(names), at<ListedName>(ref))) kept.push_back(ref);
  });
  const Ref larger = new_names(kept.size() * 3 / 2 + 4, &at<NameTable>(names));
  for (const Ref ref : kept) place(larger + kNamesTable, tag_of(at<ListedName>(ref).name()), ref);
  folder.below.store(larger, std::memory_order_release);
}

// Readers are not shown a listing that is known to be out of date.
void Index::set_listed(Node& folder, std::optional<Version> version) {
  NameTable& names = at<NameTable>(folder.below);
  names.listed = version ? *version + 1 : 0;
  names.floor = version.value_or(names.floor);
  names.exact = names.listed > folder.inode.content_version ? names.listed : 0;
  std::atomic_thread_fence(std::memory_order_release);
}

bool Index::put_listing(Ino folder, Version version, std::span<const NameFact> listing) {
  if (listing.size() * kBytesPerName > live_limit_ / 2) return false;
  make_room();
  Node* found = node(folder);
  if (!found || !found->inode.is_folder()) return true;
  for (const NameFact& name : listing) set_home(name.ino, folder);
  const Ref old = found->below;
  if (old && (at<NameTable>(old).listed > version || at<NameTable>(old).floor > version))
    return true;

  // News of single names may have overtaken the listing.
  std::vector<Ref> newer;
  if (old) {
    for_each(base_, old + kNamesTable, [&](Ref entry) {
      if (at<ListedName>(entry).seen_at > version) newer.push_back(entry);
    });
  }
  const Ref names = new_names(listing.size() + newer.size() + 1, {});
  at<NameTable>(names).whole = true;
  at<NameTable>(names).floor = version;
  size_t newer_present = 0;
  for (const Ref entry : newer) {
    place(names + kNamesTable, tag_of(at<ListedName>(entry).name()), entry);
    newer_present += at<ListedName>(entry).ino != Ino::none;
  }
  bool exact = true;
  for (const NameFact& name : listing) {
    if (const Ref entry = probe_name(base_, names, name.name).record) {
      exact &= at<ListedName>(entry).ino == name.ino;
      newer_present -= name.ino != Ino::none;
    } else {
      place(names + kNamesTable, tag_of(name.name), new_entry(name, version));
    }
  }
  found->below.store(names, std::memory_order_release);
  if (exact && newer_present == 0) set_listed(*found, version);
  return true;
}

void Index::put_name(Ino folder, Version version, const NameFact& name) {
  make_room();
  Node* found = node(folder);
  if (!found || !found->inode.is_folder()) return;
  if (!found->below) found->below = new_names(4, {});
  const ListedName old = known(found->below, name.name);
  if (old.seen_at > version || (old.seen_at == version && old.ino != kUnknown)) return;
  if (old.ino != name.ino) set_listed(*found, std::nullopt);
  set_name(*found, name, version);
}

void Index::change_names(Ino folder, Version from, Version to, std::span<const NameFact> changes) {
  make_room();
  const Ref names = names_of(folder);
  const uint64_t listed = names ? at<NameTable>(names).listed : 0;
  const auto overtaken = [&](const NameFact& change) {
    const ListedName old = known(names, change.name);
    return old.seen_at > to && old.ino != change.ino;
  };
  if (listed <= from || listed > to || std::ranges::any_of(changes, overtaken)) {
    // A name may be there more than once, and the last counts.
    for (const NameFact& change : changes | std::views::reverse) put_name(folder, to, change);
    return;
  }
  Node& found = *node(folder);
  set_listed(found, std::nullopt);
  for (const NameFact& change : changes) {
    set_name(found, change, std::max<Version>(to, known(found.below, change.name).seen_at));
  }
  set_listed(found, to);
}

void Index::forget_name(Ino folder, std::string_view name) {
  make_room();
  const Ref names = names_of(folder);
  if (!names || name.size() > kMaxName) return;
  set_listed(*node(folder), std::nullopt);
  set_name(*node(folder), {name, kUnknown}, known(names, name).seen_at);
}

void Index::forget_listing(Ino folder) {
  if (names_of(folder)) set_listed(*node(folder), std::nullopt);
}

void Index::forget_names_before(Ino folder, Version version) {
  make_room();
  const Ref old = names_of(folder);
  if (!old || at<NameTable>(old).floor >= version) return;
  std::vector<Ref> kept;
  for_each(base_, old + kNamesTable, [&](Ref entry) {
    if (at<ListedName>(entry).seen_at >= version) kept.push_back(entry);
  });
  const Ref names = new_names(kept.size() + 4, {});
  at<NameTable>(names).floor = at<NameTable>(old).floor;
  for (const Ref ref : kept) place(names + kNamesTable, tag_of(at<ListedName>(ref).name()), ref);
  node(folder)->below.store(names, std::memory_order_release);
}

std::optional<Version> Index::listed_version(Ino folder) const {
  const Ref names = names_of(folder);
  const uint64_t exact = names ? at<NameTable>(names).exact.load() : 0;
  return exact ? std::optional(exact - 1) : std::nullopt;
}

bool Index::was_listed(Ino folder) const {
  const Ref names = names_of(folder);
  return names && at<NameTable>(names).whole;
}

std::vector<Ino> Index::folders_with_names() const {
  std::vector<Ino> folders;
  for_each(base_, roots().groups, [&](Ref group) {
    for (const Ref ref : at<Group>(group).nodes) {
      const Inode& inode = at<Node>(ref).inode;
      if (ref && inode.is_folder() && inode.links > 0 && at<Node>(ref).below) {
        folders.push_back(inode.ino);
      }
    }
  });
  return folders;
}

}  // namespace ahead::client
