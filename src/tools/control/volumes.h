// Reading and changing the table of volumes, for commands whose DIR is the cluster's folder.
#pragma once

#include <span>

#include "tools/control/cluster_folder.h"

namespace ahead::tools {

// `root` is a link to the root volume. A share that has never had a second volume or group has no
// table yet. It is shown as one group of all the folder's servers, with version 0.
Result<VolumeTable> read_volume_table(const Arguments& arguments, client::DirectLink& root);

// Calls `change` on the true table, again if somebody else gets in first, and returns the new one.
Result<VolumeTable> change_volume_table(const Arguments& arguments, client::DirectLink& root,
                                        const std::function<Status(VolumeTable&)>& change);

// Group 1 does not wait for a group that it has forgotten, as when it has lost its disks, but the
// cluster's folder knows that group. This waits, for up to --patience, until it has given the table
// back. Call it before taking a new number for a volume or a group, or relying on the table.
Status await_forgotten_groups(const Arguments& arguments, client::DirectLink& root);

// `ahead volume create` gives a volume its name, and only then says so in the table. One that was
// interrupted in between works for users, so this sets `is_attached` wherever the name exists.
Status note_named_volumes(client::DirectLink& root, VolumeTable& table);

// Those that users can see, the root volume first.
Result<std::vector<VolumeEntry>> all_volumes(const Arguments& arguments, client::DirectLink& root);

// The volume whose root is at `path`, which is relative to the share's root.
Result<VolumeEntry> volume_at(const Arguments& arguments, client::DirectLink& root,
                              const std::string& path);
Result<VolumeEntry> volume_at(const VolumeTable& table, const std::string& path);

// As `ahead volume create`, whose parameters `arguments` must have.
enum class ParentTime : uint8_t { now, kept };  // the mtime of the folder in which it gets its name
// Shared hosts' credentials and the alerts name volumes by number, so a restore keeps those.
struct Numbering {
  std::optional<VolumeId> wanted;  // if it is free
  size_t least_other = 0;          // if it is not: those before are for the backup's other volumes
  bool is_exact = false;           // no later one than that will do
};
void add_vacancies(VolumeTable& table, size_t least_size);
Status create_volume(const Arguments& arguments, ParentTime parent_time, Numbering numbering);
// Whether its path leads to it, whatever the table says.
bool has_its_name(const Arguments& arguments, const VolumeEntry& volume);
// For a volume that the table has. Gives it its name again if the volume above has lost that. If it
// is lost itself, it gets an empty root, which is closed to users.
Status mend_volume(const Arguments& arguments, const VolumeEntry& volume);

// Gives the servers of that volume the table now, and not when they next ask. Theirs is the only
// one left if group 1 is lost meanwhile. Any that does not answer gets it later.
void offer_table(const Arguments& arguments, client::DirectLink& root, VolumeId volume);
// Likewise, but it waits, for up to --patience, until the volume's sequencer has the table.
Status deliver_table(const Arguments& arguments, client::DirectLink& root, VolumeId volume);

// Makes the volumes of a group that is gone for good lost ones of the first group, where they can
// be restored. Fails if any of its servers answers.
Status write_off_volumes(const Arguments& arguments, VolumeTable& table, GroupId group);

// A single server of group 1 may have started on an old disk, whose table lacks the volumes that
// another group has got since. So with such a one this fails, unless most servers of that group
// take the table as it is.
Status check_group_agrees(const Arguments& arguments, const VolumeTable& table, GroupId group);

// Fails if a server of the group says that it has too few descriptors for one more volume.
Status check_descriptors(const Arguments& arguments, const GroupEntry& group);

// The names on a path of the share. EINVAL if it has "..", or a name that no folder may hold.
Result<std::vector<std::string>> names_on(const std::string& path);
// As VolumeEntry::path has it.
std::string joined(std::span<const std::string> names);

// Every server obeys them once it has that table. It waits for none.
Result<VolumeTable> revoke_in_table(const Arguments& arguments, client::DirectLink& root,
                                    const std::vector<Revoke>& orders);
// Also sends the orders to each volume but the root volume, and goes on past those that do not
// answer.
Status revoke_in_other_volumes(const Arguments& arguments, client::DirectLink& root,
                               const std::vector<Revoke>& orders);

inline constexpr char kVolumeIsLost[] = "lost: put its disk back, or run `ahead restore --volume`";

// What the servers say of their volumes, whether or not the first group is up.
struct VolumeSurvey {
  struct Row {
    VolumeEntry entry;
    VolumeStatus status;    // its sequencer's, or else any server's
    std::string sequencer;  // "host:port"; empty if it has none
    size_t copies = 0;      // servers that have its store open
    bool is_lost = false;
    std::string state;  // for a person
    // Over a moment, in all its servers.
    double operations_per_second = 0, mutations_per_second = 0, fetches_per_second = 0;
    double busy = 0;  // the share of its sequencer's thread
  };

  // With `measures_load` it takes half a second.
  static Result<VolumeSurvey> take(const Arguments& arguments, bool measures_load);
  // Among many that sleep, some volume is always electing its sequencer or being closed. That is no
  // trouble unless it was so in the earlier survey too.
  void excuse_waking(const VolumeSurvey& earlier);
  // Fails unless users can use every volume.
  Status check_served() const;
  void print() const;
  void print_json() const;

  VolumeTable table;
  std::vector<Row> rows;
  FormatVersion oldest_release = kNewestVersion;  // of the servers that have answered
};

}  // namespace ahead::tools
