// The entry points, and what must be done before Go is entered: it has no thread-local storage, and hangs after a fork.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>

#include "_cgo_export.h"

static _Thread_local char message[1024];
static int forked;

const char *skewmon_error(void) { return message; }

void skewmonNote(const char *text, size_t length) { snprintf(message, sizeof message, "%.*s", (int)length, text); }

static int refuse_child(void) {
  snprintf(message, sizeof message, "skewmon: the library does not work after fork; exec, or load it with dlopen afterwards");
  return SKEWMON_FORKED;
}

static void note_fork(void) { forked = 1; }

// Go's threads start as the library is loaded, and inherit the signal mask of that moment. If they took SIGTERM, it
// would kill a program that later blocks it for sigwait or signalfd. So all signals are blocked around Go's own constructor.
static sigset_t program_mask;

__attribute__((constructor(101))) static void before_go(void) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &program_mask);
  pthread_atfork(NULL, NULL, note_fork);
}

// This follows Go's constructor because its object file does. scripts/build-c keeps that order in the archive.
__attribute__((constructor)) static void after_go(void) { pthread_sigmask(SIG_SETMASK, &program_mask, NULL); }

#define ENTER(call) (forked ? refuse_child() : (call))

int skewmon_open(const char *nodes, const char *name, const skewmon_options *options, skewmon_process *process) {
  return ENTER(skewmonOpen((char *)nodes, (char *)name, (skewmon_options *)options, process));
}

int skewmon_set(skewmon_process process, const skewmon_field *fields, size_t count) {
  return ENTER(skewmonSet(process, (skewmon_field *)fields, count));
}

int skewmon_stamp(skewmon_process process, int form, void *stamp, size_t room, size_t *length) {
  return ENTER(skewmonStamp(process, form, stamp, room, length));
}

int skewmon_receive(skewmon_process process, int form, const void *stamp, size_t length) {
  return ENTER(skewmonReceive(process, form, (void *)stamp, length));
}

int skewmon_flush(skewmon_process process, uint32_t timeout_ms) { return ENTER(skewmonFlush(process, timeout_ms)); }

int skewmon_status(skewmon_process process, skewmon_progress *progress) { return ENTER(skewmonStatus(process, progress)); }

int skewmon_close(skewmon_process process) { return ENTER(skewmonClose(process)); }
