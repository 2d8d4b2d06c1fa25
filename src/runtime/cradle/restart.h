#pragma once

#include "runtime/loader/load.h"

namespace ahead {

// The checkpoint that serves a new program until it has an effect that others can see. See
// job/cradle.h.
void checkpoint_before_loading(Launch& launch, const InitialStack& stack);

}  // namespace ahead
