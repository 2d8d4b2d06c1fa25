ahead_part(volumes ahead_cluster)
add_executable(ahead-server main.cc)
target_link_libraries(ahead-server ahead_volumes)
# Most of a server's memory is freed by another thread than took it. Sanitizers bring their own.
if(NOT CMAKE_CXX_FLAGS MATCHES "sanitize")
  target_link_libraries(ahead-server jemalloc)
  # See base/threads.h. Sanitizers have their own pthread_create too.
  target_link_options(ahead-server PRIVATE
      LINKER:--undefined=create_thread_patiently,--defsym=pthread_create=create_thread_patiently)
endif()
