#include "sim/job/daemon.h"

#include "sim/job/witness.h"
#include "wire/protocol/steps.h"

namespace ahead::sim {

using Outcome = Verdict::Outcome;

Daemon::Daemon(Share& share) : share_(share) {
  instance_ = this;
  if (percent(40))
    keep_doing(one_of({5 * kMillisecond, 50 * kMillisecond}) + 4 * latency_, [this] { evict(); });
}

void Daemon::evict() {
  const auto drop_one = [](auto& items) {
    if (!items.empty() && percent(50)) items.erase(std::next(items.begin(), below(items.size())));
  };
  drop_one(inodes), drop_one(names), drop_one(listing), drop_one(chunks);
}

void Daemon::submit(Batch batch, std::function<void(const Verdict&)> done) {
  up_.send(delay_of(latency_), [=, this] {
    Facts facts;
    const Verdict verdict = judge(batch, facts);
    answer(std::move(facts), [=] { done(verdict); });
  });
}

Verdict Daemon::judge(const Batch& batch, Facts& facts) {
  Verdict verdict{batch.stream, batch.id, Outcome::skipped};
  if (batch.after != 0 && batch.after != last_passed_) return verdict;
  const Share before = share_;
  verdict.conflicts = share_.run(batch);
  const bool passed = verdict.conflicts.empty();
  verdict.outcome = passed ? Outcome::passed : Outcome::failed;
  if (passed) last_passed_ = batch.id;
  count(passed ? "batches passed" : "batches failed");
  trace("batch ", batch.id, passed ? " passes" : " fails");

  StepReader reader(batch.steps);
  for (uint32_t index = 0; const auto step = reader.next(); index++) {
    const bool objected = std::ranges::count(verdict.conflicts, index, &Conflict::step) > 0;
    if (const auto* guess = std::get_if<Guess>(&*step)) {
      if (objected) {
        if (guess->aspect == Aspect::name) {
          add(guess->name, facts);
        } else {
          add(guess->ino, facts);
        }
      }
      trace("    ", objected ? "WRONG" : "right", " guess: aspect ", int(guess->aspect), " of ",
            uint64_t(guess->ino), " ", guess->name, " is ", guess->value);
      continue;
    }
    const Mutation& mutation = std::get<Mutation>(*step);
    trace("    ", objected ? "REFUSED " : "", "verb ", int(mutation.verb), " of ",
          uint64_t(mutation.ino), " ", mutation.name, " ", mutation.to_name, mutation.data);
    if (!passed && !objected) continue;
    if (passed && mutation.verb == Verb::write) {
      std::string bytes(mutation.data);
      if (bytes == std::string(1, '\0')) {
        auto& unsent = witness().unsent[mutation.ino];
        expect(
            !before.has(mutation.ino) && share_.inode(mutation.ino).links == 0 && !unsent.empty(),
            "a file that outlives its batch was sent without its bytes");
        bytes = unsent.front(), unsent.pop_front();
        count("writes to dead temporaries left out");
      }
      for (const auto& write : witness().writes_in(bytes)) saved_writes_.insert(write);
    }
    add(mutation.ino, facts);
    for (const std::string_view name : {mutation.name, mutation.to_name}) {
      if (!name.empty()) add(name, facts), add(before.find(name), facts), add(Ino::root, facts);
    }
  }
  for (const auto& [ino, inode] : facts.inodes) {
    if (passed) verdict.inodes.push_back(inode);
  }
  return verdict;
}

void Daemon::fetch(const Miss& miss, Event done) {
  count(miss.fresh ? "contended facts asked of the server" : "cache misses");
  up_.send(delay_of(latency_), [=, this] {
    Facts facts;
    add(miss.ino, facts);
    if (miss.kind == Miss::Kind::name) add(std::string_view(miss.path, miss.path_length), facts);
    if (miss.kind == Miss::Kind::content) facts.chunks.insert(Share::place_of(miss.root).first);
    answer(std::move(facts), done);
  });
}

void Daemon::change(const Mutation& given, std::function<void(int)> done) {
  up_.send(delay_of(latency_), [this, done, mutation = given, name = std::string(given.name),
                                to_name = std::string(given.to_name)]() mutable {
    mutation.name = name, mutation.to_name = to_name;
    const Ino involved[] = {Ino::root, share_.find(name), share_.find(to_name)};
    const int error = share_.make(kJobStream, mutation);
    Facts facts;
    add(name, facts), add(to_name, facts);
    for (const Ino ino : involved) add(ino, facts);
    answer(std::move(facts), [=] { done(error); });
  });
}

void Daemon::hint(const std::string& name) {
  Facts facts;
  add(name, facts);
  answer(std::move(facts), [] {});
}

void Daemon::add(Ino ino, Facts& facts) const {
  if (!share_.has(ino)) return;
  const Inode& inode = facts.inodes[ino] = share_.inode(ino);
  if (ino == Ino::root) facts.listing[inode.content_version] = share_.names();
  if (!inode.content.empty()) facts.chunks.insert(Share::place_of(inode.content).first);
}

void Daemon::add(std::string_view name, Facts& facts) const {
  add(facts.names[std::string(name)] = share_.find(name), facts);
}

void Daemon::answer(Facts facts, Event done) {
  down_.send(delay_of(latency_), [this, facts = std::move(facts), done = std::move(done)] {
    for (const auto& [ino, inode] : facts.inodes) inodes[ino] = inode;
    for (const auto& [name, ino] : facts.names) names[name] = ino;
    if (!facts.listing.empty()) listing = facts.listing;
    chunks.insert(facts.chunks.begin(), facts.chunks.end());
    to_job_.send(delay_of(200 * kMicrosecond), done);
  });
}

}  // namespace ahead::sim
