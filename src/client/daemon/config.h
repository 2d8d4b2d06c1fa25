#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/limits.h"
#include "base/result.h"
#include "wire/trust/credentials.h"

namespace ahead::client {

// See docs/client.md.
struct ClientConfig {
  static constexpr char kUsualFile[] = "~/.config/ahead/client.toml";
  static Result<ClientConfig> load(const std::string& path);

  std::string folder;                // holds the socket, and the cache in its subfolder "cache"
  std::vector<std::string> servers;  // each "host:port"
  std::string credentials;           // the user's certificate and key, and the authority's
  std::string office_cache;          // "host:port", or empty
  uint64_t cache_bytes = 10 * kGiB;  // of disk, for content
  uint64_t max_undo = kDefaultClientMaxUndo;
  std::chrono::seconds patience{300};  // how long work waits for a server before it fails
  bool discover_servers = true;  // off where `servers` are tunnels, which must not be bypassed
  bool read_leases = true;       // AHEAD_LEASES=off in the environment turns them off too
  // Leases and holds end by this machine's CLOCK_BOOTTIME, so the client does without them if that
  // may stand still. load() assumes that it may in a virtual machine, unless the file says
  // otherwise.
  bool clock_keeps_running = true;
  // Names of programs that a job starts on the plain mount, besides those that it knows.
  std::vector<std::string> plain_programs;
  // Local folders that only jobs use: see run/supervisor/output/declared_folders.h.
  std::vector<std::string> private_folders;
  std::string mount;              // where the share appears
  uint64_t user_cache_bytes = 0;  // on a shared host, what each user has besides `cache_bytes`

  // A client that root's daemon runs for one user of a shared host. It is never in the file.
  struct Guest {
    uid_t uid = 0;            // on this machine
    Credentials credentials;  // in place of those in the folder
  };
  std::optional<Guest> guest;
};

}  // namespace ahead::client
