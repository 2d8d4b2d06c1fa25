// Keeps a copy of a volume that other servers hold: it copies the store, reads that through, and
// follows the log. If no source has the entries that the copy lacks, it copies again.
//
// A move and a standby both work so. They differ in what becomes of the entries, which is up to the
// Keeper.
#pragma once

#include "server/cluster/peers/caller.h"
#include "server/cluster/snapshots.h"

namespace ahead::server::volumes {

class Follower {
 public:
  using FindChunk = std::function<std::optional<std::string>(const Hash&)>;

  class Keeper {
   public:
    virtual ~Keeper() = default;

    // Control addresses, in the order in which to try them. On any thread.
    virtual std::vector<std::string> sources() const = 0;
    // Before a copy is borrowed from there. EINPROGRESS if that source is worth waiting for.
    virtual Status approach(cluster::Caller& caller, const std::string& source) = 0;
    // Moves a whole store from `incoming`. The one before it lacks entries, or is damaged.
    virtual Status install(const std::string& incoming) = 0;
    // ENOENT if there is none yet.
    virtual Result<std::shared_ptr<Store>> open(FindChunk find_chunk) = 0;
    virtual Position reach(const Store& store) const = 0;  // the last entry that it has
    // Takes entries until `stop`, or until it would rather have the first source, and then
    // succeeds. ESTALE if this source no longer has those that the copy lacks.
    virtual Status follow(cluster::Caller& caller, const std::string& source, Store& store,
                          std::stop_token stop) = 0;
    // These two are called on another thread, about the store that is open.
    virtual bool is_verified() const = 0;
    virtual void note_verified() = 0;
    virtual void say(const std::string& trouble) = 0;
  };

  Follower(Keeper& keeper, std::shared_ptr<Tls> tls, cluster::ServerId self, std::string folder)
      : keeper_(keeper), tls_(std::move(tls)), self_(self), folder_(std::move(folder)) {}

  // Until it is stopped. Nothing here ends the server: a copy that cannot go on says why.
  void run(std::stop_token stop);

  // The volumes that are served here need the reserve: a store that cannot flush ends the server.
  Status check_room(uint64_t bytes) const;

 private:
  // Both return false once they are stopped.
  bool copy_from_any(cluster::Caller& caller, std::stop_token stop);
  bool follow_any(cluster::Caller& caller, Store& store, std::stop_token stop);
  Status copy_store(cluster::Caller& caller, const std::string& source, std::stop_token stop);
  void verify_copy(Store& store, std::stop_token stop);
  std::optional<std::string> ask_sources_for(const Hash& hash) const;
  std::string source(size_t turn) const;

  Keeper& keeper_;
  const std::shared_ptr<Tls> tls_;
  const cluster::ServerId self_;
  const std::string folder_;
  size_t copies_ = 0;  // so that a damaged copy is replaced from another source
};

}  // namespace ahead::server::volumes
