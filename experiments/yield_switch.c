// Lets thread_policies.py turn sched_yield off in a running validator (journal/idle-cores.md).
// Build: gcc -O2 -shared -fPIC yield_switch.c -o yield_switch.so. Start the validator with LD_PRELOAD set to that file.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile char *is_disabled;

__attribute__((constructor)) static void map_switch(void) {
    int descriptor = open("/dev/shm/mesa-yield-switch", O_RDWR | O_CREAT, 0600);
    if (descriptor < 0 || ftruncate(descriptor, 1) != 0) _exit(70);
    is_disabled = mmap(0, 1, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

int sched_yield(void) { return *is_disabled ? 0 : syscall(SYS_sched_yield); }
