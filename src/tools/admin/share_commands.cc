// Commands on the share as a whole. Builds may run meanwhile.
#include <sys/stat.h>

#include <iostream>

#include "base/log.h"
#include "base/units.h"
#include "tools/admin/cluster_folder.h"
#include "tools/admin/commands.h"
#include "tools/admin/restore.h"
#include "wire/trust/register.h"

namespace ahead::tools {
namespace {

Status fsck(const Arguments& arguments) {
  const auto link = reach_as_administrator(arguments);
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
  std::cout << "Checked " << inodes << " inodes and " << format_size(bytes) << " of content.\n";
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

Status backup(const Arguments& arguments) {
  const std::string path = arguments.text("FILE");
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  client::DirectLink& servers = **link;
  auto writer = BackupWriter::create(path);
  AHEAD_TRY(writer);
  const auto old_bytes = check_what_would_be_replaced(path, servers.welcome().cluster);
  AHEAD_TRY(old_bytes);
  const auto half_restored = has_unfinished_restore(servers);
  AHEAD_TRY(half_restored);
  if (*half_restored) return Error{EBUSY, "the share is half restored: run `ahead restore` again"};
  const auto revoked = servers.ask(ListRevocations{});
  AHEAD_TRY(revoked);

  AHEAD_TRY(servers.ask(FetchBackup{}, [&](Reply reply, bool restart) -> Status {
    if (restart) AHEAD_TRY(writer->restart());
    BackupPiece piece{.inodes = std::move(reply.facts.inodes),
                      .pages = std::move(reply.facts.names),
                      .xattrs = std::move(reply.all_xattrs),
                      .last = !reply.more};
    for (const Chunk& chunk : reply.facts.chunks) piece.chunks.push_back(chunk.bytes);
    if (writer->bytes() == 0) {
      piece.cluster = servers.welcome().cluster;
      piece.revocations = revoked->revocations;
    }
    return writer->add(piece);
  }));
  // The nightly backup after a mistaken `rm -rf` must not destroy the one that is now needed.
  const std::string keep_old_as = writer->bytes() < *old_bytes / 2 ? unused_name_beside(path) : "";
  AHEAD_TRY(writer->finish(keep_old_as));
  std::cout << "Wrote " << format_size(writer->bytes()) << " to " << path << ".\n";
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
  const auto backup = BackupReader::open(arguments.text("FILE"));
  AHEAD_TRY(backup);
  const auto revocations = revocations_in_folder(authority_of(arguments));
  AHEAD_TRY(revocations);
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto names = restore(*backup, *revocations, **link);
  AHEAD_TRY(names);
  std::cout << "Restored " << *names << " files and folders.\n";
  return {};
}

}  // namespace

std::vector<Command> share_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter file = {"FILE", "The backup"};
  const Parameter patience = {"--patience TIME", "How long to wait for an answer", "10m"};
  return {
      {"fsck", "Check the namespace, and all content against its hashes", {folder, patience}, fsck},
      {"backup", "Save the whole share as it is at one moment", {folder, file, patience}, backup},
      {"restore",
       "Fill an empty share from a backup; run it again to resume",
       {folder, file, patience},
       restore_backup},
  };
}

}  // namespace ahead::tools
