ahead_part(admin ahead_client ahead_config ahead_local ahead_net ahead_peers ahead_protocol ahead_supervisor ahead_transfer)
add_executable(ahead-admin main.cc)
target_link_libraries(ahead-admin ahead_admin)
