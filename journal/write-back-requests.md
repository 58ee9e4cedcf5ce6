# Fewer write-back requests

Problem: the device limits saturation and the main figure, and [write-back is its largest item](disk-time.md#the-products-share), through its requests rather than its bytes.
**No design that we modelled saves more than about 3% of the device's time, so we built none.**

`experiments/store-layouts/write_back_model.c` applies the main workload to one node with 1,740 MiB of data and a log of 250 MiB. It counts only payload. The last column uses
[the device's costs](disk-time.md#the-devices-limits), 13 µs per request and 0.15 µs per KB, and compares with the 100 µs that a write takes at saturation.

| Design | Write-back requests per write | Bytes per byte | Device time |
| --- | --- | --- | --- |
| **Today** | 1.20 | 3.64 | |
| A log of half the length | 1.67 | 3.84 | +7% |
| An expiring run of one page is logged again, up to three times | 0.98 | 3.73 | -2% |
| Runs of up to two pages: once; three times; eight times | 1.02; 0.90; 0.83 | 3.71; 3.80; 3.96 | -2%; -3%; -3% |
| Runs of up to four pages, three times | 0.82 | 3.99 | -3% |
| A slot with three or more dirty runs is read, and written in one request | 1.19 | 3.66 | 0% |
| All runs of a slot in one request, as if the pages between them were cached | 1.05 | 3.77 | -1% |
| That, and runs of up to two pages logged three times | 0.81 | 3.88 | -4%, as a bound |

Logging a committed patch again would need a new log entry, and each variant moves away from the target of 3.9 bytes per byte. Each doubling of a patch's time in the log absorbs
only a further 7 to 9% of the writes of a Zipf distribution, and takes that space from the other patches.

The remaining requests are patches that are not overwritten soon. Only a layout that writes them once avoids those, and [each such layout](disk-bytes-and-passes.md#further-designs-in-the-skeleton)
either can tear a block or [loses more to cleaning](slots-or-segment-log.md).
