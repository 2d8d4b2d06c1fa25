// etcd before 3.4.42 can answer a linearizable read from the past, after a member has been paused.
#include <grpcpp/grpcpp.h>
#include <gtest/gtest.h>

#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/checksum.h"
#include "server/cluster/etcd/api.grpc.pb.h"
#include "server/cluster/leader.h"
#include "server/cluster/trimming.h"
#include "wire/trust/authority.h"

namespace ahead::server::cluster {
namespace {

namespace api = etcd::api;

constexpr Epoch kDeposed{5}, kSuccessor{9};

// Only a transaction that could write shows that the sequencer has a successor.
class StaleMember final : public api::KV::Service {
 public:
  explicit StaleMember(const Credentials& credentials) {
    grpc::SslServerCredentialsOptions tls;
    tls.pem_key_cert_pairs = {{credentials.key, credentials.certificate}};
    server_ = grpc::ServerBuilder()
                  .AddListeningPort("127.0.0.1:0", grpc::SslServerCredentials(tls), &port_)
                  .RegisterService(this)
                  .BuildAndStart();
  }

  std::string address() const { return concat("127.0.0.1:", port_); }

  grpc::Status Txn(grpc::ServerContext*, const api::TxnRequest* request,
                   api::TxnResponse* response) override {
    const bool is_stale = std::ranges::all_of(request->success(), &api::Operation::has_range);
    has_written_ = has_written_ || !is_stale;
    const Epoch epoch = has_written_ ? kSuccessor : kDeposed;
    const std::map<std::string, std::string> values{{"sequencer", encode_checksummed(ServerId{1})},
                                                    {"head", encode_checksummed(Head{})},
                                                    {"trimmed", encode_checksummed(Position{0})},
                                                    {"roster", encode_checksummed(Membership{})}};
    response->set_succeeded(true);
    for (const api::Operation& operation : request->success()) {
      api::Outcome& outcome = *response->add_outcomes();
      if (!operation.has_range()) continue;
      api::Found& found = *outcome.mutable_found();
      if (!values.contains(operation.range().key())) continue;
      api::Pair& pair = *found.add_pairs();
      pair.set_value(values.at(operation.range().key()));
      pair.set_mod_revision(static_cast<int64_t>(epoch));
    }
    return grpc::Status::OK;
  }

 private:
  std::atomic<bool> has_written_ = false;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

// A server that hears none of its peers, so that it has only etcd to ask.
struct StaleReads : testing::Test {
  ~StaleReads() override { std::ignore = remove_tree(folder); }

  const std::string folder = mkdtemp((testing::TempDir() + "blobs-XXXXXX").data());
  const Credentials credentials = *Authority::create().issue_server(1, {"127.0.0.1"});
  StaleMember member{credentials};
  const ClusterConfig config{.id = 1,
                             .servers = {"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"},
                             .failure_timeout = std::chrono::minutes(1)};
  Peers peers{config, *Tls::create(credentials), {.id = 1, .membership = config.membership()}};
  etcd::Client etcd{credentials, [this] { return std::vector{member.address()}; }};
  EtcdLog etcd_log{etcd, "", ""};
  BlobStore blobs{folder, peers};
  RecentRecords recent;
  const Context context{config, peers, etcd, etcd_log, blobs, recent};
};

TEST_F(StaleReads, ADeposedSequencerConfirmsNothing) {
  peers.publish([](Report& self) { self.epoch = kDeposed, self.leading = true; });
  Leader leader(context, kDeposed, {}, 0, {.has_stuck_read = [] { return false; }});
  leader.confirm([&] { leader.end({EPROTO, "it has confirmed a guess"}); });
  EXPECT_EQ(leader.next_committed().error().message, "another server has taken over");
}

// It may itself have been the successor. The deposed sequencer would take its word.
TEST_F(StaleReads, AServerThatHasRestartedDoesNotDenyASuccession) {
  Trimmer trimmer(context);
  // The first calls may come before gRPC has connected.
  while (!peers.view().self.informed) std::ignore = trimmer.turn({}, 1);
  EXPECT_EQ(peers.view().self.epoch, kSuccessor);
}

}  // namespace
}  // namespace ahead::server::cluster
