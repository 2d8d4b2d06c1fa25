#include "client/daemon/held_locks.h"

#include <fcntl.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cinttypes>
#include <filesystem>

#include "base/durable.h"
#include "base/fd.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/proc.h"

namespace ahead::client {
namespace {

// A note has this only until a lock is taken through a read-only descriptor.
constexpr std::string_view kOnlyWriters = " only writers";

struct OpenFile {
  std::pair<Ino, dev_t> id;
  std::string descriptor;  // its path in /proc
  bool is_folder = false;
};
using OpenFiles = std::multimap<std::pair<Ino, dev_t>, OpenFile>;

std::optional<OpenFile> file_at(const std::string& path) {
  // Without the flag, this would call the mount.
  struct statx file;
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_TYPE, &file) != 0)
    return std::nullopt;
  const dev_t device = makedev(file.stx_dev_major, file.stx_dev_minor);
  return OpenFile{{Ino{file.stx_ino}, device}, path, S_ISDIR(file.stx_mode)};
}

bool add_open_files(pid_t process, OpenFiles& files) {
  const std::string folder = concat("/proc/", process, "/fd/");
  const auto names = list_folder(folder);
  if (!names) return false;
  for (const std::string& name : *names) {
    if (const auto file = file_at(folder + name)) {
      files.emplace(file->id, *file);
    } else if (char link; errno == EACCES && ::readlink((folder + name).c_str(), &link, 1) < 0 &&
                          errno == EACCES) {
      return false;  // root without CAP_SYS_PTRACE may list them, and no more
    }
  }
  return true;
}

// `lost` is a HeldLocks::Lost.
std::optional<std::string> descriptor_of(const LostFile& file, const auto& lost,
                                         const OpenFiles& open) {
  for (auto [at, end] = open.equal_range({file.ino, file.device}); at != end; ++at) {
    if (!lost.is_new(at->second.descriptor)) return at->second.descriptor;
  }
  return std::nullopt;
}

// The link's own mode tells.
bool is_read_only(const std::string& descriptor) {
  struct stat link;
  return ::lstat(descriptor.c_str(), &link) == 0 && !(link.st_mode & S_IWUSR);
}

std::vector<ProcessDescriptor> descriptors_of(const LostFile& file, const auto& lost,
                                              const std::map<pid_t, OpenFiles>& processes) {
  std::vector<ProcessDescriptor> found;
  for (const auto& [process, open] : processes) {
    for (auto [at, end] = open.equal_range({file.ino, file.device}); at != end; ++at) {
      const std::string& path = at->second.descriptor;
      if (!lost.is_new(path) && !(lost.only_writers && is_read_only(path)))
        found.push_back({process, std::stoi(path.substr(path.rfind('/') + 1))});
    }
  }
  return found;
}

bool leads_to(const std::string& descriptor, const LostFile& file) {
  const std::optional<OpenFile> open = file_at(descriptor);
  return open && open->id == std::pair(file.ino, file.device);
}

// The mount claims a folder's lock for whoever has it open: see fuse/state/folder_locks.h. One who
// has not called flock does not count on that, and must not be fenced. Nor must one who has closed
// it since `files` was listed. Returns whether there is any.
bool drop_unlocked_folders(OpenFiles& files, const std::function<bool(Ino)>& is_locked) {
  return std::erase_if(files, [&](const auto& one) {
           if (!one.second.is_folder || !is_locked(one.first.first)) return false;
           const std::filesystem::path link = one.second.descriptor;
           const Result<std::string> info =
               read_file(link.parent_path().parent_path() / "fdinfo" / link.filename());
           return info ? info->find("FLOCK") == std::string::npos : info.error().code == ENOENT;
         }) > 0;
}

bool is_among(Ino ino, const auto& lost_files) {
  const auto found = lost_files.lower_bound({ino});
  return found != lost_files.end() && found->first.ino == ino;
}

