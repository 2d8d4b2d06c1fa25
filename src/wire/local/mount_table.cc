#include "wire/local/mount_table.h"

#include <spawn.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <cstdio>
#include <deque>
#include <filesystem>
#include <map>

#include "base/fd.h"
#include "wire/protocol/local.h"

namespace ahead::inline wire {
namespace {

std::string_view take_until(std::string_view& text, std::string_view separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + separator.size()));
  return taken;
}

// The kernel writes spaces and the like as \040.
std::string unescaped(std::string_view field) {
  std::string text;
  for (size_t at = 0; at < field.size(); at++) {
    const bool escape = field[at] == '\\' && at + 3 < field.size();
    text += escape ? char(std::stoi(std::string(field.substr(at + 1, 3)), nullptr, 8)) : field[at];
    if (escape) at += 3;
  }
  return text;
}

}  // namespace

Result<std::vector<MountEntry>> list_mounts_and_parts() { return list_mounts_of_type(kMountType); }

Result<std::vector<MountEntry>> list_mounts_of_type(std::string_view type) {
  const Result<std::string> table = read_file("/proc/self/mountinfo");
  AHEAD_TRY(table);
  const std::string our_user = "user_id=" + std::to_string(::getuid());
  const std::string our_group = "group_id=" + std::to_string(::getegid());
  std::vector<MountEntry> mounts;
  std::vector<std::string_view> ids;
  std::multimap<std::string_view, std::string_view> points_by_parent;
  for (std::string_view lines = *table; !lines.empty();) {
    // id parent major:minor root point options... - type source options
    std::string_view after = take_until(lines, "\n"), before = take_until(after, " - ");
    std::string_view fields[6];
    for (std::string_view& field : fields) field = take_until(before, " ");
    points_by_parent.emplace(fields[1], fields[4]);
    if (take_until(after, " ") != type && type != kAnyMountType) continue;
    unsigned major = 0, minor = 0;
    if (sscanf(fields[2].data(), "%u:%u", &major, &minor) != 2) continue;
    const std::string_view source = take_until(after, " ");
    const auto has = [options = "," + std::string(after) + ","](const std::string& option) {
      return options.find("," + option + ",") != std::string::npos;
    };
    const bool is_shared = has("allow_other") && !has(kOwnUserMountFlag);
    mounts.push_back({unescaped(fields[4]), unescaped(source), makedev(major, minor),
                      has(our_user) || is_shared, unescaped(fields[3]), fields[5].starts_with("ro"),
                      fields[5].find(",nosymfollow") == std::string_view::npos});
    mounts.back().are_all_read_only = after.starts_with("ro,");
    mounts.back().is_shared = is_shared;
    mounts.back().admits_one_group = !has("allow_other");
    mounts.back().refuses_our_group = has(our_user) && !has(our_group) && !has("allow_other");
    ids.push_back(fields[0]);
  }
  for (size_t i = 0; i < mounts.size(); i++) {
    for (auto [child, end] = points_by_parent.equal_range(ids[i]); child != end; ++child) {
      if (const std::string point = unescaped(child->second); point != mounts[i].point)
        mounts[i].inner_mount = point;
    }
  }
  return mounts;
}

Result<std::vector<MountEntry>> list_mounts() {
  auto mounts = list_mounts_and_parts();
  if (mounts) std::erase_if(*mounts, [](const MountEntry& mount) { return mount.root != "/"; });
  return mounts;
}

std::string resolved_up_to_a_share(const std::string& path) {
  namespace stdfs = std::filesystem;
  std::error_code ignored;
  stdfs::path done = "/";
  std::deque<stdfs::path> rest;
  const auto go_on_with = [&](const stdfs::path& way) {
    rest.insert(rest.begin(), way.begin(), way.end());
  };
  go_on_with(stdfs::absolute(path, ignored));
  for (int links = 0; !rest.empty();) {
    const stdfs::path next = (done / rest.front()).lexically_normal();
    rest.pop_front();
    const stdfs::path target = find_mount(next) ? "" : stdfs::read_symlink(next, ignored);
    if (target.empty() || ++links > kMaxSymlinks) {
      done = next;
    } else {
      go_on_with(target);
    }
  }
  return done;
}

Result<MountEntry> find_mount(const std::string& path) {
  const auto mounts = list_mounts();
  AHEAD_TRY(mounts);
  for (auto mount = mounts->rbegin(); mount != mounts->rend(); ++mount) {
    if (is_within(path, mount->point)) return *mount;
  }
  return Error{ENOENT, path + " is not on an AheadFS mount"};
}

Status detach_mount(const std::string& point) {
  const char* words[] = {"fusermount3", "-uzq", "--", point.c_str(), nullptr};
  pid_t child = 0;
  int status = -1;
  if (::posix_spawnp(&child, words[0], nullptr, nullptr, const_cast<char**>(words), environ) == 0) {
    ::waitpid(child, &status, 0);
  }
  if (status == 0) return {};
  return Error{EBUSY, "cannot unmount " + point + ": try `fusermount3 -uz` on it"};
}

bool is_within(std::string_view path, std::string_view folder) {
  if (folder.ends_with('/')) folder.remove_suffix(1);
  return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/');
}

}  // namespace ahead::inline wire
