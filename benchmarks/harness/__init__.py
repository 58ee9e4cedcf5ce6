"""Disposable clusters, fio jobs and reports for the benchmark scripts."""
