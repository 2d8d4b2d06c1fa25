// What a fault in a claimed mapping does: see claimed_mappings.h.
#include "run/runtime/kernel/private_buffer.h"
#include "run/runtime/mm/claimed_mappings.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/leased_reads.h"
#include "run/runtime/vfs/mutate.h"

namespace ahead::run {
namespace {

// A fault costs as much as filling the first, and a fill holds the job's lock.
constexpr uint64_t kLeastFill = 128 * kKiB, kMostFill = kMiB;

// A simulator that keeps its state in a mapping would send all of it in every batch, at the link's
// pace. The kernel sends it only now and then.
bool is_rewritten_too_fast(ClaimedFile& file) REQUIRES_JOB_LOCK {
  constexpr uint64_t kSpareBytes = 32 * kMiB, kBytesPerMillisecond = 8 * kKiB;
  const Time now = read_clock();
  const uint64_t passed = (now - file.counted_at) / kMillisecond;
  file.counted_at += static_cast<Time>(passed) * kMillisecond;
  file.recent_bytes -= std::min(file.recent_bytes, passed * kBytesPerMillisecond);
  return file.recent_bytes > kSpareBytes + 2 * file.filled.bytes();
}

// From `start` within its gap. A run that grows at its end doubles, as read-ahead does.
ByteRun piece_at(const ByteRuns& runs, uint64_t start, uint64_t least, uint64_t most) {
  const ByteRuns::Place gap = runs.around(start);
  const uint64_t before = gap.start == start && start > 0 ? runs.around(start - 1).length() : 0;
  return {start, std::min(gap.end, start + std::clamp(before, least, most))};
}

class Fault {
 public:
  Fault(Mapping& mapping, char* address, bool to_store)
      : mapping_(mapping),
        file_(*mapping.region->file),
        offset_(mapping.offset + (address - mapping.start)),
        page_(offset_ - offset_ % kPage),
        to_store_(to_store) {}

  // Returns what open_claimed() does, or kUseMount.
  long handle() {
    // The pages may have changed again by the time that each verdict comes.
    constexpr int kMostVerdicts = 2;
    for (int verdicts = 0;;) {
      AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK { return attempt(); }));
      if (next_ == Next::open) return open();
      if (next_ == Next::fill) AHEAD_PASS(fill());
      if (next_ != Next::await_verdict) continue;
      AHEAD_PASS(await_verdict());
      if (++verdicts > kMostVerdicts) return kUseMount;
      mapping_.serial = serial_;
    }
  }

 private:
  enum class Next : uint8_t { await_verdict, fill, open };

  long attempt() REQUIRES_JOB_LOCK {
    if (file_.is_on_mount || job().contended.has(key_of(file_.ino, Aspect::content)))
      return kUseMount;
    if (is_daemon_away()) return need_progress("the client daemon", job().journal.progress);
    if (to_store_ && (thread().waits_at_end || !file_.take(Claim::sole))) return kUseMount;
    AHEAD_PASS(take_from_others());
    AHEAD_PASS(bring_up_to_date());
    serial_ = file_.serial;
    if (thread().waits_at_end) return next_ = Next::await_verdict, 0;
    mapping_.serial = serial_;
    // Only the kernel can give its SIGBUS.
    if (page_ >= file_.size) return kUseMount;
    if (!file_.region->grant_of(actor())) grant(Access::read);
    const ByteRuns::Place filled = file_.filled.around(page_);
    if (!filled.is_run) return plan_fill(filled);
    ByteRuns::Place written = file_.open.around(page_);
    if (to_store_ && !written.is_run) {
      AHEAD_PASS(open_write(filled));
      written.is_run = true;
    } else {
      range_ = {std::max(filled.start, written.start), std::min(filled.end, written.end)};
    }
    is_writable_ = written.is_run;
    mapping_.access = file_.region->grant_of(actor())->access;
    return next_ = Next::open, 0;
  }

  long take_from_others() REQUIRES_JOB_LOCK {
    MappingTable& table = *program().mappings;
    if (!file_.recall(&actor(), to_store_ ? Access::read : Access::own)) return 0;
    // Processes that do nothing but pass the pages to and fro are better off with the kernel's.
    uint32_t& transfers = file_.region->idle_transfers;
    if (thread().pauses == 0)
      transfers = std::exchange(table.has_made_call, false) ? 0 : transfers + 1;
    return transfers > kMostIdleTransfers ? kUseMount : give_way();
  }

