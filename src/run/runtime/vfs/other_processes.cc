#include "run/runtime/vfs/other_processes.h"

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/running_programs.h"

namespace ahead::run {
namespace {

// In vfork and in execve its tables are not in their place. The first may block for good, as in
// opening a FIFO. Returns how often it has begun an execve.
long await_own_memory(pid_t pid) {
  constexpr int kMostPauses = 2000;
  constexpr timespec kPause = to_span(kMillisecond);
  for (int pauses = 0; pauses < kMostPauses; pauses++) {
    {
      const JobLock lock;
      const Process* owner = job().processes.find(pid);
      if (!owner || !owner->real_pid) return 0;
      if (!owner->spawning && !owner->handoff) return owner->handoffs_made;
    }
    sys(SYS_nanosleep, &kPause, 0);
  }
  return -EACCES;
}

// Every process has its Program at the same address.
long peek(const ProcName& owner, uintptr_t address, PeekedBytes& bytes) {
  // A first thread that has ended before the others has no memory.
  const pid_t asked = owner.tid && owner.tid != owner.pid ? owner.tid : owner.real_pid;
  if (asked != owner.real_pid && sys(SYS_tgkill, owner.real_pid, asked, 0) < 0)
    return depend_on_process(owner.pid, owner.real_pid) ?: -ENOENT;
  const long execs = await_own_memory(owner.pid);
  AHEAD_PASS(execs);
  const long result = ask_supervisor({.kind = Note::Kind::peek, .child = asked, .address = address},
                                     "another process's files");
  if (result == kRestart) return result;
  bytes = process().answers.last.bytes;
  if (await_own_memory(owner.pid) != execs) return kRestart;
  AHEAD_PASS(depend_on_process(owner.pid, owner.real_pid));
  return result == 0 ? 0 : result == -EPERM ? -EACCES : -ENOENT;
}

long find_mapped_program(pid_t real_pid, FileId id, Path& text) {
  text.assign("/proc/"), text.append(Decimal(real_pid)), text.append("/maps");
  const OwnedFd table(open_own(text.c_str(), O_RDONLY));
  // The arguments of an execve may lie at the start of the scratch room.
  const std::span<char> room = scratch<char>(Thread::kScratchBytes).last(kMiB);
  size_t size = 0;
  for (long got; (got = sys(SYS_read, table.get(), room.data() + size, room.size() - size)) > 0;)
    size += got;
  // Each line is "START-END r-xp OFFSET DEVICE INODE PATH". On btrfs and overlayfs, the device is
  // not the one that stat gives.
  const Decimal inode(id.inode);
  for (std::string_view rest(room.data(), size); rest.find('\n') != rest.npos;) {
    std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(line.size() + 1);
    // Code that has been patched lies in the job's memory, so any private part will do.
    if (line[line.find(' ') + 4] != 'p' || line.find(" /memfd:") != line.npos) continue;
    for (int field = 0; field < 4; field++) line.remove_prefix(line.find(' ') + 1);
    if (line.substr(0, line.find(' ')) == std::string_view(inode) && line.find('/') != line.npos)
      return text.assign(line.substr(line.find('/'))) ? 0 : -ENAMETOOLONG;
  }
  return -ENOENT;
}

long canonical_local_path(const char* path, Path& canonical) {
  const OwnedFd opened(open_own(path, O_PATH));
  if (opened.get() < 0) {
    canonical.assign(path);
    return 0;
  }
  AHEAD_PASS(absolute_local_path(static_cast<int>(opened.get()), "", canonical));
  canonical.cut_to(canonical.length - 1);
  return 0;
}

// The path by which it was started.
long find_started_path(const ProcName& owner, Path& text) {
  const Program& mine = program();
  Path started;
  started.assign(owner.pid == process().pid ? mine.executable_path.text() : "");
  const uintptr_t place =
      job().open_file_places.cwd_at + (as_word(mine.executable_path.bytes) - as_word(&mine.cwd));
  for (bool has_ended = owner.pid == process().pid; !has_ended;) {
    PeekedBytes bytes;
    AHEAD_PASS(peek(owner, place + started.length, bytes));
    const std::string_view part(bytes.begin(), std::ranges::find(bytes, '\0'));
    has_ended = !started.append(part) || part.size() < bytes.size();
  }
  // One in /proc would mean something else by now, or to another process.
  return started.text().starts_with("/proc/") ? -EACCES
                                              : canonical_local_path(started.c_str(), text);
}

}  // namespace

long depend_on_steps_of(Process& other) {
  Process& doer = other.lender ? *other.lender : other;
  if (&doer == &actor()) return 0;
  if (doer.horizon <= job().journal.released) return doer.expire_checkpoint(), 0;
  doer.shown.supersede(job().journal.append<Remark>(&doer));
  return doer.shown.observe(actor()) ? 0 : need_checkpoint();
}

long depend_on_process(pid_t pid, pid_t real_pid) {
  if (pid == process().pid) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process* shown = job().processes.find(pid);
    if (!shown || shown->real_pid != real_pid) return kRestart;
    return depend_on_steps_of(*shown);
  });
}

long copy_tables_of(const ProcName& owner, uintptr_t address, void* copy, size_t size) {
  if (owner.pid == process().pid) return memcpy(copy, reinterpret_cast<void*>(address), size), 0;
  PeekedBytes bytes;
  for (size_t done = 0; done < size; done += bytes.size()) {
    AHEAD_PASS(peek(owner, address + done, bytes));
    memcpy(static_cast<char*>(copy) + done, bytes.data(), std::min(bytes.size(), size - done));
  }
  return 0;
}

long find_cwd_of(const ProcName& owner, SharedFile& folder) {
  constexpr size_t kMountAt =
      offsetof(ExecPersistentState, cwd_mount) - offsetof(ExecPersistentState, cwd);
  static_assert(kMountAt + sizeof folder.mount <= sizeof(PeekedBytes));
  PeekedBytes bytes;
  AHEAD_PASS(peek(owner, job().open_file_places.cwd_at, bytes));
  memcpy(&folder.ino, bytes.data(), sizeof folder.ino);
  memcpy(&folder.mount, &bytes[kMountAt], sizeof folder.mount);
  return 0;
}

long find_descriptor_of(const ProcName& owner, int fd, Descriptor& entry) {
  if (owner.pid == process().pid) return entry = descriptor(fd), 0;
  static_assert(sizeof(Descriptor) <= sizeof(PeekedBytes));
  const InoTable& table = job().open_file_places.descriptors;
  PeekedBytes bytes;
  AHEAD_PASS(peek(owner, table.first_at - offsetof(Descriptor, ino) + fd * table.stride, bytes));
  memcpy(&entry, bytes.data(), sizeof entry);
  return 0;
}

long read_program_link(const ProcName& owner, Path& text) {
  const std::optional<RunningProgram> runs = program_of(owner.pid);
  if (!runs) return -ENOENT;
  if (might_have_held_changes(runs->id))
    AHEAD_PASS(wait_until_files_committed("the name of a local file"));
  long result = find_mapped_program(owner.real_pid, runs->id, text);
  // It is being loaded, or has been loaded from a copy, or is a file that the job made nameless.
  const bool is_nameless =
      result == 0 && text.text().substr(text.text().rfind('/')).starts_with("/#");
  if (result < 0 || is_nameless) result = find_started_path(owner, text);
  return depend_on_process(owner.pid, owner.real_pid) ?: result == -ENOENT ? -EACCES : result;
}

}  // namespace ahead::run
