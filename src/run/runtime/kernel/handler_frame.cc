#include "run/runtime/kernel/handler_frame.h"

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/unwinding.h"
#include "run/runtime/kernel/upcalls.h"

namespace ahead::run {

extern "C" bool try_copy(uintptr_t to, const void* from, size_t size);

namespace {

constexpr int kAutoDisarm = INT32_MIN;  // SS_AUTODISARM, which libc's headers lack
constexpr size_t kSmallestStack = 2048, kRedZone = 128;

// What a handler finds at its stack pointer.
struct HandlerFrame {
  void* return_address;
  Frame frame;
  siginfo_t info;
};

bool holds(const stack_t& stack, uintptr_t pointer) {
  return pointer - 1 - as_word(stack.ss_sp) < stack.ss_size;
}

bool is_on_alternate_stack() {
  const stack_t stack = thread().alternate_stack;
  return !(stack.ss_flags & kAutoDisarm) && holds(stack, (*thread().frame)[REG_RSP]);
}

// Testing the memory first would not do, since another thread may protect it at any moment.
bool try_to_write(uintptr_t place, const HandlerFrame& copy, const Frame& original) {
  set_signal_mask(~kMemoryFaults);
  const bool is_written = try_copy(as_word(copy.frame.machine.fpregs), original.machine.fpregs,
                                   original.register_bytes()) &&
                          try_copy(place, &copy, sizeof copy);
  set_signal_mask(kAllSignals);
  return is_written;
}

}  // namespace

long set_alternate_stack(const stack_t& stack) {
  const int mode = stack.ss_flags & ~kAutoDisarm;
  if (is_on_alternate_stack()) return -EPERM;
  if (mode != 0 && mode != SS_ONSTACK && mode != SS_DISABLE) return -EINVAL;
  if (mode != SS_DISABLE && stack.ss_size < kSmallestStack) return -ENOMEM;
  thread().alternate_stack = mode == SS_DISABLE ? stack_t{} : stack;
  thread().alternate_stack.ss_flags = stack.ss_flags & kAutoDisarm;
  return 0;
}

stack_t describe_alternate_stack() {
  stack_t stack = thread().alternate_stack;
  stack.ss_flags |= is_on_alternate_stack() ? SS_ONSTACK : stack.ss_size ? 0 : SS_DISABLE;
  return stack;
}

bool start_handler(const SignalAction& action, const siginfo_t& info, uint64_t mask,
                   uint64_t mask_after) {
  Frame& frame = *thread().frame;
  move_to_own_code(frame);
  const stack_t alternate = thread().alternate_stack;
  const bool is_nested = is_on_alternate_stack();
  const bool switches = action.flags & SA_ONSTACK && alternate.ss_size > 0 && !is_nested;
  const uintptr_t top =
      switches ? as_word(alternate.ss_sp) + alternate.ss_size : frame[REG_RSP] - kRedZone;
  const uintptr_t registers = (top - frame.register_bytes()) & ~uintptr_t{63};
  const uintptr_t place = ((registers - sizeof(HandlerFrame)) & ~uintptr_t{15}) - sizeof(void*);
  if ((switches || is_nested) && !holds(alternate, place)) return false;

  HandlerFrame copy{action.restorer, frame, info};
  copy.frame.mask = mask_after;
  copy.frame.machine.fpregs = reinterpret_cast<fpregset_t>(registers);
  copy.frame.alternate_stack = describe_alternate_stack();
  // The stack may lie in shared memory that the runtime itself has protected.
  if (!try_to_write(place, copy, frame) &&
      (open_shared_memory(), !try_to_write(place, copy, frame)))
    return false;

  constexpr greg_t kTrapFlag = 0x100, kDirectionFlag = 0x400, kResumeFlag = 0x10000;
  if (alternate.ss_flags & kAutoDisarm) thread().alternate_stack = {};
  frame[REG_RIP] = as_word(action.handler);
  frame[REG_RSP] = static_cast<greg_t>(place);
  frame[REG_RDI] = info.si_signo;
  frame[REG_RSI] = static_cast<greg_t>(place + offsetof(HandlerFrame, info));
  frame[REG_RDX] = static_cast<greg_t>(place + offsetof(HandlerFrame, frame));
  frame[REG_RAX] = 0;
  frame[REG_EFL] &= ~(kTrapFlag | kDirectionFlag | kResumeFlag);
  frame.machine.fpregs = nullptr;  // the kernel then resets those registers, as for any handler
  set_program_mask(mask);
  return true;
}

void return_from_handler() {
  Frame& frame = *thread().frame;
  const auto* saved = reinterpret_cast<const Frame*>(frame[REG_RSP]);
  if (!readable(saved) && (open_shared_memory(), !readable(saved))) return fail_to_deliver(0);
  // The kernel reads the vector registers from where the program has them.
  frame.flags = saved->flags;
  frame.machine = saved->machine;
  set_alternate_stack(saved->alternate_stack);
  set_program_mask(saved->mask);
}

}  // namespace ahead::run
