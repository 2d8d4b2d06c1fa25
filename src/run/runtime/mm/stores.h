// Keeps a borrowed mapping and its file the same, by way of the twin. Other threads go on storing.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// Writes what the program has stored. As with the kernel, bytes between two stores to one page may
// be written too. Takes no checkpoint.
void write_changes(Borrowed& mapping);
// Brings in the bytes of a file of the share that differ from the twin, and only those.
long read_changes(Borrowed& mapping);

}  // namespace ahead::run
