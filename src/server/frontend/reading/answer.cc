#include "server/frontend/reading/answer.h"

#include "server/frontend/reading/disk_space.h"
#include "server/frontend/reading/fetch.h"
#include "server/store/fsck.h"
#include "server/store/history.h"
#include "server/store/snapshot_sizes.h"
#include "server/store/usage.h"

namespace ahead::server {

Answer begin_answer(const Store& store, const Identity& user, Handles& handles,
                    const Request& request) {
  const Request::Question& question = request.question;
  if (std::holds_alternative<FetchSpace>(question)) {
    return [&store, uid = user.uid] {
      return Reply{.space = space_for(store.latest(), uid, disk_space_for_users(store))};
    };
  }
  const auto snapshot = store.snapshot();
  if (std::holds_alternative<ListQuotas>(question)) {
    return [snapshot, user] { return Reply{.quotas = list_quotas(*snapshot, user)}; };
  }
  if (const auto* const list = std::get_if<ListSnapshots>(&question)) {
    if (!user.is_root()) return [] { return Reply{.error = EACCES}; };
    if (list->measures)
      return [snapshot, sizes = SnapshotSizes(*snapshot)]() mutable { return sizes.next(); };
    return [snapshot] { return Reply{.snapshots = list_snapshots(*snapshot)}; };
  }
  if (std::holds_alternative<CountUsage>(question)) {
    if (!user.is_root()) return [] { return Reply{.error = EACCES}; };
    return [snapshot, count = UsageCount(*snapshot)]() mutable { return count.next(); };
  }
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
