//! Direct file I/O through io_uring or a thread pool.
