// The bodies of Asio's functions, compiled once instead of in every file that uses them.
#include <asio/impl/src.hpp>
