#include "client/daemon/spoiled_steps.h"

#include <algorithm>

#include "fs/volume.h"

namespace ahead::client {
namespace {

// The one refusal that a job does not pass on to its program: see run/runtime/vfs/mutate.cc.
constexpr int kAskTheMount = kWallIsChanging;

Guess spoiled(Guess guess) {
  guess.value = INT64_MAX;
  return guess;
}

// The servers refuse an empty name, and a write beyond the largest file.
Mutation spoiled(Mutation change) {
  if (!change.changes_bytes()) {
    const Ino folder = change.folder == Ino::none ? root_of(volume_of(change)) : change.folder;
    return {.verb = Verb::remove, .time = change.time, .folder = folder};
  }
  change.flags &= ~Mutation::kAppend;
  change.offset = kMaxFileSize + 1;
  return change;
}

}  // namespace

std::vector<uint32_t> spoil(Batch& batch, const std::function<bool(const Step&)>& is_bad) {
  std::vector<uint32_t> bad;
  StepReader first_pass(batch.steps);
  for (uint32_t index = 0; const Step* step = first_pass.next(); index++) {
    if (is_bad(*step)) bad.push_back(index);
  }
  if (bad.empty()) return bad;
  StepWriter writer;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const bool spoils = std::ranges::binary_search(bad, writer.count());
    std::visit([&](const auto& one) { writer.add(spoils ? spoiled(one) : one); }, *step);
  }
  batch.steps = std::move(writer).finish();
  return bad;
}

void send_to_mount(Verdict& verdict, const std::vector<uint32_t>& spoiled) {
  for (Conflict& conflict : verdict.conflicts) {
    if (conflict.error != 0 && std::ranges::binary_search(spoiled, conflict.step))
      conflict.error = kAskTheMount;
  }
}

}  // namespace ahead::client
