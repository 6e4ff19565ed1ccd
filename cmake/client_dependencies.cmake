# What libfarsolve.so and farsolve-hdf5 need. clients/python/build-packages.txt has Debian's names for it.
find_package(Boost REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(hdf5 REQUIRED IMPORTED_TARGET hdf5-serial matio libzip zlib)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
find_library(ipsec_mb IPSec_MB)  # it exists only for x86-64, and only makes TLS faster
