// The clients of bench/attacks.py:
//
//   attacker ADDRESS CREDENTIALS NAME AMOUNT [CONNECTIONS]
//
// An attack repeats its costliest message for AMOUNT seconds, on each of its connections. The
// bystander makes small writes for that long, and prints the slowest in milliseconds. The workloads
// of small writes make AMOUNT of them, each in a batch of its own.
#include <fcntl.h>
#include <unistd.h>

#include <iostream>
#include <list>
#include <map>
#include <random>
#include <thread>

#include "base/log.h"
#include "fs/blocks.h"
#include "hostile/raw_client.h"

namespace ahead::hostile {
namespace {

class Attacker {
 public:
  Attacker(RawClient& client, uint64_t amount) : client_(client), amount_(amount) {}

  void bystander() {
    const Ino file = new_file();
    Clock::duration slowest{};
    for (; goes_on(); std::this_thread::sleep_for(10ms)) {
      const Clock::time_point began = Clock::now();
      AHEAD_CHECK(client_.run({write(file, 0, noise(100))}) == 0);
      AHEAD_CHECK(client_.ask(FetchInodes{{file}}).error == 0);
      slowest = std::max(slowest, Clock::now() - began);
    }
    std::cout << slowest / 1us / 1000.0 << "\n";
  }

  void most_writes() { scatter(kMaxBatchSteps, false); }
  void scattered_writes() { scatter(kMaxBatchContentBytes / kBlockBytes * 9 / 10, true); }

  void large_writes() {
    const Ino file = new_file();
    const std::string bytes = noise(kMaxMessageBytes * 15 / 16);
    repeat({write(file, 0, bytes)});
  }

  void deep_renames() {
    const Ino bottom = make_chain(kMaxPath - 100);
    client_.create(top_, "moved", S_IFDIR | 0700);
    std::vector<Step> steps;
    while (steps.size() < kMaxBatchSteps) {
      const bool down = steps.size() % 2 == 0;
      steps.emplace_back(Mutation{.verb = Verb::rename,
                                  .folder = down ? top_ : bottom,
                                  .name = "moved",
                                  .to_folder = down ? bottom : top_,
                                  .to_name = "moved"});
    }
    repeat(steps);
  }

