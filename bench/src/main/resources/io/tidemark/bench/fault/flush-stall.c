/*
 * Loaded into nodes with LD_PRELOAD. fsync and fdatasync do not return while a slot of the control file, which
 * TIDEMARK_STALL_CONTROL names and FlushStallShim.java writes, holds the id of this process. Submissions to an
 * io_uring return at once, as they do on a stalled disk, but reach the kernel only after the stall.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define POLL_INTERVAL_MICROS 200
#define HEARTBEAT_TIMEOUT_MILLIS 5000

struct slot {
  _Atomic int64_t stalled_pid;
  _Atomic int64_t blocked_flush_count;
  _Atomic int64_t controller_pid;
  _Atomic int64_t heartbeat_count;
};

static struct slot *slots;
static size_t slot_count;
static int64_t own_pid;
static int (*next_fsync)(int);
static int (*next_fdatasync)(int);

/* Without a control file no flush is blocked, which the controlling process sees in the counts. */
__attribute__((constructor)) static void map_control_file(void) {
  next_fsync = (int (*)(int))dlsym(RTLD_NEXT, "fsync");
  next_fdatasync = (int (*)(int))dlsym(RTLD_NEXT, "fdatasync");
  own_pid = getpid();
  const char *path = getenv("TIDEMARK_STALL_CONTROL");
  int descriptor = path == NULL ? -1 : open(path, O_RDWR | O_CLOEXEC);
  if (descriptor < 0) {
    return;
  }
  struct stat status;
  if (fstat(descriptor, &status) == 0) {
    slots = mmap(NULL, status.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    slot_count = slots == MAP_FAILED ? 0 : status.st_size / sizeof(struct slot);
  }
  close(descriptor);
}

static int64_t get_monotonic_millis(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void end_stall(struct slot *slot) {
  int64_t expected_pid = own_pid;
  atomic_compare_exchange_strong(&slot->stalled_pid, &expected_pid, 0);
}

/* Clears the slot of a controller that has exited, because another process may get its id. */
static int is_stalled(struct slot *slot) {
  if (slot->stalled_pid == own_pid && kill((pid_t)slot->controller_pid, 0) != 0 && errno == ESRCH) {
    end_stall(slot);
  }
  return slot->stalled_pid == own_pid;
}

/* A controller that is stopped or a zombie keeps its process id, but sends no heartbeat. */
static void wait_for_stall_end(struct slot *slot) {
  int64_t heartbeat_count = slot->heartbeat_count;
  int64_t heartbeat_millis = get_monotonic_millis();
  while (is_stalled(slot)) {
    if (slot->heartbeat_count != heartbeat_count) {
      heartbeat_count = slot->heartbeat_count;
      heartbeat_millis = get_monotonic_millis();
    } else if (get_monotonic_millis() - heartbeat_millis > HEARTBEAT_TIMEOUT_MILLIS) {
      end_stall(slot);
    }
    usleep(POLL_INTERVAL_MICROS);
  }
}

static void wait_while_stalled(void) {
  for (struct slot *slot = slots; slot < slots + slot_count; slot++) {
    if (is_stalled(slot)) {
      slot->blocked_flush_count++;
      wait_for_stall_end(slot);
    }
  }
}

/* The second wait holds a flush that was in progress when the stall began. */
static int run_flush(int (*flush)(int), int descriptor) {
  wait_while_stalled();
  int result = flush(descriptor);
  int flush_errno = errno;
  wait_while_stalled();
  errno = flush_errno;
  return result;
}

int fsync(int descriptor) {
  return run_flush(next_fsync, descriptor);
}

int fdatasync(int descriptor) {
  return run_flush(next_fdatasync, descriptor);
}

struct submission {
  long ring_descriptor;
  long entry_count;
};

static int submission_pipe[2];

static long call_next_syscall(long number, const long arguments[6]) {
  /* Another library's constructor may make a system call before map_control_file has run. */
  static long (*_Atomic next_syscall)(long, ...);
  if (next_syscall == NULL) {
    next_syscall = (long (*)(long, ...))dlsym(RTLD_NEXT, "syscall");
  }
  return next_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}

/* Never returns, because the kernel cancels the requests of a thread that exits. */
static void *submit_after_stalls(void *unused) {
  for (struct submission submission;;) {
    if (read(submission_pipe[0], &submission, sizeof submission) == sizeof submission) {
      wait_while_stalled();
      call_next_syscall(SYS_io_uring_enter, (long[6]){submission.ring_descriptor, submission.entry_count});
    }
  }
  return unused;
}

static void start_submission_thread(void) {
  pthread_t thread;
  if (pipe2(submission_pipe, O_CLOEXEC) != 0 || pthread_create(&thread, NULL, submit_after_stalls, NULL) != 0) {
    abort();
  }
}

static long defer_submission(struct submission submission) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, start_submission_thread);
  return write(submission_pipe[1], &submission, sizeof submission) < 0 ? -1 : submission.entry_count;
}

long syscall(long number, ...) {
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; index++) {
    arguments[index] = va_arg(list, long);
  }
  va_end(list);
  for (size_t index = 0; number == SYS_io_uring_enter && index < slot_count; index++) {
    if (is_stalled(&slots[index])) {
      return defer_submission((struct submission){arguments[0], arguments[1]});
    }
  }
  return call_next_syscall(number, arguments);
}
