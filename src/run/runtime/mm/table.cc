#include "run/runtime/mm/table.h"

#include <cstring>

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/other_processes.h"

namespace ahead::run {
namespace {

constexpr size_t kHugePage = 2 * kMiB;
// One call adds a mapping, or moves one, and splits others at both ends of up to two ranges.
constexpr size_t kEntriesForOneCall = 8;

constexpr size_t kWideMapping = kArenaBytes / 4;

char* reserve_in_wide_arena(size_t length) {
  for (uintptr_t at = 0; length <= kWideArenaBytes - at; at += kWideMapping) {
    const long result = sys(SYS_mmap, kWideArena + at, length, PROT_NONE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    if (result != -EEXIST) return result < 0 ? nullptr : reinterpret_cast<char*>(result);
  }
  return nullptr;
}

}  // namespace

void UntrackedNames::add(const MappedName& name) {
  count -= std::ranges::remove_if(all(), [&](const MappedName& old) {
             return name.start <= old.start && old.end <= name.end;
           }).size();
  if (count < std::size(entries)) entries[count++] = name;
}

void UntrackedNames::hide(char* start, size_t length) {
  const auto overlaps = [&](const MappedName& old) {
    return old.start < start + length && start < old.end;
  };
  if (std::ranges::any_of(all(), overlaps)) add({.start = start, .end = start + length});
}

// The entries are left as the kernel has zeroed them, so only those in use take memory.
MappingTable* MappingTable::with_room() {
  MappingTable*& table = program().mappings;
  if (!table) {
    const long memory = sys(SYS_mmap, kArena - kGiB, sizeof(MappingTable), PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory < 0) return nullptr;
    table = reinterpret_cast<MappingTable*>(memory);
    table->next_place_ = kArena;
  }
  return table->count_ + kEntriesForOneCall <= kMaxMappings ? table : nullptr;
}

InoTable MappingTable::ino_table() {
  const auto* any = reinterpret_cast<const MappingTable*>(kArena);
  return {reinterpret_cast<uintptr_t>(&any->count_) - kArena,
          reinterpret_cast<uintptr_t>(&any->entries_[0].ino) - kArena, sizeof(Mapping),
          reinterpret_cast<uintptr_t>(&any->entries_[0].may_write) - kArena, 1};
}

std::span<Mapping> MappingTable::overlapping(const void* start, size_t length) {
  const auto from = reinterpret_cast<uintptr_t>(start), to = from + std::min(length, ~from);
  const std::span<Mapping> entries = all();
  const auto first = std::ranges::partition_point(
      entries, [&](const Mapping& one) { return reinterpret_cast<uintptr_t>(one.end()) <= from; });
  const auto last = std::partition_point(first, entries.end(), [&](const Mapping& one) {
    return length > 0 && reinterpret_cast<uintptr_t>(one.start) < to;
  });
  return {first, last};
}

void MappingTable::split_at(char* address) {
  const std::span<Mapping> found = overlapping(address, 1);
  if (found.empty() || found[0].start == address) return;
  Mapping rest = found[0];
  found[0].length = address - rest.start;
  rest.start = address;
  rest.length -= found[0].length;
  rest.offset += found[0].length;
  insert(rest);
}

std::span<Mapping> MappingTable::split_out(char* start, size_t length) {
  split_at(start);
  split_at(start + length);
  return overlapping(start, length);
}

void MappingTable::insert(const Mapping& mapping) {
  const std::span<Mapping> in_the_way = overlapping(mapping.start, mapping.length);
  AHEAD_CHECK(in_the_way.empty() && count_ < kMaxMappings && mapping.length % kPage == 0);
  Mapping* const place = in_the_way.data();
  memmove(place + 1, place, (entries_ + count_++ - place) * sizeof(Mapping));
  *place = mapping;
  open_descriptors += mapping.fd >= 0;
  if (mapping.is_shared) writes_followed = 0, summarise();
}

void MappingTable::erase(std::span<Mapping> entries) {
  const bool any_shared = std::ranges::any_of(entries, &Mapping::is_shared);
  for (const Mapping& mapping : entries) open_descriptors -= mapping.fd >= 0;
  Mapping* const rest = entries.data() + entries.size();
  memmove(entries.data(), rest, (entries_ + count_ - rest) * sizeof(Mapping));
  count_ -= entries.size();
  if (any_shared) summarise();
}

void MappingTable::summarise() {
  using enum Mapping::State;
  if (summary.has_logged_files) looks.forget_uses();
  summary = {};
  program().sees_outsiders = program().maps_temporaries = program().maps_jobs_memory = false;
  for (Mapping& one : all()) {
    one.was_writable |= (one.protection & PROT_WRITE) != 0;
    if (one.is_on_mount() && one.was_writable) {
      summary.may_have_stores = true;
      job().stored_files.add(one.ino);
    }
    program().maps_jobs_memory |= (one.region && !one.is_claimed()) || one.is_on_mount();
    summary.has_claimed_files |= one.is_claimed();
    summary.has_real_share_files |= one.is_on_mount();
    summary.has_real_local_files |= one.state == real && one.is_of_local_file();
    program().sees_outsiders |= !one.is_guarded() && one.shows_outsiders();
    program().maps_temporaries |=
        !one.is_guarded() && one.state == Mapping::State::real && one.is_temporary;
    summary.has_logged_files |= one.logged_as != 0;
    if (one.logged_as) looks.note_use(one.logged_as);
    if (!one.is_guarded()) continue;
    summary.is_guarded = true;
    summary.shows_stores |= one.shows_stores() && one.access == Access::write;
    summary.must_stay_open |= one.must_stay_open;
    summary.has_closed |= one.access != Access::write;
  }
  program().logs_loads = summary.has_logged_files;
  program().shares_memory =
      summary.is_guarded || summary.has_real_share_files || summary.has_claimed_files;
  actor().mount_of_stores = summary.may_have_stores ? mount : Process::kNoMount;
}

// Addresses rise and then start again, so an entry is nearly always added at the table's end.
char* MappingTable::reserve(size_t length) {
  if (length >= kWideMapping) return reserve_in_wide_arena(length);
  const size_t alignment = length >= kHugePage ? kHugePage : kPage;
  // The table does not list what a program has put here by an address of its own choice.
  for (int restarts = 0, collisions = 0; length < kArenaBytes && restarts < 2 && collisions < 64;) {
    next_place_ = (next_place_ + alignment - 1) / alignment * alignment;
    auto* const place = reinterpret_cast<char*>(next_place_);
    if (next_place_ + length > kArena + kArenaBytes) {
      next_place_ = kArena;
      restarts++;
    } else if (const std::span<Mapping> taken = overlapping(place, length); !taken.empty()) {
      next_place_ = reinterpret_cast<uintptr_t>(taken.back().end());
    } else {
      const long result = sys(SYS_mmap, place, length, PROT_NONE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
      if (result != -EEXIST) return result < 0 ? nullptr : (next_place_ += length, place);
      next_place_ += kPage << std::min(collisions++, 18);
    }
  }
  return nullptr;
}

long copy_mapped_names(const ProcName& owner, LongText& names) {
  const auto copy = [&](uintptr_t address, auto& value) {
    return copy_tables_of(owner, address, &value, sizeof value);
  };
  const auto add = [&](const MappedName& name) {
    return names.add({reinterpret_cast<const char*>(&name), sizeof name});
  };
  MappingTable* table = program().borrows_memory ? program().parents_mappings : program().mappings;
  if (owner.pid != process().pid) AHEAD_PASS(copy(job().open_file_places.mappings_at, table));
  if (!table) return 0;
  size_t count;
  AHEAD_PASS(copy(as_word(&table->untracked.count), count));
  for (size_t i = 0; i < std::min(count, std::size(table->untracked.entries)); i++) {
    MappedName name;
    AHEAD_PASS(copy(as_word(&table->untracked.entries[i]), name) ?: add(name));
  }
  const InoTable places = MappingTable::ino_table();
  const uintptr_t first = as_word(table) + places.first_at - offsetof(Mapping, ino);
  AHEAD_PASS(copy(as_word(table) + places.count_at, count));
  for (size_t i = 0; i < std::min<size_t>(count, kMaxMappings); i++) {
    Mapping mapping;
    AHEAD_PASS(copy(first + i * sizeof mapping, mapping));
    MappedName name{mapping.start, mapping.end(), mapping.offset, mapping.opened_as, mapping.id};
    if (mapping.is_claimed())
      name.claimed_protection = mapping.protection & (PROT_READ | PROT_WRITE);
    AHEAD_PASS(add(name));
  }
  return 0;
}

}  // namespace ahead::run
