// A whole server and a client's daemon run in this process, and a user sends every kind of message
// to their sockets. Nothing may crash, hang or tell her a secret, and both must serve afterwards.
//
// The kinds are taken from the protocol's own types, so a new one needs no line here. The empty
// input, with which every run begins, sends each of them in turn.
#include <arpa/inet.h>

#include <csignal>
#include <fstream>
#include <random>

#include "base/durable.h"
#include "base/log.h"
#include "client/daemon/client.h"
#include "client/daemon/job_messages.h"
#include "hostile/raw_client.h"
#include "inventor.h"
#include "server/volumes/host.h"
#include "wire/local/daemon_socket.h"
#include "wire/trust/authority.h"

namespace ahead {
namespace {

using hostile::RawClient;
using namespace std::chrono_literals;

// On a loopback address of this process's own, so that nobody takes the port meanwhile.
std::string free_address() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(0x7fc00000 | ::getpid())}};
  auto* const general = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const Fd probe(::socket(AF_INET, SOCK_STREAM, 0));
  AHEAD_CHECK(::bind(probe.get(), general, size) == 0 &&
              ::getsockname(probe.get(), general, &size) == 0);
  return concat(::inet_ntoa(address.sin_addr), ":", ntohs(address.sin_port));
}

class Server {
 public:
  explicit Server(const std::string& top) : top_(top) {
    const Authority authority = Authority::create();
    AHEAD_CHECK(authority.issue_user("ann", {{1001, 1001}})->save(credentials("ann")));
    AHEAD_CHECK(authority.issue_user("eve", {{1003, 1003}})->save(credentials("eve")));
    const server::ServerConfig config{.listen = address,
                                      .data = top + "/data",
                                      .cache_size = 64 * kMiB,
                                      .threads = 2,
                                      .root_owner = 1001};
    AHEAD_CHECK(make_folder(config.data));
    AHEAD_CHECK(std::ofstream(config.data + "/" + server::cluster::kFoundFile));
    thread_ = std::jthread(
        [config, tls = *Tls::create(*authority.issue_server(1, {}))](std::stop_token stop) {
          AHEAD_CHECK(server::volumes::Host(config, {}, tls).run(stop));
        });
  }

  std::string credentials(const std::string& user) const { return top_ + "/" + user; }

  // It may still be starting.
  std::unique_ptr<RawClient> session(const std::string& user) const {
    for (;; std::this_thread::sleep_for(5ms)) {
      auto client = std::make_unique<RawClient>(credentials(user), address);
      if (client->begin_session()) return client;
    }
  }

  const std::string address = free_address();

 private:
  const std::string top_;
  std::jthread thread_;
};

class Site {
 public:
  Site(Inventor& inventor, const std::string& top) : inventor_(inventor), top_(top) {
    AHEAD_CHECK(ann_->run({Mutation{.verb = Verb::set_attributes,
                                    .flags = Mutation::kSetMode,
                                    .ino = Ino::root,
                                    .mode = 01777}}) == 0);
    const Ino closed = ann_->create(Ino::root, "closed", S_IFDIR | 0700);
    const Ino open = ann_->create(Ino::root, "open", S_IFDIR | 0777);
    const Ino file = ann_->create(open, "file", S_IFREG | 0666, std::string(4 * kKiB, 'x'));
    hidden_ = ann_->create(closed, secret_, S_IFREG | 0666, secret_);
    inventor.inos = {
        file, open, Ino::root, closed, hidden_, Ino::none, snapshots_folder_of(Ino::root)};
    inventor.hashes = {ann_->look_up("open/file").content,
                       ann_->look_up("closed/" + secret_).content, Hash{}};
    inventor.names = {"file", "", "open", "closed", "new", "/", ".", std::string(300, 'z')};
    inventor.numbers = {
        0,       1,         2,          S_IFREG | 0666, S_IFDIR | 0777,
        kSecond, INT64_MAX, UINT64_MAX, kNewestVersion, uint64_t(ann_->welcome().cluster)};
    inventor.streams.resize(3, ann_->stream());
    daemon_ = std::move(*client::Client::start({.folder = top + "/client",
                                                .servers = {server_.address},
                                                .credentials = server_.credentials("eve"),
                                                .cache_bytes = kMinCacheBytes}));
  }

