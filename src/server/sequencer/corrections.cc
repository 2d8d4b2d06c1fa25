#include "server/sequencer/corrections.h"

#include <absl/container/flat_hash_set.h>

#include "server/store/access.h"
#include "wire/protocol/steps.h"

namespace ahead::server {
namespace {

class Corrections {
 public:
  Corrections(StateCache& state, const Identity& user, Facts& facts)
      : state_(state),
        user_(user),
        facts_(facts),
        reach_(user, [&state](Ino ino) { return state.find(ino); }) {}

  // Returns who last changed what the step is about, if the user may know.
  uint32_t tell(const Guess& guess) {
    if (guess.aspect == Aspect::name) tell_name(guess.ino, guess.name);
    const InodeRow* const row = tell_inode(guess.ino);
    return row ? row->changed_by : 0;
  }

  uint32_t tell(const Mutation& mutation) {
    if (mutation.ino != Ino::none) tell_inode(mutation.ino);
    if (mutation.folder != Ino::none) tell_name(mutation.folder, mutation.name);
    if (mutation.to_folder != Ino::none) tell_name(mutation.to_folder, mutation.to_name);
    return 0;
  }

 private:
  bool full() const { return facts_.names.size() + told_.size() >= kMaxFactsPerVerdict; }

  const InodeRow* tell_inode(Ino ino) {
    const InodeRow* row = state_.find(ino);
    if (row && !reach_.reaches(*row)) row = nullptr;
    if (full() || !told_.insert(ino).second) return row;
    if (row) {
      facts_.inodes.push_back(shown_to(user_, row->inode));
    } else {
      facts_.gone.push_back(ino);
    }
    return row;
  }

  void tell_name(Ino ino, std::string_view name) {
    const InodeRow* const folder = tell_inode(ino);
    if (!folder || !reach_.searches(*folder) || full()) return;
    if (name.empty() || name == ".." || name.size() > kMaxName) return;
    const NameRow* const found = state_.find(name_key(ino, name));
    const NameRow row = found ? *found : NameRow{};
    facts_.names.push_back({.folder = ino,
                            .kind = Names::Kind::some,
                            .version = folder->inode.content_version,
                            .names = {{std::string(name), row.ino, row.type}}});
    if (found) tell_inode(row.ino);
  }

  StateCache& state_;
  const Identity& user_;
  Facts& facts_;
  Reach reach_;
  absl::flat_hash_set<Ino> told_;
};

}  // namespace

void explain_conflicts(StateCache& state, const Identity& user, const Batch& batch,
                       Judgement& judgement) {
  Corrections corrections(state, user, judgement.facts);
  StepReader reader(batch.steps);
  uint32_t index = 0;
  for (Conflict& conflict : judgement.verdict.conflicts) {
    for (; index < conflict.step; index++) reader.next();
    index++;
    conflict.changed_by =
        std::visit([&](const auto& step) { return corrections.tell(step); }, *reader.next());
  }
}

void explain_repeat(StateCache& state, const Identity& user, const Batch& batch,
                    Judgement& judgement) {
  Corrections corrections(state, user, judgement.facts);
  StepReader reader(batch.steps);
  while (const auto step = reader.next()) {
    if (const auto* mutation = std::get_if<Mutation>(&*step)) corrections.tell(*mutation);
  }
  judgement.verdict.inodes = std::exchange(judgement.facts.inodes, {});
}

void add_small_contents(const State& store, Facts& facts) {
  uint64_t budget = kBatchTargetBytes;
  for (const Inode& inode : facts.inodes) {
    if (inode.content.empty() || inode.content == kHiddenContent) continue;
    if (inode.size > std::min(kSmallContentBytes, budget)) continue;
    budget -= inode.size;
    // It may have been rewritten and swept since.
    if (auto bytes = store.read(chunk_key(inode.content))) {
      facts.chunks.push_back({ChunkKind::whole, std::move(*bytes)});
    }
  }
}

}  // namespace ahead::server
