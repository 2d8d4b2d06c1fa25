// Reads a failed verdict: which steps were wrong, and why.
#pragma once

#include "run/supervisor/account.h"
#include "run/supervisor/batches/draft.h"
#include "wire/protocol/batch.h"

namespace ahead::run {

struct Blame {
  // Keeps only the first few that differ.
  void add_cause(const Account::Cause& cause);

  std::vector<JournalStep> wrong;
  std::vector<Key> stale_facts;
  std::vector<Account::Cause> causes;
};

// The path that a step is about, as far as the other `steps` tell.
std::string name_of(const JournalStep& step, const std::vector<JournalStep>& steps);

// `steps` are the failed batch's, and `open` every step that is unconfirmed. All guesses of a
// stale value fail at once, rather than one round trip after another.
Blame find_blame(const Verdict& verdict, const std::vector<JournalStep>& steps,
                 const BufferedGuess* spoiled,
                 const std::vector<JournalStep>& open) REQUIRES_JOB_LOCK;

}  // namespace ahead::run
