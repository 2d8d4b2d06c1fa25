# toml++ is used as headers alone, since Debian has no static library of it for the portable client.
ahead_part(config ahead_base)
target_compile_definitions(ahead_config PRIVATE AHEAD_VERSION="${PROJECT_VERSION}")

set(commit ${CMAKE_CURRENT_BINARY_DIR}/commit.cc)
add_custom_target(note_commit BYPRODUCTS ${commit}
  COMMAND ${CMAKE_COMMAND} -DSOURCE=${CMAKE_SOURCE_DIR} -DOUTPUT=${commit} -P ${CMAKE_SOURCE_DIR}/cmake/commit.cmake)
target_sources(ahead_config PRIVATE ${commit})