// A file on another file system may pass for ours, which only guards more than is needed.
bool has_inode(const OpenFiles& files, Ino ino) {
  const auto found = files.lower_bound({ino, 0});
  return found != files.end() && found->first.first == ino;
}

// A daemon that detaches hands its descriptors to a child and ends, perhaps before its turn in the
// search. So that goes on until it finds no new process. False if there were always more.
bool add_open_files_of_all(OpenFiles& files, const std::function<bool(pid_t)>& is_wanted) {
  constexpr int kMostRounds = 32;
  std::set<pid_t> searched;
  for (int round = 0; round < kMostRounds; round++) {
    const size_t before = searched.size();
    for (const pid_t process : all_processes()) {
      if (searched.insert(process).second && is_wanted(process)) add_open_files(process, files);
    }
    if (searched.size() == before) return before > 0;
  }
  return false;
}

ProcStat origin_of(pid_t thread) { return ProcStat::read(thread).value_or(ProcStat{}); }

bool is_ours(pid_t process) {
  const auto status = ProcStatus::read(process);
  return status && status->number("Uid") == ::getuid();
}

// The kernel lists a FUSE mount here for as long as anything is open on it, even once unmounted.
bool may_be_in_use(dev_t device) {
  const std::string list = "/sys/class/bdi/";
  return ::access(concat(list, major(device), ":", minor(device)).c_str(), F_OK) == 0 ||
         ::access(list.c_str(), F_OK) != 0;
}

}  // namespace

std::vector<pid_t> all_processes() {
  std::vector<pid_t> processes;
  if (const auto names = list_folder("/proc")) {
    for (const std::string& name : *names) {
      if (isdigit(name[0])) processes.push_back(std::stoi(name));
    }
  }
  return processes;
}

pid_t process_of(pid_t thread) { return pid_t(status_number_of(thread, "Tgid")) ?: thread; }

Lineage process_and_ancestors(pid_t thread) {
  Lineage lineage;
  for (pid_t at = process_of(thread); at > 0; at = parent_of(at)) lineage.push_back(at);
  return lineage;
}

std::optional<uint64_t> start_of_living(pid_t process) {
  const ProcStat origin = origin_of(process);
  return origin.state == 'X' || origin.state == 'Z' ? std::nullopt : std::optional(origin.started);
}

std::string HeldLocks::note_of(LostFile file) const {
  return concat(notes_folder_, "/", uint64_t(file.ino), "-", file.device,
                file.suffix ? concat("-", file.suffix) : "");
}

void HeldLocks::begin(dev_t device, bool replaces_client) {
  device_ = device;
  started_ = origin_of(::getpid()).started;
  if (const auto id = read_file("/proc/sys/kernel/random/boot_id")) boot_id_ = *id;
  const auto names = list_folder(notes_folder_);
  if (!names) {
    if (names.error().code != ENOENT)
      log_warning("the holders of earlier locks cannot be fenced: ", names.error().message);
    return;
  }
  const std::lock_guard lock(lost_mutex_);
  for (const std::string& name : *names) {
    uint64_t ino = 0, old_device = 0, suffix = 0;
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64 "-%" SCNu64, &ino, &old_device, &suffix) <
        2)
      continue;
    LostFile file{Ino{ino}, old_device, suffix};
    const std::string path = note_of(file);
    // The kernel uses a number again only once nothing is open on the old mount.
    if (old_device == device && !replaces_client) {
      ::unlink(path.c_str());
      continue;
    }
    const Result<std::string> note = read_file(path);
    if (old_device == device && suffix == 0) {
      file.suffix = 1;
      if (const Status kept = rename_path(path, note_of(file)); !kept)
        log_warning("a restart may lift the fence of a lost lock: ", kept.error().message);
    }
    Lost& lost = lost_[file];
    if (note && note->size() > boot_id_.size() && note->starts_with(boot_id_))
      lost.oldest_taker = std::strtoull(&(*note)[boot_id_.size()], nullptr, 10);
    lost.only_writers = note && note->find(kOnlyWriters) != std::string::npos;
    if (note) lost.bystanders = bystanders_in(*note);
  }
}

