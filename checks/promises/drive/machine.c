// Preloaded into a node, this gives it a wrong wall clock or a failing sync, on the orders of
// the file that PROMISES_MACHINE names. Python cannot reach into another process to do that.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile struct { int64_t clock_offset_s, syncs_fail; } *orders;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void attach(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    int file = open(getenv("PROMISES_MACHINE"), O_RDONLY);
    orders = mmap(NULL, sizeof *orders, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!orders) return syscall(SYS_clock_gettime, clock, now);
    int status = real_clock_gettime(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += orders->clock_offset_s;
    return status;
}

static int sync_or_fail(long call, int file) {
    if (orders && orders->syncs_fail) return errno = EIO, -1;
    return syscall(call, file);
}

int fsync(int file) { return sync_or_fail(SYS_fsync, file); }
int fdatasync(int file) { return sync_or_fail(SYS_fdatasync, file); }
