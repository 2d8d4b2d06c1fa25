#include "run/runtime/vfs/proc_open_files.h"

#include "run/runtime/vfs/other_processes.h"
#include "run/runtime/vfs/proc_view.h"
#include "run/runtime/vfs/running_programs.h"

namespace ahead::run {
namespace {

constexpr const char* kReason = "the offset of a file in /proc";

void set_path_of_text(const ProcName& owner, int fd, Path& path) {
  real_folder_of(owner, owner.real_pid, path);
  path.append("/fdinfo/");
  path.append(Decimal(fd));
}

long read_description(Description& description, Description::State& state) REQUIRES_JOB_LOCK {
  if (!description.moved.observe(actor()) || !description.written.observe(actor()) ||
      !description.flagged.observe(actor()))
    return need_checkpoint();
  state = description.state;
  if (state.offset != Description::kAtEnd) return 0;
  if (description.written.at() > job().journal.released) return need_progress(kReason);
  state.offset = description.appended.end;
  return state.offset == Description::kEndLost ? -EIO : 0;
}

long describe(const ProcName& name, const Descriptor& file, Path& path,
              OpenFileFacts& facts) REQUIRES_JOB_LOCK {
  const Process* owner = job().processes.find(name.pid);
  if (!owner || (file.shared && !file.shared->is_held_by(*owner))) return -ENOENT;
  Description::State state = file.own;
  if (file.shared && file.shared->is_kernel_file) {
    // Its owner has a placeholder until its next call.
    set_path_of_text({.real_pid = job().settings.supervisor}, file.shared->kernel_fd, path);
    state = file.shared->state;
  } else {
    if (file.shared) AHEAD_PASS(read_description(*file.shared, state));
    facts.offset = state.offset;
  }
  if (const Pipe* pipe = file.shared ? file.shared->pipe : nullptr;
      pipe && pipe->kind == Pipe::Kind::pipe) {
    facts.inode = pipe->status.st_ino;
    // The real end may still be on its way to the supervisor, or its holder may just have fetched
    // it.
    if (file.shared->kernel_fd < 0)
      return pipe->nature == Pipe::Nature::real ? kRestart
                                                : need_progress(kReason, job().sinks.arrivals);
    set_path_of_text({.real_pid = job().settings.supervisor}, file.shared->kernel_fd, path);
  }
  if (file.kind != Descriptor::Kind::pipe && !(state.flags & O_PATH)) state.flags |= kLargeFile;
  facts.flags = state.flags | (file.cloexec ? O_CLOEXEC : 0);
  if (file.kind == Descriptor::Kind::share) {
    facts.mount = job().mounts[file.mount].kernel_id;
    facts.inode = static_cast<uint64_t>(file.ino);
  }
  return 0;
}

// The kernel's offset is right once the output that is held for the file has been made.
long await_held_output(FileId file) {
  Position last = 0;
  if (const JobLock lock; const Sink* sink = job().sinks.find(file)) last = sink->last_use;
  return last ? wait_until_committed(kReason, last) : 0;
}

}  // namespace

long find_open_file_facts(const ProcName& name, Path& path, OpenFileFacts& facts) {
  set_path_of_text(name, name.fd, path);
  if (!program_of(name.pid)) return 0;
  Descriptor file;
  AHEAD_PASS(find_descriptor_of(name, name.fd, file));
  if (S_ISREG(file.stream_type)) return await_held_output(file.id);
  if (!file.is_ours()) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK { return describe(name, file, path, facts); });
}

}  // namespace ahead::run
