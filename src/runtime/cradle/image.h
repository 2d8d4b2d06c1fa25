// A process that takes one checkpoint after another, as make does, changes few of its pages in
// between. Its first is a cradle, and each later one an image: a copy of the pages that it no
// longer shares with that cradle. The kernel's page map tells which those are.
#pragma once

#include "runtime/core/program.h"

namespace ahead {

enum class Outcome : uint8_t { failed, taken, resumed };

// For a checkpoint that has been reserved at the cost of a clone. `failed` if a clone would do
// better, or the process has something that an image does not hold. It returns again after a
// rollback.
Outcome take_image(Checkpoint& checkpoint);

// After a fork or a move of pages, that a page is shared no longer means that the cradle has it.
void spoil_images();

}  // namespace ahead
