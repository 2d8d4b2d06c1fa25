#pragma once

#include "run/runtime/loader/load.h"

namespace ahead::run {

// The checkpoint that serves a new program until it has an effect that others can see. See
// run/state/zygote.h.
void checkpoint_before_loading(Launch& launch, const InitialStack& stack);

}  // namespace ahead::run
