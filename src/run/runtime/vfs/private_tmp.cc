#include "run/runtime/vfs/private_tmp.h"

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {

bool stays_in_private_tmp(std::string_view rest) {
  if (!job().settings.has_private_tmp) return false;
  std::string_view first = next_name(rest);
  while (first == ".") first = next_name(rest);
  std::string_view names = job().settings.public_tmp_names.text();
  for (std::string_view name; !(name = next_name(names)).empty();) {
    if (name == first) return false;
  }
  return true;
}

void show_as_tmp(Path& path) {
  const std::string_view folder = job().settings.private_tmp.text();
  if (!job().settings.has_private_tmp || !is_below(path.text(), folder)) return;
  const size_t rest = path.length - folder.size();
  memmove(path.bytes + kTmp.copy(path.bytes, kTmp.size()), path.bytes + folder.size(), rest);
  path.cut_to(kTmp.size() + rest);
}

long SocketAddress::redirect(long& address, socklen_t& length, Follow follow) {
  constexpr size_t kPathAt = offsetof(sockaddr_un, sun_path);
  const auto* given = reinterpret_cast<const sockaddr_un*>(address);
  if (!job().settings.has_private_tmp || !given || length <= kPathAt || length > sizeof *given ||
      readable_bytes(given, length) < length || given->sun_family != AF_UNIX)
    return 0;
  std::string_view path(given->sun_path, length - kPathAt);
  path = path.substr(0, path.find('\0'));
  if (path.empty()) return 0;
  const std::string_view folder = job().settings.private_tmp.text();
  // It may lead there through a link, or by another spelling. But programs also use links, as in
  // /proc/self/fd, to reach a socket whose whole path would not fit.
  Path walked;
  walked.assign(path);
  Target target;
  AHEAD_PASS(resolve(AT_FDCWD, walked.c_str(), follow, target));
  if (Path shown; !target.in_share && shown.assign(target.given)) {
    show_temp_folder(shown);
    const bool fits = folder.size() + shown.length - kTmp.size() < sizeof real_.sun_path;
    if (fits && names_private_tmp(shown.text())) walked.assign(shown.text()), path = walked.text();
  }
  if (!names_private_tmp(path)) return 0;
  path.remove_prefix(kTmp.size());
  if (folder.size() + path.size() >= sizeof real_.sun_path) return -ENAMETOOLONG;
  real_ = {.sun_family = AF_UNIX};
  path.copy(real_.sun_path + folder.copy(real_.sun_path, folder.size()), path.size());
  address = as_word(&real_);
  length = kPathAt + folder.size() + path.size() + 1;
  return 0;
}

}  // namespace ahead::run
