#include "server/cluster/node.h"

#include <unistd.h>

#include <set>
#include <shared_mutex>

#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/admission.h"
#include "server/cluster/cluster_log.h"
#include "server/cluster/disk_health.h"
#include "server/cluster/etcd/tip.h"
#include "server/cluster/local_member.h"
#include "server/cluster/log_links.h"
#include "server/cluster/log_recovery.h"
#include "server/cluster/reconfiguration.h"
#include "server/cluster/refill.h"
#include "server/cluster/snapshots.h"
#include "server/cluster/trimming.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kUpkeepInterval = 500ms;
constexpr auto kMeasuringInterval =
    100ms;  // what users write in this time comes out of the reserve
constexpr uint64_t kTurnsOfAHungDisk = 6s / kMeasuringInterval;
constexpr char kFounderFile[] = "/founder";  // see Node::founded_on()

// The members of servers that say theirs is up, this server's own first.
std::vector<std::string> live_members(const ClusterConfig& config, const PeerView& view) {
  if (!config.runs_member()) return config.etcd;
  std::vector<std::string> members;
  if (view.self.member) members.push_back(config.own_member());
  for (const Report& peer : view.heard) {
    if (!peer.member) continue;
    members.push_back(etcd_client_address(view.membership().find(peer.id)->address).text());
  }
  return members;
}

etcd::Client::Alias alias_of_own_member(const ClusterConfig& config) {
  if (config.bind.empty() || !config.runs_member()) return {};
  return {config.own_member(), Address::parse(config.address())->host};
}

// As clients on other machines can use it.
std::string public_address(const Node::Options& options) {
  auto address = Address::parse(options.client_address);
  if (!address) return options.client_address;
  if (address->host == "0.0.0.0" || address->host == "::") {
    address->host = Address::parse(options.config.address())->host;
  }
  return address->text();
}

template <class T>
Result<std::string> encoded(const Result<T>& answer) {
  AHEAD_TRY(answer);
  return encode(*answer);
}

}  // namespace

struct Node::Parts {
  Options options;
  Report recalled;
  std::string doubt;
  Credentials credentials, etcd_credentials;
  // Unlike the one for clients, it lets a removed server connect, to be told so.
  std::shared_ptr<Tls> peer_tls;

  const ClusterConfig& config = options.config;
  const std::string folder = options.data + "/cluster";
  const bool is_founder = ::access((folder + kFounderFile).c_str(), F_OK) == 0;
  Peers peers{config, peer_tls, recalled};
  Parts& host = options.host ? *options.host->parts_ : *this;
  etcd::Client own_etcd{etcd_credentials, [this] { return live_members(config, peers.view()); },
                        alias_of_own_member(config)};
  etcd::Client& etcd = host.own_etcd;
  EtcdLog etcd_log{etcd, config.etcd_prefix, config.runs_member() ? config.own_member() : "",
                   config.guest ? config.guest->name : ""};
  BlobStore blobs{folder + "/parcels", peers};
  RecentRecords recent;
  Context context{config, peers, etcd, etcd_log, blobs, recent, host.peers};
  IncarnationFile incarnation{folder + "/memory", peers};
  const std::string passing = place_near_store(options.data + "/store", folder, "passing");
  Lender lender{passing};
  FillTally own_tally{peers};
  Refill refill{context, host.own_tally, passing,
                place_near_store(options.data + "/store", folder, "filling")};
  std::optional<std::vector<ServerId>> revoked;
  std::shared_mutex log_mutex;
  ClusterLog* log = nullptr;
  const Store* store = nullptr;  // that the log feeds
  std::atomic<unsigned> guests = 0;
  std::shared_mutex volumes_mutex;
  std::vector<const Context*> volumes;  // of its guests
  std::atomic<bool> has_caught_up = false, has_checked_etcd = false;
  std::vector<std::jthread> threads;

  void set_log(ClusterLog* open, const Store* fed) {
    const std::lock_guard lock(log_mutex);
    log = open;
    store = fed;
    has_caught_up = false;
  }

