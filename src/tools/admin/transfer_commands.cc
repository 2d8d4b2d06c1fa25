#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <iostream>
#include <ranges>

#include "base/log.h"
#include "base/units.h"
#include "tools/admin/commands.h"
#include "tools/transfer/clone.h"
#include "tools/transfer/local_tree.h"
#include "tools/transfer/share_tree.h"
#include "tools/transfer/transfer.h"
#include "tools/transfer/untouched_tree.h"

namespace ahead::tools {
namespace {

namespace stdfs = std::filesystem;

enum class Direction { into_share, out_of_share };

Result<std::string> resolved(const std::string& path) {
  std::error_code error;
  const stdfs::path real = stdfs::weakly_canonical(stdfs::absolute(path, error), error);
  if (error) return system_error(path, error);
  return (real.has_filename() ? real : real.parent_path()).string();
}

Status make_destination(const std::string& path) {
  std::error_code error;
  stdfs::create_directories(stdfs::path(path).parent_path(), error);
  if (error) return system_error(path, error);
  if (::mkdir(path.c_str(), kUnfinishedFolder) == 0)
    return restore_unfinished_mode(open_file(path, O_PATH | O_DIRECTORY | O_NOFOLLOW), path);
  if (errno != EEXIST) return system_error(path);
  return stdfs::is_directory(path, error) ? Status() : Error{ENOTDIR, path + " is not a folder"};
}

Result<TransferOptions> options_in(const Arguments& arguments, Direction direction) {
  TransferOptions options = {.overwrite = arguments.has("--overwrite") || arguments.has("--mirror"),
                             .verify_only = arguments.has("--verify-only"),
                             .mirror = arguments.has("--mirror"),
                             .dry_run = arguments.has("--dry-run"),
                             .leaves_out_snapshots = direction == Direction::into_share};
  if (options.dry_run && options.verify_only)
    return Error{EINVAL, "give --dry-run or --verify-only, not both"};
  if (arguments.has("--max-delete")) {
    if (!options.mirror) return Error{EINVAL, "--max-delete needs --mirror"};
    AHEAD_TRY(
        assign(options.max_delete.emplace(), arguments.number("--max-delete", 0, UINT64_MAX)));
  }
  AHEAD_TRY(assign(options.excluded, Exclusions::parse(arguments.list("--exclude"))));
  return options;
}

// Such a pattern would match nothing, and so protect nothing.
Status refuse_whole_paths(const Arguments& arguments, const std::string& top) {
  for (const std::string& pattern : arguments.list("--exclude")) {
    if (top.size() > 1 && top.starts_with('/') && is_within(pattern, top)) {
      return Error{EINVAL, concat("the pattern '", pattern, "' would be looked for inside ", top,
                                  ": leave that part out or, if it is meant, put a dot in front")};
    }
  }
  return {};
}

Status copy_tree(const Arguments& arguments, Direction direction) {
  TransferOptions options;
  AHEAD_TRY(assign(options, options_in(arguments, direction)));
  const Result<std::string> from = resolved(arguments.text("FROM"));
  const Result<std::string> to = resolved(arguments.text("TO"));
  AHEAD_TRY(from);
  AHEAD_TRY(to);
  std::error_code error;
  if (!stdfs::is_directory(*from, error)) return Error{ENOTDIR, *from + " is not a folder"};
  if (is_within(*from, *to) || is_within(*to, *from)) {
    return Error{EINVAL, "one of the two folders holds the other"};
  }

  for (const std::string& top : {*from, *to, arguments.text("FROM"), arguments.text("TO")})
    AHEAD_TRY(refuse_whole_paths(arguments, top));

  const bool inward = direction == Direction::into_share;
  const auto share =
      ShareTree::open(inward ? *to : *from, inward ? "ahead import" : "ahead export");
  AHEAD_TRY(share);
  LocalTree local(inward ? *from : *to, inward);
  if (!options.verify_only && !options.dry_run) AHEAD_TRY(make_destination(*to));

  Tree *source = &local, *destination = share->get();
  if (!inward) std::swap(source, destination);
  UntouchedTree untouched(*destination, *to);
  const Result<TransferReport> report =
      transfer(*source, options.dry_run ? untouched : *destination, options);
  AHEAD_TRY(report);
  for (const auto& [what, omitted] : report->left_out) {
    std::cerr << "Left out " << what << ", which " << (inward ? "the share" : "the copy")
              << " cannot hold: " << omitted.entries << ", the first at " << omitted.first_path
              << "\n";
  }
  if (report->narrowed > 0) {
    std::cerr << "Narrowed " << format_count(report->narrowed, "NFSv4 access list")
              << ", as shown above, where a POSIX list cannot say the same.\n";
  }
  if (options.dry_run) {
    std::cout << "Would copy " << format_size(report->bytes_copied) << " and delete "
              << report->deleted << " entries. Nothing was changed.\n";
    return {};
  }
  std::cout << "Verified " << report->total.entries << " entries, "
            << format_size(report->total.bytes)
            << (report->left_out.empty() ? "" : ", but for what was left out") << "; copied "
            << format_size(report->bytes_copied)
            << (options.mirror ? concat("; deleted ", report->deleted, " entries") : "") << ".\n";
  if (report->owners_changed > 0) {
    std::cout << report->owners_changed << " are now yours: only root can keep other owners.\n";
  }
  return {};
}

Status clone(const Arguments& arguments) {
  constexpr size_t kMostNamed = 10;
  const auto report =
      clone_tree(arguments.text("FROM"), arguments.text("TO"), arguments.has("--skip-unreadable"));
  AHEAD_TRY(report);
  for (const std::string& why : report->left_out) std::cerr << "Left out " << why << "\n";
  std::cout << "Cloned " << report->total.entries << " entries, "
            << format_size(report->total.bytes) << ".\n";
  if (report->changed.empty()) return {};
  std::cerr << format_count(report->changed.size(), "file")
            << " changed meanwhile, so the clone is not of one moment. For one that is, clone a "
               "snapshot.\n";
  for (const std::string& path : report->changed | std::views::take(kMostNamed))
    std::cerr << "  " << path << "\n";
  return {};
}

Command command(std::string name, std::string summary, Direction direction) {
  const std::string local = "A local folder", shared = "A folder on the mount";
  const bool inward = direction == Direction::into_share;
  return {std::move(name),
          std::move(summary),
          {{"FROM", inward ? local : shared},
           {"TO", (inward ? shared : local) +
                      " to hold what FROM holds; if it exists, it keeps its owner and mode"},
           // Off, so that a copy destroys nothing. Give it to bring an older copy up to date. There
           // is no gain to measure. See journal/import-export.md.
           {"--overwrite",
            "Replace files that differ, and owners and modes inside TO even if that lets more "
            "people in"},
           // Off for the same reason. Give it while a filer is still the master copy. See
           // journal/cut-over.md.
           {"--mirror", "As --overwrite, and delete what FROM lacks; verify both ways"},
           {"--exclude PATTERN...",
            "Neither copy nor delete what matches, as '*.o' or /scratch; repeatable"},
           {"--max-delete N",
            "Let --mirror delete up to N entries; by default it refuses if FROM looks unmounted"},
           {"--dry-run", "Only list what it would add, replace, update and delete"},
           {"--verify-only", "Only compare"}},
          [direction](const Arguments& arguments) { return copy_tree(arguments, direction); }};
}

}  // namespace

std::vector<Command> transfer_commands() {
  return {command("import", "Copy a tree into the share and verify it; run it again to resume",
                  Direction::into_share),
          command("export", "Copy a tree out of the share and verify it; run it again to resume",
                  Direction::out_of_share),
          {"clone",
           "Make a writable copy of a tree within a volume, times included, without moving content",
           {{"FROM", "A folder on the mount, perhaps in a snapshot"},
            {"TO", "The copy, which must not exist yet"},
            // Off, so that no clone is silently incomplete. Give it when a part will do. There is
            // no gain to measure. See journal/snapshots.md.
            {"--skip-unreadable", "Leave out what you may not read, and other volumes"}},
           clone}};
}

}  // namespace ahead::tools
