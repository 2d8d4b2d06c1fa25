cmake_minimum_required(VERSION 3.25)
project(aheadfs VERSION 0.2.0 LANGUAGES C CXX ASM)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(OPTIMISATION -O2 CACHE STRING "")
add_compile_options(${OPTIMISATION} -g1 -Wall -Wextra -Wno-missing-field-initializers)
include_directories(src)
include(cmake/parts.cmake)

# Each of these folders is a library or a program. tools/check-layout says which may include which.
set(folders
    base base/config
    fs fs/content
    wire/protocol wire/content wire/local wire/trust wire/net
    server/log server/store server server/cluster/peers server/cluster/etcd server/cluster server/volumes
    client/cache client/office client client/fuse
    run/state run/runtime run/supervisor
    tools/transfer tools/admin tools/cli tools/lab)
foreach(folder ${folders})
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(tests/fuzz)
add_subdirectory(tests/sim)
add_subdirectory(tests/hostile)
