ahead_part(cli ahead_supervisor)
# Loading shared libraries would cost every `ahead run` more than the rest of its start.
add_executable(ahead main.cc)
target_link_libraries(ahead ahead_cli)
add_dependencies(ahead ahead-runtime)
target_link_options(ahead PRIVATE -static-libstdc++ -static-libgcc)
