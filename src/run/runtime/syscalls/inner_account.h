#pragma once

#include "run/state/inner_account.h"

namespace ahead::run {

// See kInnerAccountCall.
long sys_inner_account(long wanted);

}  // namespace ahead::run
