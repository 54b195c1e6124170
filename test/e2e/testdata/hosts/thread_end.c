/* Goes on calling after it has removed its signal stack, as a Rust thread does while it drops its thread-locals. */
#include <pthread.h>
#include <signal.h>
#include <skewmon.h>
#include <stdatomic.h>
#include <unistd.h>

static atomic_int removed, sent;

static void *call(void *unused) {
  static char room[1 << 16];
  sigaltstack(&(stack_t){.ss_sp = room, .ss_size = sizeof room}, 0);
  skewmon_status(0, 0);
  sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, 0);
  for (removed = 1; sent < 2000;) skewmon_status(0, 0);
  return unused;
}

int main(void) {
  pthread_t caller;
  pthread_create(&caller, 0, call, 0);
  /* Go's runtime sends this itself, whenever it collects garbage. */
  for (; sent < 2000; usleep(100)) {
    if (removed) pthread_kill(caller, SIGURG), sent++;
  }
  return pthread_join(caller, 0);
}
