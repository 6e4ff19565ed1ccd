// Preloaded into a node, makes every query for free space fail with EIO.
#include <cerrno>

extern "C" int statvfs(const char*, void*) { return errno = EIO, -1; }
extern "C" int statvfs64(const char*, void*) { return errno = EIO, -1; }
