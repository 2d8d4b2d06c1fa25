#include "run/runtime/vfs/running_programs.h"

#include <unistd.h>

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/mounts.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

FileId id_on_share(Ino ino) { return {job().settings.device, static_cast<uint64_t>(ino)}; }

// Only the kernel knows. It is asked if somebody has the file open there, and might be running it.
[[gnu::noinline]] long refuse_if_running_on_mount(const Target& file) {
  if (!file.inode.is_file() || !(file.inode.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) ||
      is_read_only(file.mount) || !is_mappable_on_mount(file.inode.ino))
    return 0;
  AHEAD_PASS(wait_until_files_committed("a program that may be running"));
  Path path;
  set_path_by_inode(path, file.inode.ino);
  const MayWaitOnMount waiting;
  const OwnedFd opened(open_own(path.c_str(), O_WRONLY | kKeepsLocks));
  return opened.get() == -ETXTBSY ? -ETXTBSY : 0;
}

// 0 if the file system keeps none.
Time time_of_birth(long base, const char* path, int flags) {
  struct statx status;
  if (sys(SYS_statx, base, path, flags, STATX_BTIME, &status) < 0) return 0;
  return status.stx_mask & STATX_BTIME
             ? to_time({status.stx_btime.tv_sec, status.stx_btime.tv_nsec})
             : 0;
}

struct Runners {
  bool are_running = false;
  Position horizon = 0;  // of those who run the file, or would after a rollback
};

Runners find_runners(FileId id, Time born) REQUIRES_JOB_LOCK {
  Runners runners;
  const auto is_it = [&](const RunningProgram& one) {
    return one.id == id && (!one.born || (born != 0 && one.born == born));
  };
  const auto rely_on = [&](Process& process) REQUIRES_JOB_LOCK {
    process.expire_checkpoint();
    runners.horizon = std::max(runners.horizon, process.horizon);
  };
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    if (process.state != Process::State::running || !is_it(process.runs)) return;
    runners.are_running = true;
    rely_on(process);
  });
  for (const Checkpoint& checkpoint : job().checkpoints) {
    if (is_it(checkpoint.saved.runs)) rely_on(*checkpoint.process);
  }
  return runners;
}

}  // namespace

RunningProgram identify_program(int fd) {
  const Descriptor& file = descriptor(fd);
  const bool is_shared = file.kind == Descriptor::Kind::share;
  RunningProgram runs{is_shared ? id_on_share(file.ino) : file.id};
  if (!is_shared && job().sinks.might_have(file.id))
    runs.born = time_of_birth(fd, "", AT_EMPTY_PATH);
  const SharedFile& shared = program().executable;
  runs.ino = shared.ino, runs.folder = shared.folder, runs.mount = shared.mount;
  runs.name = shared.name;
  return runs;
}

std::optional<RunningProgram> program_of(pid_t pid) {
  const JobLock lock;
  const Process* named = pid ? job().processes.find(pid) : nullptr;
  return named && !named->is_outside && named->real_pid ? std::optional(named->runs) : std::nullopt;
}

// The answer is as of one moment, and is given once no rollback can change what was true then.
long refuse_if_running(Target& file) {
  const FileId id = file.in_share ? id_on_share(file.inode.ino) : FileId::of(file.status);
  if (file.in_share) AHEAD_PASS(refuse_if_running_on_mount(file));
  if (!job().processes.may_have_run(id)) return 0;
  Time born = 0;
  if (!file.in_share) {
    const OwnedFd held(file.held ? reach_held(id) : -1);
    if (file.held) AHEAD_PASS(held.get());
    born = file.held ? time_of_birth(held.get(), "", AT_EMPTY_PATH)
                     : time_of_birth(file.base, file.path, file.at_flags());
  }
  Runners runners;
  Position last_rollback;
  {
    const JobLock lock;
    runners = find_runners(id, born);
    last_rollback = job().journal.last_rollback;
  }
  if (runners.horizon > job().journal.released) {
    AHEAD_PASS(wait_until_committed("a program that may be running", runners.horizon));
    if (job().journal.last_rollback != last_rollback) return kRestart;
  }
  if (!runners.are_running) return 0;
  return (file.in_share ? require(W_OK, file) : require_local(W_OK, file, AT_EACCESS)) ?: -ETXTBSY;
}

long refuse_if_being_written(const Target& file) {
  // The descriptor that memfd_create gives does not count.
  if (!file.in_share && file.status.st_dev == job().reserves.memory_device) return 0;
  const auto writes_it = [&](const Descriptor& open) {
    const bool is_it =
        file.in_share ? ino_on_share(open) == file.inode.ino : open.id == FileId::of(file.status);
    return is_it && open.may_write();
  };
  return std::ranges::any_of(std::span(program().descriptors, program().descriptor_end), writes_it)
             ? -ETXTBSY
             : 0;
}

}  // namespace ahead::run
