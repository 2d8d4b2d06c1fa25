#include "run/runtime/checkpoint/kernel_state.h"

#include <linux/stat.h>
#include <poll.h>

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

// Some calls that make descriptors are not trapped, so the table cannot tell.
bool has_unknown_descriptors() {
  pollfd asked[128];
  const int known = program().descriptor_end;
  for (int fd = 0; fd < kFirstHiddenFd;) {
    size_t count = 0;
    for (; fd < kFirstHiddenFd && count < std::size(asked); fd++) {
      if (fd >= known || descriptor(fd).kind == Kind::outside) asked[count++] = {.fd = fd};
    }
    if (sys(SYS_poll, asked, count, 0) != static_cast<long>(count)) return true;
    if (!std::all_of(asked, asked + count, [](pollfd one) { return one.revents == POLLNVAL; }))
      return true;
  }
  return false;
}

}  // namespace

bool KernelState::add_descriptor(int fd, bool is_program) {
  const Descriptor& open = descriptor(fd);
  if (open.kind == Kind::outside) return true;
  // The first words tell how many follow, so that different states never give the same bytes.
  add(fd, open.kind, open.cloexec);
  if (open.kind == Kind::share) return true;  // placeholders are all alike
  add(open.shared != nullptr);
  if (open.shared) {
    add(open.shared->opened_at);
    return true;
  }
  struct stat status;
  if (open.kind == Kind::harmless && sys(SYS_fstat, fd, &status) == 0)
    add(status.st_rdev, sys(SYS_fcntl, fd, F_GETFL));
  add(open.id.device, open.id.inode, open.description, open.flags() & O_ACCMODE);
  return open.kind != Kind::local || is_program;
}

// Asked rather than tracked, since outsiders can change some of them too.
void KernelState::add_attributes() {
  struct {
    rlimit limits[RLIM_NLIMITS];
    uint64_t processors[16];
    uint64_t memory_nodes[16];
    int memory_policy;
    gid_t real_group, effective_group, saved_group;
    gid_t groups[64];
  } kept{};
  for (int which = 0; which < RLIM_NLIMITS; which++) sys(SYS_getrlimit, which, &kept.limits[which]);
  sys(SYS_sched_getaffinity, 0, sizeof kept.processors, kept.processors);
  sys(SYS_get_mempolicy, &kept.memory_policy, kept.memory_nodes, 8 * sizeof kept.memory_nodes, 0,
      0);
  sys(SYS_getresgid, &kept.real_group, &kept.effective_group, &kept.saved_group);
  add(sys(SYS_getgroups, std::size(kept.groups), kept.groups));
  add_bytes(kept);
  add(sys(SYS_getpgid, 0), sys(SYS_getpriority, PRIO_PROCESS, 0), sys(SYS_sched_getscheduler, 0),
      sys(SYS_personality, ~0u));
  struct statx folder {};
  sys(SYS_statx, AT_FDCWD, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &folder);
  add(folder.stx_mnt_id, folder.stx_dev_major, folder.stx_dev_minor, folder.stx_ino);
}

bool holds_nothing_outside(int program_fd) {
  for (int fd = 0; fd < program().descriptor_end; fd++) {
    if (descriptor(fd).kind == Kind::local && fd != program_fd) return false;  // it may be locked
  }
  return program().descriptor_end <= kFirstHiddenFd && !has_unknown_descriptors();
}

bool KernelState::read(int program_fd) {
  const Program& mine = program();
  if (mine.has_interval_timers || mine.took_local_locks || mine.leads_session ||
      mine.kept_by_kernel() != CloneObstacle::none || mine.owned_terminal || touches_outside() ||
      mine.descriptor_end > kFirstHiddenFd || has_unknown_descriptors())
    return false;
  add(mine.untracked_state_tag, mine.umask, mine.ignored, mine.ignored_on_a_guess);
  for (int fd = 0; fd < mine.descriptor_end; fd++) {
    if (!add_descriptor(fd, fd == program_fd)) return false;
  }
  add_attributes();
  if (size_ > sizeof bytes_) return false;
  hash_ = hash_text(bytes(), 0);
  return true;
}

}  // namespace ahead::run
