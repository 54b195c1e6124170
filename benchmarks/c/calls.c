// Times each call of libskewmon for 10 s, against the cluster in SKEWMON_CLUSTER. A time includes one reading of the clock.
//
// Usage: calls RATE    Two towers each make so many changes a second, and tell each other.
#define _GNU_SOURCE
#include <skewmon.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { SET, STAMP, RECEIVE, CALLS, SECONDS = 10 };

static long long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static long long checked(int result) {
  if (result != SKEWMON_OK) {
    fprintf(stderr, "%s\n", skewmon_error());
    exit(1);
  }
  return now();
}

static int rising(const void *a, const void *b) { return (*(const int *)a > *(const int *)b) - (*(const int *)a < *(const int *)b); }

int main(int argc, char **argv) {
  long long count = argc == 2 ? 2 * SECONDS * atoll(argv[1]) : 0;
  int *taken = count > 0 ? calloc((size_t)count * CALLS, sizeof *taken) : NULL;
  if (!taken) {
    fprintf(stderr, "Usage: calls RATE\n");
    return 2;
  }
  skewmon_process towers[2];
  checked(skewmon_open(getenv("SKEWMON_CLUSTER"), "t1", NULL, &towers[0]));
  checked(skewmon_open(getenv("SKEWMON_CLUSTER"), "t2", NULL, &towers[1]));
  for (long long i = 0, began = now(); i < count; i++) {
    char stamp[SKEWMON_STAMP_MAX];
    size_t length;
    skewmon_field state = skewmon_int("channel", i % 64);
    long long at[CALLS + 1];
    do at[SET] = now();
    while (at[SET] - began < i * SECONDS * 1000000000LL / count);
    at[STAMP] = checked(skewmon_set(towers[i % 2], &state, 1));
    at[RECEIVE] = checked(skewmon_stamp(towers[i % 2], SKEWMON_STAMP_BYTES, stamp, sizeof stamp, &length));
    at[CALLS] = checked(skewmon_receive(towers[1 - i % 2], SKEWMON_STAMP_BYTES, stamp, length));
    for (int call = 0; call < CALLS; call++) taken[call * count + i] = (int)(at[call + 1] - at[call]);
  }
  for (int call = 0; call < CALLS; call++) {
    int *t = taken + call * count;
    qsort(t, (size_t)count, sizeof *t, rising);
    printf("%-7s p50 %d ns, p99 %d, p99.9 %d, worst %d\n", (const char *[]){"set", "stamp", "receive"}[call],
           t[count / 2], t[count * 99 / 100], t[count * 999 / 1000], t[count - 1]);
  }
  checked(skewmon_close(towers[0]));
  checked(skewmon_close(towers[1]));
  return 0;
}
