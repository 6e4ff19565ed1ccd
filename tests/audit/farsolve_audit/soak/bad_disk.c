// Preloaded into a node. While the file $DEAD_WHILE exists, every read, write and sync under $DISKS fails.
// With $IGNORE_SYNCS, writes stay in the page cache: a planted bug, for a power cut to find.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int dead(int file) {
  const char* flag = getenv("DEAD_WHILE");
  const char* disks = getenv("DISKS");
  char link[64], path[4096] = "";
  if (!flag || !disks || access(flag, F_OK) != 0) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, disks, strlen(disks)) != 0) return 0;
  errno = EIO;
  return 1;
}

static int sync_by(long call, int file) {
  if (dead(file)) return -1;
  return getenv("IGNORE_SYNCS") ? 0 : (int)syscall(call, file);
}

ssize_t pread(int file, void* to, size_t size, off_t at) {
  return dead(file) ? -1 : syscall(SYS_pread64, file, to, size, at);
}

ssize_t pwrite(int file, const void* from, size_t size, off_t at) {
  if (getenv("IGNORE_SYNCS")) fcntl(file, F_SETFL, fcntl(file, F_GETFL) & ~O_DIRECT);
  return dead(file) ? -1 : syscall(SYS_pwrite64, file, from, size, at);
}

int fsync(int file) { return sync_by(SYS_fsync, file); }

int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
