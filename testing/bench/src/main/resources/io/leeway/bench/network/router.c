/*
 * Routes IPv4 packets between network namespaces, with delay, jitter and loss. It does in user
 * space what netem would, since not every kernel has that. Router.java compiles and drives it.
 *
 * Usage: router REGIONS
 *
 * Region i is a thread in an unnamed network namespace of its own, with one TUN device whose
 * address is 198.18.0.(i+1). The device offers no offloads, so the kernel cuts TCP segments to the
 * MTU before they are read here. The thread queues what its region sends, and writes each packet to
 * the receiver's device when it is due. A link keeps its packets in order.
 *
 * It first prints the path of each namespace. Then it answers each command with one line, and it
 * exits when its input ends.
 *
 *   link FROM TO DELAY_US JITTER_US LOSS_PPM   sets one direction of a link
 *   cut REGION, heal REGION                    cuts may overlap, and each needs its own heal
 *   forward REGION PORT                        forwards TCP from 127.0.0.1:PORT to the region's PORT
 *   count FROM TO                              prints the counters of one direction, as JSON
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <net/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum {
  MAX_REGIONS = 64,
  FIRST_ADDRESS = 0xC6120001, /* in the range that RFC 2544 reserves for benchmarks */
  MTU = 1500,
  DEVICE_QUEUE_PACKETS = 10000,
  MAX_IN_FLIGHT = 50000, /* on one direction of a link */
  BATCH = 64,            /* packets read or written before the other gets a turn */
  LATE_US = 2000,
};

struct packet {
  struct packet *next;
  long due_us;
  int size;
  unsigned char bytes[MTU];
};

/* One direction. Only the sender's thread uses the queue and writes the counters. */
struct link {
  _Atomic long delay_us, jitter_us, loss_ppm;
  struct packet *first, *last;
  int in_flight;
  _Atomic long delivered, lost, cut, overflowed, late, worst_lateness_us, largest_bytes;
};

static struct region {
  int index, device, namespace;
  _Atomic int cuts;
  unsigned short random_state[3];
  struct link to[MAX_REGIONS];
} regions[MAX_REGIONS];

/* A listening or accepted socket on the host, and where its connections go. */
struct forwarding {
  int socket, region, port;
};

static int region_count;
static pthread_barrier_t region_ready;

static int check(int result, const char *what) {
  if (result < 0) {
    perror(what);
    exit(1);
  }
  return result;
}

static long now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static struct sockaddr_in socket_address(unsigned host, int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(host)}, {0}};
}

static void start_thread(void *(*run)(void *), void *argument) {
  pthread_t thread;
  check(-pthread_create(&thread, NULL, run, argument), "pthread_create");
  pthread_detach(thread);
}

static void set_address(int control, unsigned long command, unsigned address) {
  struct ifreq request = {.ifr_name = "wan"};
  struct sockaddr_in value = socket_address(address, 0);
  memcpy(&request.ifr_addr, &value, sizeof value);
  check(ioctl(control, command, &request), "set an address");
}

