// The share as the mount asks for it: through the client's cache, and on streams that are reused.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "client/daemon/client.h"
#include "fs/volume.h"
#include "wire/protocol/steps.h"

namespace ahead::client::mount {

using Guards = std::vector<StreamId>;  // see HeldLocks

struct Stream {
  StreamId id{};
  uint64_t last_batch = 0;

  // `pipelined`: the batch before it still awaits its verdict.
  Batch next(StepWriter steps, Guards guards, bool pipelined = false) {
    const uint64_t after = pipelined ? last_batch : 0;
    return {id, ++last_batch, after, std::move(steps).finish(), std::move(guards)};
  }
};

inline Guess guess_about(const Inode& inode, Aspect aspect) {
  return {.aspect = aspect, .ino = inode.ino, .value = version_of(inode, aspect)};
}

inline bool passed(const Verdict& verdict) { return verdict.outcome == Verdict::Outcome::passed; }

// Of a batch that did not pass: 0 for a wrong guess, else the errno of the refused mutation.
inline int first_error(const Verdict& verdict) {
  return verdict.conflicts.empty() ? EIO : verdict.conflicts.front().error;
}

inline bool has_expired(const Result<Verdict>& verdict) {
  return verdict && verdict->has_expired();
}

using Expires = std::optional<Expiry>;
// When a batch that is sent now is to expire.
struct Deadline {
  Expires expires;
  Clock::time_point passed_by = Clock::time_point::max();  // by our own clock
};

// Sends a batch with that Batch::expires, and waits for its verdict.
using SendChange = std::function<Result<Verdict>(const Expires& expires)>;
// Calls it until the batch has arrived in time: see Request::deliver.
using DeliverChange = std::function<Result<Verdict>(const SendChange&)>;

// On a thread of its own.
void start_when_possible(Client& client, const std::function<void()>& work);

class Share {
 public:
  explicit Share(Client& client) : client_(client), cache_(client.cache()), user_(client.user()) {}

  Client& client() const { return client_; }
  const CacheView& cache() const { return cache_; }
  const Identity& user() const { return user_; }

  // Perhaps stale; fetched if the cache lacks it. With `fresh`, the server's, as of this call.
  Result<Inode> inode(Ino ino, bool fresh = false);
  // What the name leads to, perhaps stale. An Inode without a number if it is absent.
  Result<Inode> name(Ino folder, std::string_view name);
  // The same, as of this call. The `rest` of the path comes into the cache with it.
  // With `may_sketch` it waits for no other volume, and gives the next for the root of one.
  Result<Inode> fresh_name(Ino folder, std::string_view name, const std::string& rest = {},
                           bool may_sketch = false);
  // Only its number and type are sure.
  Inode sketch_of_root(Ino root, Ino parent) const;
  // ListedNames, as of `folder` or later.
  Result<std::vector<char>> listing(const Inode& folder);
  // Client::refresh, for any number of inodes.
  Result<Refreshed> refresh(const std::vector<Ino>& inos, bool with_closes = false);

  // Waits until the file is none of the EarlierWrites. EIO once `patience` is over.
  Status await_earlier_writes(Ino file);

  // Of the inode's volume.
  Result<Space> space(Ino ino) { return client_.space(ino); }

  // What the mount last heard of a quota in the inode's volume. Client::room_in() has the amount.
  struct QuotaNews {
    bool has_quota = false;
    Clock::time_point heard_at;
  };
  QuotaNews quota_news(Ino ino);
  void note_quota(Ino ino, const Verdict& verdict);
  // Asks, unless the mount has heard of that volume.
  void learn_of_quota(Ino file);

  // Sends one batch, in no order with any other. See Batch::has_returned.
  std::future<Result<Verdict>> submit(StepWriter steps, Guards guards = {}, Expires expires = {},
                                      bool has_returned = false);
  // How long a change has to reach the sequencer at its first try.
  std::chrono::nanoseconds first_life() const;
  // For a change to this inode's volume.
  Deadline deadline(Ino ino, std::chrono::nanoseconds life) const;

  Result<Stream> take_stream();
  // It must hold no lock, await no verdict and have met no error.
  void give_back(Stream stream);
  // The same for one that holds no lock after these steps. It does not wait.
  void give_back_after(Stream stream, StepWriter unlocking);

  // For a mutation of an inode's mode, owner or xattrs, which `attempt` sends. If that is a folder
  // with volumes below it, this takes the steps of a WallChange, and so may call it many times.
  Status change_access(const Mutation& mutation, const std::function<Status()>& attempt);

 private:
  Client& client_;
  const CacheView cache_;
  const Identity& user_;
  Mutex mutex_;
  std::vector<Stream> idle_streams_ AHEAD_GUARDED_BY(mutex_);
  std::map<VolumeId, QuotaNews> quota_news_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount
