# Loading shared libraries would cost every `ahead run` more than the rest of its start.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(ahead ${sources})
target_link_libraries(ahead ahead_supervisor)
add_dependencies(ahead ahead-runtime)
target_link_options(ahead PRIVATE -static-libstdc++ -static-libgcc)
