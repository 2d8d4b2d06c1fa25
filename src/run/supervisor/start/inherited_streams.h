// The pipes and sockets that `ahead run` has handed on to its command. Their other ends see no end
// for as long as it keeps its own copies. Standard error is not among them: it may have to say why
// the job has failed.
#pragma once

#include <string>
#include <vector>

#include "run/state/sinks.h"

namespace ahead::run {

struct InheritedStream {
  int fd;
  FileId id;
};

std::vector<InheritedStream> list_inherited_streams();
// Its number stays taken.
void let_go_of_stream(int fd);

}  // namespace ahead::run
