pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
find_package(absl REQUIRED)
ahead_part(store ahead_log ahead_net ahead_wire_content PkgConfig::rocksdb xxhash absl::flat_hash_map absl::flat_hash_set absl::inlined_vector)
