#include "run/runtime/mm/dead_mount.h"

#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/path.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// Keeps the process's other threads from their mappings.
class Standstill {
 public:
  Standstill() {
    program().mappings->stands_still = true;
    block_signals();
    if (!freeze_other_threads()) die(kCannotFreeze);
  }
  Standstill(const Standstill&) = delete;
  ~Standstill() {
    program().mappings->stands_still = false;
    thaw_other_threads();
  }
};

void move(const Mapping& mapping) {
  const OwnedFd file(reopen_mapped_file(mapping));
  // Nothing newer can be had of a file that has gone or been closed to us.
  constexpr long kMayStay[] = {-ENOENT, -ESTALE, -EACCES};
  if (!mapping.may_write && std::ranges::count(kMayStay, file.get()) > 0) return;
  if (file.get() < 0 || sys(SYS_mmap, mapping.start, mapping.length, mapping.protection,
                            MAP_SHARED | MAP_FIXED, file.get(), mapping.offset) < 0)
    end_in_doubt(MountLoss::mapping);
}

// The daemon may also have given the job a new stream, and kept its mount.
void stand_still_and_move(bool is_dead) {
  MappingTable& table = *program().mappings;
  const Standstill standstill;
  const MayWaitOnMount waiting;
  if (is_dead) diagnose(table.mount, -ENOTCONN);
  while (is_daemon_away() || has_ended(table.mount)) {
    retry_on_restart([&] {
      return retry_until_ready([&] {
        const JobLock lock;
        const bool is_over =
            !is_daemon_away() || (has_ended(table.mount) && table.summary.may_have_stores);
        return is_over ? 0 : need_progress("the client daemon", job().journal.progress);
      });
    });
    if (!has_ended(table.mount)) continue;
    if (table.summary.may_have_stores) end_in_doubt(MountLoss::stores);
    table.mount = present_mount();
    for (const Mapping& mapping : all_mappings()) {
      if (mapping.is_on_mount()) move(mapping);
    }
  }
}

bool may_follow_mount() {
  return mapping_summary().has_real_share_files && !program().mappings->stands_still;
}

}  // namespace

long reopen_mapped_file(const Mapping& mapping) {
  return retry_on_restart([&] {
    return outlast_outage(mapping.ino, [&] {
      Path path;
      set_path_by_inode(path, mapping.ino);
      const int access = mapping.may_write ? O_RDWR : O_RDONLY;
      const long file = open_own(path.c_str(), access | kKeepsLocks);
      return file == -EACCES ? open_own(path.c_str(), O_RDONLY | kKeepsLocks) : file;
    });
  });
}

void follow_mount() {
  if (may_follow_mount() && (is_daemon_away() || has_ended(program().mappings->mount)))
    stand_still_and_move(false);
}

bool follow_mount_after_fault(const void* address) {
  if (!may_follow_mount() ||
      (address && std::ranges::none_of(mappings_in(address, 1), &Mapping::is_on_mount)) ||
      is_serving(program().mappings->mount))
    return false;
  return stand_still_and_move(true), true;
}

long sync_mapping(char* start, size_t length, int flags) {
  const MayWaitOnMount waiting;
  for (;;) {
    const long result = sys(SYS_msync, start, length, flags);
    if (!is_daemons_end(result) || !follow_mount_after_fault(nullptr)) return result;
  }
}

}  // namespace ahead::run
