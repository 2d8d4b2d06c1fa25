// Files on local disk, which go through the same overlay and the same rules as the share's.
//
// Mechanism. A process that may yet be rolled back does not change local disk. Its change is
// planned by plan(), journaled as a LocalChange and applied to the overlay, under which lies the
// kernel where the share has the client's cache. The supervisor makes the change once everything
// before it is confirmed (supervisor/output/local_effects.cc), by *at calls on descriptors. Who
// confirms the change itself depends on the folder's Zone. In the job's own nobody needs to.
// Elsewhere it is a guess, which run/state/effects.h describes. So is a look that comes after
// anything unconfirmed (run/state/looks.h): of two jobs that each raise a flag and then look for
// the other's, one must see it.
//
// Whatever a held change creates is real from the start, but has no name: a file is an O_TMPFILE,
// and a folder or link waits under a number in a staging folder. So its inode number, its
// descriptors and a working folder in it all stay true when it gets its name.
//
// Opening a file for writing can be seen too, by inotify when it is closed. So outside the job's
// own folders the supervisor opens it, and the process has a read-only stand-in until it needs the
// real description.
//
// Invariants.
//   - Every local inode in the overlay has a Sink, whose descriptor keeps its number from being
//     used again, and through which a process reaches it while the kernel knows no path to it.
//   - The supervisor changes the kernel first and the overlay afterwards, and what the overlay
//     holds may be laid over the kernel's answer twice without harm. So the only race is with a
//     change that leaves the overlay between the two questions, which Overlay::retired() reveals.
//   - The kernel is never asked under the job's lock, since a local file may be on a hung NFS.
//   - A change that cannot be predicted exactly gives kMustWait, and is left to the kernel.
#pragma once

#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {

inline bool is_below(std::string_view path, std::string_view folder) {
  return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/');
}

inline Ino local_ino(FileId id) { return job().local.inos.find(id); }
// Needs no lock, and may say yes without cause.
inline bool might_have_held_changes(FileId id) {
  const Ino ino = local_ino(id);
  return ino != Ino::none && job().overlay.might_have(ino);
}
// The same for certain, where a wrong yes would cost a wait.
inline bool has_held_changes(FileId id) {
  if (!might_have_held_changes(id)) return false;
  const JobLock lock;
  return job().overlay.find(local_ino(id)) != nullptr;
}
// Whether nobody but the job looks at a file in this zone. A program that has left the filter, such
// as gdb, is an outsider that knows the job's folders.
inline bool is_private(Zone zone) {
  const bool is_ours =
      zone == Zone::own || (zone == Zone::temporary && job().local.keeps_outsiders_from_temp()) ||
      (zone == Zone::declared && job().local.declared.state == DeclaredClaim::State::exclusive);
  return is_ours && job().processes.outside == 0 && !job().local.has_lost_privacy;
}
// Through a shared mapping that is not guarded.
inline bool may_load_from_outsiders() {
  return program().sees_outsiders || (program().maps_temporaries && !is_private(Zone::temporary));
}
// Before the job does what may bring outsiders into its $TMPDIR past the guard.
long open_temp_folder();
// What the kernel calls an open file, or with AT_FDCWD the working folder.
long kernel_path_of(int fd, Path& path);
// Turns a path that leads by the hidden way to $TMPDIR into the one that programs are to see.
void show_temp_folder(Path& path);
// Comes before a use of a folder in this zone. kRestart if the job had first to agree with others
// on who has it.
long claim_if_declared(Zone zone);
// Before a look at a local folder's size and times. Those of a declared folder change only with
// what is in it, and so are as private, though its name is not. gcc asks for those of /tmp.
long treat_as_declared_if_it_is(Target& target);
// Whether a file's bytes and attributes are private. They go with it if it is moved or linked out.
inline bool is_private(const Descriptor& file) {
  return is_private(file.zone) && !job().local.exposures.is_exposed(file.id, file.found_at);
}
inline bool is_private(const Target& file) {
  return is_private(file.zone) &&
         !job().local.exposures.is_exposed(FileId::of(file.status), file.found_at);
}

// local_paths.cc: finding things.

// What the overlay says of a name. `is_held` is false if that is for the kernel to say.
struct HeldName {
  bool is_held = false;
  bool is_present = false;
};
long find_held_name(FileId folder, std::string_view name, HeldName& held, struct stat& status);
// The folder that a held change has put this one in, if any.
long find_held_parent(FileId folder, std::optional<FileId>& parent);
// Opens a file that the overlay has. kRestart if it no longer does.
long open_held(FileId id, int flags);
// The same with O_PATH, for the runtime itself: see open_own().
long reach_held(FileId id);
// Opens such a folder as the target's anchor, and sets `path` to the kernel's way to it.
long anchor_at(FileId folder, Target& target, Path& path);
// Makes the path of a target that is such a folder one that the kernel can follow now.
long reach_held_folder(Target& folder);
// The absolute path, as the job sees it, of an open file or of AT_FDCWD.
long path_of_local(int fd, Path& path);
// The text of /proc/self/fd/N for a local file.
long link_text_of_local(int fd, Path& text);
// A path by which the supervisor would find an open file: -ENOENT if there is none, and
// kNotPublicYet while its creation is held, so that no outsider can have touched it.
inline constexpr long kNotPublicYet = -ENODATA;
long path_of_open_file(int fd, Path& path);
// The absolute path of a target, which may still have links and dots in it.
long absolute_local_path(int base, std::string_view path, Path& absolute);
// The path from `target.base` to the folder that its last name is in.
void folder_path_of(const Target& target, Path& path);
// Empty if there is no such folder.
FileId id_of_folder_of(const Target& target);
// The error, if there is no folder for the target's last name to be in.
long require_local_folder(const Target& target);
// The same, also if that folder has been removed.
long require_living_folder(const Target& target);
// Whether the two names lie on one mount, as a rename needs.
bool are_on_one_mount(const Target& one, const Target& other);
// Whether the target's last name lies somewhere below that folder. 1 if so.
long is_within_local(const Target& target, FileId folder);
long read_local_link(const Target& link, Path& text);

