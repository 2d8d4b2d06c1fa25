// Commands on the share as a whole. Builds may run meanwhile.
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

Status backup(const Arguments& arguments) {
  const std::string path = arguments.text("FILE");
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  auto writer = BackupWriter::create(path);
  AHEAD_TRY(writer);
  AHEAD_TRY((*link)->ask(FetchBackup{}, [&](Reply reply, bool restart) -> Status {
    if (restart) writer = BackupWriter::create(path);
    AHEAD_TRY(writer);
    BackupPiece piece{.inodes = std::move(reply.facts.inodes),
                      .pages = std::move(reply.facts.names),
                      .xattrs = std::move(reply.all_xattrs),
                      .last = !reply.more};
    for (const Chunk& chunk : reply.facts.chunks) piece.chunks.push_back(chunk.bytes);
    return writer->add(piece);
  }));
  std::cout << "Wrote " << format_size(writer->bytes()) << " to " << path << ".\n";
  return {};
}

Status restore_backup(const Arguments& arguments) {
  const auto backup = BackupReader::open(arguments.text("FILE"));
  AHEAD_TRY(backup);
  const auto issued = read_register(authority_of(arguments));
  AHEAD_TRY(issued);
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  if ((*link)->welcome().root.size > 0) {
    return Error{ENOTEMPTY, "the share is not empty: restore into a new cluster"};
  }
  // A cluster that keeps the old authority must not let revoked users back in.
  for (const Issued& one : *issued) {
    if (one.revoked) AHEAD_TRY((*link)->ask(Revoke{static_cast<uint64_t>(one.serial)}));
  }
  const auto names = restore(*backup, **link);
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
      {"restore", "Fill an empty share from a backup", {folder, file, patience}, restore_backup},
  };
}

}  // namespace ahead::tools
