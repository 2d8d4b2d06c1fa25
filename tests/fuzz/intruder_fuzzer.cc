// A user with valid credentials, who knows every inode number and hash, sends what they like to a
// real sequencer. They must learn nothing of another user's private files, change none of them,
// and leave a share that passes `ahead fsck`.
#include <map>
#include <random>

#include "base/log.h"
#include "fs/blocks.h"
#include "inventor.h"
#include "server/frontend/reading/fetch.h"
#include "server/sequencer/corrections.h"
#include "server/sequencer/sequencer.h"
#include "server/store/entry.h"
#include "server/store/fsck.h"
#include "server/store/patch.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server {
namespace {

constexpr uint32_t kOwner = 1000, kIntruder = 1001;

// The log and the store in one: an entry is applied as soon as it is appended.
struct Share final : State, Log {
  std::optional<std::string> read(std::string_view key) const override {
    const auto row = rows.find(key);
    return row == rows.end() ? std::nullopt : std::optional(row->second);
  }
  void scan(std::string_view prefix, std::string_view from, const Visitor& visit) const override {
    auto row = rows.lower_bound(std::max(prefix, from));
    while (row != rows.end() && row->first.starts_with(prefix) && visit(row->first, row->second)) {
      ++row;
    }
  }
  bool sound() const override { return true; }
  void report_damage(const Error& error) const override {
    check_failed(error.message.c_str(), __FILE__, __LINE__);
  }

  void start(Position, LogListener&) override {}
  void stop() override {}
  void confirm(Epoch, std::function<void()> done) override { done(); }
  void release(Position) override {}
  void catch_up(std::function<void(bool)> done) override { done(true); }
  bool has_room() const override { return true; }
  void append(Epoch, std::string bytes) override {
    for (const auto entry = Entry::parse(bytes); const auto& [key, value] : entry->rows) {
      if (table_of(key) == Table::patches) {
        const PatchRow patch = decode<PatchRow>(*value).value();
        std::string patched = patch.base.empty() ? "" : *chunk(patch.base);
        AHEAD_CHECK(lay_over(patch, patched));
        rows[chunk_key(hash_of(key))] = std::move(patched);
      } else if (value) {
        rows[std::string(key)] = *value;
      } else {
        rows.erase(std::string(key));
      }
    }
    last++;
  }

  std::map<std::string, std::string, std::less<>> rows;
  Position last = 0;
};

struct User {
  Ino ino(uint64_t index) const { return Ino{lease + index}; }

  std::shared_ptr<Caller> caller;
  uint64_t lease = 0, batches = 0;
};

// The fuzzer learns any text that it sees compared, and would soon say a lasting secret itself.
std::string new_secret() {
  static std::mt19937_64 random;
  return concat("secret-", random() | uint64_t{1} << 63);
}

class Siege {
 public:
  Siege() {
    const Ino folder = owner_.ino(1), inside = owner_.ino(2), closed = owner_.ino(3);
    const Ino readable = owner_.ino(4);
    const std::string xattrs = encode_xattrs({{"user.a", secret_}});
    send_batch(owner_, {create(Ino::root, "a", folder, S_IFDIR | 0700),
                        create(folder, secret_, inside, S_IFREG | 0666), write(inside, secret_),
                        create(Ino::root, "b", closed, S_IFREG | 0600), write(closed, secret_),
                        Mutation{.verb = Verb::set_xattrs, .ino = closed, .data = xattrs},
                        create(Ino::root, "c", readable, S_IFREG | 0644), write(readable, "open")});
    for (const Ino ino : {folder, inside, closed, readable}) {
      guarded_[ino] = share_.get(inode_key(ino)).value().inode;
    }
  }

