#include "server/cluster/etcd/client.h"

#include <grpcpp/grpcpp.h>

#include <algorithm>

#include "server/cluster/etcd/api.grpc.pb.h"

namespace ahead::server::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto kAvoidFor = 2s;
constexpr auto kConnectFor = 5ms;

std::shared_ptr<grpc::Channel> open_channel(const std::string& address, const Credentials& own) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 100);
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

template <class Stub, class Request, class Response>
Result<Response> call(grpc::Channel& channel, Stub& stub,
                      grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                      const Request& request, Timeout timeout) {
  grpc::ClientContext context;
  context.set_deadline(deadline_in(timeout));
  // With only blocking calls, nothing else drives a reconnection.
  channel.WaitForConnected(deadline_in(kConnectFor));
  Response response;
  const grpc::Status status = (stub.*method)(&context, request, &response);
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
  std::shared_ptr<grpc::Channel> channel;
  api::KV::Stub kv{channel};
  api::Cluster::Stub cluster{channel};
  api::Maintenance::Stub maintenance{channel};
};

Endpoint::Endpoint(const std::string& address, const Credentials& credentials)
    : address_(address), stubs_(new Stubs{open_channel(address, credentials)}) {}

Result<api::TxnResponse> Endpoint::txn(const api::TxnRequest& request, Timeout timeout) {
  return call(*stubs_->channel, stubs_->kv, &api::KV::Stub::Txn, request, timeout);
}

Status Endpoint::compact(int64_t revision, Timeout timeout) {
  api::CompactRequest request;
  request.set_revision(revision);
  return done(call(*stubs_->channel, stubs_->kv, &api::KV::Stub::Compact, request, timeout));
}

Result<api::MemberListResponse> Endpoint::members(Timeout timeout) {
  return call(*stubs_->channel, stubs_->cluster, &api::Cluster::Stub::MemberList, {}, timeout);
}

Result<api::MemberAddResponse> Endpoint::add_learner(const std::string& peer_url, Timeout timeout) {
  api::MemberAddRequest request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(true);
  return call(*stubs_->channel, stubs_->cluster, &api::Cluster::Stub::MemberAdd, request, timeout);
}

Status Endpoint::remove(uint64_t member, Timeout timeout) {
  return done(call(*stubs_->channel, stubs_->cluster, &api::Cluster::Stub::MemberRemove,
                   naming(member), timeout));
}

Status Endpoint::promote(uint64_t member, Timeout timeout) {
  return done(call(*stubs_->channel, stubs_->cluster, &api::Cluster::Stub::MemberPromote,
                   naming(member), timeout));
}

Result<api::StatusResponse> Endpoint::status(Timeout timeout) {
  return call(*stubs_->channel, stubs_->maintenance, &api::Maintenance::Stub::Status, {}, timeout);
}

Status Endpoint::defragment(Timeout timeout) {
  return done(call(*stubs_->channel, stubs_->maintenance, &api::Maintenance::Stub::Defragment, {},
                   timeout));
}

Status Endpoint::disarm_quota_alarms(Timeout timeout) {
  const auto ask = [&](const api::AlarmRequest& request) {
    return call(*stubs_->channel, stubs_->maintenance, &api::Maintenance::Stub::Alarm, request,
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
  return done(call(*stubs_->channel, stubs_->maintenance, &api::Maintenance::Stub::MoveLeader,
                   naming(member), timeout));
}

void Client::prepare() { ::setenv("GRPC_DNS_RESOLVER", "native", 0); }

Endpoint& Client::at(const std::string& address) {
  std::lock_guard lock(mutex_);
  return endpoints_.try_emplace(address, address, credentials_).first->second;
}

std::vector<std::string> Client::addresses() {
  std::vector<std::string> addresses = candidates_();
  std::lock_guard lock(mutex_);
  std::ranges::stable_sort(addresses, {}, [&, now = Clock::now()](const std::string& address) {
    return std::pair(damaged_.contains(address), std::max(now, avoided_until_[address]));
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

void Client::avoid(const std::string& address) {
  std::lock_guard lock(mutex_);
  avoided_until_[address] = Clock::now() + kAvoidFor;
}

}  // namespace ahead::server::etcd
