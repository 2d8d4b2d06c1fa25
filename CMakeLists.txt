cmake_minimum_required(VERSION 3.25)
project(aheadfs VERSION 0.1.0 LANGUAGES C CXX ASM)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(OPTIMISATION -O2 CACHE STRING "")
add_compile_options(${OPTIMISATION} -g1 -Wall -Wextra -Wno-missing-field-initializers)
include_directories(src)
include(cmake/parts.cmake)

# Each folder depends only on those before it. tools/check-layout holds them to that.
set(folders
    base config files protocol local content trust net
    log store server peers etcd cluster
    cache office client mount transfer
    speculation job runtime supervisor
    admin cli lab)
foreach(folder ${folders})
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(tests/fuzz)
add_subdirectory(tests/simulator)
