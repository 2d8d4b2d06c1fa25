#include "run/runtime/syscalls/mount_writes.h"

#include "run/runtime/mm/dead_mount.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/unanswered_change.h"
#include "run/runtime/vfs/mutate.h"

namespace ahead::run {
namespace {

constexpr char kReason[] = "a mapped file";

// A dead mount cannot say whether it has made an append, and a second would add the bytes twice. So
// this is one of the job's own changes. The kernel saves no page beyond the end that it knows.
long append_beside_pages(int fd, std::span<const char> bytes, std::optional<uint64_t> offset) {
  const Ino ino = descriptor(fd).ino;
  AHEAD_PASS(wait_until_files_committed(kReason));
  const long written = write_share(descriptor(fd), bytes, offset);
  AHEAD_PASS(written);
  return retry_on_restart([&] { return catch_up_mapped_file(ino); }) ?: written;
}

// Only the kernel can keep two processes' writes at one offset apart.
long require_sole_offset(int fd) {
  const Description* const shared = descriptor(fd).shared;
  if (!shared) return 0;
  constexpr long kIsShared = 1;
  const long result = with_job_lock([&]() REQUIRES_JOB_LOCK {
    if (shared->holders > 1) return kIsShared;
    return shared->last_use > job().journal.released ? need_progress(kReason) : 0;
  });
  return result == kIsShared ? give_offset_to_kernel(fd) : result;
}

// Gives what `if_saved` does, if the call has failed and yet was saved.
long pass_once(const SyscallArgs& call, Ino file, const char* reason,
               const std::optional<UnansweredWrite>& write, auto if_saved) {
  bool is_unknown = false;
  const long result = outlast_outage(file, [&]() -> long {
    AHEAD_PASS(wait_until_files_committed(reason));
    const UnansweredChange change(call, file);
    bool was_made = false;
    const long tried = pass(call, call.number == SYS_truncate ? "p" : "f", reason, &was_made);
    if (!was_made || !may_be_outage(tried)) return tried;
    const long outcome = change.find_outcome(write);
    if (outcome == UnansweredWrite::kMayBeRepeated) return tried;
    is_unknown = outcome == UnansweredWrite::kUnknown;
    return is_unknown ? 0 : if_saved();
  });
  return is_unknown ? -EIO : result;
}

}  // namespace

long change_on_mount(const SyscallArgs& call, Ino file, const char* reason) {
  return pass_once(call, file, reason, {}, [] { return 0L; });
}

long write_on_mount(int fd, std::span<const char> bytes, std::optional<uint64_t> offset) {
  const SyscallArgs call = syscall_args(offset ? SYS_pwrite64 : SYS_write, fd, bytes.data(),
                                        bytes.size(), offset.value_or(0));
  const Descriptor& file = descriptor(fd);
  if (file.flags() & O_APPEND) {
    const bool can_be_own = bytes.size() <= kLargestWrite && !holds_local_locks() && [&] {
      const JobLock lock;
      return job().overlay.has_mappers(file.ino);
    }();
    return can_be_own ? append_beside_pages(fd, bytes, offset) : pass(call, "f", kReason);
  }
  if (!offset) AHEAD_PASS(require_sole_offset(fd));
  const iovec part{const_cast<char*>(bytes.data()), bytes.size()};
  UnansweredWrite write{.offset = offset.value_or(0), .parts = {&part, 1}};
  if (!offset) AHEAD_PASS(current_offset(fd, write.offset));
  // One that fails leaves the offset as it was.
  return pass_once(call, file.ino, kReason, write, [&] {
    if (!offset)
      retry_on_restart([&] { return set_offset(descriptor(fd), write.offset + bytes.size()); });
    return std::ssize(bytes);
  });
}

}  // namespace ahead::run
