// Preloaded into a node, this bends what the C library tells it. See mishaps.rs.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

// A file that the test writes to while the node runs.
static volatile struct { int64_t clock_ahead_s, disk_full, sync_fails, write_tears, steady_behind_s, bad_inode; } *mishaps;
static dev_t disk;

#define REAL(name) ({ static typeof(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })
#define FAIL_IF(mishap, fd, error) if (mishaps && mishaps->mishap && is_on_disk(fd)) return errno = error, -1

__attribute__((constructor)) static void begin(void) {
    struct stat file;
    int fd = open(getenv("MISHAPS"), O_RDONLY | O_CLOEXEC);
    if (fd < 0 || fstat(fd, &file) < 0) abort();
    disk = file.st_dev;
    mishaps = mmap(0, sizeof *mishaps, PROT_READ, MAP_SHARED, fd, 0);
}

// Standard error is spared, so that the node can say what has happened.
static int is_on_disk(int fd) {
    struct stat file;
    return fd > 2 && fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && file.st_dev == disk;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = REAL(clock_gettime)(clock, now);
    if (mishaps && clock == CLOCK_REALTIME) now->tv_sec += mishaps->clock_ahead_s;
    if (mishaps && clock == CLOCK_MONOTONIC) now->tv_sec -= mishaps->steady_behind_s;
    return result;
}

int fsync(int fd) {
    FAIL_IF(sync_fails, fd, EIO);
    return REAL(fsync)(fd);
}

int fdatasync(int fd) {
    FAIL_IF(sync_fails, fd, EIO);
    return REAL(fdatasync)(fd);
}

static int is_bad(int fd) {
    struct stat file;
    return mishaps && mishaps->bad_inode && is_on_disk(fd) && fstat(fd, &file) == 0 && file.st_ino == mishaps->bad_inode;
}

ssize_t read(int fd, void *bytes, size_t count) {
    return is_bad(fd) ? (errno = EIO, -1) : REAL(read)(fd, bytes, count);
}

ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    return is_bad(fd) ? (errno = EIO, -1) : REAL(pread64)(fd, bytes, count, at);
}

DIR *opendir(const char *path) {
    struct stat folder;
    int is_bad = mishaps && stat(path, &folder) == 0 && folder.st_dev == disk && folder.st_ino == mishaps->bad_inode;
    return is_bad ? (errno = EIO, NULL) : REAL(opendir)(path);
}

ssize_t write(int fd, const void *bytes, size_t count) {
    FAIL_IF(disk_full, fd, ENOSPC);
    return REAL(write)(fd, bytes, count);
}

// Only the log is written with this.
ssize_t pwrite(int fd, const void *bytes, size_t count, off_t at) {
    FAIL_IF(disk_full, fd, ENOSPC);
    if (mishaps && mishaps->write_tears) {
        REAL(pwrite)(fd, bytes, count / 2, at);
        raise(SIGKILL);
    }
    return REAL(pwrite)(fd, bytes, count, at);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    return pwrite(fd, bytes, count, at);
}
