// Puts output to a stream in the journal.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// The sink for the stream that `fd` is open on. kMustWait if that writes through another
// description of the file, with an offset and a mode of its own.
long find_sink(int fd, FileId id, Sink*& sink) REQUIRES_JOB_LOCK;

// These follow admit_effect() with the same risk: see run/runtime/vfs/effects.h.
Output& hold(Output::Action action, Sink* sink, std::string_view data = {},
             Risk risk = Risk::none) REQUIRES_JOB_LOCK;
void hold_write(Sink& sink, std::span<const char> bytes, Risk risk) REQUIRES_JOB_LOCK;
// One record's worth of that, from `done` on. The caller says what has to wait for it.
Output& hold_part_of_write(Sink& sink, std::span<const char> bytes, size_t done,
                           Risk risk) REQUIRES_JOB_LOCK;

}  // namespace ahead::run
