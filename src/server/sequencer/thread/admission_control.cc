#include "server/sequencer/thread/admission_control.h"

namespace ahead::server {

bool AdmissionControl::lets_by(const Batch& batch) const {
  return batch.steps.size() <= kUrgentBatchBytes && !waiting_of_.contains(batch.stream);
}

void AdmissionControl::enter(StreamId stream, uint64_t id, size_t bytes, Go go) {
  waiting_.push_back({stream, id, bytes, std::move(go)});
  waiting_of_[stream]++;
  bytes_ += bytes;
  let_through();
}

void AdmissionControl::leave(StreamId stream, uint64_t id) {
  const auto gone = through_.extract({stream, id});
  if (!gone) return;
  bytes_ -= gone.mapped();
  bytes_through_ -= gone.mapped();
  let_through();
}

void AdmissionControl::let_through() {
  while (!waiting_.empty() && bytes_through_ < kMaxUnansweredBytes) {
    const Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    if (--waiting_of_[next.stream] == 0) waiting_of_.erase(next.stream);
    through_.emplace(std::pair(next.stream, next.id), next.bytes);
    bytes_through_ += next.bytes;
    next.go();
  }
}

}  // namespace ahead::server
