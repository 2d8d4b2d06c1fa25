ahead_part(lab ahead_config ahead_local ahead_net ahead_peers ahead_client ahead_control)
add_executable(ahead-lab main.cc)
target_link_libraries(ahead-lab ahead_lab)

add_library(ahead-skewed-clock MODULE skewed_clock.c)
set_target_properties(ahead-skewed-clock PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
