// Loaded into a node with LD_PRELOAD: sets its monotonic clocks back by the number of nanoseconds in
// the file $STOPPED_CLOCK, which a test raises while the node is frozen. See clock.rs.
//
// The node reads its clock from the vDSO, and not through the C library, so replacing `clock_gettime`
// as libfaketime does would miss it. This overwrites the start of the vDSO's function with a jump.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t SECOND = 1000000000;
static volatile const int64_t *stopped_for;

static int read_clock(clockid_t clock, struct timespec *time) {
    int64_t behind;
    // A freeze between the two readings would make the clock go backwards.
    do {
        behind = *stopped_for;
        if (syscall(SYS_clock_gettime, clock, time) != 0) return -1;
    } while (behind != *stopped_for);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) {
        int64_t now = time->tv_sec * SECOND + time->tv_nsec - behind;
        *time = (struct timespec){now / SECOND, now % SECOND};
    }
    return 0;
}

static void require(int condition, const char *step) {
    if (!condition) {
        perror(step);
        abort();
    }
}

__attribute__((constructor)) static void install(void) {
#if defined(__x86_64__)
    const char *name = "__vdso_clock_gettime";
    // movabs rax, target; jmp rax
    struct __attribute__((packed)) { uint16_t load; void *target; uint16_t jump; } code = {0xb848, read_clock, 0xe0ff};
#elif defined(__aarch64__)
    const char *name = "__kernel_clock_gettime";
    // ldr x16, target; br x16
    struct { uint32_t load, jump; void *target; } code = {0x58000050, 0xd61f0200, read_clock};
#endif
    stopped_for = mmap(NULL, sizeof *stopped_for, PROT_READ, MAP_SHARED, open(getenv("STOPPED_CLOCK"), O_RDONLY), 0);
    require(stopped_for != MAP_FAILED, "mapping $STOPPED_CLOCK");
    void *function = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), name);
    require(function != NULL, "finding the vDSO's clock");
    int memory = open("/proc/self/mem", O_RDWR);
    require(pwrite(memory, &code, sizeof code, (off_t)function) == sizeof code, "patching the vDSO");
    close(memory);
}
