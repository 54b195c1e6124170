/* Blocks SIGTERM before main, and fails if it is no longer blocked there. */
#include <signal.h>
#include <skewmon.h>

__attribute__((constructor)) static void early(void) {
  sigset_t term;
  sigemptyset(&term);
  sigaddset(&term, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &term, 0);
}

int main(void) {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, 0, &blocked);
  skewmon_status(0, 0);
  return !sigismember(&blocked, SIGTERM);
}
