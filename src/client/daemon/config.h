#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "base/limits.h"
#include "base/result.h"
#include "wire/net/tls.h"

namespace ahead::client {

// A hypervisor can pause a machine with all of its clocks, and tells no program in it afterwards.
bool may_be_virtual_machine();

// See docs/use/client.md.
struct ClientConfig {
  static constexpr char kUsualFile[] = "~/.config/ahead/client.toml";
  static Result<ClientConfig> load(const std::string& path);

  std::string folder;                // holds the socket, and the cache in its subfolder "cache"
  std::vector<std::string> servers;  // each "host:port"
  std::string credentials;           // the user's certificate and key, and the authority's
  // "host:port". Off if empty, since somebody must run one. Turn it on where many clients share a
  // link: 50 cold clients then pulled 32.2 MB together, where one alone pulls 23.2 MB without it.
  // See journal/office-cache.md.
  std::string office_cache;
  uint64_t cache_bytes = 10 * kGiB;  // of disk, for content
  uint64_t max_undo = kDefaultClientMaxUndo;
  std::chrono::seconds patience{300};  // how long work waits for a server before it fails
  bool discover_servers = true;  // off where `servers` are tunnels, which must not be bypassed
  bool read_leases = true;       // AHEAD_LEASES=off in the environment turns them off too
  // Leases and holds end by this machine's CLOCK_BOOTTIME, so the client does without them if that
  // may stand still. load() assumes that it may in a virtual machine, unless the file says
  // otherwise.
  // So it is off by default in a virtual machine, where a pause made a client read stale data. Turn
  // it on if the machine is never paused with its clock stopped. With leases, a command that only
  // reads took 1.2 ms in place of 67 over 60 ms, and a no-op build 1.25 times local disk's time in
  // place of 1.4. What holds gain alone was not measured. See journal/read-leases.md and
  // journal/bugs/paused-virtual-machine.md.
  bool clock_keeps_running = true;
  // Where syncfs reports no errors, as before Linux 5.8, a write on the mount waits for the
  // servers. With this it returns at once, which saves a round trip for each. It is off because
  // syncfs then reports what is not saved. Turn it on where the daemon warns of that, and nothing
  // relies on syncfs: see journal/syncfs-on-older-kernels.md.
  bool syncfs_may_miss_writes = false;
  // Names of programs that a job starts on the plain mount, besides those that it knows.
  // None by default, since such a program waits for the server at every call, and took 135 ms to
  // start over 60 ms where one in the job took 5. Add a tracer or sandbox that a job refuses to
  // run. It gains that the program works, and no speed. See journal/plain-programs.md.
  std::vector<std::string> plain_programs;
  // Local folders that only jobs use: see run/supervisor/output/declared_folders.h.
  // None by default. JobOptions::private_folders, in run/supervisor/start/options.h, says why, what
  // they gain and when to name one. See journal/backdating.md.
  std::vector<std::string> private_folders;
  // Off by default: JobOptions::private_tmp says what it gains, and when to turn it on.
  bool private_tmp = false;
  // Lets a JVM in a job map its counters, which gains that `jps` and `jstat` find it. It is off
  // since each store to them then waits for the JVM's guesses. Turn it on if you use those tools.
  // See journal/fewer-turns-on-local-disk.md.
  bool shares_java_counters = false;
  bool read_only = false;         // neither the mount nor a job may change the share
  std::string mount;              // where the share appears
  uint64_t user_cache_bytes = 0;  // on a shared host, what each user has besides `cache_bytes`

  // A client that root's daemon runs for one user of a shared host. It is never in the file.
  struct Guest {
    uid_t uid = 0;             // on this machine
    std::shared_ptr<Tls> tls;  // with that user's proxy certificate
    std::string notes_folder;  // the same for each client that this user is given
  };
  std::optional<Guest> guest;
  // Nor is this. One user's job could keep another user's `open` waiting with a claim.
  bool is_on_shared_host = false;

  // Has the whole daemon start afresh, since a promoted standby lacks what this client has seen. It
  // must not wait. It is never in the file.
  std::function<void()> start_afresh;

  // For what the next daemon must know: the locks, the jobs and the retired servers.
  const std::string& notes_folder() const { return guest ? guest->notes_folder : folder; }
};

}  // namespace ahead::client
