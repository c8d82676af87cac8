/* Preloaded into a server: every sync takes as many milliseconds longer as the file named by SYNC_MS_FILE says, if it exists. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_slowly(long call, int file) {
    FILE *setting = fopen(getenv("SYNC_MS_FILE"), "re");
    unsigned milliseconds;
    if (setting) {
        if (fscanf(setting, "%u", &milliseconds) == 1) usleep(milliseconds * 1000);
        fclose(setting);
    }
    return (int)syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }
int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
