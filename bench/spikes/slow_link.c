// Joins the tun devices "near" and "far". It delays each packet by the microseconds that the file argv[1] holds as an int.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define ROOM 65536

static struct packet { long due; int to, size; char *bytes; } queue[ROOM];

static long micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int open_tun(const char *name) {
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strcpy(request.ifr_name, name);
  int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(device, TUNSETIFF, &request)) {
    perror(name);
    exit(1);
  }
  return device;
}

int main(int argc, char **argv) {
  static char buffer[65536];
  volatile int *delay = mmap(0, sizeof *delay, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
  struct pollfd ends[2] = {{open_tun("near"), POLLIN}, {open_tun("far"), POLLIN}};
  puts("up");
  fflush(stdout);
  for (unsigned head = 0, tail = 0;;) {
    long wait = head == tail ? 1000000 : queue[head % ROOM].due - micros();
    if (wait < 0) wait = 0;
    ppoll(ends, 2, &(struct timespec){wait / 1000000, wait % 1000000 * 1000}, 0);
    for (int end = 0, size; end < 2; end++) {
      while (ends[end].revents && tail - head < ROOM && (size = read(ends[end].fd, buffer, sizeof buffer)) > 0) {
        queue[tail++ % ROOM] = (struct packet){micros() + *delay, ends[1 - end].fd, size, memcpy(malloc(size), buffer, size)};
      }
    }
    for (; head != tail && queue[head % ROOM].due <= micros(); head++) {
      struct packet *next = &queue[head % ROOM];
      write(next->to, next->bytes, next->size);
      free(next->bytes);
    }
  }
}
