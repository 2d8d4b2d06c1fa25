// Blocking calls to etcd over gRPC and TLS, from any thread.
#pragma once

#include <atomic>
#include <cerrno>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/clock.h"
#include "base/result.h"
#include "server/cluster/etcd/api.pb.h"
#include "wire/trust/credentials.h"

namespace ahead::server::etcd {

namespace api = etcdserverpb;
using Timeout = std::chrono::milliseconds;

// One member. A call fails with ECONNREFUSED if it cannot serve now, and with ETIMEDOUT if it is
// silent. In both cases a change may still have been made.
class Endpoint {
 public:
  // Its certificate must name `host` or, if that is empty, the host in `address`.
  Endpoint(const std::string& address, const Credentials& credentials,
           const std::string& host = "");

  const std::string& address() const { return address_; }

  Result<api::TxnResponse> txn(const api::TxnRequest& request, Timeout timeout);
  Status compact(int64_t revision, Timeout timeout);

  Result<api::MemberListResponse> members(Timeout timeout);
  Result<api::MemberAddResponse> add_learner(const std::string& peer_url, Timeout timeout);
  Status remove(uint64_t member, Timeout timeout);
  Status promote(uint64_t member, Timeout timeout);

  Result<api::StatusResponse> status(Timeout timeout);
  Status defragment(Timeout timeout);
  // Ends every member's alarm about its quota. One that still has no room raises it again.
  Status disarm_quota_alarms(Timeout timeout);
  // Only the leader takes this.
  Status move_leader(uint64_t member, Timeout timeout);

 private:
  struct Stubs;

  std::string address_;
  std::shared_ptr<Stubs> stubs_;
};

// The whole of an etcd cluster.
class Client {
 public:
  // The members that are worth trying now, as "host:port", best first.
  using Candidates = std::function<std::vector<std::string>()>;

  // Call this before the process starts any thread.
  static void prepare();

  // A server reaches its own member where that listens, which its certificate may not name.
  struct Alias {
    std::string address;
    std::string host;  // in the certificate
  };

  Client(Credentials credentials, Candidates candidates, Alias alias = {})
      : credentials_(std::move(credentials)),
        candidates_(std::move(candidates)),
        alias_(std::move(alias)) {}

  Endpoint& at(const std::string& address);
  // With those that lately timed out last, but for a damaged one.
  std::vector<std::string> addresses();

  // A member whose data differs from the others' goes on voting, and answering, as if all were
  // well.
  void set_damaged(const std::string& address, bool is_damaged);
  bool is_damaged(const std::string& address);

  // How much of its file this server's own member uses, as it last said; 0 if there is none.
  void set_bytes_used(uint64_t bytes) { bytes_used_ = bytes, bytes_put_since_ = 0; }
  uint64_t bytes_used() const { return bytes_used_; }
  // The same, with what this server has put there since.
  void note_put(uint64_t bytes) { bytes_put_since_ += bytes; }
  uint64_t likely_bytes_used() const {
    return bytes_used_ > 0 ? bytes_used_ + bytes_put_since_ : 0;
  }

  // Makes the call on the best member, and on the next while it fails, so it must be safe to
  // repeat. After a timeout, it is for the caller to decide whether to try again.
  template <std::invocable<Endpoint&> Call>
  std::invoke_result_t<Call, Endpoint&> any(const Call& call) {
    Error why{ECONNREFUSED, "etcd: no member is up"};
    for (const std::string& address : addresses()) {
      auto outcome = call(at(address));
      if (outcome) return outcome;
      // Two members that lack the keys have answered, and a third that hangs must not hide that.
      const int code = outcome.error().code;
      if (code == why.code && (code == ENOENT || code == ESTALE)) return outcome;
      why = outcome.error();
      if (why.code != ETIMEDOUT) continue;
      avoid(address);
      break;
    }
    return why;
  }

 private:
  struct Avoided {
    Clock::time_point until;
    Clock::duration length{};
  };

  void avoid(const std::string& address);

  const Credentials credentials_;
  const Candidates candidates_;
  const Alias alias_;

  std::atomic<uint64_t> bytes_used_ = 0, bytes_put_since_ = 0;
  std::mutex mutex_;
  std::map<std::string, Endpoint> endpoints_;
  std::map<std::string, Avoided> avoided_;
  std::set<std::string> damaged_;
};

}  // namespace ahead::server::etcd
