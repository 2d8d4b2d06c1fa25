find_package(OpenSSL 3 REQUIRED)
ahead_part(trust ahead_base ahead_fs OpenSSL::Crypto)
