// Reads a failed verdict: which steps were wrong, and why.
#pragma once

#include "run/supervisor/account.h"
#include "run/supervisor/batches/draft.h"
#include "wire/protocol/batch.h"

namespace ahead::run {

struct Blame {
  std::vector<JournalStep> wrong;
  std::vector<Key> stale_facts;
  std::vector<Account::Cause> causes;
};

// `steps` are the failed batch's, and `open` every step that is unconfirmed. All guesses of a
// stale value fail at once, rather than one round trip after another.
Blame find_blame(const Verdict& verdict, const std::vector<JournalStep>& steps,
                 const BufferedGuess* spoiled,
                 const std::vector<JournalStep>& open) REQUIRES_JOB_LOCK;

}  // namespace ahead::run
