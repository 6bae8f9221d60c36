// Preloaded into a node, to make its disk and its network fail on request. $FAULT_SHIM_DIR holds the switches:
//
//   full, unsyncable   A symbolic link to a directory. Writes, or syncs, of files below it fail.
//   partition          While it exists, so may files named PID-PORT: that process cannot reach that port.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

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
    char path[PATH_MAX], name[32];
    if (address->sa_family != AF_INET) return 0;
    snprintf(name, sizeof name, "%d-%d", getpid(), ntohs(((const struct sockaddr_in *)address)->sin_port));
    return !access(switch_path(path, name), F_OK);
}

static int send_error(int fd) {
    char path[PATH_MAX];
    struct sockaddr_storage peer;
    socklen_t length = sizeof peer;
    if (access(switch_path(path, "partition"), F_OK) || getpeername(fd, (struct sockaddr *)&peer, &length)) return 0;
    return is_cut((struct sockaddr *)&peer) ? EHOSTUNREACH : 0;
}

static int write_error(int fd) { return is_below("full", fd) ? ENOSPC : send_error(fd); }
static int sync_error(int fd) { return is_below("unsyncable", fd) ? EIO : 0; }

#define INTERCEPT(type, name, parameters, arguments, error)  \
    type name parameters {                                   \
        static type(*real) parameters;                       \
        if (!real) real = dlsym(RTLD_NEXT, #name);           \
        int code = error;                                    \
        return code ? (errno = code, -1) : real arguments;   \
    }

INTERCEPT(ssize_t, write, (int fd, const void *data, size_t size), (fd, data, size), write_error(fd))
INTERCEPT(ssize_t, writev, (int fd, const struct iovec *parts, int count), (fd, parts, count), write_error(fd))
INTERCEPT(ssize_t, pwrite64, (int fd, const void *data, size_t size, off64_t at), (fd, data, size, at), write_error(fd))
INTERCEPT(ssize_t, send, (int fd, const void *data, size_t size, int flags), (fd, data, size, flags), send_error(fd))
INTERCEPT(int, fsync, (int fd), (fd), sync_error(fd))
INTERCEPT(int, fdatasync, (int fd), (fd), sync_error(fd))
INTERCEPT(int, connect, (int fd, __CONST_SOCKADDR_ARG to, socklen_t size), (fd, to, size),
          is_cut(to.__sockaddr__) ? EHOSTUNREACH : 0)
