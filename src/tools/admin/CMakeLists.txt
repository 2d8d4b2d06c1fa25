ahead_part(admin ahead_backup ahead_cli ahead_control ahead_supervisor ahead_transfer)
add_executable(ahead-admin main.cc)
target_link_libraries(ahead-admin ahead_admin)
