ahead_part(lab ahead_config ahead_net ahead_peers ahead_client)
add_executable(ahead-lab main.cc)
target_link_libraries(ahead-lab ahead_lab)
