#include "base/program.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstdlib>

#include "base/durable.h"
#include "base/fd.h"
#include "base/limits.h"

namespace ahead::inline base {

std::string sibling_program(std::string_view name) {
  char self[kMaxPath] = {};
  const bool known = ::readlink("/proc/self/exe", self, sizeof self - 1) > 0;
  std::string path = known ? self : "/usr/bin/";
  return path.erase(path.rfind('/') + 1).append(name);
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

void allow_many_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

size_t most_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void close_other_descriptors() {
  const auto descriptors = list_folder("/proc/thread-self/fd");
  AHEAD_CHECK(descriptors);
  for (const std::string& name : *descriptors) {
    if (const int descriptor = std::stoi(name); descriptor > STDERR_FILENO) close(descriptor);
  }
}

uint64_t own_user_namespace() {
  struct stat status;
  return ::stat("/proc/self/ns/user", &status) == 0 ? status.st_ino : 0;
}

void run_in_background(const char* name) {
  ::pthread_setname_np(::pthread_self(), name);
  const sched_param none{};
  ::sched_setscheduler(0, SCHED_BATCH, &none);
}

void announce_ready() {
  constexpr std::string_view news = "READY=1";
  const char* name = std::getenv("NOTIFY_SOCKET");
  if (!name) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view(name).copy(address.sun_path, sizeof address.sun_path);
  if (name[0] == '@') address.sun_path[0] = '\0';
  const Fd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ::sendto(socket.get(), news.data(), news.size(), 0, reinterpret_cast<sockaddr*>(&address),
           offsetof(sockaddr_un, sun_path) + length);
}

}  // namespace ahead::inline base
