// Commands on the share as a whole. Builds may run meanwhile.
#include <sys/stat.h>

#include <filesystem>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/units.h"
#include "tools/admin/backup.h"
#include "tools/admin/cluster_folder.h"
#include "tools/admin/commands.h"
#include "tools/admin/restore.h"
#include "tools/admin/snapshots.h"
#include "tools/admin/volumes.h"
#include "wire/trust/register.h"

namespace ahead::tools {
namespace {

// Returns how many problems it has printed.
Result<uint64_t> check_volume(const Arguments& arguments, const VolumeEntry& volume, bool is_only) {
  const auto link = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(link);
  uint64_t inodes = 0, bytes = 0, problems = 0;
  AHEAD_TRY((*link)->ask(CheckShare{}, [&](const Reply& reply, bool restart) {
    if (restart) inodes = bytes = problems = 0;
    const Findings findings = reply.findings.value_or(Findings{});
    inodes += findings.inodes;
    bytes += findings.content_bytes;
    problems += findings.problems.size();
    for (const std::string& problem : findings.problems) std::cout << problem << '\n';
    return Status();
  }));
  std::cout << "Checked " << inodes << " inodes and " << format_size(bytes) << " of content"
            << (is_only ? "" : " in /" + volume.path) << ".\n";
  return problems;
}

Status fsck(const Arguments& arguments) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  auto volumes = all_volumes(arguments, **link);
  AHEAD_TRY(volumes);
  const bool is_only = volumes->size() == 1;
  if (arguments.has("PATH")) {
    const auto chosen = volume_at(arguments, **link, arguments.text("PATH"));
    AHEAD_TRY(chosen);
    *volumes = {*chosen};
  }
  uint64_t problems = 0;
  for (const VolumeEntry& volume : *volumes) {
    const auto found = check_volume(arguments, volume, is_only);
    AHEAD_TRY(found);
    problems += *found;
  }
  if (problems > 0) return Error{EIO, concat("problems found: ", problems)};
  return {};
}

// `backup` and `restore` take the same arguments, and after a disaster it is easy to type the first
// for the second. So only a backup of this same cluster is replaced. Returns its size, or 0.
Result<uint64_t> check_what_would_be_replaced(const std::string& path, ClusterId cluster) {
  struct stat status;
  if (::stat(path.c_str(), &status) != 0 || status.st_size == 0) return uint64_t{0};
  const auto old = BackupReader::open(path);
  const auto first = old ? old->first_piece() : old.error();
  if (first && first->cluster == cluster) return old->bytes();
  const std::string what = !first ? first.error().message
                           : first->cluster == ClusterId{}
                               ? path + " is a backup from 0.1, perhaps of another cluster"
                               : path + " is a backup of another cluster";
  return Error{EEXIST, what +
                           ", and was left as it is. Did you mean `ahead restore`? If not, "
                           "choose another name, or remove that file first"};
}

std::string unused_name_beside(const std::string& path) {
  for (int number = 1;; number++) {
    const std::string name = concat(path, ".older-", number);
    if (struct stat status; ::lstat(name.c_str(), &status) != 0) return name;
  }
}

// Opens the backup that a new one at `path` is to build on, and notes it in `head`.
Result<BackupChain> open_base(const std::string& base_path, const std::string& path,
                              BackupPiece& head) {
  auto base = BackupChain::open(base_path);
  AHEAD_TRY(base);
  std::error_code ignored;
  for (const BackupReader& needed : base->files()) {
    if (std::filesystem::equivalent(needed.path(), path, ignored))
      return Error{EINVAL, "the new backup needs " + path +
                               ", so it cannot replace it: choose another name"};
  }
  head.base = base->newest().fingerprint();
  head.base_path = std::filesystem::proximate(
      base_path, std::filesystem::absolute(path, ignored).parent_path(), ignored);
  return base;
}

// The snapshot from which a backup is made.
class BackupSource {
 public:
  explicit BackupSource(client::DirectLink& servers) : servers_(servers) {}
  BackupSource(const BackupSource&) = delete;
  ~BackupSource() {
    if (is_own_)
      std::ignore = servers_.ask(DeleteSnapshot{servers_.welcome().root.ino, snapshot_.id});
  }

  Status choose(const Arguments& arguments) {
    // If the backup is killed, its snapshot must not hold on to the room for ever.
    constexpr Time kLifetime = 7 * 86'400 * kSecond;
    const bool needs_one =
        arguments.has("--snapshot") || arguments.has("--since") || !is_cluster_folder(arguments);
    if (servers_.welcome().version < 7) {
      return needs_one ? Error{EPROTO, "that needs every server to be upgraded"} : Status();
    }
    const auto found =
        arguments.has("--snapshot") ? find_snapshot(servers_, arguments.text("--snapshot"))
        : !is_cluster_folder(arguments)
            ? newest_snapshot()
            : take_snapshot(servers_, concat("backup.", wall_time().count()), kLifetime);
    if (!found && needs_one) return found.error();
    if (!found) {
      std::cerr << "No snapshot could be taken (" << found.error().message
                << "), so a failover would start the backup again.\n";
      return {};
    }
    snapshot_ = *found;
    is_own_ = !arguments.has("--snapshot") && is_cluster_folder(arguments);
    return {};
  }

  Ino top() const { return in_slot(snapshot_.slot, servers_.welcome().root.ino); }
  Time moment() const { return snapshot_.taken; }
  std::string describe() const {
    return is_own_ || snapshot_.id == 0
               ? ""
               : concat(", from the snapshot ", snapshot_.name, " of ", format_moment(moment()));
  }

