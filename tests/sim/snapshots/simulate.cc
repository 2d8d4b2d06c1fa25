// Users change a small tree, guess about its snapshots and copy from them, while an administrator
// takes and deletes snapshots and changes a quota. The servers and their faults are those of
// simulate-servers.
#include "sim/servers/consensus.h"
#include "sim/servers/plain_client.h"
#include "sim/snapshots/judge.h"
#include "wire/protocol/xattrs.h"

namespace ahead::sim {
namespace {

using Taken = SnapshotJudge::Taken;

constexpr std::string_view kNames[] = {"a", "b", "c", "d", "e"};

// The one with number 0 is the administrator.
class User : public PlainClient {
 public:
  User(uint64_t uid, std::deque<Server>& servers, SnapshotJudge& judge, Time calm)
      : PlainClient(uid, servers, one_of({kMillisecond / 4, 5 * kMillisecond})), judge_(judge) {
    keep_doing((uid == 0 ? 200 : 20) * kMillisecond, [this, uid, calm] {
      if (now() < calm && session.open_batches() + session.open_requests() < 4)
        uid == 0 ? administer() : work();
    });
  }

 private:
  void ask(
      Request::Question question, Event done = [] {}) {
    session.ask({.question = std::move(question)}, [done = std::move(done)](const Reply& reply) {
      expect(reply.error == 0, "an order was refused: ", reply.error);
      done();
    });
  }

  void administer() {
    if (percent(20)) {
      return ask(SetQuota{Ino::root, one_of({QuotaId::volume, QuotaId{1}}), 512 * below(60)});
    }
    // An order that is sent again after its snapshot has been deleted would take a new one.
    if (Taken* const old = percent(40) ? some_snapshot() : nullptr;
        old && created_.contains(old->row.name)) {
      old->may_be_deleted = true;
      return ask(DeleteSnapshot{Ino::root, old->row.id},
                 [old] { expect(old->is_deleted, "a deletion was answered before it was saved"); });
    }
    const std::string name = concat("snapshot ", ++orders_);
    ask(CreateSnapshot{Ino::root, name, orders_}, [this, name] {
      expect(judge_.snapshots().contains(name), "a snapshot was answered for before it was saved");
      created_.insert(name);
    });
  }

  // The newest is the likeliest to show a defect.
  Taken* some_snapshot() {
    auto& all = judge_.snapshots();
    if (all.empty()) return nullptr;
    const auto id_of = [](const auto& named) { return named.second.row.id; };
    Taken& one =
        percent(50) ? one_of(all).second : std::ranges::max_element(all, {}, id_of)->second;
    return one.row.is_published ? &one : nullptr;
  }

  void work() {
    if (next_number_ == 0) {
      if (session.waiting()) return;
      return session.ask({.question = LeaseInos{}},
                         [this](const Reply& reply) { next_number_ = uint64_t(*reply.lease); });
    }
    if (Taken* const snapshot = percent(40) ? some_snapshot() : nullptr) return use(*snapshot);
    // So that the sequencer has in its cache, as absent, what the next snapshot will hold.
    if (percent(10)) {
      const auto next = SnapshotSlot(judge_.snapshots().size() + 1);
      return submit(Guess{Aspect::name, in_slot(next, Ino::root), one_of(kNames), 0},
                    [](const Verdict&) {});
    }
    std::string data;
    submit(invent_mutation(data), [](const Verdict& verdict) {
      if (!verdict.conflicts.empty() && verdict.conflicts[0].error == EDQUOT)
        count("changes over a quota");
    });
  }

  void use(const Taken& snapshot) {
    const SnapshotSlot slot = snapshot.row.slot;
    const Inode& inode = one_of(snapshot.picture.inodes).second;
    if (inode.is_file() && percent(30)) {
      const Ino copy{next_number_++};
      judge_.expect_copy(copy, inode);
      return submit(Mutation{.verb = Verb::create,
                             .flags = Mutation::kCopies,
                             .ino = copy,
                             .folder = Ino::root,
                             .name = one_of(kNames),
                             .to_folder = in_slot(slot, inode.ino),
                             .mode = S_IFREG | 0666},
                    [](const Verdict&) {});
    }
    Guess guess{Aspect::attributes,
                in_slot(slot, inode.ino),
                {},
                inode.version + (Version{snapshot.row.id} << kSnapshotIdShift)};
    if (inode.is_folder() && percent(70)) {
      guess = {Aspect::name, guess.ino, one_of(kNames), 0};
      const auto found = snapshot.picture.names.find({inode.ino, std::string(guess.name)});
      if (found != snapshot.picture.names.end())
        guess.value = uint64_t(in_slot(slot, found->second));
    }
    const bool is_true = percent(70), may_pass = is_true && !snapshot.is_deleted;
    if (!is_true)
      guess.value = guess.value == 0 || guess.aspect != Aspect::name ? guess.value + 1 : 0;
    submit(guess, [&snapshot, is_true, may_pass](const Verdict& verdict) {
      const bool passed = verdict.outcome == Verdict::Outcome::passed;
      expect(!passed || may_pass, "a wrong guess about a snapshot passed");
      expect(passed || !is_true || snapshot.may_be_deleted, "a true guess about a snapshot failed");
      count(passed ? "guesses about snapshots passed" : "guesses about snapshots failed");
    });
  }

