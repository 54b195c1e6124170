// A radio tower that keeps changing channel, tells its neighbours, and reports to skewmon until it is interrupted.
// It prints each change's number and channel, and the monotonic clock just before and after it was reported.
//
// Usage: tower NAME NEIGHBOUR...    Towers talk through sockets in the current folder, and SKEWMON_CLUSTER lists the nodes.
#define _GNU_SOURCE
#include <signal.h>
#include <skewmon.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum { CHANNELS = 16, TUNING_NS = 400000 };

// A message is a channel, and then a stamp.
typedef unsigned char message[1 + SKEWMON_STAMP_MAX];

static void check(int result) {
  if (result != SKEWMON_OK) {
    fprintf(stderr, "%s\n", skewmon_error());
    exit(1);
  }
}

static long long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static struct sockaddr_un address(const char *tower) {
  struct sockaddr_un a = {.sun_family = AF_UNIX};
  snprintf(a.sun_path, sizeof a.sun_path, "%s.sock", tower);
  return a;
}

// choose reads the mail, and picks a channel that none of it names.
static int choose(skewmon_process process, int radio) {
  message m;
  int taken = 0, channel = rand() % CHANNELS;
  for (ssize_t n; (n = recv(radio, m, sizeof m, MSG_DONTWAIT)) > 0;) {
    check(skewmon_receive(process, SKEWMON_STAMP_BYTES, m + 1, (size_t)n - 1));
    taken |= 1 << m[0] % CHANNELS;
  }
  for (int tries = 0; tries < CHANNELS && taken >> channel & 1; tries++) channel = (channel + 1) % CHANNELS;
  return channel;
}

static void announce(skewmon_process process, int radio, int channel, char **neighbours) {
  message m = {(unsigned char)channel};
  size_t length;
  check(skewmon_stamp(process, SKEWMON_STAMP_BYTES, m + 1, sizeof m - 1, &length));
  for (; *neighbours; neighbours++) {
    struct sockaddr_un to = address(*neighbours);
    sendto(radio, m, 1 + length, MSG_DONTWAIT, (struct sockaddr *)&to, sizeof to); // Messages may be lost.
  }
}

int main(int argc, char **argv) {
  if (argc < 2) {
    fprintf(stderr, "Usage: tower NAME NEIGHBOUR...\n");
    return 2;
  }
  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGINT);
  sigaddset(&stop, SIGTERM);
  sigprocmask(SIG_BLOCK, &stop, NULL);
  srand((unsigned)getpid());

  struct sockaddr_un own = address(argv[1]);
  int radio = socket(AF_UNIX, SOCK_DGRAM, 0);
  unlink(own.sun_path);
  if (bind(radio, (struct sockaddr *)&own, sizeof own) != 0) {
    perror(own.sun_path);
    return 1;
  }

  skewmon_process process;
  check(skewmon_open(getenv("SKEWMON_CLUSTER"), argv[1], NULL, &process));
  for (long long change = 1;; change++) {
    int channel = choose(process, radio);
    // Tuning takes a while, in which a neighbour may take the same channel.
    if (sigtimedwait(&stop, NULL, &(struct timespec){.tv_nsec = TUNING_NS}) > 0) break;
    skewmon_field state[] = {skewmon_int("channel", channel), skewmon_int("change", change)};
    long long before = now();
    check(skewmon_set(process, state, 2));
    printf("%lld %d %lld %lld\n", change, channel, before, now());
    announce(process, radio, channel, argv + 2);
  }
  check(skewmon_close(process));
  unlink(own.sun_path);
  return 0;
}
