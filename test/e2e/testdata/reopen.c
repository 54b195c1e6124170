/* Keeps one process open, and opens another for each line of its input, under that name. It prints what became of each. */
#include <skewmon.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
  if (argc != 2) return 2;
  skewmon_options options = {.credentials = argv[1]};
  skewmon_field field = skewmon_int("channel", 1);
  skewmon_process first = 0;
  char name[64];
  while (scanf("%63s", name) == 1) {
    skewmon_process p;
    if (strcmp(name, "status") == 0) {
      puts(skewmon_status(first, NULL) && strstr(skewmon_error(), "refused the connection") ? "refused" : "well");
    } else if (skewmon_open(getenv("SKEWMON_CLUSTER"), name, &options, &p)) {
      puts("refused");
    } else {
      first = first ? first : p;
      puts(skewmon_set(p, &field, 1) || skewmon_flush(p, 30000) ? "unsaved" : "saved");
    }
    fflush(stdout);
  }
  return 0;
}
