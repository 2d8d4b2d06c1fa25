// Every dialer has the address 127.0.0.1, so only its socket tells which server it is.
#pragma once

#include <map>
#include <string>

#include "base/fd.h"
#include "tools/lab/lab.h"

namespace ahead::tools::lab {

class Dialers {
 public:
  explicit Dialers(const Lab& lab);

  // The server at the other end of a connection, or 0 if it is none.
  int of(const Fd& accepted);

 private:
  std::string other_end(const Fd& accepted) const;
  void list_holders();

  const Lab& lab_;
  Fd kernel_;
  std::map<std::string, int> holders_;  // of sockets, named as in /proc/PID/fd
};

}  // namespace ahead::tools::lab
