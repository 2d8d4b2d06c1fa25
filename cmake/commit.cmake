# Run at each build, to write OUTPUT with the commit that SOURCE is at. The file is touched only when
# that changes, so that nothing is linked again without need. A tree without history says so.
execute_process(COMMAND git describe --always --dirty=-modified --exclude=*
                WORKING_DIRECTORY ${SOURCE} OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
if(NOT commit OR NOT EXISTS ${SOURCE}/.git)
  set(commit unknown)
endif()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT "extern const char kAheadCommit[] = \"${commit}\";\n")
