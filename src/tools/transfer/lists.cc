#include "tools/transfer/lists.h"

#include <algorithm>

namespace ahead::tools {
namespace {

// Those for anybody but the owner, with the mask applied.
std::vector<ListEntry> effective_entries(std::string_view list) {
  const uint32_t mask = mode_of_list(list) >> 3 & S_IRWXO;
  std::vector<ListEntry> entries = entries_of(list);
  std::erase_if(entries, [&](const ListEntry& entry) {
    return entry.tag == ACL_USER_OBJ || entry.tag == ACL_MASK || (entry.is_named() && mask == 0);
  });
  for (ListEntry& entry : entries) entry.rights &= entry.tag == ACL_OTHER ? S_IRWXO : mask;
  return entries;
}

const ListEntry* find_like(const ListEntry& entry, const std::vector<ListEntry>& entries) {
  const auto found = std::ranges::find_if(entries, [&](const ListEntry& other) {
    return other.tag == entry.tag && other.id == entry.id;
  });
  return found == entries.end() ? nullptr : &*found;
}

// What all who fall under that entry of `after` may do by `before`. Whoever is named in only one of
// the two may fall under any entry of the other.
uint16_t earlier_rights(const ListEntry& entry, const std::vector<ListEntry>& before,
                        const std::vector<ListEntry>& after) {
  uint16_t rights = S_IRWXO;
  for (const ListEntry& old : before) {
    const bool are_same_people = old.tag == entry.tag && old.id == entry.id;
    if (are_same_people || !find_like(entry, before) || !find_like(old, after))
      rights &= old.rights;
  }
  return rights;
}

}  // namespace

std::string list_of(const std::vector<ListEntry>& entries) {
  std::string list(kListHeader);
  list.resize(list.size() + entries.size() * sizeof(ListEntry));
  for (size_t i = 0; i < entries.size(); i++) set_entry_at(list, i, entries[i]);
  return list;
}

std::vector<ListEntry> entries_of(std::string_view list) {
  std::vector<ListEntry> entries(count_entries(list));
  for (size_t i = 0; i < entries.size(); i++) entries[i] = entry_at(list, i);
  return entries;
}

std::string list_under(uint32_t mode, std::string_view extended) {
  std::string list = extended.empty() ? list_of({{ACL_USER_OBJ}, {ACL_GROUP_OBJ}, {ACL_OTHER}})
                                      : std::string(extended);
  give_mode(list, mode);
  return list;
}

bool may_grant_more(std::string_view wanted, std::string_view has) {
  const std::vector<ListEntry> before = effective_entries(has), after = effective_entries(wanted);
  return std::ranges::any_of(after, [&](const ListEntry& entry) {
    return (entry.rights & ~earlier_rights(entry, before, after)) != 0;
  });
}

std::string granting_no_more(std::string_view wanted, std::string_view has) {
  const std::vector<ListEntry> before = effective_entries(has), after = effective_entries(wanted);
  std::vector<ListEntry> entries = entries_of(wanted);
  for (ListEntry& entry : entries) {
    if (find_like(entry, after)) entry.rights &= earlier_rights(entry, before, after);
  }
  return list_of(entries);
}

std::string for_another_group(std::string_view list) {
  uint16_t least = S_IRWXO, of_group = 0;
  for (const ListEntry& entry : effective_entries(list)) {
    if (entry.tag != ACL_USER) least &= entry.rights;
    if (entry.tag == ACL_GROUP_OBJ) of_group = entry.rights;
  }
  std::vector<ListEntry> entries = entries_of(list);
  for (ListEntry& entry : entries) {
    if (entry.tag == ACL_GROUP_OBJ) entry.rights = least;
    if (entry.tag == ACL_OTHER) entry.rights &= of_group;
  }
  return list_of(entries);
}

}  // namespace ahead::tools
