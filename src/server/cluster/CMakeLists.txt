ahead_part(cluster ahead_etcd ahead_peers ahead_server xxhash)
target_compile_definitions(cluster_test PRIVATE FROZEN_LAYOUTS="${CMAKE_SOURCE_DIR}/tests/unit/cluster/frozen_layouts.txt")
