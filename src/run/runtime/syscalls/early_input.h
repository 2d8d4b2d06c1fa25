// Lets a process with open guesses read a TCP socket, so that a download does not wait for each
// block to be saved before it takes the next.
//
// The process only peeks. The journal logs how much it has read, as held output, and the supervisor
// takes those bytes from the kernel once that is confirmed. So a rollback has nothing to put back,
// and once that is released the socket is just as if it had read by itself: any other use of it
// only has to wait, as it does anyway.
//
// A short read says that no more has come yet. TCP promises no time of arrival, so that needs no
// order with the process's changes. A pipe or a Unix socket does, and waits.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// For a call that receives from its first argument. kMustWait if it is for the kernel.
long read_early(const SyscallArgs& call);

// Waits, and makes such a call. Nobody reads that socket ahead meanwhile.
long read_in_kernel(const SyscallArgs& call, const char* reason);
long prepare_to_splice_from(int fd);

// Before the kernel is asked what input there is: waits until it has none that has been read.
long await_true_input(int fd);
// 1 if read_early() has bytes to give. Otherwise the same.
long await_early_input(int fd);

// These keep TcpSocket::freedom. Any other descriptor is left alone.
void note_new_socket(int fd);
// For a connection that the kernel has given us, which has the options of its listener.
void inherit_freedom(int listener, int fd);
TcpSocket::Freedom freedom_with_option(int level, int name);
void limit_socket(int fd, TcpSocket::Freedom most);

}  // namespace ahead::run