void HeldLocks::note_open(Ino file, pid_t thread) {
  const std::lock_guard lock(lost_mutex_);
  const auto lost = lost_.find({file, device_, 1});
  if (lost == lost_.end() || count_descriptors(thread, file) != 0) return;
  auto& newcomers = lost->second.newcomers;
  std::erase_if(newcomers,
                [](const auto& one) { return start_of_living(one.first) != one.second.started; });
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  const uint64_t per_second = sysconf(_SC_CLK_TCK);
  const pid_t process = process_of(thread);
  newcomers[process] = {origin_of(process).started,
                        now.tv_sec * per_second + now.tv_nsec * per_second / kSecond};
}

bool HeldLocks::Lost::is_new(const std::string& path) const {
  if (newcomers.empty()) return false;
  uint64_t forked = UINT64_MAX;
  for (const pid_t process : process_and_ancestors(std::stoi(path.substr(strlen("/proc/"))))) {
    const uint64_t started = origin_of(process).started;
    if (const auto found = newcomers.find(process); found != newcomers.end())
      return found->second.started == started && forked >= found->second.opened;
    forked = started;
  }
  return false;
}

bool HeldLocks::may_hide(pid_t process, LostFile file, const Lost& lost) const {
  if (lost.oldest_taker == UINT64_MAX || !may_be_in_use(file.device)) return false;
  const ProcStat origin = origin_of(process);
  OpenFiles open;
  return origin.state != 'X' && origin.state != 'Z' && origin.started >= lost.oldest_taker &&
         origin.started <= started_ && is_ours(process) && !add_open_files(process, open);
}

// It goes no further than the session, or sshd would fence every login since the lock was taken.
bool HeldLocks::family_may_hide(pid_t thread, LostFile file, const Lost& lost) const {
  const pid_t session = origin_of(thread).session;
  for (pid_t at = process_of(thread); at > 0 && origin_of(at).session == session;
       at = parent_of(at)) {
    if (may_hide(at, file, lost)) return true;
  }
  return false;
}

std::map<LostFile, HeldLocks::Lost> HeldLocks::lost_files() const {
  const std::lock_guard lock(lost_mutex_);
  if (lost_.empty() || Clock::now() < next_search_) return lost_;
  std::optional<OpenFiles> all;
  bool is_search_whole = false;
  for (auto at = lost_.begin(); at != lost_.end();) {
    const LostFile file = at->first;
    Lost& lost = at->second;
    const auto is_suspect = [&](pid_t process) { return may_hide(process, file, lost); };
    bool is_open = leads_to(lost.descriptor, file) || is_suspect(lost.suspect);
    if (!is_open) {
      if (!all) is_search_whole = add_open_files_of_all(all.emplace(), [](pid_t) { return true; });
      lost.descriptor = descriptor_of(file, lost, *all).value_or("");
      is_open = !lost.descriptor.empty();
    }
    if (!is_open) {
      const std::vector<pid_t> processes = all_processes();
      const auto suspect = std::ranges::find_if(processes, is_suspect);
      is_open = suspect != processes.end();
      if (is_open) lost.suspect = *suspect;
    }
    // A note that stays too long costs time, but fences only those who have the file open.
    if (!is_open && !is_search_whole) {
      is_open = true;
      next_search_ = Clock::now() + std::chrono::seconds(5);
    }
    if (!is_open) ::unlink(note_of(file).c_str());
    at = is_open ? std::next(at) : lost_.erase(at);
  }
  return lost_;
}

