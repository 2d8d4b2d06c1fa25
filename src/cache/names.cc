// The part of the index that holds folders' names.
#include <algorithm>

#include "cache/index.h"

namespace ahead {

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
  names.latest = like->latest;
  return ref;
}

Ref Index::new_entry(const NameFact& name) {
  AHEAD_CHECK(name.name.size() <= kMaxName);
  const ListedName entry{name.ino, name.type, static_cast<uint8_t>(name.name.size())};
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

// The caller has made the listing inexact.
void Index::set_name(Node& folder, const NameFact& name) {
  set_home(name.ino, folder.inode.ino);
  const Ref names = folder.below;
  const Probe found = probe_name(base_, names, name.name);
  const uint64_t held = uint64_t{tag_of(name.name)} << 32 | new_entry(name);
  at<Slot>(found.slot).store(held, std::memory_order_release);
  Table& table = at<NameTable>(names).table;
  if (found.record || ++table.count < table.capacity - table.capacity / 4 - 1) return;

  std::vector<Ref> kept;
  for_each(base_, names + kNamesTable, [&](Ref ref) {
    if (at<ListedName>(ref).ino != Ino::none || !at<NameTable>(names).whole) kept.push_back(ref);
  });
  const Ref larger = new_names(kept.size() * 3 / 2 + 4, &at<NameTable>(names));
  for (const Ref ref : kept) place(larger + kNamesTable, tag_of(at<ListedName>(ref).name()), ref);
  folder.below.store(larger, std::memory_order_release);
}

// Readers are not shown a listing that is known to be out of date.
void Index::set_listed(Node& folder, std::optional<Version> version) {
  NameTable& names = at<NameTable>(folder.below);
  names.listed = version ? *version + 1 : 0;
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
  if (old && at<NameTable>(old).listed > version) return true;
  // Changes made since this listing was read may have overtaken it.
  const bool overtaken = old && at<NameTable>(old).latest > version;
  if (overtaken && at<NameTable>(old).whole) return true;

  const Ref ref =
      new_names(listing.size() + (overtaken ? at<NameTable>(old).table.count : 0) + 1, {});
  const auto add = [&](const NameFact& name) {
    if (probe_name(base_, ref, name.name).record) return;
    place(ref + kNamesTable, tag_of(name.name), new_entry(name));
  };
  if (overtaken) {
    for_each(base_, old + kNamesTable, [&](Ref entry) {
      const ListedName& newer = at<ListedName>(entry);
      add({newer.name(), newer.ino, newer.type});
    });
  }
  std::ranges::for_each(listing, add);
  at<NameTable>(ref).whole = true;
  at<NameTable>(ref).latest = overtaken ? at<NameTable>(old).latest : version;
  found->below.store(ref, std::memory_order_release);
  if (!overtaken) set_listed(*found, version);
  return true;
}

void Index::put_name(Ino folder, Version version, const NameFact& name) {
  make_room();
  Node* found = node(folder);
  if (!found || !found->inode.is_folder()) return;
  if (!found->below) found->below = new_names(4, {});
  NameTable& names = at<NameTable>(found->below);
  if (names.listed > version) return;
  const Ref entry = probe_name(base_, found->below, name.name).record;
  const Ino known = entry ? at<ListedName>(entry).ino : names.whole ? Ino::none : kUnknown;
  const bool superseded = entry && known != kUnknown && names.latest > version;
  if (known == name.ino || superseded) return;
  names.latest = std::max(names.latest, version);
  set_listed(*found, std::nullopt);
  set_name(*found, name);
}

void Index::change_names(Ino folder, Version from, Version to, std::span<const NameFact> changes) {
  make_room();
  const Ref names = names_of(folder);
  const uint64_t listed = names ? at<NameTable>(names).listed : 0;
  if (listed <= from || listed > to) {
    for (const NameFact& change : changes) put_name(folder, to, change);
    return;
  }
  Node& found = *node(folder);
  at<NameTable>(names).latest = to;
  set_listed(found, std::nullopt);
  for (const NameFact& change : changes) set_name(found, change);
  set_listed(found, to);
}

void Index::forget_name(Ino folder, std::string_view name) {
  make_room();
  if (!names_of(folder) || name.size() > kMaxName) return;
  set_listed(*node(folder), std::nullopt);
  set_name(*node(folder), {name, kUnknown});
}

void Index::forget_listing(Ino folder) {
  if (names_of(folder)) set_listed(*node(folder), std::nullopt);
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

}  // namespace ahead
