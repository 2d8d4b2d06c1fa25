#include "wire/local/temp_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

namespace ahead::inline wire {
namespace {

// In a name, a slash is written as a plus sign. That and the backslash get a backslash before them.
constexpr char kSlash = '+', kEscape = '\\';

std::string spare_name(const TempPlace& place) { return place.path + "/next"; }

Status replace_with_link(const TempPlace& place, const std::string& path, const std::string& text) {
  const std::string spare = spare_name(place);
  ::unlink(spare.c_str());
  if (::symlink(text.c_str(), spare.c_str()) < 0) return system_error(spare);
  return ::rename(spare.c_str(), path.c_str()) < 0 ? system_error(path) : Status();
}

}  // namespace

std::optional<TempPlace> TempPlace::from_gate_name(std::string_view name) {
  if (!name.starts_with(kSlash)) return std::nullopt;
  TempPlace place;
  for (size_t at = 0; at < name.size(); at++) {
    const bool is_escaped = name[at] == kEscape && at + 1 < name.size();
    place.path += is_escaped ? name[++at] : name[at] == kSlash ? '/' : name[at];
  }
  return place;
}

std::string TempPlace::gate_name() const {
  std::string name;
  for (const char c : path) {
    if (c == kSlash || c == kEscape) name += kEscape;
    name += c == '/' ? kSlash : c;
  }
  return name;
}

bool TempPlace::is_guarded() const {
  struct stat status;
  return ::lstat(shown().c_str(), &status) == 0 && S_ISLNK(status.st_mode);
}

Status TempPlace::open() const {
  if (::renameat2(AT_FDCWD, hidden().c_str(), AT_FDCWD, shown().c_str(), RENAME_EXCHANGE) < 0)
    return system_error("cannot open " + shown());
  // The rest only tidies up: the link that is now called `hidden` leads to the folder as it is,
  // by way of the daemon.
  ::unlink(redo().c_str());
  ::unlink(door().c_str());
  std::ignore = replace_with_link(*this, hidden(), "job");
  ::chmod(path.c_str(), S_IRWXU | S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH);
  return {};
}

void TempPlace::keep() const {
  const std::string above = is_guarded() ? hidden() : shown();
  if (struct stat status; ::lstat(above.c_str(), &status) == 0)
    ::chmod(above.c_str(), status.st_mode | S_ISVTX);
}

void TempPlace::clean_up(bool keeps_folder) const {
  // The last three are left if open() was cut short.
  for (const std::string& file : {hidden(), redo(), door(), spare_name(*this)})
    ::unlink(file.c_str());
  if (struct stat above;
      keeps_folder || (::lstat(shown().c_str(), &above) == 0 && above.st_mode & S_ISVTX))
    return;
  for (const std::string& folder : {shown() + kFolder, shown(), path}) ::rmdir(folder.c_str());
}

}  // namespace ahead::inline wire
