# See docs/internals/simulator.md. They are built with the unit tests, and are no part of any package.
# Sanitizers cannot follow stacks that are copied.
if(CMAKE_CXX_FLAGS MATCHES "sanitize")
  return()
endif()

# What several simulators share is compiled once.
function(ahead_simulated_part name)
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${ARGN})
  target_include_directories(${name} PRIVATE ${CMAKE_SOURCE_DIR}/tests)
  target_link_libraries(${name} ahead_client ahead_server)
  set(shared_sources ${shared_sources} ${ARGN} PARENT_SCOPE)
endfunction()

ahead_simulated_part(sim_servers servers/consensus.cc servers/model.cc servers/server.cc)
ahead_simulated_part(sim_network volumes/network.cc)
ahead_simulated_part(sim_office dates/office.cc)

function(ahead_simulator name)
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} ${name}/*.cc)
  list(REMOVE_ITEM sources ${shared_sources})
  add_executable(simulate-${name} EXCLUDE_FROM_ALL main.cc world.cc ${sources} ${ARGN})
  target_include_directories(simulate-${name} PRIVATE ${CMAKE_SOURCE_DIR}/tests)
  set_target_properties(simulate-${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  add_dependencies(unit_tests simulate-${name})
endfunction()

ahead_simulator(servers)
target_link_libraries(simulate-servers sim_servers)
# Each seed's process is forked, which is slower the more libraries are loaded.
target_link_options(simulate-servers PRIVATE LINKER:--as-needed)

ahead_simulator(volumes)
target_link_libraries(simulate-volumes sim_network sim_servers)
target_link_options(simulate-volumes PRIVATE LINKER:--as-needed)

ahead_simulator(snapshots)
target_link_libraries(simulate-snapshots sim_servers)
target_link_options(simulate-snapshots PRIVATE LINKER:--as-needed)

ahead_simulator(dates)
target_link_libraries(simulate-dates sim_office sim_network sim_servers)
target_link_options(simulate-dates PRIVATE LINKER:--as-needed)

ahead_simulator(warnings)
target_link_libraries(simulate-warnings sim_office sim_network sim_servers)
target_link_options(simulate-warnings PRIVATE LINKER:--as-needed)

ahead_simulator(claims)
target_link_libraries(simulate-claims ahead_base)

ahead_simulator(stamps)
target_link_libraries(simulate-stamps ahead_client ahead_server)
target_link_options(simulate-stamps PRIVATE LINKER:--as-needed)

ahead_simulator(packs)
target_link_libraries(simulate-packs ahead_cluster)
target_link_options(simulate-packs PRIVATE LINKER:--as-needed)

# All of src/run is compiled again, over the simulated kernel. job/seams.cc stands in for the
# runtime's own libc and assertions, for the view of the cache, and for the probe of the kernel.
set(src ${CMAKE_SOURCE_DIR}/src)
file(GLOB_RECURSE real CONFIGURE_DEPENDS ${src}/run/*.cc ${src}/run/*.S ${src}/wire/local/*.cc)
list(FILTER real EXCLUDE REGEX "/(arch/libc|kernel/check|kernel/store_hooks|start/kernel_needs|local/cache_view)\\.cc$")
ahead_simulator(job ${real})
# The runtime's entry point gives way to the simulator's.
target_compile_definitions(simulate-job PRIVATE
    AHEAD_SIMULATED_KERNEL $<$<COMPILE_LANGUAGE:ASM>:_start=unused_start>)
target_link_libraries(simulate-job ahead_protocol)
target_link_options(simulate-job PRIVATE -no-pie)
