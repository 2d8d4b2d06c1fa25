// What the servers have last said of this side's own credentials, as it dialled them.
#pragma once

#include <atomic>
#include <functional>

struct ssl_ctx_st;

namespace ahead::inline wire {

// For any thread.
class OwnRevocation {
 public:
  // It must outlast the connections that are made with that Tls::context(). `on_revoked` is called
  // on a connection's thread, and must not wait.
  OwnRevocation(ssl_ctx_st* context, std::function<void()> on_revoked);
  OwnRevocation(const OwnRevocation&) = delete;

  bool is_revoked() const { return is_revoked_; }

  // These do nothing for a context that has none.
  static void note_revoked(ssl_ctx_st* context);
  static void note_accepted(ssl_ctx_st* context);

 private:
  const std::function<void()> on_revoked_;
  std::atomic<bool> is_revoked_ = false;
};

}  // namespace ahead::inline wire
