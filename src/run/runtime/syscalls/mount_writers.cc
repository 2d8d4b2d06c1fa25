#include "run/runtime/syscalls/mount_writers.h"

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"
#include "run/runtime/mm/table.h"

namespace ahead::run {
namespace {

bool can_write_through(ShareMount::Id mount) {
  const auto is_open = [&](const Descriptor& file) {
    // A file that has been handed over to the kernel is open through mount 0 there.
    const bool was_opened_by_job = file.kind == Descriptor::Kind::share || file.shared;
    return was_opened_by_job && ino_on_share(file) != Ino::none && file.mount == mount &&
           file.may_write();
  };
  const auto is_mapped = [&](const Mapping& mapping) {
    return mapping.is_shared && mapping.may_write && mapping.is_of_share() &&
           mapping.opened_as.mount == mount;
  };
  return std::ranges::any_of(std::span(program().descriptors, program().descriptor_end), is_open) ||
         std::ranges::any_of(all_mappings(), is_mapped);
}

}  // namespace

// The supervisor opens the real file, since nothing but SIGKILL would end our wait for a daemon
// that is stopped. We must not go on before it has the file, or a remount could still succeed.
long start_writing_mount(ShareMount::Id mount) {
  using enum MountWriters::RealFile;
  // This may be the process's first effect, and wakes the supervisor in the middle of the call.
  // That must not close the batch by an estimate from when the process was small.
  estimate_next_checkpoint();
  bool has_asked = false;
  return retry_until_ready([&]() -> long {
    const JobLock lock;
    MountWriters::Entry& entry = job().mount_writers.join(mount, actor(), process());
    if (entry.real_file == open) return 0;
    if (entry.real_file != wanted && entry.real_file != opening) {
      if (has_asked && entry.real_file != closed) return entry.real_file == read_only ? -EROFS : 0;
      job().mount_writers.ask_for_real_file(entry);
    }
    has_asked = true;
    need_progress("the client daemon", job().sinks.arrivals);
    thread().need.is_brief = true;
    return kAgain;
  });
}

void stop_writing_mounts() {
  for (const Hold& hold : process().holds) {
    Description& held = *hold.description;
    if (held.role != Description::Role::mount_writers || can_write_through(held.written_mount))
      continue;
    const JobLock lock;
    held.release(actor(), process());
  }
}

}  // namespace ahead::run
