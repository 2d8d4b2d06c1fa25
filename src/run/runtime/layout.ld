/* Added to the linker's own script. The runtime is never relocated, so its tables of pointers can
   lie with its code, which spares each process a mapping and two faults. */
SECTIONS {
  .data.rel.ro (READONLY) : { *(.data.rel.ro*) *(.got) *(.got.plt) }
  .dynamic (READONLY) : { KEEP(*(.dynamic)) }
} INSERT AFTER .rodata;

/* The seccomp filter would trap the system calls of any code beyond this: see syscalls/filter.cc. */
ASSERT(SIZEOF(.text) < 0x1f0000, "the runtime's code must fit in one huge page")
