#include "tools/transfer/nfs4_list.h"

#include <endian.h>
#include <grp.h>
#include <pwd.h>
#include <unistd.h>

#include <charconv>
#include <climits>
#include <fstream>
#include <regex>
#include <set>

#include "base/log.h"
#include "tools/transfer/lists.h"

namespace ahead::tools {
namespace {

// These numbers are the RFC's.
constexpr uint32_t kAllow = 0, kDeny = 1;  // the other types only audit
constexpr uint32_t kToFiles = 0x1, kToFolders = 0x2, kOneLevel = 0x4, kInheritOnly = 0x8,
                   kNamesGroup = 0x40;
constexpr uint32_t kRead = 0x1, kWrite = 0x2, kAppend = 0x4, kExecute = 0x20, kDeleteChild = 0x40;

// Some people, as a POSIX entry names them. ACL_OTHER stands for EVERYONE@ in an NFSv4 entry.
using People = std::pair<uint16_t, uint32_t>;
constexpr People kOwner{ACL_USER_OBJ, ListEntry::kNobody},
    kGroup{ACL_GROUP_OBJ, ListEntry::kNobody}, kOthers{ACL_OTHER, ListEntry::kNobody};

struct Ace {
  bool allows = false;
  uint32_t flags = 0;
  uint32_t mask = 0;
  std::optional<People> who;  // nothing for a name that is unknown here, and so could be anybody's
};

class XdrReader {
 public:
  explicit XdrReader(std::string_view bytes) : rest_(bytes) {}

  bool is_sound() const { return is_sound_; }
  bool is_at_end() const { return rest_.empty(); }
  uint32_t number() {
    uint32_t value = 0;
    take(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    return be32toh(value);
  }
  std::string text() {
    const uint32_t length = number();
    std::string bytes(take(length));
    take(-length % 4);
    return bytes;
  }

 private:
  std::string_view take(size_t count) {
    is_sound_ &= count <= rest_.size();
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::string_view rest_;
  bool is_sound_ = true;
};

std::optional<uint32_t> as_number(const std::string& name) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number);
  if (error == std::errc() && end == name.data() + name.size()) return number;
  return std::nullopt;
}

std::optional<uint32_t> look_up(const std::string& name, bool is_group) {
  if (is_group) {
    const group* const found = getgrnam(name.c_str());
    return found != nullptr ? std::optional(found->gr_gid) : std::nullopt;
  }
  const passwd* const found = getpwnam(name.c_str());
  return found != nullptr ? std::optional(found->pw_uid) : std::nullopt;
}

std::optional<People> people_named(const std::string& name, bool is_group, LocalNames& names) {
  if (name == "OWNER@") return kOwner;
  if (name == "GROUP@") return kGroup;
  if (name == "EVERYONE@") return kOthers;
  // Such as NETWORK@, which says how somebody came.
  if (name.ends_with('@') || name.find('\0') != std::string::npos) return std::nullopt;
  const std::optional<uint32_t> id = names.id_of(name, is_group);
  if (!id || *id == ListEntry::kNobody) return std::nullopt;
  return People{is_group ? ACL_GROUP : ACL_USER, *id};
}

enum class Match : uint8_t { none, some, all };

Match match(const Ace& ace, People people) {
  if (!ace.who) return Match::some;
  if (ace.who == people || ace.who == kOthers) return Match::all;
  // POSIX looks at the owner first, then at named users, then at groups.
  return ace.who == kOwner || ace.who->first == ACL_USER || people == kOthers ? Match::none
                                                                              : Match::some;
}

// What the entries give to one class, where `counts` says which of them do.
uint16_t rights_by(const std::vector<Ace>& aces, bool is_folder, const auto& counts) {
  uint32_t allowed = 0, denied = 0;
  for (const Ace& ace : aces) {
    if (counts(ace)) (ace.allows ? allowed : denied) |= ace.mask & ~(allowed | denied);
  }
  // Whoever may add to a folder may also remove from it, unless an entry says otherwise.
  const bool writes = (allowed & kWrite) != 0 && (allowed & kAppend) != 0 &&
                      !(is_folder && (denied & kDeleteChild) != 0);
  return (allowed & kRead ? R_OK : 0) | (writes ? W_OK : 0) | (allowed & kExecute ? X_OK : 0);
}

std::string describe(People people) {
  if (people.first == ACL_USER) return concat("user ", people.second);
  if (people.first == ACL_GROUP) return concat("group ", people.second);
  return people == kOwner ? "the owner" : people == kGroup ? "the owning group" : "others";
}

class Converter {
 public:
  Converter(const Inode& file, ListKind kind, std::vector<std::string>& lost)
      : file_(file), is_handed_on_(kind == ListKind::defaults), lost_(lost) {}

