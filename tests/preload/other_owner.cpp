// Preloaded into a command, makes its own files seem another user's, as NFS does with root_squash.
#include <unistd.h>

extern "C" uid_t geteuid() noexcept { return getuid() + 1; }
