// Measures how many bytes loopback TCP delivers when many streams send the same data, which is the hardware limit of
// the fan-out workload on one machine. Each stream has a sending and a receiving thread that do nothing else.
//
//   cc -O2 -pthread -o /tmp/loopback-limit bench/loopback-limit.c
//   /tmp/loopback-limit write|sendfile STREAM_COUNT MESSAGE_BYTES SECONDS
//
// `write` sends from one shared buffer; `sendfile` sends the same pages from a file in memory.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <time.h>
#include <unistd.h>

enum { SOURCE_BYTES = 16 << 20, RECEIVE_BYTES = 256 << 10, WARMUP_SECONDS = 2 };

static bool uses_sendfile;
static long message_bytes;
static int source_file;
static char *source;
static atomic_long received_bytes;

static long check_result(long result, const char *operation) {
  if (result < 0) {
    perror(operation);
    exit(1);
  }
  return result;
}

static double get_seconds(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static _Noreturn void *send_messages(void *argument) {
  int connection = (long) argument;
  for (off_t position = 0;; position = position + message_bytes > SOURCE_BYTES ? 0 : position) {
    if (uses_sendfile) {
      check_result(sendfile(connection, source_file, &position, message_bytes), "sendfile");
    } else {
      position += check_result(write(connection, source + position, message_bytes), "write");
    }
  }
}

static _Noreturn void *receive_messages(void *argument) {
  char buffer[RECEIVE_BYTES];
  while (true) {
    received_bytes += check_result(read((long) argument, buffer, sizeof buffer), "read");
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count != 5 || (strcmp(arguments[1], "write") && strcmp(arguments[1], "sendfile"))
      || atol(arguments[3]) < 1 || atol(arguments[3]) > SOURCE_BYTES) {
    fprintf(stderr, "usage: %s write|sendfile STREAM_COUNT MESSAGE_BYTES(1..%d) SECONDS\n", *arguments, SOURCE_BYTES);
    return 2;
  }
  uses_sendfile = !strcmp(arguments[1], "sendfile");
  int stream_count = atoi(arguments[2]);
  message_bytes = atol(arguments[3]);
  source_file = check_result(memfd_create("source", 0), "memfd_create");
  check_result(ftruncate(source_file, SOURCE_BYTES), "ftruncate");
  source = mmap(NULL, SOURCE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, source_file, 0);
  check_result(source == MAP_FAILED ? -1 : 0, "mmap");
  memset(source, 1, SOURCE_BYTES);

  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  socklen_t address_bytes = sizeof address;
  int listener = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
  check_result(bind(listener, (struct sockaddr *) &address, address_bytes), "bind");
  check_result(listen(listener, 1), "listen");
  check_result(getsockname(listener, (struct sockaddr *) &address, &address_bytes), "getsockname");
  for (int index = 0; index < stream_count; index++) {
    long receiver = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
    check_result(connect(receiver, (struct sockaddr *) &address, address_bytes), "connect");
    long sender = check_result(accept(listener, NULL, NULL), "accept");
    check_result(setsockopt(sender, IPPROTO_TCP, TCP_NODELAY, &(int) {1}, sizeof(int)), "setsockopt");
    pthread_t thread;
    check_result(-pthread_create(&thread, NULL, receive_messages, (void *) receiver), "pthread_create");
    check_result(-pthread_create(&thread, NULL, send_messages, (void *) sender), "pthread_create");
  }

  sleep(WARMUP_SECONDS);
  long start_bytes = received_bytes;
  double start_seconds = get_seconds(CLOCK_MONOTONIC), start_cpu_seconds = get_seconds(CLOCK_PROCESS_CPUTIME_ID);
  sleep(atoi(arguments[4]));
  double gigabytes = (received_bytes - start_bytes) / 1e9, seconds = get_seconds(CLOCK_MONOTONIC) - start_seconds;
  printf("%s, %d streams, %ld-byte messages: %.1f GB/s on %.1f cores\n", arguments[1], stream_count, message_bytes,
      gigabytes / seconds, (get_seconds(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_seconds) / seconds);
  return 0;
}
