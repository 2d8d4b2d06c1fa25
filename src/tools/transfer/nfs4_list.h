// A filer's NFSv4 access list (RFC 7530, section 6), as POSIX lists that grant nobody more.
//
// NFSv4 goes through its entries in order, and the first that matches a user and mentions a right
// decides that right. POSIX picks one class for the user instead. Who is in which group may change,
// so each class gets what any of its members is sure of: an entry that allows counts only if it
// matches all of them, and one that denies counts if it could match any.
#pragma once

#include <map>

#include "base/result.h"
#include "wire/protocol/access_lists.h"

namespace ahead::tools {

inline constexpr std::string_view kNfs4ListXattr = "system.nfs4_acl";

struct ConvertedLists {
  AccessLists lists;              // `access` may be there without being extended
  std::vector<std::string> lost;  // such as "user 1001 may lose -w-"
};

// The domain of this machine's users, as its NFS client has it.
std::string nfs4_domain();

// This machine's users and groups, by the names that entries give them.
class LocalNames {
 public:
  explicit LocalNames(std::string domain) : domain_(std::move(domain)) {}

  // For a name such as "bob@example.com" or "1001".
  std::optional<uint32_t> id_of(const std::string& name, bool is_group);

 private:
  std::string domain_;
  std::map<std::pair<std::string, bool>, std::optional<uint32_t>> ids_;
};

// `xdr` is the value of the file's attribute. Fails if that is malformed.
Result<ConvertedLists> convert_nfs4_list(std::string_view xdr, const Inode& file,
                                         LocalNames& names);

}  // namespace ahead::tools
