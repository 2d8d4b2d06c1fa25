// A real sequencer and store, over a log that commits only when it is told to.
#pragma once

#include <gtest/gtest.h>

#include "base/durable.h"
#include "content/read_range.h"
#include "server/frontend/reading/fetch.h"
#include "server/sequencer/corrections.h"
#include "server/sequencer/sequencer.h"
#include "server/store/store.h"
#include "wire/protocol/steps.h"

namespace ahead::server {

using Outcome = Verdict::Outcome;

struct ManualLog final : Log {
  void start(Position, LogListener&) override {}
  void stop() override {}
  void append(Epoch, std::string entry) override { waiting.push_back(std::move(entry)); }
  void confirm(Epoch, std::function<void()> done) override { done(); }
  void catch_up(std::function<void(bool)> done) override { done(true); }
  bool has_room() const override { return true; }
  void release(Position) override {}

  std::vector<std::string> waiting;
};

inline std::string steps_of(const std::vector<Step>& steps) {
  StepWriter writer;
  for (const Step& step : steps) std::visit([&](const auto& one) { writer.add(one); }, step);
  return std::move(writer).finish();
}

inline Mutation create(Ino folder, std::string_view name, Ino ino, uint32_t mode = S_IFREG | 0644) {
  return {.verb = Verb::create, .ino = ino, .folder = folder, .name = name, .mode = mode};
}
inline Mutation append(Ino ino, std::string_view data) {
  return {.verb = Verb::write, .flags = Mutation::kAppend, .ino = ino, .data = data};
}
inline Mutation remove(Ino folder, std::string_view name) {
  return {.verb = Verb::remove, .folder = folder, .name = name};
}
inline Mutation chmod(Ino ino, uint32_t mode) {
  return {.verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = ino, .mode = mode};
}
inline Guess name_is(Ino folder, std::string_view name, Ino ino) {
  return {Aspect::name, folder, name, static_cast<uint64_t>(ino)};
}

struct Rig : testing::Test {
  struct User {
    Ino new_ino() { return Ino{++next}; }

    Identity identity;
    std::shared_ptr<Caller> caller;
    std::vector<ToClient> heard;
    uint64_t connections = 0, next = 0, batches = 0;
    StreamId stream{};
  };

  Rig() {
    take_over();
    for (User* user : {&ann, &bob}) {
      user->next = static_cast<uint64_t>(*ask<Reply>(*user, Request{1, LeaseInos{}}).lease);
      user->stream = StreamId{user->next};
    }
  }
  ~Rig() override {
    sequencer.reset();
    store.reset();
    std::ignore = remove_tree(folder);
  }

  // A new sequencer, which knows only what has committed.
  void take_over() {
    log.waiting.clear();
    const Inode root{.ino = Ino::root, .parent = Ino::root, .mode = S_IFDIR | 0777, .links = 2};
    sequencer.emplace(Sequencer::Options{.last = store->applied(),
                                         .cache_bytes = 0,
                                         .lock_lease = 60 * kSecond,
                                         .orphan_grace = 600 * kSecond,
                                         .volume = volume,
                                         .root = root,
                                         .secret = hash_chunk("secret of the share")},
                      store->latest(), log, counters);
    connect(ann);
    connect(bob);
  }

  void connect(User& user) {
    user.caller = std::make_shared<Caller>(Caller{user.identity});
    ask<Welcome>(user, Hello{.connection = ++user.connections});
  }

  void commit() {
    sequencer->close_entry();
    ASSERT_TRUE(store->apply(store->applied() + 1, std::exchange(log.waiting, {})));
    sequencer->committed(store->applied());
  }

  void pass_time(Time time) {
    sequencer->tick(time, false);
    commit();
  }

  void send(User& user, const ToServer& message) {
    sequencer->handle(user.caller, message, [this, &user](ToClient answer) {
      if (auto* judged = std::get_if<Judgement>(&answer))
        add_small_contents(store->latest(), judged->facts);
      user.heard.push_back(std::move(answer));
    });
  }

  template <class Answer>
  Answer ask(User& user, const ToServer& message) {
    user.heard.clear();
    send(user, message);
    commit();
    const std::vector<ToClient> heard = std::exchange(user.heard, {});
    return std::get<Answer>(heard.at(heard.size() - 1));
  }

  Batch batch(User& user, const std::vector<Step>& steps, uint64_t after = 0) {
    return {user.stream, ++user.batches, after, steps_of(steps)};
  }
  Judgement run(User& user, const std::vector<Step>& steps) {
    return ask<Judgement>(user, batch(user, steps));
  }
  bool passes(User& user, const std::vector<Step>& steps) {
    return run(user, steps).verdict.outcome == Outcome::passed;
  }
  int error_of(User& user, const Mutation& mutation) {
    const Verdict verdict = run(user, {mutation}).verdict;
    return verdict.conflicts.empty() ? 0 : verdict.conflicts[0].error;
  }

  // All the replies as one.
  Reply fetch(const User& user, const Request::Question& question) {
    Fetch fetch(store->latest(), user.identity, *user.caller->handles, question);
    const auto join = [](auto& all, auto& more) {
      all.insert(all.end(), more.begin(), more.end());
    };
    for (Facts facts;;) {
      Reply reply = fetch.next();
      join(facts.chunks, reply.facts.chunks), join(facts.inodes, reply.facts.inodes);
      join(facts.names, reply.facts.names), join(facts.gone, reply.facts.gone);
      if (!reply.more) return reply.facts = facts, reply;
    }
  }

  std::optional<InodeRow> row(Ino ino) { return store->latest().get(inode_key(ino)); }
  std::string content(Ino ino) {
    const Inode inode = row(ino)->inode;
    const ChunkSource source = [this](const Hash& hash) { return store->latest().chunk(hash); };
    return *read_range(source, inode.content, inode.size, 0, inode.size);
  }

  std::string folder = mkdtemp((testing::TempDir() + "store-XXXXXX").data());
  std::unique_ptr<Store> store = std::move(*Store::open(folder));
  VolumeId volume{};
  ManualLog log;
  Counters counters;
  User ann{{.uid = 1000, .gid = 1000}}, bob{{.uid = 1001, .gid = 1001}};
  std::optional<Sequencer> sequencer;
};

}  // namespace ahead::server
