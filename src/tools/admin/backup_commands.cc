// `ahead backup`, `verify-backup` and `restore`. See docs/operate/backups.md.
#include <fcntl.h>

#include <csignal>
#include <filesystem>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/units.h"
#include "tools/admin/commands.h"
#include "tools/backup/backup.h"
#include "tools/backup/backup_replacing.h"
#include "tools/backup/backup_shelf.h"
#include "tools/backup/backup_sources.h"
#include "tools/backup/restore.h"
#include "tools/backup/volume_tasks.h"
#include "tools/control/cluster_folder.h"
#include "tools/control/roster.h"
#include "tools/control/snapshots.h"
#include "tools/control/volumes.h"
#include "wire/trust/register.h"

namespace ahead::tools {
namespace {

constexpr std::string_view kStandardOutput = "-";

Result<VolumeTable> present_table(const Arguments& arguments) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  return read_volume_table(arguments, **link);
}

// Opens the backup that a new one at `path` is to build on, and notes it in `head`.
Result<BackupChain> open_base(const std::string& base_path, const std::string& path,
                              BackupPiece& head) {
  auto base = BackupChain::open(base_path);
  AHEAD_TRY(base);
  std::error_code ignored;
  head.base = base->newest().fingerprint();
  // Nobody can tell where a stream will be stored, so it must be put beside its base. A symlink
  // such as `latest` would lead elsewhere by then.
  if (path == kStandardOutput) {
    head.base_path = std::filesystem::weakly_canonical(base_path, ignored).filename();
    return base;
  }
  for (const BackupReader& needed : base->files()) {
    if (std::filesystem::equivalent(needed.path(), path, ignored))
      return Error{EINVAL, "the new backup needs " + path +
                               ", so it cannot replace it: choose another name"};
  }
  head.base_path = std::filesystem::proximate(
      base_path, std::filesystem::absolute(path, ignored).parent_path(), ignored);
  for (const BackupReader& needed : base->files()) {
    if (const Status noted = note_dependent(needed, path); !noted) {
      std::cerr << "Keep " << needed.path() << " yourself, since a backup that replaces it cannot "
                << "know that this one needs it: " << noted.error().message << std::endl;
    }
  }
  return base;
}

// The reply has the inode and its lists too, all of one moment.
Result<Inode> note_folder(client::DirectLink& link, Ino folder, BackupVolume& below) {
  auto reply = link.ask(FetchXattrs{folder});
  AHEAD_TRY(reply);
  std::ranges::move(reply->facts.lists, std::back_inserter(below.lists_above));
  if (!reply->xattrs.empty()) below.xattrs_above.push_back({folder, std::move(reply->xattrs)});
  return reply->facts.inodes.at(0);
}

Status note_folders_above(client::DirectLink& link, BackupVolume& volume) {
  AHEAD_TRY(assign(volume.share_root.emplace(), note_folder(link, Ino::root, volume)));
  const auto names = names_on(volume.path);
  AHEAD_TRY(names);
  Ino parent = Ino::root;
  for (const std::string& name : std::span(*names).first(names->size() - 1)) {
    const auto found = look_up(link, parent, name);
    AHEAD_TRY(found);
    parent = found->ino;
    AHEAD_TRY(assign(volume.above.emplace_back(), note_folder(link, parent, volume)));
  }
  return {};
}

// Fills in what the root volume knows, and returns the volumes to save, each after the one above
// it.
Result<std::vector<VolumeEntry>> survey_share(const Arguments& arguments, BackupPiece& head) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  head.cluster = (*link)->welcome().cluster;
  const auto revoked = (*link)->ask(ListRevocations{});
  AHEAD_TRY(revoked);
  head.revocations = revoked->revocations;
  AHEAD_TRY(assign(head.authority, authority_fingerprint(arguments)));
  const auto table = read_volume_table(arguments, **link);
  AHEAD_TRY(table);
  for (const VolumeEntry& volume : table->volumes) {
    if (volume.is_deleted() || volume.is_vacant()) head.last_retired = volume.id;
  }
  head.last_retired = std::max(head.last_retired, table->last_reserved);
  auto volumes =
      arguments.has("--volume") ? std::vector<VolumeEntry>() : all_volumes(arguments, **link);
  AHEAD_TRY(volumes);
  if (arguments.has("--volume")) {
    const auto chosen = volume_at(arguments, **link, arguments.text("--volume"));
    AHEAD_TRY(chosen);
    *volumes = {*chosen};
  }
  std::ranges::sort(*volumes, {}, &VolumeEntry::path);
  return volumes;
}