  void take_a_turn() {
    const size_t turn = inventor_.below(16);
    if (turn == 0) return hang_up();
    if (turn == 1) return job_.reset();
    if (turn == 2) return connect_without_hello();
    if (turn < 6) return tell_server(inventor_.make<ToServer>());
    if (turn == 6) return tell_server(inventor_.make<Request>());
    if (turn == 7) return tell_server(inventor_.make<Batch>());
    tell_daemon(turn < 10 ? inventor_.make<Batch>() : inventor_.make<ToDaemon>());
  }

  void send_every_kind() {
    for (const ToServer& message : inventor_.one_of_each<ToServer>()) {
      connect_without_hello();
      tell_server(message);
      hang_up();
      tell_server(message);
    }
    for (const auto& question : inventor_.one_of_each<Request::Question>()) {
      tell_server(Request{1, question});
      tell_daemon(AskServers{question});
    }
    for (const auto& order : inventor_.one_of_each<decltype(ManageVolumes::order)>())
      tell_server(Request{1, ManageVolumes{order}});
    for (const ToDaemon& message : inventor_.one_of_each<ToDaemon>()) tell_daemon(message);
  }

  // If this fails for a new kind, tell_daemon() must learn to make it plausible.
  bool has_daemon_taken_every_kind() const {
    return taken_kinds_.size() == std::variant_size_v<ToDaemon>;
  }

  void check_that_both_serve() {
    hang_up();
    start_job();
    const Mutation write{.verb = Verb::write, .ino = hidden_, .data = "more"};
    AHEAD_CHECK(ann_->look_up("closed/" + secret_).content == inventor_.hashes[1]);
    AHEAD_CHECK(ann_->run({write}) == 0);
  }

 private:
  void hang_up() {
    AHEAD_CHECK(!eve_ || !eve_->has_heard(secret_));
    eve_.reset();
  }

  void connect_without_hello() {
    hang_up();
    eve_ = std::make_unique<RawClient>(server_.credentials("eve"), server_.address);
  }

  // Left to chance, no batch would be in its sender's stream, or have steps that can be read.
  void make_plausible(Batch& batch, StreamId stream) {
    auto steps = inventor_.make<std::vector<Step>>();
    for (Step& step : steps) {
      if (auto* const guess = std::get_if<Guess>(&step))
        guess->aspect = Aspect(inventor_.below(size_t(Aspect::attributes) + 1));
      if (auto* const change = std::get_if<Mutation>(&step); change && change->verb == Verb::create)
        change->ino = Ino{uint64_t(stream) + ++last_number_};
      if (auto* const change = std::get_if<Mutation>(&step); change && inventor_.below(2))
        change->flags = uint32_t(uint64_t{1} << inventor_.below(48));
    }
    batch.steps = hostile::encode_steps(steps);
    if (inventor_.below(16) == 15) return;
    batch.stream = stream;
    batch.id = ++last_number_;
    batch.after = 0;
  }

  // Returns once the server has read it.
  void tell_server(ToServer message) {
    if (!eve_) eve_ = server_.session("eve");
    inventor_.streams[0] = eve_->stream();
    if (auto* const batch = std::get_if<Batch>(&message)) make_plausible(*batch, eve_->stream());
    if (auto* const shortened = std::get_if<DeduplicatedBatch>(&message))
      make_plausible(shortened->batch, eve_->stream());
    eve_->send(message);
    const Time mark = wall_time().count();
    eve_->send(Ping{mark});
    while (const std::optional<ToClient> answer = eve_->receive(1h)) {
      if (const auto* pong = std::get_if<Pong>(&*answer); pong && pong->sent == mark) return;
    }
    hang_up();
  }

