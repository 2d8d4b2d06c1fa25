find_package(tomlplusplus REQUIRED)
ahead_part(config ahead_base tomlplusplus::tomlplusplus)
