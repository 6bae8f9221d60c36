// Preloaded into a node, to make its disk, network and clock fail on request. $FAULT_SHIM_DIR holds the switches:
//
//   full, unsyncable   A symbolic link to a directory. Writes, or syncs, of files below it fail.
//   hung               The same, but syncs wait while it exists.
//   hung-reads         The same, but for reads at an offset that go through libc.
//   endless            The same, but only writes of the compaction thread wait. It says so on standard error.
//   slow-copies        While it exists, each connection that carries a copy sends 500 kB a second.
//   partition          While it exists, so may files named PID-IP:PORT: that process cannot reach that address.
//   clock-PID          A symbolic link to a number. That process's wall clock is ahead by so many seconds.
//
// Host names that end in `.test` are resolved by the symbolic links in $FAULT_SHIM_HOSTS, each to an IP address.
//
// It also notes where each file's unsynced writes begin, in the extended attribute `user.unsynced`.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netdb.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

#define UNSYNCED "user.unsynced"
#define AT_CURSOR -1

static const char *switch_path(char path[PATH_MAX], const char *name) {
    snprintf(path, PATH_MAX, "%s/%s", getenv("FAULT_SHIM_DIR"), name);
    return path;
}

static int is_below(const char *name, int fd) {
    char path[PATH_MAX], directory[PATH_MAX], file[PATH_MAX];
    ssize_t length = readlink(switch_path(path, name), directory, PATH_MAX);
    if (length <= 0) return 0;
    snprintf(path, PATH_MAX, "/proc/self/fd/%d", fd);
    return readlink(path, file, PATH_MAX) > length && !memcmp(file, directory, length) && file[length] == '/';
}

static int is_cut(const struct sockaddr *address) {
    char path[PATH_MAX], name[48], ip[INET_ADDRSTRLEN];
    if (address->sa_family != AF_INET) return 0;
    const struct sockaddr_in *to = (const struct sockaddr_in *)address;
    inet_ntop(AF_INET, &to->sin_addr, ip, sizeof ip);
    snprintf(name, sizeof name, "%d-%s:%d", getpid(), ip, ntohs(to->sin_port));
    return !access(switch_path(path, name), F_OK);
}

static void pace_copy(int fd) {
    char path[PATH_MAX], thread[16];
    if (prctl(PR_GET_NAME, thread) || strcmp(thread, "copies")) return;
    unsigned rate = access(switch_path(path, "slow-copies"), F_OK) ? UINT_MAX : 500000;
    setsockopt(fd, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
}

static int send_error(int fd) {
    char path[PATH_MAX];
    struct sockaddr_storage peer;
    socklen_t length = sizeof peer;
    pace_copy(fd);
    if (access(switch_path(path, "partition"), F_OK) || getpeername(fd, (struct sockaddr *)&peer, &length)) return 0;
    return is_cut((struct sockaddr *)&peer) ? EHOSTUNREACH : 0;
}

static void hold_merge(int fd) {
    char thread[16];
    if (prctl(PR_GET_NAME, thread) || strcmp(thread, "compact") || !is_below("endless", fd)) return;
    dprintf(STDERR_FILENO, "a merge is being held\n");
    while (is_below("endless", fd)) usleep(10000);
}

static int write_error(int fd, int64_t at) {
    struct stat file;
    if (fstat(fd, &file) || !S_ISREG(file.st_mode)) return send_error(fd);
    if (is_below("full", fd)) return ENOSPC;
    hold_merge(fd);
    if (at == AT_CURSOR) at = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
    fsetxattr(fd, UNSYNCED, &at, sizeof at, XATTR_CREATE);
    return 0;
}

static int sync_error(int fd) {
    while (is_below("hung", fd)) usleep(10000);
    if (is_below("unsyncable", fd)) return EIO;
    fremovexattr(fd, UNSYNCED);
    return 0;
}

static int read_error(int fd) {
    while (is_below("hung-reads", fd)) usleep(10000);
    return 0;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME) {
        char path[PATH_MAX], name[32], seconds[32] = "";
        snprintf(name, sizeof name, "clock-%d", getpid());
        if (readlink(switch_path(path, name), seconds, sizeof seconds - 1) > 0) now->tv_sec += atol(seconds);
    }
    return result;
}

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    static int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **);
    if (!real) real = dlsym(RTLD_NEXT, "getaddrinfo");
    const char *domain = host ? strrchr(host, '.') : NULL;
    if (!domain || strcmp(domain, ".test")) return real(host, service, hints, found);
    char path[PATH_MAX], ip[INET_ADDRSTRLEN] = "";
    snprintf(path, PATH_MAX, "%s/%s", getenv("FAULT_SHIM_HOSTS"), host);
    return readlink(path, ip, sizeof ip - 1) > 0 ? real(ip, service, hints, found) : EAI_NONAME;
}

#define INTERCEPT(type, name, parameters, arguments, error)  \
    type name parameters {                                   \
        static type(*real) parameters;                       \
        if (!real) real = dlsym(RTLD_NEXT, #name);           \
        int code = error;                                    \
        return code ? (errno = code, -1) : real arguments;   \
    }

INTERCEPT(ssize_t, write, (int fd, const void *data, size_t size), (fd, data, size), write_error(fd, AT_CURSOR))
INTERCEPT(ssize_t, writev, (int fd, const struct iovec *parts, int count), (fd, parts, count),
          write_error(fd, AT_CURSOR))
INTERCEPT(ssize_t, pwrite64, (int fd, const void *data, size_t size, off64_t at), (fd, data, size, at),
          write_error(fd, at))
INTERCEPT(ssize_t, pread64, (int fd, void *data, size_t size, off64_t at), (fd, data, size, at), read_error(fd))
INTERCEPT(ssize_t, send, (int fd, const void *data, size_t size, int flags), (fd, data, size, flags), send_error(fd))
INTERCEPT(int, fsync, (int fd), (fd), sync_error(fd))
INTERCEPT(int, fdatasync, (int fd), (fd), sync_error(fd))
INTERCEPT(int, connect, (int fd, __CONST_SOCKADDR_ARG to, socklen_t size), (fd, to, size),
          is_cut(to.__sockaddr__) ? EHOSTUNREACH : 0)
