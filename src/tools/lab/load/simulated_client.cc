#include "tools/lab/load/simulated_client.h"

#include <algorithm>

namespace ahead::tools::lab {

SimulatedClient::SimulatedClient(WorkerContext& context, Dialer dialer, const Sources& home)
    : context_(context),
      home_(home),
      link_(context.io,
            {.tls = context.plan.users[context.statistics.started % context.plan.users.size()],
             .servers = context.plan.servers,
             .patience = std::chrono::minutes(1),
             .on_welcome = [this](const Welcome& welcome) { return welcomed(welcome); },
             .on_changes = [this](const Changes& changes) { hear(changes); },
             .volume = home.volume(),
             .dialer = std::move(dialer)}) {
  link_.ask(LeaseInos{}, Lane::urgent, [this](const Reply& reply) {
    if (!reply.lease) return context_.statistics.note_mistake(link_.failure().message);
    last_ino_ = static_cast<uint64_t>(*reply.lease);
    stream_ = StreamId{last_ino_};
    prepare();
  });
}

Status SimulatedClient::welcomed(const Welcome& welcome) {
  if (volume_of(welcome.root.ino) == home_.volume()) watch(link_.link(home_.volume()));
  return {};
}

void SimulatedClient::hear(const Changes& changes) {
  context_.statistics.header_changes_heard +=
      std::ranges::count(changes.facts.inodes, home_.header(), &Inode::ino);
}

void SimulatedClient::submit(Batch batch, Judged judged) {
  batch.stream = stream_;
  batch.id = ++last_batch_;
  batch.after = std::exchange(follows_, last_batch_);
  link_.submit(std::move(batch),
               [this, judged = std::move(judged)](const Batch&, Result<Judgement> judgement) {
                 if (!judgement) return expect(judgement.error().code == ECANCELED, "no answer");
                 if (judgement->verdict.outcome == Verdict::Outcome::failed) follows_ = 0;
                 judged(*judgement);
               });
}

void SimulatedClient::expect(bool holds, const char* otherwise) {
  if (!holds) context_.statistics.note_mistake(otherwise);
}

}  // namespace ahead::tools::lab
