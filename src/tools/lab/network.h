#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <deque>
#include <list>
#include <map>
#include <thread>

#include "tools/lab/link.h"
#include "tools/lab/link_emulator.h"

namespace ahead::tools::lab {

// All of a lab's links, and the sockets that lead into them.
class Network {
 public:
  explicit Network(Lab lab);
  ~Network();

  LinkState change(const LinkChange& change);

 private:
  struct Worker {
    asio::io_context io{1};
    asio::executor_work_guard<asio::io_context::executor_type> busy{io.get_executor()};
    std::jthread thread{[this] { io.run(); }};
  };

  struct Entry {
    std::unique_ptr<Link> link;
    std::vector<std::string> entrances;
  };

  Entry& add_link(const std::string& name, const std::string& office);
  void relay_peers();
  // Returns the address that it listens on.
  Address listen(const Address& address, std::function<void(Fd)> accepted);

  const Lab lab_;
  Worker accepting_;
  std::deque<Worker> relaying_;
  std::list<asio::ip::tcp::acceptor> acceptors_;
  std::map<std::string, std::shared_ptr<Line>> offices_;
  std::map<std::string, Entry> links_;
};

}  // namespace ahead::tools::lab