  static long give_way() REQUIRES_JOB_LOCK {
    program().mappings->claims.keeps_until = 0;
    return need_recall();
  }

  long bring_up_to_date() REQUIRES_JOB_LOCK {
    Inode inode;
    AHEAD_PASS(read_unguessed_locked(file_.ino, inode));
    if (file_.version != inode.content_version) {
      if (file_.recall(nullptr, Access::read)) return give_way();
      file_.drop_pages();
      file_.version = inode.content_version;
      file_.size = inode.size;
    }
    if (mapping_.serial == file_.serial) return 0;
    const LeasedReads leased(!to_store_);
    AHEAD_PASS(read_and_guess_locked(file_.ino, Aspect::content, inode));
    return file_.version == inode.content_version ? 0 : need_nothing();
  }

  void grant(Access access) REQUIRES_JOB_LOCK {
    file_.region->grant(actor(), access);
    program().mappings->claims.has_grants = true;
  }

  long plan_fill(ByteRun gap) REQUIRES_JOB_LOCK {
    if (job().claimed.filled_bytes >= kMaxClaimedBytes || program().size_limit) return kUseMount;
    range_ = piece_at(file_.filled, std::max(gap.start, page_ - page_ % kLeastFill), kLeastFill,
                      kMostFill);
    range_.end = std::min(range_.end, whole_pages(file_.size));
    version_ = *file_.version;
    return next_ = Next::fill, 0;
  }

  // The read may wait, so its bytes count only if nothing has changed meanwhile.
  long fill() {
    const PrivateBuffer buffer(range_.length());
    if (!buffer.data()) return kUseMount;
    const long got =
        read_version(file_.ino, version_, {buffer.data(), range_.length()}, range_.start);
    if (got < 0) return got == kRestart ? kRestart : kUseMount;
    std::string_view bytes(buffer.data(), got);
    if (got > 0 && bytes[0] == 0 && memcmp(bytes.data(), bytes.data() + 1, got - 1) == 0)
      bytes = {};
    const JobLock lock;
    if (file_.serial != serial_ || file_.version != version_ || file_.is_on_mount ||
        !file_.filled.overlapping(range_).empty())
      return 0;
    return file_.fill(range_, bytes) ? 0 : kUseMount;
  }

  long open_write(ByteRun filled) REQUIRES_JOB_LOCK {
    // No other process gets in until then, or two that fill an array would fork at every page.
    constexpr Time kShortestTurn = 2 * kMillisecond;
    if (is_rewritten_too_fast(file_)) return kUseMount;
    range_ = piece_at(file_.open, page_, kPage, kLargestWrite);
    range_.end = std::min({range_.end, filled.end, mapping_.offset + mapping_.length});
    const bool is_first = !file_.first_open;
    AHEAD_PASS(record_open_write(file_, range_));
    grant(Access::own);
    mapping_.serial = file_.serial;
    ClaimsOfProcess& claims = program().mappings->claims;
    if (is_first) claims.keeps_until = read_clock() + kShortestTurn;
    if (claims.first_open == 0)
      claims.first_open = file_.first_open->at, claims.followed = actor().antecedents;
    return 0;
  }

  long open() {
    const uint64_t start = std::max(range_.start, mapping_.offset);
    const uint64_t end = std::min(range_.end, mapping_.offset + mapping_.length);
    const int protection = is_writable_ ? mapping_.protection : PROT_READ;
    // It fails if the process has too many of the kernel's mappings.
    if (sys(SYS_mprotect, mapping_.start + (start - mapping_.offset), end - start, protection) < 0)
      return kUseMount;
    return static_cast<long>(end - offset_);
  }

  Mapping& mapping_;
  ClaimedFile& file_;
  const uint64_t offset_, page_;
  const bool to_store_;
  Next next_{};
  ByteRun range_;  // to fill or to open
  bool is_writable_ = false;
  uint64_t serial_ = 0;
  Version version_ = 0;
};

}  // namespace

long open_claimed(char* address, bool to_store) {
  // A vfork child could give nothing up for its parent.
  const long opened = program().borrows_memory
                          ? kUseMount
                          : Fault(*claimed_at(address), address, to_store).handle();
  if (opened >= 0 || opened == kRestart) return opened;
  AHEAD_PASS(await_verdict());
  return move_to_mount(address, 1), 0;
}

}  // namespace ahead::run
