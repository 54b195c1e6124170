/* Calls the library before main, as a C++ global does. */
#include <skewmon.h>

__attribute__((constructor)) static void early(void) { skewmon_status(0, 0); }

int main(void) { return 0; }
