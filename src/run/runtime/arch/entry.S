// Every way into and out of the runtime. %gs points at the current Thread (kernel/thread.h).
#include <asm/unistd.h>

#include "run/runtime/arch/thread_layout.h"

#define RED_ZONE 128
#define FRAME_REGISTER(index) (40+8*(index))  // in ucontext_t
#define FUNCTION(name) .globl name; .hidden name; .type name, @function; name

  .section .text.startup, "ax"  // beside start_runtime

// The kernel starts us in place of the program, on the stack that the program will get.
FUNCTION(_start):
  mov %rsp, %rdi
  lea first_memory + STACK_GUARD_BYTES + STACK_BYTES(%rip), %rsp
  call start_runtime

  .text

// relay_entry(RelayStart, supervisor): see run/state/relay.h. It relies on no register but those
// two, since the supervisor may have stopped the thread anywhere.
FUNCTION(relay_entry):
  mov $__NR_exit, %eax
  test %edi, %edi
  jnz 1f
  syscall
1:
  cld
  lea first_memory + STACK_GUARD_BYTES + STACK_BYTES(%rip), %rsp
  call start_relay

.macro leave_with_mask
  movl $0, %gs:THREAD_INSIDE
  movb $0, %gs:THREAD_MASKED
  mov $2, %edi  // SIG_SETMASK
  xor %edx, %edx
  mov $8, %r10d
  mov $__NR_rt_sigprocmask, %eax
  syscall
.endm

// For debuggers, which must get from the runtime's stack to the program's.
#define DWARF_RBX 3
#define DWARF_RSP 7
#define DWARF_RIP 16
#define DWARF_PLACE(base, offset) (0x70 + base), ((offset) & 0x7f) | 0x80, (offset) >> 7
.macro saved_at register, base, offset
  .cfi_escape 0x10, \register, 3, DWARF_PLACE(\base, \offset)  // DW_CFA_expression
.endm
.macro begin_unwinding base, rsp_offset, rip_offset
  .cfi_startproc simple
  .cfi_signal_frame
  .cfi_escape 0x0f, 4, DWARF_PLACE(\base, \rsp_offset), 0x06  // DW_CFA_def_cfa_expression, DW_OP_deref
  saved_at DWARF_RIP, \base, \rip_offset
.endm
.macro end_unwinding
  nop  // where the call returns to
  .cfi_endproc
.endm
// %rbx points to the Frame.
.macro call_for_frame function
  begin_unwinding DWARF_RBX, FRAME_REGISTER(15), FRAME_REGISTER(16)
  saved_at DWARF_RBX, DWARF_RBX, FRAME_REGISTER(11)
  saved_at 6, DWARF_RBX, FRAME_REGISTER(10)  // %rbp
  .irp number, 12, 13, 14, 15
  saved_at \number, DWARF_RBX, FRAME_REGISTER(\number-8)
  .endr
  call \function
  end_unwinding
.endm

// enter_program(entry, stack, const uint64_t* mask)
FUNCTION(enter_program):
  mov %rdi, %r12
  mov %rsi, %rsp
  mov %rdx, %rsi
  leave_with_mask
  xor %edx, %edx
  jmp *%r12

// SIGSYS, with every signal blocked: the filter has trapped a system call. Like every signal, it
// comes on the runtime's own stack (kernel/handler_frame.h).
FUNCTION(trap_entry):
  and $-16, %rsp
  mov %rdx, %rdi
  mov %rdx, %rbx
  call_for_frame handle_trap
  mov %rax, %rdi
// return_through(Frame*)
FUNCTION(return_through):
  mov %rdi, %rsp
FUNCTION(return_from_signal):
  mov $__NR_rt_sigreturn, %eax
  syscall

// A signal that the program catches, with every signal blocked. Its handler never runs inside the
// runtime: handle_signal() changes the frame so that returning through it starts the handler.
FUNCTION(signal_entry):
  mov %rsi, %gs:THREAD_IN_HAND
  cmpl $0, %gs:THREAD_INSIDE
  jne defer_signal
  mov %rdx, %rbx
  and $-16, %rsp
  call_for_frame handle_signal
  mov %rbx, %rdi
  jmp return_through

// put_back_signal(pid, tid, signal, info): gives the kernel the one that the thread has in hand. A
// rollback that finds the thread at the label knows not to count it twice.
FUNCTION(put_back_signal):
  mov %rcx, %r10
  mov $__NR_rt_tgsigqueueinfo, %eax
  syscall
FUNCTION(signal_is_back):
  movq $0, %gs:THREAD_IN_HAND
  ret

// See kernel/shared_signals.h.
.macro leave_if_for_program
  .irp register, rdi, rsi, rdx
  push %\register
  .endr
  call is_for_program
  .irp register, rdx, rsi, rdi
  pop %\register
  .endr
  test %al, %al
  jnz signal_entry
  movq $0, %gs:THREAD_IN_HAND
.endm

// The runtime's signal that ends a poll.
FUNCTION(wake_entry):
  mov %rsi, %gs:THREAD_IN_HAND
  leave_if_for_program
  mov %rdx, %rdi
  jmp on_wake

// Its other signal: from another thread, to freeze, or else a reminder of its mappings.
FUNCTION(freeze_entry):
  mov %rsi, %gs:THREAD_IN_HAND
  cmpl $FROM_THREAD, SIGNAL_CODE(%rsi)
  je on_freeze
  leave_if_for_program
  mov %rdx, %rdi
  cmpl $0, %gs:THREAD_INSIDE
  jne end_sleep
  mov %rdx, %rbx
  and $-16, %rsp
  call_for_frame handle_reminder
  mov %rbx, %rdi
  jmp return_through

