// What the job knows of a TCP socket, beside what the kernel keeps.
#pragma once

#include <cstdint>

namespace ahead::run {

struct TcpSocket {
  // What may be done without the kernel. It only falls, and no rollback raises it again.
  enum class Freedom : uint8_t {
    none,  // it is no TCP socket, an outsider may have it too, or its reads give more than bytes
    read_ahead,  // see runtime/syscalls/early_input.h
    imitation,   // that, and runtime/syscalls/own_connections.h
  };

  uint64_t last_read_ahead = 0;    // in the journal
  uint32_t reads = 0;              // of either kind, that have begun; only compared
  uint32_t readers_in_kernel = 0;  // one that is killed there is never taken off
  Freedom freedom{};
  bool has_large_buffer = false;

  // Of a listener: the port of a connection in the kernel's queue that the job has taken back.
  uint16_t abandoned_port = 0;
  // Of one that has turned real: see supervisor/output/queued_connections.h.
  uint32_t connections_in_front = 0;
  bool is_shut_down = false;
};

}  // namespace ahead::run
