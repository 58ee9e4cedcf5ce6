// Fills a new file in requests of one size, then makes synced random writes at Poisson arrivals and
// prints their p99 for every 2 s. See journal/node-size-and-host-cache.md.
// Build: gcc -O2 probe.c -o probe -lpthread -lm
// Usage: probe NEW_FILE FILE_MIB FILL_KIB WRITE_KIB:MB_PER_SECOND:SECONDS...
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <math.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { THREAD_COUNT = 24, MAX_PERIODS = 64, MAX_SAMPLES = 200000, BUFFER_BYTES = 2 << 20 };
static int descriptor, sync_descriptor, sample_counts[MAX_PERIODS];
static long file_bytes, request_bytes;
static double requests_per_second, start_seconds, duration_seconds;
static float samples_ms[MAX_PERIODS][MAX_SAMPLES];
static char *buffer;

static double get_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

// Each thread has one request in flight in its own region, so the kernel merges none.
static void *fill_region(void *thread_index) {
    long region_bytes = file_bytes / THREAD_COUNT, start = (long)thread_index * region_bytes;
    for (long offset = start; offset < start + region_bytes; offset += request_bytes)
        if (pwrite(descriptor, buffer, request_bytes, offset) < 0) err(1, "offset=%ld", offset);
    return NULL;
}

// Latency counts from the system call, so a stall affects at most THREAD_COUNT samples.
static void *write_randomly(void *thread_index) {
    unsigned short seed[3] = {(long)thread_index, (long)start_seconds, 7};
    for (double due_seconds = start_seconds;;) {
        due_seconds -= log(1 - erand48(seed)) * THREAD_COUNT / requests_per_second;
        double now = get_seconds();
        if (fmax(due_seconds, now) > start_seconds + duration_seconds) return NULL;
        if (due_seconds > now) usleep((due_seconds - now) * 1e6);
        long offset = (long)(erand48(seed) * (file_bytes / request_bytes)) * request_bytes;
        now = get_seconds();
        if (pwrite(sync_descriptor, buffer, request_bytes, offset) < 0) err(1, "offset=%ld", offset);
        int period = (now - start_seconds) / 2, index = __sync_fetch_and_add(&sample_counts[period], 1);
        if (index < MAX_SAMPLES) samples_ms[period][index] = (get_seconds() - now) * 1e3;
    }
}

static void run_threads(void *(*function)(void *)) {
    pthread_t threads[THREAD_COUNT];
    for (long index = 0; index < THREAD_COUNT; index++) pthread_create(&threads[index], NULL, function, (void *)index);
    for (int index = 0; index < THREAD_COUNT; index++) pthread_join(threads[index], NULL);
}

static int compare_samples(const void *left, const void *right) {
    return (*(float *)left > *(float *)right) - (*(float *)left < *(float *)right);
}

static void run_phase(const char *phase) {
    double mb_per_second, request_count = 0;
    if (sscanf(phase, "%ld:%lf:%lf", &request_bytes, &mb_per_second, &duration_seconds) != 3 || duration_seconds > MAX_PERIODS)
        errx(2, "phase=%s is not WRITE_KIB:MB_PER_SECOND:SECONDS, with at most %d s", phase, MAX_PERIODS);
    request_bytes <<= 10;
    requests_per_second = mb_per_second * 1e6 / request_bytes;
    for (int period = 0; period < MAX_PERIODS; period++) sample_counts[period] = 0;
    start_seconds = get_seconds();
    run_threads(write_randomly);
    printf("%s:", phase);
    for (int period = 0; period < duration_seconds / 2; period++) {
        int count = fmin(sample_counts[period], MAX_SAMPLES);
        request_count += sample_counts[period];
        qsort(samples_ms[period], count, sizeof(float), compare_samples);
        printf(" %.1f", samples_ms[period][count * 99 / 100]);
    }
    printf(" ms, %.0f MB/s\n", request_count * request_bytes / duration_seconds / 1e6);
}

int main(int argument_count, char **arguments) {
    if (argument_count < 4) errx(2, "usage: probe NEW_FILE FILE_MIB FILL_KIB WRITE_KIB:MB_PER_SECOND:SECONDS...");
    file_bytes = atol(arguments[2]) << 20;
    request_bytes = atol(arguments[3]) << 10;
    buffer = aligned_alloc(BUFFER_BYTES, BUFFER_BYTES);
    madvise(buffer, BUFFER_BYTES, MADV_HUGEPAGE);
    for (int index = 0; index < BUFFER_BYTES; index++) buffer[index] = rand();
    descriptor = open(arguments[1], O_CREAT | O_EXCL | O_RDWR | O_DIRECT, 0600);
    if (descriptor < 0) err(1, "cannot create path=%s", arguments[1]);
    sync_descriptor = open(arguments[1], O_RDWR | O_DIRECT | O_DSYNC);
    unlink(arguments[1]);
    if (fallocate(descriptor, 0, 0, file_bytes)) err(1, "cannot allocate file_bytes=%ld", file_bytes);
    start_seconds = get_seconds();
    run_threads(fill_region);
    fdatasync(descriptor);
    printf("fill: %.1f s\n", get_seconds() - start_seconds);
    for (int index = 4; index < argument_count; index++) run_phase(arguments[index]);
}
