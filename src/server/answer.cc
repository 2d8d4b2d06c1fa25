#include "server/answer.h"

#include "server/fetch.h"
#include "store/audit.h"

namespace ahead {

Answer begin_answer(const Store& store, const Identity& user, const Request::Question& question) {
  if (std::holds_alternative<FetchSpace>(question)) {
    return [&store] { return Reply{.space = store.space()}; };
  }
  const std::shared_ptr<State> snapshot = store.snapshot();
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

Answer as_replica(Answer answer, Hash root, bool in_touch) {
  if (!in_touch) return [] { return Reply{.error = EAGAIN}; };
  return [answer = std::move(answer), root] {
    Reply reply = answer();
    const auto other_root = [&](const Inode& inode) { return inode.content != root; };
    if (reply.error || std::ranges::any_of(reply.facts.inodes, other_root)) {
      return Reply{.error = ESTALE};
    }
    return Reply{.more = reply.more, .facts = {.chunks = std::move(reply.facts.chunks)}};
  };
}

}  // namespace ahead
