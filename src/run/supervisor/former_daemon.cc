#include "run/supervisor/former_daemon.h"

#include <sys/mman.h>

#include <thread>

#include "run/state/job.h"
#include "wire/local/lease_history.h"

namespace ahead::run {
namespace {

std::shared_ptr<void> map(int file, size_t bytes, int protection) {
  void* const start = ::mmap(nullptr, bytes, protection, MAP_SHARED, file, 0);
  if (start == MAP_FAILED) return nullptr;
  return {start, [bytes](void* mapped) { ::munmap(mapped, bytes); }};
}

const LeaseTable& table_in(const void* index) {
  return *reinterpret_cast<const LeaseTable*>(static_cast<const char*>(index) + kLeaseTableOffset);
}

}  // namespace

FormerDaemon::FormerDaemon(const JobWelcome& welcome, std::vector<SignedLease> number_leases)
    : stream_(welcome.stream),
      session_(welcome.session),
      reader_(LeaseReader{welcome.lease_reader}),
      number_leases_(std::move(number_leases)),
      index_(map(kIndexFd, kIndexBytes, PROT_READ)),
      uses_(index_ ? map(kLeaseUsesFd, sizeof(LeaseUses), PROT_READ | PROT_WRITE) : nullptr) {
  if (!uses_) return;
  LeaseUses& uses = *static_cast<LeaseUses*>(uses_.get());
  uses.is_closed = true;
  // Such a job may be in another time namespace than the stamps.
  if (job().settings.lease_reader == LeaseReader{} && uses.last_use != 0) uses_.reset();
  // The jobs of release 0.3 do not look at `is_closed`.
  const auto& until = table_in(index_.get()).until;
  const Time left = *std::max_element(until, until + kMaxVolumes) - read_clock(CLOCK_BOOTTIME);
  std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(left, kLeaseTrustNanoseconds)));
}

void FormerDaemon::describe(Batch& batch) const {
  Succession& succession = *batch.succession;
  succession.former_stream = stream_;
  succession.former_session = session_;
  succession.former_leases = number_leases_;
  if (!uses_) return;
  const LeaseHistory history{table_in(index_.get()), *static_cast<const LeaseUses*>(uses_.get()),
                             CacheView(index_.get()), share_time() - read_clock(CLOCK_BOOTTIME)};
  std::vector<PastRead> reads = history.reads_of_changes(batch.steps, reader_, job().round_trip);
  succession.has_former_reads = reads.size() <= kMaxReadsPerReport;
  if (succession.has_former_reads) batch.leased_reads = std::move(reads);
}

}  // namespace ahead::run
