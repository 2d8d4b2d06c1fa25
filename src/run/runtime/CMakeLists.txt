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
    LINKER:-z,max-page-size=0x200000 # the code has a huge page to itself: see loader/start.cc
    LINKER:-T,${CMAKE_CURRENT_SOURCE_DIR}/layout.ld
    LINKER:-z,noseparate-code,-z,norelro,-z,noexecstack)
target_link_libraries(ahead-runtime gcc)

# Every store calls kernel/store_hooks.cc first. GCC puts the calls in as it links, and so not into
# what was compiled without -flto.
set(stores_only instrument-reads=0 instrumentation-with-call-threshold=0 stack=0 globals=0)
list(TRANSFORM stores_only PREPEND --param=asan-)
target_compile_options(ahead-runtime PRIVATE ${stores_only})
target_link_options(ahead-runtime PRIVATE
    -fsanitize=kernel-address ${stores_only} LINKER:--wrap=memcpy,--wrap=memmove,--wrap=memset)
set_source_files_properties(kernel/store_hooks.cc PROPERTIES COMPILE_OPTIONS -fno-lto)

# Unit tests of the parts that stand alone. The rest runs in the simulator: docs/internals/simulator.md.
file(GLOB tests CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/tests/unit/runtime/*.cc)
add_executable(runtime_test EXCLUDE_FROM_ALL ${tests} arch/sites.cc)
add_library(renamed_libc OBJECT EXCLUDE_FROM_ALL arch/libc.cc)
foreach(function memcpy memmove memset memcmp memchr strlen __throw_out_of_range_fmt)
  target_compile_definitions(renamed_libc PRIVATE ${function}=own_${function})
endforeach()
target_link_libraries(runtime_test renamed_libc GTest::gtest_main)
set_target_properties(runtime_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
add_dependencies(unit_tests runtime_test)
