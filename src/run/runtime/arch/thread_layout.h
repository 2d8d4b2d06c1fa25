// What entry.S and the supervisor know of a Thread. thread.h checks it.
#pragma once

#define THREAD_SELF 0
#define THREAD_STACK 8
#define THREAD_INSIDE 16
#define THREAD_INTERRUPTED 20
#define THREAD_FAST_ENTRY 32
#define THREAD_MASKED 40
#define THREAD_CATCHES_FAULTS 41
#define THREAD_TID 44
#define THREAD_FRAME 48
#define THREAD_IN_HAND 56
#define THREAD_AWAITED 64
#define THREAD_PUT_OFF 72
#define THREAD_FAST_STACK_POINTER 248
#define FRAME_MASK 296
#define SIGNAL_CODE 8
#define FROM_THREAD (-6)

// Below each stack. No frame is as large, so none can step over it: see CMakeLists.txt.
#define STACK_GUARD_BYTES 0x10000
#define STACK_BYTES 0x30000
#define RESTART_CALL (-1000)
