# The documented `qemu-img convert` cannot overwrite a loss

Found by an independent model-run test of the operator's tools.

The recovery guide offered `qemu-img convert -n -S 0` to overwrite a volume with losses. With a sparse image, such as an export, it still splits its writes at the holes, and a partial write of a doubtful block must give `EIO`.
The guide now names only `nbdcopy`, which that test ran successfully on the same image. The product did not change, so there is no new test.
