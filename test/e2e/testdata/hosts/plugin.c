/* A plug-in that holds the library. */
#include <skewmon.h>

int work(void) { return skewmon_status(0, 0); }
