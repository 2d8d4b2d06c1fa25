#pragma once

#include <functional>
#include <list>
#include <map>

#include "wire/protocol/messages.h"

namespace ahead::server {

// Lets one client's large batches through to the sequencer a few at a time, since everybody's
// commits wait behind them. The rest wait here, where its other streams' small ones can pass them.
class AdmissionControl {
 public:
  using Go = std::function<void()>;

  bool lets_by(const Batch& batch) const;
  // For a batch that it does not let by. Calls `go` now or from leave(), in order.
  void enter(StreamId stream, uint64_t id, size_t bytes, Go go);
  // For every verdict.
  void leave(StreamId stream, uint64_t id);

  size_t bytes() const { return bytes_; }  // of all that have entered and not left

 private:
  struct Waiting {
    StreamId stream{};
    uint64_t id = 0;
    size_t bytes = 0;
    Go go;
  };

  void let_through();

  std::list<Waiting> waiting_;
  std::map<StreamId, size_t> waiting_of_;
  std::multimap<std::pair<StreamId, uint64_t>, size_t> through_;  // their bytes
  size_t bytes_ = 0, bytes_through_ = 0;
};

}  // namespace ahead::server
