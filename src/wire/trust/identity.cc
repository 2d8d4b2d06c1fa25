#include "wire/trust/identity.h"

#include <grp.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "base/log.h"

namespace ahead::inline wire {

std::string format_identity(const Identity& user) {
  std::string text = concat(user.uid, ":", user.gid);
  for (uint32_t i = 0; i < user.group_count; i++) text += concat(":", user.groups[i]);
  return text;
}

Result<Identity> parse_identity(std::string_view text) {
  const Error malformed{EINVAL, concat("'", text, "' is not UID:GID, with up to ", kMaxGroups,
                                       " further :GROUP numbers")};
  std::vector<uint32_t> numbers;
  for (const char *at = text.data(), *end = at + text.size();; at++) {
    const auto [rest, error] = std::from_chars(at, end, numbers.emplace_back());
    if (error != std::errc{} || (rest != end && *rest != ':')) return malformed;
    if ((at = rest) == end) break;
  }
  if (numbers.size() < 2 || numbers.size() > 2 + kMaxGroups) return malformed;
  Identity user{numbers[0], numbers[1], static_cast<uint32_t>(numbers.size() - 2)};
  std::copy(numbers.begin() + 2, numbers.end(), user.groups.begin());
  return user;
}

Result<Account> look_up_account(uint32_t uid) {
  std::vector<char> strings(64 * kKiB);
  passwd entry{}, *found = nullptr;
  const auto find = [&]() -> Status {
    ::getpwuid_r(uid, &entry, strings.data(), strings.size(), &found);
    if (found) return {};
    return Error{ENOENT, concat("the directory of users is down, or does not know uid ", uid)};
  };
  AHEAD_TRY(find());
  Account account{entry.pw_name, {uid, entry.pw_gid}};
  Identity& user = account.user;
  int count = kMaxGroups;
  if (::getgrouplist(entry.pw_name, user.gid, user.groups.data(), &count) < 0) {
    return Error{E2BIG,
                 concat(account.name, " is in ", count, " groups, and only ", kMaxGroups, " fit")};
  }
  user.group_count = count;
  std::sort(user.groups.begin(), user.groups.begin() + count);
  // getgrouplist() says nothing if the directory has just gone down, and leaves its groups out.
  AHEAD_TRY(find());
  return account;
}

Result<Identity> look_up_identity(const std::string& name) {
  const passwd* entry = ::getpwnam(name.c_str());
  if (!entry) return Error{ENOENT, "this machine knows no user named " + name};
  return Identity{entry->pw_uid, entry->pw_gid};
}

Identity own_identity() {
  std::vector<gid_t> groups(::getgroups(0, nullptr));
  const size_t count = ::getgroups(static_cast<int>(groups.size()), groups.data());
  Identity user{::geteuid(), ::getegid(), static_cast<uint32_t>(std::min(count, kMaxGroups))};
  std::copy_n(groups.begin(), user.group_count, user.groups.begin());
  return user;
}

}  // namespace ahead::inline wire
