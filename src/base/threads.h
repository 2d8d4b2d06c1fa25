// Starting threads on a machine that has run out of them, as when another program has taken every
// process id.
#pragma once

#include <pthread.h>

#include <functional>

// pthread_create, but it waits for the shortage to pass. The server is linked with this in place of
// pthread_create, since RocksDB, gRPC and Asio start threads too, and abort if they cannot.
extern "C" int create_thread_patiently(pthread_t* thread, const pthread_attr_t* attributes,
                                       void* (*body)(void*), void* argument);

namespace ahead::inline base {

// Until this is set, and once it has been cleared, a shortage ends the process with a message. A
// server that has been told to stop must not wait for ever, and loses nothing by ending abruptly.
void set_waiting_for_threads(bool waits);

// After a failure to start a thread or a process. True if it has waited, and the call is to be made
// again.
bool has_waited_for_thread(int error);

// While one exists, the thread that made it calls `notice` whenever it must wait for another.
class OnThreadShortage {
 public:
  explicit OnThreadShortage(std::function<void()> notice);
  OnThreadShortage(const OnThreadShortage&) = delete;
  ~OnThreadShortage();

 private:
  std::function<void()> outer_;
};

// Starts a detached thread for a caller that can do without it. Never waits.
[[nodiscard]] bool try_to_start_thread(std::function<void()> body);

}  // namespace ahead::inline base
