// Opens the guarded $TMPDIRs of jobs whose supervisors have died: see wire/local/redo_replay.h.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>

#include "client/daemon/temp_errand.h"

namespace ahead::client {

// One at a time, on a thread that lives only while there is work. Any thread may call it.
class TempRecovery {
 public:
  using Done = std::function<void(Status)>;

  TempRecovery(bool is_on_shared_host, FenceStreamIn fence)
      : is_on_shared_host_(is_on_shared_host), fence_(std::move(fence)) {}

  // `done` must not wait. After EBUSY it is worth trying again soon.
  void recover(SeenPlace place, Done done);
  // Waits for the present one, whose fence must be failing by now. No `done` is called afterwards.
  void stop();

 private:
  void work();
  bool await_work(std::unique_lock<std::mutex>& lock);
  Result<TempSight> run(const TempErrand& errand);

  const bool is_on_shared_host_;
  const FenceStreamIn fence_;
  ErrandRunner runner_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<SeenPlace, Done>> queue_;  // the first is under way
  bool is_working_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::future<void> worker_;
};

}  // namespace ahead::client
