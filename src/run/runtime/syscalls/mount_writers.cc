#include "run/runtime/syscalls/mount_writers.h"

#include "run/runtime/kernel/spare_descriptors.h"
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

long open_real_file(ShareMount::Id mount) {
  if (job().daemon.is_away) return -ENOTCONN;
  const MayWaitOnMount waiting;
  const ShareMount& place = job().mounts[mount];
  return open_own([&] { return open_writer_file(place, place.kernel_id); });
}

}  // namespace

long start_writing_mount(ShareMount::Id mount) {
  MountWriters& writers = job().mount_writers;
  if (const JobLock lock; writers.has_real_file(mount))
    return writers.join(mount, actor(), process()), 0;
  for (;;) {
    OwnedFd real(open_real_file(mount));
    if (real.get() == -EROFS) return -EROFS;
    {
      const JobLock lock;
      Description& joined = writers.join(mount, actor(), process());
      if (real.get() < 0 || writers.has_real_file(mount)) return 0;
      const long sent = send_to_supervisor({.kept_for = &joined}, static_cast<int>(real.get()));
      if (sent == 0) return joined.count_kernel_fd(), 0;
      if (sent != -EAGAIN) return sent;
      job().wakeups.supervisor = true;
      need_progress("too many local files with held changes");
    }
    real.reset(-1);  // so that no checkpoint has it
    AHEAD_PASS(satisfy_need());
  }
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
