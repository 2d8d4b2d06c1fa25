// `ahead backup`, `verify-backup` and `restore`. See docs/operate/backups.md.
#include <filesystem>
#include <iostream>
#include <list>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/units.h"
#include "tools/admin/backup.h"
#include "tools/admin/backup_replacing.h"
#include "tools/admin/backup_shelf.h"
#include "tools/admin/cluster_folder.h"
#include "tools/admin/commands.h"
#include "tools/admin/restore.h"
#include "tools/admin/roster.h"
#include "tools/admin/snapshots.h"
#include "tools/admin/volumes.h"
#include "wire/trust/register.h"

namespace ahead::tools {
namespace {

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
  for (const BackupReader& needed : base->files()) {
    if (std::filesystem::equivalent(needed.path(), path, ignored))
      return Error{EINVAL, "the new backup needs " + path +
                               ", so it cannot replace it: choose another name"};
  }
  head.base = base->newest().fingerprint();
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

// The snapshot from which one volume is backed up, or else the live volume. A link that lay idle
// while another volume was being copied would have lapsed, so each step makes its own.
class BackupSource {
 public:
  BackupSource(const Arguments& arguments, VolumeEntry volume)
      : arguments_(arguments), volume_(std::move(volume)) {}
  BackupSource(const BackupSource&) = delete;
  ~BackupSource() {
    if (!is_own_) return;
    if (const auto servers = reach_as_administrator(arguments_, volume_.id))
      std::ignore = (*servers)->ask(DeleteSnapshot{root_of(volume_.id), snapshot_.id});
  }

  Status choose() {
    // If the backup is killed, its snapshot must not hold on to the room for ever.
    constexpr Time kLifetime = 7 * 86'400 * kSecond;
    const auto link = reach_as_administrator(arguments_, volume_.id);
    AHEAD_TRY(link);
    client::DirectLink& servers = **link;
    // A backup's own credentials are not shown a root that lies below a closed folder.
    if (is_cluster_folder(arguments_) && !servers.welcome().root.is_folder()) {
      return Error{ENOENT, "/" + volume_.path + " is " + kVolumeIsLost +
                               "; if no backup has it, `ahead volume create --empty` gives it up"};
    }
    const auto root = servers.ask(FetchXattrs{root_of(volume_.id)});
    AHEAD_TRY(root);
    if (awaits_restore(root->facts.inodes.at(0))) {
      return Error{
          EBUSY,
          "/" + volume_.path +
              " is half restored: run `ahead restore` again, or to give that up, `chmod` it"};
    }
    const auto progress = sign_of_restore(servers);
    AHEAD_TRY(progress);
    if (!progress->empty())
      return Error{
          EBUSY,
          "the share is half restored: run `ahead restore` again, or to give that up, remove " +
              *progress};

    const bool takes_own = is_cluster_folder(arguments_) && !arguments_.has("--snapshot");
    const auto found =
        servers.welcome().version < 7 ? Error{EPROTO, "that needs every server to be upgraded"}
        : takes_own ? take_snapshot(servers, concat("backup.", wall_time().count()), kLifetime)
        : arguments_.has("--snapshot") ? find_snapshot(servers, arguments_.text("--snapshot"))
                                       : recent_snapshot(servers);
    if (!found && arguments_.has("--snapshot"))
      return Error{found.error().code, "/" + volume_.path + ": " + found.error().message};
    if (!found) {
      std::cerr << "/" << volume_.path
                << " is read as it is now, without a snapshot: " << found.error().message
                << std::endl;
      return {};
    }
    snapshot_ = *found;
    is_own_ = takes_own;
    const auto past_progress = sign_of_restore(servers);
    AHEAD_TRY(past_progress);
    if (!past_progress->empty())
      return Error{EBUSY, concat("the snapshot ", snapshot_.name, " of /", volume_.path,
                                 " shows it half restored: take another")};
    if (!takes_own) {
      std::cout << "/" << volume_.path << " is read from the snapshot " << snapshot_.name << ", of "
                << format_moment(moment()) << "." << std::endl;
    }
    return {};
  }

  Status add_to(BackupMaker& maker) const {
    const auto servers = reach_as_administrator(arguments_, volume_.id);
    AHEAD_TRY(servers);
    Status added = maker.add_volume(**servers, in_slot(snapshot_.slot, root_of(volume_.id)));
    if (added && !is_live()) added = check_snapshot_stands(**servers);
    if (added) return {};
    return Error{added.error().code, "/" + volume_.path + ": " + added.error().message};
  }
  bool is_live() const { return snapshot_.slot == SnapshotSlot::none; }
  Time moment() const { return snapshot_.taken; }
  BackupMark mark() const { return {root_of(volume_.id), snapshot_.mark()}; }

 private:
  // It is read by its slot, which passes to a later one once it has been deleted.
  Status check_snapshot_stands(client::DirectLink& servers) const {
    const auto report = list_snapshots(servers);
    AHEAD_TRY(report);
    if (std::ranges::count(report->snapshots, snapshot_.id, &VolumeSnapshot::id) > 0) return {};
    return Error{ESTALE, "the snapshot " + snapshot_.name + " has been deleted meanwhile"};
  }

