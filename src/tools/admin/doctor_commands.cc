// `ahead doctor`: everything that a client needs, in the order in which it needs it.
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <iomanip>
#include <iostream>

#include "base/clock.h"
#include "base/config/config.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/units.h"
#include "client/daemon/config.h"
#include "run/supervisor/start/kernel_needs.h"
#include "tools/admin/commands.h"
#include "tools/admin/probe.h"
#include "tools/admin/status_text.h"
#include "wire/local/daemon_socket.h"
#include "wire/net/congestion.h"
#include "wire/trust/identity.h"

namespace ahead::tools {
namespace {

namespace stdfs = std::filesystem;
using namespace std::chrono_literals;
using std::chrono::nanoseconds;

class Findings {
 public:
  void fine(const std::string& what, const std::string& found) { print("ok", what, found, ""); }
  void doubt(const std::string& what, const std::string& found, const std::string& remedy) {
    print("warning", what, found, remedy);
  }
  void fault(const std::string& what, const std::string& found, const std::string& remedy) {
    faults_++;
    print("FAULT", what, found, remedy);
  }

  Status verdict() const {
    if (faults_ == 0) return {};
    return Error{EINVAL, format_count(faults_, "fault") + " to mend"};
  }

 private:
  static void print(const char* grade, const std::string& what, const std::string& found,
                    const std::string& remedy) {
    std::cout << std::left << std::setw(9) << grade << std::setw(13) << what << found << std::endl;
    if (!remedy.empty()) std::cout << std::setw(22) << "" << remedy << std::endl;
  }

