// Answers a fetch as the server would, but takes from the office cache what it can. The server
// still says what is true, by hashes; what the office lacks comes from the server and is left
// there for the next client.
//
// A blob is looked for under the latest key that was heard for its folder. It is stored only under
// a key that came with the blob itself: a folder may have been closed since the client last heard.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/fetch/fetcher.h"
#include "client/link/router.h"
#include "client/office/office_link.h"

namespace ahead::client {

class OfficeRoute final : public Fetcher::Route {
 public:
  OfficeRoute(Router& router, office::OfficeLink& office, Cache& cache)
      : router_(router), office_(office), cache_(cache) {}

  void ask(Fetcher::Order order, Session::OnReply on_reply) override;
  bool is_shared() const override { return office_.connected(); }

 private:
  // One fetch, which is over when nothing is left open.
  struct Errand {
    Fetcher::Order order;
    Session::OnReply on_reply;
    size_t open = 0;
    Reply last;
    std::vector<Hash> claimed;  // for each of the order's chunks, the secret that was asked for

    void pass_on(Facts facts) const { on_reply({.more = true, .facts = std::move(facts)}); }
    void close(size_t count = 1);
  };
  using ErrandPtr = std::shared_ptr<Errand>;

  // Asks a server, and notes the keys that come with the answer.
  void ask_server(Request::Question question, Lane lane, Session::OnReply on_reply);
  // Empty if no key is known that covers the file.
  Hash secret_for(Ino file, const Hash& chunk) const;
  void ask_tree(const ErrandPtr& errand);
  void get_bundles(const ErrandPtr& errand, std::vector<Digest> digests);
  void fetch_bundle(const ErrandPtr& errand, const Digest& digest, const Hash& claimed);
  void get_content(const ErrandPtr& errand);
  void fetch_content(const ErrandPtr& errand, std::vector<size_t> wanted);
  uint64_t size_of(const Errand& errand, size_t index) const;
  std::string blob_of(const Hash& hash, uint64_t size) const;

  Router& router_;
  office::OfficeLink& office_;
  Cache& cache_;
  absl::flat_hash_map<Ino, OfficeKey> keys_;  // by folder, without their `files`
};

}  // namespace ahead::client
