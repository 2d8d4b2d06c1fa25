#include "sim/job/memory.h"

#include <asm/prctl.h>
#include <unistd.h>

#include "sim/job/kernel.h"

asm(R"(
  .text
  .globl switch_stacks
switch_stacks:
  .irp register, rbx, rbp, r12, r13, r14, r15
  push %\register
  .endr
  mov %rsp, (%rdi)
  mov %rsi, %rsp
  .irp register, r15, r14, r13, r12, rbp, rbx
  pop %\register
  .endr
  ret
)");

namespace ahead::sim {
namespace {

// The descriptors come last in a Program, and few are used.
struct Memory {
  alignas(64) char stack[256 * kKiB];
  alignas(64) char listing[2 * kKiB];
  alignas(64) char thread[sizeof(Thread)];
  alignas(64) char program[sizeof(Program)];
} memory;

char* end_of_use() { return reinterpret_cast<char*>(&program().descriptors[kFewDescriptors]); }

}  // namespace

void* make_fresh_memory(void (*main)()) {
  auto* first = reinterpret_cast<Thread*>(memory.thread);
  first->self = first;
  first->program = reinterpret_cast<Program*>(memory.program);
  first->program->listing = {.bytes = memory.listing, .capacity = sizeof memory.listing};
  first->program->threads.push(*first);
  expect(::syscall(SYS_arch_prctl, ARCH_SET_GS, first) == 0, "cannot set %gs");

  constexpr int kSavedRegisters = 6;
  auto** top = reinterpret_cast<void**>(std::end(memory.stack));
  top[-2] = reinterpret_cast<void*>(main);
  return top - 2 - kSavedRegisters;
}

std::string save_memory(const void* stack_pointer) {
  return std::string(static_cast<const char*>(stack_pointer),
                     static_cast<const char*>(end_of_use()));
}

void restore_memory(void* stack_pointer, const std::string& saved) {
  saved.copy(static_cast<char*>(stack_pointer), saved.size());
}

}  // namespace ahead::sim
