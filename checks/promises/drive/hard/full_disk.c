// Preloaded beside machine.c, this fails every write to a file while the third word of the same orders is set.
// Files can still be made and extended, as on a file system that copies on write.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile struct { int64_t others[2], is_full; } *orders;

__attribute__((constructor)) static void attach(void) {
    int file = open(getenv("PROMISES_MACHINE"), O_RDONLY);
    orders = mmap(NULL, sizeof *orders, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

// The node's own log is spared.
static int has_no_room(int file) {
    struct stat status;
    return orders && orders->is_full && file > 2 && fstat(file, &status) == 0 && S_ISREG(status.st_mode);
}

ssize_t write(int file, const void *bytes, size_t count) {
    if (has_no_room(file)) return errno = ENOSPC, -1;
    return syscall(SYS_write, file, bytes, count);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t at) {
    if (has_no_room(file)) return errno = ENOSPC, -1;
    return syscall(SYS_pwrite64, file, bytes, count, at);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) { return pwrite(file, bytes, count, at); }