  void publish_cluster_version() {
    const std::shared_lock lock(log_mutex);
    const auto share = store ? store->latest().get(share_key()) : std::nullopt;
    if (share)
      peers.publish([&](Report& self) { self.cluster_version = share->cluster_version(); });
  }

  bool serve_quickly(const PeerRequest& request, std::shared_ptr<const void> owner,
                     Peers::Answer answer) {
    if (const auto* put = std::get_if<PutBlob>(&request)) {
      blobs.receive({put->name, put->bytes, std::move(owner)},
                    [answer = std::move(answer)](const Status& saved) {
                      answer(saved ? Result(encode(Nothing{})) : saved.error());
                    });
      return true;
    }
    const auto* const get = std::get_if<GetRecords>(&request);
    if (get) answer(encode(recent.get(*get)));
    return get;
  }

  Result<std::string> serve(const AskReport&) { return encode(peers.view().self); }
  Result<std::string> serve(const AskHead&) {
    const std::shared_lock lock(log_mutex);
    if (!log) return Error{EAGAIN, "its store is closed"};
    return encoded(log->confirmed_head());
  }
  // The asker gives up on a blob that no server can read, and copies a store instead.
  Result<std::string> serve(const GetBlob& get) {
    const auto blob = blobs.log().get(get.name, true);
    if (!blob) return Error{ENOENT, blob.error().message};
    return encode(blob->bytes);
  }
  Result<std::string> serve(const GetChunk& get) { return encoded(lender.chunk(get.hash)); }
  Result<std::string> serve(const GetChunks& get) { return encoded(lender.chunks(get.hashes)); }
  Result<std::string> serve(const LendSnapshot& ask) { return encoded(lender.lend(ask.borrower)); }
  Result<std::string> serve(const ReadSnapshot& read) { return encoded(lender.read(read)); }
  Result<std::string> serve(const ReturnSnapshot& done) {
    lender.take_back(done.borrower);
    return encode(Nothing{});
  }
  Result<std::string> serve(const AddServer& add) {
    return encoded(add_server(context, add.address, add.least_id));
  }
  Result<std::string> serve(const RemoveServer& remove) {
    if (remove.is_foreign) return encoded(shun_foreign_server(context, remove.id));
    const std::shared_lock lock(volumes_mutex);
    if (peers.view().self.lacks_volumes)
      return Error{EAGAIN, concat("server ", config.id, " has yet to catch up with some volume")};
    return encoded(remove_server(context, volumes, remove.id));
  }
  Result<std::string> serve(const AskSlumbers& ask) {
    if (!options.slumbers) return Error{EINVAL, "that is for the group's own log"};
    return encode(options.slumbers(ask));
  }
  Result<std::string> serve(const Vouch&) {
    bool was_asking = false;
    peers.publish(
        [&](Report& self) { self.is_vouched_for |= was_asking = self.asks_to_be_vouched_for; });
    if (!was_asking) return Error{EINVAL, concat("server ", config.id, " is not waiting for that")};
    log_warning("taking the operator's word that this disk is the latest");
    return encode(Nothing{});
  }
  Result<std::string> serve(const auto&) {
    return Error{EINVAL, "that is for the control address"};
  }

  Status revoke_removed_servers() {
    const std::vector<ServerId> removed = peers.view().membership().removed();
    if (std::exchange(revoked, removed) == removed) return {};
    std::vector<Serial> serials;
    for (const ServerId id : removed) serials.push_back(Serial{id});
    options.tls->retire_servers(removed);
    const auto list = credentials.revocation_list(serials);
    AHEAD_TRY(list);
    return replace_file(folder + "/revoked", *list);
  }

  Status keep_local_member(std::stop_token stop) {
    const LocalMember::Places places{options.data, folder + "/etcd", options.credentials,
                                     folder + "/revoked"};
    return LocalMember(context, incarnation, places, doubt).run(stop, [this] {
      has_checked_etcd = true;
    });
  }

  Position sum_of_heads() {
    const std::shared_lock lock(volumes_mutex);
    Position sum = peers.head();
    for (const Context* volume : volumes) sum += volume->peers.head();
    return sum;
  }