// looks.cc: every look at local disk outside the declared folders goes through one of these, which
// log it if it follows anything unconfirmed (run/state/looks.h).

// After the kernel has said which file a name leads to, and with what mode, or given that `error`.
long note_look_at_name(Target& target, long error);
// Before a held change gives that folder the target's name. The look at an absent name would come
// out the same if an outsider swapped the folder for another.
long note_look_at_folder_of(Target& target, FileId folder);
// After it has told a file's or a folder's size and times.
long note_look_at_content(Target& target);
// Before an open file is read or mapped, and before an open folder is listed.
long note_look_through(int fd);
long note_listing(int fd);
// The steps of a look. The first tells whether the process has anything unconfirmed in its past.
bool begin_look();
bool has_open_check(Position undated);
// For a process with undated steps, at the end of a call. False if that takes a check or a
// checkpoint.
bool put_looks_behind_barrier();
long add_to_log(const Look& look, std::string_view path);
// A file's ctime has the clock's coarse steps, so a change that comes within one leaves no trace.
bool has_just_changed(const struct stat& status);
// A change of one name that is left to the kernel, while it is under way: see SiblingsMarks.
class DirectNameChange {
 public:
  DirectNameChange() = default;
  DirectNameChange(const DirectNameChange&) = delete;
  ~DirectNameChange();

  // Waits for the looks that it would spoil.
  long begin(const Target& target);

 private:
  std::optional<FileId> folder_;
};
// Comes before a look that nothing could repeat. It is in order if the steps before it keep their
// dates, and if one is late, a rollback to its anchor takes it again. False if some step has no
// date, so that the caller must wait instead. It takes no checkpoint, and so may follow a call.
bool log_unrepeatable_look();
// Each comes before such a look, and logs it or waits. The first is at a file in that zone, and the
// second at what an outsider may have sent or set: input, or the process's priority.
long order_live_look(Zone zone);
long order_look_for_news();

// local_names.cc: changing names, and opening. Those that open return a descriptor.

// Holds a creation, link, removal or rename, or gives kMustWait. `targets` are those of the call,
// in its order. The mutation needs only its verb, flags, mode and data.
long hold_name_change(Mutation mutation, std::span<Target* const> targets);
// Waits, and has the kernel make such a change.
long change_names_now(std::span<Target* const> targets, const SyscallArgs& call,
                      const char* reason);
long open_local_file(Target& target, int flags, mode_t mode = 0);
long create_local_file(Target& target, int flags, mode_t mode);
long create_unnamed_local_file(Target& folder, int flags, mode_t mode);
// Before the kernel is given a descriptor for anything but reading: waits until the supervisor has
// opened the file, and puts its description in the stand-in's place.
long replace_stand_in(int fd);

// local_content.cc: attributes and bytes.

// Brings `target.status` up to date with held changes.
long add_held_changes(Target& target);
// Before that, if the program is to see a time that will move when they are made. Sets `is_settled`
// if `target.status` will do as it is.
long await_real_times(Target& target, bool& is_settled);
// After it, for a file that has none left. See Overlay::shown_time(). False if it changes nothing.
bool keep_shown_change_time(struct stat& status);
// As faccessat2 does, with a held mode.
long require_local(int rights, Target& target, int flags);
// Holds a change of mode or times, or gives kMustWait.
long hold_attributes(Target& target, Mutation mutation);
// Waits for the held names in a folder, so that the kernel can list it.
long await_held_names(FileId folder);

long read_local(int fd, const Descriptor& file, std::span<char> bytes, uint64_t offset);
// At `offset`, or else where the descriptor is.
long write_local(int fd, Descriptor& file, std::span<const char> bytes,
                 std::optional<uint64_t> offset);
long resize_local(int fd, const Descriptor& file, uint64_t size);
long sync_local(int fd, const Descriptor& file);
// The file's size, if the last append through its description is sure to be its last change.
long size_after_local_append(const Descriptor& file,
                             std::optional<uint64_t>& size) REQUIRES_JOB_LOCK;
// After the kernel has changed a local file's bytes for us. See Overlay::Node::outdated.
void note_direct_change(FileId id);

// A change to a file's bytes that is left to the kernel, while it is under way. Other processes may
// begin to hold changes of the file at any moment, and must predict nothing without this one.
class DirectChange {
 public:
  DirectChange() = default;
  DirectChange(const DirectChange&) = delete;
  ~DirectChange();

  // Waits until the process is committed, and for held changes that somebody may have seen.
  long begin(FileId id);

 private:
  std::optional<FileId> id_;
};

}  // namespace ahead::run
