/* A library for LD_PRELOAD. It adds the target of the symbolic link $CLOCK_OFFSET_LINK, in seconds, to CLOCK_REALTIME. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    char text[32] = {0};
    int status = syscall(SYS_clock_gettime, clock_id, time);
    if (clock_id == CLOCK_REALTIME && readlink(getenv("CLOCK_OFFSET_LINK"), text, sizeof text - 1) > 0)
        time->tv_sec += atol(text);
    return status;
}
