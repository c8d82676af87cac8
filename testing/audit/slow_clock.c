// Preloaded into a reader, this makes its monotonic clock run at a quarter of the true rate.
// faketime cannot: it leaves alone the deadlines that Rust gives to futex.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <time.h>

enum { SLOWER = 4, BILLION = 1000000000 };

static long nanoseconds(const struct timespec *time) { return time->tv_sec * BILLION + time->tv_nsec; }

static struct timespec timespec(long nanoseconds) { return (struct timespec){nanoseconds / BILLION, nanoseconds % BILLION}; }

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_MONOTONIC) *time = timespec(nanoseconds(time) / SLOWER);
  return result;
}

long syscall(long number, long a, long b, long c, long d, long e, long f) {
  static long (*real)(long, ...);
  if (!real) real = dlsym(RTLD_NEXT, "syscall");
  struct timespec deadline;
  if (number == SYS_futex && d && (b & ~FUTEX_PRIVATE_FLAG & 0xffff) == FUTEX_WAIT_BITSET) {
    deadline = timespec(nanoseconds((struct timespec *)d) * SLOWER);
    d = (long)&deadline;
  }
  return real(number, a, b, c, d, e, f);
}
