# Links the client's programs a second time, into build/portable, for any Linux with glibc 2.28 or later.
# They carry their other libraries. glibc stays shared, so that users and hosts are looked up as the machine says.
set(stubs ${CMAKE_CURRENT_BINARY_DIR}/glibc)
add_custom_command(OUTPUT ${stubs}/libc.so DEPENDS make-glibc-stubs
                   COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/make-glibc-stubs ${CMAKE_C_COMPILER} ${stubs})
add_library(newer_glibc OBJECT newer_glibc.c ${stubs}/libc.so)
set_target_properties(newer_glibc PROPERTIES C_VISIBILITY_PRESET hidden)

get_property(parts GLOBAL PROPERTY parts) # so far only the client's
list(TRANSFORM parts REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE archives)
set(carried fuse3 ssl crypto zstd xxhash
    absl_hash absl_city absl_low_level_hash absl_raw_hash_set absl_raw_logging_internal absl_throw_delegate)
list(TRANSFORM carried REPLACE ".+" "-l:lib\\0.a")

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/portable)
add_custom_command(OUTPUT ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ahead-runtime DEPENDS ahead-runtime
                   COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:ahead-runtime> ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ahead-runtime)
add_custom_target(portable ALL DEPENDS ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ahead-runtime)

foreach(program ahead ahead-client ahead-admin)
  add_executable(portable-${program} $<TARGET_OBJECTS:${program}> $<TARGET_OBJECTS:newer_glibc>)
  set_target_properties(portable-${program} PROPERTIES OUTPUT_NAME ${program} LINKER_LANGUAGE CXX LINK_DEPENDS "${archives};${stubs}/libc.so")
  target_link_libraries(portable-${program} -Wl,--start-group ${archives} ${carried} -Wl,--end-group)
  # glibc loads the shared libgcc to cancel a thread, and a process cannot have two.
  target_link_options(portable-${program} PRIVATE -s -L${stubs} -static-libstdc++ -shared-libgcc
                      LINKER:--wrap=__libc_start_main,--allow-shlib-undefined,-z,now)
  add_dependencies(portable-${program} ${program} ${parts})
  add_dependencies(portable portable-${program})
endforeach()
target_link_libraries(portable-ahead-client -l:libjemalloc_pic.a)
