# A reader of a client directory counted as its process

Found by a failure of `regards_directory_as_complete_only_if_its_process_has_ended_and_left_it_intact` in CI.

## Symptom and cause

A starting gateway probed each directory in `nbd-clients/` with an exclusive `flock`, which it held while it read the files. A second reader
took that lock for a running process and skipped the directory. So of two gateways that start together with one cluster directory, one could
miss an ended process's clients. That was not reproduced with real processes.

In the test executable, another test's child process inherited the probe's descriptor until its `exec`. The test failed in 128 of 3,000 runs.
`replaces_unix_socket_only_after_its_listener_has_closed` failed in 135, since the child also inherited its listener.

## Fix

The probe takes a shared lock, at no cost. The test that started the child reads a thread's start time instead. Neither test failed in 3,000 runs.
An earlier attempt released only the owner's lock explicitly, and overlooked the probe's.

## Test

`finds_ended_process_while_another_gateway_reads_its_directory`, which failed without the shared lock.
