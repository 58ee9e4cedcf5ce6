# Results of release 0.2.0

The comparisons alternate release 0.1.0 (`b706ca5`) with the new code on an idle 32-core virtual machine.
[docs/benchmarks.md](../docs/benchmarks.md) has the method, and [results-of-0.1.md](results-of-0.1.md) the earlier figures.

## Workloads that nothing was tuned to

The store and the request path were tuned on the mix of `qblock bench pressure`. The three job files in `benchmarks/workloads/`
were written afterwards, without reading that code, and committed before their first comparison. They are models, not traces.