  // An operator may have given any of these a disk of its own.
  bool any_disk(bool (*holds)(const std::string&)) const {
    return std::ranges::any_of(
        std::array{"", "/store", "/cluster", "/cluster/parcels", "/cluster/etcd"},
        [&](const char* part) { return holds(options.data + part); });
  }

  bool has_full_volume() {
    const std::shared_lock lock(volumes_mutex);
    return std::ranges::any_of(volumes,
                               [](const Context* one) { return one->peers.view().self.full; });
  }

  // A volume's log goes through its host's etcd member too.
  Status keep_measuring(std::stop_token stop) {
    uint64_t probes = 0, turns_without_probe = 0;
    do {
      const Report was = peers.view().self,
                   of_host = options.host ? host.peers.view().self : Report{};
      turns_without_probe =
          std::exchange(probes, was.disk_probes) == was.disk_probes ? turns_without_probe + 1 : 0;
      const auto signs = [](auto& self) {
        return std::tie(self.full, self.has_spent_reserve, self.has_full_volume,
                        self.has_hung_disk);
      };
      const std::tuple now(
          of_host.full || any_disk([](const std::string& path) { return is_nearly_full(path); }),
          of_host.has_spent_reserve || any_disk([](const std::string& path) {
            return DiskRoom::at(path).has_spent_reserve();
          }),
          has_full_volume(), turns_without_probe >= kTurnsOfAHungDisk);
      if (signs(was) != now) peers.publish([&](Report& self) { signs(self) = now; });
    } while (rest(stop, kMeasuringInterval));
    return {};
  }

  Status keep_incarnation(std::stop_token stop) {
    while (rest(stop, kUpkeepInterval)) {
      AHEAD_TRY(incarnation.refresh(sum_of_heads()));
      if (peers.view().membership().was_removed(config.id)) {
        return Error{ENOENT, concat("server ", config.id, " has been removed from the cluster")};
      }
      AHEAD_TRY(revoke_removed_servers());
    }
    return {};
  }

  Status keep_probing(std::stop_token stop) {
    probe_disk(folder + "/probe", peers, config.failure_timeout, stop);
    return {};
  }

  // A guest has no etcd member of its own to report on, and probes no disk.
  Status keep_following_host(std::stop_token stop) {
    do {
      const Report own = host.peers.view().self;
      if (!own.has_no_past) peers.join(own.founding_id);
      peers.learn(own.membership);
      peers.publish([&](Report& self) {
        std::tie(self.trusted, self.admitted, self.member, self.votes, self.trouble,
                 self.disk_probes) = std::tie(own.trusted, own.admitted, own.member, own.votes,
                                              own.trouble, own.disk_probes);
      });
    } while (rest(stop, config.failure_timeout / 12));
    return {};
  }

  bool found_guest_log() {
    const PeerView view = peers.view();
    const auto start = start_of_volume(view, *config.guest);
    return start && !view.self.has_no_past && etcd_log.found({}, {view.self.founding_id, *start});
  }

  // Finds out when its store has caught up, and founds a guest's log if that is new.
  Status keep_catching_up(std::stop_token stop) {
    std::optional<Position> goal;
    do {
      const Report self = peers.view().self;
      if (has_caught_up || !self.store_open || context.may_have_foreign_log()) {
        goal.reset();
      } else if (goal) {
        has_caught_up = self.applied >= *goal;
      } else {
        auto control = etcd_log.control(1s);
        // While the host votes, its own keys show that this etcd has not just lost everything.
        if (!control && control.error().code == ENOENT && config.guest && self.votes &&
            found_guest_log())
          control = etcd_log.control(1s);
        if (!control) continue;
        goal = control->head.position;
        peers.learn(control->epoch);
        peers.learn_head(*goal);
      }
    } while (rest(stop, has_caught_up ? 500ms : 10ms));
    return {};
  }

  // See Report::volume_laps.
  Status keep_lapping(std::stop_token stop) {
    std::map<std::string, Position> goals;
    for (uint64_t laps = 0; rest(stop, goals.empty() ? 100ms : 25ms);) {
      const std::shared_lock lock(volumes_mutex);
      const auto is_there = [&](const Context* volume) {
        return volume->peers.applied() >= goals[volume->config.guest->name];
      };
      if (!std::ranges::all_of(volumes, is_there)) continue;
      goals.clear();
      for (const Context* volume : volumes)
        goals[volume->config.guest->name] = volume->peers.head();
      peers.publish([&](Report& self) { self.volume_laps = goals.empty() ? 0 : ++laps; });
    }
    return {};
  }

