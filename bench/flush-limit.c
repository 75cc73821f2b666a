/*
 * Measures the least time in which three of five replicas on one disk make a write durable and their event loops learn
 * of it, for each way to submit the write. There is no network: one thread wakes the five loops.
 *
 *   cc -O2 -pthread -o flush-limit bench/flush-limit.c
 *   ./flush-limit DIRECTORY thread|inline|aio|io_uring WRITE_BYTES PAUSE_MICROS ROUND_COUNT
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REPLICA_COUNT 5
#define MAJORITY 3
#define FILE_BYTES (32 << 20)
#define BLOCK_BYTES 4096

struct replica {
  int file, request_event, writer_event, completion_event, ring;
  off_t position;
  aio_context_t aio_context;
  struct io_uring_params ring_parameters;
  char *ring_memory;
  struct io_uring_sqe *submission;
};

static struct replica replicas[REPLICA_COUNT];
static void (*write_durably)(struct replica *);
static char *buffer;
static long write_bytes;
static int report_event;

static long check_result(long result, const char *call) {
  if (result < 0) {
    err(1, "%s", call);
  }
  return result;
}

static void check_written(long result) {
  if (result != write_bytes) {
    errx(1, "a write of %ld bytes returned %ld", write_bytes, result);
  }
}

static double get_micros(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static int wait_for_event(int event) {
  eventfd_t count;
  check_result(eventfd_read(event, &count), "eventfd_read");
  return count;
}

static void write_inline(struct replica *replica) {
  check_written(pwrite(replica->file, buffer, write_bytes, replica->position));
  check_result(fdatasync(replica->file), "fdatasync");
}

static void write_on_thread(struct replica *replica) {
  eventfd_write(replica->writer_event, 1);
  wait_for_event(replica->completion_event);
}

static void write_with_aio(struct replica *replica) {
  struct iocb request = {.aio_fildes = replica->file, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_rw_flags = RWF_DSYNC,
                         .aio_buf = (uintptr_t)buffer, .aio_nbytes = write_bytes, .aio_offset = replica->position};
  struct iocb *requests[] = {&request};
  struct io_event completion;
  check_result(syscall(SYS_io_submit, replica->aio_context, 1, requests), "io_submit");
  check_result(syscall(SYS_io_getevents, replica->aio_context, 1, 1, &completion, NULL), "io_getevents");
  check_written(completion.res);
}

static void write_with_io_uring(struct replica *replica) {
  struct io_uring_params *parameters = &replica->ring_parameters;
  *replica->submission = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = replica->file, .rw_flags = RWF_DSYNC,
                                               .addr = (uintptr_t)buffer, .len = write_bytes, .off = replica->position};
  atomic_fetch_add((_Atomic unsigned *)(replica->ring_memory + parameters->sq_off.tail), 1);
  check_result(syscall(SYS_io_uring_enter, replica->ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0), "io_uring_enter");
  unsigned head = atomic_fetch_add((_Atomic unsigned *)(replica->ring_memory + parameters->cq_off.head), 1);
  struct io_uring_cqe *completions = (struct io_uring_cqe *)(replica->ring_memory + parameters->cq_off.cqes);
  check_written(completions[head % parameters->cq_entries].res);
}

static void *map_ring(int ring, off_t offset) {
  return (void *)check_result((long)mmap(NULL, BLOCK_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, ring, offset), "mmap");
}

static void *run_writer(void *argument) {
  struct replica *replica = argument;
  while (wait_for_event(replica->writer_event)) {
    write_inline(replica);
    eventfd_write(replica->completion_event, 1);
  }
  return NULL;
}

static void *run_loop(void *argument) {
  struct replica *replica = argument;
  while (wait_for_event(replica->request_event)) {
    write_durably(replica);
    replica->position = (replica->position + write_bytes) % (FILE_BYTES - write_bytes);
    eventfd_write(report_event, 1);
  }
  return NULL;
}

/* The file is written once, so that the measured writes change no metadata. */
static void start_replica(struct replica *replica, const char *directory) {
  replica->file = check_result(open(directory, O_TMPFILE | O_RDWR | O_DIRECT, 0600), directory);
  check_result(pwrite(replica->file, buffer, FILE_BYTES, 0), "pwrite");
  check_result(fsync(replica->file), "fsync");
  replica->request_event = eventfd(0, 0);
  pthread_t thread;
  if (write_durably == write_on_thread) {
    replica->writer_event = eventfd(0, 0);
    replica->completion_event = eventfd(0, 0);
    pthread_create(&thread, NULL, run_writer, replica);
  } else if (write_durably == write_with_aio) {
    check_result(syscall(SYS_io_setup, 1, &replica->aio_context), "io_setup");
  } else if (write_durably == write_with_io_uring) {
    replica->ring = check_result(syscall(SYS_io_uring_setup, 1, &replica->ring_parameters), "io_uring_setup");
    replica->ring_memory = map_ring(replica->ring, IORING_OFF_SQ_RING);
    replica->submission = map_ring(replica->ring, IORING_OFF_SQES);
  }
  pthread_create(&thread, NULL, run_loop, replica);
}