  // Everything is open to all, so no wall ever closes a snapshot.
  Mutation invent_mutation(std::string& data) {
    const auto any = [this](bool folder) {
      for (int tries = 0; tries < 5; tries++) {
        const Inode& one = one_of(judge_.live().inodes).second;
        if (one.is_folder() == folder) return one.ino;
      }
      return Ino::root;
    };
    Mutation change{.ino = any(false), .folder = any(true), .name = one_of(kNames)};
    const uint64_t kind = below(20);
    if (kind < 6) {
      change.ino = Ino{next_number_++};
      change.mode = kind == 0 ? S_IFDIR | 0777 : S_IFREG | 0666;
    } else if (kind < 9) {
      change.verb = Verb::remove;
      change.flags = kind == 6 ? Mutation::kFolder : 0u;
    } else if (kind < 12) {
      change = {.verb = Verb::rename,
                .folder = change.folder,
                .name = change.name,
                .to_folder = any(true),
                .to_name = one_of(kNames)};
    } else if (kind < 13) {
      change.verb = Verb::link;
    } else if (kind < 15) {
      data = percent(30) ? "" : encode_xattrs({{"user.a", std::string(below(50), 'v')}});
      change = {.verb = Verb::set_xattrs, .ino = change.ino, .data = data};
    } else if (kind < 16) {
      change = {.verb = Verb::resize, .ino = change.ino, .offset = below(2000)};
    } else {
      data.assign(1 + below(900), char('a' + below(26)));
      change = {.verb = Verb::write, .flags = Mutation::kAppend, .ino = change.ino, .data = data};
    }
    return change;
  }

  void submit(const auto& step, std::function<void(const Verdict&)> done) {
    StepWriter steps;
    steps.add(step);
    const StreamId stream{next_number_++};
    session.submit({stream, 1, 0, std::move(steps).finish()},
                   [done = std::move(done)](const Batch&, const Result<Judgement>& judged) {
                     expect(bool(judged), "a batch was given up");
                     done(judged->verdict);
                   });
    session.end_stream(stream);
  }

  SnapshotJudge& judge_;
  uint64_t next_number_ = 0, orders_ = 0;
  std::set<std::string> created_;
};

}  // namespace

void simulate() {
  SnapshotJudge judge;
  Consensus consensus(judge);
  consensus.begin_with(entry_for_open_share());
  std::deque<Server> servers;
  std::deque<User> users;
  const Time calm = now() + 3 * kSecond;
  for (int i = 0; i < 3; i++) servers.emplace_back(consensus.add_member(), judge);
  for (uint64_t uid = 0; uid < 3; uid++) users.emplace_back(uid, servers, judge, calm);

  const auto add_fault = [&](Time gap, Event fault) {
    if (percent(25)) return;
    keep_doing(gap * one_of({1, 2, 8}), [calm, fault = std::move(fault)] {
      if (now() < calm) fault();
    });
  };
  add_fault(300 * kMillisecond, [&] { one_of(users).hang_up(); });
  add_fault(600 * kMillisecond, [&] { consensus.elect(); });
  add_fault(800 * kMillisecond, [&] { one_of(servers).crash(); });
  keep_doing(100 * kMillisecond, [&] {
    if (!consensus.has_leader()) consensus.elect();
  });
  run_until(calm, [] { return false; });
  expect(
      run_until(calm + 120 * kSecond, [&] { return std::ranges::all_of(users, &User::finished); }),
      "a client never finished");
  run_until(now() + 2 * kSecond, [] { return false; });
  judge.check_the_end();
}

}  // namespace ahead::sim