  template <class Answer>
  std::optional<Answer> hear_from_daemon() {
    for (;;) {
      const Result<ToJob> answer = job_->receive();
      if (!answer && DaemonSocket::has_gone(answer.error())) return std::nullopt;
      AHEAD_CHECK(!answer || encode(*answer).find(secret_) == std::string::npos);
      if (answer && std::holds_alternative<Answer>(*answer)) return std::get<Answer>(*answer);
    }
  }

  void start_job() {
    const StreamId former = inventor_.streams[1] = job_stream_;
    job_.emplace(std::move(*DaemonSocket::connect(top_ + "/client")));
    AHEAD_CHECK(job_->send(JobHello{.former_stream = former}));
    job_stream_ = hear_from_daemon<JobWelcome>().value().stream;
  }

  void tell_daemon(ToDaemon message) {
    if (!job_) start_job();
    inventor_.streams[0] = job_stream_;
    if (auto* const batch = std::get_if<Batch>(&message)) {
      make_plausible(*batch, job_stream_);
      // These are the daemon's to fill in.
      batch->guards = {}, batch->leases = {}, batch->crossing = {};
      batch->leased_reads = {}, batch->doubted_groups = {}, batch->seen = {};
    }
    // The daemon goes there, so it must be ours.
    if (auto* const folder = std::get_if<GuardedFolder>(&message)) folder->place = top_ + "/place";
    if (client::decode_job_message(encode(message))) taken_kinds_.insert(message.index());
    if (!job_->send(message) || !job_->send(AskStatus{}) || !hear_from_daemon<ClientStatus>())
      job_.reset();
  }

  Inventor& inventor_;
  const std::string top_;
  // The fuzzer learns any text that it sees compared, and would soon say a lasting secret itself.
  const std::string secret_ = concat("secret-", std::random_device()());
  const Server server_{top_};
  const std::unique_ptr<RawClient> ann_ = server_.session("ann");
  std::unique_ptr<RawClient> eve_;
  std::unique_ptr<client::Client> daemon_;
  std::optional<DaemonSocket> job_;
  StreamId job_stream_{};
  Ino hidden_{};
  uint64_t last_number_ = 0;
  std::set<size_t> taken_kinds_;
};

// Mostly small, as are the numbers of enumerations and the lengths of lists.
std::vector<uint8_t> bytes_for_every_kind() {
  std::vector<uint8_t> bytes(kMiB);
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): each run sends the same
  std::ranges::generate(bytes, [&] { return random() % 5; });
  return bytes;
}

void run(std::vector<uint8_t> input, const std::string& top) {
  constexpr int kRounds = 4;
  const bool is_first = input.empty();
  if (is_first) input = bytes_for_every_kind();
  Inventor inventor(input.data(), input.size());
  Site site(inventor, top);
  if (is_first) {
    for (int round = 0; round < kRounds; round++) site.send_every_kind();
    AHEAD_CHECK(site.has_daemon_taken_every_kind());
  } else {
    while (!inventor.exhausted()) site.take_a_turn();
  }
  site.check_that_both_serve();
}

}  // namespace
}  // namespace ahead

// It has an ordinary user's rights, so that what it finds can do no harm.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  const uid_t own = ::geteuid();
  AHEAD_CHECK(::seteuid(own ?: 65534) == 0);
  std::signal(SIGPIPE, SIG_IGN);
  std::string top = "/tmp/ahead-fuzz-XXXXXX";
  AHEAD_CHECK(::mkdtemp(top.data()));
  ahead::run({bytes, bytes + size}, top);
  AHEAD_CHECK(ahead::remove_tree(top));
  AHEAD_CHECK(::seteuid(own) == 0);
  return 0;
}
