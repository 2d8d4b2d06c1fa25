#pragma once

#include <chrono>

#include "protocol/status.h"

namespace ahead {

struct EarlierStatus {
  ClientStatus status;
  std::chrono::duration<double> ago{};
};

// Lines for a person. With an earlier status, they show rates too.
std::vector<std::string> describe(const std::string& mount_point, const ClientStatus& status,
                                  const std::optional<EarlierStatus>& earlier);

}  // namespace ahead