  void deep_tree() {
    const Ino bottom = make_chain(200'000);
    repeat({Guess{Aspect::name, bottom, "absent", 0}});
  }

  void creates() {
    // It grows its batches until the server refuses one, and then stays just below.
    for (size_t count = 10'000; goes_on();) {
      std::deque<std::string> names;
      std::vector<Step> steps;
      while (steps.size() < count) {
        const Ino ino = client_.new_ino();
        steps.emplace_back(Mutation{.verb = Verb::create,
                                    .ino = ino,
                                    .folder = top_,
                                    .name = names.emplace_back(concat(uint64_t(ino))),
                                    .mode = S_IFREG | 0600});
      }
      count =
          client_.run(steps) == 0 ? std::min<size_t>(count * 5 / 4, kMaxBatchSteps) : count * 3 / 4;
    }
  }

  void wrong_guesses() {
    std::vector<Step> steps;
    while (steps.size() < kMaxBatchSteps) {
      steps.emplace_back(Guess{Aspect::access, Ino{random_()}, {}, 1});
    }
    repeat(steps);
  }

  void locks() {
    constexpr size_t kAtOnce = 1000;
    while (goes_on()) {
      const Ino file = new_file();
      for (size_t held = 0; held + kAtOnce <= kMaxLocksPerFile; held += kAtOnce) {
        std::vector<Step> steps;
        while (steps.size() < kAtOnce) {
          steps.emplace_back(
              Mutation{.verb = Verb::lock, .ino = file, .mode = F_RDLCK, .owner = random_()});
        }
        client_.run(steps);
      }
    }
    for (int twice = 0; twice < 2; twice++) client_.send(EndStream{client_.stream()});
    AHEAD_CHECK(client_.ask(LeaseInos{}).error == 0);
  }

  void leases() {
    flood([] { return Request{1, LeaseInos{}}; });
  }

  void streams() {
    const Ino file = new_file();
    size_t left = kMaxStreamsPerSession * 9 / 10;
    flood([&] {
      if (left > 0 && left--) client_.begin_stream();
      return client_.next_batch({Mutation{.verb = Verb::resize, .ino = file}});
    });
  }

  void open_files() {
    KeepOpen open;
    while (open.inos.size() < kMaxRequestBytes / 16) open.inos.push_back(Ino{random_()});
    while (goes_on()) {
      client_.send(open);
      client_.ask(LeaseInos{});
    }
  }

  // It is compressed to a few hundred bytes, and is not answered.
  void watches() {
    const Message watch(encode(ToServer{Watch{std::vector(kMaxRequestBytes - kKiB, Ino::root)}}));
    while (goes_on()) {
      for (int i = 0; i < 10; i++) client_.connection().send(watch);
      client_.ask(LeaseInos{});
    }
  }

  void pings() {
    flood([] { return Ping{}; });
  }

  void appends() {
    const Ino file = new_file();
    write_singly([&](std::string_view bytes) {
      return Mutation{.verb = Verb::write, .flags = Mutation::kAppend, .ino = file, .data = bytes};
    });
  }

  void overwrites() {
    constexpr uint64_t kSize = 16 * kMiB;
    const Ino file = new_file();
    AHEAD_CHECK(client_.run({write(file, 0, noise(kSize))}) == 0);
    write_singly([&](std::string_view bytes) { return write(file, random_() % kSize, bytes); });
  }

  void sparse_writes() {
    const Ino file = new_file();
    write_singly([&](std::string_view bytes) { return write(file, random_() % kGiB, bytes); });
  }

 private:
  static Mutation write(Ino file, uint64_t offset, std::string_view bytes) {
    return {.verb = Verb::write, .ino = file, .offset = offset, .data = bytes};
  }

  bool goes_on() const { return Clock::now() < began_ + std::chrono::seconds(amount_); }
  Ino new_file() { return client_.create(top_, concat(random_()), S_IFREG | 0600); }

  std::string noise(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }

  Ino make_chain(size_t depth) {
    Ino bottom = top_;
    while (depth > 0) {
      std::vector<Step> steps;
      for (; depth > 0 && steps.size() < 5000; depth--) {
        const Ino above = std::exchange(bottom, client_.new_ino());
        steps.emplace_back(Mutation{.verb = Verb::create,
                                    .ino = bottom,
                                    .folder = above,
                                    .name = "d",
                                    .mode = S_IFDIR | 0755});
      }
      AHEAD_CHECK(client_.run(steps) == 0);
    }
    return bottom;
  }

  // Two batches are on their way at all times.
  void repeat(const std::vector<Step>& steps) {
    const std::string encoded = encode_steps(steps);
    const auto send = [&] {
      Batch batch = client_.next_batch({});
      batch.steps = encoded;
      client_.send(batch);
    };
    for (send(); goes_on(); AHEAD_CHECK(client_.outcome() != kNoAnswer)) send();
    client_.outcome();
  }

  void scatter(size_t blocks, bool distinct) {
    const Ino file = new_file();
    while (goes_on()) {
      const std::string bytes = distinct ? noise(4 * blocks) : std::string(4 * blocks, 'x');
      std::vector<Step> steps;
      for (size_t block = 1; block <= blocks; block++) {
        steps.emplace_back(write(file, block * kBlockBytes - 4, {&bytes[4 * block - 4], 4}));
      }
      const int outcome = client_.run(steps);
      AHEAD_CHECK(outcome == 0 || outcome == E2BIG);
    }
  }

  void flood(const auto& next_message) {
    constexpr size_t kAtOnce = 2000;
    while (goes_on()) {
      for (size_t i = 0; i < kAtOnce; i++) client_.send(next_message());
      for (size_t i = 0; i < kAtOnce; i++) AHEAD_CHECK(client_.receive());
    }
  }

  void write_singly(const auto& next_write) {
    constexpr size_t kInFlight = 200;
    for (uint64_t sent = 0; sent < amount_ + kInFlight; sent++) {
      if (sent < amount_) client_.send(client_.next_batch({next_write(noise(100))}));
      if (sent >= kInFlight) AHEAD_CHECK(client_.outcome() == 0);
    }
  }

  RawClient& client_;
  const uint64_t amount_;
  const Clock::time_point began_ = Clock::now();
  std::mt19937_64 random_{std::random_device()()};
  const Ino top_ = client_.create(Ino::root, concat(random_()), S_IFDIR | 0755);
};

const std::map<std::string_view, void (Attacker::*)()> kClients = {
    {"bystander", &Attacker::bystander},
    {"most-writes", &Attacker::most_writes},
    {"scattered-writes", &Attacker::scattered_writes},
    {"large-writes", &Attacker::large_writes},
    {"deep-renames", &Attacker::deep_renames},
    {"deep-tree", &Attacker::deep_tree},
    {"creates", &Attacker::creates},
    {"wrong-guesses", &Attacker::wrong_guesses},
    {"locks", &Attacker::locks},
    {"leases", &Attacker::leases},
    {"streams", &Attacker::streams},
    {"open-files", &Attacker::open_files},
    {"watches", &Attacker::watches},
    {"pings", &Attacker::pings},
    {"appends", &Attacker::appends},
    {"overwrites", &Attacker::overwrites},
    {"sparse-writes", &Attacker::sparse_writes},
};

}  // namespace
}  // namespace ahead::hostile

int main(int count, char** words) {
  using namespace ahead::hostile;
  if (count < 5 || !kClients.contains(words[3])) {
    std::cerr << "usage: attacker ADDRESS CREDENTIALS NAME AMOUNT [CONNECTIONS]\n";
    return 2;
  }
  std::list<std::jthread> connections;
  for (int left = count > 5 ? std::stoi(words[5]) : 1; left > 0; left--) {
    connections.emplace_back([&] {
      RawClient client(words[2], words[1]);
      AHEAD_CHECK(client.begin_session());
      (Attacker(client, std::stoull(words[4])).*kClients.at(words[3]))();
    });
  }
}
