// What entry.S knows of a Thread. thread.h checks it.
#pragma once

#define THREAD_SELF 0
#define THREAD_STACK 8
#define THREAD_INSIDE 16
#define THREAD_INTERRUPTED 20
#define THREAD_HANDLER_MASK 24

#define STACK_BYTES 0x30000
#define RESTART_CALL (-1000)
