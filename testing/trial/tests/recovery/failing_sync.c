/* Preloaded into a server: every sync fails for as long as the file named by FAILING_SYNC exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_fail(long call, int file) {
    if (access(getenv("FAILING_SYNC"), F_OK) != 0) return (int)syscall(call, file);
    errno = EIO;
    return -1;
}

int fsync(int file) { return sync_or_fail(SYS_fsync, file); }
int fdatasync(int file) { return sync_or_fail(SYS_fdatasync, file); }
