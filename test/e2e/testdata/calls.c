// Makes each call of libskewmon rightly and wrongly, as the processes a and b. It exits with 0 if all answer as skewmon.h says.
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <skewmon.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define EXPECT(call, want) expect(#call, (call), (want))

static void expect(const char *call, long got, long want) {
  if (got != want) {
    fprintf(stderr, "%s gave %ld, want %ld; the last error was: %s\n", call, got, want, skewmon_error());
    _exit(1);
  }
}

static int set_one(skewmon_process p, skewmon_field field) { return skewmon_set(p, &field, 1); }

static void bad_opens(const char *nodes) {
  skewmon_process p = 7;
  EXPECT(skewmon_open(NULL, "c", NULL, &p), SKEWMON_INVALID);
  EXPECT(p == 0, 1);
  EXPECT(skewmon_open("no-port", "c", NULL, &p), SKEWMON_INVALID);
  EXPECT(skewmon_open(nodes, NULL, NULL, &p), SKEWMON_INVALID);
  EXPECT(skewmon_open(nodes, "c", NULL, NULL), SKEWMON_INVALID);
  EXPECT(skewmon_open(nodes, "a", NULL, &p), SKEWMON_INVALID);
  EXPECT(strstr(skewmon_error(), "already open") != NULL, 1);
  EXPECT(skewmon_open(nodes, "c", &(skewmon_options){.incarnation = UINT64_MAX}, &p), SKEWMON_INVALID);
  EXPECT(skewmon_open(nodes, "c", &(skewmon_options){.credentials = "no-such-folder"}, &p), SKEWMON_REFUSED);
}

static void bad_states(skewmon_process p) {
  skewmon_field twice[] = {skewmon_int("x", 1), skewmon_int("x", 2)};
  const char *texts[] = {"x", NULL};
  EXPECT(skewmon_set(p, twice, 2), SKEWMON_INVALID);
  EXPECT(skewmon_set(p, twice, SIZE_MAX), SKEWMON_INVALID);
  EXPECT(skewmon_set(p, NULL, 1), SKEWMON_INVALID);
  EXPECT(set_one(p, skewmon_int(NULL, 1)), SKEWMON_INVALID);
  EXPECT(set_one(p, skewmon_float("x", NAN)), SKEWMON_INVALID);
  EXPECT(set_one(p, skewmon_string("x", NULL)), SKEWMON_INVALID);
  EXPECT(set_one(p, skewmon_string("x", "\xff")), SKEWMON_INVALID);
  EXPECT(set_one(p, skewmon_ints("x", NULL, 1)), SKEWMON_INVALID);
  EXPECT(set_one(p, skewmon_strings("x", texts, -1)), SKEWMON_INVALID);
  EXPECT(set_one(p, skewmon_strings("x", texts, 2)), SKEWMON_INVALID);
  EXPECT(set_one(p, (skewmon_field){.name = "x"}), SKEWMON_INVALID);
}

static void stamps(skewmon_process from, skewmon_process to) {
  char stamp[SKEWMON_STAMP_MAX];
  size_t length;
  for (int form = SKEWMON_STAMP_BYTES; form <= SKEWMON_STAMP_TEXT; form++) {
    EXPECT(skewmon_stamp(from, form, stamp, 3, &length), SKEWMON_INVALID);
    EXPECT(skewmon_stamp(from, form, stamp, sizeof stamp, &length), SKEWMON_OK);
    EXPECT(skewmon_receive(to, form, stamp, length), SKEWMON_OK);
    EXPECT(skewmon_receive(to, form, stamp, 3), SKEWMON_INVALID);
    EXPECT(skewmon_receive(to, !form, stamp, length), SKEWMON_INVALID);
  }
  EXPECT(skewmon_stamp(from, 2, stamp, sizeof stamp, &length), SKEWMON_INVALID);
  EXPECT(skewmon_stamp(from, 0, NULL, sizeof stamp, &length), SKEWMON_INVALID);
  EXPECT(skewmon_receive(to, 0, NULL, 9), SKEWMON_INVALID);
  EXPECT(skewmon_receive(to, 0, stamp, SIZE_MAX), SKEWMON_INVALID);
}

static void *set_many(void *process) {
  for (int i = 0; i < 1000; i++) EXPECT(set_one(*(skewmon_process *)process, skewmon_int("n", i)), SKEWMON_OK);
  EXPECT(*skewmon_error(), 0);
  return NULL;
}

static void threads(skewmon_process p) {
  pthread_t all[4];
  for (int i = 0; i < 4; i++) pthread_create(&all[i], NULL, set_many, &p);
  for (int i = 0; i < 4; i++) pthread_join(all[i], NULL);
}

static void child_is_refused(skewmon_process p) {
  int status;
  if (fork() == 0) _exit(skewmon_close(p));
  wait(&status);
  EXPECT(WEXITSTATUS(status), SKEWMON_FORKED);
}

// The signal is pending for a while, and would kill the program if any of the library's threads could take it.
static void signals_wait_for_the_program(void) {
  sigset_t term;
  int got;
  sigprocmask(SIG_BLOCK, NULL, &term);
  EXPECT(sigismember(&term, SIGTERM), 0);
  sigemptyset(&term);
  sigaddset(&term, SIGTERM);
  sigprocmask(SIG_BLOCK, &term, NULL);
  kill(getpid(), SIGTERM);
  usleep(50000);
  EXPECT(sigwait(&term, &got), 0);
}

// Its texts are overwritten as soon as the call has returned.
static void every_kind(skewmon_process p) {
  char name[] = "text", text[] = "Zürich";
  const char *texts[] = {text, ""};
  skewmon_field state[] = {
      skewmon_int("channel", 7),
      skewmon_float("power", 0.5),
      skewmon_bool("up", 1),
      skewmon_string(name, text),
      skewmon_ints("ints", (int64_t[]){-1, INT64_MAX}, 2),
      skewmon_floats("floats", (double[]){1.5}, 1),
      skewmon_strings("texts", texts, 2),
  };
  EXPECT(skewmon_set(p, state, 7), SKEWMON_OK);
  name[0] = 'n', text[0] = 'z';
  EXPECT(skewmon_set(p, state, 7), SKEWMON_OK);
}

int main(void) {
  const char *nodes = getenv("SKEWMON_CLUSTER");
  skewmon_process a, b;
  skewmon_progress progress;
  EXPECT(skewmon_open(nodes, "a", NULL, &a), SKEWMON_OK);
  EXPECT(skewmon_open(nodes, "b", &(skewmon_options){.incarnation = 5}, &b), SKEWMON_OK);
  bad_opens(nodes);
  bad_states(b);
  stamps(a, b);
  threads(b);
  child_is_refused(a);
  signals_wait_for_the_program();

  // b's channel 7 ends with a bad state, well before a takes it.
  EXPECT(set_one(b, skewmon_int("channel", 7)), SKEWMON_OK);
  EXPECT(set_one(b, skewmon_int(NULL, 8)), SKEWMON_INVALID);
  EXPECT(skewmon_flush(b, 60000), SKEWMON_OK);
  usleep(100000);
  every_kind(a);

  EXPECT(skewmon_status(b, &progress), SKEWMON_OK);
  EXPECT(progress.incarnation == 5 && progress.state_seq > 4000 && progress.saved_seq >= progress.state_seq, 1);
  EXPECT(skewmon_close(a), SKEWMON_OK);
  EXPECT(skewmon_close(a), SKEWMON_CLOSED);
  EXPECT(skewmon_set(a, NULL, 0), SKEWMON_CLOSED);
  EXPECT(skewmon_flush(0, 1), SKEWMON_CLOSED);
  EXPECT(skewmon_status(99, NULL), SKEWMON_CLOSED);
  EXPECT(skewmon_flush(b, 60000), SKEWMON_OK);
  EXPECT(skewmon_close(b), SKEWMON_OK);
  return 0;
}
