# Tests that speak the protocol to a lab's servers directly, as a hostile user could. They are built
# with the unit tests, and tests/system/security/test_hostile.py runs them.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(hostile_test EXCLUDE_FROM_ALL ${sources})
target_include_directories(hostile_test PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(hostile_test ahead_net ahead_wire_content ahead_office GTest::gmock GTest::gtest_main)
set_target_properties(hostile_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
add_dependencies(unit_tests hostile_test)

# bench/attacks.py times what this one does to a bystander.
add_executable(attacker attacker/main.cc raw_client.cc)
target_include_directories(attacker PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(attacker ahead_net ahead_wire_content GTest::gtest)
set_target_properties(attacker PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
