#include "server/cluster/etcd/client.h"

#include <grpcpp/grpcpp.h>

#include <algorithm>

#include "server/cluster/etcd/api.grpc.pb.h"

namespace ahead::server::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto kAvoidFor = 2s, kLongestAvoidance = 32s;
constexpr auto kConnectFor = 5ms;
constexpr auto kReconnectEvery = 100ms;

std::shared_ptr<grpc::Channel> open_channel(const std::string& address, const Credentials& own,
                                            const std::string& host) {
  grpc::ChannelArguments arguments;
  if (!host.empty()) arguments.SetSslTargetNameOverride(host);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kReconnectEvery.count());
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectEvery.count());
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 5'000);
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  const grpc::SslCredentialsOptions tls{.pem_root_certs = own.servers_authority,
                                        .pem_private_key = own.key,
                                        .pem_cert_chain = own.certificate};
  return grpc::CreateCustomChannel(address, grpc::SslCredentials(tls), arguments);
}

// Monotonic, so that setting the clock ends no call.
gpr_timespec deadline_in(Timeout time) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_millis(time.count(), GPR_TIMESPAN));
}

bool has_event(grpc::CompletionQueue& queue, Timeout within) {
  void* tag = nullptr;
  bool is_ok = false;
  return queue.AsyncNext(&tag, &is_ok, deadline_in(within)) == grpc::CompletionQueue::GOT_EVENT;
}

// gRPC's timers all hang on one thread, which sleeps until a time of day. When the clock is set
// back they stand still for as long. So we end calls and start reconnections ourselves.
class Line {
 public:
  Line(const std::string& address, const Credentials& own, const std::string& host)
      : channel(open_channel(address, own, host)) {}

  // Only a thread that waits on some queue drives a connection.
  void connect(grpc::CompletionQueue& idle) {
    const Clock::time_point began = Clock::now();
    for (;;) {
      const grpc_connectivity_state state = channel->GetState(true);
      if (state == GRPC_CHANNEL_READY || Clock::now() - began >= kConnectFor) return;
      if (state == GRPC_CHANNEL_TRANSIENT_FAILURE && began >= next_try_.load()) {
        next_try_ = began + kReconnectEvery;
        grpc::experimental::ChannelResetConnectionBackoff(channel.get());
      }
      has_event(idle, 1ms);
    }
  }

  const std::shared_ptr<grpc::Channel> channel;

 private:
  std::atomic<Clock::time_point> next_try_;
};

template <class Stub, class Request, class Response>
Result<Response> call(Line& line, Stub& stub,
                      std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> (Stub::*start)(
                          grpc::ClientContext*, const Request&, grpc::CompletionQueue*),
                      const Request& request, Timeout timeout) {
  grpc::CompletionQueue queue;
  grpc::ClientContext context;
  context.set_deadline(deadline_in(timeout));  // which tells etcd too
  line.connect(queue);
  Response response;
  grpc::Status status;
  const auto reader = (stub.*start)(&context, request, &queue);
  reader->Finish(&response, &status, &status);
  const bool is_late = !has_event(queue, timeout);
  if (is_late) context.TryCancel();
  queue.Shutdown();
  void* tag = nullptr;
  for (bool is_ok = false; queue.Next(&tag, &is_ok);) continue;
  if (is_late && status.error_code() == grpc::CANCELLED)
    return Error{ETIMEDOUT, "etcd: Deadline Exceeded"};
  if (status.ok()) return response;
  const int code = status.error_code() == grpc::DEADLINE_EXCEEDED ? ETIMEDOUT
                   : status.error_code() == grpc::UNAVAILABLE     ? ECONNREFUSED
                                                                  : EREMOTEIO;
  return Error{code, "etcd: " + status.error_message()};
}

Status done(const Result<api::Done>& outcome) { return outcome ? Status{} : outcome.error(); }

api::MemberId naming(uint64_t member) {
  api::MemberId request;
  request.set_id(member);
  return request;
}

}  // namespace

struct Endpoint::Stubs {
  Line line;
  api::KV::Stub kv{line.channel};
  api::Cluster::Stub cluster{line.channel};
  api::Maintenance::Stub maintenance{line.channel};
};

Endpoint::Endpoint(const std::string& address, const Credentials& credentials,
                   const std::string& host)
    : address_(address), stubs_(new Stubs{{address, credentials, host}}) {}