// A note need not be synced, since no process outlasts the machine.
Status HeldLocks::write_note(Ino file, pid_t taker, bool is_writers,
                             std::vector<Bystander> bystanders) {
  Takers takers{origin_of(process_of(taker)).started, is_writers, std::move(bystanders)};
  const std::lock_guard lock(mutex_);
  if (const auto noted = noted_.find(file); noted != noted_.end()) {
    takers.oldest = std::min(takers.oldest, noted->second.oldest);
    takers.only_writers &= noted->second.only_writers;
    if (takers == noted->second) return {};
  }
  const auto create = [&] { return open_file(note_of({file, device_}), O_WRONLY | O_CREAT); };
  Result<Fd> note = create();
  if (!note && make_folder(notes_folder_)) note = create();
  if (!note) {
    log_warning("cannot take a lock: ", note.error().message);
    return Error{ENOLCK};
  }
  // A full disk has no room for this, and must keep from their locks only those who need it.
  const Status written = fill_note(note->get(), takers);
  if (!written && ::ftruncate(note->get(), 0) != 0) return Error{ENOLCK};  // so that it spares none
  if (OpenFiles open; !written && !add_open_files(taker, open)) {
    log_warning("cannot take a lock: ", written.error().message);
    noted_.try_emplace(file);
    return Error{ENOLCK};
  }
  noted_[file] = written ? takers : Takers{};
  return {};
}

// What a longer one leaves behind the list of bystanders is ignored.
Status HeldLocks::fill_note(int note, const Takers& takers) const {
  std::string mark(takers.only_writers ? kOnlyWriters : "");
  mark.resize(kOnlyWriters.size(), ' ');  // which covers an earlier one
  return write_all(note, concat(boot_id_, takers.oldest, mark, describe(takers.bystanders), "\n"));
}

// If this fails, a bystander is fenced needlessly.
void HeldLocks::note_bystanders(Ino file, std::vector<Bystander> bystanders) {
  const std::lock_guard lock(mutex_);
  const auto noted = noted_.find(file);
  if (noted == noted_.end() || noted->second.bystanders == bystanders) return;
  noted->second.bystanders = std::move(bystanders);
  if (const Result<Fd> note = open_file(note_of({file, device_}), O_WRONLY))
    std::ignore = fill_note(note->get(), noted->second);
}

std::optional<size_t> HeldLocks::count_descriptors(pid_t process, Ino file) const {
  OpenFiles open;
  return add_open_files(process, open) ? std::optional(open.count({file, device_})) : std::nullopt;
}

void HeldLocks::add(Ino file, StreamId stream) {
  const std::lock_guard lock(mutex_);
  streams_[file] = stream;
  generation_++;
}

void HeldLocks::stop_guarding(Ino file) {
  const std::lock_guard lock(mutex_);
  generation_ += streams_.erase(file);
  takers_ancestors_.erase(file);
}

void HeldLocks::remove(Ino file) {
  stop_guarding(file);
  const std::lock_guard lock(mutex_);
  if (noted_.erase(file)) ::unlink(note_of({file, device_}).c_str());
}

std::vector<StreamId> HeldLocks::guards_of(pid_t thread, Ino but_for) const {
  std::unique_lock lock(mutex_);
  std::map<Ino, StreamId> held = streams_;
  const std::map<StreamId, pid_t> jobs = jobs_;
  lock.unlock();
  held.erase(but_for);
  const std::map<LostFile, Lost> lost = lost_files();
  std::vector<StreamId> guards;
  for (pid_t at = jobs.empty() ? 0 : process_of(thread); at > 0; at = parent_of(at)) {
    for (const auto& [stream, supervisor] : jobs) {
      if (supervisor == at) guards.push_back(stream);
    }
  }
  if (held.empty() && lost.empty()) return guards;

  OpenFiles open;
  const bool known = add_open_files(thread, open);
  for (pid_t at = parent_of(thread); at > 0; at = parent_of(at)) add_open_files(at, open);
  // It may call flock at any moment, so the answer must not be kept.
  generation_ += drop_unlocked_folders(
      open, [&](Ino file) { return held.contains(file) || is_among(file, lost); });
  for (const auto& [file, stream] : held) {
    if (!known || has_inode(open, file)) guards.push_back(stream);
  }
  if (std::ranges::any_of(lost, [&](const auto& one) {
        return descriptor_of(one.first, one.second, open) ||
               family_may_hide(thread, one.first, one.second);
      }))
    guards.push_back(kLost);
  return guards;
}

