// Preloaded into a process, it makes that process's clocks wrong as CLOCK_FILE says.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

#define SECOND_NS 1000000000L
#define SPELLS 32

// The wall clock is ahead throughout. In each spell of true monotonic time, both clocks are slow.
static const volatile struct {
  long ahead_ns;
  struct {
    long from_ns, until_ns, ppm;
  } spells[SPELLS];
} *errors;

static int (*true_gettime)(clockid_t, struct timespec *);
static int (*true_timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void load(void) {
  true_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  true_timedwait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  errors = mmap(0, sizeof *errors, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
}

static long ns_of(struct timespec time) {
  return time.tv_sec * SECOND_NS + time.tv_nsec;
}

static struct timespec time_of(long ns) {
  return (struct timespec){ns / SECOND_NS, ns % SECOND_NS};
}

static long true_ns(clockid_t clock) {
  struct timespec now;
  true_gettime(clock, &now);
  return ns_of(now);
}

static long lost_ns(long now_ns) {
  long lost = 0;
  for (int n = 0; n < SPELLS; n++) {
    long end_ns = now_ns < errors->spells[n].until_ns ? now_ns : errors->spells[n].until_ns;
    if (end_ns > errors->spells[n].from_ns) {
      lost += (end_ns - errors->spells[n].from_ns) * errors->spells[n].ppm / 1000000;
    }
  }
  return lost;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!errors) {
    load();
  }
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC) {
    return true_gettime(clock, time);
  }
  long now_ns = true_ns(CLOCK_MONOTONIC);
  long shown_ns = clock == CLOCK_REALTIME ? true_ns(clock) + errors->ahead_ns : now_ns;
  *time = time_of(shown_ns - lost_ns(now_ns));
  return 0;
}

// The kernel takes a deadline for true time. One that is decades from zero is by the wall clock.
int pthread_cond_timedwait(pthread_cond_t *cond, pthread_mutex_t *lock, const struct timespec *at) {
  long ahead_ns = at->tv_sec > SECOND_NS ? errors->ahead_ns : 0;
  struct timespec deadline = time_of(ns_of(*at) - ahead_ns + lost_ns(true_ns(CLOCK_MONOTONIC)));
  return true_timedwait(cond, lock, &deadline);
}
