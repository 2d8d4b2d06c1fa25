/* Added to the linker's own script. The runtime is never relocated, so its tables of pointers can
   lie with its code, which spares each process a mapping and two faults. */
SECTIONS {
  .data.rel.ro (READONLY) : { *(.data.rel.ro*) *(.got) *(.got.plt) }
  .dynamic (READONLY) : { KEEP(*(.dynamic)) }
} INSERT AFTER .rodata;