Status note_volumes(const Arguments& arguments, const BackupSources& sources, BackupPiece& head) {
  for (const VolumeEntry& volume : sources.lacking) {
    head.lacking.push_back({root_of(volume.id), volume.path, volume.group});
    // A restore must give its number to no other, since a shared host's credentials may name it.
    head.last_retired = std::max(head.last_retired, volume.id);
  }
  if (sources.all.back().volume().id == VolumeId::root) return {};
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto is_lacking = [&](Ino folder) {
    return std::ranges::count(sources.lacking, volume_of(folder), &VolumeEntry::id) > 0;
  };
  for (const BackupSource& source : sources.all) {
    const VolumeEntry& volume = source.volume();
    BackupVolume& saved = head.volumes.emplace_back();
    saved = {root_of(volume.id), volume.path, volume.group};
    if (sources.all.size() == 1 || volume.above.empty()) continue;
    if (std::ranges::none_of(volume.above, is_lacking))
      AHEAD_TRY(note_folders_above(**link, saved));
  }
  return {};
}

Status check_lacks_nothing(const std::string& path, const BackupPiece& head) {
  if (head.lacking.empty()) return {};
  std::string paths;
  for (const BackupVolume& volume : head.lacking)
    paths += (paths.empty() ? "/" : ", /") + volume.path;
  return Error{EHOSTDOWN, concat(path, " lacks ", format_count(head.lacking.size(), "volume"),
                                 " that could not be reached when it was made: ", paths)};
}

// The table is read again, since volumes may have been made meanwhile.
Status add_last_piece(const Arguments& arguments, BackupWriter& writer) {
  const auto table = present_table(arguments);
  AHEAD_TRY(table);
  BackupPiece piece{.last = true};
  for (const VolumeEntry& volume : table->volumes) {
    if (!volume.above.empty() && !volume.path.ends_with(kAbandoned))
      piece.parents_of_volumes.push_back(volume.above.front());
    // A snapshot may be from before the deletion.
    if (volume.is_deleted()) piece.parents_of_volumes.push_back(volume.deleted_from);
  }
  return writer.add(piece);
}

// Files that have been moved into a new volume would be in none of the snapshots, and a volume
// that has been deleted is being emptied.
Result<bool> have_volumes_changed(const Arguments& arguments,
                                  const std::vector<VolumeEntry>& known) {
  if (arguments.has("--volume")) return false;
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto now = all_volumes(arguments, **link);
  AHEAD_TRY(now);
  return now->size() != known.size() || std::ranges::any_of(*now, [&](const VolumeEntry& volume) {
           return std::ranges::count(known, volume.id, &VolumeEntry::id) == 0;
         });
}

// Each volume's snapshot is deleted as soon as that volume has been copied.
Status copy_volumes(size_t at_once, std::list<BackupSource> sources, BackupContents& contents) {
  VolumeTasks tasks(at_once);
  while (!sources.empty()) {
    AHEAD_TRY(tasks.await_turn());
    std::list<BackupSource> one;
    one.splice(one.end(), sources, sources.begin());
    auto work = [&contents, own = std::move(one)](const std::stop_token& stop) {
      return own.front().add_to(contents, stop);
    };
    tasks.start("", std::move(work), std::identity());
  }
  return tasks.await_all();
}

