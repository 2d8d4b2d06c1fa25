pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
ahead_part(fuse ahead_client ahead_config ahead_local PkgConfig::xxhash PkgConfig::fuse3)
target_compile_definitions(ahead_fuse PUBLIC FUSE_USE_VERSION=312)

add_executable(ahead-client program/main.cc)
target_link_libraries(ahead-client ahead_fuse)
# The C library gives a large batch's memory back at once, and then takes a fault for each page.
if(NOT CMAKE_CXX_FLAGS MATCHES "sanitize")
  target_link_libraries(ahead-client jemalloc)
endif()
