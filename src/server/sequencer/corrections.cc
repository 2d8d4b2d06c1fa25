#include "server/sequencer/corrections.h"

#include <absl/container/flat_hash_set.h>

#include "fs/free_space.h"
#include "server/store/access.h"
#include "wire/protocol/steps.h"

namespace ahead::server {
namespace {

class Corrections {
 public:
  Corrections(StateCache& state, const Caller& caller, Facts& facts)
      : state_(state),
        user_(caller.user),
        handles_(*caller.handles),
        facts_(facts),
        reach_(reach_of(caller, state)) {}

  // Returns who last changed what the step is about, if the user may know.
  uint32_t tell(const Guess& guess) {
    if (guess.aspect == kFreeSpace) return 0;
    if (guess.aspect == Aspect::name) tell_name(guess.ino, guess.name);
    const InodeRow* const row = tell_inode(guess.ino);
    return row ? row->changed_by : 0;
  }

  uint32_t tell(const Mutation& mutation) {
    // The names come first, since knowing one may be what puts the inode within reach.
    if (mutation.folder != Ino::none) tell_name(mutation.folder, mutation.name);
    if (mutation.to_folder != Ino::none) tell_name(mutation.to_folder, mutation.to_name);
    if (mutation.ino != Ino::none) tell_inode(mutation.ino);
    return 0;
  }

 private:
  bool full() const { return facts_.names.size() + told_.size() >= kMaxFactsPerVerdict; }

  const InodeRow* tell_inode(Ino ino) {
    const InodeRow* row = state_.find(ino);
    if (row && !reach_.reaches(*row)) row = nullptr;
    // What is out of reach is always told, since the client may have a handle for it.
    if ((row && full()) || !told_.emplace(ino, row != nullptr).second) return row;
    if (row) {
      facts_.inodes.push_back(shown_to(user_, *row));
      offer_lists(*row, facts_.lists);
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
    const InodeRow* const child = found ? state_.find(row.ino) : nullptr;
    if (!child) return;
    if (passage_through(user_, *folder) == Passage::search_only) {
      reach_.note_named(row.ino);
      handles_.add(row.ino, child->inode.version);
    }
    tell_inode(row.ino);
  }

  StateCache& state_;
  const Identity& user_;
  Handles& handles_;
  Facts& facts_;
  Reach reach_;
  absl::flat_hash_set<std::pair<Ino, bool>> told_;  // and whether it was within reach
};

}  // namespace

void explain_conflicts(StateCache& state, const Caller& caller, const Batch& batch,
                       Judgement& judgement) {
  Corrections corrections(state, caller, judgement.facts);
  StepReader reader(batch.steps);
  uint32_t index = 0;
  for (Conflict& conflict : judgement.verdict.conflicts) {
    for (; index < conflict.step; index++) reader.next();
    index++;
    conflict.changed_by =
        std::visit([&](const auto& step) { return corrections.tell(step); }, *reader.next());
  }
}

void tell_of(StateCache& state, const Caller& caller, const Guess& subject, Facts& facts) {
  Corrections(state, caller, facts).tell(subject);
}

void explain_repeat(StateCache& state, const Caller& caller, const Batch& batch,
                    Judgement& judgement) {
  Corrections corrections(state, caller, judgement.facts);
  StepReader reader(batch.steps);
  while (const auto step = reader.next()) {
    state.charge(kWorkPerStep);
    if (state.is_over_budget()) break;  // so this is not the batch that passed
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
