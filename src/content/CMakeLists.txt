find_package(OpenSSL REQUIRED)
ahead_part(content ahead_protocol OpenSSL::Crypto)
