/* Takes half of the static thread-local storage that glibc spares for libraries, as an allocator or a driver may. */
static __thread char cache[800] __attribute__((tls_model("initial-exec")));

char *own_cache(void) { return cache; }
