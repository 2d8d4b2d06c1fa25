// Puts output in the journal.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// The sink for the file that `fd` is open on.
long find_sink(int fd, FileId id, Sink::Kind kind, Sink*& sink) REQUIRES_JOB_LOCK;

// These follow admit_effect() with the same risk: see run/runtime/vfs/effects.h.
Output& hold(Output::Action action, Sink* sink, std::string_view data = {},
             Risk risk = Risk::none) REQUIRES_JOB_LOCK;
void hold_write(Sink& sink, std::span<const char> bytes, uint64_t offset, bool appends,
                Description* through, Risk risk) REQUIRES_JOB_LOCK;

// After the kernel has changed a local file for us. See Sink::outdated.
void note_direct_change(FileId id);

}  // namespace ahead::run