  std::string convert(const std::vector<Ace>& all) {
    std::set<People> classes = {kOwner, kGroup, kOthers};
    for (Ace ace : all) {
      if (is_handed_on_ ? !(ace.flags & (kToFiles | kToFolders)) : ace.flags & kInheritOnly)
        continue;
      if (!is_handed_on_ && ace.who == People{ACL_USER, file_.uid}) ace.who = kOwner;
      if (!is_handed_on_ && ace.who == People{ACL_GROUP, file_.gid}) ace.who = kGroup;
      if (ace.who) classes.insert(*ace.who);
      aces_.push_back(ace);
    }
    if (is_handed_on_ && aces_.empty()) return {};
    std::vector<ListEntry> entries;
    uint16_t mask = 0;
    for (const People& people : classes) {
      entries.push_back({people.first, rights_of(people), people.second});
      if (people != kOwner && people != kOthers) mask |= entries.back().rights;
    }
    // Linux would ignore the named entries under an empty mask, and so those that deny.
    // A new file's mask loses what its mode lacks, as --x does under 0666.
    if (is_handed_on_) mask |= R_OK | entries.back().rights;
    if (entries.size() > 3)
      entries.insert(entries.end() - 1, {ACL_MASK, mask != 0 ? mask : uint16_t{R_OK}});
    return list_of(entries);
  }

 private:
  uint16_t rights_of(People people) {
    // The maker of a file chooses its owner's rights, and could change them anyway.
    if (is_handed_on_ && people == kOwner) return S_IRWXO;
    uint16_t sure = rights_by(aces_, file_.is_folder(), [&](const Ace& ace) {
      if (!ace.allows) return match(ace, people) != Match::none;
      // A default list reaches files and folders alike, at every depth.
      const uint32_t reach = ace.flags & (kToFiles | kToFolders | kOneLevel);
      return match(ace, people) == Match::all &&
             (!is_handed_on_ || reach == (kToFiles | kToFolders));
    });
    if (!is_handed_on_ && people == kOthers) sure &= file_.mode;  // a filer may check both
    if (const uint16_t lost = most_of(people) & ~sure) {
      lost_.push_back(concat(describe(people), " may lose ", lost & R_OK ? "r" : "-",
                             lost & W_OK ? "w" : "-", lost & X_OK ? "x" : "-",
                             is_handed_on_ ? " in new files" : ""));
    }
    return sure;
  }

  // What some of them may have had, even in part, and could not get by another POSIX entry.
  uint16_t most_of(People people) const {
    const bool is_one_user = people == kOwner || people.first == ACL_USER;
    std::vector<Ace> generous = aces_;
    for (Ace& ace : generous) {
      if (ace.allows && (ace.mask & (kWrite | kAppend)) != 0) ace.mask |= kWrite | kAppend;
    }
    return rights_by(generous, false, [&](const Ace& ace) {
      const Match matched = match(ace, people);
      return matched == Match::all ||
             (ace.allows && matched == Match::some && (is_one_user || !ace.who));
    });
  }

  const Inode& file_;
  const bool is_handed_on_;
  std::vector<std::string>& lost_;
  std::vector<Ace> aces_;
};

}  // namespace

std::optional<uint32_t> LocalNames::id_of(const std::string& name, bool is_group) {
  // Only a bare number is an id. 10234@example.com is a login, such as an employee's number.
  if (const std::optional<uint32_t> number = as_number(name)) return number;
  const auto [known, is_new] = ids_.try_emplace({name, is_group});
  if (!is_new) return known->second;
  // bob@elsewhere is not this machine's bob. A directory may know him by his whole name.
  const size_t at = name.rfind('@');
  const bool is_of_our_domain =
      at != std::string::npos && strcasecmp(&name[at + 1], domain_.c_str()) == 0;
  return known->second = look_up(is_of_our_domain ? name.substr(0, at) : name, is_group);
}

std::string nfs4_domain() {
  const std::regex setting(R"(\s*domain\s*=\s*(\S+)\s*)", std::regex::icase);
  std::ifstream file("/etc/idmapd.conf");
  for (std::string line; std::getline(file, line);) {
    if (std::smatch found; std::regex_match(line, found, setting)) return found[1];
  }
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), HOST_NAME_MAX);
  const char* const dot = std::strchr(host.data(), '.');
  return dot != nullptr ? dot + 1 : "localdomain";
}

Result<ConvertedLists> convert_nfs4_list(std::string_view xdr, const Inode& file,
                                         LocalNames& names) {
  ConvertedLists converted;
  std::vector<Ace> aces;
  XdrReader reader(xdr);
  const uint32_t count = reader.number();
  for (uint32_t left = count; left > 0 && reader.is_sound(); left--) {
    const uint32_t type = reader.number(), flags = reader.number(), mask = reader.number();
    const std::string name = reader.text();
    if (type != kAllow && type != kDeny) continue;
    aces.push_back(
        {type == kAllow, flags, mask, people_named(name, (flags & kNamesGroup) != 0, names)});
    if (!aces.back().who) converted.lost.push_back("'" + name + "' is unknown here");
  }
  if (!reader.is_sound() || !reader.is_at_end())
    return Error{EINVAL, "its NFSv4 access list is malformed"};
  if (count == 0) return converted;  // some filers say so of a file that has only a mode
  for (const ListKind kind : kListKinds) {
    if (kind == ListKind::access || file.is_folder())
      converted.lists[kind] = Converter(file, kind, converted.lost).convert(aces);
  }
  return converted;
}

}  // namespace ahead::tools
