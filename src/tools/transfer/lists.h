// What an import or export needs of access lists, beyond the rules in fs/access_list.h.
#pragma once

#include <vector>

#include "wire/protocol/access_lists.h"

namespace ahead::tools {

// The entries are in the order that Linux wants.
std::string list_of(const std::vector<ListEntry>& entries);
std::vector<ListEntry> entries_of(std::string_view list);

// The access list of a file with this mode, even if it has no extended one.
std::string list_under(uint32_t mode, std::string_view extended);

// False only if `wanted` gives nobody but the owner a right that `has` does not.
bool may_grant_more(std::string_view wanted, std::string_view has);
// `wanted`, without any such right.
std::string granting_no_more(std::string_view wanted, std::string_view has);

// For a file that cannot keep its group. Neither that group nor the new one gains by it.
std::string for_another_group(std::string_view list);

}  // namespace ahead::tools