  // The path of the folder in which an unfinished restore keeps its records, or "".
  Result<std::string> sign_of_restore(client::DirectLink& servers) const {
    const Ino root = in_slot(snapshot_.slot, root_of(volume_.id));
    const auto is_half_restored = has_unfinished_restore(servers, root);
    AHEAD_TRY(is_half_restored);
    if (*is_half_restored)
      return concat(volume_.path.empty() ? "" : "/", volume_.path, "/.ahead-restore");
    if (volume_.id != VolumeId::root || arguments_.has("--volume")) return std::string();
    const auto marker = marker_of_unfinished_restore(servers, root);
    AHEAD_TRY(marker);
    return marker->empty() ? "" : "/" + *marker;
  }

  // The newest, if a schedule keeps that up to date. One that was taken by hand, or by a weekly or
  // stuck schedule, would have the nightly backup save the same old state again and again.
  static Result<VolumeSnapshot> recent_snapshot(client::DirectLink& servers) {
    constexpr Time kLongestPeriod = 86'400 * kSecond, kSlack = 60 * kSecond;
    const auto report = list_snapshots(servers);
    AHEAD_TRY(report);
    if (!report->snapshots.empty() && !report->schedules.empty()) {
      const Time period = std::ranges::min(report->schedules, {}, &SnapshotSchedule::every).every;
      const Time age = wall_time().count() - report->snapshots.back().taken;
      if (std::abs(age) <= std::min(period, kLongestPeriod) + kSlack)
        return report->snapshots.back();
    }
    return Error{ENOENT,
                 "no schedule has taken one lately, and these credentials cannot: see `ahead "
                 "snapshot schedule`"};
  }

  const Arguments& arguments_;
  const VolumeEntry volume_;
  VolumeSnapshot snapshot_{.taken = wall_time().count()};  // without a slot, the live volume
  bool is_own_ = false;
};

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
  if (volumes->back().id == VolumeId::root) return volumes;
  for (const VolumeEntry& volume : *volumes) {
    BackupVolume& saved = head.volumes.emplace_back();
    saved = {root_of(volume.id), volume.path, volume.group};
    if (volumes->size() == 1 || volume.above.empty()) continue;
    AHEAD_TRY(note_folders_above(**link, saved));
  }
  return volumes;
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

// False, with nothing written, if it must begin again.
Result<bool> try_to_back_up(const Arguments& arguments) {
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
  auto writer = BackupWriter::create(path, base || !head.volumes.empty() ? 2 : 1);
  AHEAD_TRY(writer);
  const auto table = present_table(arguments);
  AHEAD_TRY(table);
  const auto old = check_what_would_be_replaced(path, head, *table);
  AHEAD_TRY(old);
  auto maker = std::make_unique<BackupMaker>(*writer);
  if (base) AHEAD_TRY(maker->build_on(*base));

  // All the snapshots come first, so that their moments are close together.
  std::list<BackupSource> sources;
  for (const VolumeEntry& volume : *volumes)
    AHEAD_TRY(sources.emplace_back(arguments, volume).choose());
  const auto is_incomplete = have_volumes_changed(arguments, *volumes);
  AHEAD_TRY(is_incomplete);
  if (*is_incomplete) return false;
  head.moment = std::ranges::min_element(sources, {}, &BackupSource::moment)->moment();
  for (const BackupSource& source : sources) {
    if (!source.is_live()) head.marks.push_back(source.mark());
  }
  AHEAD_TRY(writer->add(head));
  const bool reads_live = std::ranges::any_of(sources, &BackupSource::is_live);
  for (; !sources.empty(); sources.pop_front()) AHEAD_TRY(sources.front().add_to(*maker));
  maker.reset();
  const auto has_missed_one =
      reads_live ? have_volumes_changed(arguments, *volumes) : Result(false);
  AHEAD_TRY(has_missed_one);
  if (*has_missed_one) return false;
  AHEAD_TRY(add_last_piece(arguments, *writer));
  AHEAD_TRY(put_in_place(*writer, path, head.moment, *old));
  return true;
}

Status backup(const Arguments& arguments) {
  for (;;) {
    const auto is_done = try_to_back_up(arguments);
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
      const std::string address = concat(arguments.text("DIR"), "/addresses/", id);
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

Status restore_backup(const Arguments& arguments) {
  if (arguments.has("--to") && !arguments.has("--path")) return Error{EINVAL, "--to needs --path"};
  if (arguments.has("--volume") && arguments.has("--path"))
    return Error{EINVAL, "give --volume or --path, not both"};
  auto backup = BackupChain::open(arguments.text("FILE"));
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
  std::cout << "Restored " << *names << " files and folders.\n";
  return backup->check_listings();
}

Status verify_backup(const Arguments& arguments) {
  auto backup = BackupChain::open(arguments.text("FILE"));
  AHEAD_TRY(backup);
  AHEAD_TRY(backup->verify());
  AHEAD_TRY(backup->check_listings());
  const auto head = backup->newest().first_piece();
  AHEAD_TRY(head);
  std::vector<std::string> files;
  for (const BackupReader& file : backup->files()) files.push_back(file.path());
  std::vector<std::string> volumes;
  for (const BackupVolume& volume : backup->volumes()) volumes.push_back("/" + volume.path);
  if (arguments.has("--json")) {
    using nlohmann::json;
    const json report = {{"entries", backup->names()},
                         {"bytes", backup->content_bytes()},
                         {"moment", head->moment ? json(format_moment(head->moment)) : json()},
                         {"volumes", volumes},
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

std::vector<Command> backup_commands() {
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
         "Which; by default a new one or, with a backup's credentials, the newest if it is recent"},
        {"--volume PATH", "Save only the volume whose root this is"},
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
        patience},
       restore_backup},
  };
}

}  // namespace ahead::tools
