if(NOT SHAKE)
  # Never built, but clang-tidy needs to be told how these are compiled.
  file(GLOB sources ${CMAKE_CURRENT_LIST_DIR}/*.cc)
  add_library(stalls OBJECT EXCLUDE_FROM_ALL ${sources})
  return()
endif()

# Only the links differ, so the objects of an ordinary build come from the compiler's cache.
target_sources(ahead-runtime PRIVATE ${CMAKE_CURRENT_LIST_DIR}/calls.cc)
target_link_options(ahead-runtime PRIVATE LINKER:--wrap=handle_trap,--wrap=handle_fast_call)
foreach(program ahead ahead-client ahead-server)
  target_sources(${program} PRIVATE ${CMAKE_CURRENT_LIST_DIR}/wakeups.cc)
  target_link_options(${program} PRIVATE LINKER:--wrap=epoll_wait,--wrap=ppoll)
endforeach()
foreach(program ahead-client ahead-server)
  target_sources(${program} PRIVATE ${CMAKE_CURRENT_LIST_DIR}/threads.cc)
  target_link_options(${program} PRIVATE
    LINKER:--wrap=pthread_mutex_unlock,--wrap=pthread_cond_clockwait,--wrap=nanosleep
    LINKER:--wrap=_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE)
endforeach()
