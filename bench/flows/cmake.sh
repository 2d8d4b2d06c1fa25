# CMake and Ninja, with CTest
create() {
  c_project 120
  echo 'cmake_minimum_required(VERSION 3.20)
    project(app C)
    include(CheckSymbolExists)
    check_symbol_exists(strtol stdlib.h HAVE_STRTOL)
    file(GLOB sources src/*.c)
    add_executable(app ${sources})
    enable_testing()
    add_test(NAME runs COMMAND app)' >CMakeLists.txt
}
edit() { edit_c_project "$1"; }
work() { cmake -B out -G Ninja -DCMAKE_BUILD_TYPE=Release; cmake --build out; ctest --test-dir out; }
check() { out/app; }