std::vector<StreamId> HeldLocks::guards_of_job(pid_t supervisor) const {
  std::vector<StreamId> guards = guards_of(supervisor);
  const std::lock_guard lock(mutex_);
  for (const auto& [file, ancestors] : takers_ancestors_) {
    if (ancestors.contains(supervisor)) guards.push_back(streams_.at(file));
  }
  return guards;
}

bool HeldLocks::has_lost_lock_below(pid_t supervisor) const {
  const std::map<LostFile, Lost> lost = lost_files();
  if (lost.empty()) return false;
  OpenFiles open;
  add_open_files_of_all(open, [&](pid_t at) {
    while (at > 0 && at != supervisor) at = parent_of(at);
    return at > 0;
  });
  drop_unlocked_folders(open, [&](Ino file) { return is_among(file, lost); });
  return std::ranges::any_of(lost, [&](const auto& one) {
    return descriptor_of(one.first, one.second, open).has_value();
  });
}

bool HeldLocks::has_lost_lock_on(Ino file, pid_t thread) const {
  const auto is_of_file = [&](const auto& one) { return one.first.ino == file; };
  if (const std::lock_guard lock(lost_mutex_); std::ranges::none_of(lost_, is_of_file))
    return false;
  std::map<pid_t, OpenFiles> family;
  for (const pid_t process : process_and_ancestors(thread))
    add_open_files(process, family[process]);
  return std::ranges::any_of(lost_files(), [&](const auto& one) {
    const auto& [dead, lost] = one;
    return is_of_file(one) && (!are_all_of(lost.bystanders, descriptors_of(dead, lost, family)) ||
                               family_may_hide(thread, dead, lost));
  });
}

void HeldLocks::note_ancestors(Ino file, pid_t taker) {
  constexpr size_t kManyAncestors = 256;
  std::set<pid_t> ancestors;
  for (pid_t at = parent_of(taker); at > 0; at = parent_of(at)) ancestors.insert(at);
  const std::lock_guard lock(mutex_);
  if (!streams_.contains(file)) return;
  std::set<pid_t>& noted = takers_ancestors_[file];
  noted.merge(ancestors);
  if (noted.size() > kManyAncestors)
    std::erase_if(noted, [](pid_t one) { return ::kill(one, 0) != 0 && errno == ESRCH; });
  generation_++;
}

bool HeldLocks::is_open_in_family(pid_t thread, Ino file) const {
  OpenFiles open;
  for (pid_t at = thread; at > 0 && !open.contains({file, device_}); at = parent_of(at))
    add_open_files(at, open);
  return open.contains({file, device_});
}

// A releaser that closes the file no longer has it open.
std::optional<bool> HeldLocks::is_holder(pid_t writer, Ino locked, pid_t releaser) const {
  const pid_t process = process_of(writer);
  pid_t at = process_of(releaser);
  if (at > 0 && at == process) return true;
  while (at > 0 && at != process) at = parent_of(at);
  const bool is_ancestor = at > 0;
  if (OpenFiles open; !add_open_files(writer, open) || open.empty())
    return is_ancestor ? std::optional(true) : std::nullopt;
  if (is_open_in_family(writer, locked)) return true;
  return is_ancestor ? std::nullopt : std::optional(false);
}

std::vector<StreamId> HeldLocks::still_held(std::vector<StreamId> streams) const {
  if (streams.empty()) return streams;
  const std::lock_guard lock(mutex_);
  std::erase_if(streams, [this](StreamId stream) {
    return stream != kLost && !jobs_.contains(stream) &&
           std::ranges::none_of(streams_, [&](const auto& held) { return held.second == stream; });
  });
  return streams;
}

bool HeldLocks::does_mount_hold_any(const std::vector<StreamId>& guards) const {
  if (guards.empty()) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      streams_, [&](const auto& held) { return std::ranges::count(guards, held.second) > 0; });
}

}  // namespace ahead::client