/* Returns the time until a majority has reported, after all have. */
static double run_round(void) {
  double start_micros = get_micros(CLOCK_MONOTONIC);
  for (int index = 0; index < REPLICA_COUNT; index++) {
    eventfd_write(replicas[index].request_event, 1);
  }
  int report_count = 0;
  while (report_count < MAJORITY) {
    report_count += wait_for_event(report_event);
  }
  double latency_micros = get_micros(CLOCK_MONOTONIC) - start_micros;
  while (report_count < REPLICA_COUNT) {
    report_count += wait_for_event(report_event);
  }
  return latency_micros;
}

static int compare_doubles(const void *first, const void *second) {
  return (*(const double *)first > *(const double *)second) - (*(const double *)first < *(const double *)second);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 6) {
    errx(2, "usage: flush-limit DIRECTORY thread|inline|aio|io_uring WRITE_BYTES PAUSE_MICROS ROUND_COUNT");
  }
  const char *mode = arguments[2];
  write_durably = !strcmp(mode, "thread") ? write_on_thread : !strcmp(mode, "inline") ? write_inline
      : !strcmp(mode, "aio") ? write_with_aio : !strcmp(mode, "io_uring") ? write_with_io_uring : NULL;
  write_bytes = atol(arguments[3]);
  int round_count = atoi(arguments[5]);
  if (write_durably == NULL) {
    errx(2, "mode '%s' is not thread, inline, aio or io_uring", mode);
  }
  if (write_bytes <= 0 || write_bytes >= FILE_BYTES || write_bytes % BLOCK_BYTES != 0 || round_count <= 0) {
    errx(2, "WRITE_BYTES=%s must be a multiple of %d below %d, and ROUND_COUNT=%s must be positive", arguments[3],
         BLOCK_BYTES, FILE_BYTES, arguments[5]);
  }
  buffer = memset(aligned_alloc(BLOCK_BYTES, FILE_BYTES), 1, FILE_BYTES);
  report_event = eventfd(0, 0);
  for (int index = 0; index < REPLICA_COUNT; index++) {
    start_replica(&replicas[index], arguments[1]);
  }
  double *latencies = calloc(round_count, sizeof(double));
  double start_cpu_micros = get_micros(CLOCK_PROCESS_CPUTIME_ID);
  for (int round = 0; round < round_count; round++) {
    usleep(atoi(arguments[4]));
    latencies[round] = run_round();
  }
  qsort(latencies, round_count, sizeof(double), compare_doubles);
  printf("%s: p50 %.0f us, p99 %.0f us, process CPU %.0f us per round\n", mode, latencies[round_count / 2],
         latencies[round_count * 99L / 100], (get_micros(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_micros) / round_count);
}
