// All that the daemon does at a job's guarded $TMPDIR (wire/local/temp_folder.h).
//
// The place and whatever is in it are a user's to choose. So a shared host's daemon never goes
// there itself. It sends a child process that has wholly become that user, which can change only
// what they could, and whose memory and waits are nobody else's.
#pragma once

#include <chrono>
#include <memory>

#include "client/daemon/local_user.h"
#include "wire/local/redo_replay.h"

namespace ahead::client {

// A place as some process sees it, which may have a /tmp of its own.
struct SeenPlace {
  // An open namespace keeps its mounts attached.
  struct View {
    Fd root, mounts;
  };

  // It touches no file system but /proc. The process may end afterwards.
  static SeenPlace by(pid_t process, LocalUser user, TempPlace place);

  TempPlace as_named;
  LocalUser user;
  std::shared_ptr<View> view;  // null if it is ours, or closed to us
};

struct TempErrand {
  enum class Kind : uint8_t { look, knock, recover };

  Kind kind{};
  SeenPlace seen;
  dev_t barred = 0;  // no name is looked up on this device

  AHEAD_FIELDS(kind, seen.as_named.path, seen.user, barred)
};

// What a look or a knock has found. At another user's place, only the owner.
struct TempSight {
  uid_t owner = 0;
  bool is_guarded = false;
  pid_t supervisor = 0;  // if it lives

  AHEAD_FIELDS(owner, is_guarded, supervisor)
};

// In this process, which must be the errand's user's.
Result<TempSight> run_errand(const TempErrand& errand, const FenceStreamIn& fence);

// The child process of one user. No call waits for it, since that user can stop it.
class ErrandRunner {
 public:
  static constexpr char kName[] = "ahead-tmpdir";
  static constexpr std::chrono::seconds kKeptFor{5};  // in case another errand follows
  // The child's main().
  [[noreturn]] static void serve();

  ErrandRunner() = default;
  ErrandRunner(const ErrandRunner&) = delete;
  ~ErrandRunner() { end(); }

  // One at a time. EBUSY while an earlier child has yet to go.
  Status begin(const TempErrand& errand);
  // Readable when advance() has something to do.
  int socket() const { return socket_.get(); }
  // Empty while the errand is under way.
  std::optional<Result<TempSight>> advance(const FenceStreamIn& fence);
  // Kills the child. True once it has gone.
  bool end();

 private:
  Status start_child();

  LocalUser user_;
  pid_t child_ = 0;
  Fd socket_;
};

}  // namespace ahead::client
