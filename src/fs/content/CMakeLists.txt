find_package(OpenSSL REQUIRED)
ahead_part(content ahead_base ahead_fs OpenSSL::Crypto)
