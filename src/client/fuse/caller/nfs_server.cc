#include "client/fuse/caller/nfs_server.h"

#include <unistd.h>

#include <algorithm>
#include <cinttypes>
#include <sstream>
#include <vector>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::client::mount {
namespace {

constexpr int64_t kLeaseSeconds = 90;  // unless nfs.conf has another

// A client may leave while they are being read.
std::vector<std::string> read_infos(Ino opened = Ino::none) {
  const std::string folder = "/proc/fs/nfsd/clients/";
  std::vector<std::string> infos;
  if (const auto clients = list_folder(folder)) {
    for (const std::string& client : *clients) {
      if (opened != Ino::none) {
        // Each of its opens is listed with `superblock: "MAJOR:MINOR:INODE"`.
        const Result<std::string> states = read_file(concat(folder, client, "/states"));
        if (states && states->find(concat(":", uint64_t(opened), "\"")) == std::string::npos)
          continue;
      }
      if (const auto info = read_file(concat(folder, client, "/info"))) infos.push_back(*info);
    }
  }
  return infos;
}

// Older kernels do not say, so that all their clients count as equally silent.
int64_t seconds_of_silence(const std::string& info) {
  int64_t seconds = 0;
  std::istringstream lines(info);
  for (std::string line; std::getline(lines, line);) {
    if (std::sscanf(line.c_str(), "seconds from last renew: %" SCNd64, &seconds) == 1) break;
  }
  return seconds;
}

}  // namespace

Machines known_machines(Ino opened) {
  Machines machines;
  for (const std::string& info : read_infos(opened)) machines.merge(parse_machines(info));
  return machines;
}

Machines silent_machines() {
  const std::vector<std::string> infos = read_infos();
  int64_t longest = 0;
  for (const std::string& info : infos) longest = std::max(longest, seconds_of_silence(info));
  Machines machines;
  for (const std::string& info : infos) {
    if (seconds_of_silence(info) >= std::min(longest, kLeaseSeconds))
      machines.merge(parse_machines(info));
  }
  return machines;
}

std::string format_machines(const Machines& machines) {
  std::string text;
  for (const auto& [name, id] : machines) text += concat(id, "\n", name, "\n");
  return text;
}

Machines parse_machines(const std::string& text) {
  Machines machines;
  std::istringstream lines(text);
  for (std::string line, id; std::getline(lines, line);) {
    if (line.starts_with("clientid: ")) id = line;
    if (line.starts_with("name: ")) machines[line] = id;
  }
  return machines;
}

bool is_nfs_thread(pid_t thread) {
  if (thread == 0) return true;
  const auto name = read_file(concat("/proc/", thread, "/comm"));
  return name && *name == "nfsd\n";
}

bool is_nfs_server_stopping() { return ::access("/run/ahead-gateway/stopping", F_OK) == 0; }

}  // namespace ahead::client::mount