  void run(Inventor& inventor) {
    inventor.inos = {Ino::root, intruder_.ino(1), intruder_.ino(2), intruder_.ino(3), Ino::none};
    for (const auto& [ino, inode] : guarded_) {
      inventor.inos.push_back(ino);
      inventor.hashes.push_back(inode.content);
    }
    inventor.names = {"x", "", "y", "a", "b", "c", ".", "..", "a/b", std::string(5000, 'z')};
    inventor.numbers = {0,
                        1,
                        2,
                        S_IFREG | 0644,
                        S_IFDIR | 0755,
                        S_IFLNK | 0777,
                        S_IFREG | 06777,
                        kOwner,
                        kIntruder,
                        kBlockBytes,
                        kBlockBytes + 1,
                        kMaxFileSize - 1,
                        kMaxFileSize,
                        INT64_MAX,
                        UINT64_MAX,
                        owner_.lease,
                        intruder_.lease};
    while (!inventor.exhausted()) attack(inventor);

    for (const auto& [ino, inode] : guarded_) {
      AHEAD_CHECK(share_.get(inode_key(ino)).value().inode == inode);
    }
    for (Fsck fsck(share_); !fsck.done();) {
      for (const std::string& problem : fsck.next().problems) share_.report_damage({EIO, problem});
    }
  }

 private:
  static Mutation create(Ino folder, std::string_view name, Ino ino, uint32_t mode) {
    return {.verb = Verb::create, .ino = ino, .folder = folder, .name = name, .mode = mode};
  }
  static Mutation write(Ino ino, std::string_view data) {
    return {.verb = Verb::write, .ino = ino, .data = data};
  }
  void overhear(const ToClient& answer) const {
    AHEAD_CHECK(encode(answer).find(secret_) == std::string::npos);
  }

  void attack(Inventor& inventor) {
    const size_t move = inventor.below(8);
    if (move < 5) return overhear(send_batch(intruder_, inventor.make<std::vector<Step>>()));
    if (move == 5) {
      sequencer_.tick(1, false);
      return overhear(send(intruder_, inventor.make<ToServer>()));
    }
    const auto request = inventor.make<Request>();
    if (Sequencer::answers(request)) return overhear(send(intruder_, request));
    Fetch fetch(share_, intruder_.caller->user, *intruder_.caller->handles, request.question);
    for (Reply reply{.more = true}; reply.more;) overhear(reply = fetch.next());
  }

  User join(uint32_t uid) {
    User user{std::make_shared<Caller>(Caller{{uid, uid}})};
    send(user, Hello{});
    user.lease = uint64_t(*std::get<Reply>(send(user, Request{1, LeaseInos{}})).lease);
    return user;
  }

  ToClient send_batch(User& user, const std::vector<Step>& steps) {
    StepWriter writer;
    for (const Step& step : steps) std::visit([&](const auto& one) { writer.add(one); }, step);
    return send(user, Batch{StreamId{user.lease}, ++user.batches, 0, std::move(writer).finish()});
  }

  ToClient send(const User& user, const ToServer& message) {
    // As the connection handler does, which passes on only what is the sequencer's to answer.
    const auto* request = std::get_if<Request>(&message);
    const bool second_hello = user.caller->current && std::holds_alternative<Hello>(message);
    if (second_hello || (request && !Sequencer::answers(*request))) return {};
    sequencer_.handle(user.caller, message,
                      [this](ToClient answer) { heard_ = std::move(answer); });
    sequencer_.set_clock(now_ += std::chrono::nanoseconds(kReadLeaseNanoseconds));
    sequencer_.close_entry();
    sequencer_.committed(share_.last);
    if (auto* judged = std::get_if<Judgement>(&heard_)) add_small_contents(share_, judged->facts);
    return std::exchange(heard_, {});
  }

  const std::string secret_ = new_secret();
  Share share_;
  Counters counters_;
  Clock::time_point now_;
  Sequencer sequencer_{
      {.cache_bytes = 0,
       .lock_lease = 5,
       .orphan_grace = 2,
       .root = {.ino = Ino::root, .parent = Ino::root, .mode = S_IFDIR | 01777, .links = 2}},
      share_,
      share_,
      counters_};
  ToClient heard_;
  User owner_ = join(kOwner), intruder_ = join(kIntruder);
  std::map<Ino, Inode> guarded_;
};

}  // namespace
}  // namespace ahead::server

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  ahead::Inventor inventor(bytes, size);
  ahead::server::Siege().run(inventor);
  return 0;
}
