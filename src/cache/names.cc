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

Ref Index::new_names(size_t count, const Names* like) {
  const Ref ref = new_table(offsetof(Names, table), count);
  if (!like) return ref;
  Names& names = at<Names>(ref);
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

// The caller has made the listing inexact.
void Index::set_name(Node& folder, const NameFact& name) {
  const Ref names = folder.below;
  const Probe found = probe_name(base_, names, name.name);
  const uint64_t held = uint64_t{tag_of(name.name)} << 32 | new_entry(name);
  at<Slot>(found.slot).store(held, std::memory_order_release);
  Table& table = at<Names>(names).table;
  if (found.record || ++table.count < table.capacity - table.capacity / 4 - 1) return;

  std::vector<Ref> kept;
  for_each(base_, names + kNamesTable, [&](Ref ref) {
    if (at<ListedName>(ref).ino != Ino::none || !at<Names>(names).whole) kept.push_back(ref);
  });
  const Ref larger = new_names(kept.size() * 3 / 2 + 4, &at<Names>(names));
  for (const Ref ref : kept) place(larger + kNamesTable, tag_of(at<ListedName>(ref).name()), ref);
  folder.below.store(larger, std::memory_order_release);
}

// Readers are not shown a listing that is known to be out of date.
void Index::set_listed(Node& folder, std::optional<Version> version) {
  Names& names = at<Names>(folder.below);
  names.listed = version ? *version + 1 : 0;
  names.exact = names.listed > folder.inode.content_version ? names.listed : 0;
  std::atomic_thread_fence(std::memory_order_release);
}

bool Index::put_listing(Ino folder, Version version, std::span<const NameFact> listing) {
  if (listing.size() * kBytesPerName > live_limit_ / 2) return false;
  make_room();
  Node* found = node(folder);
  if (!found || !found->inode.is_folder()) return true;
  const Ref old = found->below;
  if (old && at<Names>(old).listed > version) return true;
  // Changes made since this listing was read may have overtaken it.
  const bool overtaken = old && at<Names>(old).latest > version;
  if (overtaken && at<Names>(old).whole) return true;

  const Ref ref = new_names(listing.size() + (overtaken ? at<Names>(old).table.count : 0) + 1, {});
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
  at<Names>(ref).whole = true;
  at<Names>(ref).latest = overtaken ? at<Names>(old).latest : version;
  found->below.store(ref, std::memory_order_release);
  if (!overtaken) set_listed(*found, version);
  return true;
}

void Index::put_name(Ino folder, Version version, const NameFact& name) {
  make_room();
  Node* found = node(folder);
  if (!found || !found->inode.is_folder()) return;
  if (!found->below) found->below = new_names(4, {});
  Names& names = at<Names>(found->below);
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
  if (!names || at<Names>(names).listed != from + 1) {
    for (const NameFact& change : changes) put_name(folder, to, change);
    return;
  }
  Node& found = *node(folder);
  at<Names>(names).latest = to;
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
  const uint64_t exact = names ? at<Names>(names).exact.load() : 0;
  return exact ? std::optional(exact - 1) : std::nullopt;
}

}  // namespace ahead
