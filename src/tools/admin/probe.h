#pragma once

#include <chrono>

#include "wire/net/tls.h"
#include "wire/protocol/messages.h"

namespace ahead::tools {

// How one server looks from here.
struct Probe {
  Pong pong;
  std::chrono::nanoseconds round_trip;
  std::chrono::nanoseconds skew;  // how far its clock is ahead
};

Result<Probe> probe_server(std::shared_ptr<Tls> tls, const std::string& address);

}  // namespace ahead::tools
