#include "server/frontend/reading/answer.h"

#include "server/frontend/reading/fetch.h"
#include "server/store/fsck.h"

namespace ahead::server {

Answer begin_answer(const Store& store, const Identity& user, Handles& handles,
                    const Request& request) {
  const Request::Question& question = request.question;
  if (std::holds_alternative<FetchSpace>(question)) {
    return [&store] { return Reply{.space = store.space()}; };
  }
  const auto snapshot = store.snapshot();
  if (!std::holds_alternative<CheckShare>(question)) {
    return [snapshot, fetch = std::make_shared<Fetch>(*snapshot, user, handles, question,
                                                      request.wants_office_keys)] {
      return fetch->next();
    };
  }
  if (!user.is_root()) return [] { return Reply{.error = EACCES}; };
  return [snapshot, fsck = Fsck(*snapshot)]() mutable {
    Findings findings = fsck.next();
    return Reply{.more = !fsck.done(), .findings = std::move(findings)};
  };
}

}  // namespace ahead::server
