#include "run/state/mount_writers.h"

#include "run/state/job.h"

namespace ahead::run {

bool MountWriters::lists(const Description& description) {
  return description.role == Description::Role::mount_writers &&
         (*this)[description.written_mount].writers == &description;
}

MountWriters::Entry& MountWriters::join(ShareMount::Id mount, Process& actor, Process& holder) {
  Entry& entry = (*this)[mount];
  if (!entry.writers) {
    entry.writers = &Description::open(actor, holder, {});
    entry.writers->role = Description::Role::mount_writers;
    entry.writers->written_mount = mount;
  } else if (!entry.writers->is_held_by(holder)) {
    entry.writers->hold(actor, holder);
  }
  return entry;
}

void MountWriters::ask_for_real_file(Entry& entry) {
  entry.real_file = RealFile::wanted;
  is_any_wanted = job().wakeups.supervisor = true;
}

int MountWriters::take_unused_file(Position confirmed) {
  for (Entry& entry : std::span(entries_, job().mounts.all().size())) {
    Description* const writers = entry.writers;
    if (!writers || writers->holders > 0 || writers->last_use > confirmed) continue;
    entry = {};
    if (const int fd = writers->kernel_fd.exchange(-1); fd >= 0) return fd;
  }
  return -1;
}

}  // namespace ahead::run
