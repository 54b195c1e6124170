/* libskewmon reports a program's state to a skewmon cluster. docs/c.md is its manual.
 *
 * Every call is safe from any thread, and none from a signal handler. Nothing that is passed in is kept. */
#ifndef SKEWMON_H
#define SKEWMON_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Each call returns one of these. After a failure, skewmon_error says more. */
enum {
  SKEWMON_OK,
  SKEWMON_INVALID,    /* an argument is bad */
  SKEWMON_REFUSED,    /* the credentials cannot be read, or a node refuses them */
  SKEWMON_OVERLOADED, /* the buffer is full, so the state is unknown until there is room */
  SKEWMON_UNSAVED,    /* events are not being saved, or were not in the time given */
  SKEWMON_SEALED,     /* reports were lost, and the process has gone on in a new incarnation */
  SKEWMON_SUPERSEDED, /* a newer run has taken the name */
  SKEWMON_CLOSED,     /* the process is not open */
  SKEWMON_FORKED      /* this is the child of a fork, which lacks the library's threads */
};

/* The message of this thread's last failure. It lasts until the next. */
const char *skewmon_error(void);

/* No number is 0, and none is given out twice. */
typedef uint64_t skewmon_process;

/* What is 0 or NULL has its default. */
typedef struct {
  const char *credentials; /* the `send` folder that `skewmon secure` wrote */
  uint64_t incarnation;    /* by default the start time, in microseconds */
  uint64_t buffer_bytes;   /* for unsaved events: 16 MiB */
  uint64_t heartbeat_ms;   /* while idle: at every flush */
} skewmon_options;

/* nodes is "HOST:PORT,HOST:PORT", and options may be NULL. It waits up to 2 s for a node, and succeeds even if none is up. */
int skewmon_open(const char *nodes, const char *name, const skewmon_options *options, skewmon_process *process);

enum { SKEWMON_INT = 1, SKEWMON_FLOAT, SKEWMON_BOOL, SKEWMON_STRING, SKEWMON_INTS, SKEWMON_FLOATS, SKEWMON_STRINGS };

/* Texts are UTF-8 and end with a zero byte. */
typedef struct {
  const char *name;
  int32_t kind;
  int64_t integer; /* an int, a bool, or the number of a list's items */
  double real;
  const void *data; /* a string, or a list's items */
} skewmon_field;

#define SKEWMON_FIELD(...) { skewmon_field field = {__VA_ARGS__}; return field; }
static inline skewmon_field skewmon_int(const char *name, int64_t v) SKEWMON_FIELD(name, SKEWMON_INT, v, 0, NULL)
static inline skewmon_field skewmon_float(const char *name, double v) SKEWMON_FIELD(name, SKEWMON_FLOAT, 0, v, NULL)
static inline skewmon_field skewmon_bool(const char *name, int v) SKEWMON_FIELD(name, SKEWMON_BOOL, v, 0, NULL)
static inline skewmon_field skewmon_string(const char *name, const char *v) SKEWMON_FIELD(name, SKEWMON_STRING, 0, 0, v)
static inline skewmon_field skewmon_ints(const char *name, const int64_t *v, int64_t n) SKEWMON_FIELD(name, SKEWMON_INTS, n, 0, v)
static inline skewmon_field skewmon_floats(const char *name, const double *v, int64_t n) SKEWMON_FIELD(name, SKEWMON_FLOATS, n, 0, v)
static inline skewmon_field skewmon_strings(const char *name, const char *const *v, int64_t n) SKEWMON_FIELD(name, SKEWMON_STRINGS, n, 0, v)
#undef SKEWMON_FIELD

/* Reports the whole state, which ends the one before. It does that even if it fails, and the state is then unknown. */
int skewmon_set(skewmon_process process, const skewmon_field *fields, size_t count);

/* A stamp travels with a message. Its bytes are short and quick, and its text is what Python and HTTP senders use. */
enum { SKEWMON_STAMP_BYTES, SKEWMON_STAMP_TEXT };

/* Room for a stamp of either form, whatever the process's name. */
#define SKEWMON_STAMP_MAX 1024

/* Writes a stamp for a message that is about to be sent, with no zero byte after it. */
int skewmon_stamp(skewmon_process process, int form, void *stamp, size_t room, size_t *length);

/* Reports that a message with this stamp has arrived. */
int skewmon_receive(skewmon_process process, int form, const void *stamp, size_t length);

/* Waits until all that was reported so far is saved. */
int skewmon_flush(skewmon_process process, uint32_t timeout_ms);

typedef struct {
  uint64_t incarnation;
  uint64_t state_seq; /* the event that began the newest state, as a verdict cites it */
  uint64_t seq;       /* the newest event, which may be a heartbeat */
  uint64_t saved_seq;
  uint64_t buffered_bytes;
} skewmon_progress;

/* Fills in the progress of an open process, unless that is NULL, and fails if its events are not being saved. */
int skewmon_status(skewmon_process process, skewmon_progress *progress);

/* Ends the last state, and flushes for up to 5 s. The process is closed even if that fails. */
int skewmon_close(skewmon_process process);

#ifdef __cplusplus
}
#endif
#endif
