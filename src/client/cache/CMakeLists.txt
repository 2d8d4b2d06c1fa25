pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
ahead_part(cache ahead_wire_content ahead_local PkgConfig::xxhash)
