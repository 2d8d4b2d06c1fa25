# Each NAME_fuzzer.cc is a libFuzzer program. `./dev fuzz` builds and runs them.
function(ahead_fuzzer name)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzz)
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()
add_custom_target(fuzzers)

ahead_fuzzer(frames ahead_net)
ahead_fuzzer(decoders ahead_peers ahead_store)
ahead_fuzzer(intruder ahead_server)
