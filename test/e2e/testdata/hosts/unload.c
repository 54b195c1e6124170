/* Uses a plug-in and unloads it, as Node does when a worker ends. It fails if the code that the library's threads run is gone. */
#include <dlfcn.h>

int main(int argc, char **argv) {
  void *plugin = dlopen(argv[argc - 1], RTLD_NOW);
  ((int (*)(void))dlsym(plugin, "work"))();
  dlclose(plugin);
  return !dlopen(argv[argc - 1], RTLD_NOW | RTLD_NOLOAD);
}