 private:
  Result<VolumeSnapshot> newest_snapshot() {
    const auto report = list_snapshots(servers_);
    AHEAD_TRY(report);
    if (!report->snapshots.empty()) return report->snapshots.back();
    return Error{ENOENT,
                 "the volume has no snapshot, and these credentials cannot take one: see `ahead "
                 "snapshot schedule`"};
  }

  client::DirectLink& servers_;
  VolumeSnapshot snapshot_{.taken = wall_time().count()};  // without a slot, the live volume
  bool is_own_ = false;
};

Status backup(const Arguments& arguments) {
  const std::string path = arguments.text("FILE");
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  client::DirectLink& servers = **link;
  BackupPiece head{.cluster = servers.welcome().cluster};
  std::optional<BackupChain> base;
  if (arguments.has("--since")) {
    auto opened = open_base(arguments.text("--since"), path, head);
    AHEAD_TRY(opened);
    base = std::move(*opened);
  }
  auto writer = BackupWriter::create(path, base.has_value());
  AHEAD_TRY(writer);
  const auto old_bytes = check_what_would_be_replaced(path, servers.welcome().cluster);
  AHEAD_TRY(old_bytes);
  const auto half_restored = has_unfinished_restore(servers);
  AHEAD_TRY(half_restored);
  if (*half_restored) return Error{EBUSY, "the share is half restored: run `ahead restore` again"};
  const auto revoked = servers.ask(ListRevocations{});
  AHEAD_TRY(revoked);
  head.revocations = revoked->revocations;

  BackupSource source(servers);
  AHEAD_TRY(source.choose(arguments));
  head.moment = source.moment();
  AHEAD_TRY(write_backup(servers, source.top(), head, base ? &*base : nullptr, *writer));
  // The nightly backup after a mistaken `rm -rf` must not destroy the one that is now needed.
  const std::string keep_old_as = writer->bytes() < *old_bytes / 2 ? unused_name_beside(path) : "";
  AHEAD_TRY(writer->finish(keep_old_as));
  std::cout << "Wrote " << format_size(writer->bytes()) << " to " << path << source.describe()
            << ".\n";
  if (!keep_old_as.empty()) {
    std::cerr << "That is less than half of the backup before it, which has been kept as "
              << keep_old_as << ".\n";
  }
  return {};
}

// The backup has what was revoked before it was made. The folder may know of later revocations.
Result<std::vector<Revoke>> revocations_in_folder(const std::string& authority) {
  const auto issued = read_register(authority);
  AHEAD_TRY(issued);
  std::vector<Revoke> orders;
  for (const Issued& one : *issued) {
    const auto generation = read_generation(authority, one.name);
    AHEAD_TRY(generation);
    if (one.revoked) orders.push_back({.serial = static_cast<uint64_t>(one.serial)});
    if (*generation > 0) orders.push_back({.name = one.name, .generation = *generation});
  }
  return orders;
}

Status restore_backup(const Arguments& arguments) {
  if (arguments.has("--to") && !arguments.has("--path")) return Error{EINVAL, "--to needs --path"};
  auto backup = BackupChain::open(arguments.text("FILE"));
  AHEAD_TRY(backup);
  const auto revocations = revocations_in_folder(authority_of(arguments));
  AHEAD_TRY(revocations);
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto names =
      arguments.has("--path")
          ? restore_path(*backup, arguments.text("--path"),
                         arguments.text(arguments.has("--to") ? "--to" : "--path"), **link)
          : restore(*backup, *revocations, **link);
  AHEAD_TRY(names);
  std::cout << "Restored " << *names << " files and folders.\n";
  return {};
}

Status verify_backup(const Arguments& arguments) {
  auto backup = BackupChain::open(arguments.text("FILE"));
  AHEAD_TRY(backup);
  AHEAD_TRY(backup->verify());
  const auto head = backup->newest().first_piece();
  AHEAD_TRY(head);
  std::vector<std::string> files;
  for (const BackupReader& file : backup->files()) files.push_back(file.path());
  if (arguments.has("--json")) {
    using nlohmann::json;
    const json report = {{"entries", backup->names()},
                         {"bytes", backup->content_bytes()},
                         {"moment", head->moment ? json(format_moment(head->moment)) : json()},
                         {"files", files}};
    std::cout << report.dump(2, ' ', false, json::error_handler_t::replace) << std::endl;
    return {};
  }
  std::cout << "It is whole: " << backup->names() << " files and folders, "
            << format_size(backup->content_bytes())
            << (head->moment ? ", as of " + format_moment(head->moment) : "") << "." << std::endl;
  for (const std::string& file : std::span(files).subspan(1))
    std::cout << "It needs " << file << "." << std::endl;
  return {};
}

}  // namespace

std::vector<Command> share_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter file = {"FILE", "The backup"};
  const Parameter patience = {"--patience TIME", "How long to wait for an answer", "10m"};
  return {
      {"backup",
       "Save a snapshot of the share in a file",
       {{"DIR", "The folder that `ahead cluster init` made, or one from `ahead user add --backup`"},
        file,
        {"--since EARLIER", "Leave out the content that this backup has; keep the two together"},
        {"--snapshot NAME",
         "Which; by default a new one or, with a backup's credentials, the newest"},
        patience},
       backup},
      {"verify-backup",
       "Check that a backup is whole and can be restored, without any server",
       {file, {"--json", "Print JSON"}},
       verify_backup},
      {"fsck",
       "Check the namespace, and all content against its hashes",
       {folder, {"[PATH]", "The root of the one volume to check; by default, all"}, patience},
       fsck},
      {"restore",
       "Fill an empty share from a backup, or bring back one path; run it again to resume",
       {folder,
        file,
        {"--path PATH", "Restore only this file or folder, into a share that may be in use"},
        {"--to PATH", "Where to put it, if not where it was; it never replaces anything"},
        patience},
       restore_backup},
  };
}

}  // namespace ahead::tools
