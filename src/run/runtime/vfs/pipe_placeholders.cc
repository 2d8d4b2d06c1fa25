#include "run/runtime/vfs/pipe_placeholders.h"

namespace ahead::run {

bool recall_pipe_status(int fd, Target& target) {
  const Pipe& pipe = *own_pipe(fd);
  if (!target.needs_only_status || pipe.was_borrowed) return false;
  target.status = pipe.status;
  target.pipe_behind_placeholder = pipe.status.st_ino;
  return true;
}

long borrow_real_end(pid_t holder, const Descriptor& entry, Target& target) {
  if (entry.kind != Descriptor::Kind::pipe) return 0;
  FileId id;
  {
    const JobLock lock;
    // Another process may have closed it since its table was read.
    const Process* owner = job().processes.find(holder);
    if (!owner || !entry.shared || !entry.shared->is_held_by(*owner)) return -ENOENT;
    Pipe* pipe = entry.shared->pipe;
    if (!pipe || pipe->kind != Pipe::Kind::pipe) return 0;
    pipe->was_borrowed = true;
    id = FileId::of(pipe->status);
  }
  target.anchor.reset(fetch_description(*entry.shared));
  // The supervisor closes its copy once every holder has either closed or adopted the end.
  if (target.anchor.get() == -ECONNRESET) return kRestart;
  AHEAD_PASS(target.anchor.get());
  AHEAD_PASS(sys(SYS_fstat, target.anchor.get(), &target.status));
  target.pipe_behind_placeholder = id.inode;
  return FileId::of(target.status) == id ? 0 : kRestart;
}

}  // namespace ahead::run
