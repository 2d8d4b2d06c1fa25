// getgrouplist() drops the status that each NSS module gives it, so this asks the modules itself.
#include "server/frontend/whole_account.h"

#include <dlfcn.h>
#include <nss.h>
#include <pwd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <set>
#include <vector>

#include "base/log.h"

namespace ahead::server {
namespace {

using FindUser = nss_status(uid_t, passwd*, char*, size_t, int*);
using AddGroups = nss_status(const char*, gid_t, long*, long*, gid_t**, long, int*);

// The words after that database's name, such as "files", "[NOTFOUND=return]" and "sss".
std::vector<std::string> sources_of(const std::string& database) {
  std::ifstream file("/etc/nsswitch.conf");
  for (std::string line, name; std::getline(file, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream words(line.substr(0, line.find('#')));
    if (words >> name && name == database) return {std::istream_iterator<std::string>(words), {}};
  }
  return {};
}

// The module stays loaded, as it does for the C library.
template <class Function>
Function* function_of(const std::string& source, const char* name) {
  void* const module =
      ::dlopen(concat("libnss_", source, ".so.2").c_str(), RTLD_LAZY | RTLD_NODELETE);
  if (!module) return nullptr;
  void* const function = ::dlsym(module, concat("_nss_", source, "_", name).c_str());
  ::dlclose(module);
  return reinterpret_cast<Function*>(function);
}

// None unless it knows the user. Many machines name a source, such as SSSD, that never runs there.
Result<std::vector<gid_t>> groups_from(const std::string& source, const Account& account) {
  auto* const find_user = function_of<FindUser>(source, "getpwuid_r");
  auto* const add_groups = function_of<AddGroups>(source, "initgroups_dyn");
  std::vector<char> strings(64 * kKiB);
  passwd entry{};
  if (!find_user || !add_groups ||
      find_user(account.user.uid, &entry, strings.data(), strings.size(), &errno) !=
          NSS_STATUS_SUCCESS)
    return std::vector<gid_t>();
  long count = 1, room = 1;
  auto* groups = static_cast<gid_t*>(std::malloc(sizeof(gid_t)));  // which the module reallocates
  AHEAD_CHECK(groups);
  groups[0] = account.user.gid;
  const nss_status status =
      add_groups(account.name.c_str(), account.user.gid, &count, &room, &groups, -1, &errno);
  std::vector<gid_t> found(groups, groups + count);
  std::free(groups);
  if (status == NSS_STATUS_SUCCESS || status == NSS_STATUS_NOTFOUND) return found;
  return Error{ETIMEDOUT, "the directory of users does not tell the groups of " + account.name};
}

}  // namespace

Result<Account> look_up_whole_account(uint32_t uid) {
  Result<Account> account = look_up_account(uid);
  AHEAD_TRY(account);
  std::vector<std::string> sources = sources_of("initgroups");
  // With that line, or after an action, the operator may mean a source to be left out.
  bool all_count = sources.empty();
  if (sources.empty()) sources = sources_of("group");
  for (const std::string& source : sources) {
    if (source.find_first_of("[=]") != std::string::npos) {
      all_count &= source == "[SUCCESS=merge]";
      continue;
    }
    // These know the machine's own accounts.
    if (source == "files" || source == "compat" || source == "systemd") continue;
    const Result<std::vector<gid_t>> groups = groups_from(source, *account);
    AHEAD_TRY(groups);
    if (!all_count) continue;
    // It may have failed a moment ago, or nscd may remember that it did.
    Identity& user = account->user;
    std::set<uint32_t> all(groups->begin(), groups->end());
    all.insert(user.groups.begin(), user.groups.begin() + user.group_count);
    if (all.size() > kMaxGroups) return Error{E2BIG, account->name + " is in too many groups"};
    user.group_count = all.size();
    std::ranges::copy(all, user.groups.begin());
  }
  return account;
}

}  // namespace ahead::server