// False, with nothing written, if it must begin again. `stream` is open if FILE is "-".
Result<bool> try_to_back_up(const Arguments& arguments, const Fd& stream) {
  const auto parallel = parallel_volumes(arguments);
  AHEAD_TRY(parallel);
  const std::string path = arguments.text("FILE");
  BackupPiece head{.counts_left_out = true};
  const auto volumes = survey_share(arguments, head);
  AHEAD_TRY(volumes);
  std::optional<BackupChain> base;
  if (arguments.has("--since")) {
    auto opened = open_base(arguments.text("--since"), path, head);
    AHEAD_TRY(opened);
    base = std::move(*opened);
  }
  auto writer = stream ? BackupWriter::stream_to(stream) : BackupWriter::create(path);
  AHEAD_TRY(writer);
  const auto table = present_table(arguments);
  AHEAD_TRY(table);
  auto old = stream ? std::optional<Replaced>()
                    : check_what_would_be_replaced(path, head.cluster, *volumes, *table);
  AHEAD_TRY(old);
  auto contents = std::make_unique<BackupContents>(*writer);
  if (base) AHEAD_TRY(contents->build_on(*base));

  auto chosen = choose_sources(arguments, *table, *volumes);
  AHEAD_TRY(chosen);
  AHEAD_TRY(note_volumes(arguments, *chosen, head));
  if (*old) (*old)->note_lacking(head.lacking);
  std::list<BackupSource>& sources = chosen->all;
  const auto is_incomplete = have_volumes_changed(arguments, *volumes);
  AHEAD_TRY(is_incomplete);
  if (*is_incomplete) return false;
  head.moment = std::ranges::min_element(sources, {}, &BackupSource::moment)->moment();
  for (const BackupSource& source : sources) {
    if (!source.is_live()) head.marks.push_back(source.mark());
    const VolumeId id = volume_of(source.mark().root);
    const auto link = reach_as_administrator(arguments, id);
    AHEAD_TRY(link);
    AHEAD_TRY(assign(head.settings.emplace_back(), read_settings(**link, id)));
    head.settings.back().reserved_bytes = source.volume().reserved_bytes;
  }
  AHEAD_TRY(writer->add(head));
  const bool reads_live = std::ranges::any_of(sources, &BackupSource::is_live);
  AHEAD_TRY(copy_volumes(*parallel, std::move(sources), *contents));
  contents.reset();
  const auto has_missed_one =
      reads_live ? have_volumes_changed(arguments, *volumes) : Result(false);
  AHEAD_TRY(has_missed_one);
  if (*has_missed_one && stream)
    return Error{EAGAIN,
                 "a volume has been made or deleted meanwhile, so what was written is no backup: "
                 "run this again"};
  if (*has_missed_one) return false;
  AHEAD_TRY(add_last_piece(arguments, *writer));
  AHEAD_TRY(stream ? writer->finish_stream() : put_in_place(*writer, path, head.moment, *old));
  AHEAD_TRY(check_lacks_nothing(stream ? "the backup" : path, head));
  return true;
}

