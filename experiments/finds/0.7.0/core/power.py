"""Loss of power and failing calls for one disk, from the rig of 0.4.0/power."""
import ctypes, mmap, os, shutil, signal, struct, subprocess
from pathlib import Path

LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { WRITE = 1, SYNC = 2, SYNC_FOLDER = 4, CREATE = 8, RENAME = 16, DELETE = 32 };
static struct { volatile int off, delay, calls, action, value, skip, times, hits; char pattern[480]; pthread_mutex_t lock; } *s;
static char *root, *state, watched[65536];
static int journal;
#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })
static int side(const char *kind, long inode, int flags) {
    char path[600];
    sprintf(path, inode ? "%s/%s/%ld" : "%s/%s", state, kind, inode);
    return syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, 0600);
}
__attribute__((constructor)) static void begin(void) {
    if (!(root = getenv("POWER_ROOT"))) return;
    state = getenv("POWER_STATE");
    int fd = side("shared", 0, O_RDWR);
    s = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
    journal = fcntl(fd = side("journal", 0, O_WRONLY | O_APPEND), F_DUPFD_CLOEXEC, 500);
    close(fd);
}
void make_lock(pthread_mutex_t *lock) {
    pthread_mutexattr_t a;
    pthread_mutexattr_init(&a);
    pthread_mutexattr_setpshared(&a, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&a, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(lock, &a);
}
static int ours(const char *path) { return s && !strncmp(path, root, strlen(root)); }
static int ours_fd(int fd, char *path) {
    if (fd < 0 || fd > 65535 || !watched[fd]) return 0;
    char name[40];
    sprintf(name, "/proc/self/fd/%d", fd);
    int n = readlink(name, path, 599);
    path[n < 0 ? 0 : n] = 0;
    return ours(path);
}
static long leave(long result) { int e = errno; pthread_mutex_unlock(&s->lock); errno = e; return result; }
/* Takes the lock. Returns 0 to go on, 1 to fail and 2 to write short. Without power it never returns. */
static int enter(int call, const char *path) {
    if (pthread_mutex_lock(&s->lock) == EOWNERDEAD) pthread_mutex_consistent(&s->lock);
    if (!s->off && (s->calls & call) && !fnmatch(s->pattern, path, 0) && s->skip-- <= 0 && s->times-- > 0) {
        if (!s->hits++) dprintf(journal, "fault\t%s\t%d\t%d\n", path, call, s->action);
        if (s->action == 0) s->off = 1;
        if (s->action == 1) { kill(getpid(), SIGKILL); for (;;) pause(); }
        if (s->action == 2) { errno = s->value; return 1; }
        if (s->action == 3) return call == WRITE ? 2 : 0;
        if (s->action == 4) { errno = s->value; return call == WRITE && s->hits == 1 ? 2 : 1; }
    }
    if (s->off) { s->off = 2; leave(0); for (;;) pause(); }
    return 0;
}
void switch_off(void *shared) {
    s = shared;
    if (pthread_mutex_lock(&s->lock) == EOWNERDEAD) pthread_mutex_consistent(&s->lock);
    s->off = 2;
    leave(0);
    s = 0;
}
static void keep(const char *path) {
    struct stat st; char to[600];
    if (!lstat(path, &st) && S_ISREG(st.st_mode)) { sprintf(to, "%s/keep/%ld", state, st.st_ino); REAL(link)(path, to); }
}
/* Notes the file's size, and the bytes that are about to be replaced. */
static void remember(int fd, long offset, long length) {
    struct stat st; char name[40];
    fstat(fd, &st);
    long old = offset >= st.st_size ? 0 : offset + length > st.st_size ? st.st_size - offset : length;
    long *record = malloc(32 + old);
    record[0] = st.st_size; record[1] = offset; record[2] = length; record[3] = old;
    sprintf(name, "/proc/self/fd/%d", fd);
    int in = syscall(SYS_openat, AT_FDCWD, name, O_RDONLY), out = side("undo", st.st_ino, O_WRONLY | O_CREAT | O_APPEND);
    if (pread(in, record + 4, old, offset) != old || syscall(SYS_write, out, record, 32 + old) != 32 + old) abort();
    close(in); close(out); free(record);
}
static void settle(int fd) {
    struct stat st; char path[600];
    fstat(fd, &st);
    sprintf(path, "%s/undo/%ld", state, st.st_ino);
    REAL(unlink)(path);
}
int open64(const char *path, int flags, ...) {
    va_list more; va_start(more, flags); int mode = va_arg(more, int); va_end(more);
    struct stat st;
    int mine = ours(path), fd;
    if (mine && (flags & (O_CREAT | O_TRUNC))) {
        if (enter(access(path, F_OK) ? CREATE : 0, path)) return leave(-1);
        int existed = !stat(path, &st);
        if (existed && (flags & O_TRUNC)) { remember(fd = REAL(open64)(path, O_RDONLY), 0, st.st_size); close(fd); }
        fd = REAL(open64)(path, flags, mode);
        if (fd >= 0 && !existed) { fstat(fd, &st); dprintf(journal, "create\t%s\t%ld\n", path, st.st_ino); }
        leave(0);
    } else fd = REAL(open64)(path, flags, mode);
    if (fd >= 0 && fd < 65536) watched[fd] = mine;
    return fd;
}
int open(const char *path, int flags, ...) __attribute__((alias("open64")));
static long put(int fd, const char *path, const void *bytes, size_t n, long offset) {
    int verdict = enter(WRITE, path), flags = fcntl(fd, F_GETFL);
    if (verdict == 1) return leave(-1);
    if (verdict == 2 && n > 1) n = 1 + random() % (n - 1);
    remember(fd, offset >= 0 ? offset : lseek(fd, 0, flags & O_APPEND ? SEEK_END : SEEK_CUR), n);
    long done = offset < 0 ? REAL(write)(fd, bytes, n) : REAL(pwrite64)(fd, bytes, n, offset);
    if (flags & O_DSYNC) settle(fd);
    return leave(done);
}
ssize_t write(int fd, const void *b, size_t n) { char p[600]; return ours_fd(fd, p) ? put(fd, p, b, n, -1) : REAL(write)(fd, b, n); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t o) { char p[600]; return ours_fd(fd, p) ? put(fd, p, b, n, o) : REAL(pwrite64)(fd, b, n, o); }
static int flush(int fd, int (*real)(int)) {
    char path[600]; struct stat st;
    if (!ours_fd(fd, path)) return real(fd);
    if (s->delay) usleep(random() % s->delay);
    fstat(fd, &st);
    if (enter(S_ISDIR(st.st_mode) ? SYNC_FOLDER : SYNC, path)) return leave(-1);
    ours_fd(fd, path);
    if (S_ISDIR(st.st_mode)) dprintf(journal, "sync\t%s\n", path); else settle(fd);
    return leave(0);
}
int fsync(int fd) { return flush(fd, REAL(fsync)); }
int fdatasync(int fd) { return flush(fd, REAL(fdatasync)); }
#define NAMING(kind, path, call, before, ...) { \
    if (!ours(path)) return call; \
    if (enter(kind, path)) return leave(-1); \
    before; int result = call; \
    if (!result) dprintf(journal, __VA_ARGS__); \
    return leave(result); }
