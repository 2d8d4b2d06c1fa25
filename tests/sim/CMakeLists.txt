# See docs/simulator.md. They are built with the unit tests, and are no part of any package.
# Sanitizers cannot follow stacks that are copied.
if(CMAKE_CXX_FLAGS MATCHES "sanitize")
  return()
endif()

function(ahead_simulator name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cc)
  add_executable(simulate-${name} EXCLUDE_FROM_ALL main.cc world.cc ${sources} ${ARGN})
  target_include_directories(simulate-${name} PRIVATE ${CMAKE_SOURCE_DIR}/tests)
  set_target_properties(simulate-${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  add_dependencies(unit_tests simulate-${name})
endfunction()

ahead_simulator(servers)
target_link_libraries(simulate-servers ahead_client ahead_server)
# Each seed's process is forked, which is slower the more libraries are loaded.
target_link_options(simulate-servers PRIVATE LINKER:--as-needed)

# The runtime and the supervisor are compiled again, over the simulated kernel.
set(src ${CMAKE_SOURCE_DIR}/src/run)
file(GLOB real CONFIGURE_DEPENDS ${src}/state/*.cc ${src}/runtime/*/*.cc ${src}/supervisor/batches/*.cc)
list(FILTER real EXCLUDE REGEX "/runtime/(arch/|kernel/check\\.cc|loader/|checkpoint/(zygote|kernel_state|restart))")
foreach(part account record_rules output/releaser undo/checkpoints undo/zygotes undo/rollback)
  list(APPEND real ${src}/supervisor/${part}.cc)
endforeach()
ahead_simulator(job ${real})
target_compile_definitions(simulate-job PRIVATE AHEAD_SIMULATED_KERNEL)
target_link_libraries(simulate-job ahead_protocol)
# Loading programs, signals and threads are left out, and with them the runtime's assembly.
target_link_options(simulate-job PRIVATE
    -no-pie LINKER:--unresolved-symbols=ignore-all
    LINKER:--wrap=kill,--wrap=_ZN5ahead3run10unlock_jobEv
    LINKER:--wrap=_ZN5ahead3run11merge_writeERNS0_7ProcessERKNS_2fs8MutationEPNS0_11DescriptionE
    LINKER:--wrap=_ZN5ahead3run16dead_temporariesERKNS0_10BatchRangeERKSt6vectorINS0_11JournalStepESaIS5_EE
    LINKER:--wrap=_ZN5ahead3run4Heap8allocateEm,--wrap=_ZN5ahead3run4Heap4freeEPvm)
