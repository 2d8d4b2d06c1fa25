cmake_minimum_required(VERSION 3.25)
project(aheadfs VERSION 0.4.0 LANGUAGES C CXX ASM)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(OPTIMISATION -O2 CACHE STRING "")
add_compile_options(${OPTIMISATION} -g1 -Wall -Wextra -Wno-missing-field-initializers)
include_directories(src)
include(cmake/parts.cmake)

# Off by default, since the tests need a server. Turn it on to build a client on a machine that has
# neither RocksDB nor gRPC. See journal/client-for-rhel.md.
option(SHAKE "Make the programs stall at random. Only for finding races: see journal/chance-failures.md" OFF)
option(CLIENT_ONLY "Build only the client's programs and the administrator's commands" OFF)

# Each of these folders is a library or a program. tools/check-layout says which may include which.
set(client_folders
    base base/config
    fs fs/content
    wire/protocol wire/content wire/local wire/trust wire/net
    server/cluster/peers
    client/cache client/office client client/fuse
    run/state run/runtime run/supervisor
    tools/transfer tools/control tools/backup tools/cli tools/admin)
set(other_folders
    server/log server/store server server/cluster/etcd server/cluster server/volumes
    tools/lab)
foreach(folder ${client_folders})
  add_subdirectory(src/${folder})
endforeach()
if(NOT CMAKE_CXX_FLAGS MATCHES "sanitize" AND NOT SHAKE)
  add_subdirectory(packaging/portable)
endif()
if(CLIENT_ONLY)
  return()
endif()

foreach(folder ${other_folders})
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(tests/fuzz)
add_subdirectory(tests/sim)
add_subdirectory(tests/hostile)
include(tests/shake/shake.cmake)
