find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
ahead_part(net ahead_base ahead_files OpenSSL::SSL PkgConfig::zstd)