// From now on, whatever is printed goes to standard error. If the reader goes away, the backup
// fails in the ordinary way, and so deletes its snapshots.
Result<Fd> take_standard_output() {
  Fd output(::fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  if (!output || ::dup2(STDERR_FILENO, STDOUT_FILENO) < 0) return system_error("standard output");
  std::signal(SIGPIPE, SIG_IGN);
  return output;
}

Status backup(const Arguments& arguments) {
  Fd stream;
  if (arguments.text("FILE") == kStandardOutput) AHEAD_TRY(assign(stream, take_standard_output()));
  for (;;) {
    const auto is_done = try_to_back_up(arguments, stream);
    AHEAD_TRY(is_done);
    if (*is_done) return {};
    std::cerr << "A volume has just been made or deleted, so the backup begins again." << std::endl;
  }
}

// The backup has what was revoked before it was made. The folder may know of later revocations.
Result<std::vector<Revoke>> revocations_in_folder(const std::string& authority) {
  const auto issued = read_register(authority);
  AHEAD_TRY(issued);
  std::vector<Revoke> orders;
  for (const Issued& one : *issued) {
    if (one.revoked) orders.push_back({.serial = static_cast<uint64_t>(one.serial)});
  }
  const auto unlisted = read_unlisted_revocations(authority);
  AHEAD_TRY(unlisted);
  for (const Serial serial : *unlisted) orders.push_back({.serial = static_cast<uint64_t>(serial)});
  const auto generations = read_generations(authority);
  AHEAD_TRY(generations);
  for (const auto& [name, generation] : *generations) {
    if (generation > 0) orders.push_back({.name = name, .generation = generation});
  }
  return orders;
}

// A server's serial number is just its number, which under another authority is another server's.
// Nor does it revoke a server of the new cluster itself, which may have been set up from an old
// copy of the folder: there is no way to undo that.
Result<std::vector<Revoke>> revocations_to_repeat(const Arguments& arguments,
                                                  const BackupChain& backup) {
  auto orders = revocations_in_folder(authority_of(arguments));
  AHEAD_TRY(orders);
  const auto head = backup.newest().first_piece();
  AHEAD_TRY(head);
  const auto authority = authority_fingerprint(arguments);
  AHEAD_TRY(authority);
  // The users of another cluster's volume are not those who bear their names here.
  const bool is_foreign =
      arguments.has("--volume") && !head->authority.empty() && head->authority != *authority;
  std::set<ServerId> servers;
  for (const Revoke& order : head->revocations) {
    if (is_foreign) break;
    if (!order.is_of_server()) {
      orders->push_back(order);
    } else if (head->authority == *authority || head->authority.empty()) {
      servers.insert(order.serial);
    }
  }
  const auto made = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(made);
  for (const auto& [group, ids] : *made) {
    for (const ServerId id : ids) {
      const std::string address = concat(serving_folder(arguments.text("DIR")), "/addresses/", id);
      if (id != 0 && ::access(address.c_str(), F_OK) != 0 && errno == ENOENT) servers.insert(id);
    }
  }
  if (servers.empty()) return orders;
  const auto link = reach_as_administrator(arguments);
  const auto roster = link ? Roster::take(arguments, **link) : link.error();
  AHEAD_TRY(roster);
  AHEAD_TRY(roster->check_complete());
  for (const ServerId id : servers) {
    if (!roster->is_in_service(id)) {
      orders->push_back({.serial = id});
    } else if (head->authority == *authority) {
      std::cerr << "Server " << id
                << " had been removed, but this cluster uses its certificate, so "
                << "that stays valid. To end that, replace the server." << std::endl;
    }
  }
  return orders;
}

Result<BackupChain> open_backup(const Arguments& arguments) {
  if (arguments.text("FILE") == kStandardOutput)
    return Error{EINVAL, "a backup cannot be read from a pipe: copy it into a file first"};
  return BackupChain::open(arguments.text("FILE"));
}

Status restore_backup(const Arguments& arguments) {
  if (arguments.has("--to") && !arguments.has("--path")) return Error{EINVAL, "--to needs --path"};
  if (arguments.has("--volume") && arguments.has("--path"))
    return Error{EINVAL, "give --volume or --path, not both"};
  AHEAD_TRY(parallel_volumes(arguments));
  auto backup = open_backup(arguments);
  AHEAD_TRY(backup);
  const auto groups = Survey::groups_in(arguments.text("DIR"));
  if (!arguments.has("--path") && groups && groups->size() > 1) {
    const auto link = reach_as_administrator(arguments);
    AHEAD_TRY(link);
    AHEAD_TRY(await_forgotten_groups(arguments, **link));
  }
  const auto revocations =
      arguments.has("--path") ? std::vector<Revoke>() : revocations_to_repeat(arguments, *backup);
  AHEAD_TRY(revocations);
  const auto names = arguments.has("--path") ? restore_path(arguments, *backup)
                                             : restore(arguments, *backup, *revocations);
  AHEAD_TRY(names);
  std::cout << "Restored " << *names
            << (*names == 1 ? " file or folder.\n" : " files and folders.\n");
  AHEAD_TRY(backup->check_listings());
  if (arguments.has("--path") || arguments.has("--volume")) return {};
  const auto head = backup->newest().first_piece();
  AHEAD_TRY(head);
  return check_lacks_nothing(arguments.text("FILE"), *head);
}

Status verify_backup(const Arguments& arguments) {
  auto backup = open_backup(arguments);
  AHEAD_TRY(backup);
  AHEAD_TRY(backup->verify());
  AHEAD_TRY(backup->check_listings());
  const auto head = backup->newest().first_piece();
  AHEAD_TRY(head);
  std::vector<std::string> files;
  for (const BackupReader& file : backup->files()) files.push_back(file.path());
  std::vector<std::string> volumes;
  for (const BackupVolume& volume : backup->volumes()) volumes.push_back("/" + volume.path);
  std::vector<std::string> lacking;
  for (const BackupVolume& volume : head->lacking) lacking.push_back("/" + volume.path);
  if (arguments.has("--json")) {
    using nlohmann::json;
    json report = {{"entries", backup->names()},
                   {"bytes", backup->content_bytes()},
                   {"moment", head->moment ? json(format_moment(head->moment)) : json()},
                   {"volumes", volumes},
                   {"files", files}};
    if (!lacking.empty()) report["lacking"] = lacking;
    std::cout << report.dump(2, ' ', false, json::error_handler_t::replace) << std::endl;
    return check_lacks_nothing(arguments.text("FILE"), *head);
  }
  std::cout << (lacking.empty() ? "It is whole: " : "It is undamaged: ") << backup->names()
            << " files and folders, " << format_size(backup->content_bytes())
            << (head->moment ? ", as of " + format_moment(head->moment) : "") << "." << std::endl;
  for (const std::string& file : std::span(files).subspan(1))
    std::cout << "It needs " << file << "." << std::endl;
  return check_lacks_nothing(arguments.text("FILE"), *head);
}

}  // namespace

