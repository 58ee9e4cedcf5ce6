// Counts the write-back of one node under the main workload. See journal/write-back-requests.md.
// Usage: write_back_model LOG_MIB MAX_RELOGGED_PAGES MAX_RELOG_COUNT MIN_MERGED_RUNS GAP_READ_COUNT
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

enum { VOLUME_PAGES = 11136, VOLUME_COUNT = 40, PAGE_COUNT = VOLUME_PAGES * VOLUME_COUNT };
static long positions[PAGE_COUNT], head = 1, tail = 1;  // A clean page has position 0.
static int relog_counts[PAGE_COUNT], max_relogged_pages, max_relog_count, min_merged_runs, gap_read_count;
static double weights[VOLUME_PAGES], request_count, written_pages, relogged_pages, client_pages;

static void compact_slot(long *slot, int *counts) {
    int starts[8], ends[8], is_expiring[8], run_count = 0, expiring_count = 0;
    for (int page = 0; page < 16; page++) {
        if (!slot[page]) continue;
        if (!page || !slot[page - 1]) starts[run_count] = page, is_expiring[run_count++] = 0;
        ends[run_count - 1] = page + 1;
        if (slot[page] < tail) is_expiring[run_count - 1] = 1;
    }
    for (int run = 0; run < run_count; run++) {
        int expiring_pages = 0, count = 0;
        for (int page = starts[run]; page < ends[run]; page++)
            if (slot[page] < tail) expiring_pages++, count = fmax(count, counts[page]);
        if (is_expiring[run] && expiring_pages <= max_relogged_pages && count < max_relog_count) {
            for (int page = starts[run]; page < ends[run]; page++)
                if (slot[page] < tail) slot[page] = head++, counts[page]++, relogged_pages++;
            is_expiring[run] = 0;
        }
        expiring_count += is_expiring[run];
    }
    if (expiring_count && run_count >= min_merged_runs) {
        ends[0] = ends[run_count - 1], is_expiring[0] = run_count = 1;
        request_count += gap_read_count;
    }
    for (int run = 0; run < run_count; run++) {
        request_count += is_expiring[run];
        for (int page = starts[run]; is_expiring[run] && page < ends[run]; page++) slot[page] = 0, written_pages++;
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count != 6) return 2;
    long log_pages = atol(arguments[1]) * 256, write_count = 1500000;
    max_relogged_pages = atoi(arguments[2]), max_relog_count = atoi(arguments[3]);
    min_merged_runs = atoi(arguments[4]), gap_read_count = atoi(arguments[5]);
    for (int rank = 0; rank < VOLUME_PAGES; rank++) weights[rank] = pow(rank + 1, -0.99) + (rank ? weights[rank - 1] : 0);
    for (long index = -write_count; index < write_count; index++) {
        if (!index) request_count = written_pages = relogged_pages = client_pages = 0;
        int percent = lrand48() % 100, low = 0, high = VOLUME_PAGES - 1;
        int length = percent < 45 ? 1 : percent < 60 ? 2 : percent < 75 ? 4 : percent < 95 ? 16 : percent < 99 ? 64 : 256;
        for (double weight = drand48() * weights[high]; low < high;)
            if (weights[(low + high) / 2] < weight) low = (low + high) / 2 + 1; else high = (low + high) / 2;
        long start = fmin((low + 1) * (0x9e3779b97f4a7c55UL % VOLUME_PAGES) % VOLUME_PAGES, VOLUME_PAGES - length);
        start += (drand48() < 0.8 ? lrand48() % 8 : 8 + lrand48() % 32) * VOLUME_PAGES;
        for (long page = start; page < start + length; page++) {
            int is_whole_block = page / 16 * 16 >= start && page / 16 * 16 + 16 <= start + length;
            positions[page] = is_whole_block ? 0 : head++, relog_counts[page] = 0;
        }
        client_pages += length;
        while (head - tail > log_pages * 29 / 32) {
            tail += log_pages / 32;
            for (long page = 0; page < PAGE_COUNT; page += 16) compact_slot(positions + page, relog_counts + page);
        }
    }
    printf("requests per write %.2f, bytes per byte %.2f\n", 3 * request_count / write_count,
           3 + 3 * (written_pages + relogged_pages) / client_pages);
}