Result<api::TxnResponse> Endpoint::txn(const api::TxnRequest& request, Timeout timeout) {
  return call(stubs_->line, stubs_->kv, &api::KV::Stub::AsyncTxn, request, timeout);
}

Status Endpoint::compact(int64_t revision, Timeout timeout) {
  api::CompactRequest request;
  request.set_revision(revision);
  return done(call(stubs_->line, stubs_->kv, &api::KV::Stub::AsyncCompact, request, timeout));
}

Result<api::MemberListResponse> Endpoint::members(Timeout timeout) {
  return call(stubs_->line, stubs_->cluster, &api::Cluster::Stub::AsyncMemberList, {}, timeout);
}

Result<api::MemberAddResponse> Endpoint::add_learner(const std::string& peer_url, Timeout timeout) {
  api::MemberAddRequest request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(true);
  return call(stubs_->line, stubs_->cluster, &api::Cluster::Stub::AsyncMemberAdd, request, timeout);
}

Status Endpoint::remove(uint64_t member, Timeout timeout) {
  return done(call(stubs_->line, stubs_->cluster, &api::Cluster::Stub::AsyncMemberRemove,
                   naming(member), timeout));
}

Status Endpoint::promote(uint64_t member, Timeout timeout) {
  return done(call(stubs_->line, stubs_->cluster, &api::Cluster::Stub::AsyncMemberPromote,
                   naming(member), timeout));
}

Result<api::StatusResponse> Endpoint::status(Timeout timeout) {
  return call(stubs_->line, stubs_->maintenance, &api::Maintenance::Stub::AsyncStatus, {}, timeout);
}

Status Endpoint::defragment(Timeout timeout) {
  return done(call(stubs_->line, stubs_->maintenance, &api::Maintenance::Stub::AsyncDefragment, {},
                   timeout));
}

Status Endpoint::disarm_quota_alarms(Timeout timeout) {
  const auto ask = [&](const api::AlarmRequest& request) {
    return call(stubs_->line, stubs_->maintenance, &api::Maintenance::Stub::AsyncAlarm, request,
                timeout);
  };
  const auto raised = ask({});
  AHEAD_TRY(raised);
  for (const api::AlarmMember& one : raised->alarms()) {
    if (one.alarm() != api::NOSPACE) continue;
    api::AlarmRequest request;
    request.set_action(api::AlarmRequest::DEACTIVATE);
    request.set_member_id(one.member_id());
    request.set_alarm(api::NOSPACE);
    AHEAD_TRY(ask(request));
  }
  return {};
}

Status Endpoint::move_leader(uint64_t member, Timeout timeout) {
  return done(call(stubs_->line, stubs_->maintenance, &api::Maintenance::Stub::AsyncMoveLeader,
                   naming(member), timeout));
}

void Client::prepare() { ::setenv("GRPC_DNS_RESOLVER", "native", 0); }

Endpoint& Client::at(const std::string& address) {
  std::lock_guard lock(mutex_);
  return endpoints_
      .try_emplace(address, address, credentials_, address == alias_.address ? alias_.host : "")
      .first->second;
}

std::vector<std::string> Client::addresses() {
  std::vector<std::string> addresses = candidates_();
  std::lock_guard lock(mutex_);
  std::ranges::stable_sort(addresses, {}, [&, now = Clock::now()](const std::string& address) {
    return std::pair(damaged_.contains(address), std::max(now, avoided_[address].until));
  });
  return addresses;
}

void Client::set_damaged(const std::string& address, bool is_damaged) {
  std::lock_guard lock(mutex_);
  if (is_damaged) damaged_.insert(address);
  if (!is_damaged) damaged_.erase(address);
}

bool Client::is_damaged(const std::string& address) {
  std::lock_guard lock(mutex_);
  return damaged_.contains(address);
}

// Each try of a member whose disk is still slow stalls every commit for a timeout.
void Client::avoid(const std::string& address) {
  std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  auto& [until, length] = avoided_[address];
  if (now >= until + kAvoidFor) {
    length = kAvoidFor;
  } else if (now >= until) {
    length = std::min<Clock::duration>(4 * length, kLongestAvoidance);
  }
  until = now + length;
}

}  // namespace ahead::server::etcd
