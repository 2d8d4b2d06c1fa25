#include "tools/lab/load/desk.h"

#include <algorithm>

namespace ahead::tools::lab {

Desk::Desk(Floor& floor, std::vector<std::string> servers)
    : floor_(floor),
      link_(floor.io, {.tls = floor.plan.users[floor.random() % floor.plan.users.size()],
                       .servers = std::move(servers),
                       .patience = std::chrono::minutes(1),
                       .on_welcome = [this](const Welcome&) { return welcomed(); },
                       .on_changes =
                           [this](const Changes& changes) {
                             floor_.tally.header_changes_heard += std::ranges::count(
                                 changes.facts.inodes, floor_.sources.header(), &Inode::ino);
                           },
                       .discover_servers = false}) {
  link_.ask(LeaseInos{}, Lane::urgent, [this](const Reply& reply) {
    if (!reply.lease) return floor_.tally.note_mistake(link_.failure().message);
    last_ino_ = static_cast<uint64_t>(*reply.lease);
    stream_ = StreamId{last_ino_};
    prepare();
  });
}

Status Desk::welcomed() {
  link_.watch({floor_.sources.includes()});
  return {};
}

void Desk::submit(StepWriter steps, Judged judged) {
  last_batch_++;
  Batch batch{stream_, last_batch_, std::exchange(follows_, last_batch_),
              std::move(steps).finish()};
  link_.submit(std::move(batch),
               [this, judged = std::move(judged)](const Batch&, Result<Judgement> judgement) {
                 if (!judgement) return expect(judgement.error().code == ECANCELED, "no answer");
                 if (judgement->verdict.outcome == Verdict::Outcome::failed) follows_ = 0;
                 judged(*judgement);
               });
}

void Desk::expect(bool holds, const char* otherwise) {
  if (!holds) floor_.tally.note_mistake(otherwise);
}

}  // namespace ahead::tools::lab
