#include "run/runtime/kernel/followed_cache.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

// The supervisor leaves it in that socket for everybody.
long take_offer(int socket, int as) {
  char byte;
  const OwnedFd offered(open_own([&] { return receive_descriptor(socket, &byte, 1, MSG_PEEK); }));
  AHEAD_PASS(offered.get());
  return replace_descriptor(as, offered.get(), false);
}

}  // namespace

void follow_restarted_daemon() {
  Program& mine = program();
  const uint32_t restarts = job().daemon.restarts;
  // A thread without the Program's lock only guesses.
  if (mine.restarts_followed == restarts || thread().in_lock_free_stat) return;
  stop_lock_free_stats();
  if (take_offer(kNotesFd, kIndexFd) < 0 || take_offer(kSinksFd, kLeaseUsesFd) < 0 ||
      sys(SYS_mmap, kIndexAddress, job().settings.index_bytes, PROT_READ, MAP_SHARED | MAP_FIXED,
          kIndexFd, 0) < 0)
    die("cannot map the new client daemon's cache");
  mine.has_lease_uses = false;
  for (std::optional<uint32_t>& segment : mine.segments) segment.reset();
  mine.restarts_followed = restarts;
}

bool is_daemon_away() {
  return job().daemon.is_away || lease_table().has_stopped ||
         program().restarts_followed != job().daemon.restarts;
}

long await_daemon() {
  if (!is_daemon_away()) return 0;
  const MayWaitOnMount waiting;
  return retry_until_ready([] {
    const JobLock lock;
    return is_daemon_away() ? need_progress("the client daemon", job().journal.progress) : 0;
  });
}

}  // namespace ahead::run