  Status keep_tidy(std::stop_token stop) {
    Trimmer trimmer(context);
    while (rest(stop, kUpkeepInterval)) {
      std::ignore =
          trimmer.turn(stop, 1 + host.guests);  // it fails while etcd does, which others report
      if (!options.host) refresh_log_links(options.data);
      lender.take_back_abandoned();
      if (has_caught_up) refill.abandon();
      publish_cluster_version();
    }
    return {};
  }
};

void Node::prepare() { etcd::Client::prepare(); }

Node::Node(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

Node::~Node() {
  {
    const std::lock_guard lock(parts_->host.volumes_mutex);
    std::erase(parts_->host.volumes, &parts_->context);
  }
  for (std::jthread& thread : parts_->threads) thread.request_stop();
  parts_->threads.clear();
  parts_->peers.stop();
}

Result<std::unique_ptr<Node>> Node::start(Options options) {
  const ClusterConfig& config = options.config;
  const std::string folder = options.data + "/cluster";
  AHEAD_TRY(make_folder(folder + "/parcels"));
  Report self{.id = config.id,
              .client_address = public_address(options),
              .membership = config.membership()};
  if (options.host) {
    const Report host = options.host->parts_->peers.view().self;
    self.membership = host.membership;
    self.founding_id = host.founding_id;
    self.has_no_past = host.has_no_past;
  }
  self.lacks_volumes = !options.host;  // until set_guests()
  const auto doubt =
      options.host ? std::string() : IncarnationFile::recall(folder + "/memory", self);
  AHEAD_TRY(doubt);
  // Before any thread can read a log: see Context::may_have_foreign_log().
  self.founding = self.mark == 0 && ::access((options.data + "/" + kFoundFile).c_str(), F_OK) == 0;
  if (self.founding) AHEAD_TRY(replace_file(folder + kFounderFile, ""));
  std::tie(self.tip_term, self.tip_index) = etcd::read_tip(folder + "/etcd");
  if (self.tip_index > 0)
    log_info("its etcd member's log ends at ", self.tip_index, ", in term ", self.tip_term);
  const auto credentials = Credentials::load(options.credentials);
  AHEAD_TRY(credentials);
  const auto for_etcd =
      config.etcd_credentials.empty() ? credentials : Credentials::load(config.etcd_credentials);
  AHEAD_TRY(for_etcd);
  const auto peer_tls = Tls::create(*credentials);
  AHEAD_TRY(peer_tls);

  Parts* const parts =
      new Parts{std::move(options), self, *doubt, *credentials, *for_etcd, *peer_tls};
  std::unique_ptr<Node> node(new Node(std::unique_ptr<Parts>(parts)));
  if (!parts->options.host && parts->config.runs_member())
    parts->blobs.log().link_into(linked_blobs(parts->options.data));
  const auto serve = [parts](const PeerRequest& request) {
    return std::visit([parts](const auto& asked) { return parts->serve(asked); }, request);
  };
  AHEAD_TRY(parts->peers.start(serve, std::bind_front(&Parts::serve_quickly, parts)));
  // Holding the peer port shows that no other process is this server.
  AHEAD_TRY(remove_tree(parts->passing));
  AHEAD_TRY(make_folder(parts->passing));
  std::vector duties = {&Parts::keep_following_host, &Parts::keep_catching_up, &Parts::keep_tidy};
  if (!parts->options.host) {
    AHEAD_TRY(parts->revoke_removed_servers());
    duties = {&Parts::keep_local_member, &Parts::keep_incarnation, &Parts::keep_probing,
              &Parts::keep_catching_up,  &Parts::keep_lapping,     &Parts::keep_tidy};
  } else {
    parts->host.publish_cluster_version();  // a new volume begins with it
    const std::lock_guard lock(parts->host.volumes_mutex);
    parts->host.volumes.push_back(&parts->context);
  }
  duties.push_back(&Parts::keep_measuring);
  for (const auto duty : duties) {
    parts->threads.emplace_back([parts, duty](std::stop_token stop) {
      if (const Status done = (parts->*duty)(stop); !done) parts->options.failed(done.error());
    });
  }
  return node;
}

bool Node::has_caught_up() const { return parts_->has_caught_up; }

bool Node::has_checked_etcd() const { return parts_->has_checked_etcd; }

Report Node::report() const { return parts_->peers.view().self; }

bool Node::votes() const { return parts_->peers.view().self.votes; }

std::optional<bool> Node::started_in_this_founding() const {
  if (parts_->recalled.has_no_past) return true;
  const Report self = parts_->peers.view().self;
  if (self.founding_id != parts_->recalled.founding_id) return false;
  return self.votes ? std::optional(true) : std::nullopt;
}

Result<Position> Node::founded_on() {
  if (!parts_->is_founder) return Position{0};
  const auto control = parts_->etcd_log.control(1s);
  AHEAD_TRY(control);
  return control->founding.start.position;
}

Status Node::finish_founding() { return remove_tree(parts_->folder + kFounderFile); }

std::vector<std::string> Node::client_addresses() const {
  const PeerView view = parts_->peers.view();
  std::vector<std::string> addresses;
  for (const Member& member : view.membership().members) {
    if (!view.find(member.id)) return {};
    addresses.push_back(view.find(member.id)->client_address);
  }
  return addresses;
}

std::vector<std::string> Node::client_addresses_heard() const {
  const PeerView view = parts_->peers.view();
  std::vector<std::string> addresses;
  for (const Member& member : view.membership().members) {
    if (const Report* const report = view.find(member.id))
      addresses.push_back(report->client_address);
  }
  return addresses;
}

void Node::set_guests(unsigned count, bool have_all_caught_up) {
  parts_->guests = count;
  parts_->peers.publish([&](Report& self) { self.lacks_volumes = !have_all_caught_up; });
}

Node::Heard Node::ask_peers(const AskSlumbers& question) {
  const PeerView view = parts_->peers.view();
  std::map<ServerId, Pending<AskSlumbers>> asked;
  for (const Report& peer : view.heard) {
    if (const auto link = parts_->peers.link(peer.id)) asked.emplace(peer.id, link->ask(question));
  }
  Heard heard;
  std::set<ServerId> answered = {view.self.id};
  for (auto& [id, pending] : asked) {
    auto answer = parts_->peers.await(id, pending, 1s);
    if (answer) heard.answers.push_back(std::move(*answer)), answered.insert(id);
  }
  heard.lacks_some = heard.answers.size() < view.heard.size();
  heard.is_majority = view.majority([&](const Report& one) { return answered.contains(one.id); });
  return heard;
}

Status Node::erase_log_of_guest(const std::string& name) {
  return EtcdLog(parts_->etcd, parts_->config.etcd_prefix, "", name).erase_records();
}

std::unique_ptr<Log> Node::open_log(Store& store) {
  store.share_packs_with(parts_->folder + "/parcels");
  parts_->lender.set_store(&store);
  store.mend_from([this](const Hash& hash) { return borrow_chunk(parts_->peers, hash); });
  const auto share = store.latest().get(share_key());
  const bool has_root = share && store.latest().get(inode_key(root_of(share->volume)));
  const uint64_t foundings = store.latest().get(lineage_key()).value_or(LineageRow{}).foundings;
  const ClusterLog::Origin origin{store.point(), store.founding(), foundings, has_root,
                                  recovery_of(store)};
  auto log = std::make_unique<ClusterLog>(parts_->context, origin,
                                          std::bind_front(&Store::has_stuck_read, &store), [this] {
                                            parts_->set_log(nullptr, nullptr);
                                            parts_->lender.set_store(nullptr);
                                          });
  parts_->set_log(log.get(), &store);
  return log;
}

Status Node::replace_store(const std::string& folder, std::stop_token stop) {
  return parts_->refill.replace(folder, std::move(stop));
}

}  // namespace ahead::server::cluster
