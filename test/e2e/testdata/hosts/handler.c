/* Has a handler without SA_ONSTACK, as Node's are, and fails if that runs on a stack which is not the thread's. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <skewmon.h>
#include <stdatomic.h>
#include <unistd.h>

static char *stack;
static size_t stack_size;
static atomic_int handled;

static void handle(int which) {
  char *here = (char *)&which;
  if (here < stack || here >= stack + stack_size) _exit(1);
  handled++;
}

static void *call(void *unused) {
  pthread_attr_t own;
  pthread_getattr_np(pthread_self(), &own);
  pthread_attr_getstack(&own, (void **)&stack, &stack_size);
  for (handled = 1; handled < 2000;) skewmon_status(0, 0);
  return unused;
}

int main(void) {
  pthread_t caller;
  signal(SIGWINCH, handle);
  pthread_create(&caller, 0, call, 0);
  for (; handled < 2000; usleep(100)) {
    if (handled) pthread_kill(caller, SIGWINCH);
  }
  return pthread_join(caller, 0);
}
