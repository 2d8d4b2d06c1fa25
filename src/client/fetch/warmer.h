// `ahead warm`: first all names and inodes afresh, then whatever content the cache lacks.
#pragma once

#include "client/fetch/demand_fetcher.h"
#include "wire/protocol/status.h"

namespace ahead::client {

// Its fetches keep it alive.
class Warmer : public std::enable_shared_from_this<Warmer> {
 public:
  using Report = std::function<void(const WarmProgress&)>;

  Warmer(Fetcher& fetcher, DemandFetcher& demand_fetcher, Report report)
      : fetcher_(fetcher), demand_fetcher_(demand_fetcher), report_(std::move(report)) {}

  void start(Ino top);
  void stop() { progress_.stage = WarmProgress::Stage::failed; }

 private:
  void advance(int error = 0);
  void fetch_names();
  void survey();
  void fetch_content();
  void fail(std::string why);

  Fetcher& fetcher_;
  DemandFetcher& demand_fetcher_;
  Report report_;
  WarmProgress progress_;
  Ino top_{};
  std::deque<Ino> folders_;
  std::unordered_set<Ino> entered_;  // the roots of volumes below `top_`
  std::deque<Ino> small_;
  std::deque<Want> large_;  // in pieces
  size_t in_flight_ = 0;
  uint64_t large_in_flight_ = 0;
  bool advancing_ = false;
};

}  // namespace ahead::client
