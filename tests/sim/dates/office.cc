#include "sim/dates/office.h"

#include "server/frontend/reading/fetch.h"

namespace ahead::sim {
using client::Session;

Office::Link::Link(uint32_t uid, std::deque<Server>& servers, const MemoryStore& its_store,
                   Time latency)
    : user{.uid = uid, .gid = 100}, store(its_store), client(uid, servers, latency) {
  client.overhear = [this](const ToClient& message) {
    if (const auto* news = std::get_if<LeaseNews>(&message)) holder.receive(*news);
    if (const auto* welcome = std::get_if<Welcome>(&message))
      holder.welcomed(SessionId{user.uid}, *welcome);
  };
  keep_doing(300 * kMillisecond, [this] {
    if (holder.folder_count() > 0) holder.renew();
  });
}

void Office::Link::ask(FetchVersions question, Session::OnReply on_reply) {
  after(delay_of(client.latency), [this, question, on_reply] {
    Handles handles;
    const Reply reply = Fetch(store, user, handles, question).next();
    after(delay_of(client.latency), [reply, on_reply] { on_reply(reply); });
  });
}

// A cache serves only the listing of the version that is leased.
void Office::Link::publish(const InodeVersions& versions) {
  listings.erase(versions.ino);
  const auto row = store.get(inode_key(versions.ino));
  if (!row || !row->inode.is_folder() || encode(InodeVersions::of(row->inode)) != encode(versions))
    return;
  std::map<std::string, Ino>& listing = listings[versions.ino];
  for (size_t owner = 0; owner < kMostClients; owner++) {
    if (const auto name = store.get(name_key(versions.ino, concat(owner))))
      listing[concat(owner)] = name->ino;
  }
}

Time Office::Link::last_use(Ino ino) const {
  return last_uses.contains(ino) && !is_planted("reported-reads") ? last_uses.at(ino) : 0;
}

Office::Office(uint32_t uid, Network& network, const std::array<Committed, kVolumes>& committed) {
  for (uint32_t volume = 0; volume < kVolumes; volume++) {
    PlainClient& client =
        links_.emplace_back(uid, network.groups[volume].servers, committed[volume].store, latency)
            .client;
    client.overhear = [this, id = VolumeId{volume},
                       for_leases = client.overhear](const ToClient& message) {
      for_leases(message);
      if (std::holds_alternative<Welcome>(message)) warnings.welcomed(id);
      if (const auto* warning = std::get_if<Warning>(&message)) warnings.receive(id, *warning);
      if (const auto* end = std::get_if<WarningEnd>(&message)) {
        on_new_values(end->facts);
        warnings.receive(id, *end);
      }
    };
  }
}

client::BatchRouter::Volumes Office::sessions() {
  const auto session_of = [this](VolumeId volume) -> Session& {
    return link_to(root_of(volume)).client.session;
  };
  return {.submit =
              [=](VolumeId volume, Batch batch, Session::OnJudgement done,
                  const client::Deduplication&) {
                return session_of(volume).submit(std::move(batch), std::move(done));
              },
          .end_stream = [=](VolumeId volume, StreamId id) { session_of(volume).end_stream(id); },
          .await =
              [=](VolumeId volume, const std::function<void(Status)>& done) {
                session_of(volume).ask({.question = TestLock{root_of(volume)}},
                                       [done](const Reply&) { done({}); });
              }};
}

void Office::submit(Batch batch, Session::OnJudgement done) {
  Link* changed = &links_.front();
  for (StepReader reader(batch.steps); const Step* const step = reader.next();) {
    if (const auto* mutation = std::get_if<Mutation>(step)) changed = &link_to(mutation->folder);
  }
  const auto withheld = changed->holder.withhold(batch.steps);
  router_.submit(std::move(batch), [this, changed, withheld, done = std::move(done)](
                                       const Batch& sent, Result<Judgement> answer) {
    changed->holder.judged(withheld, answer ? &*answer : nullptr);
    if (answer) warnings.note_verdict(answer->verdict);
    done(sent, std::move(answer));
  });
}

std::optional<bool> Office::has_under_lease(Ino folder, const std::string& name) {
  Link& link = link_to(folder);
  if (now() >= link.until || !link.listings.contains(folder)) return std::nullopt;
  link.last_uses[folder] = now();
  const std::map<std::string, Ino>& listing = link.listings.at(folder);
  if (listing.contains(name)) link.last_uses[listing.at(name)] = now();
  return listing.contains(name);
}

void add_faults(Network& network, std::deque<Office>& offices, Time calm) {
  const auto add_fault = [&](Time gap, Event fault) {
    if (percent(40)) return;
    keep_doing(gap * one_of({1, 4}), [calm, fault = std::move(fault)] {
      if (now() < calm) fault();
    });
  };
  const auto some_server = [&]() -> Server& { return one_of(one_of(network.groups).servers); };
  add_fault(kSecond / 3, [&] { one_of(offices).hang_up(); });
  add_fault(kSecond, [&] { network.suffer(); });
  add_fault(3 * kSecond, [&] { one_of(network.groups).consensus.elect(); });
  add_fault(3 * kSecond, [=] { some_server().crash(); });
  add_fault(kSecond / 2, [=] { some_server().pause(up_to(500 * kMillisecond)); });
  add_fault(2 * kSecond, [&] { one_of(offices).cut_off(); });
}

}  // namespace ahead::sim
