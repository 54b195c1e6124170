/* Blocks SIGRTMIN, and takes it with sigwait. */
#include <signal.h>
#include <skewmon.h>
#include <unistd.h>

int main(void) {
  sigset_t tick;
  int which;
  sigemptyset(&tick);
  sigaddset(&tick, SIGRTMIN);
  pthread_sigmask(SIG_BLOCK, &tick, 0);
  skewmon_status(0, 0);
  kill(getpid(), SIGRTMIN);
  return sigwait(&tick, &which);
}