  int faults_ = 0;
};

void check_kernel(Findings& findings) {
  const std::string lack = run::what_the_kernel_lacks();
  if (lack.empty()) return findings.fine("kernel", "it has all that jobs need to run ahead");
  findings.doubt("kernel", lack + ", so jobs wait for the servers as the plain mount does",
                 "Use Linux 5.14 or later, as in RHEL 9, outside any sandbox that forbids those.");
}

void check_fuse(Findings& findings) {
  if (const auto device = open_file("/dev/fuse", O_RDWR); !device) {
    findings.fault("FUSE", device.error().message,
                   device.error().code == EACCES
                       ? "Ask an administrator to give it the usual mode, 0666."
                       : "As root, run `modprobe fuse`; a container must be given the device.");
  } else if (::geteuid() != 0 && ::access("/usr/bin/fusermount3", X_OK) != 0) {
    findings.fault("FUSE", "fusermount3 is missing", "Install the package fuse3.");
  } else {
    findings.fine("FUSE", "/dev/fuse opens");
  }
}

std::shared_ptr<Tls> check_credentials(Findings& findings, const std::string& folder) {
  const std::string renew = "Ask an administrator for new ones, from `ahead user add`.";
  const auto tls = Tls::load(folder);
  if (!tls) {
    findings.fault("credentials", tls.error().message, "Check this machine's date. " + renew);
    return nullptr;
  }
  const Principal& self = (*tls)->self();
  const std::string found =
      concat(self.name, " (", format_identity(self.user), "), until ", format_date(self.expires));
  std::error_code error;
  const std::string key = folder + "/" + Credentials::kKeyFile;
  const stdfs::perms shared = stdfs::perms::group_all | stdfs::perms::others_all;
  if ((stdfs::status(key, error).permissions() & shared) != stdfs::perms::none) {
    findings.fault("credentials", "the key is open to other users", "Run: chmod 600 " + key);
  } else if (nanoseconds(self.expires) - wall_time() < std::chrono::days(30)) {
    findings.doubt("credentials", found, "They expire soon. " + renew);
  } else if (self.user.uid != ::geteuid()) {
    findings.doubt("credentials", concat(found, ", but you are ", ::geteuid(), " here"),
                   "Your files will seem to be another's, which git and ssh refuse. " + renew);
  } else {
    findings.fine("credentials", found);
  }
  return *tls;
}

void check_clock(Findings& findings, const Probe& probe) {
  if (abs(probe.skew) < probe.round_trip + 1s)
    return findings.fine("clock", "agrees with the sequencer's");
  findings.doubt("clock",
                 concat(format_duration(abs(probe.skew)), probe.skew > 0s ? " behind" : " ahead of",
                        " the sequencer's"),
                 "Programs that compare file times with it will be misled. Run NTP on both.");
}

// A buffer holds a round trip's bytes, and about as much again for the kernel's records and losses.
void check_window(Findings& findings, const Probe& probe) {
  constexpr uint64_t kGigabitBytes = 125'000'000;
  const uint64_t needed = 2 * kGigabitBytes * (probe.round_trip / 1ms) / 1000;
  for (const char* limit : {"tcp_wmem", "tcp_rmem"}) {
    const auto sizes = read_file(concat("/proc/sys/net/ipv4/", limit));
    uint64_t least = 0, first = 0, most = 0;
    if (!sizes || !(std::istringstream(*sizes) >> least >> first >> most) || most >= needed)
      continue;
    findings.doubt(
        "network",
        concat(limit, " allows ", format_size(most), ", too little to fill a gigabit link"),
        "As root, here and on the servers: sysctl -p /usr/lib/sysctl.d/30-aheadfs.conf");
  }
}

void check_congestion_control(Findings& findings, const Probe& probe) {
  const auto check = [&](const std::string& name, const char* who, const char* traffic) {
    if (name.empty() || tolerates_loss(name)) return;
    findings.doubt("network",
                   concat(who, " may not use BBR, and with ", name,
                          " a link that loses packets makes ", traffic, " many times slower"),
                   "As root there: modprobe tcp_bbr; sysctl -p /usr/lib/sysctl.d/30-aheadfs.conf; "
                   "and restart AheadFS.");
  };
  check(available_congestion_control(), "this machine", "saving");
  check(probe.pong.slow_congestion_control, "the sequencer", "fetching");
}

void check_servers(Findings& findings, const std::shared_ptr<Tls>& tls,
                   const std::vector<std::string>& servers) {
  std::vector<std::future<Result<Probe>>> probes;
  for (const std::string& server : servers) {
    probes.push_back(std::async(std::launch::async, probe_server, tls, server));
  }
  std::optional<Probe> sequencer;
  for (size_t i = 0; i < servers.size(); i++) {
    const Result<Probe> found = probes[i].get();
    if (!found && found.error().code == EACCES) {
      return findings.fault("server", found.error().message,
                            "Ask an administrator for new credentials for this cluster.");
    }
    if (!found && found.error().code == EPROTO) {
      findings.fault("server", found.error().message,
                     "Install the same version of AheadFS on both.");
      continue;
    }
    if (!found) {
      findings.doubt("server", found.error().message,
                     "Check the address, that the server runs, and any firewall on the way.");
      continue;
    }
    if (found->pong.epoch != 0) sequencer = *found;
    const std::string& trouble = found->pong.reason;
    findings.fine("server",
                  concat(servers[i], " is ", format_duration(found->round_trip), " away; ",
                         found->pong.epoch ? "it is the sequencer"
                         : trouble.empty() ? "it is a follower"
                                           : trouble));
  }
  if (sequencer) {
    check_window(findings, *sequencer);
    check_congestion_control(findings, *sequencer);
    return check_clock(findings, *sequencer);
  }
  findings.fault("cluster", "none of the servers that you can use is the sequencer",
                 "Most servers must be up. An administrator can run `ahead cluster status`.");
}

void check_leases(Findings& findings, const client::ClientConfig& config) {
  if (config.clock_keeps_running) return;
  findings.doubt(
      "leases",
      "none are taken, since a virtual machine's clock may stand still while it is "
      "paused. Over 60 ms, `ls -l` of 100 cached files on the mount then takes 13 s and not 0.1",
      "If this one is never paused, or its clock runs on, set `clock_keeps_running = "
      "true`.");
}

Status greet(DaemonSocket& daemon) {
  constexpr int kMilliseconds = 20'000;
  AHEAD_TRY(daemon.send(JobHello{.command = "ahead doctor"}));
  if (pollfd answer{daemon.fd(), POLLIN}; ::poll(&answer, 1, kMilliseconds) == 0)
    return Error{ETIMEDOUT, "it does not answer"};
  AHEAD_TRY(daemon.receive());
  return {};
}

// A user who is in one group cannot change to another.
void check_other_groups(Findings& findings, const client::ClientConfig& config) {
  std::vector<gid_t> groups(std::max(0, ::getgroups(0, nullptr)));
  groups.resize(std::max(0, ::getgroups(static_cast<int>(groups.size()), groups.data())));
  const Result<MountEntry> mount = find_mount(resolved_up_to_a_share(config.mount));
  if (!mount || !mount->admits_one_group ||
      std::ranges::all_of(groups, [](gid_t group) { return group == ::getegid(); }))
    return;
  findings.fault(
      "groups", "after `newgrp` or `sg`, Linux will refuse you the whole mount",
      "Have root add the line `user_allow_other` to /etc/fuse.conf, `chmod 700` a folder "
      "of yours above " +
          mount->point + ", and restart the client.");
}

// The daemon reads its configuration only at its start, which is when it makes its socket.
void check_for_later_edits(Findings& findings, const std::string& file, const std::string& folder) {
  std::error_code no_file, no_socket;
  const auto edited = stdfs::last_write_time(file, no_file);
  const auto started = stdfs::last_write_time(stdfs::path(folder) / kSocketName, no_socket);
  if (no_file || no_socket || edited <= started) return;
  findings.doubt("settings", file + " has changed since the daemon read it",
                 "Run `systemctl --user restart ahead-client`.");
}

void check_daemon(Findings& findings, const client::ClientConfig& config, const std::string& file) {
  Result<DaemonSocket> daemon = DaemonSocket::connect(config.folder);
  if (!daemon) {
    return findings.doubt("client", "its daemon is not running",
                          "Run `systemctl --user enable --now ahead-client`, or `ahead client`.");
  }
  if (const Status greeted = greet(*daemon); !greeted) {
    return findings.fault("client", "its daemon starts no job: " + greeted.error().message,
                          "Run `systemctl --user restart ahead-client`.");
  }
  findings.fine("client", "its daemon is running, for " + config.mount);
  check_for_later_edits(findings, file, config.folder);
  check_other_groups(findings, config);

  std::error_code error;
  if (const auto room = stdfs::space(config.folder, error).available; room < kGiB) {
    findings.doubt("cache", concat("only ", format_size(room), " is free in ", config.folder),
                   "Free some space, or set `folder` to another disk.");
  }
}

std::string remedy_for_settings(const Error& error) {
  if (error.code == EACCES)
    return "Its folder must belong to you: ask an administrator to chown it.";
  if (error.code == EINVAL) return "Mend that line. `man ahead.toml` lists the keys.";
  return "An administrator's `ahead user add` makes the folder for ~/.config/ahead.";
}

// Its users have no settings or credentials of their own, and need no FUSE.
std::optional<MountEntry> find_shared_hosts_mount() {
  std::error_code ignored;
  if (const auto here = find_mount(stdfs::current_path(ignored)); here && here->is_shared)
    return *here;
  const auto mounts = list_mounts();
  if (!mounts) return std::nullopt;
  const auto found = std::ranges::find_if(*mounts, &MountEntry::is_shared);
  return found == mounts->end() ? std::nullopt : std::optional(*found);
}

void check_shared_host(Findings& findings, const MountEntry& mount) {
  const Result<ClientStatus> status = ask_status(mount);
  const std::string trouble = status ? status->trouble : status.error().message;
  if (trouble.empty())
    return findings.fine("client", "this is a shared host, which serves you at " + mount.point);
  findings.fault("client", "this is a shared host, but " + trouble,
                 "Tell an administrator, who can run `journalctl -u ahead-host`.");
}

Status doctor(const Arguments& arguments) {
  Findings findings;
  check_kernel(findings);
  const auto config = client::ClientConfig::load(arguments.text("--config"));
  const bool has_none = !config && config.error().code == ENOENT &&
                        arguments.text("--config") == client::ClientConfig::kUsualFile;
  if (const auto shared = has_none ? find_shared_hosts_mount() : std::nullopt) {
    check_shared_host(findings, *shared);
    return findings.verdict();
  }
  check_fuse(findings);
  if (!config) {
    findings.fault("settings", config.error().message, remedy_for_settings(config.error()));
    return findings.verdict();
  }
  if (const auto tls = check_credentials(findings, config->credentials)) {
    check_servers(findings, tls, config->servers);
  }
  check_leases(findings, *config);
  check_daemon(findings, *config, with_home(arguments.text("--config")));
  return findings.verdict();
}

}  // namespace

std::vector<Command> doctor_commands() {
  return {{"doctor",
           "Check the kernel, FUSE, credentials, servers and clock, and say how to mend each",
           {{"--config FILE", "The client's TOML file", client::ClientConfig::kUsualFile}},
           doctor}};
}

}  // namespace ahead::tools