std::vector<Command> backup_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter file = {"FILE", "The backup"};
  const Parameter patience = {"--patience TIME", "How long to wait for an answer", "10m"};
  return {
      {"backup",
       "Save a snapshot of the share in a file",
       {{"DIR", "The folder that `ahead cluster init` made, or one from `ahead user add --backup`"},
        {"FILE", "The backup, or - for standard output"},
        {"--since EARLIER", "Leave out the content that this backup has; keep the two together"},
        {"--snapshot NAME",
         "Which; by default a new one or, with a backup's credentials, the newest if it is recent"},
        {"--volume PATH", "Save only the volume whose root this is"},
        kParallelOption,
        patience},
       backup},
      {"verify-backup",
       "Check that a backup is whole and can be restored, without any server",
       {file, {"--json", "Print JSON"}},
       verify_backup},
      {"restore",
       "Fill an empty share from a backup, or bring back one path; run it again to resume",
       {folder,
        file,
        {"--path PATH", "Restore only this file or folder, into a share that may be in use"},
        {"--to PATH", "Where to put it, if not where it was; it never replaces anything"},
        {"--volume PATH", "Restore only this volume, which must be empty or absent"},
        {"--same N...", "The share's volume N is the backup's volume N, renamed or changed since"},
        {"--other N...", "The share's volume N is not the backup's, which is made beside it"},
        // Off, since the folders may have been closed since the backup. Give it if the group cannot
        // be started. There is no gain to measure. See journal/restores-that-ask.md.
        {"--without-group N...",
         "If that group is down, give the folders above its volumes the backup's rights"},
        kParallelOption,
        patience},
       restore_backup},
  };
}

}  // namespace ahead::tools
