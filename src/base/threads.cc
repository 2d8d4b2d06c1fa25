#include "base/threads.h"

#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <system_error>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/log.h"

namespace ahead::inline base {
namespace {

std::atomic<bool> waits_for_threads = false;
thread_local std::function<void()> notice_shortage;
thread_local bool can_do_without = false;

}  // namespace

void set_waiting_for_threads(bool waits) { waits_for_threads = waits; }

bool has_waited_for_thread(int error) {
  using namespace std::chrono_literals;
  if (error != EAGAIN || can_do_without) return false;
  if (!waits_for_threads) {
    log_error("it cannot start a thread: the machine, or its user, has too many");
    ::_exit(1);
  }
  static std::atomic<Clock::time_point> said;
  if (const Clock::time_point now = Clock::now(); now > said.load() + 10s) {
    said = now;
    log_warning("it cannot start a thread, and waits: the machine, or its user, has too many");
  }
  if (notice_shortage) notice_shortage();
  std::this_thread::sleep_for(20ms);
  return true;
}

OnThreadShortage::OnThreadShortage(std::function<void()> notice)
    : outer_(std::exchange(notice_shortage, std::move(notice))) {}

OnThreadShortage::~OnThreadShortage() { notice_shortage = std::move(outer_); }

bool try_to_start_thread(std::function<void()> body) {
  bool has_started = true;
  can_do_without = true;
  try {
    std::thread(std::move(body)).detach();
  } catch (const std::system_error&) {
    has_started = false;
  }
  can_do_without = false;
  return has_started;
}

}  // namespace ahead::inline base

int create_thread_patiently(pthread_t* thread, const pthread_attr_t* attributes,
                            void* (*body)(void*), void* argument) {
  static const auto create =
      reinterpret_cast<decltype(&pthread_create)>(::dlsym(RTLD_NEXT, "pthread_create"));
  for (;;) {
    const int error = create(thread, attributes, body, argument);
    if (!ahead::has_waited_for_thread(error)) return error;
  }
}
