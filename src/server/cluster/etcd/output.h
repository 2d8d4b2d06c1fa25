// Copies what an etcd member prints to this server's log, but for the trace of a crash. Version 3.4
// closes its database when it is removed, under any request that it is still serving, and then
// panics. Only the server can tell that from a crash which somebody should look into.
#pragma once

#include <memory>
#include <string>
#include <thread>

#include "base/fd.h"
#include "base/result.h"

namespace ahead::server::etcd {

class Output {
 public:
  static Result<std::unique_ptr<Output>> open();
  ~Output() { finish(); }

  // For the member's standard error.
  int descriptor() const { return theirs_.get(); }
  // Call it once the member has ended. Returns the trace, or nothing if it did not crash.
  std::string finish();

 private:
  Output(Fd ours, Fd theirs);
  void copy();

  const Fd ours_, theirs_;
  std::string trace_;
  std::thread copier_;
};

}  // namespace ahead::server::etcd