static void enter_new_namespace(struct region *region) {
  check(unshare(CLONE_NEWNET), "make a network namespace");
  region->namespace = check(open("/proc/thread-self/ns/net", O_RDONLY), "open the namespace");
  region->device = check(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "open /dev/net/tun");
  struct ifreq tun = {.ifr_name = "wan", .ifr_flags = IFF_TUN | IFF_NO_PI};
  check(ioctl(region->device, TUNSETIFF, &tun), "make a TUN device");

  int control = check(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  struct ifreq mtu = {.ifr_name = "wan", .ifr_mtu = MTU};
  struct ifreq queue = {.ifr_name = "wan", .ifr_qlen = DEVICE_QUEUE_PACKETS};
  struct ifreq wan_up = {.ifr_name = "wan", .ifr_flags = IFF_UP};
  struct ifreq loopback_up = {.ifr_name = "lo", .ifr_flags = IFF_UP};
  check(ioctl(control, SIOCSIFMTU, &mtu), "set the MTU");
  check(ioctl(control, SIOCSIFTXQLEN, &queue), "set the queue's length");
  set_address(control, SIOCSIFADDR, FIRST_ADDRESS + region->index);
  set_address(control, SIOCSIFNETMASK, 0xFFFFFF00);
  check(ioctl(control, SIOCSIFFLAGS, &wan_up), "bring the device up");
  check(ioctl(control, SIOCSIFFLAGS, &loopback_up), "bring loopback up");
  close(control);

  /* A region's hosts share an address. TCP must not pass what one has learnt on to the next. */
  const char *setting = "/proc/sys/net/ipv4/tcp_no_metrics_save";
  int file = check(open(setting, O_WRONLY), setting);
  check(write(file, "1", 1), setting);
  close(file);
}

/* The index of the region that an IPv4 packet is for, or -1. */
static int receiver_of(const struct packet *packet) {
  unsigned address;
  memcpy(&address, packet->bytes + 16, sizeof address);
  unsigned index = ntohl(address) - FIRST_ADDRESS;
  return packet->bytes[0] >> 4 == 4 && index < (unsigned)region_count ? (int)index : -1;
}

/* Returns whether the packet was queued. */
static int enqueue(struct region *from, struct packet *packet) {
  int to = receiver_of(packet);
  if (to < 0) return 0;
  struct link *link = &from->to[to];
  if (from->cuts || regions[to].cuts) {
    link->cut++;
  } else if (erand48(from->random_state) * 1e6 < link->loss_ppm) {
    link->lost++;
  } else if (link->in_flight == MAX_IN_FLIGHT) {
    link->overflowed++;
  } else {
    packet->next = NULL;
    packet->due_us = now_us() + link->delay_us + erand48(from->random_state) * link->jitter_us;
    if (link->in_flight++ == 0) {
      link->first = packet;
    } else {
      if (packet->due_us < link->last->due_us) packet->due_us = link->last->due_us;
      link->last->next = packet;
    }
    link->last = packet;
    return 1;
  }
  return 0;
}

static void receive(struct region *region) {
  for (int count = 0; count < BATCH; count++) {
    struct packet *packet = malloc(sizeof *packet);
    int size = packet->size = read(region->device, packet->bytes, MTU);
    if (size <= 0 || !enqueue(region, packet)) free(packet);
    if (size <= 0) return;
  }
}

/* A cut also loses the packets that were in flight when it began. */
static void deliver_first(struct region *from, struct region *to) {
  struct link *link = &from->to[to->index];
  struct packet *packet = link->first;
  long lateness_us = now_us() - packet->due_us;
  if (from->cuts || to->cuts) {
    link->cut++;
  } else if (write(to->device, packet->bytes, packet->size) < 0) {
    link->overflowed++;
  } else {
    link->delivered++;
    link->late += lateness_us > LATE_US;
    if (lateness_us > link->worst_lateness_us) link->worst_lateness_us = lateness_us;
    if (packet->size > link->largest_bytes) link->largest_bytes = packet->size;
  }
  link->first = packet->next;
  link->in_flight--;
  free(packet);
}

/* Returns how long it is until the next packet is due, up to a second. */
static long deliver_due(struct region *from) {
  long next_us = now_us() + 999999;
  for (int to = 0; to < region_count; to++) {
    struct link *link = &from->to[to];
    for (int count = 0; count < BATCH && link->first && link->first->due_us <= now_us(); count++) {
      deliver_first(from, &regions[to]);
    }
    if (link->first && link->first->due_us < next_us) next_us = link->first->due_us;
  }
  long wait_us = next_us - now_us();
  return wait_us < 0 ? 0 : wait_us;
}

static void *run_region(void *argument) {
  struct region *region = argument;
  enter_new_namespace(region);
  pthread_barrier_wait(&region_ready);
  for (;;) {
    struct timespec wait = {0, 1000 * deliver_due(region)};
    struct pollfd device = {region->device, POLLIN, 0};
    if (ppoll(&device, 1, &wait, NULL) > 0) receive(region);
  }
  return NULL;
}

/* Returns whether the connection is still open. */
static int copy_some(int from, int to) {
  char buffer[16384];
  ssize_t size = read(from, buffer, sizeof buffer);
  return size > 0 && write(to, buffer, size) == size;
}

static void *forward_connection(void *argument) {
  struct forwarding *outer = argument;
  check(setns(regions[outer->region].namespace, CLONE_NEWNET), "enter a namespace");
  int inner = check(socket(AF_INET, SOCK_STREAM, 0), "socket");
  struct sockaddr_in target = socket_address(FIRST_ADDRESS + outer->region, outer->port);
  struct pollfd ends[] = {{outer->socket, POLLIN, 0}, {inner, POLLIN, 0}};
  int is_open = connect(inner, (struct sockaddr *)&target, sizeof target) == 0;
  while (is_open && poll(ends, 2, -1) > 0) {
    is_open = ends[0].revents ? copy_some(outer->socket, inner) : copy_some(inner, outer->socket);
  }
  close(inner);
  close(outer->socket);
  free(outer);
  return NULL;
}

static void *accept_connections(void *argument) {
  struct forwarding *listener = argument;
  for (;;) {
    struct forwarding *connection = malloc(sizeof *connection);
    *connection = *listener;
    connection->socket = check(accept(listener->socket, NULL, NULL), "accept");
    start_thread(forward_connection, connection);
  }
  return NULL;
}

static void forward(int region, int port) {
  struct forwarding *listener = malloc(sizeof *listener);
  *listener = (struct forwarding){check(socket(AF_INET, SOCK_STREAM, 0), "socket"), region, port};
  struct sockaddr_in address = socket_address(INADDR_LOOPBACK, port);
  check(setsockopt(listener->socket, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)), "reuse");
  check(bind(listener->socket, (struct sockaddr *)&address, sizeof address), "bind");
  check(listen(listener->socket, SOMAXCONN), "listen");
  start_thread(accept_connections, listener);
}