// From a patched call site (arch/sites.h), with signals as the program has them. Like the
// instruction, it changes only %rax, %rcx and %r11.
FUNCTION(fast_entry):
  movl $1, %gs:THREAD_INSIDE
  mov %rsp, %r11
  mov %rsp, %gs:THREAD_FAST_STACK_POINTER
  mov %gs:THREAD_STACK, %rsp
  .irp register, r11, r11, rcx, r9, r8, r10, rdx, rsi, rdi, rax
  push %\register
  .endr
  mov %rsp, %rdi
  begin_unwinding DWARF_RSP, 64, 56
  call handle_fast_call
  end_unwinding
  .irp register, r11, rdi, rsi, rdx, r10, r8, r9, rcx
  pop %\register
  .endr
  pop %rsp
  cmp $RESTART_CALL, %rax
  cmove %r11, %rax
  je 1f
  add $2, %rcx
1:
  movl $0, %gs:THREAD_INSIDE
FUNCTION(fast_exit):  // kernel/unwinding.cc knows what follows
  cmpb $0, %gs:THREAD_MASKED
  jne 3f
FUNCTION(fast_exit_jump):
  jmp *%rcx
3:
  lea -RED_ZONE(%rsp), %rsp
  .irp register, rax, rcx, rdi, rsi, rdx, r10
  push %\register
  .endr
  mov %gs:THREAD_FRAME, %rsi
  add $FRAME_MASK, %rsi
  leave_with_mask
FUNCTION(fast_exit_unmasked):
  mov (%rsp), %r10
  mov 8(%rsp), %rdx
  mov 16(%rsp), %rsi
  mov 24(%rsp), %rdi
  mov 32(%rsp), %rcx
  mov 40(%rsp), %rax
  lea 48 + RED_ZONE(%rsp), %rsp
FUNCTION(fast_exit_restored):
  jmp *%rcx

// try_touch(address, to_write): false if it faults, or if faults are blocked and it cannot tell.
FUNCTION(try_touch):
  mov %gs:THREAD_MASKED, %al
  cmp %gs:THREAD_CATCHES_FAULTS, %al
  ja try_touch_failed
  mov $1, %eax
  test %sil, %sil
  jnz 1f
  cmpb $0, (%rdi)
  ret
1:
  orb $0, (%rdi)
  ret
// try_copy(to, from, size): false if it faults. The faults must not be blocked.
FUNCTION(try_copy):
  mov %rdx, %rcx
  rep movsb
  mov $1, %eax
  ret
FUNCTION(try_touch_failed):
  xor %eax, %eax
  ret

// try_calling(function, argument, void** stack): notes its stack pointer, with which
// abandon_touch() may send it to the second label. It is false then.
FUNCTION(try_calling):
  .irp register, rbx, rbp, r12, r13, r14, r15, rax
  push %\register
  .endr
  mov %rsp, (%rdx)
  xchg %rdi, %rsi
  call *%rsi
  mov $1, %eax
1:
  .irp register, rcx, r15, r14, r13, r12, rbp, rbx
  pop %\register
  .endr
  ret
FUNCTION(try_calling_failed):
  xor %eax, %eax
  jmp 1b

// guarded_syscall(const long words[7]): the number, then the arguments. A signal that is deferred
// at or before the instruction sends it to the other exit, so none is slept through.
FUNCTION(guarded_syscall):
FUNCTION(guarded_syscall_start):
  cmpl $0, %gs:THREAD_INTERRUPTED
  jne guarded_syscall_cancel
  mov (%rdi), %rax
  mov 16(%rdi), %rsi
  mov 24(%rdi), %rdx
  mov 32(%rdi), %r10
  mov 40(%rdi), %r8
  mov 48(%rdi), %r9
  mov 8(%rdi), %rdi
FUNCTION(guarded_syscall_instruction):
  syscall
  ret
FUNCTION(guarded_syscall_cancel):
  mov $RESTART_CALL, %rax
  ret

// clone_thread(flags, stack, parent_tid, child_tid, tls, Thread*): the child shares our memory, and
// calls begin_thread(Thread*) on `stack`.
FUNCTION(clone_thread):
  mov %rcx, %r10
  mov $__NR_clone, %eax
  syscall
  test %rax, %rax
  jz 1f
  ret
1:
  and $-16, %rsp
  mov %r9, %rdi
  call begin_thread

// become_thread(), with the same arguments: the reverse. The child returns in our place, on our
// stack, and we call begin_thread(Thread*) on `stack`. No signal may come in between.
FUNCTION(become_thread):
  push %rbx
  mov %rsi, %rbx
  xor %esi, %esi
  mov %rcx, %r10
  mov $__NR_clone, %eax
  syscall
  test %rax, %rax
  jg 1f
  pop %rbx
  ret
1:
  mov %rbx, %rsp
  and $-16, %rsp
  mov %r9, %rdi
  call begin_thread

// clone_calling(flags, stack, main): the child calls main(stack), which does not return.
FUNCTION(clone_calling):
  mov %rdx, %r9
  mov $__NR_clone, %eax
  syscall
  test %rax, %rax
  jz 1f
  ret
1:
  mov %rsp, %rdi
  call *%r9

// See kernel/debugger_list.h. The simulator has a real one.
#ifndef AHEAD_SIMULATED_KERNEL
  .section .dynamic, "a"
  .balign 8
  .quad 21, debuggers_view  // DT_DEBUG
  .quad 0, 0
#endif

  .section .note.GNU-stack, "", @progbits
