#include "server/answer.h"

#include "server/fetch.h"
#include "store/audit.h"

namespace ahead {

Answer begin_answer(const Store& store, const Identity& user, const Request::Question& question) {
  if (std::holds_alternative<FetchSpace>(question)) {
    return [&store] { return Reply{.space = store.space()}; };
  }
  const auto snapshot = store.snapshot();
  if (!std::holds_alternative<CheckShare>(question)) {
    return [snapshot, fetch = std::make_shared<Fetch>(*snapshot, user, question)] {
      return fetch->next();
    };
  }
  if (!user.is_root()) return [] { return Reply{.error = EACCES}; };
  return [snapshot, audit = Audit(*snapshot)]() mutable {
    Findings findings = audit.next();
    return Reply{.more = !audit.done(), .findings = std::move(findings)};
  };
}

}  // namespace ahead