static void obey(const char *command) {
  int from, to, port;
  long delay_us, jitter_us, loss_ppm;
  if (sscanf(command, "link %d %d %ld %ld %ld", &from, &to, &delay_us, &jitter_us, &loss_ppm) == 5) {
    regions[from].to[to].delay_us = delay_us;
    regions[from].to[to].jitter_us = jitter_us;
    regions[from].to[to].loss_ppm = loss_ppm;
  } else if (sscanf(command, "cut %d", &from) == 1) {
    regions[from].cuts++;
  } else if (sscanf(command, "heal %d", &from) == 1) {
    regions[from].cuts--;
  } else if (sscanf(command, "forward %d %d", &to, &port) == 2) {
    forward(to, port);
  } else if (sscanf(command, "count %d %d", &from, &to) == 2) {
    struct link *link = &regions[from].to[to];
    printf("{\"delivered\":%ld,\"lost\":%ld,\"cut\":%ld,\"overflowed\":%ld,\"late\":%ld,"
           "\"worst_lateness_us\":%ld,\"largest_bytes\":%ld}",
           link->delivered, link->lost, link->cut, link->overflowed, link->late,
           link->worst_lateness_us, link->largest_bytes);
  } else {
    fprintf(stderr, "unknown command: %s", command);
    exit(1);
  }
  putchar('\n');
}

int main(int argc, char **argv) {
  region_count = argc == 2 ? atoi(argv[1]) : 0;
  if (region_count < 1 || region_count > MAX_REGIONS) {
    fprintf(stderr, "the number of regions must be from 1 to %d\n", MAX_REGIONS);
    return 1;
  }
  setlinebuf(stdout);
  signal(SIGPIPE, SIG_IGN);
  /* These keep delays accurate on a busy machine. Without them, the counters show the lateness. */
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 1});
  prctl(PR_SET_TIMERSLACK, 1000);

  pthread_barrier_init(&region_ready, NULL, 2);
  for (int index = 0; index < region_count; index++) {
    struct region *region = &regions[index];
    region->index = index;
    check(getentropy(region->random_state, sizeof region->random_state), "getentropy");
    start_thread(run_region, region);
    pthread_barrier_wait(&region_ready);
    printf("/proc/%d/fd/%d\n", getpid(), region->namespace);
  }
  char command[256];
  while (fgets(command, sizeof command, stdin)) obey(command);
  return 0;
}