int rename(const char *a, const char *b) NAMING(RENAME, b, REAL(rename)(a, b), keep(b), "rename\t%s\t%s\n", b, a)
int link(const char *a, const char *b) NAMING(CREATE, b, REAL(link)(a, b), , "link\t%s\t%s\n", b, a)
int mkdir(const char *a, mode_t m) NAMING(access(a, F_OK) ? CREATE : 0, a, REAL(mkdir)(a, m), , "mkdir\t%s\n", a)
int unlink(const char *a) NAMING(DELETE, a, REAL(unlink)(a), keep(a), "delete\t%s\n", a)
int rmdir(const char *a) NAMING(DELETE, a, REAL(rmdir)(a), , "delete\t%s\n", a)
"""


class Power:
    """The power of all disks under `root`. It needs `cc`.

    A preloaded library notes each change there, and each sync. A file's bytes are durable once the file is synced.
    A name is durable once its folder is synced, and a rename once either folder is. `cut` undoes the rest, and nothing else.
    """
    CALLS = {"write": 1, "sync": 2, "sync_folder": 4, "create": 8, "rename": 16, "delete": 32}

    def __init__(self, folder):
        self.root, self.state = folder.resolve() / "disks", folder.resolve() / "power"
        self.root.mkdir(exist_ok=True)
        self.state.mkdir()
        library = self.state / "power.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-w", "-xc", "-", "-o", library, "-ldl", "-lpthread"], input=LIBRARY.encode(), check=True)
        (self.state / "shared").write_bytes(bytes(4096))
        with (self.state / "shared").open("r+b") as file:
            self.shared = mmap.mmap(file.fileno(), 4096)
        self.library, self.address = ctypes.CDLL(library), ctypes.addressof(ctypes.c_char.from_buffer(self.shared))
        self.env = {"LD_PRELOAD": str(library), "POWER_ROOT": str(self.root), "POWER_STATE": str(self.state)}
        self.on()

    def on(self):
        """Call it while no process uses the disks. All that they hold now counts as durable."""
        for name in ("keep", "undo"):
            shutil.rmtree(self.state / name, ignore_errors=True)
            (self.state / name).mkdir()
        (self.state / "journal").write_bytes(b"")
        self.library.make_lock(ctypes.c_void_p(self.address + 512))
        self.shared[:4] = bytes(4)
        self.mend()
        self.base = self.scan(self.root)

    def scan(self, folder):
        return {e.name: self.scan(e.path) if e.is_dir() else e.inode() for e in os.scandir(folder)}

    def slow_syncs(self, most_ms):
        self.shared[4:8] = struct.pack("i", int(most_ms * 1000))

    def fault(self, action, calls, pattern="*", value=5, skip=0, times=1):
        """`action` is off (the power), kill (the caller), fail (with errno `value`), short, or short_then_fail."""
        self.mend()
        self.shared[12:512] = struct.pack("5i480s", ["off", "kill", "fail", "short", "short_then_fail"].index(action), value, skip, times, 0,
                                          f"{self.root}/{pattern}".encode())
        self.shared[8:12] = struct.pack("i", sum(self.CALLS[name] for name in calls.split()))

    def mend(self):
        self.shared[8:12] = bytes(4)

    def hits(self):
        return struct.unpack("i", self.shared[28:32])[0]

    def is_off(self):
        return self.shared[0] != 0

    def journal(self):
        return [line.split("\t") for line in (self.state / "journal").read_text().replace(str(self.root), "").splitlines()]

    def cut(self, processes, undo=True, luck=None):
        """Kills the processes, and undoes what was not synced. With `luck`, a Random, some of that survives. Returns what it undid."""
        self.library.switch_off(ctypes.c_void_p(self.address))
        for process in processes:
            process.signal(signal.SIGKILL)
        for process in processes:
            process.kill()
        undone = self.undo(luck) if undo else []
        self.on()
        return undone

    def undo(self, luck):
        folders, changes, waiting, undone = [], [], {}, []

        def enrol(entries):  # A folder is a negative number, and a file is its inode.
            folders.append(None)
            place = len(folders)
            folders[place - 1] = {name: enrol(it) if isinstance(it, dict) else it for name, it in entries.items()}
            return -place

        def find(path):
            it = -1
            for name in filter(None, path.split("/")):
                it = folders[-it - 1][name]
            return it

        def tree(it):
            return it if it > 0 else {name: tree(each) for name, each in folders[-it - 1].items()}

        def apply(edits):
            for folder, name, it in edits:
                folders[-folder - 1].pop(name, None)
                if it:
                    folders[-folder - 1][name] = it

        entry = lambda path, it: (find(os.path.dirname(path)), os.path.basename(path), it)
        enrol(self.base)
        first = [dict(each) for each in folders]
        for call, path, *more in self.journal():
            if call == "sync" and not path.endswith(" (deleted)"):
                for change in waiting.pop(find(path), []):
                    change["synced"] = True
            elif call not in ("sync", "fault"):
                it = int(more[0]) if call == "create" else enrol({}) if call == "mkdir" else 0 if call == "delete" else find(more[0])
                edits = [entry(path, it)] + ([entry(more[0], 0)] if call == "rename" else [])
                changes.append({"edits": edits, "synced": False, "text": f"{call} {path}"})
                apply(edits)
                for folder, _, _ in edits:
                    waiting.setdefault(folder, []).append(changes[-1])
        assert tree(-1) == self.scan(self.root), "the library has missed a change"
        folders[:] = first + [{} for _ in folders[len(first):]]
        stopped = set()  # Within a folder, changes reach the disk in their order.
        for change in changes:
            touched = {folder for folder, _, _ in change["edits"]}
            if change["synced"] or (luck and not touched & stopped and luck.random() < 0.6):
                apply(change["edits"])
            else:
                stopped |= touched
                undone.append(change["text"])
        kept, names = lambda inode: self.state / "keep" / str(inode), {}
        for folder, _, files in os.walk(self.root):
            for path in (Path(folder, name) for name in files):
                names[inode := path.stat().st_ino] = path.relative_to(self.root)
                if not kept(inode).exists():
                    os.link(path, kept(inode))
        for notes in (self.state / "undo").iterdir():
            data, at, writes = notes.read_bytes(), 0, []
            while at < len(data):
                size, offset, length, old = struct.unpack_from("4q", data, at)
                writes.append((size, offset, data[at + 32:at + 32 + old].ljust(length, b"\0")))
                at += 32 + old
            with kept(notes.name).open("r+b") as file:
                end, unit, share = file.seek(0, 2), luck.choice([512, 4096]) if luck else 1 << 40, luck.choice([0, .5, .9, 1]) if luck else 0
                for _, offset, old in reversed(writes):
                    for start in range(offset // unit * unit, offset + len(old), unit):
                        if not luck or luck.random() >= share:
                            file.seek(max(start, offset))
                            file.write(old[max(start - offset, 0):start + unit - offset])
                file.truncate(luck.choice([writes[0][0], end]) if luck else writes[0][0])
            if int(notes.name) in names:
                undone.append(f"write /{names[int(notes.name)]}")

        def build(path, wanted, found):
            for name, it in found.items():
                if not (isinstance(it, dict) and isinstance(wanted.get(name), dict)) and wanted.get(name) != it:
                    shutil.rmtree(path / name) if isinstance(it, dict) else (path / name).unlink()
            for name, it in wanted.items():
                if isinstance(it, dict):
                    (path / name).mkdir(mode=0o700, exist_ok=True)
                    build(path / name, it, found[name] if isinstance(found.get(name), dict) else {})
                elif found.get(name) != it:
                    os.link(kept(it), path / name)

        build(self.root, tree(-1), self.scan(self.root))
        return undone
