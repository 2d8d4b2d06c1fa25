// Asks any servers things, for one thread: that of a command-line tool, or one that moves a volume.
#pragma once

#include <thread>

#include "base/clock.h"
#include "server/cluster/peers/link.h"

namespace ahead::server::cluster {

class Caller {
 public:
  // Only a server's credentials are let in.
  explicit Caller(std::shared_ptr<Tls> tls);
  ~Caller();

  template <class R>
  Pending<R> ask(const std::string& address, const R& request) {
    return link_to(address)->ask(request);
  }

  // Asks all of them at once. The answers are in the same order. It hangs up on a server that is
  // silent, so that questions do not pile up for it.
  template <class R>
  std::vector<Result<typename R::Answer>> ask_all(const std::vector<std::string>& addresses,
                                                  const R& request,
                                                  std::chrono::milliseconds timeout) {
    const auto deadline = Clock::now() + timeout;
    std::vector<Pending<R>> asked;
    for (const std::string& address : addresses) asked.push_back(ask(address, request));
    std::vector<Result<typename R::Answer>> answers;
    for (size_t i = 0; i < asked.size(); i++) {
      answers.push_back(asked[i].wait(duration_cast<decltype(timeout)>(deadline - Clock::now())));
      if (!answers[i] && answers[i].error().code == ETIMEDOUT) link_to(addresses[i])->hang_up();
    }
    return answers;
  }
  // Takes the answers in whatever order they come, until `is_enough` says so of one. Returns
  // whether it has.
  template <class R>
  bool ask_until(const std::vector<std::string>& addresses, const R& request,
                 Clock::duration patience, const auto& is_enough) {
    std::map<std::string, Pending<R>> open;
    for (const std::string& address : addresses) open.emplace(address, ask(address, request));
    for (const auto end = Clock::now() + patience; !open.empty() && Clock::now() < end;) {
      for (auto one = open.begin(); one != open.end();) {
        if (!one->second.ready_within(std::chrono::milliseconds(1))) {
          ++one;
        } else if (const auto answer = one->second.wait({}); answer && is_enough(*answer)) {
          return true;
        } else {
          one = open.erase(one);
        }
      }
    }
    for (const auto& [address, pending] : open) link_to(address)->hang_up();
    return false;
  }
  std::vector<Result<Report>> reports(const std::vector<std::string>& addresses,
                                      std::chrono::milliseconds timeout) {
    return ask_all(addresses, AskReport{}, timeout);
  }

  std::shared_ptr<PeerLink> link_to(const std::string& address);

 private:
  const std::shared_ptr<Tls> tls_;
  const std::unique_ptr<asio::io_context> io_;
  std::map<std::string, std::shared_ptr<PeerLink>> links_;
  std::thread thread_;
};

}  // namespace ahead::server::cluster
