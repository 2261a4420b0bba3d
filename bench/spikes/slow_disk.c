// Preloaded into a node, it delays each sync by the microseconds that the file $SLOW_DISK holds as an int.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int *delay;

__attribute__((constructor)) static void open_knob(void) {
  delay = mmap(0, sizeof *delay, PROT_READ, MAP_SHARED, open(getenv("SLOW_DISK"), O_RDONLY), 0);
}

static int delayed(long call, int file) {
  if (*delay) usleep(*delay);
  return syscall(call, file);
}

int fsync(int file) { return delayed(SYS_fsync, file); }
int fdatasync(int file) { return delayed(SYS_fdatasync, file); }
