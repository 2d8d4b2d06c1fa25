find_package(tomlplusplus REQUIRED)
ahead_part(config ahead_base tomlplusplus::tomlplusplus)
target_compile_definitions(ahead_config PRIVATE AHEAD_VERSION="${PROJECT_VERSION}")
