#include "run/state/code_copies.h"

#include "run/state/job.h"

namespace ahead::run {
namespace {

using enum CodeCopy::State;

// Making a copy costs about what this many runs gain.
constexpr uint32_t kLoadsBeforeCopying = 8;
constexpr uint64_t kMostBytes = 256 * kMiB;
constexpr Time kLongestIdle = 10 * kSecond;

}  // namespace

CodeCopy* CodeCopies::note_load(const CodeSource& source, uint64_t skew, Time now, Set& used) {
  CodeCopy* copy = std::ranges::find_if(
      each_, [&](const CodeCopy& one) { return one.source == source && one.skew == skew; });
  if (copy == std::end(each_)) {
    copy = std::ranges::find(each_, unused, &CodeCopy::state);
    if (copy == std::end(each_)) return nullptr;
    *copy = {.state = counting, .source = source, .skew = skew};
  }
  copy->loads++;
  copy->last_loaded = now;
  used |= bit_for(*copy);
  return copy;
}

bool CodeCopies::claim(CodeCopy& copy) {
  if (copy.state != counting || copy.loads < kLoadsBeforeCopying) return false;
  uint64_t bytes = copy.bytes();
  for (const CodeCopy& other : each_) bytes += other.takes_memory ? other.bytes() : 0;
  if (copy.bytes() > CodeCopy::kRoom || bytes > kMostBytes) return false;
  copy.state = being_made;
  return copy.takes_memory = true;
}

void CodeCopies::refuse(Set copies) {
  for (CodeCopy& copy : each_) {
    if (copies & bit_for(copy)) copy.state = refused;
  }
}

void CodeCopies::drop_idle(Time now) {
  Set idle = 0;
  for (const CodeCopy& copy : each_) {
    if (copy.state != unused && now - copy.last_loaded > kLongestIdle) idle |= bit_for(copy);
  }
  if (!idle) return;
  job().processes.for_each([&](const Process& one) { idle &= ~one.runs.code_copies; });
  for (const Checkpoint& one : job().checkpoints) idle &= ~one.runs.code_copies;
  for (CodeCopy& copy : each_) {
    if (!(idle & bit_for(copy))) continue;
    if (copy.takes_memory) {
      sys(SYS_fallocate, kJobFd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start_of(copy),
          copy.bytes());
    }
    copy = {};
  }
}

uint64_t CodeCopies::start_of(const CodeCopy& copy) const {
  return kJobBytes + (&copy - each_) * CodeCopy::kRoom;
}

const CodeCopy* CodeCopies::find_at(uint64_t offset) const {
  const uint64_t index = (offset - kJobBytes) / CodeCopy::kRoom;
  return index < kCount ? &each_[index] : nullptr;
}

}  // namespace ahead::run
