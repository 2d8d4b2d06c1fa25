# The runtime shares a process with a program that knows nothing of it, so it has no libc, leaves the
# vector registers alone, and lives at an address of its own. Sanitizer flags are kept from it.
string(REGEX REPLACE "-f(no-)?sanitize[^ ]*" "" CMAKE_CXX_FLAGS "${CMAKE_CXX_FLAGS}")
string(REGEX REPLACE "-f(no-)?sanitize[^ ]*" "" CMAKE_EXE_LINKER_FLAGS "${CMAKE_EXE_LINKER_FLAGS}")
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.S ../state/*.cc)
list(FILTER sources EXCLUDE REGEX "/dependents\\.cc$") # The supervisor's alone; it allocates.
file(GLOB rules CONFIGURE_DEPENDS ../../fs/*.cc)
add_executable(ahead-runtime ${sources} ${rules} ../../wire/local/cache_view.cc)
set(freestanding
    -g -fPIE -fvisibility=hidden -fno-stack-protector -fcf-protection=none -mgeneral-regs-only
    -fno-sanitize=all -U_FORTIFY_SOURCE -fmacro-prefix-map=${CMAKE_SOURCE_DIR}/=
    $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-rtti -fno-threadsafe-statics -flto=auto>)
target_compile_options(ahead-runtime PRIVATE ${freestanding})
set_source_files_properties(arch/libc.cc PROPERTIES COMPILE_OPTIONS "-fno-lto;-ffreestanding")
target_link_options(ahead-runtime PRIVATE
    -Werror=frame-larger-than=61440 # less than STACK_GUARD_BYTES
    -O2 -flto=auto -fPIE -fno-sanitize=all -nostdlib -static -fuse-ld=bfd
    LINKER:-Ttext-segment=0x550400000000,--no-relax,--gc-sections
    LINKER:-z,noseparate-code,-z,norelro,-z,noexecstack)
target_link_libraries(ahead-runtime gcc)
