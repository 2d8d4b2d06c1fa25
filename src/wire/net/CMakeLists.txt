find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
ahead_part(net ahead_trust OpenSSL::SSL PkgConfig::zstd)

# Left to itself, Asio 1.22 chooses its allocator by the order of #includes, so that one file frees
# with free() what another took from new.
target_compile_definitions(ahead_net PUBLIC ASIO_HAS_STD_ALIGNED_ALLOC ASIO_SEPARATE_COMPILATION)
