// A job that never goes back: it keeps many wants and batches on their way to the client's daemon.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "fs/batch_cost.h"
#include "wire/local/cache_view.h"
#include "wire/local/daemon_socket.h"
#include "wire/protocol/steps.h"

namespace ahead::tools {

struct PlaceOnShare {
  std::string client_folder;
  std::string mount_point;  // of the whole share
  std::string path;         // absolute, and free of symlinks
  Ino ino{};
};

// Fails unless `path` exists, and is on a mount of the share.
Result<PlaceOnShare> find_on_share(const std::string& path);

class Conveyor {
 public:
  static Result<std::unique_ptr<Conveyor>> open(const std::string& client_folder, JobHello hello);
  ~Conveyor();

  const JobWelcome& welcome() const { return welcome_; }
  CacheView cache() const { return CacheView(index_); }
  // Empty if it is not cached.
  std::optional<std::string> chunk(const Hash& hash);

  // Returns a ticket, for await() or dismiss().
  uint64_t ask(Want want);
  Status await(uint64_t ticket);
  void dismiss(uint64_t ticket) { tickets_.erase(ticket); }
  // Has the cache take these from the servers. Returns why, for each that the user cannot have.
  Result<std::map<Ino, Error>> refresh(std::span<const Ino> inos);

  // Gives `take` each Reply. See AskServers for what can be asked.
  Status ask_servers(Request::Question question, std::function<void(Reply)> take);
  // Before a tree is fetched, so that no job's change to it is later dated before that. It covers
  // one volume.
  Status report_read_of_tree(Ino top);

  Result<Ino> new_ino(Ino folder);
  // Waits only if much is unsaved. A refusal, which names `path`, shows in some later call.
  // `file` is as for BatchCost::add_for(). It is refused unless `conditions` hold, which must be
  // about the same volume. Each is checked once in a batch.
  Status add(Mutation mutation, const std::string& path, const Inode& file = {},
             std::span<const Guess> conditions = {});
  Status save();
  // For a mutation that costs the sequencer more than BatchCost can tell from it.
  void charge(uint64_t work) { cost_.charge(work); }
  // `hear` is given each inode that a batch has changed, once that has passed.
  void hear_of_saved(std::function<void(const Inode&)> hear) { hear_ = std::move(hear); }
  // The errno with which the servers refused a mutation, or 0.
  int refusal() const { return refusal_; }

 private:
  struct SentBatch {
    size_t bytes = 0;
    std::vector<std::string> paths;  // one for each step
  };

  explicit Conveyor(DaemonSocket socket) : socket_(std::move(socket)) {}

  void send(const ToDaemon& message);
  Status receive_one();
  void send_batch();
  void on_verdict(const Verdict& verdict);
  Status receive_until(const std::function<bool()>& done);

  DaemonSocket socket_;
  std::deque<ToJob> received_;  // by send(), and not yet looked at
  Status broken_;
  JobWelcome welcome_;
  void* index_ = nullptr;
  InoRange inos_;

  uint64_t last_ticket_ = 0;
  std::map<uint64_t, std::optional<int>> tickets_;  // each with its errno, once it is answered

  std::function<void(Reply)> take_reply_;

  StepWriter steps_;
  VolumeId volume_{};  // of those
  std::set<std::tuple<Aspect, Ino, uint64_t>> conditions_;
  BatchCost cost_;
  std::vector<std::string> paths_;
  uint64_t last_batch_ = 0;
  std::deque<SentBatch> sent_;
  size_t sent_bytes_ = 0;
  std::function<void(const Inode&)> hear_;
  int refusal_ = 0;
};

}  // namespace ahead::tools
