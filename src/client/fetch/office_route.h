// Answers a fetch as the server would, but takes from the office cache what it can. The server
// still says what is true, by hashes; what the office lacks comes from the server and is left
// there for the next client.
#pragma once

#include "client/fetch/fetcher.h"
#include "client/link/link.h"
#include "client/office/office_link.h"

namespace ahead::client {

class OfficeRoute final : public Fetcher::Route {
 public:
  OfficeRoute(Link& link, office::OfficeLink& office, Cache& cache)
      : link_(link), office_(office), cache_(cache) {}

  void ask(Fetcher::Order order, Session::OnReply on_reply) override;
  bool is_shared() const override { return office_.connected(); }

 private:
  // One fetch, which is over when nothing is left open.
  struct Errand {
    Fetcher::Order order;
    Session::OnReply on_reply;
    size_t open = 0;
    Reply last;

    void pass_on(Facts facts) const { on_reply({.more = true, .facts = std::move(facts)}); }
    void close(size_t count = 1);
  };
  using ErrandPtr = std::shared_ptr<Errand>;

  void ask_tree(const ErrandPtr& errand);
  void get_bundles(const ErrandPtr& errand, std::vector<Digest> digests);
  void fetch_bundle(const ErrandPtr& errand, const Digest& digest);
  void get_content(const ErrandPtr& errand);
  void fetch_content(const ErrandPtr& errand, std::vector<size_t> wanted);
  uint64_t size_of(const Errand& errand, size_t index) const;
  std::string blob_of(const Hash& hash, uint64_t size) const;

  Link& link_;
  office::OfficeLink& office_;
  Cache& cache_;
};

}  // namespace ahead::client
